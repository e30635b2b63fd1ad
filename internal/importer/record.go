package importer

import (
	"cmp"

	"github.com/milvale/sidelog/api"
)

// Record is one saved version of a file.
type Record struct {
	Offset uint64
	// EarlierOffset is that of an earlier version of the file, or nil for its first version.
	EarlierOffset *uint64
	// These fields are those of the Row that was saved.
	Name, ID, Path, ListedPath  string
	Digest, SHA256              []byte
	SizeBytes                   *uint64
	SourceVersion, MetadataHash uint64
	RunID                       uint64
	// Copy is the index among equal names and bytes in the record's key.
	Copy uint32
	// IsKeyOnly marks a record that only its name and bytes together identify: one of
	// cluster version 1, or one without a path whose name is empty or shared.
	IsKeyOnly bool
}

// ReadRecord interprets a key record. One of cluster version 1 has no file, so the leader supplies the name and copy that
// give its hash, and SharesName. The key record of an added ID gives a second Record with the same offset, which the rule merges with the first.
func ReadRecord(offset uint64, digest []byte, file *api.ImportFile) Record {
	record := Record{
		Offset: offset, Name: string(file.Name), Path: string(file.Source), ListedPath: string(file.ListedPath),
		Digest: digest, SHA256: file.Sha256, SizeBytes: file.SizeBytes, SourceVersion: file.SourceVersion, RunID: file.RunId, Copy: file.Copy,
		IsKeyOnly: isKeyOnly(file),
	}
	if file.NameIsId {
		record.ID = record.Name
	}
	earlierOffset := file.OriginalOffset
	// An importer of cluster version 4 sent a RunId, and omitted OriginalOffset if CorrectsOffset was another file of the same name.
	if file.RunId == 0 {
		earlierOffset = cmp.Or(earlierOffset, file.CorrectsOffset)
	}
	if earlierOffset != nil && *earlierOffset < offset {
		record.EarlierOffset = earlierOffset
	}
	return record
}

func isKeyOnly(file *api.ImportFile) bool {
	return len(file.Source) == 0 && !file.NameIsId && (file.SharesName || file.Copy > 0 || len(file.Name) == 0)
}

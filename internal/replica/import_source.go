package replica

import (
	"bytes"

	"github.com/milvale/sidelog/internal/pb"
)

// A saved file can get another path or another inode. The group then stores its record under the new
// source and fingerprint too, so that either still finds the file after the other has changed.

// IsAddedSource reports whether record stores a later source or fingerprint of a file of jobID.
func IsAddedSource(jobID string, record *pb.KeyRecord) bool {
	file := record.ImportFile
	return file.GetIsAddedSource() && (bytes.Equal(record.KeyHash, deriveKey(keyKindImportSource, jobID, file.Source)) ||
		bytes.Equal(record.KeyHash, deriveNumericKey(keyKindImportFingerprint, jobID, file.EntryFingerprint)))
}

// findMovedFile returns the record of the file's inode if that has its bytes and was saved or last listed under name, or nil.
func (q ImportQuery) findMovedFile(find keyFinder, name []byte) *pb.KeyRecord {
	saved := q.findByFingerprint(find)
	if saved == nil || !bytes.Equal(saved.Digest, q.Digest) || q.File.HasHardLinks || saved.ImportFile.GetHasHardLinks() {
		return nil
	}
	file := saved.ImportFile
	if bytes.Equal(file.GetName(), name) || (file.GetNameIsId() || file.GetIsAddedSource()) && bytes.HasSuffix(file.Source, append([]byte{'/'}, name...)) {
		return saved
	}
	return nil
}

// makeSourceRecords returns the records by which the source and the fingerprint of
// q.File do not yet find saved, which has its bytes. They expire together with saved.
func (q ImportQuery) makeSourceRecords(find keyFinder, saved *pb.KeyRecord) (records []*pb.KeyRecord) {
	if q.File.EntryFingerprint == 0 || len(q.File.Source) == 0 || saved.ImportFile == nil {
		return nil
	}
	offset, template := saved.Result.GetOffset(), saved.ImportFile
	var hashes [][]byte
	addHash := func(hash []byte) {
		switch stored := find(hash); {
		case stored == nil:
		case stored.Result.GetOffset() == offset:
			// This record has the name under which the file was saved, also if saved is that of an added ID.
			if template = stored.ImportFile; bytes.Equal(template.GetSource(), q.File.Source) {
				return
			}
		case q.File.NameIsId:
			return // The ID does not show that the path has ceased to be the other file's.
		}
		hashes = append(hashes, hash)
	}
	addHash(deriveKey(keyKindImportSource, q.JobID, q.File.Source))
	if !q.File.HasHardLinks {
		addHash(deriveNumericKey(keyKindImportFingerprint, q.JobID, q.File.EntryFingerprint))
	}
	if len(hashes) == 0 {
		return nil
	}
	file := template.CloneVT()
	file.IsAddedSource, file.Source, file.ListedPath, file.RelativePath = true, q.File.Source, q.File.ListedPath, q.File.RelativePath
	file.Fingerprint, file.EntryFingerprint, file.HasHardLinks, file.LinkIndex = q.File.Fingerprint, q.File.EntryFingerprint, q.File.HasHardLinks, q.File.LinkIndex
	return q.makeAddedRecords(hashes, saved, file)
}

package replica

import (
	"bytes"
	"encoding/binary"

	"github.com/milvale/sidelog/internal/pb"
)

func deriveNumericLocationKey(jobID string, kind byte, number uint64) []byte {
	return deriveKey(keyKindImportBlock, jobID, binary.BigEndian.AppendUint64([]byte{kind}, number))
}

// IsLastLocation reports whether record stores the last location of a file of jobID.
func IsLastLocation(jobID string, record *pb.KeyRecord) bool {
	return record.ImportLocation != nil && bytes.Equal(record.KeyHash, deriveNumericLocationKey(jobID, 0, record.Result.GetOffset()))
}

// IsInodeLocation reports whether record is the latest location with its inode in jobID.
func IsInodeLocation(jobID string, record *pb.KeyRecord) bool {
	location := record.ImportLocation
	return location != nil && bytes.Equal(record.KeyHash, deriveNumericLocationKey(jobID, 2, location.EntryFingerprint))
}

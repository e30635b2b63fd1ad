package api

import (
	"github.com/zeebo/xxh3"
)

// Limits that every node enforces.
const (
	// MaxGroupCount limits the groups of a cluster, which its meta voters keep in memory.
	MaxGroupCount = 1_200_000
	// SideloadThresholdBytes is the size from which a single record is stored in a side file.
	SideloadThresholdBytes = 256 << 10
	// DefaultMaxRecordBytes is the default limit on one record.
	DefaultMaxRecordBytes = 1 << 30
	// MaxBatchBytes limits the data and metadata of one AppendRequest.
	MaxBatchBytes = 4 << 20
	// MaxBatchRecords limits the records of one AppendRequest.
	MaxBatchRecords = 65536
	// MaxMetadataBytes limits the metadata of one record.
	MaxMetadataBytes = 4 << 10
	// MaxKeyBytes limits an idempotency key.
	MaxKeyBytes = 4 << 10
	// MaxChunkBytes limits the data of one UploadRequest or ReadRecordResponse.
	MaxChunkBytes = 1 << 20
	// MaxProducerWindow limits a producer's appends to one group at or above its min_sequence.
	MaxProducerWindow = 64
	// MaxCursors limits the cursors of one group.
	MaxCursors = 256
	// LostSnapshotCursor names the cursor that a recovery adds instead of a lost snapshot. It does not count towards MaxCursors.
	LostSnapshotCursor = "lost-snapshot"
	// MaxSkipOffset limits Skip.to_offset, so that offsets cannot overflow.
	MaxSkipOffset uint64 = 1 << 62
	// DigestBytes is the length of a digest.
	DigestBytes = 16
	// UploadIDBytes is the length of an upload ID.
	UploadIDBytes = 16
)

const maxNameBytes = 128

// isValidName runs on every append, which is too often for a regular expression.
func isValidName(name string) bool {
	for index, c := range []byte(name) {
		isAlphanumeric := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		isPunctuation := c == '.' || c == '_' || c == ':' || c == '-'
		if !isAlphanumeric && (index == 0 || !isPunctuation) {
			return false
		}
	}
	return name != "" && len(name) <= maxNameBytes
}

// ValidateName checks a group or cursor name. kind names the parameter in the error.
func ValidateName(kind, name string) error {
	if !isValidName(name) {
		return Refusedf(Code_CODE_INVALID_ARGUMENT,
			"invalid %s name %.140q: expected 1 to 128 letters, digits, '.', '_', ':' or '-', starting with a letter or digit", kind, name)
	}
	return nil
}

// ValidateReplicaCount checks the number of replicas of a group.
func ValidateReplicaCount(replicaCount int) error {
	if replicaCount != 3 && replicaCount != 5 {
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "invalid replica count %d: expected 3 or 5", replicaCount)
	}
	return nil
}

// ComputeDigest returns the big-endian XXH3-128 of data.
func ComputeDigest(data []byte) []byte {
	digest := xxh3.Hash128(data).Bytes()
	return digest[:]
}

// SumDigest returns the ComputeDigest of the bytes that were written to hasher.
func SumDigest(hasher interface{ Sum128() xxh3.Uint128 }) []byte {
	digest := hasher.Sum128().Bytes()
	return digest[:]
}

const (
	minBulkBytes = 32 << 10
	// Up to maxSmallBatchBytes of records that average less than minBulkRecordBytes
	// are small writes that a busy client has combined.
	minBulkRecordBytes = 2 << 10
	maxSmallBatchBytes = 160 << 10
)

// IsBulk reports whether an append of sizeBytes in recordCount records is paced
// so that small writes go first. A bulk append can delay the later requests of
// its AppendStream, so a client should send bulk appends on a connection of their own.
func IsBulk(sizeBytes, recordCount int) bool {
	return sizeBytes >= minBulkBytes && (sizeBytes > maxSmallBatchBytes || sizeBytes >= recordCount*minBulkRecordBytes)
}

// LinkMarkerPrefix starts the file name of LinkRecordRequest.MarkerPath, and the link's path is MarkerPath + LinkSuffix.
const LinkMarkerPrefix, LinkSuffix = ".partial-", ".link"

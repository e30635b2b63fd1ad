package api

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"unicode/utf8"
)

// Limits on the identity of an imported file.
const (
	// MaxJobIDBytes limits a job ID.
	MaxJobIDBytes = 1 << 10
	// MaxImportNameBytes limits the name, the source and each alias of an ImportFile.
	MaxImportNameBytes = 4 << 10
	// MaxImportAliases limits the aliases of an ImportFile.
	MaxImportAliases = 16
	// MaxImportQueries limits the files of one CheckImportRequest.
	MaxImportQueries = 64
	// MaxImportLookups limits the lookups of one CheckImportRequest.
	MaxImportLookups = 1024
)

const importKeyFormat = "import %q %x %q"

// FormatImportKey returns the idempotency key of an imported file. It is all
// that a group stores of the file below cluster version 2, so it must never change.
func FormatImportKey(jobID string, name, digest []byte, copyIndex uint32) string {
	key := fmt.Sprintf(importKeyFormat, name, digest, jobID)
	if copyIndex > 0 {
		key += fmt.Sprint(" ", copyIndex)
	}
	return key
}

// ParseImportKey recognizes the key of a client that sends no ImportFile. For any other key, file is nil.
func ParseImportKey(key string) (jobID string, file *ImportFile) {
	if !strings.HasPrefix(key, `import "`) {
		return "", nil
	}
	var name, digest []byte
	_, err := fmt.Sscanf(key, importKeyFormat, &name, &digest, &jobID)
	if err != nil || len(digest) != DigestBytes || key != FormatImportKey(jobID, name, digest, 0) || ValidateJobID(jobID) != nil {
		return "", nil
	}
	return jobID, &ImportFile{Name: name}
}

// ValidateJobID checks a job ID, which may be empty.
func ValidateJobID(jobID string) error {
	if len(jobID) > MaxJobIDBytes || !utf8.ValidString(jobID) {
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "invalid job ID %.140q: expected at most %d bytes of UTF-8", jobID, MaxJobIDBytes)
	}
	return nil
}

// Validate checks the limits of the file's fields.
func (f *ImportFile) Validate() error {
	if len(f.GetAliases()) > MaxImportAliases {
		return Refusedf(Code_CODE_TOO_LARGE, "imported file %.140q has %d aliases, over the limit of %d", f.Name, len(f.Aliases), MaxImportAliases)
	}
	if length := len(f.GetSha256()); length != 0 && length != sha256.Size {
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "the SHA-256 of imported file %.140q has %d bytes, expected %d", f.Name, length, sha256.Size)
	}
	for _, text := range append([][]byte{f.GetName(), f.GetSource(), f.GetListedPath()}, f.GetAliases()...) {
		if len(text) > MaxImportNameBytes {
			return Refusedf(Code_CODE_TOO_LARGE, "name or source %.140q of an imported file has %d bytes, over the limit of %d", text, len(text), MaxImportNameBytes)
		}
	}
	return nil
}

// IsCorrection reports whether the file, which may be nil, supersedes an earlier record of its job.
func (f *ImportFile) IsCorrection() bool { return f != nil && f.CorrectsOffset != nil }

// GetOriginOffset returns the offset that stands for all versions of a file, which may be nil, whose record is at offset.
func (f *ImportFile) GetOriginOffset(offset uint64) uint64 {
	if f != nil && f.OriginalOffset != nil {
		return *f.OriginalOffset
	}
	return offset
}

// Package sourceid computes the identifiers that a group stores of the source of an imported file. Their formulas must never change.
package sourceid

import (
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"
)

// File identifies a local file. A hash is 0 only if it is unknown.
type File struct {
	// Fingerprint is what a rename keeps and no other existing file of its file system has. Inode numbers are reused, but not with the same birth time.
	Fingerprint uint64
	// EntryFingerprint is Fingerprint, but of a symbolic link itself. If HasHardLinks is set, other paths have it too.
	EntryFingerprint uint64
	HasHardLinks     bool
	// Version differs after any change of the file.
	Version uint64
	// hasPreciseChangeTime is set if Version covers a change time with fractions of a second.
	hasBirthTime, hasPreciseChangeTime bool
}

// ExcludesInodeReuse reports whether a saved file with the same Fingerprint and savedVersion cannot be a deleted, other file.
func (f File) ExcludesInodeReuse(savedVersion uint64) bool {
	return f.hasBirthTime || f.hasPreciseChangeTime && f.Version == savedVersion
}

// HashETag returns the version of an object, or 0 if etag is empty. Some stores quote it only in headers.
func HashETag(etag string) uint64 {
	if etag == "" {
		return 0
	}
	return hashValues(strings.Trim(etag, `"`))
}

func hashValues(values ...any) uint64 { return xxh3.HashString(fmt.Sprint(values...)) | 1 }

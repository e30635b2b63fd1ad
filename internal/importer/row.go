// Package importer decides whether the files of an import are in a group's log. The client, the leader and
// import-status share it. It does no I/O and reads no clock: a verdict depends only on the list and on the
// group's import records of the same job ID. Doubt is a refusal, which the user resolves with an Assumption.
//
// The records of one file are its versions, and the last one is current. Each row passes these steps:
//
//  1. Match. A row matches the file with its ID. Otherwise it matches the file last saved from its path, or under
//     its name if either has no path. A file with an ID matches in that way only a row that has no ID and
//     has its current bytes. Two rows that match one file are a conflict.
//  2. Duplicate. A matched row with the current bytes is a duplicate, unless a symbolic link was switched back.
//  3. Conflict. With a job ID, a matched row with other bytes is a conflict, unless it is a correction.
//  4. Doubt. Any other row is ambiguous if a record has its bytes and no row is a duplicate of that record. With a job ID,
//     an unmatched row is also ambiguous if a file has its name or path, and no row is a duplicate or correction of that file.
//  5. Save. Any other row is saved, as the next version of its matched file or as a new file.
//
// Decide applies all steps to a list. DecideCommit repeats them for one row when the leader commits it.
package importer

import (
	"bytes"
	"iter"

	"github.com/milvale/sidelog/api"
)

// Row is one file of a list.
type Row struct {
	// Name equals ID if that is set.
	Name, ID string
	// Path is absolute, with the links of its directory resolved, or a URL. It may be empty.
	Path string
	// ListedPath is the absolute path as listed, if that differs from Path.
	ListedPath string
	// Digest is empty if the file has not been hashed. A record with the same SHA256, or with the same Path and SourceVersion, then supplies it.
	Digest []byte
	// SHA256, SizeBytes, SourceVersion (the hash of an object's ETag) and MetadataHash are optional.
	SHA256        []byte
	SizeBytes     *uint64
	SourceVersion uint64
	MetadataHash  uint64
	// IsAbsent is set if the source does not exist. In Decide, such a duplicate does not explain its record to another
	// row with the same bytes, which may be the same file after a rename. For DecideStatus, see there.
	IsAbsent bool
	// IsCorrection allows other bytes than the job has saved for the file.
	IsCorrection bool
	// CorrectsOffset names a record of the file, for a row that matches none. It implies IsCorrection, and such a row is never ambiguous by step 4.
	CorrectsOffset *uint64
	Assumption     Assumption
}

// Assumption is the user's answer for a row, if that is ambiguous.
type Assumption uint8

const (
	// AssumeNothing refuses an ambiguous row.
	AssumeNothing Assumption = iota
	// AssumeNew saves the row.
	AssumeNew
	// AssumeSaved makes the row a duplicate of an unexplained record with its bytes. With a job ID, the record must be current.
	// Each record stands for one row.
	AssumeSaved
	// AssumeSavedIfSameName is --skip-ambiguous: AssumeSaved, but the record's name must be the row's name or an end of its path.
	AssumeSavedIfSameName
)

// List holds the rows of one group and job, each path once.
type List struct {
	JobID string
	Rows  []Row
	// SavedOffsets holds the records of the duplicates that a part of a list omits. See Verdict.CanBeOmitted.
	SavedOffsets []OffsetRange
}

// OffsetRange holds the offsets from First through Last.
type OffsetRange struct{ First, Last uint64 }

var emptyDigest = api.ComputeDigest(nil)

func (r *Row) isEmpty() bool { return bytes.Equal(r.Digest, emptyDigest) }

func (r *Row) isCorrection() bool { return r.IsCorrection || r.CorrectsOffset != nil }

// ListNames yields the names under which the file may have been saved: Name, and then the other ends of Path, shortest first.
func (r *Row) ListNames() iter.Seq[string] {
	return func(yield func(string) bool) {
		if !yield(r.Name) {
			return
		}
		for index := len(r.Path) - 2; index >= 0; index-- {
			if end := r.Path[index+1:]; r.Path[index] == '/' && end != r.Name && !yield(end) {
				return
			}
		}
	}
}

// contradicts reports whether the size or the SHA-256 shows that record has other bytes.
func (r *Row) contradicts(record *Record) bool {
	return r.SizeBytes != nil && record.SizeBytes != nil && *r.SizeBytes != *record.SizeBytes ||
		len(r.SHA256) > 0 && len(record.SHA256) > 0 && !bytes.Equal(r.SHA256, record.SHA256)
}

package importer

import "fmt"

// State is what becomes of a row.
type State uint8

const (
	// StateSave means that the row is missing. For a row without a digest, step 4 is complete only at the commit.
	StateSave State = iota + 1
	// StateDuplicate means that Verdict.Record has the row.
	StateDuplicate
	// StateConflict refuses the row. No Assumption applies.
	StateConflict
	// StateAmbiguous refuses the row, unless it has an Assumption that applies.
	StateAmbiguous
	// StateNeedsDigest asks the caller to hash the row and to decide again. Until then the row
	// explains no record, so the StateAmbiguous of another row is not final.
	StateNeedsDigest
)

func (s State) String() string {
	return [...]string{"undecided", "save", "duplicate", "conflict", "ambiguous", "needs digest"}[s]
}

// Cause is the reason for a refusal.
type Cause uint8

const (
	// CauseChanged is the conflict of a row with other bytes than Verdict.Record. Row.IsCorrection resolves it.
	CauseChanged Cause = iota + 1
	// CauseOtherMetadata is the conflict of a duplicate with another Row.MetadataHash.
	CauseOtherMetadata
	// CauseRepeatedFile is the conflict of several rows that match the file of Verdict.Record.
	CauseRepeatedFile
	// CauseRepeatedName is the conflict of rows with one ID, or with one name of which one has no path. It has no Verdict.Record.
	CauseRepeatedName
	// CauseInvalidOffset is the conflict of a Row.CorrectsOffset that names no record of the job, or one with another ID. It has no Verdict.Record.
	CauseInvalidOffset
	// CauseEqualBytes is the ambiguity of a row with the bytes of Verdict.Record. AssumeSaved or AssumeNew resolves it.
	CauseEqualBytes
	// CauseEqualName is the ambiguity of a row with the name or path of a file whose current version is Verdict.Record.
	// AssumeNew resolves it, as does the offset of the row's earlier version as Row.CorrectsOffset.
	CauseEqualName
	// CauseEarlierBytes is the ambiguity, in a job, of a row with the bytes of a superseded version
	// of the file whose current version is Verdict.Record. It is resolved like CauseEqualName.
	CauseEarlierBytes
	// CauseSwitchedLink is the ambiguity of a row that equals Verdict.Record, and whose listed path has
	// led to another saved file since. Each Assumption resolves it.
	CauseSwitchedLink
	// CauseUncheckedRecord is the ambiguity of a Request whose importer has not seen Verdict.Record, and must check the row again.
	CauseUncheckedRecord
)

// Verdict is the decision on one row.
type Verdict struct {
	State State
	// Cause is set for StateConflict and StateAmbiguous.
	Cause Cause
	// Digest is that of the row, which a record may have supplied. It is empty if the bytes are unknown.
	Digest []byte
	// Record is the record that State refers to. For StateSave it is the version that the row supersedes, or nil;
	// the append must send its offset as api.ImportFile.CorrectsOffset, also without a job ID.
	Record *Record
	// OriginalOffset is the offset of the first version of Record's file.
	OriginalOffset uint64
	// IsAssumed is set if the row's Assumption decided.
	IsAssumed bool
	// HasSameName is set if AssumeSavedIfSameName would accept Record for an ambiguous row.
	HasSameName bool
	// HasPredecessor is set with MayBeNextVersion if Record's file is the only one that the row is likely to be a version of.
	HasPredecessor bool
	// IsMatchedCorrection is set for an ambiguous correction of the file that the row matches. It is never a duplicate
	// of another file's record: only AssumeNew resolves it, and saves it as the next version of its own file.
	IsMatchedCorrection bool
	// IsReverted is set for any other ambiguous row with the bytes of an earlier version of the file that it matches.
	IsReverted bool
	// CanBeOmitted is set for a duplicate that a part of the list may replace by Record.Offset in List.SavedOffsets.
	// Any other duplicate must stay in that part, with its Assumption.
	CanBeOmitted bool
	// AddsID is set for a duplicate whose ID has yet to be stored for Record.
	AddsID bool
}

// IsRefusal reports whether the row is in conflict or ambiguous.
func (v *Verdict) IsRefusal() bool { return v.State == StateConflict || v.State == StateAmbiguous }

// MayBeNextVersion reports whether the row is ambiguous because it may be the next version of a saved file, and not a duplicate.
func (v *Verdict) MayBeNextVersion() bool {
	return v.Cause == CauseEqualName || v.Cause == CauseEarlierBytes
}

// DescribeRefusal returns the reason for a refusal of row, without advice.
func (v *Verdict) DescribeRefusal(jobID string, row *Row) string {
	var saved, reason string
	if record := v.Record; record != nil && record.Path != "" {
		saved = fmt.Sprintf("at offset %d from %.512q", record.Offset, record.Path)
	} else if record != nil {
		saved = fmt.Sprintf("at offset %d under the name %.140q", record.Offset, record.Name)
	}
	switch v.Cause {
	case CauseChanged:
		reason = fmt.Sprintf("has changed: job %.140q saved different bytes for it %s", jobID, saved)
	case CauseOtherMetadata:
		reason = fmt.Sprintf("was saved at offset %d with different metadata", v.Record.Offset)
	case CauseRepeatedFile:
		reason = "and another listed file both match the one that was saved " + saved
	case CauseRepeatedName:
		reason = "is listed more than once: an ID, or the name of a file without a path, must be unique in its group"
	case CauseInvalidOffset:
		reason = fmt.Sprintf("cannot correct offset %d: job %.140q has no file there, or one with another ID", *row.CorrectsOffset, jobID)
	case CauseEqualBytes:
		reason = "is ambiguous: equal bytes were saved " + saved + ", which may be the same file"
		if row.IsAbsent && len(v.Digest) == 0 {
			reason = "is ambiguous: its bytes are unknown, and a file with its name was saved " + saved + ", which may be the same file"
		}
	case CauseEqualName:
		reason = fmt.Sprintf("is ambiguous: job %.140q saved a file with its name or path %s, of which it may be another version", jobID, saved)
	case CauseEarlierBytes:
		reason = fmt.Sprintf("is ambiguous: it has the bytes of an earlier version of the file that job %.140q saved %s, and may be a rollback of that", jobID, saved)
	case CauseSwitchedLink:
		reason = "is ambiguous: it was saved " + saved + ", and another file was saved later through the same symbolic link"
	case CauseUncheckedRecord:
		reason = "is ambiguous: its check did not cover the file that was saved " + saved
	}
	return fmt.Sprintf("file %.140q %s", row.Name, reason)
}

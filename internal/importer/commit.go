package importer

import (
	"bytes"
	"slices"

	"github.com/milvale/sidelog/api"
)

// Request is the append of one file, as the leader receives it.
type Request struct {
	JobID string
	File  *api.ImportFile
	// Digest is empty before the bytes have arrived, and in a check of an unread file.
	Digest       []byte
	MetadataHash uint64
	// CheckedOffset is the offset below which Decide has ruled out every record for this file.
	// It is nil if the client cannot explain records, as an earlier importer or a plain HTTP client.
	CheckedOffset *uint64
	// HasUncheckedDigest is set if Decide had no digest for this file. CheckedOffset then covers only its name and path.
	HasUncheckedDigest bool
}

// MakeRow returns the row that the request stands for.
func (r *Request) MakeRow() Row {
	sent := ReadRecord(0, r.Digest, r.File)
	return Row{
		Name: sent.Name, ID: sent.ID, Path: sent.Path, ListedPath: sent.ListedPath, Digest: r.Digest, SHA256: sent.SHA256,
		SizeBytes: sent.SizeBytes, MetadataHash: r.MetadataHash, CorrectsOffset: r.File.CorrectsOffset,
	}
}

func (r *Request) isOwnRun(v *version) bool { return v.RunID != 0 && v.RunID == r.File.RunId }

// DecideCommit returns the leader's verdict. For StateSave with a Record, the leader stores Verdict.OriginalOffset; otherwise it stores none.
//
// records must include what Decide needs for steps 1 to 3, and the record at CorrectsOffset. With CheckedOffset, step 4 needs those
// with the file's digest, name or path that are at or after it and have another run ID; with HasUncheckedDigest, also the earlier ones with the digest.
// Without CheckedOffset, it needs those with the digest and the path, the name or an alias, and the latest one of the name.
func DecideCommit(request Request, records []Record) Verdict {
	h, row := newHistory(request.JobID, records), request.MakeRow()
	row.Digest = h.findDigest(&row)
	if request.CheckedOffset == nil {
		return h.decideUnchecked(&request, &row)
	}
	return h.decideChecked(&request, &row)
}

func (h *history) decideChecked(request *Request, row *Row) Verdict {
	r := &decidedRow{Row: *row, match: h.matchRow(row, true)}
	// An earlier row of the same list can give its file the bytes of this row, which Decide did not match with it.
	if current := r.match.getCurrent(); current != nil && request.isOwnRun(current) && (current.Path != row.Path || current.Name != row.Name) {
		r.match = nil
	}
	if r.match == nil && row.CorrectsOffset != nil {
		if r.match = h.matchOffset(row); r.match == nil {
			return Verdict{State: StateConflict, Cause: CauseInvalidOffset}
		}
	}
	if r.match != nil && len(row.Digest) == 0 {
		return Verdict{State: StateNeedsDigest}
	}
	if r.match != nil && !isSuperseding(row, r.match) {
		// The importer saw another current version, or none.
		verdict := h.compareRow(row, r.match, false)
		if verdict.State == StateSave {
			return makeVerdict(StateAmbiguous, CauseUncheckedRecord, r.match.getCurrent())
		}
		return verdict
	}
	for _, v := range h.versions {
		isChecked := v.Offset < *request.CheckedOffset
		v.isExplained = isChecked && !request.HasUncheckedDigest || request.isOwnRun(v)
		v.file.isExplained = (isChecked || request.isOwnRun(v)) && (v == v.file.versions[0] || v.file.isExplained)
	}
	d := &decision{history: h, candidates: newCandidates(h, false, false)}
	verdict := d.checkDoubt(r)
	if verdict.State == StateAmbiguous {
		verdict.Cause = CauseUncheckedRecord
	}
	return verdict
}

// isSuperseding reports whether the CorrectsOffset of row is that of the current version of f.
func isSuperseding(row *Row, f *file) bool {
	return row.CorrectsOffset != nil && *row.CorrectsOffset == f.getCurrent().Offset
}

// decideUnchecked has a narrow step 4, in which Aliases, Copy and SharesName stand for the list.
// Such a client may skip an ambiguous file, so other bytes under a job's name are a conflict.
func (h *history) decideUnchecked(request *Request, row *Row) Verdict {
	sent := request.File
	isShared := !sent.NameIsId && (sent.SharesName || sent.Copy > 0 || len(sent.Name) == 0)
	match := h.matchRow(row, !isShared)
	isCandidate := func(v *version) bool {
		hasName := v.Name == row.Name || row.Path != "" && v.Path == row.Path || slices.ContainsFunc(sent.Aliases, func(alias []byte) bool { return string(alias) == v.Name })
		return hasName && (row.ID == "" || v.file.id == "" || v.file.id == row.ID)
	}
	if len(row.Digest) == 0 {
		if match != nil || slices.ContainsFunc(h.versions, isCandidate) {
			return Verdict{State: StateNeedsDigest}
		}
		return Verdict{State: StateSave}
	}
	var equal []*version
	for _, v := range h.versions {
		if isCandidate(v) && bytes.Equal(v.Digest, row.Digest) {
			equal = append(equal, v)
		}
	}
	hasKey := func(v *version) bool { return v.Name == row.Name && v.Copy == sent.Copy }
	if index := slices.IndexFunc(equal, func(v *version) bool {
		return hasKey(v) && (v.IsKeyOnly || isShared && (v.Path == "" || row.Path == ""))
	}); match == nil && index >= 0 {
		match = equal[index].file
	}
	// Under a shared name, CorrectsOffset is the latest record of that name, which may be another file's.
	if match == nil && row.CorrectsOffset != nil && !isShared {
		match = h.matchOffset(row)
	}
	if match != nil {
		isCorrection := isSuperseding(row, match)
		if verdict := h.compareRow(row, match, isCorrection); verdict.State != StateSave || isCorrection {
			return verdict
		}
	}
	// Copy explains that many records of the name. A record with a higher index belongs to a later file of the list.
	explainedCount := sent.Copy
	for _, v := range equal {
		switch isNamed := v.Name == row.Name; {
		case isNamed && v.Copy > sent.Copy:
		case isNamed && !hasKey(v) && explainedCount > 0:
			explainedCount--
		case h.hasJob && !bytes.Equal(v.file.getCurrent().Digest, row.Digest):
			if !isSuperseding(row, v.file) {
				return makeVerdict(StateConflict, CauseChanged, v.file.getCurrent())
			}
			match = v.file
		case isNamed && !hasKey(v):
			// An importer with a checked offset saves equal files under one index, so Copy may be too low for a new file.
			return makeVerdict(StateConflict, CauseEqualBytes, v)
		default:
			return makeVerdict(StateAmbiguous, CauseEqualBytes, v)
		}
	}
	if match == nil && h.hasJob {
		named := h.findLatest(fieldPath, row.Path)
		if named == nil && !isShared {
			named = h.findLatest(fieldName, row.Name)
		}
		if named != nil && (row.ID == "" || named.file.id == "") {
			if match = named.file; !isSuperseding(row, match) {
				return makeVerdict(StateConflict, CauseChanged, match.getCurrent())
			}
		}
	}
	return makeVerdict(StateSave, 0, match.getCurrent())
}

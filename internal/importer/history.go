package importer

import (
	"bytes"
	"cmp"
	"slices"
)

// version is a Record within a history.
type version struct {
	Record
	file *file
	// earlier is the version at EarlierOffset, or nil if the history lacks it.
	earlier *version
	// isExplained is set once a row is a duplicate of this version.
	isExplained bool
}

// file holds the versions of one file, in ascending order of their offsets.
type file struct {
	originalOffset uint64
	versions       []*version
	// withID is the last version that has an ID, or nil.
	withID *version
	// rowCount counts the rows that match the file.
	rowCount int
	// isExplained is set once a row is a duplicate or the next version of the file.
	isExplained bool
}

func (f *file) getCurrent() *version { return f.versions[len(f.versions)-1] }

func (f *file) getID() string {
	if f.withID == nil {
		return ""
	}
	return f.withID.ID
}

// history indexes the records of one job for steps 1 to 3.
type history struct {
	// versions is in ascending order of offsets.
	versions []*version
	latest   map[latestKey]*version
}

type latestKey struct {
	field field
	value string
}

// field is an attribute by which versions are indexed.
type field uint8

const (
	fieldID field = iota
	fieldName
	fieldNameWithoutPath
	fieldPath
	fieldListedPath
	fieldSHA256
)

func newHistory(records []Record) *history {
	versions := make([]*version, len(records))
	for index := range records {
		versions[index] = &version{Record: records[index]}
	}
	// A record precedes that of its added ID, so the merged version keeps its own name.
	slices.SortFunc(versions, func(a, b *version) int { return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.ID, b.ID)) })
	h := &history{latest: make(map[latestKey]*version, len(records))}
	for _, v := range versions {
		if count := len(h.versions); count > 0 && h.versions[count-1].Offset == v.Offset {
			h.versions[count-1].ID = v.ID
		} else {
			h.versions = append(h.versions, v)
		}
	}
	files := make(map[uint64]*file, len(h.versions))
	for _, v := range h.versions {
		originalOffset := v.Offset
		if v.EarlierOffset != nil {
			originalOffset = *v.EarlierOffset
			if v.earlier = h.findOffset(originalOffset); v.earlier != nil {
				originalOffset = v.earlier.file.originalOffset
			}
		}
		if files[originalOffset] == nil {
			files[originalOffset] = &file{originalOffset: originalOffset}
		}
		v.file = files[originalOffset]
		h.addVersion(v)
	}
	return h
}

func (h *history) addVersion(v *version) {
	if v.file.versions = append(v.file.versions, v); v.ID != "" {
		v.file.withID = v
	}
	keys := []latestKey{{fieldID, v.ID}, {fieldPath, v.Path}, {fieldListedPath, v.ListedPath}, {fieldSHA256, string(v.SHA256)}}
	if !v.IsKeyOnly {
		keys = append(keys, latestKey{fieldName, v.Name})
	}
	if !v.IsKeyOnly && v.Path == "" {
		keys = append(keys, latestKey{fieldNameWithoutPath, v.Name})
	}
	for _, key := range keys {
		if key.value != "" {
			h.latest[key] = v
		}
	}
}

func (h *history) findLatest(field field, value string) *version {
	return h.latest[latestKey{field, value}]
}

func (h *history) findOffset(offset uint64) *version {
	if index, isFound := h.searchOffset(offset); isFound {
		return h.versions[index]
	}
	return nil
}

func (h *history) searchOffset(offset uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(h.versions, offset, func(v *version, offset uint64) int { return cmp.Compare(v.Offset, offset) })
}

// findDigest returns the digest of row, or nil if neither the row nor a record has it.
func (h *history) findDigest(row *Row) []byte {
	if len(row.Digest) > 0 {
		return row.Digest
	}
	if v := h.findLatest(fieldSHA256, string(row.SHA256)); v != nil && !row.contradicts(&v.Record) {
		return v.Digest
	}
	// An ETag does not show that the object has a SHA-256 that the record lacks.
	if v := h.findLatest(fieldPath, row.Path); v != nil && row.SourceVersion != 0 && row.SourceVersion == v.SourceVersion && len(row.SHA256) == 0 && !row.contradicts(&v.Record) {
		return v.Digest
	}
	return nil
}

// matchRow is step 1. It returns the version through which row matches its file, or nil.
// A row without a digest matches as if it had the current bytes.
func (h *history) matchRow(row *Row, matchesName bool) *version {
	if found := h.findLatest(fieldID, row.ID); found != nil {
		return found
	}
	found := h.findLatest(fieldPath, row.Path)
	byName := h.findLatest(fieldNameWithoutPath, row.Name)
	if row.Path == "" {
		byName = h.findLatest(fieldName, row.Name)
	}
	if matchesName && byName != nil && (found == nil || byName.Offset > found.Offset) {
		found = byName
	}
	if found != nil && found.file.withID != nil && (row.ID != "" || len(row.Digest) > 0 && !bytes.Equal(row.Digest, found.file.getCurrent().Digest)) {
		return nil
	}
	return found
}

// matchOffset returns the version at the CorrectsOffset of row, or nil if there is none or its file has another ID.
func (h *history) matchOffset(row *Row) *version {
	found := h.findOffset(*row.CorrectsOffset)
	if found != nil && row.ID != "" && found.file.withID != nil {
		return nil
	}
	return found
}

// compareRow is steps 2 and 3, for a row with a digest. StateSave means that step 4 follows.
func (h *history) compareRow(row *Row, match *version, hasJob bool) Verdict {
	current := match.file.getCurrent()
	listed := h.findLatest(fieldListedPath, row.ListedPath)
	hasOwnID := row.ID != "" && row.ID == match.file.getID()
	switch isEqual := bytes.Equal(row.Digest, current.Digest); {
	case !isEqual && hasJob && !row.isCorrection():
		return makeVerdict(StateConflict, CauseChanged, match)
	case !isEqual:
		return makeVerdict(StateSave, 0, match)
	case !hasOwnID && listed != nil && listed.Offset > current.Offset && listed.Path != row.Path:
		verdict := makeVerdict(StateAmbiguous, CauseSwitchedLink, match)
		verdict.HasSameName = true
		return verdict
	}
	return makeDuplicate(row, match, current)
}

// makeDuplicate returns the verdict of a row that has the bytes of saved. match is a version of the same file.
func makeDuplicate(row *Row, match, saved *version) Verdict {
	verdict := makeVerdict(StateDuplicate, 0, match)
	verdict.Record = &saved.Record
	if row.MetadataHash != 0 && saved.MetadataHash != 0 && row.MetadataHash != saved.MetadataHash {
		verdict.State, verdict.Cause = StateConflict, CauseOtherMetadata
	} else {
		verdict.AddsID = row.ID != "" && saved.file.withID == nil
	}
	return verdict
}

// makeVerdict returns a verdict whose Record is the current version of the file of match, which may be nil.
func makeVerdict(state State, cause Cause, match *version) Verdict {
	verdict := Verdict{State: state, Cause: cause}
	if match == nil {
		return verdict
	}
	current := match.file.getCurrent()
	verdict.Record, verdict.OriginalOffset = &current.Record, match.file.originalOffset
	if state == StateSave {
		return verdict
	}
	// A correction of cluster version 3 names its predecessor, so only an unbroken chain leads to the original offset.
	for _, v := range []*version{match, match.file.withID, current} {
		for isFirst := true; v != nil && (isFirst || v.EarlierOffset != nil); v, isFirst = v.earlier, false {
			verdict.RenewedOffsets = append(verdict.RenewedOffsets, v.Offset)
		}
	}
	slices.Sort(verdict.RenewedOffsets)
	verdict.RenewedOffsets = slices.Compact(verdict.RenewedOffsets)
	return verdict
}

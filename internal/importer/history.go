package importer

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/milvale/sidelog/api"
)

// version is a Record within a history.
type version struct {
	Record
	file *file
	// isExplained is set once a row is a duplicate of this version.
	isExplained bool
}

// file holds the versions of one file, in ascending order of their offsets.
type file struct {
	originalOffset uint64
	versions       []*version
	// id is the last ID of any version.
	id string
	// rowCount counts the rows that match the file.
	rowCount int
	// isExplained is set once a row is a duplicate or the next version of the file.
	isExplained bool
	// isCorrected is set, in a job, if a row has other bytes than the current version and supersedes it.
	isCorrected bool
}

// getCurrent returns nil if f is nil.
func (f *file) getCurrent() *version {
	if f == nil {
		return nil
	}
	return f.versions[len(f.versions)-1]
}

// getFile returns nil if v is nil.
func (v *version) getFile() *file {
	if v == nil {
		return nil
	}
	return v.file
}

// history indexes the records of one job for steps 1 to 3.
type history struct {
	hasJob bool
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

func newHistory(jobID string, records []Record) *history {
	versions := make([]*version, len(records))
	for index := range records {
		versions[index] = &version{Record: records[index]}
	}
	// A record precedes that of its added ID, so the merged version keeps its own name.
	slices.SortFunc(versions, func(a, b *version) int { return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.ID, b.ID)) })
	h := &history{hasJob: jobID != "", latest: make(map[latestKey]*version, len(records))}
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
			if earlier := h.findOffset(originalOffset).getFile(); earlier != nil {
				originalOffset = earlier.originalOffset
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
	v.file.versions, v.file.id = append(v.file.versions, v), cmp.Or(v.ID, v.file.id)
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
	// An ETag does not show that the object has a SHA-256 that the record lacks.
	v := h.findLatest(fieldSHA256, string(row.SHA256))
	if atPath := h.findLatest(fieldPath, row.Path); len(row.SHA256) == 0 && row.SourceVersion != 0 && atPath != nil && atPath.SourceVersion == row.SourceVersion {
		v = atPath
	}
	if v == nil || row.contradicts(&v.Record) {
		return nil
	}
	return v.Digest
}

// matchRow is step 1. It returns the file of row, or nil. A row without a digest matches as if it had the current bytes.
func (h *history) matchRow(row *Row, matchesName bool) *file {
	if found := h.findLatest(fieldID, row.ID); found != nil {
		return found.file
	}
	found := h.findLatest(fieldPath, row.Path)
	byName := h.findLatest(fieldNameWithoutPath, row.Name)
	if row.Path == "" {
		byName = h.findLatest(fieldName, row.Name)
	}
	if matchesName && byName != nil && (found == nil || byName.Offset > found.Offset) {
		found = byName
	}
	if found != nil && found.file.id != "" && (row.ID != "" || len(row.Digest) > 0 && !bytes.Equal(row.Digest, found.file.getCurrent().Digest)) {
		return nil
	}
	return found.getFile()
}

// matchOffset returns the file at the CorrectsOffset of an unmatched row, or nil if there is none or it has another ID.
func (h *history) matchOffset(row *Row) *file {
	found := h.findOffset(*row.CorrectsOffset).getFile()
	if found != nil && row.ID != "" && found.id != "" {
		return nil
	}
	return found
}

// compareRow is steps 2 and 3, for a row that matches f. StateSave means that step 4 follows.
func (h *history) compareRow(row *Row, f *file, isCorrection bool) Verdict {
	current, listed := f.getCurrent(), h.findLatest(fieldListedPath, row.ListedPath)
	hasOwnID := row.ID != "" && row.ID == f.id
	switch isEqual := bytes.Equal(row.Digest, current.Digest); {
	case !isEqual && h.hasJob && !isCorrection:
		return makeVerdict(StateConflict, CauseChanged, current)
	case !isEqual:
		return makeVerdict(StateSave, 0, current)
	case !hasOwnID && listed != nil && listed.Offset > current.Offset && listed.Path != row.Path:
		verdict := makeVerdict(StateAmbiguous, CauseSwitchedLink, current)
		verdict.HasSameName = true
		return verdict
	}
	return makeDuplicate(row, current)
}

// makeDuplicate returns the verdict of a row that has the bytes of saved.
func makeDuplicate(row *Row, saved *version) Verdict {
	if row.MetadataHash != 0 && saved.MetadataHash != 0 && row.MetadataHash != saved.MetadataHash {
		return makeVerdict(StateConflict, CauseOtherMetadata, saved)
	}
	verdict := makeVerdict(StateDuplicate, 0, saved)
	verdict.AddsID = row.ID != "" && saved.file.id == ""
	return verdict
}

// makeVerdict returns a verdict that refers to v, which may be nil.
func makeVerdict(state State, cause Cause, v *version) Verdict {
	if v == nil {
		return Verdict{State: state, Cause: cause}
	}
	return Verdict{State: state, Cause: cause, Record: &v.Record, OriginalOffset: v.file.originalOffset}
}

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

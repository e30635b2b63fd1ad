package replica

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/sourceid"
)

// This file decides whether a file of an import is in the log. docs/import.md
// states the same rules for importers. An append and CheckImport share them, so
// a check before the first byte predicts what the append will find.

// ImportQuery identifies one file.
type ImportQuery struct {
	JobID string
	File  *api.ImportFile
	// Digest is empty if the caller has not read the file.
	Digest       []byte
	MetadataHash uint64
	// minCopyOffset makes findCopyWithoutID skip the records below it.
	minCopyOffset uint64
	// copyCache, if set, holds the scans of findCopyWithoutID by their first key. The queries that share it must use one keyFinder.
	copyCache map[string]*pb.KeyRecord
}

type keyFinder func(hash []byte) *pb.KeyRecord

// CheckImport passes done the state of each file, and a view of the same moment. It is linearizable.
func (s *Set) CheckImport(target Target, queries []ImportQuery, done func([]*api.ImportCheck, *View, *api.Error)) {
	checkAll := func(find keyFinder) []*api.ImportCheck {
		checks, copyCache := make([]*api.ImportCheck, len(queries)), map[string]*pb.KeyRecord{}
		for index, query := range queries {
			query.copyCache = copyCache
			checks[index] = query.checkForImporter(find)
		}
		return checks
	}
	queryKeys(s, target, checkAll, func(r *replica, checks []*api.ImportCheck, refusal *api.Error) {
		if refusal != nil {
			done(nil, nil, refusal)
		} else {
			done(checks, r.makeView(), nil)
		}
	})
}

// checkForImporter is check with the fields that only an importer can evaluate.
func (q ImportQuery) checkForImporter(find keyFinder) *api.ImportCheck {
	saved, check := q.check(find)
	if len(q.Digest) == 0 {
		q.Digest = check.Digest
	}
	q.describeLocation(find, saved, check)
	isSavedName := func(alias []byte) bool { return bytes.Equal(alias, check.SavedAs.GetName()) }
	if check.State == api.ImportCheck_STATE_SAVED ||
		check.State == api.ImportCheck_STATE_AMBIGUOUS && (q.File.NameIsId || !slices.ContainsFunc(q.File.Aliases, isSavedName)) {
		return check
	}
	moved, movedCheck := q.checkFingerprint(find)
	if saved != nil && moved != nil && bytes.Equal(moved.Digest, q.Digest) {
		_, state, _ := q.decideMovedFile(find, moved, find(deriveKey(keyKindImportName, q.JobID, q.File.Name)))
		if state == api.ImportCheck_STATE_CONFLICT || state == api.ImportCheck_STATE_AMBIGUOUS {
			return check // Other bytes have superseded moved.
		}
	}
	q.describeLocation(find, moved, movedCheck)
	check.SameFingerprint = movedCheck
	return check
}

// check returns the file's state, and the record that the state refers to, if any.
func (q ImportQuery) check(findAny keyFinder) (*pb.KeyRecord, *api.ImportCheck) {
	find := q.excludeOtherIDs(findAny)
	byName := find(deriveKey(keyKindImportName, q.JobID, q.File.Name))
	var bySource *pb.KeyRecord
	if len(q.File.Source) > 0 {
		bySource = find(deriveKey(keyKindImportSource, q.JobID, q.File.Source))
	}
	if q.File.NameIsId && q.isDecidedByID(find, byName, bySource) {
		bySource = nil
	}
	check, unconfirmed := &api.ImportCheck{}, q.findCorrectionWithInheritedID(findAny, byName)
	if len(q.Digest) == 0 {
		q.Digest = findDigest(q.File.Sha256, bySource, byName)
		check.Digest = q.Digest
	}
	if byName != nil {
		check.LatestOffset = new(byName.Result.GetOffset())
	}
	if len(q.Digest) == 0 {
		// If the latest file of a name has another ID, an earlier one may have none.
		isKnown := func(name []byte) bool { return findAny(deriveKey(keyKindImportName, q.JobID, name)) != nil }
		if byName != nil || q.File.NameIsId && isKnown(q.File.Name) || bySource != nil || unconfirmed != nil || slices.ContainsFunc(q.File.Aliases, isKnown) {
			check.State = api.ImportCheck_STATE_DIGEST_REQUIRED
		}
		return nil, check
	}
	key, state, reason := q.decide(findAny, byName, bySource)
	if state == api.ImportCheck_STATE_OTHER_SOURCE && q.File.IsCorrection() {
		if latest := q.findLaterCorrection(find, key); latest != nil {
			key, state, reason = q.decideChange(latest)
		}
	}
	if state == api.ImportCheck_STATE_MISSING && unconfirmed != nil && bytes.Equal(unconfirmed.Digest, q.Digest) {
		key, state = unconfirmed, api.ImportCheck_STATE_AMBIGUOUS
		reason = fmt.Sprintf("is ambiguous: its bytes were saved from this source at offset %d, as a correction of the ID %.140q; "+
			"if it is another file, first import that correction with that ID", key.Result.GetOffset(), q.findAddedID(findAny, key).GetImportFile().GetName())
	}
	if state == api.ImportCheck_STATE_SAVED || state == api.ImportCheck_STATE_OTHER_SOURCE {
		if !bytes.Equal(key.Digest, q.Digest) || hasOtherMetadata(key, q.MetadataHash) {
			state, reason = api.ImportCheck_STATE_CONFLICT, fmt.Sprintf("was saved at offset %d with different metadata", key.Result.GetOffset())
		} else {
			check.LacksId = q.lacksID(find, key)
		}
	}
	if check.State = state; reason != "" {
		check.Reason = fmt.Sprintf("file %.140q %s", q.File.Name, reason)
	}
	if key != nil {
		check.Result, check.SavedAs = key.MakeDuplicateResponse(), key.ImportFile
	}
	return key, check
}

// findByFingerprint returns the latest record of the file's inode, or nil.
func (q ImportQuery) findByFingerprint(find keyFinder) *pb.KeyRecord {
	if q.File.EntryFingerprint == 0 || len(q.File.Source) == 0 {
		return nil
	}
	latest := find(deriveNumericKey(keyKindImportFingerprint, q.JobID, q.File.EntryFingerprint))
	saved, located := q.excludeIDs(find, latest), q.findByLocation(find, q.deriveInodeLocationKey(), latest)
	return q.preferSameBytes(located, saved)
}

// preferSameBytes returns first, unless that is nil or only second has the file's bytes.
func (q ImportQuery) preferSameBytes(first, second *pb.KeyRecord) *pb.KeyRecord {
	if first == nil || second != nil && !bytes.Equal(first.Digest, q.Digest) && bytes.Equal(second.Digest, q.Digest) {
		return second
	}
	return first
}

// findMovedFile returns the record of the file's inode if that has its bytes and was saved under name, or with an ID from a path that ends with name. Otherwise it returns nil.
func (q ImportQuery) findMovedFile(find keyFinder, name []byte) *pb.KeyRecord {
	saved := q.findByFingerprint(find)
	if saved == nil || !bytes.Equal(saved.Digest, q.Digest) || q.File.HasHardLinks || saved.ImportFile.GetHasHardLinks() {
		return nil
	}
	fileSystemID := q.File.FileSystemId
	if sourceid.AreIDsDifferent(saved.ImportFile.GetFileSystemId(), fileSystemID) && q.findLastLocation(find, saved).GetFileSystemId() != fileSystemID {
		return nil // Files on two file systems can have one fingerprint.
	}
	if file := saved.ImportFile; bytes.Equal(file.GetName(), name) || file.GetNameIsId() && bytes.HasSuffix(file.Source, append([]byte{'/'}, name...)) {
		return saved
	}
	return nil
}

// checkFingerprint returns ImportCheck.SameFingerprint and its record.
func (q ImportQuery) checkFingerprint(find keyFinder) (*pb.KeyRecord, *api.ImportCheck) {
	if q.File.EntryFingerprint == 0 || len(q.File.Source) == 0 {
		return nil, nil
	}
	atSource := q.findByLocation(find, q.deriveSourceLocationKey(), find(deriveKey(keyKindImportSource, q.JobID, q.File.Source)))
	saved := q.preferSameBytes(q.findByFingerprint(find), atSource)
	if saved == nil {
		saved = q.findByFormerLocation(find)
	}
	if saved == nil {
		return nil, nil
	}
	return saved, &api.ImportCheck{
		State: api.ImportCheck_STATE_OTHER_SOURCE, Result: saved.MakeDuplicateResponse(), SavedAs: saved.ImportFile, Digest: saved.Digest, LacksId: q.lacksID(find, saved),
		Reason: fmt.Sprintf("file %.140q is ambiguous: it has the bytes, and the inode or last path, of the file that was saved at offset %d from another source, %.512q",
			q.File.Name, saved.Result.GetOffset(), saved.ImportFile.GetSource()),
	}
}

// findDigest returns the digest of the first record that was saved with sha256, or nil.
func findDigest(sha256 []byte, records ...*pb.KeyRecord) []byte {
	for _, record := range records {
		if len(sha256) > 0 && bytes.Equal(record.GetImportFile().GetSha256(), sha256) {
			return record.Digest
		}
	}
	return nil
}

// decide takes the latest records of the file's name and of its source, which may be nil.
func (q *ImportQuery) decide(findAny keyFinder, byName, bySource *pb.KeyRecord) (_ *pb.KeyRecord, _ api.ImportCheck_State, reason string) {
	find := q.excludeOtherIDs(findAny)
	findBytes := func(name []byte, copyIndex uint32) *pb.KeyRecord {
		return find(HashKey(api.FormatImportKey(q.JobID, name, q.Digest, copyIndex)))
	}
	if bySource != nil && bytes.Equal(bySource.Digest, q.Digest) {
		// A correction from another source does not replace bySource.
		if latest := q.findLatestVersion(find, bySource); !bytes.Equal(latest.Digest, q.Digest) {
			return q.decideChange(latest)
		}
		return bySource, api.ImportCheck_STATE_SAVED, ""
	}
	if bySource != nil && q.JobID != "" {
		return q.decideChange(bySource)
	}
	if moved := q.findMovedFile(find, q.File.Name); moved != nil && bySource == nil && !q.File.NameIsId {
		return q.decideMovedFile(find, moved, byName)
	}
	if correction := q.findCorrectionByLastPath(find); correction != nil {
		return q.decideChange(correction)
	}
	saved := findBytes(q.File.Name, q.File.Copy)
	switch named := byName.GetImportFile(); {
	case !q.File.NameIsId:
	case named.GetNameIsId() && bytes.Equal(byName.Digest, q.Digest):
		saved = byName // The key may belong to an equal file whose name is this ID.
	case saved == nil && !named.GetNameIsId():
		saved = q.findCopyWithoutID(findAny, q.File.Name)
	case named.GetNameIsId():
		// A list without IDs may have corrected the file.
		if latest := q.findLatestVersion(find, byName); bytes.Equal(latest.Digest, q.Digest) && !latest.ImportFile.GetNameIsId() {
			saved = latest
		}
	}
	if saved != nil {
		return q.decideSavedBytes(saved, byName, bySource)
	}
	if byName != nil && q.JobID != "" && len(q.File.Name) > 0 && !q.File.SharesName {
		return q.decideChange(byName)
	}
	for _, alias := range q.File.Aliases {
		if q.File.NameIsId {
			if saved := q.findCopyWithoutID(findAny, alias); saved != nil {
				return saved, api.ImportCheck_STATE_OTHER_SOURCE, api.DescribeAliasMatch(alias, saved.Result.GetOffset())
			}
		} else if saved := findBytes(alias, 0); saved != nil {
			return saved, api.ImportCheck_STATE_AMBIGUOUS, api.DescribeAliasMatch(alias, saved.Result.GetOffset())
		}
	}
	return nil, api.ImportCheck_STATE_MISSING, ""
}

// findLatestVersion returns the latest correction of the file of saved, or else saved.
func (q *ImportQuery) findLatestVersion(find keyFinder, saved *pb.KeyRecord) *pb.KeyRecord {
	offset := saved.Result.GetOffset()
	if latest := find(deriveNumericKey(keyKindImportCorrection, q.JobID, saved.ImportFile.GetOriginOffset(offset))); latest.GetResult().GetOffset() > offset {
		return latest
	}
	return saved
}

// decideMovedFile handles a file without an ID whose own record, moved, has its bytes and another source.
func (q *ImportQuery) decideMovedFile(find keyFinder, moved, byName *pb.KeyRecord) (*pb.KeyRecord, api.ImportCheck_State, string) {
	if latest := q.findLatestVersion(find, moved); !bytes.Equal(latest.Digest, q.Digest) && !q.File.SharesName {
		return q.decideChange(latest)
	}
	if moved.ImportFile.GetSharesName() || byName.GetImportFile().GetSharesName() || !bytes.Equal(moved.ImportFile.GetName(), q.File.Name) {
		byName = nil // The latest record of the name may be another file's.
	}
	return q.decideSavedBytes(moved, byName, nil)
}

// hasSibling reports whether byName, which may be nil, shows that another file has the name of correction.
func hasSibling(correction *api.ImportFile, byName *pb.KeyRecord) bool {
	named := byName.GetImportFile()
	// Only an importer that sends RunId is known to send each OriginalOffset that it has.
	return named.GetSharesName() || named != nil && correction.RunId != 0 &&
		(correction.OriginalOffset == nil || *correction.OriginalOffset != named.GetOriginOffset(byName.Result.GetOffset()))
}

// decideChange handles a file of a job whose latest record, saved, has other bytes.
func (q *ImportQuery) decideChange(saved *pb.KeyRecord) (*pb.KeyRecord, api.ImportCheck_State, string) {
	if offset := q.File.CorrectsOffset; offset != nil && *offset == saved.Result.GetOffset() {
		return nil, api.ImportCheck_STATE_MISSING, ""
	}
	return saved, api.ImportCheck_STATE_CONFLICT, fmt.Sprintf("has changed: job %.140q saved different bytes for it at offset %d", q.JobID, saved.Result.GetOffset())
}

// decideSavedBytes handles a file whose name and bytes are in the log. It may be
// an equal file from another source or, without a job ID, a new version.
func (q *ImportQuery) decideSavedBytes(saved, byName, bySource *pb.KeyRecord) (_ *pb.KeyRecord, _ api.ImportCheck_State, reason string) {
	offset, source := saved.Result.GetOffset(), saved.ImportFile.GetSource()
	latest := bySource
	if latest.GetResult().GetOffset() <= offset && !q.File.SharesName {
		latest = byName
	}
	switch isSuperseded := latest.GetResult().GetOffset() > offset && !bytes.Equal(latest.Digest, q.Digest); {
	case isSuperseded && q.JobID != "" && latest.ImportFile.IsCorrection():
		return q.decideChange(latest)
	case isSuperseded && q.JobID == "":
		return saved, api.ImportCheck_STATE_AMBIGUOUS, fmt.Sprintf("is ambiguous: its bytes were saved at offset %d, and different bytes of the same name later, at offset %d",
			offset, latest.Result.GetOffset())
	case !q.File.NameIsId && len(source) > 0 && len(q.File.Source) > 0 && !bytes.Equal(source, q.File.Source):
		return saved, api.ImportCheck_STATE_OTHER_SOURCE, fmt.Sprintf("is ambiguous: the same name and bytes were saved at offset %d from another source, %.512q", offset, source)
	}
	return saved, api.ImportCheck_STATE_SAVED, ""
}

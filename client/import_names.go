package client

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/milvale/sidelog/api"
)

// The leader judges one file at a time. This file has the rules that need the whole list.

// fileNames holds the files of each name, in the order of the import.
type fileNames map[string][]*plannedFile

func groupByName(files []*plannedFile) fileNames {
	names := make(fileNames, len(files))
	for _, file := range files {
		name := string(file.identity.Name)
		names[name] = append(names[name], file)
	}
	return names
}

// findRepeatedContents returns the names of which two files may have equal bytes.
// The files without a SHA-256 must have been inspected.
func (n fileNames) findRepeatedContents() map[string]bool {
	repeated := make(map[string]bool)
	for name, files := range n {
		sizes, digests := make(map[int64]bool), make(map[string]bool)
		for _, file := range files {
			if file.hasSHA256() {
				digests[string(file.SHA256)] = true
			} else {
				sizes[file.result.SizeBytes] = true
			}
		}
		if max(len(sizes), len(digests)) < len(files) {
			repeated[name] = true
		}
	}
	return repeated
}

// selectUndecidedFiles returns the files whose state depends on a digest. The files of one name are judged
// together, so they all need one, unless the saved ones account for the name and a SHA-256 sets the others apart.
func selectUndecidedFiles(files []*plannedFile) (undecided []*plannedFile) {
	for _, sameName := range groupByName(selectValidFiles(files)) {
		if !slices.ContainsFunc(sameName, func(f *plannedFile) bool { return f.check.State != api.ImportCheck_STATE_MISSING }) {
			continue
		}
		isResumed := sameName[0].isSaved() && sameName[0].check.LatestOffset != nil && isRerun(sameName, (*plannedFile).isSaved) &&
			!slices.ContainsFunc(sameName, func(f *plannedFile) bool { return f.IsCorrection || f.check.SavedAs.IsCorrection() })
		for _, file := range sameName {
			if isResumed && file.hasSHA256() && file.result.Digest == nil {
				file.check.State = api.ImportCheck_STATE_MISSING
			} else {
				undecided = append(undecided, file)
			}
		}
	}
	return undecided
}

// assignCopies makes sure that no record stands for two files, and returns the
// files to query again. A file that is saved from its own path keeps that
// record. The others take the free copy indexes of their name and bytes in order,
// which does not depend on where they are or on the other files of the list.
func assignCopies(files []*plannedFile) []*plannedFile {
	type content struct{ name, digest string }
	type copyKey struct {
		content
		index uint32
	}
	setAliasMatches(files)
	takenCopies, takenNames := make(map[copyKey]bool), make(map[string]bool)
	for _, file := range selectFiles(files, (*plannedFile).isSavedFromSource) {
		savedAs := file.check.SavedAs
		takenCopies[copyKey{content{string(savedAs.Name), string(file.result.Digest)}, savedAs.Copy}] = true
		takenNames[string(savedAs.Name)] = true
	}
	nextCopies := make(map[content]uint32)
	return selectFiles(files, func(file *plannedFile) bool {
		identity, aliasCount := file.identity, len(file.identity.Aliases)
		if file.result.Digest == nil || file.isSavedFromSource() {
			return identity.SharesName && file.result.Digest != nil
		}
		key := content{string(identity.Name), string(file.result.Digest)}
		identity.Copy = max(nextCopies[key], file.getMinCopy())
		for takenCopies[copyKey{key, identity.Copy}] {
			identity.Copy++
		}
		nextCopies[key] = identity.Copy + 1
		file.removeAliases(func(alias string) bool {
			// A file with a new ID may have been saved under the same name as the other file.
			if savedAs := file.check.GetSavedAs(); file.ID != "" && string(savedAs.GetName()) == alias && !takenCopies[copyKey{content{alias, key.digest}, savedAs.GetCopy()}] {
				return false
			}
			return takenNames[alias] && (file.ID == "" || takenCopies[copyKey{content{alias, key.digest}, 0}])
		})
		return identity.SharesName || identity.Copy > 0 || len(identity.Aliases) < aliasCount
	})
}

// hasCopy reports whether the record with digest and copyIndex stands for one of sameName.
func hasCopy(sameName []*plannedFile, digest []byte, copyIndex uint32) bool {
	return slices.ContainsFunc(sameName, func(f *plannedFile) bool {
		switch {
		case f.result.Err != nil:
			return false
		case f.result.Digest == nil:
			// If the name was unknown at the file's check, another run of the import has saved it since.
			return copyIndex == 0 && f.check.LatestOffset == nil
		case f.isSavedFromSource():
			return bytes.Equal(f.result.Digest, digest) && f.check.SavedAs.Copy == copyIndex
		default:
			return bytes.Equal(f.result.Digest, digest) && f.identity.Copy == copyIndex
		}
	})
}

// hasOmittedRecord reports whether the record that the file's check has found is one of its OtherOffsets.
func (f *plannedFile) hasOmittedRecord() bool { return f.hasOtherOffset(f.check.Result.GetOffset()) }

func (f *plannedFile) hasOtherOffset(offset uint64) bool {
	return slices.ContainsFunc(f.OtherOffsets, func(other OffsetRange) bool { return other.First <= offset && offset <= other.Last })
}

// skipTakenCopies gives each file whose copy index belongs to one of its OtherOffsets the next one, and reports whether there was any.
func skipTakenCopies(files []*plannedFile) bool {
	taken := selectFiles(files, func(f *plannedFile) bool {
		return (f.Copy != nil || f.identity.SharesName) && f.check.State == api.ImportCheck_STATE_OTHER_SOURCE &&
			f.check.SavedAs.GetCopy() == f.identity.Copy && f.hasOmittedRecord()
	})
	for _, file := range taken {
		file.Copy = new(file.identity.Copy + 1)
	}
	return len(taken) > 0
}

// assignUnreadCopies gives the files that were never read the copy index that their SHA-256 implies, for ImportResult.Copy.
func assignUnreadCopies(files []*plannedFile) {
	type content struct{ name, sha256 string }
	nextCopies := make(map[content]uint32)
	for _, file := range files {
		if !file.hasSHA256() || !file.identity.SharesName {
			continue
		}
		key := content{string(file.identity.Name), string(file.SHA256)}
		copyIndex := max(nextCopies[key], file.identity.Copy)
		if nextCopies[key] = copyIndex + 1; file.result.Digest == nil || file.info == nil {
			file.identity.Copy = copyIndex
		}
	}
}

// assignLinkIndexes numbers the listed hard links of each inode, and returns how many of them are saved.
func assignLinkIndexes(files []*plannedFile) (savedCounts map[uint64]uint32) {
	listedCounts, savedCounts := make(map[uint64]uint32), make(map[uint64]uint32)
	for _, file := range selectFiles(files, func(f *plannedFile) bool { return f.identity.HasHardLinks }) {
		fingerprint := file.identity.EntryFingerprint
		file.identity.LinkIndex = listedCounts[fingerprint]
		file.dependsOnList = file.dependsOnList || file.identity.LinkIndex > 0
		if listedCounts[fingerprint]++; file.isSaved() {
			savedCounts[fingerprint]++
		}
	}
	return savedCounts
}

// isFurtherLink reports whether the file is known to be another hard link than saved, and than the links saved before it.
func (f *plannedFile) isFurtherLink(saved *api.ImportFile, savedCount uint32) bool {
	if !saved.GetHasHardLinks() && !f.identity.HasHardLinks {
		return false
	}
	return f.Copy != nil || f.ID != "" || f.isSameFile(string(saved.GetSource())) && (saved.GetLinkIndex() == 0 || savedCount > saved.GetLinkIndex())
}

// findRenamedFiles leaves it to acceptMovedFiles to decide on a missing or ambiguous file whose inode and bytes were saved under
// another name, and on a file at the last path of a record with its bytes. A further link to a saved file stays missing.
func findRenamedFiles(files []*plannedFile) {
	savedCounts := assignLinkIndexes(files)
	renamed := selectFiles(files, func(f *plannedFile) bool {
		saved := f.check.SameFingerprint
		if saved == nil || !bytes.Equal(saved.Digest, f.result.Digest) {
			return false
		}
		if f.check.State == api.ImportCheck_STATE_MISSING {
			return f.isLastReportedLink(saved) || !f.isFurtherLink(saved.SavedAs, savedCounts[f.identity.EntryFingerprint])
		}
		if f.check.State == api.ImportCheck_STATE_AMBIGUOUS {
			return f.wasMovedFrom(saved) // An alias has found a record, which may be another file's.
		}
		hasOtherRecord := f.check.State == api.ImportCheck_STATE_OTHER_SOURCE && !f.wasMovedFrom(f.check) || f.hasConflictByName()
		return hasOtherRecord && f.hasPathOf(saved.LastLocation) && f.wasMovedFrom(saved)
	})
	for _, file := range renamed {
		file.check.SameFingerprint.LatestOffset = file.check.LatestOffset
		file.check = file.check.SameFingerprint
	}
}

// acceptMovedFiles treats a file as saved if the file that was saved from another
// path is gone. Without a job ID the list must also look like a rerun: in a new directory that
// merely repeats one file of a deleted one, a file before it is missing or a known name has new bytes.
func acceptMovedFiles(files []*plannedFile, jobID string) {
	isMissing := func(file *plannedFile) bool { return jobID == "" && file.check.State == api.ImportCheck_STATE_MISSING }
	if slices.ContainsFunc(files, func(f *plannedFile) bool {
		return isMissing(f) && f.check.LatestOffset != nil && !f.identity.SharesName
	}) {
		return
	}
	for _, file := range files {
		if isMissing(file) {
			return
		}
		if file.check.State == api.ImportCheck_STATE_OTHER_SOURCE && file.wasMovedFrom(file.check) {
			file.check.State, file.result.MovedFrom = api.ImportCheck_STATE_SAVED, string(file.check.SavedAs.Source)
		}
	}
}

// checkDistinctRecords keeps one record from standing for two files. Both are ambiguous, because either one alone would be a duplicate.
func checkDistinctRecords(files []*plannedFile) {
	owners := make(map[uint64]*plannedFile)
	setAmbiguous := func(file, other *plannedFile) {
		file.check.State, file.result.MovedFrom = api.ImportCheck_STATE_AMBIGUOUS, ""
		file.check.Reason = fmt.Sprintf("file %.140q is ambiguous: the record at offset %d may be this file or %.512q",
			file.identity.Name, file.check.Result.GetOffset(), cmp.Or(other.ID, other.Path))
	}
	for _, file := range selectFiles(files, (*plannedFile).isSaved) {
		offset := file.check.Result.GetOffset()
		owner := owners[offset]
		if owner != nil && file.isDistinctFrom(owner) {
			setAmbiguous(file, owner)
			setAmbiguous(owner, file)
		}
		if owner == nil || file.ID != "" {
			owners[offset] = file
		}
	}
}

// refuseRecordsOfOtherIDs follows setResult. It keeps SkipAmbiguous from accepting, for a file with an ID, a record whose file
// gets another ID in this run. Two IDs are two files, so the next run would find the file missing.
func refuseRecordsOfOtherIDs(files []*plannedFile) {
	addedIDs := make(map[uint64]string)
	for _, file := range selectFiles(files, func(f *plannedFile) bool { return f.lacksID }) {
		addedIDs[getOriginOffset(file.check)] = file.ID
	}
	for _, file := range selectFiles(files, func(f *plannedFile) bool { return f.ID != "" && f.result.IsAmbiguous }) {
		if id := addedIDs[getOriginOffset(file.check)]; id != "" {
			file.result.Duplicate = false
			file.result.Err = api.Refusedf(api.Code_CODE_KEY_CONFLICT, "file %.140q equals the record at offset %d, whose file gets the ID %.140q; import that file first",
				file.ID, file.result.Offset, id)
		}
	}
}

// isDistinctFrom is false for two listings of one directory entry, as through a bind mount, unless both have an ID.
func (f *plannedFile) isDistinctFrom(other *plannedFile) bool {
	hasSameEntry := f.identity.EntryFingerprint != 0 && f.identity.EntryFingerprint == other.identity.EntryFingerprint && !f.identity.HasHardLinks &&
		f.identity.FileSystemId == other.identity.FileSystemId
	return f.ID != "" && other.ID != "" || !hasSameEntry && !bytes.Equal(f.identity.Source, other.identity.Source)
}

// checkSharedName replaces the checks that the leader omits for a shared name.
// Unless the files look like a rerun, a job cannot tell a missing file from an
// edited one, and an import without a job cannot tell a moved file from a new one.
func checkSharedName(files []*plannedFile, jobID string) {
	isPartOfList := !slices.ContainsFunc(files, func(f *plannedFile) bool { return f.Copy == nil })
	if !files[0].identity.SharesName || len(files[0].identity.Name) == 0 || isPartOfList || isRerun(files, (*plannedFile).isSaved) {
		return
	}
	// A file with the record of another source either fails and blocks the later ones, or SkipAmbiguous treats it as saved.
	if jobID != "" && isRerun(files, func(f *plannedFile) bool { return f.isSaved() || f.check.State == api.ImportCheck_STATE_OTHER_SOURCE }) {
		return
	}
	const cause = "the files of that name are not those that were saved, in that order"
	for _, file := range files {
		switch check := file.check; {
		case jobID != "" && check.State == api.ImportCheck_STATE_MISSING:
			check.State = api.ImportCheck_STATE_CONFLICT
			check.Reason = fmt.Sprintf("file %.140q may have changed since job %.140q saved it: %s", file.identity.Name, jobID, cause)
		case jobID == "" && check.State == api.ImportCheck_STATE_SAVED && !file.isSavedFromSource():
			check.State = api.ImportCheck_STATE_AMBIGUOUS
			check.Reason = fmt.Sprintf("file %.140q is ambiguous: its bytes were saved at offset %d, but %s", file.identity.Name, check.Result.GetOffset(), cause)
		}
	}
}

func (f *plannedFile) isPendingCorrection() bool {
	return f.IsCorrection && f.check.State == api.ImportCheck_STATE_CONFLICT
}

// isRerun reports whether the files for which isSaved holds come first, in the order of their offsets
// unless they were corrected, and include the latest record of their name.
func isRerun(files []*plannedFile, isSaved func(*plannedFile) bool) bool {
	var offsets, originalOffsets []uint64
	// The rows of a remaining manifest repeat their OtherOffsets. A scan of all files for each file would be quadratic.
	withOtherOffsets := slices.DeleteFunc(slices.Clone(files), func(f *plannedFile) bool { return len(f.OtherOffsets) == 0 })
	withOtherOffsets = slices.CompactFunc(withOtherOffsets, func(a, b *plannedFile) bool { return slices.Equal(a.OtherOffsets, b.OtherOffsets) })
	for index, file := range slices.DeleteFunc(slices.Clone(files), func(f *plannedFile) bool { return f.hasRecordOfIDListing(withOtherOffsets) }) {
		if !isSaved(file) && !file.isPendingCorrection() {
			continue
		}
		if len(offsets) < index {
			return false
		}
		offsets = append(offsets, file.check.Result.GetOffset())
		if !file.check.SavedAs.IsCorrection() {
			originalOffsets = append(originalOffsets, file.check.Result.GetOffset())
		}
	}
	// The last file was queried first, so no other answer is older.
	latestOffset := files[len(files)-1].check.LatestOffset
	return slices.IsSorted(originalOffsets) && (latestOffset == nil || slices.Contains(offsets, *latestOffset))
}

// hasRecordOfIDListing reports whether the file was saved through its listing with an ID, and so not in the order of its name.
// If the list omits that listing, the record is among the OtherOffsets of one of sameName.
func (f *plannedFile) hasRecordOfIDListing(sameName []*plannedFile) bool {
	return f.isSaved() && f.check.SavedAs.GetNameIsId() &&
		(f.followsIDListing || slices.ContainsFunc(sameName, func(other *plannedFile) bool { return other.hasOtherOffset(f.check.Result.GetOffset()) }))
}

// checkLinkedFile catches a link that points at an earlier directory again. Its file
// is saved from that source, but the listed path has had other bytes since.
func checkLinkedFile(files []*plannedFile, jobID string) {
	file := files[0]
	if len(files) > 1 || jobID != "" || len(file.identity.ListedPath) == 0 || file.check.State != api.ImportCheck_STATE_SAVED {
		return
	}
	if offset, latestOffset := file.check.Result.GetOffset(), file.check.GetLatestOffset(); latestOffset > offset {
		file.check.State = api.ImportCheck_STATE_AMBIGUOUS
		file.check.Reason = fmt.Sprintf("file %.140q is ambiguous: it was saved at offset %d and a file of the same name later, at offset %d, and its path has a symbolic link",
			file.identity.Name, offset, latestOffset)
	}
}

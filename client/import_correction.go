package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/sourceid"
)

// A conflict by name refers to the latest record of that name, which may be another file's. A correction must not supersede that file.

// hasConflictByName reports whether only the name of a file without an ID ties it to the record in conflict.
func (f *plannedFile) hasConflictByName() bool {
	saved := f.check.SavedAs
	return f.ID == "" && saved != nil && !bytes.Equal(saved.Source, f.identity.Source) && !f.wasMovedFrom(f.check)
}

// checkMovedCorrections puts a moved file in conflict if it is a correction and other bytes have superseded its record.
// Any other such file is a duplicate, because those bytes may be a new file at its former path. They are if that file is listed too, or is at its OtherOffsets.
func checkMovedCorrections(files []*plannedFile) {
	superseded := selectFiles(files, func(f *plannedFile) bool { return f.IsCorrection && f.isSaved() && f.check.SupersededByOffset != nil })
	if len(superseded) == 0 {
		return
	}
	listedOffsets, latestOffsetsByOrigin := make(map[uint64]bool), make(map[uint64]uint64)
	for _, file := range selectFiles(files, (*plannedFile).hasOwnRecord) {
		offset, origin := file.check.Result.GetOffset(), getOriginOffset(file.check)
		listedOffsets[offset], latestOffsetsByOrigin[origin] = true, max(latestOffsetsByOrigin[origin], offset)
	}
	for _, file := range superseded {
		check := file.check
		isSuccessorListed := listedOffsets[*check.SupersededByOffset] || file.hasOtherOffset(*check.SupersededByOffset)
		if !isSuccessorListed && latestOffsetsByOrigin[getOriginOffset(check)] == check.Result.GetOffset() {
			check.State, file.result.MovedFrom = api.ImportCheck_STATE_CONFLICT, ""
		}
	}
}

// hasOwnRecord reports whether the record of the file's check has its bytes, or is an earlier version of it.
func (f *plannedFile) hasOwnRecord() bool {
	if f.check.Result == nil {
		return false
	}
	return f.check.State != api.ImportCheck_STATE_CONFLICT || f.hasKnownID() || !f.hasConflictByName() && !f.hasOtherFileAtLastPath(f.check)
}

// acceptCorrections turns the conflict of each correction into a missing file, which supersedes the file's earlier records.
// Two files with one original offset would supersede each other in every run, so a correction does not take that of another file.
func acceptCorrections(files []*plannedFile) {
	corrections := selectFiles(files, (*plannedFile).isPendingCorrection)
	if len(corrections) == 0 {
		return
	}
	owners := make(map[uint64]*plannedFile)
	for _, file := range selectFiles(files, func(f *plannedFile) bool { return f.isSaved() || f.isPendingCorrection() && f.hasKnownID() }) {
		origin := getOriginOffset(file.check)
		if owner := owners[origin]; owner == nil || owner.check.Result.GetOffset() < file.check.Result.GetOffset() {
			owners[origin] = file
		}
	}
	for _, file := range corrections {
		if file.identity.CorrectsOffset = file.check.LatestOffset; file.check.Result == nil {
			continue
		}
		file.identity.CorrectsOffset = cmp.Or(file.check.SupersededByOffset, &file.check.Result.Offset)
		earlier := file.findEarlierVersion()
		if earlier == nil {
			continue
		}
		origin := getOriginOffset(earlier)
		owner := owners[origin]
		isTaken := owner != nil && file.isDistinctFrom(owner) && (!owner.isSaved() || owner.check.Result.GetOffset() >= earlier.Result.GetOffset())
		if file.hasKnownID() || !isTaken && !file.hasOtherFileAtLastPath(earlier) {
			file.identity.OriginalOffset, owners[origin] = &origin, file
		}
	}
	for _, file := range corrections {
		file.check = &api.ImportCheck{}
	}
}

func getOriginOffset(check *api.ImportCheck) uint64 {
	return check.SavedAs.GetOriginOffset(check.Result.GetOffset())
}

// hasKnownID reports whether the job has a record under the file's ID.
func (f *plannedFile) hasKnownID() bool { return f.ID != "" && f.check.LatestOffset != nil }

// findEarlierVersion returns the check of an earlier record of a file in conflict, or nil if that is unknown.
func (f *plannedFile) findEarlierVersion() *api.ImportCheck {
	if f.hasConflictByName() {
		if edited := f.check.SameFingerprint; edited != nil && !bytes.Equal(edited.Digest, f.result.Digest) && f.wasMovedFrom(edited) {
			return edited
		} else if f.check.SavedAs.SharesName {
			return nil
		}
	}
	return f.check
}

// hasOtherFileAtLastPath reports whether the record of check belongs to another file than f, which is still at its last path, as after a log rotation.
func (f *plannedFile) hasOtherFileAtLastPath(check *api.ImportCheck) bool {
	saved := check.SavedAs
	if bytes.Equal(saved.GetName(), f.identity.Name) && !bytes.Equal(saved.GetSource(), f.identity.Source) {
		return false // A version from another directory supersedes the file of its name, which may still exist.
	}
	last := cmp.Or(check.LastLocation, &api.ImportLocation{Source: saved.GetSource(), EntryFingerprint: saved.GetEntryFingerprint()})
	path, inode := string(last.Source), f.identity.EntryFingerprint
	if !filepath.IsAbs(path) || f.hasPathOf(last) || inode == last.EntryFingerprint || inode == saved.GetEntryFingerprint() || f.isSameFile(path) {
		return false
	}
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	id, _ := sourceid.IdentifyFile(path) // A missing file has no fingerprint.
	return id.EntryFingerprint == last.EntryFingerprint || uint64(info.Size()) == saved.GetSizeBytes()
}

// markSharedNames sets SharesName in the record that a correction conflicts with, if the job has several files of that name.
// A record from before cluster version 4, and so a correction of it, lacks that field. Only a scan of the keys finds the other files.
func (g *groupPlan) markSharedNames(ctx context.Context, files []*plannedFile) error {
	names := groupByName(selectFiles(files, func(f *plannedFile) bool {
		saved := f.check.SavedAs
		return f.isPendingCorrection() && f.hasConflictByName() && !saved.SharesName && (saved.RunId == 0 || saved.IsCorrection())
	}))
	if len(names) == 0 || g.limits.clusterVersion < pb.ClusterVersion4 {
		return nil
	}
	firstOffsets := make(map[string]uint64)
	return g.visitJobKeys(ctx, func(record *pb.KeyRecord) {
		saved := record.ImportFile
		name := string(saved.Name)
		if names[name] == nil || saved.IsCorrection() {
			return
		}
		if firstOffset, isKnown := firstOffsets[name]; !isKnown {
			firstOffsets[name] = record.Result.GetOffset()
		} else if firstOffset != record.Result.GetOffset() {
			for _, file := range names[name] {
				file.check.SavedAs.SharesName = true
			}
		}
	})
}

// visitJobKeys visits the key of each file of the job.
func (g *groupPlan) visitJobKeys(ctx context.Context, visit func(*pb.KeyRecord)) error {
	for afterSequence := uint64(0); ; {
		pageContext, cancel := context.WithTimeout(ctx, importStallTime*time.Duration(g.checkCount))
		page, err := g.group.TryListKeys(pageContext, afterSequence)
		if cancel(); err != nil {
			return err
		}
		for _, key := range page.Keys {
			record := &pb.KeyRecord{}
			if err := record.UnmarshalVT(key.Record); err != nil {
				return fmt.Errorf("decode key %d of group %q: %w", key.Sequence, g.name, err)
			}
			if afterSequence = key.Sequence; record.IsImportKey(g.options.JobID) {
				visit(record)
			}
		}
		if g.reportCheck(g.checkCount == 1); page.Status != nil {
			return nil
		}
	}
}

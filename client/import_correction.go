package client

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/milvale/sidelog/internal/pb"
)

// A conflict by name refers to the latest record of that name, which may be another file's. A correction must not supersede that file.

// hasConflictByName reports whether only the name of a file without an ID ties it to the record in conflict.
func (f *plannedFile) hasConflictByName() bool {
	saved := f.check.SavedAs
	return f.ID == "" && saved != nil && !bytes.Equal(saved.Source, f.identity.Source) && !f.wasMovedFrom(f.check)
}

// findOriginalOffset returns the offset of the first record of a file in conflict, or nil if that is unknown.
func (f *plannedFile) findOriginalOffset() *uint64 {
	earlier := f.check
	if f.hasConflictByName() {
		if edited := earlier.SameFingerprint; edited != nil && !bytes.Equal(edited.Digest, f.result.Digest) && f.wasMovedFrom(edited) {
			earlier = edited
		} else if earlier.SavedAs.SharesName {
			return nil
		}
	}
	return new(earlier.SavedAs.GetOriginOffset(earlier.Result.GetOffset()))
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

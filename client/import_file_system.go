package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/sourceid"
)

// Files on two file systems can have one fingerprint, and the leader reports only the latest record of a fingerprint.

// checkOtherFileSystems precedes findRenamedFiles. It handles each missing file whose fingerprint was saved with another file system ID.
// That file stays missing if all records with its fingerprint and bytes are those of other listed files. Otherwise it is ambiguous,
// even if both file systems are mounted, because one may be a block-level copy of the other.
func (g *groupPlan) checkOtherFileSystems(ctx context.Context, files []*plannedFile) error {
	missing := selectFiles(files, func(f *plannedFile) bool {
		return f.check.State == api.ImportCheck_STATE_MISSING && f.check.SameFingerprint != nil && !f.identity.HasHardLinks &&
			f.check.SameFingerprint.SavedAs.GetEntryFingerprint() == f.identity.EntryFingerprint &&
			sourceid.AreIDsDifferent(f.check.SameFingerprint.SavedAs.GetFileSystemId(), f.identity.FileSystemId)
	})
	if len(missing) == 0 {
		return nil
	}
	records := make(map[uint64][]*pb.KeyRecord)
	for _, file := range missing {
		records[file.identity.EntryFingerprint] = nil
	}
	err := g.visitJobKeys(ctx, func(record *pb.KeyRecord) {
		fingerprint := record.ImportFile.EntryFingerprint
		if earlier, isListed := records[fingerprint]; isListed {
			records[fingerprint] = append(earlier, record)
		}
	})
	if err != nil {
		return err
	}
	owners := make(map[uint64]*plannedFile)
	for _, file := range selectFiles(files, (*plannedFile).isSavedFromSource) {
		owners[file.check.Result.GetOffset()] = file
	}
	for _, file := range missing {
		hasOtherOwner := func(offset uint64) bool {
			owner := owners[offset]
			return owner != nil && owner.identity.EntryFingerprint == file.identity.EntryFingerprint && sourceid.AreIDsDifferent(owner.identity.FileSystemId, file.identity.FileSystemId)
		}
		isOtherFile := func(saved *api.ImportFile, offset uint64) bool {
			return hasOtherOwner(offset) || file.fileSystem.CompareWithSaved(saved.FileSystemId, string(saved.Source)) == sourceid.RelationOther
		}
		latest, candidates := file.check.SameFingerprint, records[file.identity.EntryFingerprint]
		if bytes.Equal(latest.Digest, file.result.Digest) && (file.hasPathOf(latest.LastLocation) ||
			latest.LastLocation.GetFileSystemId() == file.identity.FileSystemId || !isOtherFile(latest.SavedAs, latest.Result.GetOffset())) {
			continue // findRenamedFiles decides.
		}
		file.check.SameFingerprint = nil
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(record *pb.KeyRecord) bool {
			return !bytes.Equal(record.Digest, file.result.Digest) || file.ID != "" && record.ImportFile.NameIsId || hasOtherOwner(record.Result.GetOffset())
		})
		if len(candidates) > 0 {
			// A record of the file's own file system takes precedence.
			index := max(0, slices.IndexFunc(candidates, func(record *pb.KeyRecord) bool { return !isOtherFile(record.ImportFile, record.Result.GetOffset()) }))
			file.setAmbiguousByInode(candidates[index])
		}
	}
	return nil
}

func (f *plannedFile) setAmbiguousByInode(record *pb.KeyRecord) {
	f.check.State, f.check.Result, f.check.SavedAs = api.ImportCheck_STATE_AMBIGUOUS, record.MakeDuplicateResponse(), record.ImportFile
	f.check.Reason = fmt.Sprintf("file %.140q is ambiguous: it has the bytes and the inode number of the file that was saved at offset %d from %.512q, and a file on another file system has that inode number too",
		f.identity.Name, record.Result.GetOffset(), record.ImportFile.Source)
}

// hasFileSystemOf reports whether the file is on the file system for which check has its fingerprint. At the last path, any file system counts.
func (f *plannedFile) hasFileSystemOf(check *api.ImportCheck) bool {
	fileSystemID, source := check.SavedAs.GetFileSystemId(), check.SavedAs.GetSource()
	if location := check.LastLocation; f.hasInodeOf(location) {
		fileSystemID, source = location.FileSystemId, location.Source
	}
	return f.hasPathOf(check.LastLocation) || f.fileSystem.CompareWithSaved(fileSystemID, string(source)) == sourceid.RelationSame
}

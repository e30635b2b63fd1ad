package client

import (
	"bytes"
	"context"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/sourceid"
)

// A record has one last location. The file with that inode is the record's file, or else the one at that path.

func (f *plannedFile) setFingerprints(id sourceid.File) {
	f.localID, f.fileSystem = id, sourceid.IdentifyFileSystem(f.Path)
	f.identity.FileSystemId = f.fileSystem.ID
	f.identity.Fingerprint, f.identity.EntryFingerprint, f.identity.HasHardLinks = id.Fingerprint, id.EntryFingerprint, id.HasHardLinks
}

// readFingerprints does not open the file, which need not exist if its SHA-256 is saved. Otherwise inspect reports the error.
func (f *plannedFile) readFingerprints(context.Context) error {
	if id, err := sourceid.IdentifyFile(f.Path); err == nil {
		f.setFingerprints(id)
	}
	f.plan.reportCheck(f.plan.checkCount == 1)
	return nil
}

func (f *plannedFile) hasInodeOf(location *api.ImportLocation) bool {
	return location != nil && location.Fingerprint == f.identity.Fingerprint && location.EntryFingerprint == f.identity.EntryFingerprint
}

func (f *plannedFile) hasPathOf(location *api.ImportLocation) bool {
	return len(location.GetSource()) > 0 && bytes.Equal(location.Source, f.identity.Source)
}

// isLastReportedLink reports whether the file has the path and the inode of check.LastLocation, and the saved source is no link to it.
// Hard links that it has gained since do not make it another file.
func (f *plannedFile) isLastReportedLink(check *api.ImportCheck) bool {
	return f.hasPathOf(check.LastLocation) && f.hasInodeOf(check.LastLocation) && !f.isSameFile(string(check.SavedAs.GetSource()))
}

// ignoreVacatedPaths removes the path from each last location that its file has evidently left. A file at that path is another one.
func ignoreVacatedPaths(files []*plannedFile) {
	listedInodes, offsetsOfIDs := make(map[uint64]bool), make(map[uint64]bool)
	for _, file := range files {
		if listedInodes[file.identity.EntryFingerprint] = true; file.ID != "" && file.isSaved() {
			offsetsOfIDs[file.check.Result.GetOffset()] = true
		}
	}
	isVacated := func(file *plannedFile, check *api.ImportCheck) bool {
		location := check.GetLastLocation()
		if !file.hasPathOf(location) || file.identity.EntryFingerprint == location.EntryFingerprint {
			return false
		}
		atSource, _ := sourceid.IdentifyFile(string(check.SavedAs.GetSource())) // A missing file has no fingerprint.
		return listedInodes[location.EntryFingerprint] || offsetsOfIDs[check.Result.GetOffset()] || atSource.EntryFingerprint == location.EntryFingerprint
	}
	for _, file := range selectFiles(files, func(f *plannedFile) bool { return !f.isSaved() }) {
		if isVacated(file, file.check) {
			file.check.LastLocation.Source = nil
		}
		if isVacated(file, file.check.SameFingerprint) {
			file.check.SameFingerprint = nil
		}
	}
}

// keepAmbiguousLocations keeps each last location that makes a listed file ambiguous. Replacing it would make that file a missing one in the next run.
func keepAmbiguousLocations(files []*plannedFile) {
	keptOffsets := make(map[uint64]bool)
	for _, file := range files {
		if location := file.check.LastLocation; !file.isSaved() && (file.hasInodeOf(location) || file.hasPathOf(location)) {
			keptOffsets[file.check.Result.GetOffset()] = true
		}
	}
	for _, file := range files {
		file.check.LacksLocation = file.check.LacksLocation && !keptOffsets[file.check.Result.GetOffset()]
	}
}

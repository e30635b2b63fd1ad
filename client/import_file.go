package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/localpath"
	"github.com/milvale/sidelog/internal/sourceid"
)

// plannedFile is what an import knows of one listed file.
type plannedFile struct {
	ImportFile
	plan *groupPlan
	// index is the file's position in the import's list.
	index    int
	identity *api.ImportFile
	// localID and fileSystem are zero values until the fingerprints of a local file have been read.
	localID    sourceid.File
	fileSystem sourceid.FileSystem
	// info is the version that the import saves. It is nil until the source has been inspected.
	info *ObjectInfo
	// firstListing is set if an earlier ImportFile of the group is the same file.
	firstListing *plannedFile
	// check is the leader's latest answer, until the group's check has ended.
	check  *api.ImportCheck
	result ImportResult
	// aliasMatch outlasts the removal of its alias from identity.
	aliasMatch *aliasMatch
	// progressBytes is how far the hashing, and after it the sending, has ever come. Only a rise is progress.
	progressBytes int64
	// uploadID is the same in every turn, so that a later one finds the staged bytes.
	uploadID []byte
	// dependsOnList is set if other files of the list affect identity.
	dependsOnList bool
	// followsIDListing is set if an earlier ImportFile of the group has the same source and an ID.
	followsIDListing bool
	// lacksID is set for a duplicate whose ID the group has yet to store, and lacksLocation likewise for its path or inode. Its turn does that, and sends no bytes.
	lacksID, lacksLocation bool
	// isHashed is set once result.Digest comes from the source, and not from a record with the same SHA-256.
	isHashed bool
	// isUnknown is set once a turn has failed with an unknown outcome.
	isUnknown bool
	// isStarted and isDone are set by the calls of OnStart and OnDone.
	isStarted, isDone bool
}

func (f *plannedFile) getStore() ObjectStore {
	switch {
	case f.Source != nil:
		return readerAtStore{io.NewSectionReader(f.Source, 0, f.SizeBytes)}
	case f.Store != nil:
		return f.Store
	}
	return fileStore{allowsOpenFiles: f.plan.options.AllowOpenFiles}
}

// identify sets the file's identity. The file need not exist.
func (f *plannedFile) identify() error {
	f.identity = &api.ImportFile{Name: []byte(f.GetName()), NameIsId: f.ID != "", Sha256: f.SHA256, Copy: f.getMinCopy(), RelativePath: []byte(f.RelativePath), RunId: f.plan.runID}
	switch {
	case f.Err != nil:
		return &localError{api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "%v", f.Err), f.Err}
	case f.SizeBytes < 0:
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "upload has a negative size: %d", f.SizeBytes)
	case f.Source != nil, f.Name != "" && f.ID == "":
		// A caller that names the file may reuse its path for other files.
	case f.Store != nil:
		f.setSource(f.Path, f.Path)
	default:
		absolutePath, absoluteError := localpath.MakeAbsolute(f.Path)
		source, err := f.plan.directories.resolvePath(f.Path)
		if err := cmp.Or(absoluteError, err); err != nil {
			return newOpenError(err)
		}
		f.setSource(source, absolutePath)
	}
	settings := f.buildSettings(make([]byte, api.DigestBytes))
	return cmp.Or(f.identity.Validate(), settings.validate())
}

func (f *plannedFile) getMinCopy() uint32 {
	if f.Copy == nil {
		return 0
	}
	return *f.Copy
}

func (f *plannedFile) setSource(source, listedPath string) {
	identity := f.identity
	if identity.Source = []byte(source); listedPath != source {
		identity.ListedPath = []byte(listedPath)
	}
	if f.Copy != nil {
		return // An alias may be the name of a file that only the full list has.
	}
	// A file's name is some end of its path, depending on what was listed.
	for _, path := range [][]byte{identity.Source, identity.ListedPath} {
		for index := len(path) - 1; index >= 0 && len(identity.Aliases) < api.MaxImportAliases; index-- {
			alias := path[index+1:]
			if path[index] == '/' && !slices.ContainsFunc(identity.Aliases, func(other []byte) bool { return bytes.Equal(other, alias) }) {
				identity.Aliases = append(identity.Aliases, alias)
			}
		}
	}
}

// removeAliases drops the file's own name, and the aliases that stand for other files.
func (f *plannedFile) removeAliases(isTaken func(alias string) bool) {
	f.identity.Aliases = slices.DeleteFunc(f.identity.Aliases, func(alias []byte) bool {
		isOwn := bytes.Equal(alias, f.identity.Name)
		isOther := !isOwn && isTaken(string(alias))
		f.dependsOnList = f.dependsOnList || isOther
		return isOwn || isOther
	})
}

// inspect sets the file's version and size, unless it has them.
func (f *plannedFile) inspect(ctx context.Context) error {
	if f.info != nil {
		return nil
	}
	info, err := f.getStore().Stat(ctx, f.Path)
	if err != nil {
		return newOpenError(err)
	}
	f.plan.reportCheck(true)
	if f.info = &info; f.Source == nil && f.Store == nil {
		id, err := sourceid.IdentifyFile(f.Path)
		if err != nil {
			return newOpenError(err)
		}
		f.setFingerprints(id)
		f.identity.SourceVersion = id.Version
	} else {
		f.identity.SourceVersion = sourceid.HashETag(info.Version)
	}
	f.identity.SizeBytes = new(uint64(info.SizeBytes))
	return f.setSize(info.SizeBytes)
}

func (f *plannedFile) setSize(sizeBytes int64) error {
	if f.result.SizeBytes = sizeBytes; f.ExpectedSizeBytes != nil && *f.ExpectedSizeBytes != sizeBytes {
		return api.Refusedf(api.Code_CODE_DIGEST_MISMATCH, "file %.140q has a size of %d bytes, expected %d", f.identity.Name, sizeBytes, *f.ExpectedSizeBytes)
	}
	return nil
}

// listingKey is equal for two ImportFiles of a group that are the same file.
type listingKey struct{ path, name, metadata string }

// getListingKey returns a key with an empty path for a Source, which is never listed twice.
func (f *plannedFile) getListingKey() listingKey {
	key := listingKey{path: string(f.identity.Source), name: cmp.Or(f.ID, f.Name)}
	if key.path == "" && f.Source == nil {
		key.path = localpath.Clean(f.Path)
	}
	if metadata := f.buildSettings(nil).metadata; !bytes.Equal(metadata, f.identity.Name) {
		key.metadata = string(metadata)
	}
	return key
}

// mergeListing gives the file what a later listing of it expects.
func (f *plannedFile) mergeListing(later *plannedFile) error {
	if len(f.SHA256) == 0 {
		f.SHA256, f.identity.Sha256 = later.SHA256, later.SHA256
	}
	f.ExpectedSizeBytes, f.IsCorrection = cmp.Or(f.ExpectedSizeBytes, later.ExpectedSizeBytes), f.IsCorrection || later.IsCorrection
	if len(later.SHA256) > 0 && !bytes.Equal(f.SHA256, later.SHA256) || later.ExpectedSizeBytes != nil && *f.ExpectedSizeBytes != *later.ExpectedSizeBytes {
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "file %.140q is listed again with another size or SHA-256", f.identity.Name)
	}
	return nil
}

// wasMovedFrom reports whether the file is the one of check's record under another path. That the
// former path is missing proves nothing without a fingerprint, since it may be another host's.
func (f *plannedFile) wasMovedFrom(check *api.ImportCheck) bool {
	saved, location := check.SavedAs, check.LastLocation
	source, fingerprint := string(saved.GetSource()), saved.GetFingerprint()
	switch {
	case !filepath.IsAbs(source) || f.identity.Fingerprint == 0 || f.identity.HasHardLinks && !f.isLastReportedLink(check):
		return false
	case f.hasInodeOf(location) || f.hasPathOf(location):
		fingerprint = location.Fingerprint
	case location != nil && (string(location.Source) != source || fingerprint == 0):
		return false // The saved inode stays valid only while the last path is the saved source.
	case fingerprint != f.identity.Fingerprint && (fingerprint != 0 || f.ID != ""):
		return false
	case saved.HasHardLinks || saved.EntryFingerprint != 0 && saved.EntryFingerprint != f.identity.EntryFingerprint:
		return false // It may be another link.
	}
	_, err := os.Stat(source)
	isProven := fingerprint != 0 && (f.hasPathOf(location) || f.localID.ExcludesInodeReuse(saved.SourceVersion))
	return isProven && errors.Is(err, fs.ErrNotExist) && f.hasFileSystemOf(check) || f.isSameFile(source)
}

// isSameFile reports whether path has the file's inode.
func (f *plannedFile) isSameFile(path string) bool {
	other, _ := os.Stat(path) // A missing file is the same as no other.
	current, _ := os.Stat(f.Path)
	return os.SameFile(other, current)
}

// isSavedFromSource reports whether the group has the file's bytes from this very path.
func (f *plannedFile) isSavedFromSource() bool {
	return f.isSaved() && len(f.identity.Source) > 0 && bytes.Equal(f.check.SavedAs.GetSource(), f.identity.Source)
}

func (f *plannedFile) isSaved() bool   { return f.check.GetState() == api.ImportCheck_STATE_SAVED }
func (f *plannedFile) isMissing() bool { return f.result.Err == nil && !f.result.Duplicate }
func (f *plannedFile) isInline() bool  { return f.result.SizeBytes < api.SideloadThresholdBytes }
func (f *plannedFile) hasSHA256() bool { return len(f.SHA256) > 0 }

func (f *plannedFile) lacksIdentity() bool { return f.lacksID || f.lacksLocation }

// buildSettings includes the key, unless digest is nil. A node derives the same key from importFile.
func (f *plannedFile) buildSettings(digest []byte) appendSettings {
	settings := applyOptions(append([]AppendOption{WithMetadata(f.identity.Name)}, f.Options...))
	settings.jobID, settings.importFile, settings.digest, settings.key = f.plan.options.JobID, f.identity, digest, ""
	settings.refuseIfRestored = f.plan.hasCheckBeforeRestore
	if digest != nil {
		settings.key = api.FormatImportKey(settings.jobID, f.identity.Name, digest, f.identity.Copy)
	}
	return settings
}

// reportStart calls OnStart, once.
func (f *plannedFile) reportStart() {
	if onStart := f.plan.options.OnStart; onStart != nil && !f.isStarted {
		onStart(f.index, f.result.SizeBytes)
	}
	f.isStarted = true
}

// reportDone completes the result, and calls OnDone.
func (f *plannedFile) reportDone() {
	f.isDone = true
	switch err := f.result.Err; {
	case err == nil:
		f.reportStart()
	case f.isUnknown || hasUnknownOutcome(err):
		f.result.Err = withOutcome(err, f.isUnknown)
	}
	if f.result.Err != nil && f.lacksIdentity() && (f.result.IsBlocked || api.GetCode(f.result.Err) != api.Code_CODE_KEY_CONFLICT) {
		f.result.HasRecord = true
	}
	// Copy would hide a conflict that only the full list shows.
	if f.result.Err != nil && f.dependsOnList && (f.plan.hasSavedFiles || f.Copy != nil) && (f.result.IsBlocked || api.GetCode(f.result.Err) != api.Code_CODE_KEY_CONFLICT) {
		f.result.Copy = new(f.identity.Copy)
	}
	if onDone := f.plan.options.OnDone; onDone != nil {
		defer f.plan.progress.suspend()()
		defer f.plan.activity.suspend()()
		onDone(f.index, f.result)
	}
}

package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/importer"
	"github.com/milvale/sidelog/internal/localpath"
)

// plannedFile is what an import knows of one listed file.
type plannedFile struct {
	ImportFile
	plan *groupPlan
	// index is the file's position in the import's list.
	index    int
	identity *api.ImportFile
	// info is the version that the import saves. It is nil until the source has been inspected.
	info *ObjectInfo
	// laterListings holds the later ImportFiles of the group that are the same file. They have isRepeated, and get this result.
	laterListings []*plannedFile
	result        ImportResult
	// checkedOffset and checkedState are those of the latest check, and refusedState that of the latest refused append.
	checkedOffset *uint64
	checkedState  checkedState
	refusedState  *checkedState
	// progressBytes is how far the hashing, and after it the sending, has ever come. Only a rise is progress.
	progressBytes int64
	// uploadID is the same in every turn, so that a later one finds the staged bytes.
	uploadID []byte
	// isIdentified is set if identity is valid.
	isIdentified, isRepeated bool
	// isAbsent is set if the source does not exist, which a saved file with a SHA-256 need not, nor any file of a status.
	isAbsent bool
	// lacksID is set for a duplicate whose ID the group has yet to store. Its turn does that, and sends no bytes.
	lacksID bool
	// isUnknown is set once a turn has failed with an unknown outcome.
	isUnknown bool
	// isStarted and isDone are set by the calls of OnStart and OnDone.
	isStarted, isDone bool
}

// checkedState is what a check knew when it found a file missing.
type checkedState struct {
	otherRunsEndOffset uint64
	// isDigestChecked is set if the check has fetched the records with the file's digest.
	isDigestChecked bool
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
	f.identity = &api.ImportFile{Name: []byte(f.GetName()), NameIsId: f.ID != "", Sha256: f.SHA256, RunId: f.plan.runID}
	if f.ExpectedSizeBytes != nil && f.plan.isStatus() {
		f.result.SizeBytes = *f.ExpectedSizeBytes
	}
	switch {
	case f.Err != nil && (!f.plan.isStatus() || !errors.Is(f.Err, fs.ErrNotExist)):
		return &localError{api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "%v", f.Err), f.Err}
	case f.SizeBytes < 0:
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "upload has a negative size: %d", f.SizeBytes)
	case f.Source != nil, f.Name != "" && f.ID == "":
		// A caller that names the file may reuse its path for other files.
	case f.Store != nil:
		f.identity.Source = []byte(f.Path)
	default:
		listedPath, absoluteError := localpath.MakeAbsolute(f.Path)
		source, err := f.plan.directories.resolvePath(f.Path)
		if f.plan.isStatus() && isInvisible(err) {
			source, err = listedPath, nil
		}
		if err := cmp.Or(absoluteError, err); err != nil {
			return newOpenError(err)
		}
		if f.identity.Source = []byte(source); listedPath != source {
			f.identity.ListedPath = []byte(listedPath)
		}
	}
	settings := f.buildSettings()
	err := cmp.Or(f.identity.Validate(), settings.validate())
	f.isIdentified = err == nil
	return err
}

// isInvisible reports whether the error of a Stat means that this process cannot see the source.
func isInvisible(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR)
}

// prepare inspects the source, unless its SHA-256 or, in a status, its path may decide without that.
func (f *plannedFile) prepare(ctx context.Context) error {
	isStatus, isLocal := f.plan.isStatus(), f.Source == nil && f.Store == nil
	switch {
	case f.info != nil, isStatus && f.Store != nil, f.hasSHA256() && !isLocal:
		return nil
	case !isLocal || !isStatus && !f.hasSHA256():
		return f.inspect(ctx)
	}
	info, err := os.Stat(f.Path)
	f.isAbsent = errors.Is(err, fs.ErrNotExist) || isStatus && isInvisible(err)
	switch f.plan.reportCheck(f.plan.checkCount == 1); {
	case f.isAbsent || f.hasSHA256():
		return nil
	case err == nil && info.Mode().IsRegular():
		return f.setInfo(describeFile(info)) // The status opens the file next, to hash it.
	}
	return f.inspect(ctx)
}

// inspect sets the file's version and size. In a status, the first inspection of an object may set isAbsent instead.
func (f *plannedFile) inspect(ctx context.Context) error {
	info, err := f.getStore().Stat(ctx, f.Path)
	isOptional := f.plan.isStatus() && f.Store != nil && isInvisible(err) || f.hasSHA256() && errors.Is(err, fs.ErrNotExist)
	if isOptional && !f.isAbsent {
		f.isAbsent = true
		return nil
	} else if err != nil {
		return newOpenError(err)
	}
	f.plan.reportCheck(true)
	return f.setInfo(info)
}

func (f *plannedFile) setInfo(info ObjectInfo) error {
	if f.info, f.isAbsent, f.identity.SizeBytes = &info, false, new(uint64(info.SizeBytes)); f.Source == nil && f.Store != nil {
		f.identity.SourceVersion = hashETag(info.Version)
	}
	return f.setSize(info.SizeBytes)
}

// isHashedEarly reports whether a missing file is hashed in the check instead of its turn.
func (f *plannedFile) isHashedEarly() bool {
	return f.plan.options.HashAll || f.plan.hashesAll || f.plan.isStatus() || f.isInline() && f.Store == nil
}

func (f *plannedFile) buildRow() importer.Row {
	row := importer.Row{
		Name: string(f.identity.Name), ID: f.ID, Path: string(f.identity.Source), ListedPath: string(f.identity.ListedPath),
		Digest: f.result.Digest, SHA256: f.SHA256, SizeBytes: f.identity.SizeBytes, SourceVersion: f.identity.SourceVersion,
		IsAbsent: f.isAbsent, IsCorrection: f.IsCorrection, CorrectsOffset: f.CorrectsOffset, Assumption: ruleAssumptions[f.Assumption],
	}
	if row.SizeBytes == nil && f.ExpectedSizeBytes != nil {
		row.SizeBytes = new(uint64(*f.ExpectedSizeBytes))
	}
	if f.Assumption == AssumeNothing && f.plan.options.SkipAmbiguous {
		row.Assumption = importer.AssumeSavedIfSameName
	}
	return row
}

var ruleAssumptions = [...]importer.Assumption{
	AssumeNothing: importer.AssumeNothing, AssumeNew: importer.AssumeNew, AssumeSaved: importer.AssumeSaved, AssumeSameName: importer.AssumeSavedIfSameName,
}

func (f *plannedFile) setSize(sizeBytes int64) error {
	if f.result.SizeBytes = sizeBytes; f.ExpectedSizeBytes != nil && *f.ExpectedSizeBytes != sizeBytes {
		return api.Refusedf(api.Code_CODE_DIGEST_MISMATCH, "file %.140q has a size of %d bytes, expected %d", f.identity.Name, sizeBytes, *f.ExpectedSizeBytes)
	}
	return nil
}

// listingKey identifies an ImportFile within its group.
type listingKey struct{ path, name, id string }

// getListingKey returns a key without the ID. Its path is empty for a Source, which is never listed twice.
func (f *plannedFile) getListingKey() listingKey {
	if len(f.identity.Source) > 0 || f.Source != nil {
		return listingKey{path: string(f.identity.Source)}
	}
	return listingKey{path: localpath.Clean(f.Path), name: f.Name}
}

// addExpectations gives the file what a later listing of it has.
func (f *plannedFile) addExpectations(later *plannedFile) error {
	if f.ID == "" && later.ID != "" {
		f.ID, f.identity.Name, f.identity.NameIsId = later.ID, later.identity.Name, true
	}
	if len(f.SHA256) == 0 {
		f.SHA256, f.identity.Sha256 = later.SHA256, later.SHA256
	}
	f.ExpectedSizeBytes, f.CorrectsOffset = cmp.Or(f.ExpectedSizeBytes, later.ExpectedSizeBytes), cmp.Or(f.CorrectsOffset, later.CorrectsOffset)
	f.IsCorrection, f.Assumption = f.IsCorrection || later.IsCorrection, cmp.Or(f.Assumption, later.Assumption)
	var difference string
	switch {
	case len(later.SHA256) > 0 && !bytes.Equal(f.SHA256, later.SHA256), later.ExpectedSizeBytes != nil && *f.ExpectedSizeBytes != *later.ExpectedSizeBytes:
		difference = "size or SHA-256"
	case later.Assumption != AssumeNothing && later.Assumption != f.Assumption, later.CorrectsOffset != nil && *f.CorrectsOffset != *later.CorrectsOffset:
		difference = "assumption or offset to correct"
	case !bytes.Equal(applyOptions(f.Options).metadata, applyOptions(later.Options).metadata):
		difference = "value of its metadata"
	default:
		return nil
	}
	return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "file %.140q is listed again with another %s", f.identity.Name, difference)
}

func (f *plannedFile) isMissing() bool    { return f.result.Err == nil && !f.result.Duplicate }
func (f *plannedFile) isInline() bool     { return f.result.SizeBytes < api.SideloadThresholdBytes }
func (f *plannedFile) hasSHA256() bool    { return len(f.SHA256) > 0 }
func (f *plannedFile) isCorrection() bool { return f.IsCorrection || f.CorrectsOffset != nil }

func (f *plannedFile) buildSettings() appendSettings {
	settings := applyOptions(append([]AppendOption{WithMetadata(f.identity.Name)}, f.Options...))
	settings.jobID, settings.importFile, settings.digest, settings.key = f.plan.options.JobID, f.identity, f.result.Digest, ""
	settings.checkedOffset, settings.hasUncheckedDigest = f.checkedOffset, !f.checkedState.isDigestChecked
	settings.ignoresFences = f.plan.options.IgnoreFences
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
		f.plan.savedFileCount.Add(1)
	case f.isUnknown || hasUnknownOutcome(err):
		f.result.Err = withOutcome(err, f.isUnknown)
	}
	if onDone := f.plan.options.OnDone; onDone != nil {
		defer f.plan.progress.suspend()()
		defer f.plan.activity.suspend()()
		onDone(f.index, f.result)
	}
	for _, later := range f.laterListings {
		later.result = f.result
		later.result.Duplicate = f.result.Err == nil
		later.reportDone()
	}
}

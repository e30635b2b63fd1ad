package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

// plannedFile is what an import knows of one listed file.
type plannedFile struct {
	ImportFile
	plan     *groupPlan
	identity *api.ImportFile
	// settings lacks the key and the digest.
	settings appendSettings
	// info is the state of Path before it was first read, or nil for a Source.
	info fs.FileInfo
	// isBehindLink means that a directory of Path is a symbolic link.
	isBehindLink bool
	// firstListing is set if an earlier ImportFile of the group is the same file.
	firstListing *plannedFile
	// check is the leader's latest answer.
	check  *api.ImportCheck
	result ImportResult
	// done is closed once result is final.
	done chan struct{}
}

// inspect sets the file's size, identity and settings.
func (f *plannedFile) inspect(jobID string) error {
	f.identity, f.result.SizeBytes = &api.ImportFile{Name: []byte(f.GetName())}, f.SizeBytes
	f.settings = applyOptions(append([]AppendOption{WithMetadata(f.identity.Name)}, f.Options...))
	f.settings.jobID, f.settings.importFile = jobID, f.identity
	if f.Source == nil {
		if err := f.inspectPath(); err != nil {
			return newLocalError(api.Code_CODE_INVALID_ARGUMENT, err, "open import file")
		}
		if err := f.read(func(io.ReaderAt, func() error) error { return nil }); err != nil {
			return err
		}
	}
	if f.result.SizeBytes < 0 {
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "upload has a negative size: %d", f.result.SizeBytes)
	}
	settings := f.buildSettings(make([]byte, api.DigestBytes))
	return cmp.Or(f.identity.Validate(), settings.validate())
}

func (f *plannedFile) inspectPath() (err error) {
	// The type is checked before the file is opened, because opening a named pipe blocks.
	if f.info, err = os.Stat(f.Path); err != nil {
		return err
	}
	if !f.info.Mode().IsRegular() {
		return fmt.Errorf("%q is not a regular file", f.Path)
	}
	// A caller that names the file may reuse its path for other files.
	if f.result.SizeBytes = f.info.Size(); f.Name != "" {
		return nil
	}
	absolutePath, err := filepath.Abs(f.Path)
	if err != nil {
		return err
	}
	source, err := resolveDirectory(f.Path)
	f.identity.Source, f.isBehindLink = []byte(source), source != absolutePath
	// A file's name is some end of its path, depending on what was listed.
	for _, path := range []string{source, absolutePath} {
		for index := len(path) - 1; index >= 0 && len(f.identity.Aliases) < api.MaxImportAliases; index-- {
			alias := []byte(path[index+1:])
			if path[index] == '/' && !slices.ContainsFunc(f.identity.Aliases, func(other []byte) bool { return bytes.Equal(other, alias) }) {
				f.identity.Aliases = append(f.identity.Aliases, alias)
			}
		}
	}
	return err
}

// resolveDirectory returns the one spelling of path. A last element that is a
// symbolic link stays: two links to equal bytes are two files, as two copies are.
func resolveDirectory(path string) (string, error) {
	directory, name := filepath.Split(path)
	if !filepath.IsAbs(directory) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		// filepath.Join would remove ".." before the links are resolved.
		directory = workingDirectory + string(filepath.Separator) + directory
	}
	directory, err := filepath.EvalSymlinks(directory)
	return filepath.Join(directory, name), err
}

// listingKey is equal for two ImportFiles of a group that are the same file.
type listingKey struct{ path, name, metadata string }

// getListingKey returns a key with an empty path for a Source, which is never listed twice.
func (f *plannedFile) getListingKey() listingKey {
	key := listingKey{path: string(f.identity.Source), name: f.Name}
	if key.path == "" && f.info != nil {
		key.path = filepath.Clean(f.Path)
	}
	if !bytes.Equal(f.settings.metadata, f.identity.Name) {
		key.metadata = string(f.settings.metadata)
	}
	return key
}

// wasMovedFrom reports whether source is a path that no longer holds another file.
func (f *plannedFile) wasMovedFrom(source string) bool {
	if !filepath.IsAbs(source) {
		return false
	}
	info, err := os.Stat(source)
	return errors.Is(err, fs.ErrNotExist) || (err == nil && os.SameFile(info, f.info))
}

// buildSettings includes the key, which is all that a server of cluster version 1 understands.
func (f *plannedFile) buildSettings(digest []byte) appendSettings {
	settings := f.settings
	settings.digest, settings.key = digest, api.FormatImportKey(settings.jobID, f.identity.Name, digest, f.identity.Copy)
	return settings
}

// read opens the file for use. checkUnchanged fails if it differs from the inspected one.
func (f *plannedFile) read(use func(source io.ReaderAt, checkUnchanged func() error) error) error {
	if f.Source != nil {
		return use(f.Source, func() error { return nil })
	}
	file, err := os.Open(f.Path)
	if err != nil {
		return newLocalError(api.Code_CODE_INVALID_ARGUMENT, err, "open import file")
	}
	defer file.Close()
	checkUnchanged := func() error {
		// In this order, a writer cannot add bytes and close between the two checks.
		var writerError error
		if !f.plan.options.AllowOpenFiles {
			writerError = checkNoWriter(file)
		}
		info, err := file.Stat()
		if err == nil {
			err = cmp.Or(CheckUnchanged(f.info, info), writerError)
		}
		if err != nil {
			return newSourceError(err)
		}
		return nil
	}
	if err := checkUnchanged(); err != nil {
		return err
	}
	return use(file, checkUnchanged)
}

// CheckUnchanged compares two states of a file, as Import does before it commits one.
func CheckUnchanged(before, after fs.FileInfo) error {
	if os.SameFile(before, after) && before.Size() == after.Size() && before.ModTime().Equal(after.ModTime()) {
		return nil
	}
	return fmt.Errorf("file %q changed during the import (%d bytes before, %d now); import it once it is complete", before.Name(), before.Size(), after.Size())
}

// writerCheckCount lets a descriptor close that a child process holds between its fork and its exec.
const writerCheckCount = 8

// checkNoWriter fails for a file that may be incomplete although it does not change.
func checkNoWriter(file *os.File) error {
	for checkIndex := range writerCheckCount {
		if !hasWriter(file) {
			return nil
		}
		time.Sleep(time.Millisecond << checkIndex)
	}
	return fmt.Errorf("file %q is open for writing; import it once its writer has closed it", file.Name())
}

// computeDigest sets the file's digest, unless it has one.
func (p *ImportPlan) computeDigest(ctx context.Context, file *plannedFile, source io.ReaderAt) error {
	if file.result.Digest != nil {
		return nil
	}
	chunk := codec.Pool{}.Get(uploadChunkBytes)
	defer codec.Pool{}.Put(chunk)
	hasher, reader, hashedBytes := xxh3.New128(), io.NewSectionReader(source, 0, file.result.SizeBytes), 0
	for isLast := false; !isLast; hashedBytes += len(*chunk) {
		err := p.client.checkContext(ctx, nil)
		if err != nil {
			return err
		}
		if isLast, err = readChunk(reader, chunk); err != nil {
			return newSourceError(err)
		}
		_, _ = hasher.Write(*chunk) // It never fails.
		p.reportProgress()
	}
	if int64(hashedBytes) != file.result.SizeBytes {
		return newLocalError(api.Code_CODE_INVALID_ARGUMENT, io.ErrUnexpectedEOF, "read upload source: got %d of %d bytes", hashedBytes, file.result.SizeBytes)
	}
	file.result.Digest = api.SumDigest(hasher)
	return nil
}

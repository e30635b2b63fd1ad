package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

// DefaultMaxImportsInFlight is the default of ImportOptions.MaxInFlight.
const DefaultMaxImportsInFlight = 32

// ImportFile is one file of an Import.
type ImportFile struct {
	Group *Group
	// Path is the regular file to read, unless Source is set.
	Path string
	// Source holds SizeBytes bytes.
	Source    io.ReaderAt
	SizeBytes int64
	// Name is part of the file's idempotency key. The default is the base name of Path.
	Name string
	// Options may set the epoch, or replace the record's metadata, which is Name by default.
	Options []AppendOption
}

// ImportOptions configures an Import. Callbacks for different files run concurrently.
type ImportOptions struct {
	// JobID is part of every key. Change it to import the same files again.
	JobID string
	// MaxInFlight bounds the files that are being read, sent or committed.
	MaxInFlight int
	// OnStart is called once a file has been opened.
	OnStart func(fileIndex int, sizeBytes int64)
	// OnProgress reports the bytes sent so far. The count restarts if a retry resends them.
	OnProgress func(fileIndex int, sentBytes int64)
	// OnDone is called once for every file.
	OnDone func(fileIndex int, result ImportResult)
}

// ImportResult is the outcome of one file.
type ImportResult struct {
	AppendResult
	SizeBytes int64
	Digest    []byte
	// Err is CODE_CONFLICT for a file that was skipped because an earlier file of its group failed.
	Err error
}

// Import appends each file as one record. Files are sent in parallel and
// committed in the given order within each group. After a file fails, the later
// files of its group are not committed; other groups continue.
//
// A file's idempotency key is its name, its content digest and the job ID, so
// running an interrupted import again neither duplicates nor resends the files
// that it committed.
//
// Import returns one result for each file, and the error of the first file that failed.
func (c *Client) Import(ctx context.Context, files []ImportFile, options ImportOptions) ([]ImportResult, error) {
	if options.MaxInFlight < 0 {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "ImportOptions.MaxInFlight is negative: %d", options.MaxInFlight)
	}
	queues := make(map[*Group]*importQueue)
	turns := make([]*importTurn, len(files))
	for i, file := range files {
		if file.Group == nil {
			return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "ImportFile %d (%q) has no Group", i, file.getName())
		}
		if queues[file.Group] == nil {
			queues[file.Group] = newImportQueue(file.Group)
		}
		turns[i] = queues[file.Group].addTurn()
	}

	results := make([]ImportResult, len(files))
	// Slots are taken in file order, so the file that others wait for always has one.
	slots := make(chan struct{}, cmp.Or(options.MaxInFlight, DefaultMaxImportsInFlight))
	var running sync.WaitGroup
	for i := range files {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			results[i].Err = c.importFile(ctx, i, &files[i], turns[i], &options, &results[i])
			turns[i].finish(files[i].getName(), results[i].Err)
			if options.OnDone != nil {
				options.OnDone(i, results[i])
			}
		})
	}
	running.Wait()
	for i, result := range results {
		if result.Err != nil {
			return results, fmt.Errorf("import %q into group %q: %w", files[i].getName(), files[i].Group.name, result.Err)
		}
	}
	return results, nil
}

func (f *ImportFile) getName() string {
	if f.Name == "" && f.Path != "" {
		return filepath.Base(f.Path)
	}
	return f.Name
}

func (c *Client) importFile(ctx context.Context, fileIndex int, file *ImportFile, turn *importTurn, options *ImportOptions, result *ImportResult) (err error) {
	if err := cmp.Or(c.checkContext(ctx, nil), turn.checkEarlierFiles()); err != nil {
		return err
	}
	source, sizeBytes := file.Source, file.SizeBytes
	if source == nil {
		var opened *os.File
		if opened, sizeBytes, err = openRegularFile(file.Path); err != nil {
			return newLocalError(api.Code_CODE_INVALID_ARGUMENT, err, "open import file")
		}
		defer opened.Close()
		source = opened
	}
	result.SizeBytes = sizeBytes
	if options.OnStart != nil {
		options.OnStart(fileIndex, sizeBytes)
	}
	onProgress := func(sentBytes int64) {
		if options.OnProgress != nil {
			options.OnProgress(fileIndex, sentBytes)
		}
	}
	if 0 <= sizeBytes && sizeBytes < api.SideloadThresholdBytes {
		turn.setAdmitted(true)
		data := make([]byte, sizeBytes)
		if readBytes, err := io.ReadFull(io.NewSectionReader(source, 0, sizeBytes), data); err != nil {
			return newLocalError(api.Code_CODE_INVALID_ARGUMENT, err, "read upload source: got %d of %d bytes", readBytes, sizeBytes)
		}
		result.Digest = api.ComputeDigest(data)
		result.AppendResult, err = file.Group.importInline(ctx, data, file.buildSettings(result.Digest, options.JobID), turn, onProgress)
		return err
	}
	if result.Digest, err = c.computeDigest(ctx, io.NewSectionReader(source, 0, max(sizeBytes, 0))); err != nil {
		return err
	}
	u := file.Group.newUpload(file.buildSettings(result.Digest, options.JobID))
	u.turn, u.onProgress = turn, onProgress
	result.AppendResult, err = u.runFrom(ctx, source, sizeBytes)
	return err
}

func (f *ImportFile) buildSettings(digest []byte, jobID string) appendSettings {
	settings := applyOptions(append([]AppendOption{WithMetadata([]byte(f.getName()))}, f.Options...))
	settings.digest, settings.key = digest, fmt.Sprintf("import %q %x %q", f.getName(), digest, jobID)
	return settings
}

// importInline looks the key up first, so that a duplicate is not sent.
func (g *Group) importInline(ctx context.Context, data []byte, settings appendSettings, turn *importTurn, onProgress func(int64)) (AppendResult, error) {
	if err := settings.validate(); err != nil {
		return AppendResult{}, err
	}
	found, err := g.LookupKey(ctx, settings.key)
	if err != nil {
		return AppendResult{}, withOutcome(err, false)
	}
	if found.Result != nil && bytes.Equal(found.Digest, settings.digest) {
		result := g.newAppendResult(found.Result, true)
		result.Duplicate = true
		return result, nil
	}
	onProgress(int64(len(data)))
	return turn.appendInline(ctx, data, &settings)
}

// openRegularFile checks the type first, because opening a named pipe blocks.
func openRegularFile(path string) (*os.File, int64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0, err
	}
	if !info.Mode().IsRegular() {
		return nil, 0, fmt.Errorf("%q is not a regular file", path)
	}
	file, err := os.Open(path)
	return file, info.Size(), err
}

func (c *Client) computeDigest(ctx context.Context, source io.Reader) ([]byte, error) {
	chunk := codec.Pool{}.Get(uploadChunkBytes)
	defer codec.Pool{}.Put(chunk)
	hasher := xxh3.New128()
	for {
		if err := c.checkContext(ctx, nil); err != nil {
			return nil, err
		}
		isLast, err := readChunk(source, chunk)
		if err != nil {
			return nil, newSourceError(err)
		}
		_, _ = hasher.Write(*chunk) // It never fails.
		if isLast {
			return api.SumDigest(hasher), nil
		}
	}
}

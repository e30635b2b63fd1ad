package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"sync"

	"github.com/milvale/sidelog/api"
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
	// Name identifies the file. The default is Path relative to Directory, or its
	// base name. Only with the default is the file recognized by its path as well.
	Name string
	// Directory is the imported directory that holds Path, if any.
	Directory string
	// IsCorrection saves the file as a new record if its job has saved other bytes for it.
	IsCorrection bool
	// Options may set the epoch, or replace the record's metadata, which is Name by default.
	Options []AppendOption
}

// GetName returns Name or its default.
func (f *ImportFile) GetName() string {
	if f.Name != "" || f.Path == "" {
		return f.Name
	}
	if name, err := filepath.Rel(f.Directory, f.Path); err == nil && f.Directory != "" {
		return filepath.ToSlash(name)
	}
	return filepath.Base(f.Path)
}

// ImportOptions configures an Import. Callbacks for different files run concurrently.
type ImportOptions struct {
	// JobID names the import. Within a job, only a correction changes the bytes of a name.
	// Change the ID to import the same files again. Readers get it as Record.JobId.
	JobID string
	// MaxInFlight bounds the files that are being read, sent or committed.
	MaxInFlight int
	// SkipAmbiguous reports an ambiguous file as a duplicate instead of failing. It implies HashAll.
	SkipAmbiguous bool
	// HashAll reads every file before the first is sent, so that a plan also finds
	// the files that were saved before cluster version 2.
	HashAll bool
	// AllowOpenFiles accepts a file that some process has open for writing.
	AllowOpenFiles bool
	// OnCheck is called repeatedly while files are inspected, hashed and looked up.
	OnCheck func()
	// OnStart is called when a file's turn begins.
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
	// MovedFrom is the former path of a duplicate that was recognized by its name and bytes alone.
	MovedFrom string
	// IsAmbiguous is set if the file may or may not be the earlier record that AppendResult locates.
	IsAmbiguous bool
	// Err is CODE_KEY_CONFLICT for a file that is ambiguous or differs from the saved one, and
	// CODE_CONFLICT for a file that was skipped because an earlier file of its group failed.
	Err error
}

// Import appends each file as one record, exactly once: running it again within
// 30 days neither duplicates nor resends the files that it committed. docs/api.md
// says what identifies a file.
//
// Files are sent in parallel and committed in the given order within each group.
// A group receives nothing if one of its files is too large, is ambiguous or
// differs from the saved one. After any other failure, the later files of that
// group are not committed. Other groups continue; use PlanImport to check all first.
//
// Import returns one result for each file, and the error of the first file that failed.
func (c *Client) Import(ctx context.Context, files []ImportFile, options ImportOptions) ([]ImportResult, error) {
	plan, err := c.newImportPlan(files, options)
	if err != nil {
		return nil, err
	}
	return plan.Run(ctx)
}

// Run imports the missing files, and returns like Import. It sends nothing if Results returns an error.
func (p *ImportPlan) Run(ctx context.Context) ([]ImportResult, error) {
	if results, err := p.Results(); err != nil {
		return results, err
	}
	queues := make(map[*groupPlan]*importQueue)
	turns := make([]*importTurn, len(p.files))
	for i, file := range p.files {
		if queues[file.plan] == nil {
			queues[file.plan] = newImportQueue(file.Group)
		}
		turns[i], file.done = queues[file.plan].addTurn(), make(chan struct{})
	}

	// Slots are taken in file order, so the file that others wait for always has one.
	slots := make(chan struct{}, p.options.MaxInFlight)
	var running sync.WaitGroup
	for i, file := range p.files {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			file.plan.checkOnce.Do(func() { file.plan.check(ctx) })
			file.result.Err = p.importFile(ctx, i, turns[i])
			turns[i].finish(file.GetName(), file.result.Err)
			close(file.done)
			if p.options.OnDone != nil {
				p.options.OnDone(i, file.result)
			}
		})
	}
	running.Wait()
	return p.Results()
}

func (p *ImportPlan) importFile(ctx context.Context, fileIndex int, turn *importTurn) error {
	file := p.files[fileIndex]
	result := &file.result
	if result.Err != nil {
		return result.Err
	}
	if p.options.OnStart != nil {
		p.options.OnStart(fileIndex, result.SizeBytes)
	}
	if file.firstListing != nil {
		turn.setAdmitted(true)
		<-file.firstListing.done
		*result = file.firstListing.result
		result.Duplicate = result.Err == nil
		return result.Err
	}
	if result.Duplicate {
		return nil
	}
	if refusal := file.plan.refusal; refusal != nil {
		return refusal
	}
	if err := cmp.Or(p.client.checkContext(ctx, nil), turn.checkEarlierFiles()); err != nil {
		return err
	}
	return file.read(func(source io.ReaderAt, checkUnchanged func() error) (err error) {
		result.AppendResult, err = p.sendFile(ctx, fileIndex, turn, source, checkUnchanged)
		if api.GetCode(err) == api.Code_CODE_DIGEST_MISMATCH {
			return cmp.Or(checkUnchanged(), err)
		}
		return err
	})
}

func (p *ImportPlan) sendFile(ctx context.Context, fileIndex int, turn *importTurn, source io.ReaderAt, checkUnchanged func() error) (AppendResult, error) {
	file := p.files[fileIndex]
	if err := p.computeDigest(ctx, file, source); err != nil {
		return AppendResult{}, err
	}
	sizeBytes, settings := file.result.SizeBytes, file.buildSettings(file.result.Digest)
	onProgress := func(sentBytes int64) {
		if p.options.OnProgress != nil {
			p.options.OnProgress(fileIndex, sentBytes)
		}
	}
	if sizeBytes >= api.SideloadThresholdBytes {
		u := file.Group.newUpload(settings)
		u.turn, u.onProgress, u.checkSource = turn, onProgress, checkUnchanged
		return u.runFrom(ctx, source, sizeBytes)
	}
	turn.setAdmitted(true)
	data := make([]byte, sizeBytes)
	if _, err := io.ReadFull(io.NewSectionReader(source, 0, sizeBytes), data); err != nil {
		return AppendResult{}, newSourceError(err)
	}
	if err := checkUnchanged(); err != nil {
		return AppendResult{}, err
	}
	onProgress(sizeBytes)
	return turn.appendInline(ctx, data, &settings)
}

// Results returns one result for each file, and the error of the first that has
// one. Before Run, a file without Duplicate or Err is missing.
func (p *ImportPlan) Results() (results []ImportResult, err error) {
	for _, file := range p.files {
		results = append(results, file.result)
		if err == nil && file.result.Err != nil {
			err = fmt.Errorf("import %q into group %q: %w", file.GetName(), file.Group.name, file.result.Err)
		}
	}
	return results, err
}

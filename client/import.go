package client

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"
)

// Defaults of ImportOptions.
const (
	DefaultMaxImportsInFlight = 32
	DefaultImportTimeout      = time.Hour
)

// ImportFile is one file of an Import.
type ImportFile struct {
	Group *Group
	// GroupName replaces a nil Group. A name that cannot be resolved then holds up no other group.
	GroupName string
	// Path is the regular file to read, or the URL of an object of Store, unless Source is set.
	Path  string
	Store ObjectStore
	// Source holds SizeBytes bytes.
	Source    io.ReaderAt
	SizeBytes int64
	// ExpectedSizeBytes and SHA256 are optional. A file that differs from them is not committed.
	// A file that was saved with this SHA256 is not read, and need not exist any more.
	ExpectedSizeBytes *int64
	SHA256            []byte
	// Name, if set, identifies the file instead of its path, and must be unique within the
	// group. The default name is Path relative to Directory, or its base name.
	Name string
	// ID replaces Name, and identifies the file wherever it moves. It must be unique within
	// the job and the group. The file is also recognized at the path from which it was saved without an ID.
	ID string
	// Directory is the imported directory that holds Path, if any.
	Directory string
	// SavedOffsets holds records of the saved files that this list omits, if it is a part of a longer one.
	// If one is at or after the group's next offset, the files of the group fail with CODE_CONFLICT.
	// They make no file ambiguous. The union over the files of a group counts, so one of them can carry all.
	SavedOffsets []OffsetRange
	// IsCorrection saves the file as a new record if its job has saved other bytes for it.
	IsCorrection bool
	// CorrectsOffset implies IsCorrection. If the file matches no saved one, it is the next version of the file at this offset.
	CorrectsOffset *uint64
	// Assumption decides the file if it is ambiguous, and takes precedence over ImportOptions.SkipAmbiguous. It is not stored.
	Assumption Assumption
	// Err is a failure that the caller has found. It blocks the group's later files like any other.
	Err error
	// Options may set the epoch, or replace the record's metadata, which is GetName by default.
	Options []AppendOption

	// Deprecated: OtherOffsets is the former name of SavedOffsets.
	OtherOffsets []OffsetRange
	// Deprecated: RelativePath is ignored.
	RelativePath string
	// Deprecated: Copy is ignored.
	Copy *uint32
}

// Assumption is what the caller knows about an ambiguous file.
type Assumption int

const (
	// AssumeNothing leaves an ambiguous file to fail.
	AssumeNothing Assumption = iota
	// AssumeNew saves the file.
	AssumeNew
	// AssumeSaved makes the file a duplicate of a record with its bytes. Each record stands for one file.
	AssumeSaved
	// AssumeSameName is AssumeSaved for a record whose name is the file's name or an end of its
	// path. With a job ID, no correction may have superseded that record.
	AssumeSameName
)

// OffsetRange holds the offsets from First through Last.
type OffsetRange struct{ First, Last uint64 }

// GetName returns ID, Name or the default of Name.
func (f *ImportFile) GetName() string {
	switch {
	case f.ID != "":
		return f.ID
	case f.Name != "" || f.Path == "":
		return f.Name
	case f.Directory != "":
		if name, err := filepath.Rel(f.Directory, f.Path); err == nil {
			return filepath.ToSlash(name)
		}
	}
	return filepath.Base(f.Path)
}

// BlockScope says which missing files are not sent if a file fails its checks.
type BlockScope int

const (
	// BlockGroup blocks all files of the group if the file is too large, is ambiguous
	// or differs from the saved one, and otherwise the later ones.
	BlockGroup BlockScope = iota
	// BlockLaterFiles blocks only the later files of the group.
	BlockLaterFiles
	// BlockImport checks all available groups before the first byte is sent, and blocks every file.
	// A group that is sealed or full, or was unavailable at that time, blocks only its own files.
	BlockImport
)

// ImportOptions configures an Import. Callbacks for different files run concurrently.
type ImportOptions struct {
	// JobID names the import. Within a job, only a correction changes the bytes of a file.
	// Change the ID to import the same files again. Readers get it as Record.JobId.
	JobID string
	// MaxInFlight bounds the files that are being read, sent or committed. If it
	// is 0, the bound grows from DefaultMaxImportsInFlight with the groups' leaders, and a small file counts as a fraction.
	MaxInFlight int
	// MaxBytesPerSecond, unless it is 0, limits the rate at which files are sent.
	MaxBytesPerSecond int64
	// Timeout ends the import once no file has made progress for this long. The time for which its job is paused does not count.
	Timeout time.Duration
	// FailedCheckScope says what a file blocks that fails its checks.
	FailedCheckScope BlockScope
	// CreateGroups creates each group of a GroupName that does not exist, and supersedes the earlier deletions of the others. It needs the meta group.
	CreateGroups bool
	// ReplicaCount is that of the created groups: 3 or 5; 0 means 3.
	ReplicaCount int
	// SkipAmbiguous makes AssumeSameName the default Assumption. A missing file with an Assumption is read before the first is sent.
	SkipAmbiguous bool
	// HashAll reads the missing files too before the first is sent, so that a plan also
	// finds a wrong SHA256, and each large file that is ambiguous only by its bytes.
	HashAll bool
	// IgnoreFences saves the files at any writer epoch, so that a new writer's fence does not end the import. A seal still does.
	IgnoreFences bool
	// AllowOpenFiles accepts a file that some process has open for writing.
	AllowOpenFiles bool
	// OnCheck is called repeatedly while files are inspected, hashed and looked up.
	OnCheck func()
	// OnStart is called when a file's first turn begins.
	OnStart func(fileIndex int, sizeBytes int64)
	// OnProgress reports the bytes sent so far. The count restarts if a retry resends them.
	OnProgress func(fileIndex int, sentBytes int64)
	// OnWait is called every 30 s while groups wait for longer than an election, with the cause of the longest wait.
	OnWait func(groupCount int, cause error)
	// OnDone is called once for every file.
	OnDone func(fileIndex int, result ImportResult)
}

// ImportResult is the outcome of one file.
type ImportResult struct {
	AppendResult
	SizeBytes int64
	// Digest is nil if the import has ended before it compared the file's bytes with its group.
	Digest []byte
	// IsAmbiguous is set if the file may or may not be the earlier record that AppendResult locates.
	IsAmbiguous bool
	// IsAssumed is set if Assumption or SkipAmbiguous has made the file a duplicate. A later import needs that override again.
	IsAssumed bool
	// MustStayListed is set for a duplicate that a part of the list cannot replace by an element of SavedOffsets.
	MustStayListed bool
	// Conflict is set if Err is the CODE_KEY_CONFLICT of this file itself.
	Conflict *ImportConflict
	// SavedTime is when a duplicate that the check has found was saved.
	SavedTime time.Time
	// IsBlocked is set if Err is the consequence of another file's failure.
	IsBlocked bool
	// Err is CODE_KEY_CONFLICT for a file that is ambiguous or differs from the saved one, and
	// CODE_CONFLICT for a file that was skipped because an earlier file of its group failed.
	Err error

	// Deprecated: MovedFrom is always empty. A moved file is ambiguous.
	MovedFrom string
	// Deprecated: HasRecord is always false.
	HasRecord bool
	// Deprecated: Copy is always nil.
	Copy *uint32
}

// ImportConflict describes the record because of which a file is refused, and the overrides that would resolve that.
// If none would, the list has a mistake, such as two rows for one saved file.
type ImportConflict struct {
	// Offset, Path and Name are those of the record. Path is empty if it has none.
	Offset     uint64
	Path, Name string
	// AcceptsAssumeSaved and AcceptsSkipAmbiguous are set if that override would make the file a duplicate.
	AcceptsAssumeSaved, AcceptsSkipAmbiguous bool
	// AcceptsAssumeNew is set if AssumeNew would save the file.
	AcceptsAssumeNew bool
	// AcceptsCorrection is set if IsCorrection would save the file.
	AcceptsCorrection bool
	// IsNextVersion is set for a saved file that was corrected to the bytes of another one or, without a job ID, has changed
	// back to earlier bytes. AssumeNew saves it as the next version of its own file.
	IsNextVersion bool
	// IsByName is set if the file is ambiguous by its name or path, or by the bytes of a version that its job has superseded.
	// It may be a new version of a saved file.
	IsByName bool
	// CorrectsOffset is that file's offset for ImportFile.CorrectsOffset, or nil unless exactly one file fits.
	CorrectsOffset *uint64
}

// Import appends each file as one record, exactly once: running it again within
// 30 days neither duplicates nor resends the files that it committed. docs/reference/import-identity.md
// says what identifies a file.
//
// Files are sent in parallel and committed in the given order within each group. After
// a failure, the later files of that group are not committed, and other groups continue.
// A group that is unavailable or out of space is retried until ctx ends or Timeout passes.
//
// Import returns one result for each file, and the error of the first file that failed.
func (c *Client) Import(ctx context.Context, files []ImportFile, options ImportOptions) ([]ImportResult, error) {
	plan, err := c.newImportPlan(files, options)
	if err != nil {
		return nil, err
	}
	runImport(ctx, plan, false)
	return plan.Results()
}

// PlanImport makes every check that needs no write: which files are saved,
// missing, ambiguous or in conflict, and whether their groups would accept them.
// It waits for unavailable groups. The plan's Results has the findings. The error
// is that of invalid arguments.
func (c *Client) PlanImport(ctx context.Context, files []ImportFile, options ImportOptions) (*ImportPlan, error) {
	plan, err := c.newImportPlan(files, options)
	if err != nil {
		return nil, err
	}
	plan.checksConditions = true
	runImport(ctx, plan, true)
	return plan, nil
}

// Run imports the missing files, and returns like Import. It sends nothing if Results returns an error.
func (p *ImportPlan) Run(ctx context.Context) ([]ImportResult, error) {
	if results, err := p.Results(); err != nil {
		return results, err
	}
	// A second check renews the records of the saved files, which PlanImport must not do.
	for _, g := range p.groups {
		g.isChecked = g.isChecked && !slices.ContainsFunc(g.distinct, func(f *plannedFile) bool { return f.result.Duplicate })
	}
	runImport(ctx, p, false)
	return p.Results()
}

// Results returns one result for each file, and the error of the first that has
// one. Before Run, a file without Duplicate or Err is missing.
func (p *ImportPlan) Results() (results []ImportResult, err error) {
	results = make([]ImportResult, len(p.files))
	for index, file := range p.files {
		if results[index] = file.result; err == nil && file.result.Err != nil {
			err = fmt.Errorf("import %q into group %q: %w", file.GetName(), file.plan.name, file.result.Err)
		}
	}
	return results, err
}

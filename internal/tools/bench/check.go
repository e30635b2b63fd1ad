package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

const (
	maxErrorMessages = 20
	verifyTimeout    = 5 * time.Minute
)

// errWrongResult marks an answer that contradicts the ledger.
var errWrongResult = errors.New("wrong result")

// Checks counts what a run read and verified.
type Checks struct {
	// ErrorCount is the number of wrong results, and of final checks that failed or could not run.
	ErrorCount int64 `json:"error_count"`
	// Errors holds the first of them.
	Errors []string `json:"errors,omitempty"`
	// RecordCount and RecordBytes were read and compared with the generator.
	RecordCount int64 `json:"record_count"`
	RecordBytes int64 `json:"record_bytes"`
	// ReadErrorCount is the number of reads under load that returned no answer.
	ReadErrorCount  int64 `json:"read_error_count"`
	TruncationCount int64 `json:"truncation_count"`
	// UnreplicatedImportCount is the number of acknowledged imports that did not
	// reach every healthy replica in time. They are not goodput.
	UnreplicatedImportCount int64 `json:"unreplicated_import_count"`
	// LinkCount and CopyCount are the files that node consumers saved. CopyReason is that of the first copy.
	LinkCount  int64  `json:"link_count,omitempty"`
	CopyCount  int64  `json:"copy_count,omitempty"`
	CopyReason string `json:"copy_reason,omitempty"`

	// The results of the cluster's verify.
	ReplicaCount            uint64 `json:"replica_count"`
	UnreachableReplicaCount uint64 `json:"unreachable_replica_count"`
	OrphanCount             uint64 `json:"orphan_count"`
	DanglingCount           uint64 `json:"dangling_count"`
	DriftBytes              uint64 `json:"drift_bytes"`
	// FsckNodeCount is the number of data directories that passed fsck.
	FsckNodeCount int `json:"fsck_node_count"`
}

func (c *Checks) add(other Checks) {
	c.ErrorCount += other.ErrorCount
	c.Errors = append(c.Errors, other.Errors[:min(len(other.Errors), maxErrorMessages-len(c.Errors))]...)
	c.RecordCount += other.RecordCount
	c.RecordBytes += other.RecordBytes
	c.ReadErrorCount += other.ReadErrorCount
	c.TruncationCount += other.TruncationCount
	c.UnreplicatedImportCount += other.UnreplicatedImportCount
	c.LinkCount, c.CopyCount, c.CopyReason = c.LinkCount+other.LinkCount, c.CopyCount+other.CopyCount, cmp.Or(c.CopyReason, other.CopyReason)
	c.ReplicaCount += other.ReplicaCount
	c.UnreachableReplicaCount += other.UnreachableReplicaCount
	// An orphan belongs to no group, so every client's verify finds the same ones.
	c.OrphanCount = max(c.OrphanCount, other.OrphanCount)
	c.DanglingCount += other.DanglingCount
	c.DriftBytes += other.DriftBytes
	c.FsckNodeCount += other.FsckNodeCount
}

// checkRecorder collects Checks from many goroutines.
type checkRecorder struct {
	mutex  sync.Mutex
	checks Checks
}

func (r *checkRecorder) update(change func(*Checks)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.checks)
}

// recordError ignores a nil err. g is nil if the error is not about one group.
func (r *checkRecorder) recordError(g *group, err error) {
	if err == nil {
		return
	}
	if g != nil {
		err = fmt.Errorf("group %s: %w", g.Name(), err)
	}
	r.update(func(checks *Checks) { checks.add(Checks{ErrorCount: 1, Errors: []string{err.Error()}}) })
}

// recordReadError separates wrong answers from reads that a fault interrupted.
func (r *checkRecorder) recordReadError(g *group, err error) {
	switch code := api.GetCode(err); {
	case errors.Is(err, errWrongResult), code == api.Code_CODE_TRUNCATED, code == api.Code_CODE_NOT_WRITTEN, code == api.Code_CODE_DIGEST_MISMATCH:
		r.recordError(g, err)
	case err != nil:
		r.update(func(checks *Checks) { checks.ReadErrorCount++ })
	}
}

// readMode says whether and how fast a check downloads side files.
type readMode int

const (
	readAll readMode = iota
	readInlineOnly
	readSlowly
)

// checkRecord compares every byte of record with the generator, and its identity with the ledger.
func (d *driver) checkRecord(ctx context.Context, g *group, record *api.Record, mode readMode) error {
	checker := workload.Checker{Record: workload.Record{Seed: d.config.Seed, Group: g.number, SizeBytes: int64(record.SizeBytes)}}
	var destination io.Writer = &checker
	if mode == readSlowly {
		destination = io.MultiWriter(destination, &slowWriter{ctx, time.Now()})
	}
	err := g.WriteData(ctx, record, destination)
	if err != nil && !errors.Is(err, workload.ErrWrongBytes) {
		return fmt.Errorf("read offset %d: %w", record.Offset, err)
	}
	if err = errors.Join(err, checker.Finish()); err == nil {
		err = g.recordRead(record.Offset, checker.ID)
	}
	if err != nil {
		return fmt.Errorf("%w at offset %d: %w", errWrongResult, record.Offset, err)
	}
	return nil
}

// checkPage checks records that must start at offset.
func (d *driver) checkPage(ctx context.Context, g *group, offset uint64, records []*api.Record, mode readMode) error {
	var checked Checks
	defer d.checks.update(func(checks *Checks) { checks.add(checked) })
	for index, record := range records {
		if expected := offset + uint64(index); record.Offset != expected {
			return fmt.Errorf("%w: read offset %d, expected %d", errWrongResult, record.Offset, expected)
		}
		if record.Sideloaded && mode == readInlineOnly {
			continue
		}
		if err := d.checkRecord(ctx, g, record, mode); err != nil {
			return err
		}
		checked.RecordCount++
		checked.RecordBytes += int64(record.SizeBytes)
	}
	return nil
}

// checkRange reads and checks the offsets [from, to), which must exist.
func (d *driver) checkRange(ctx context.Context, g *group, from, to uint64, mode readMode) error {
	for from < to {
		page, err := g.Read(ctx, from, client.ReadOptions{MaxRecords: int(min(to-from, api.MaxBatchRecords))})
		if err != nil {
			return fmt.Errorf("read from offset %d: %w", from, err)
		}
		if len(page.Records) == 0 {
			return fmt.Errorf("%w: offset %d is missing", errWrongResult, from)
		}
		if err := d.checkPage(ctx, g, from, page.Records, mode); err != nil {
			return err
		}
		from += uint64(len(page.Records))
	}
	return nil
}

// checkGroup proves that no acknowledged record is missing, changed or
// duplicated, and that no refused one exists. Records that were truncated are
// covered by the length of the log.
func (d *driver) checkGroup(ctx context.Context, g *group) error {
	minLength := g.getMinLength()
	status, err := g.GetStatus(ctx, client.ReadOptions{})
	if err != nil {
		return fmt.Errorf("get status: %w", err)
	}
	if err := g.checkBounds(status, minLength); err != nil {
		return err
	}
	return d.checkRange(ctx, g, status.FirstOffset, status.NextOffset, readAll)
}

// checkCluster runs after the load. Its failures are counted, so that the run still reports.
func (d *driver) checkCluster(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	_ = visitAll(ctx, d.groups, func(ctx context.Context, g *group) error {
		d.checks.recordError(g, d.checkGroup(ctx, g))
		return nil
	})
	d.config.logProgress("verifying")
	result, err := d.client.Verify(ctx, d.namePrefix)
	if err != nil {
		d.checks.recordError(nil, fmt.Errorf("verify: %w", err))
		return
	}
	d.checks.update(func(checks *Checks) {
		checks.add(Checks{
			ErrorCount: int64(result.ErrorCount), Errors: result.Errors, ReplicaCount: result.ReplicaCount,
			UnreachableReplicaCount: result.UnreachableReplicaCount, OrphanCount: result.OrphanCount,
			DanglingCount: result.DanglingCount, DriftBytes: result.DriftBytes,
		})
	})
}

// FsckResult is the part of the output of `sidelog fsck --json` that runs report.
type FsckResult struct {
	SideFileCount int64 `json:"side_file_count"`
	OrphanCount   int64 `json:"orphan_count"`
	DanglingCount int64 `json:"dangling_count"`
	DriftBytes    int64 `json:"drift_bytes"`
}

// RunFsck checks the data directory of a stopped node, and fails unless it is clean.
func RunFsck(ctx context.Context, binary, directory string) (FsckResult, error) {
	var result FsckResult
	output, err := exec.CommandContext(ctx, binary, "fsck", "--json", "--dir", directory).Output()
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%w: %s%s", err, exitError.Stderr, output)
	}
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if err != nil {
		return result, fmt.Errorf("fsck %s: %w", directory, err)
	}
	return result, nil
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/backup"
	"github.com/milvale/sidelog/internal/tools/history"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// maxFaultRestoreCount bounds the restored groups, which stay until the run ends.
	maxFaultRestoreCount = 12
	// maxCheckedKeyCount bounds the latest keys that are looked up in a restored group.
	maxCheckedKeyCount = 200
)

// backupClient saves, prunes and restores the hot groups while the faults run.
// Short timeouts interrupt it, so it also makes partial generations and resumes restores.
type backupClient struct {
	*workload
	report    *Report
	directory *backup.Directory
	restores  []*groupRestore
}

// groupRestore is the restore of one copy under a new name.
type groupRestore struct {
	saved      backup.Summary
	name       string
	isFinished bool
}

func newBackupClient(w *workload, report *Report, path string) (*backupClient, error) {
	directory, err := backup.NewDirectory(vfs.Default, path)
	return &backupClient{workload: w, report: report, directory: directory}, err
}

// run saves, restores and prunes until ctx ends or a check fails.
func (b *backupClient) run(ctx context.Context, seed uint64) {
	for random := rand.New(rand.NewPCG(seed, 0xbac)); wakeup.Sleep(ctx, chooseDuration(random, 500*time.Millisecond, 3*time.Second)); {
		if err := b.runCycle(ctx, random); err != nil && ctx.Err() == nil {
			b.report.addViolations(err)
			return
		}
	}
}

// runCycle returns only the errors that no fault explains.
func (b *backupClient) runCycle(ctx context.Context, random *rand.Rand) error {
	chooseTimeout := func() time.Duration {
		return chooseOne(random, 50*time.Millisecond, 300*time.Millisecond, 10*time.Second)
	}
	saveContext, cancel := context.WithTimeout(ctx, chooseTimeout())
	defer cancel()
	saved, err := b.saveGroups(saveContext, time.Second)
	if !isUnavailability(err) {
		return fmt.Errorf("backup: %w", err)
	}
	if len(saved) > 0 && len(b.restores) < maxFaultRestoreCount {
		restore := b.addRestore(chooseOne(random, saved...))
		for !restore.isFinished && ctx.Err() == nil {
			attemptContext, cancel := context.WithTimeout(ctx, chooseTimeout())
			err := b.runRestore(attemptContext, restore)
			if cancel(); !isUnavailability(err) {
				return err
			}
			wakeup.Sleep(ctx, pollInterval)
		}
	}
	if len(saved) == 0 || ctx.Err() != nil {
		return nil // An unfinished restore still needs its generation.
	}
	_, err = b.directory.Prune(ctx, backup.PrunePolicy{KeepLast: 2})
	return err
}

// isUnavailability reports whether err is nil, or only says that the cluster did not answer in time.
func isUnavailability(err error) bool {
	if failures, ok := errors.AsType[backup.GroupErrors](err); ok {
		return !slices.ContainsFunc(failures.Unwrap(), func(err error) bool { return !isUnavailability(err) })
	}
	if failure, ok := errors.AsType[*api.Error](err); ok {
		return slices.Contains([]api.Code{
			api.Code_CODE_TIMEOUT, api.Code_CODE_UNAVAILABLE, api.Code_CODE_DISK_FULL, api.Code_CODE_DAMAGED,
			api.Code_CODE_TRUNCATED, api.Code_CODE_INTERNAL,
			api.Code_CODE_OVERLOADED, // A client refuses an append that would miss its deadline.
		}, failure.Code)
	}
	return err == nil || errors.Is(err, backup.ErrNoProgress) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
}

// saveGroups checks that each copy holds every record that was acknowledged before the backup began.
func (b *backupClient) saveGroups(ctx context.Context, timeout time.Duration) ([]backup.Summary, error) {
	options, minNextOffsets := backup.SaveOptions{Timeout: timeout}, map[string]uint64{}
	for _, g := range b.getHotGroups() {
		options.Groups, minNextOffsets[g.Name()] = append(options.Groups, g.Name()), g.findAcknowledgedOffset()
	}
	result, err := b.directory.Save(ctx, b.client, options)
	for _, saved := range result.Groups {
		if saved.NextOffset < minNextOffsets[saved.Group] {
			return nil, fmt.Errorf("the copy of group %s ends at offset %d, before the acknowledged offset %d", saved.Group, saved.NextOffset, minNextOffsets[saved.Group])
		}
	}
	b.report.update(func() {
		if err == nil {
			b.report.Backups.CompleteCount++
		} else if len(result.Groups) > 0 {
			b.report.Backups.PartialCount++
		}
	})
	return result.Groups, err
}

// findAcknowledgedOffset returns an offset that the group's committed log has reached.
func (g *group) findAcknowledgedOffset() uint64 {
	g.consumerMutex.Lock()
	defer g.consumerMutex.Unlock()
	return uint64(len(g.history.Log))
}

func (b *backupClient) addRestore(saved backup.Summary) *groupRestore {
	restore := &groupRestore{saved: saved, name: fmt.Sprintf("%s-restored-%d", saved.Group, len(b.restores))}
	b.restores = append(b.restores, restore)
	return restore
}

func (b *backupClient) runRestore(ctx context.Context, restore *groupRestore) error {
	opened, err := b.directory.OpenRestore(backup.RestoreOptions{
		Generation: &restore.saved.Generation, Groups: []string{restore.saved.Group}, NewName: restore.name,
		Retention: &api.Retention{}, Timeout: livenessTimeout,
	})
	if err != nil {
		return err
	}
	defer opened.Close()
	if _, err = opened.Run(ctx, b.client); err != nil {
		b.report.update(func() { b.report.Backups.InterruptedRestoreCount++ })
	}
	restore.isFinished = err == nil
	return err
}

// checkRestores restores a last generation too, and compares every restored group with its source's final log.
func (b *backupClient) checkRestores(ctx context.Context) error {
	saved, err := b.saveGroups(ctx, livenessTimeout)
	if err == nil {
		_, err = b.directory.Verify(ctx, nil)
	}
	if err != nil {
		return fmt.Errorf("backup after the faults: %w", err)
	}
	for _, summary := range saved {
		b.addRestore(summary)
	}
	return b.visitGroups(ctx, func(ctx context.Context, g *group) error {
		for _, restore := range b.restores {
			if restore.saved.Group != g.Name() {
				continue
			}
			if !restore.isFinished {
				if err := b.runRestore(ctx, restore); err != nil {
					return err
				}
			}
			if err := b.compareRestore(ctx, restore, &g.history); err != nil {
				return fmt.Errorf("its restore %s: %w", restore.name, err)
			}
			b.report.update(func() { b.report.Backups.RestoreCount++ })
		}
		return nil
	})
}

func (b *backupClient) compareRestore(ctx context.Context, restore *groupRestore, source *history.Group) error {
	restored, err := b.client.OpenGroup(ctx, restore.name)
	if err != nil {
		return err
	}
	records, err := readRecordsWithPayloads(ctx, restored, restore.saved.FirstOffset)
	if err == nil {
		err = compareRestoredRecords(records, source.Log, restore.saved)
	}
	if err != nil {
		return err
	}
	checkedCount := 0
	for _, operation := range slices.Backward(source.Operations) {
		if operation.Kind != history.KindLookupKey || !operation.IsDuplicate || checkedCount == maxCheckedKeyCount {
			continue
		}
		found, err := restored.LookupKey(ctx, (&batch{id: operation.AppendID}).getKey())
		if err != nil {
			return err
		}
		isSaved := operation.Offset < restore.saved.NextOffset
		if (found.Result != nil) != isSaved || (isSaved && found.Result.Offset != operation.Offset) {
			return fmt.Errorf("it ends at offset %d, and has {%v} for the key of the append at offset %d", restore.saved.NextOffset, found.Result, operation.Offset)
		}
		if isSaved {
			checkedCount++
		}
	}
	return nil
}

func compareRestoredRecords(records, log []history.Record, saved backup.Summary) error {
	if saved.NextOffset > uint64(len(log)) || uint64(len(records)) != saved.NextOffset-saved.FirstOffset {
		return fmt.Errorf("it has %d records, expected offsets [%d, %d) of a log of %d", len(records), saved.FirstOffset, saved.NextOffset, len(log))
	}
	for index, expected := range log[saved.FirstOffset:saved.NextOffset] {
		if records[index] != expected {
			return fmt.Errorf("it has record %+v, expected %+v", records[index], expected)
		}
	}
	return nil
}

// readRecordsWithPayloads hashes every byte from fromOffset to the end of the log.
func readRecordsWithPayloads(ctx context.Context, g *client.Group, fromOffset uint64) (records []history.Record, _ error) {
	for {
		page, err := g.Read(ctx, fromOffset+uint64(len(records)), client.ReadOptions{})
		if len(page.GetRecords()) == 0 {
			return records, err
		}
		for _, record := range page.Records {
			converted, hasher := convertRecord(record), xxh3.New128()
			if err := g.WriteData(ctx, record, hasher); err != nil {
				return nil, err
			}
			converted.Digest = shortenDigest(hasher.Sum(nil))
			records = append(records, converted)
		}
	}
}

// deleteRestores leaves an existing cluster as the run found it.
func (b *backupClient) deleteRestores(ctx context.Context) error {
	for _, restore := range b.restores {
		restored, err := b.client.OpenGroup(ctx, restore.name)
		if err == nil {
			err = restored.Delete(ctx, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// BackupCounts describes the backups and restores of a run.
type BackupCounts struct {
	CompleteCount int `json:"complete_count"`
	PartialCount  int `json:"partial_count"`
	// RestoreCount counts the restored groups that equaled the final log.
	RestoreCount            int `json:"restore_count"`
	InterruptedRestoreCount int `json:"interrupted_restore_count"`
}

func (c BackupCounts) String() string {
	return fmt.Sprintf("%d complete, %d partial; %d restores checked, after %d interruptions", c.CompleteCount, c.PartialCount, c.RestoreCount, c.InterruptedRestoreCount)
}

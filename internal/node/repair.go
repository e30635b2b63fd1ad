package node

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/peer/transfer"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	repairInterval    = time.Second
	repairConcurrency = 4
	// minRepairInterval lets reports of damage accumulate into batches.
	minRepairInterval = 20 * time.Millisecond
)

// runRepairs calls repair after each notification of signal, and again after
// retryInterval while damage remains. The log is never cut at a damaged entry or file (I13).
func runRepairs(ctx context.Context, signal <-chan struct{}, retryInterval time.Duration, repair func() (hasDamage bool)) {
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, minRepairInterval) {
		var retry <-chan time.Time
		if repair() {
			retry = time.After(retryInterval)
		}
		select {
		case <-retry:
		case <-signal:
		case <-ctx.Done():
		}
	}
}

// fileRepairer replaces the side files that files lists as damaged.
type fileRepairer struct {
	*lifecycle
	files    *sidestore.Store
	transfer *transfer.Service
	workers  workerList
	recovery *recoveryService
}

// repairFiles fetches an intact copy of each damaged side file. It reports whether any fetch failed.
func (r *fileRepairer) repairFiles() (hasDamage bool) {
	damaged := r.files.ListDamaged()
	var repairs errgroup.Group
	repairs.SetLimit(repairConcurrency)
	for _, reference := range damaged {
		r.workers.getWorker(reference.Name.GroupID).post(task{run: func(set *replica.Set) { set.ReportDamage(reference.Name) }})
	}
	for _, reference := range damaged {
		repairs.Go(func() error { return r.repairFile(reference) })
	}
	err := repairs.Wait()
	if err != nil && r.ctx.Err() == nil {
		r.logger.Warn("side file repair failed", "damaged_files", len(damaged), "error", err)
	}
	return err != nil
}

func (r *fileRepairer) repairFile(reference sidestore.Reference) error {
	// The read error may have been transient.
	if r.files.Verify(r.ctx, reference) == nil {
		return nil
	}
	summary, err := r.workers.getSummary(r.ctx, reference.Name.GroupID)
	if err != nil {
		return err
	}
	if err := r.transfer.Repair(r.ctx, reference, summary.Group.ListStores()); err != nil {
		if isRepaired, copyErr := r.recovery.repairFromLostStores(reference, summary.Group.ListStores()); !isRepaired {
			return errors.Join(err, copyErr)
		}
	}
	r.logger.Info("repaired side file", "file", reference.Name.String())
	return nil
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/wakeup"
)

const jobImporterCount = 4

// injectJobStop pauses or cancels a running job while the target fails. Once that has succeeded, no leader may accept a new record of the job.
// A second fault could elect the target before it has reached the meta leader, which that guarantee excludes.
func (i *faultInjection) injectJobStop(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*livenessTimeout)
	defer cancel()
	// The ID is new, because an abandoned attempt to resume an earlier job may still take effect.
	jobID := fmt.Sprint("chaos-", i.workload.lastAppendID.Add(1))
	setState := func(state api.JobState) error {
		return retryUntilSuccess(ctx, func() error {
			_, err := i.workload.client.SetJob(ctx, &api.SetJobRequest{JobId: jobID, State: &state})
			return err
		})
	}
	var isStopped atomic.Bool
	var importers, command errgroup.Group
	importerContext, stopImporters := context.WithCancel(ctx)
	for range jobImporterCount {
		random := forkRandom(i.random)
		importers.Go(func() error { return i.runJobImporter(importerContext, random, jobID, &isStopped) })
	}
	state, delay := chooseOne(i.random, api.JobState_JOB_STATE_PAUSED, api.JobState_JOB_STATE_CANCELLED), chooseDuration(i.random, 0, time.Second)
	command.Go(func() error {
		wakeup.Sleep(ctx, delay)
		if err := setState(state); err != nil {
			return fmt.Errorf("set job %s to %v: %w", jobID, state, err)
		}
		isStopped.Store(true)
		i.logEvent("  job %s is stopped", jobID)
		return nil
	})
	wakeup.Sleep(ctx, 500*time.Millisecond)
	err := errors.Join(chooseOne(i.random, i.injectKill, i.injectPowerLoss, i.injectPause, i.injectPartition)(ctx), command.Wait())
	wakeup.Sleep(ctx, time.Second) // The target may lead again.
	stopImporters()
	if err = errors.Join(err, importers.Wait()); err != nil {
		return err
	}
	return setState(api.JobState_JOB_STATE_RUNNING)
}

// runJobImporter appends records of the job until ctx ends, or until one that it began after the stop is acknowledged.
func (r *runner) runJobImporter(ctx context.Context, random *rand.Rand, jobID string, isStopped *atomic.Bool) error {
	for wakeup.Sleep(ctx, chooseDuration(random, 0, 40*time.Millisecond)) {
		g, b := r.workload.chooseGroup(random), r.workload.newSmallBatch(random)
		if !g.isArchive && random.IntN(8) == 0 {
			b = r.workload.newImport(random)
		}
		b.jobID = jobID
		wasStopped := isStopped.Load()
		appendContext, cancel := context.WithTimeout(ctx, time.Second)
		result, err := r.workload.appendBatch(appendContext, g, b)
		if cancel(); err == nil && wasStopped {
			return fmt.Errorf("group %s accepted offset %d of job %s after the job was stopped", g.Name(), result.Offset, jobID)
		}
	}
	return nil
}

package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
)

// savedFilesPerSlot is how many files a group must save after a failure to run one more at a
// time. Each failure stops the later files, so a group that keeps failing sends few in vain.
const savedFilesPerSlot = 4

// groupRun is one group's state in an importScheduler, whose goroutine owns it.
type groupRun struct {
	*groupPlan
	// pending holds the missing files that are not running, in order.
	pending []*plannedFile
	// queue orders the running files. A failure stops it, so the next round has a new one.
	queue *importQueue
	// runningCount counts the running files. Their context is roundContext.
	runningCount int
	roundContext context.Context
	cancelRound  context.CancelFunc
	// failures holds the files that have failed since runningCount was last 0.
	failures []fileFailure
	outage   outage
	// savedCount counts the files since the latest failure, if hasFailed is set.
	savedCount int
	hasFailed  bool
	// isChecking is set while a check or a probe runs, which owns groupPlan.
	isChecking bool
	// isReady is set while the group is in the scheduler's list of that name.
	isReady bool
	// isStalled belongs to the stallTracker.
	isStalled  bool
	isFinished bool
}

type fileFailure struct {
	file *plannedFile
	err  error
}

// findBlocker returns a file whose failed check blocks all missing files of its group, or nil.
func (g *groupPlan) findBlocker() *plannedFile {
	return g.findFailedFile(func(code api.Code) bool {
		scope := g.options.FailedCheckScope
		return scope == BlockImport || scope == BlockGroup && (code == api.Code_CODE_KEY_CONFLICT || code == api.Code_CODE_TOO_LARGE)
	})
}

// findMistake returns a file whose failed check is not due to the state of its group, or nil.
func (g *groupPlan) findMistake() *plannedFile {
	return g.findFailedFile(func(code api.Code) bool { return code != api.Code_CODE_SEALED && code != api.Code_CODE_RETENTION_LIMIT })
}

func (g *groupPlan) findFailedFile(matches func(api.Code) bool) *plannedFile {
	for _, file := range g.distinct {
		if file.result.Err != nil && !file.result.IsBlocked && matches(api.GetCode(file.result.Err)) {
			return file
		}
	}
	return nil
}

// listPending sets pending after the group's check.
func (g *groupRun) listPending() {
	if g.findBlocker() != nil {
		return
	}
	for _, file := range g.distinct {
		switch {
		case file.isDone:
		case file.result.Err != nil:
			return
		case file.result.Duplicate && !file.lacksID:
			file.reportDone()
		default:
			g.pending = append(g.pending, file)
		}
	}
}

func (g *groupRun) canStartFile() bool {
	return len(g.pending) > 0 && len(g.failures) == 0 && !g.isChecking && g.outage.retryTime.IsZero() &&
		(!g.hasFailed || g.runningCount <= g.savedCount/savedFilesPerSlot)
}

// takeFile starts the turn of the first pending file.
func (g *groupRun) takeFile(ctx context.Context) (*plannedFile, *importTurn) {
	if g.queue == nil {
		g.queue = newImportQueue(g.group)
		g.queue.appends.router.failsFast = true
	}
	if g.runningCount++; g.runningCount == 1 {
		g.roundContext, g.cancelRound = g.group.watchLeader(ctx)
		g.activity.record()
	}
	file := g.pending[0]
	g.pending = g.pending[1:]
	return file, g.queue.addTurn()
}

// recordTurn ends a file's turn. Once no file runs, it returns the failed ones to pending, and returns the error of the first.
func (g *groupRun) recordTurn(file *plannedFile, err error) error {
	if err != nil {
		g.failures = append(g.failures, fileFailure{file, err})
	} else {
		g.outage = outage{}
		g.savedCount++
	}
	if g.runningCount--; g.runningCount > 0 {
		return nil
	}
	if g.cancelRound(); len(g.failures) == 0 {
		return nil
	}
	slices.SortFunc(g.failures, func(a, b fileFailure) int { return cmp.Compare(a.file.index, b.file.index) })
	var files []*plannedFile
	for _, failure := range g.failures {
		files = append(files, failure.file)
	}
	err = g.failures[0].err
	g.pending, g.failures, g.queue, g.hasFailed, g.savedCount = append(files, g.pending...), nil, nil, true, 0
	return err
}

// prepareRecheck reports whether the group must be checked again, because the leader has refused its first pending file for a record that
// the check may not have seen. The refusal is final if the check before it saw no more than the one before the file's previous refusal.
func (g *groupRun) prepareRecheck(failure error) bool {
	file := g.pending[0]
	if api.GetCode(failure) != api.Code_CODE_KEY_CONFLICT || file.refusedState != nil && *file.refusedState == file.checkedState {
		return false
	}
	file.refusedState = new(file.checkedState)
	g.pending, g.isChecked, g.hashesAll, g.hasFailed = nil, false, true, false
	return true
}

// isRetryDue leaves it to the pings to notice that a majority is back. A rare probe still finds a changed route.
func (g *groupRun) isRetryDue(now time.Time) bool {
	overdue := now.Sub(g.outage.retryTime)
	return overdue > 0 && (overdue > refreshAfter || g.group == nil || g.group.hasReachableMajority())
}

// shouldWait reports whether failure may pass.
func (g *groupRun) shouldWait(failure error) bool {
	switch cause := api.AsError(failure); cause.Code {
	case api.Code_CODE_DISK_FULL, api.Code_CODE_JOB_PAUSED:
		return true
	case api.Code_CODE_RETENTION_LIMIT:
		return g.limits.isConsumed || cause.FirstOffset > 0
	default:
		return isOutage(failure)
	}
}

// finishFiles completes the result of every file. groupError, if set, is that of the missing files. In
// a dry run they otherwise stay missing, and OnDone is not called.
func (g *groupRun) finishFiles(groupError error) {
	blockError, isDryRun := newBlockError(g.findBlocker()), g.isDryRun
	for _, file := range g.listed {
		if file.lacksID && !file.isDone && !isDryRun {
			file.result.AppendResult = AppendResult{}
		}
		if !g.isChecked && !isDryRun && !file.isRepeated && file.isMissing() && !file.isDone {
			file.result.Digest = nil
		}
		switch result := &file.result; {
		case file.isDone, file.isRepeated:
			continue
		case result.Err != nil && blockError == nil:
			blockError = newSkippedError(file.GetName(), result.Err)
		case !file.isMissing():
		case blockError != nil && !isDryRun && !errors.Is(groupError, ErrNotSent):
			result.Err, result.IsBlocked = blockError, true
		default:
			result.Err, result.IsBlocked = groupError, errors.Is(groupError, ErrNotSent)
		}
		if !isDryRun {
			file.reportDone()
			continue
		}
		for _, later := range file.laterListings {
			later.result = file.result
		}
	}
	g.pending, g.queue = nil, nil
}

// newBlockError returns nil if blocker is nil.
func newBlockError(blocker *plannedFile) error {
	if blocker == nil {
		return nil
	}
	return api.Refusedf(api.GetCode(blocker.result.Err), "not sent because of the file %q: %v", blocker.GetName(), blocker.result.Err)
}

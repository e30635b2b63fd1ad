package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
)

// ErrNotSent is wrapped by the error of each file that BlockImport has stopped.
var ErrNotSent = errors.New("another file failed its checks")

const (
	// maxGroupChecks bounds the groups that are checked or probed at once.
	maxGroupChecks = 128
	// unitsPerSlot is how many small files count as one large file, unless MaxInFlight is set.
	unitsPerSlot = 4
	// slotsPerLeader keeps a queue at each leader, although the files fall on them unevenly.
	slotsPerLeader  = 16
	maxDefaultSlots = 128
	// minUploadBytesPerSecond bounds the slots of an import with a rate limit, because nodes admit few slow uploads.
	minUploadBytesPerSecond = 8 << 20
	// stalledFilesPerSlot bounds the memory of stalled files.
	stalledFilesPerSlot = 8
	waitReportInterval  = 30 * time.Second
)

// importScheduler gives an import's slots to the groups that can use them, in turn. A group whose
// call fails for a reason that may pass waits without a slot, until a probe finds its leader again.
// One goroutine owns the scheduler and every groupRun. Checks and files report to it through events.
type importScheduler struct {
	*ImportPlan
	// ctx ends with callerContext, after ImportOptions.Timeout without progress, and when the client is closed.
	ctx, callerContext context.Context
	cancel             context.CancelCauseFunc
	events             chan func()

	runs []*groupRun
	// A group is in at most one of toCheck and waiting. Those in ready may have a file to start.
	toCheck, waiting, ready []*groupRun
	unfinishedCount         int
	checkingCount           int
	// A file takes from 1 to maxFileUnits of freeUnits. Stalled files return up to maxStalledUnits.
	freeUnits, maxFileUnits, maxStalledUnits int
	stalls                                   stallTracker
	window                                   congestionWindow
	// isHeld is set while BlockImport waits for the checks.
	isHeld         bool
	waitReportTime time.Time
}

// runImport checks the groups that are not checked yet and, unless isDryRun, sends the missing files.
func runImport(ctx context.Context, plan *ImportPlan, isDryRun bool) {
	plan.isDryRun = isDryRun
	s := &importScheduler{
		ImportPlan: plan, callerContext: ctx, events: make(chan func(), maxGroupChecks), unfinishedCount: len(plan.groups),
		isHeld: plan.options.FailedCheckScope == BlockImport && !isDryRun,
	}
	if !isDryRun && plan.options.JobID != "" {
		defer plan.startReports()()
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	defer s.cancel(nil)
	defer context.AfterFunc(plan.client.lifetime, func() { s.cancel(ErrClosed) })()
	lookupContext, cancelLookup := context.WithTimeout(s.ctx, plan.options.Timeout)
	plan.lookUpGroups(lookupContext)
	cancelLookup()
	s.initializeSlots()
	plan.progress.record()
	for _, group := range plan.groups {
		g := &groupRun{groupPlan: group}
		if s.runs = append(s.runs, g); g.isChecked {
			s.admitGroup(g)
		} else {
			s.toCheck = append(s.toCheck, g)
		}
	}
	s.run()
}

func (s *importScheduler) initializeSlots() {
	if s.freeUnits, s.maxFileUnits = s.options.MaxInFlight, 1; s.freeUnits == 0 {
		leaders := make(map[*node]bool)
		for _, g := range s.groups {
			if g.group != nil {
				route := g.group.route.Load()
				leaders[cmp.Or(route.leader, route.replicas[0])] = true
			}
		}
		slotCount := int64(min(max(slotsPerLeader*len(leaders), DefaultMaxImportsInFlight), maxDefaultSlots))
		if limit := s.options.MaxBytesPerSecond; limit > 0 {
			slotCount = min(slotCount, 2+limit/minUploadBytesPerSecond)
		}
		s.freeUnits, s.maxFileUnits = int(slotCount)*unitsPerSlot, unitsPerSlot
	}
	s.maxStalledUnits, s.stalls = stalledFilesPerSlot*s.freeUnits, newStallTracker(s.freeUnits)
	s.window = congestionWindow{unitCount: s.freeUnits, fileUnits: s.maxFileUnits, maxUnits: s.freeUnits}
}

func (s *importScheduler) run() {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for done := s.ctx.Done(); ; {
		s.startChecks()
		s.releaseHold()
		if s.startFiles(); s.unfinishedCount == 0 {
			return
		}
		select {
		case event := <-s.events:
			event()
		case now := <-ticker.C:
			s.stalls.update(now, s.window.getStallTime())
			s.retryGroups(now)
			if s.progress.getIdleTime() >= s.options.Timeout {
				s.cancel(fmt.Errorf("no progress for %v: %w", s.options.Timeout, context.DeadlineExceeded))
			}
		case <-done:
			done = nil
			for _, g := range s.runs {
				s.advanceGroup(g)
			}
		}
	}
}

func (s *importScheduler) startChecks() {
	for len(s.toCheck) > 0 && s.checkingCount < maxGroupChecks && s.ctx.Err() == nil {
		g := s.toCheck[0]
		if s.toCheck = s.toCheck[1:]; g.isFinished {
			continue
		}
		s.checkingCount++
		g.isChecking, g.queryRefusal = true, s.stalls.checkGroup(g.group, true)
		timeoutCount := g.queryTimeoutCount
		go func() {
			var err error
			if g.checkCount > 0 {
				_, err = g.query(s.ctx, &api.CheckImportRequest{})
			}
			if err == nil && !g.isChecked {
				err = g.check(s.ctx)
			}
			s.events <- func() {
				if g.queryTimeoutCount > timeoutCount && g.group != nil {
					s.stalls.recordCheckTimeout(g.group)
				}
				s.finishCheck(g, err)
			}
		}()
	}
}

func (s *importScheduler) finishCheck(g *groupRun, err error) {
	s.checkingCount--
	switch g.isChecking = false; {
	case err != nil && g.shouldWait(err):
		if s.delayGroup(g, err); s.isStatus() && !g.isFinished && !g.outage.mayBeElection(g.group) {
			s.finishGroup(g, s.newStopError(g))
		}
	case err != nil:
		s.finishGroup(g, err)
	case !g.isChecked:
		g.isChecked, g.outage = true, outage{}
		s.admitGroup(g)
	case isLeaderMissing(g.outage.cause):
		g.outage = outage{}
		s.advanceGroup(g)
	default:
		g.outage.retryTime = time.Time{}
		s.advanceGroup(g)
	}
}

func (s *importScheduler) admitGroup(g *groupRun) {
	if !s.isDryRun {
		g.listPending()
	}
	s.advanceGroup(g)
}

// releaseHold ends the wait of BlockImport once each group is checked or unavailable, and stops all groups if one has a mistake.
func (s *importScheduler) releaseHold() {
	if !s.isHeld || len(s.toCheck) > 0 || s.checkingCount > 0 || slices.ContainsFunc(s.waiting, (*groupRun).mayBeElecting) {
		return
	}
	s.isHeld = false
	index := slices.IndexFunc(s.runs, func(g *groupRun) bool { return g.findMistake() != nil })
	if index < 0 {
		return
	}
	notSent := newLocalError(api.Code_CODE_CONFLICT, ErrNotSent, "not sent because of the file %q of group %q", s.runs[index].findMistake().GetName(), s.runs[index].name)
	for _, g := range s.runs {
		s.finishGroup(g, notSent)
	}
}

// mayBeElecting is false after a query has timed out, which takes as long as electionTime.
func (g *groupRun) mayBeElecting() bool {
	return g.queryTimeoutCount == 0 && g.outage.mayBeElection(g.group)
}

func (s *importScheduler) startFiles() {
	for len(s.ready) > 0 && !s.isHeld && s.ctx.Err() == nil {
		g := s.ready[0]
		if err := s.stalls.checkGroup(g.group, false); (err != nil || g.isStalled) && g.canStartFile() {
			if s.ready, g.isReady = s.ready[1:], false; g.runningCount == 0 {
				s.delayGroup(g, err)
			}
			continue
		}
		// Up to a window of a group's small files start together, and so share their Raft entries.
		for isBatching := true; isBatching && g.canStartFile(); {
			unitCount := int(min(1+g.pending[0].result.SizeBytes/(api.SideloadThresholdBytes/unitsPerSlot), int64(s.maxFileUnits)))
			if unitCount > s.freeUnits-s.window.getWithheldUnits()+min(s.stalls.stalledUnitCount, s.maxStalledUnits) {
				return
			}
			isBatching = g.pending[0].isInline() && (len(g.pending)-1)%api.MaxProducerWindow != 0
			s.startFile(g, unitCount)
		}
		if s.ready, g.isReady = s.ready[1:], g.canStartFile(); g.isReady {
			s.ready = append(s.ready, g)
		}
	}
}

func (s *importScheduler) startFile(g *groupRun, unitCount int) {
	s.freeUnits -= unitCount
	s.stalls.addUnits(g, unitCount)
	file, turn := g.takeFile(s.ctx)
	ctx, transfer := g.roundContext, s.window.startTransfer(file.result.SizeBytes, unitCount)
	go func() {
		err := file.runTurn(ctx, turn)
		if turn.finish(string(file.identity.Name), err); err == nil {
			file.reportDone()
		}
		s.events <- func() {
			s.freeUnits += unitCount
			s.window.finishTransfer(transfer, err)
			s.stalls.addUnits(g, -unitCount)
			switch err := g.recordTurn(file, err); {
			case err == nil:
				s.advanceGroup(g)
			case g.shouldWait(err):
				s.delayGroup(g, err)
			case s.ctx.Err() == nil && g.prepareRecheck(err):
				s.toCheck = append(s.toCheck, g)
			default:
				g.pending[0].result.Err = err
				s.finishGroup(g, nil)
				s.spreadCancellation(err)
			}
		}
	}()
}

// spreadCancellation spares the idle groups an attempt if failure says that the job is cancelled. The running files get their own answers.
func (s *importScheduler) spreadCancellation(failure error) {
	if api.GetCode(failure) != api.Code_CODE_JOB_CANCELLED {
		return
	}
	for _, g := range s.runs {
		if !g.isChecking && g.runningCount == 0 {
			s.finishGroup(g, withOutcome(failure, false))
		}
	}
}

// advanceGroup lists the group as ready, or finishes it, if its state calls for that.
func (s *importScheduler) advanceGroup(g *groupRun) {
	switch isIdle := !g.isChecking && g.runningCount == 0; {
	case g.isFinished:
	case isIdle && g.isChecked && len(g.pending) == 0:
		s.finishGroup(g, nil)
	case isIdle && s.ctx.Err() != nil:
		s.finishGroup(g, s.newStopError(g))
	case !g.isReady && g.canStartFile():
		s.ready, g.isReady = append(s.ready, g), true
	}
}

// newStopError names what the group was waiting for when the import ended.
func (s *importScheduler) newStopError(g *groupRun) error {
	if g.outage.cause == nil || s.client.isClosed() {
		return s.client.checkContext(s.ctx, nil)
	}
	cause := g.outage.describe(g.group)
	failure := api.Refusedf(cause.Code, "%s; gave up after %v", cause.Message, time.Since(g.outage.startTime).Round(100*time.Millisecond))
	if s.callerContext.Err() != nil {
		failure.Code = api.Code_CODE_TIMEOUT
	}
	return &localError{failure, errors.Join(s.ctx.Err(), context.Cause(s.ctx))}
}

func (s *importScheduler) finishGroup(g *groupRun, groupError error) {
	if !g.isFinished {
		g.isFinished = true
		s.unfinishedCount--
		g.finishFiles(groupError)
	}
}

// delayGroup makes an idle group wait after failure.
func (s *importScheduler) delayGroup(g *groupRun, failure error) {
	if api.GetCode(failure) == api.Code_CODE_JOB_PAUSED {
		s.progress.record()
	}
	if s.ctx.Err() == nil {
		g.outage.record(failure, len(s.waiting))
		s.waiting = append(s.waiting, g)
	}
	if g.group != nil && isOutage(failure) {
		g.group.pingReplicas()
		if time.Since(g.outage.startTime) > refreshAfter && s.ctx.Err() == nil {
			g.group.startRefresh()
		}
	}
	s.advanceGroup(g)
}

// retryGroups queues the probes that are due. While isHeld, it leaves out those that could keep it from ending.
func (s *importScheduler) retryGroups(now time.Time) {
	s.reportWait(now)
	s.waiting = slices.DeleteFunc(s.waiting, func(g *groupRun) bool {
		isDue := g.isRetryDue(now) && (!s.isHeld || g.mayBeElecting())
		if isDue {
			s.toCheck = append(s.toCheck, g)
		}
		return isDue
	})
}

func (s *importScheduler) reportWait(now time.Time) {
	if s.options.OnWait == nil || len(s.waiting) == 0 || now.Sub(s.waitReportTime) < waitReportInterval {
		return
	}
	g := slices.MinFunc(s.waiting, func(a, b *groupRun) int { return a.outage.startTime.Compare(b.outage.startTime) })
	if now.Sub(g.outage.startTime) >= electionTime {
		s.waitReportTime = now
		groupCount := 0
		for _, other := range s.runs {
			if other.outage.cause != nil && !other.isFinished {
				groupCount++
			}
		}
		s.options.OnWait(groupCount, g.outage.describe(g.group))
	}
}

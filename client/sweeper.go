package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
)

// sweeper visits every active pipeline once per pollInterval, which replaces a
// timer for each append: it expires calls, ends backoffs and notices silent nodes.
type sweeper struct {
	mutex     sync.Mutex
	added     []*pipeline
	isRunning bool
}

func (s *sweeper) add(p *pipeline) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.added = append(s.added, p)
	if !s.isRunning {
		s.isRunning = true
		go s.run(p.group.client.budget)
	}
}

// run returns once no pipeline is active.
func (s *sweeper) run(budget *budget) {
	var active []*pipeline
	var due completions
	for {
		time.Sleep(pollInterval)
		s.mutex.Lock()
		active, s.added = append(active, s.added...), s.added[:0]
		s.isRunning = len(active) > 0
		s.mutex.Unlock()
		if len(active) == 0 {
			return
		}
		now := time.Now()
		active = slices.DeleteFunc(active, func(p *pipeline) bool { return !p.sweep(now, &due) })
		due.run(budget)
	}
}

// sweep reports whether the pipeline is still active.
func (p *pipeline) sweep(now time.Time, due *completions) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.head == nil && !p.hasProgress {
		p.isSwept, p.isScheduled, p.retrier, p.retryTime = false, false, retrier{}, time.Time{}
		return false
	}
	p.expireCalls(due)
	if p.hasProgress {
		p.hasProgress, p.stall = false, stall{startTime: now}
	}
	if p.inFlightCount > 0 && p.head != nil {
		p.reportSendProgress(now)
	}
	isWaiting := p.inFlightCount > 0 || p.isScheduled
	if isWaiting && now.Sub(p.stall.startTime) >= stallThreshold && p.router.pollStalledAttempt(p.target, &p.stall) {
		p.abandonAttempts()
	}
	if now.After(p.retryTime) {
		p.retryTime = time.Time{}
	}
	p.schedule()
	return true
}

func (p *pipeline) expireCalls(due *completions) {
	client := p.group.client
	getError := func(ctx context.Context) error {
		if ctx.Err() == nil && !client.isClosed() {
			return nil
		}
		p.hasTimedOut = errors.Is(ctx.Err(), context.DeadlineExceeded)
		lastFailure := p.retrier.lastFailure
		if p.target != nil {
			// Calls with short timeouts must also discover a silent node.
			p.target.checkLiveness()
			if lastFailure == nil {
				lastFailure = newNoAnswerError(p.target)
			}
		}
		return client.checkContext(ctx, lastFailure)
	}
	for b := p.head; b != nil; {
		next := b.next
		switch {
		case b == p.head && p.isUploading:
			// A running upload watches its own context.
		case !p.expireBatch(b, getError, due):
			p.remove(b)
		case b.isSkipped && b.requestID == 0:
			b.complete(AppendResult{}, withOutcome(p.newSkippedError(), b.isUnknown), due)
			p.remove(b)
		}
		b = next
	}
}

// expireBatch is b.expireCalls. In a pipeline that stops at a failure, an expired call also fails every later one.
func (p *pipeline) expireBatch(b *batch, getError func(context.Context) error, due *completions) (hasCalls bool) {
	if !p.stopsAtFailure {
		return b.expireCalls(getError, due)
	}
	callCount, hasFailed := len(b.calls), false
	hasCalls = b.expireCalls(func(ctx context.Context) error {
		err := getError(ctx)
		if err == nil && hasFailed {
			err = p.newSkippedError()
		}
		hasFailed = err != nil
		return err
	}, due)
	if hasFailed {
		p.stopAfter(b)
	}
	if len(b.calls) < callCount {
		// A delayed attempt of the next batch must not find its previous_sequence in the log.
		b.sequence = 0
	}
	return hasCalls
}

func (p *pipeline) newSkippedError() error {
	return api.Refusedf(api.Code_CODE_CONFLICT, "skipped because an earlier append to group %q failed", p.group.name)
}

// abandonAttempts gives up on a target that no longer leads.
func (p *pipeline) abandonAttempts() {
	for b := p.head; b != p.unsent; b = b.next {
		b.isUnknown, b.requestID = b.mayBeInLog(), 0
	}
	p.retrier.lastFailure = newNoAnswerError(p.target)
	p.inFlightCount, p.probeRequestID, p.isScheduled, p.needsRewind, p.isRecovering = 0, 0, false, true, true
}

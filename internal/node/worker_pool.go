package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/wakeup"
)

// Work is counted in units of one task or envelope, which take about 2 microseconds each.
const (
	// goroutineCost is the pending cost from which waking another thread is cheaper than waiting.
	goroutineCost = 32
	// bytesPerCost is the size of envelopes that adds one unit.
	bytesPerCost = 16 << 10
	// deferredRoundCost is the pending cost from which a deferred round gains nothing by waiting.
	deferredRoundCost = 128
)

// maxPoolDelay is how long a runnable worker, or the outbox, waits for another worker's turn, or for a deferred round.
const maxPoolDelay = time.Millisecond

// workerPool runs the workers on as few goroutines as their pending work needs. One sync or one
// packet usually brings a few tasks for each worker. A thread for each would cost more than those
// tasks, and so would a packet for each worker's output. A cost is only an estimate: one task may
// read the disk or apply thousands of entries. delayTimer bounds what that adds to other workers.
//
// After a tick of the appendBatcher, each peer sends a few envelopes, and each would cause its own round, commit and
// packets. A node with many peers therefore defers the rounds for envelopes and durable writes until delayTimer expires.
type workerPool struct {
	unstoppedWorkers sync.WaitGroup
	// flushOutbox passes on the output of the finished turns.
	flushOutbox func(includesWrites bool)
	workerCount int

	mutex    sync.Mutex
	runnable []*worker
	// pendingCost is the work that is queued or running.
	pendingCost int64
	// Rounds are deferred until deferralEndTime. holdsWrites keeps the writes of the tick's round for the next one.
	deferralEndTime time.Time
	holdsWrites     bool
	// runningCount counts the running turns, and roundTurnCount those of the round that have ended.
	runningCount, roundTurnCount int
	// busyCount counts the goroutines that are not in idle.
	busyCount int64
	// idle holds the signal of each waiting goroutine. The last one ran most recently, so it is woken first.
	idle     []chan struct{}
	isClosed bool
	// delayTimer expires within maxPoolDelay while anything waits for a turn. It is not stopped
	// when the wait ends, because starting it again for each turn could wake a thread.
	delayTimer     *time.Timer
	isTimerRunning bool
}

// start must precede the first call of worker.reschedule.
func (p *workerPool) start(node *lifecycle, workers workerList, flushOutbox func(includesWrites bool)) {
	p.delayTimer, p.flushOutbox, p.workerCount = time.NewTimer(maxPoolDelay), flushOutbox, len(workers)
	node.background.Go(func() { p.runWorkers(node.ctx, node.storeID, workers) })
}

// runWorkers ticks the workers until the node stops, and returns when all have stopped.
func (p *workerPool) runWorkers(ctx context.Context, storeID uint64, workers workerList) {
	var goroutines sync.WaitGroup
	for range workers {
		goroutines.Go(p.runTurns)
	}
	goroutines.Go(func() { p.limitPoolDelay(ctx) })
	for isRunning := true; isRunning; {
		isRunning = wakeup.Sleep(ctx, wakeup.GetDelay(storeID, replica.TickInterval))
		for _, w := range workers {
			w.postTick() // After the node has stopped, any turn stops the worker.
		}
	}
	p.unstoppedWorkers.Wait()
	p.close()
	goroutines.Wait()
}

// limitPoolDelay handles each expiration of delayTimer until the node stops.
func (p *workerPool) limitPoolDelay(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.delayTimer.C:
			if startsRound := p.handleTimeout(); !startsRound {
				p.flushOutbox(true)
			}
		}
	}
}

// runTurns is one goroutine of the pool.
func (p *workerPool) runTurns() {
	signal := make(chan struct{}, 1)
	p.addGoroutine()
	for w := p.takeRunnable(signal); w != nil; w = p.takeRunnable(signal) {
		cost := w.runTurn()
		w.reschedule()
		if endsRound, holdsWrites := p.endTurn(cost); endsRound {
			p.flushOutbox(!holdsWrites)
		}
	}
}

// endTurn reports whether the turn ends a round: no other turn is running or due, or the round has as many turns as there are workers.
func (p *workerPool) endTurn(cost int64) (endsRound, holdsWrites bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningCount--
	p.pendingCost -= cost
	if p.roundTurnCount++; p.runningCount+len(p.runnable) > 0 && p.roundTurnCount < p.workerCount {
		p.startTimerLocked()
		return false, false
	}
	if holdsWrites = p.holdsWrites; holdsWrites {
		p.startTimerLocked()
	}
	p.roundTurnCount, p.holdsWrites = 0, false
	return true, holdsWrites
}

// deferRounds precedes the appends of a tick. Their writes then share a commit with the entries that the peers send at the same tick.
func (p *workerPool) deferRounds(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.deferralEndTime, p.holdsWrites = time.Now().Add(duration), true
}

func (p *workerPool) addGoroutine() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.busyCount++
}

// addWork counts cost, and queues runnable unless that is nil. It adds a goroutine for the runnable workers:
// at once if pendingCost is at least goroutineCost per busy goroutine and the round is not deferred, otherwise by delayTimer.
func (p *workerPool) addWork(runnable *worker, cost int64, isDeferrable bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pendingCost += cost; runnable != nil {
		p.runnable = append(p.runnable, runnable)
	}
	switch {
	case len(p.runnable) == 0:
	case p.pendingCost < p.busyCount*goroutineCost,
		isDeferrable && p.busyCount == 0 && p.pendingCost < deferredRoundCost && time.Now().Before(p.deferralEndTime):
		p.startTimerLocked()
	default:
		p.signalIdleLocked()
	}
}

// signalIdleLocked may find no idle goroutine. There is one for each worker, so one is then about to call takeRunnable.
func (p *workerPool) signalIdleLocked() {
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- struct{}{}
		p.idle = p.idle[:last]
		p.busyCount++
	}
}

func (p *workerPool) startTimerLocked() {
	if !p.isTimerRunning {
		p.isTimerRunning = true
		p.delayTimer.Reset(maxPoolDelay)
	}
}

// handleTimeout wakes one goroutine, and restarts delayTimer because that goroutine may block too.
// It reports whether that goroutine starts a round, whose end flushes the outbox.
func (p *workerPool) handleTimeout() (startsRound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isTimerRunning = false
	if len(p.runnable) > 0 {
		startsRound = p.busyCount == 0
		p.signalIdleLocked()
		p.startTimerLocked()
	}
	return startsRound
}

// takeRunnable waits for a runnable worker, and returns the one that has waited longest. It returns nil once the pool is closed.
func (p *workerPool) takeRunnable(signal chan struct{}) *worker {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.runnable) == 0 && !p.isClosed {
		p.idle = append(p.idle, signal)
		p.busyCount--
		p.mutex.Unlock()
		<-signal
		p.mutex.Lock()
	}
	if p.isClosed {
		return nil
	}
	w := p.runnable[0]
	p.runnable = slices.Delete(p.runnable, 0, 1)
	p.runningCount++
	return w
}

func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, signal := range p.idle {
		close(signal)
	}
	p.idle, p.isClosed = nil, true
}

package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/wakeup"
)

// Work is counted in units of one task or envelope, which take about 5 microseconds each.
const (
	// goroutineCost is the pending cost from which waking another thread is cheaper than waiting.
	goroutineCost = 32
	// bytesPerCost is the size of envelopes that adds one unit.
	bytesPerCost = 16 << 10
)

// maxPoolDelay is how long a runnable worker, or the outbox, waits for another worker's turn.
const maxPoolDelay = 2 * time.Millisecond

// workerPool runs the workers on as few goroutines as their pending work needs. One sync or one
// packet usually brings a few tasks for each worker. A thread for each would cost more than those
// tasks, and so would a packet for each worker's output. A cost is only an estimate: one task may
// read the disk or apply thousands of entries. delayTimer bounds what that adds to other workers.
type workerPool struct {
	// pendingCost is the work that is queued or running.
	pendingCost      atomic.Int64
	unstoppedWorkers sync.WaitGroup
	// flushOutbox passes on the output of the finished turns.
	flushOutbox func()
	workerCount int

	mutex    sync.Mutex
	runnable []*worker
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
func (p *workerPool) start(node *lifecycle, workers workerList, flushOutbox func()) {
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
			p.handleTimeout()
			p.flushOutbox()
		}
	}
}

// runTurns is one goroutine of the pool.
func (p *workerPool) runTurns() {
	signal := make(chan struct{}, 1)
	p.addGoroutine()
	for w := p.takeRunnable(signal); w != nil; w = p.takeRunnable(signal) {
		p.pendingCost.Add(-w.runTurn())
		w.reschedule()
		if p.endTurn() {
			p.flushOutbox()
		}
	}
}

// endTurn reports whether the turn ends a round: no other turn is running or due, or the round has as many turns as there are workers.
func (p *workerPool) endTurn() (endsRound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningCount--
	if p.roundTurnCount++; p.runningCount+len(p.runnable) > 0 && p.roundTurnCount < p.workerCount {
		p.startTimerLocked()
		return false
	}
	p.roundTurnCount = 0
	return true
}

func (p *workerPool) addGoroutine() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.busyCount++
}

func (p *workerPool) addRunnable(w *worker, cost int64) {
	p.pendingCost.Add(cost)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runnable = append(p.runnable, w)
	p.wakeLocked()
}

// addCost adds work for a worker that is runnable or running.
func (p *workerPool) addCost(cost int64) {
	if total := p.pendingCost.Add(cost); total/goroutineCost > (total-cost)/goroutineCost {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.wakeLocked()
	}
}

// wakeLocked adds a goroutine for the runnable workers: at once if pendingCost is at least goroutineCost per busy goroutine,
// otherwise by delayTimer.
func (p *workerPool) wakeLocked() {
	switch {
	case len(p.runnable) == 0:
	case p.pendingCost.Load() >= p.busyCount*goroutineCost:
		p.signalIdleLocked()
	default:
		p.startTimerLocked()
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
func (p *workerPool) handleTimeout() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isTimerRunning = false
	if len(p.runnable) > 0 {
		p.signalIdleLocked()
		p.startTimerLocked()
	}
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

package node

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/wakeup"
)

// Work is counted in units of one task or envelope, which take about 5 microseconds each.
const (
	// goroutineCost is the work that pays for waking another thread.
	goroutineCost = 32
	// bytesPerCost is the size of envelopes that adds one unit.
	bytesPerCost = 16 << 10
)

// workerPool runs the workers on as few goroutines as their pending work needs. One sync or one
// packet usually brings a few tasks for each worker. A thread for each would cost more than those
// tasks, and so would a packet for each worker's output. Every tick has a goroutine of its own, so a
// blocked worker delays the others until goroutineCost is pending, or for one tick at most.
type workerPool struct {
	// pendingCost is the work that is queued or running.
	pendingCost      atomic.Int64
	unstoppedWorkers sync.WaitGroup

	mutex    sync.Mutex
	runnable []*worker
	// busyCount counts the goroutines that are not in idle.
	busyCount int64
	// idle holds the signal of each waiting goroutine. The last one has the warmest stack.
	idle     []chan struct{}
	isClosed bool
}

// runWorkers ticks the workers until the node stops, and returns when all have stopped.
func (n *Node) runWorkers() {
	var goroutines sync.WaitGroup
	for range n.workers {
		goroutines.Go(n.runTurns)
	}
	for isRunning := true; isRunning; {
		isRunning = wakeup.Sleep(n.ctx, wakeup.GetDelay(n.storeID, replica.TickInterval))
		for _, w := range n.workers {
			w.postTick() // After the node has stopped, any turn stops the worker.
		}
	}
	n.pool.unstoppedWorkers.Wait()
	n.pool.close()
	goroutines.Wait()
}

// runTurns is one goroutine of the pool. It flushes the outbox before it waits, and
// whenever the pending work could delay the frames by more than goroutineCost.
func (n *Node) runTurns() {
	signal := make(chan struct{}, 1)
	n.pool.addGoroutine()
	for n.pool.waitForRunnable(signal) {
		var unflushedCost int64
		for w := n.pool.takeRunnable(); w != nil; w = n.pool.takeRunnable() {
			cost := w.runTurn()
			pendingCost := n.pool.pendingCost.Add(-cost)
			w.reschedule()
			if unflushedCost += cost; unflushedCost+pendingCost >= goroutineCost {
				n.outbox.flush(n.transport)
				unflushedCost = 0
			}
		}
		n.outbox.flush(n.transport)
	}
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

func (p *workerPool) wakeLocked() {
	if last := len(p.idle) - 1; last >= 0 && len(p.runnable) > 0 && p.pendingCost.Load() >= p.busyCount*goroutineCost {
		p.idle[last] <- struct{}{}
		p.idle = p.idle[:last]
		p.busyCount++
	}
}

// takeRunnable returns the worker that has waited longest, or nil.
func (p *workerPool) takeRunnable() *worker {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.runnable) == 0 {
		return nil
	}
	w := p.runnable[0]
	p.runnable = slices.Delete(p.runnable, 0, 1)
	return w
}

// waitForRunnable returns false once the pool is closed.
func (p *workerPool) waitForRunnable(signal chan struct{}) (isOpen bool) {
	p.mutex.Lock()
	if isOpen = !p.isClosed; !isOpen || len(p.runnable) > 0 {
		p.mutex.Unlock()
		return isOpen
	}
	p.idle = append(p.idle, signal)
	p.busyCount--
	p.mutex.Unlock()
	_, isOpen = <-signal
	return isOpen
}

func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, signal := range p.idle {
		close(signal)
	}
	p.idle, p.isClosed = nil, true
}

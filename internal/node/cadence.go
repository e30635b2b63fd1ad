package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Waking a thread, sending a packet and syncing the WAL each cost more than the few
// messages that a prompt worker finds in its inbox. A node with many appends in flight
// therefore runs its workers in rounds: they start a turn together, and the last one to
// finish passes on the output of all. So a round has one packet for each peer, one batch
// for the writer, one message for each client and one entry for each group.
//
// The period follows the number of pending appends and not their rate, because a
// few clients that wait for each response would only be slowed down by it.

const (
	// unpacedAppendCount is the number of pending appends up to which no worker waits.
	unpacedAppendCount = 32
	// periodPerAppend is what each further one adds to the period.
	periodPerAppend = 12 * time.Microsecond
	maxRoundPeriod  = 2 * time.Millisecond
)

// cadence assigns the turns of a node's workers to rounds. The zero value is ready.
type cadence struct {
	// pendingCount is the number of appends that the workers have taken and not answered.
	pendingCount atomic.Int64

	mutex  sync.Mutex
	latest *round
}

// round is a set of turns that start at the same time.
type round struct {
	startTime time.Time
	// workerCount is the number of workers that have joined and not left.
	workerCount atomic.Int32
}

func (c *cadence) getPeriod() time.Duration {
	return min(time.Duration(c.pendingCount.Load()-unpacedAppendCount)*periodPerAppend, maxRoundPeriod)
}

// joinRound returns the next round, or nil if the worker should start at once. A
// worker whose previous turn took a whole period has no time to spare for waiting.
func (c *cadence) joinRound(now time.Time, previousTurnDuration time.Duration) *round {
	period := c.getPeriod()
	if previousTurnDuration >= period {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest == nil || !c.latest.startTime.After(now) {
		startTime := now.Add(period / 2)
		if c.latest != nil && c.latest.startTime.Add(period).After(now) {
			startTime = c.latest.startTime.Add(period)
		}
		c.latest = &round{startTime: startTime}
	}
	c.latest.workerCount.Add(1)
	return c.latest
}

// leave reports whether the caller was the round's last worker.
func (r *round) leave() bool { return r.workerCount.Add(-1) == 0 }

// waitForRound answers queries until the round starts. A subscription
// reads its groups one after the other, so each must not cost it a period.
func (w *worker) waitForRound(r *round, timer *time.Timer) {
	timer.Reset(time.Until(r.startTime))
	for {
		w.runQueries()
		select {
		case <-w.wake:
		case <-timer.C:
			return
		}
	}
}

func (w *worker) runQueries() {
	queries := w.tasks[:0]
	w.mutex.Lock()
	w.inbox = slices.DeleteFunc(w.inbox, func(t task) bool {
		if t.isQuery {
			queries = append(queries, t)
		}
		return t.isQuery
	})
	w.mutex.Unlock()
	if len(queries) == 0 {
		return
	}
	w.turnMutex.Lock()
	defer w.turnMutex.Unlock()
	for _, query := range queries {
		query.run(w.set)
	}
	w.set.Process()
	clear(queries)
}

// flushWorkers passes on the output of every worker that is not in a turn. The others do
// that after their turn, so a worker that is stuck delays the rest only until the next round.
func (n *Node) flushWorkers() {
	idle := make([]*worker, 0, maxWorkerCount)
	for _, w := range n.workers {
		if w.turnMutex.TryLock() {
			idle = append(idle, w)
		}
	}
	flushOutput(idle...)
	for _, w := range idle {
		w.turnMutex.Unlock()
	}
}

// flushOutput passes on one kind of output after the other, so that the goroutine
// which receives a kind finds all of it when it wakes. The caller holds each turnMutex.
func flushOutput(workers ...*worker) {
	for _, w := range workers {
		w.submitWrites()
	}
	for _, w := range workers {
		for storeID, frame := range w.frames {
			w.flushFrame(storeID, frame)
		}
	}
	for _, w := range workers {
		w.deliverResponses()
	}
}

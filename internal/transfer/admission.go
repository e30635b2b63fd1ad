package transfer

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// admission limits the transfers that move data at once. A transfer costs the
// bytes that it can have in flight. Running a few to completion, oldest first,
// has the throughput of running all at once, with half their mean latency and a
// fraction of their memory. Payloads smaller than a window have their own lane,
// so they never wait for a large one.
type admission struct {
	mu           sync.Mutex
	lastSequence uint64
	small, large lane
}

type lane struct {
	freeBytes int64
	// waiters is ordered by sequence.
	waiters []*ticket
}

// ticket is one transfer's position in an admission. It keeps that position if it is released and acquired again.
type ticket struct {
	admission *admission
	lane      *lane
	sequence  uint64
	costBytes int64
	granted   chan struct{}
	// isHeld is used only by the ticket's owner.
	isHeld bool
}

// minCostBytes limits the number of tiny payloads, each of which also takes connections and a file.
const minCostBytes = 256 << 10

func newAdmission(windowCount int64) *admission {
	return &admission{small: lane{freeBytes: windowCount * windowBytes}, large: lane{freeBytes: windowCount * windowBytes}}
}

// newTicket returns a ticket that is not held. sizeBytes is -1 if it is unknown.
func (a *admission) newTicket(sizeBytes int64) *ticket {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastSequence++
	t := &ticket{admission: a, lane: &a.large, sequence: a.lastSequence, costBytes: windowBytes, granted: make(chan struct{}, 1)}
	if sizeBytes >= 0 && sizeBytes < windowBytes {
		t.lane, t.costBytes = &a.small, max(sizeBytes, minCostBytes)
	}
	return t
}

// acquire waits until the ticket is held.
func (t *ticket) acquire(ctx context.Context) error {
	if t.isHeld {
		return nil
	}
	t.admission.mu.Lock()
	index, _ := slices.BinarySearchFunc(t.lane.waiters, t, compareTickets)
	t.lane.waiters = slices.Insert(t.lane.waiters, index, t)
	t.lane.grantWaiters()
	t.admission.mu.Unlock()

	select {
	case <-t.granted:
		t.isHeld = true
		return nil
	case <-ctx.Done():
	}
	t.admission.mu.Lock()
	defer t.admission.mu.Unlock()
	if index, isWaiting := slices.BinarySearchFunc(t.lane.waiters, t, compareTickets); isWaiting {
		t.lane.waiters = slices.Delete(t.lane.waiters, index, index+1)
	} else {
		<-t.granted
		t.lane.freeBytes += t.costBytes
	}
	t.lane.grantWaiters()
	return context.Cause(ctx)
}

// release does nothing if the ticket is not held.
func (t *ticket) release() {
	if !t.isHeld {
		return
	}
	t.isHeld = false
	t.admission.mu.Lock()
	defer t.admission.mu.Unlock()
	t.lane.freeBytes += t.costBytes
	t.lane.grantWaiters()
}

func compareTickets(a, b *ticket) int { return cmp.Compare(a.sequence, b.sequence) }

func (l *lane) grantWaiters() {
	for len(l.waiters) > 0 && l.waiters[0].costBytes <= l.freeBytes {
		l.freeBytes -= l.waiters[0].costBytes
		l.waiters[0].granted <- struct{}{}
		l.waiters[0], l.waiters = nil, l.waiters[1:]
	}
}

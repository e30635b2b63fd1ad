package replica

// No call of a Set visits more than scanPageCount replicas, so the delay of a write does not
// grow with their number. Ticks and store events continue in later turns, and listings in later calls.

import "slices"

// scanPageCount replicas take about a millisecond.
const scanPageCount = 256

// scan visits the replicas that list returns when the scan starts.
type scan struct {
	list  func() []*replica
	visit func(*replica)
	// finish may be nil.
	finish func()
}

// scanQueue runs scans in order.
type scanQueue struct {
	scans []scan
	// remaining belongs to scans[0], if isStarted.
	remaining []*replica
	isStarted bool
	// visitCount is the number of visits in this turn.
	visitCount int
}

// add runs as much of the scans as the turn has room for.
func (q *scanQueue) add(scans ...scan) {
	q.scans = append(q.scans, scans...)
	q.resume()
}

func (q *scanQueue) resume() {
	for len(q.scans) > 0 && q.visitCount < scanPageCount {
		current := q.scans[0]
		if !q.isStarted {
			q.remaining, q.isStarted = current.list(), true
		}
		for ; len(q.remaining) > 0 && q.visitCount < scanPageCount; q.visitCount++ {
			if q.visitCount%PrefetchCount == 0 {
				prefetchReplicas(q.remaining[:min(len(q.remaining), PrefetchCount)])
			}
			r := q.remaining[0]
			q.remaining = q.remaining[1:]
			current.visit(r)
		}
		if len(q.remaining) > 0 {
			return
		}
		q.scans, q.remaining, q.isStarted = slices.Delete(q.scans, 0, 1), nil, false
		if current.finish != nil {
			current.finish()
		}
	}
}

// HasPendingScan reports whether a tick or a store event is unfinished. The caller must then start another turn, even without input.
func (s *Set) HasPendingScan() bool { return len(s.scans.scans) > 0 }

func (s *Set) listReplicas() []*replica { return slices.Clone(s.ordered) }

// findCurrent returns the group's replica, which may have replaced r since r was listed, or nil.
func (r *replica) findCurrent() *replica {
	if r.isClosed {
		return r.set.replicas[r.log.GroupID()]
	}
	return r
}

// Listing collects items of one Set in pages. It visits each group at most once, and
// every replica that exists from its first page to its last. The zero value is ready.
type Listing[T any] struct {
	Items     []T
	remaining []*replica
	isStarted bool
}

// addPage continues the listing, and reports whether it is complete.
func (l *Listing[T]) addPage(s *Set, describe func(*replica) (item T, isIncluded bool)) (isComplete bool) {
	if !l.isStarted {
		l.remaining, l.isStarted = s.listReplicas(), true
	}
	count := min(len(l.remaining), scanPageCount)
	for _, r := range l.remaining[:count] {
		if r = r.findCurrent(); r == nil {
			continue
		}
		if item, isIncluded := describe(r); isIncluded {
			l.Items = append(l.Items, item)
		}
	}
	l.remaining = l.remaining[count:]
	return len(l.remaining) == 0
}

package control

import "time"

// reconcileQueue holds the groups to reconcile: ready ones in the next Plan, and delayed ones after RetryInterval.
type reconcileQueue struct {
	ready, delayed []*group
	nextRetry      time.Time
}

func (q *reconcileQueue) enqueue(g *group) {
	if !g.queued {
		g.queued = true
		q.ready = append(q.ready, g)
	}
}

func (q *reconcileQueue) delay(g *group) {
	if !g.delayed {
		g.delayed = true
		q.delayed = append(q.delayed, g)
	}
}

// awaitCopy delays g until s has room for another learner.
func (*reconcileQueue) awaitCopy(g *group, s *store) {
	if !g.awaitsCopy {
		g.awaitsCopy, s.copyQueue = true, append(s.copyQueue, g)
	}
}

// takeReady empties the ready list, to which it first adds the delayed and waiting groups that are due. The caller clears group.queued.
func (q *reconcileQueue) takeReady(now time.Time, stores map[uint64]*store) (ready []*group) {
	if !now.Before(q.nextRetry) {
		q.nextRetry = now.Add(RetryInterval)
		for _, g := range q.delayed {
			g.delayed = false
			q.enqueue(g)
		}
		q.delayed = nil
		for _, s := range stores {
			count := min(len(s.copyQueue), maxCopyCount-s.copyCount, maxCopyStartCount)
			for _, g := range s.copyQueue[:count] {
				g.awaitsCopy = false
				q.enqueue(g)
			}
			s.copyQueue = s.copyQueue[count:]
		}
	}
	ready, q.ready = q.ready, nil
	return ready
}

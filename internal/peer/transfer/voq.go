package transfer

import (
	"context"
	"slices"
	"sync"

	"github.com/milvale/sidelog/internal/xt"
)

type voqWaiter struct {
	stores []uint64
	ch     chan struct{}
}

var (
	voqMu      sync.Mutex
	voqCounts  = map[uint64]int{}
	voqWaiters []*voqWaiter
)

func dispatchVOQ() {
	limit := int(xt.Get("voq", 1000))
	voqWaiters = slices.DeleteFunc(voqWaiters, func(w *voqWaiter) bool {
		if slices.ContainsFunc(w.stores, func(s uint64) bool { return voqCounts[s] >= limit }) {
			return false
		}
		for _, s := range w.stores {
			voqCounts[s]++
		}
		close(w.ch)
		return true
	})
}

func (s *Service) acquireVOQ(ctx context.Context, stores []uint64) func() {
	defer xt.In("l_voq")()
	w := &voqWaiter{stores, make(chan struct{})}
	voqMu.Lock()
	voqWaiters = append(voqWaiters, w)
	dispatchVOQ()
	voqMu.Unlock()
	<-w.ch
	return sync.OnceFunc(func() {
		voqMu.Lock()
		defer voqMu.Unlock()
		for _, s := range stores {
			voqCounts[s]--
		}
		dispatchVOQ()
	})
}

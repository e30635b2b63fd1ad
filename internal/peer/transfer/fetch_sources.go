package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// A source can stall without reporting it, for example in its reads. A fetch that
// has another source leaves it early, and later fetches do not repeat that wait.

const (
	// sourceTimeout replaces peerTimeout while a fetch has another source to try.
	sourceTimeout = 2 * time.Second
	// sourceAvoidanceTime is how long fetches prefer other sources after a timeout.
	sourceAvoidanceTime = 30 * time.Second
)

func getSourceTimeout(hasFallback bool) time.Duration {
	if hasFallback {
		return sourceTimeout
	}
	return peerTimeout
}

// sourceTimeouts maps a store ID to the time.Time at which its last fetch timed out.
type sourceTimeouts struct{ times sync.Map }

func (t *sourceTimeouts) recordResult(store uint64, err error) {
	if err == nil {
		t.times.Delete(store)
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		t.times.Store(store, time.Now())
	}
}

// getAvoidanceTime returns how much longer fetches avoid store, or 0.
func (t *sourceTimeouts) getAvoidanceTime(store uint64) time.Duration {
	timeoutTime, exists := t.times.Load(store)
	if !exists {
		return 0
	}
	return max(0, sourceAvoidanceTime-time.Since(timeoutTime.(time.Time)))
}

// checkSource returns the reason to prefer any other source to store, if there is one.
func (s *Service) checkSource(store uint64) error {
	if s.sourceTimeouts.getAvoidanceTime(store) > 0 {
		return fmt.Errorf("a fetch from %s timed out in the last %v", s.getNodeName(store), sourceAvoidanceTime)
	}
	return s.checkFollower(store, false)
}

// orderSourcesByLoad puts first the sources that serve the fewest of this node's fetches, so that a rebuild uses all of them.
func (s *Service) orderSourcesByLoad(sources []uint64) []uint64 {
	fetchCounts := make(map[uint64]int64, len(sources))
	for _, store := range sources {
		fetchCounts[store] = s.followers.get(store).fetchCount.Load()
	}
	return slices.SortedStableFunc(slices.Values(sources), func(a, b uint64) int { return cmp.Compare(fetchCounts[a], fetchCounts[b]) })
}

// orderSources returns the healthy sources, then the slow ones, then those that
// timed out, least recently first, then the unreachable or stalled ones.
func (s *Service) orderSources(sources []uint64) []uint64 {
	ordered := slices.DeleteFunc(slices.Clone(sources), func(store uint64) bool { return store == s.transport.StoreID() })
	penalties := make(map[uint64]time.Duration, len(ordered))
	for _, store := range ordered {
		if penalties[store] = s.sourceTimeouts.getAvoidanceTime(store); s.checkFollower(store, false) != nil {
			penalties[store] = 2 * sourceAvoidanceTime
		} else if s.checkFollowerSpeed(store) != nil {
			penalties[store]++
		}
	}
	slices.SortStableFunc(ordered, func(a, b uint64) int { return cmp.Compare(penalties[a], penalties[b]) })
	return ordered
}

package node

import (
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/peer/transport"
)

// clockMonitor compares this node's clock with its peers'.
type clockMonitor struct {
	*lifecycle
	wall      *clock.Wall
	transport *transport.Transport

	ownClock atomic.Pointer[clock.Observation]
	// isSkewed is the result of the last checkSkew.
	isSkewed bool
}

// observeOwnClock reads this node's clock as it does a peer's, so that the same rules apply to its jumps.
func (m *clockMonitor) observeOwnClock() {
	now := time.Now()
	value := m.wall.ReadAt(now)
	m.ownClock.Store(m.ownClock.Load().Update(clock.Reading{Value: value, Start: now, End: now, OwnValue: value}))
}

// checkSkew observes this node's clock, and logs when it leaves or rejoins its peers'.
func (m *clockMonitor) checkSkew() error {
	m.observeOwnClock()
	skew := m.computeSkew()
	if isSkewed := skew.Abs() > api.MaxClockSkew; isSkewed != m.isSkewed {
		m.logger.Warn("clock state changed", "skewed", isSkewed, "ahead_of_peers", skew.Round(time.Millisecond))
		m.isSkewed = isSkewed
	}
	return nil
}

func (m *clockMonitor) computeSkew() time.Duration {
	return clock.ComputeSkew(time.Now(), m.ownClock.Load(), m.transport.ListClocks())
}

func (h workerHost) GetClock(storeID uint64) *clock.Observation {
	if storeID == h.node.storeID {
		return h.node.clocks.ownClock.Load()
	}
	return h.node.transport.GetPeerClock(storeID)
}

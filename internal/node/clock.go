package node

import (
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/replica"
)

// observeOwnClock reads this node's clock as it does a peer's, so that the same rules apply to its jumps.
func (n *Node) observeOwnClock() {
	now := time.Now()
	value := n.config.Clock.ReadAt(now)
	n.ownClock.Store(n.ownClock.Load().Update(clock.Reading{Value: value, Start: now, End: now, OwnValue: value}))
}

// newClockCheck returns a step that observes this node's clock, and logs when it leaves or rejoins its peers'.
func (n *Node) newClockCheck() func() error {
	wasSkewed := false
	return func() error {
		n.observeOwnClock()
		skew := n.computeClockSkew()
		if isSkewed := skew.Abs() > api.MaxClockSkew; isSkewed != wasSkewed {
			n.config.Logger.Warn("clock state changed", "skewed", isSkewed, "ahead_of_peers", skew.Round(time.Millisecond))
			wasSkewed = isSkewed
		}
		return nil
	}
}

func (n *Node) computeClockSkew() time.Duration {
	return clock.ComputeSkew(time.Now(), n.ownClock.Load(), n.transport.ListClocks())
}

func (h workerHost) GetClock(storeID uint64) *clock.Observation {
	if storeID == h.node.storeID {
		return h.node.ownClock.Load()
	}
	return h.node.transport.GetPeerClock(storeID)
}

// getKeyExpiryTime returns the Unix time in milliseconds against which the ages of the
// group's keys are measured. It is 0 while no majority of the voters' clocks is known (I9).
func (n *Node) getKeyExpiryTime(view *replica.View) int64 {
	return min(view.Now.EarliestUnixMs, view.TimeUnixMs)
}

package node

import (
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/peer/degradation"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/sidestore"
)

// overdueFetchDuration is the age of a payload fetch from which the node counts as catching up.
const overdueFetchDuration = 10 * time.Second

// degradationMonitor feeds the node's own state to the detector, and acts on the result.
type degradationMonitor struct {
	degradation.Detector
	overdueFetchCount atomic.Int64
}

func (m *degradationMonitor) startTasks(n *Node) {
	n.runPeriodically(degradation.Interval, func() error {
		m.checkNode(n)
		return nil
	})
	n.runPeriodically(degradation.LoadInterval, func() error {
		costBytes := n.sumReplicas().LeaderCostBytes
		m.RecordLeaderCost(time.Now(), costBytes)
		return nil
	})
}

func (m *degradationMonitor) checkNode(n *Node) {
	local := degradation.LocalState{
		CommitCount: n.store.GetStamp().SyncCount, LastCommitLatency: n.writer.GetLastCommitLatency(),
		RunningCommitLatency: n.writer.GetStallDuration(), IsCatchingUp: m.overdueFetchCount.Load() > 0,
	}
	if level := n.files.GetSpaceLevel(); level >= sidestore.SpaceImportsRefused {
		local.PayloadFailure = "no disk space for payloads (" + level.String() + ")"
	} else if n.payloadsFail.Load() {
		local.PayloadFailure = "writes of side files fail or stall"
	}
	wasDegraded := m.GetStatus().IsDegraded()
	switch status := m.UpdateStatus(time.Now(), local); {
	case status.IsDegraded() == wasDegraded:
		return
	case wasDegraded:
		n.config.Logger.Info("node is no longer degraded")
	default:
		n.config.Logger.Warn("node is degraded", "reason", status.Reason)
	}
	n.reportStoreEvent(n.storeID, replica.StoreChanged)
}

// trackFetch counts a payload fetch as overdue from overdueFetchDuration on, until finish is called.
func (m *degradationMonitor) trackFetch() (finish func()) {
	timer := time.AfterFunc(overdueFetchDuration, func() { m.overdueFetchCount.Add(1) })
	return func() {
		if !timer.Stop() {
			m.overdueFetchCount.Add(-1)
		}
	}
}

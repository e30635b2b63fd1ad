package node

import (
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/health/degradation"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// overdueFetchDuration is the age of a payload fetch from which the node counts as catching up.
	overdueFetchDuration = 10 * time.Second
	// The disk's bound can fall once bulk traffic adds the latency target divided by minDiskDelayDivisor.
	minDiskDelayDivisor = 8
)

// degradationMonitor feeds the node's own state to the detector, and acts on the result.
type degradationMonitor struct {
	*degradation.Detector
	overdueFetchCount atomic.Int64
}

func (m *degradationMonitor) startTasks(n *Node) {
	n.background.Go(func() {
		for wakeup.SleepUnlessNotified(n.ctx, wakeup.GetDelay(n.storeID, degradation.Interval), m.UpdateDue()) {
			m.checkNode(n)
		}
	})
	n.background.Go(func() { m.MeasurePauses(n.ctx) })
	n.runPeriodically("measurement of the leader load", degradation.LoadInterval, func() error {
		costBytes := n.workers.sumReplicas(n.ctx).LeaderCostBytes
		m.RecordLeaderCost(time.Now(), costBytes)
		return nil
	})
}

func (m *degradationMonitor) checkNode(n *Node) {
	diskStats := n.files.GetQueue().GetStats()
	local := degradation.LocalState{
		CommitCount: n.store.GetSyncPosition().SyncCount, LastCommitLatency: n.writer.GetLastCommitLatency(),
		RunningCommitLatency: n.writer.GetStallDuration(), IsCatchingUp: m.overdueFetchCount.Load() > 0,
		BulkRate: n.transport.GetBulkRate(), IsLinkSaturated: n.transport.IsSaturated(),
		DiskLimitedTime: diskStats.LimitedTime, IsDiskDelayed: diskStats.AddedDelay >= diskStats.Target/minDiskDelayDivisor,
		Uploads: map[uint64]degradation.FollowerUploads{},
	}
	for _, storeID := range n.listPeers() {
		local.Uploads[storeID] = degradation.FollowerUploads{IsSlow: n.transfer.IsFollowerSlow(storeID), TimelyTime: n.transfer.GetTimelySyncTime(storeID)}
	}
	switch level := n.files.GetSpaceLevel(); {
	case level >= disk.SpaceImportsRefused:
		local.Failure = degradation.CauseFull.FormatReason("no disk space for payloads (%s)", level)
	case n.isStalled.Load():
		local.Failure = degradation.CauseDisk.FormatReason("a commit has taken more than %v", stallThreshold)
	case n.payloadsFail.Load():
		local.Failure = degradation.CauseWrites.FormatReason("writes of side files fail or stall")
	case n.files.IsOverQuota():
		local.Failure = degradation.CauseWrites.FormatReason("side files get no space although the disk has free space")
	case n.entryRepairer.hasReadBackFailure():
		local.Failure = degradation.CauseWrites.FormatReason("repaired entries cannot be read back")
	case isReadStalled(n.files):
		local.Failure = degradation.CauseDisk.FormatReason("a read has taken more than %v", progressTimeout)
	case n.transfer.CannotForward():
		local.Failure = degradation.CauseLink.FormatReason("payloads do not reach the followers, although pings do")
	case n.config.IsLogStalled != nil && n.config.IsLogStalled():
		local.Failure = degradation.CauseWrites.FormatReason("the reader of the node's log is stalled, so audited requests are refused")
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
	n.workers.reportStoreEvent(n.storeID, replica.StoreChanged)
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

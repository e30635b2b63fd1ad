package node

import (
	"time"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/wakeup"
)

// stallThreshold is how long a sync may take before the node gives up its leaderships.
const stallThreshold = 2 * time.Second

func (n *Node) startMaintenance() {
	n.runPeriodically(replica.TickInterval, n.newHealthCheck())
	n.degradation.startTasks(n)
	n.runPeriodically(2*replica.TickInterval, n.newClockCheck())
	n.runPeriodically(time.Second, n.updatePeers)
	n.runPeriodically(time.Second, func() error { return n.files.ProbeWrites(n.ctx) })
	n.runPeriodically(logstore.CompactorInterval, n.newCompactor())
	n.runPeriodically(retentionInterval, newRetentionEnforcer(n).enforceRetention)
	n.runPeriodically(time.Minute, n.newKeyPruner())
	n.runPeriodically(scrubInterval, n.newScrubber())
	n.runPeriodically(mainStoreScrubInterval, n.scrubMainStore)
	n.runPeriodically(time.Second, n.scrubDamagedSegments)
	n.background.Go(func() { n.runRepairs(n.damageSignal, repairInterval, n.repairFiles) })
	n.background.Go(func() { n.runRepairs(n.damagedEntries.signal, minRepairDelay, n.repairEntries) })
	n.background.Go(n.buildKeyIndex)
}

// runPeriodically calls step at most once in each interval, until the node stops.
func (n *Node) runPeriodically(interval time.Duration, step func() error) {
	n.background.Go(func() {
		for wakeup.Sleep(n.ctx, wakeup.GetDelay(n.storeID, interval)) {
			if err := step(); err != nil && n.ctx.Err() == nil {
				n.config.Logger.Warn("background task failed", "error", err)
			}
		}
	})
}

// newHealthCheck returns a step that wakes the leaders when this store's leader priority changes.
// Raft's heartbeats never touch the disk, so a stalled leader would otherwise stay leader.
func (n *Node) newHealthCheck() func() error {
	previousLevel := n.files.GetSpaceLevel()
	return func() error {
		isStalled, level := n.writer.GetStallDuration() > stallThreshold, n.files.GetSpaceLevel()
		payloadsFail := !n.files.CanStorePayloads(stallThreshold)
		wasStalled, payloadsFailed := n.isStalled.Swap(isStalled), n.payloadsFail.Swap(payloadsFail)
		if wasStalled != isStalled || payloadsFailed != payloadsFail || level != previousLevel {
			n.config.Logger.Warn("disk state changed", "stalled", isStalled, "payloads_fail", payloadsFail, "space", level.String())
			n.reportStoreEvent(n.storeID, replica.StoreChanged)
		}
		previousLevel = level
		return nil
	}
}

// updatePeers stops monitoring former peers.
func (n *Node) updatePeers() error {
	n.transport.SetPeers(n.listPeers())
	return nil
}

// newCompactor returns a step that frees the space of truncated inline records and of deleted rows.
func (n *Node) newCompactor() func() error {
	compactor := logstore.NewCompactor(n.store, int64(n.sumReplicas().InlineBytes))
	return func() error { return compactor.CompactIfDue(n.ctx, int64(n.sumReplicas().InlineBytes)) }
}

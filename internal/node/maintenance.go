package node

import (
	"time"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// stallThreshold is how long a sync may take before the node gives up its leaderships.
const stallThreshold = 2 * time.Second

func (n *Node) startMaintenance() {
	n.runPeriodically("disk health check", replica.TickInterval, n.newHealthCheck())
	n.degradation.startTasks(n)
	n.runPeriodically("clock check", 2*replica.TickInterval, n.newClockCheck())
	n.runPeriodically("update of the peer list", time.Second, n.updatePeers)
	n.runPeriodically("probe of side file writes", time.Second, func() error { return n.files.ProbeWrites(n.ctx) })
	n.runPeriodically("compaction", logstore.CompactorInterval, n.newCompactor())
	n.runPeriodically("retention", retentionInterval, newRetentionEnforcer(n).enforceRetention)
	n.runPeriodically("pruning of idempotency keys", time.Minute, n.newKeyPruner())
	n.runPeriodically("scrub of the side files", scrubInterval, n.newScrubber())
	n.runPeriodically("scrub of the main store", mainStoreScrubInterval, n.scrubMainStore)
	n.runPeriodically("scrub of the damaged segments", time.Second, n.scrubDamagedSegments)
	n.background.Go(func() { runRepairs(n.ctx, n.damageSignal, repairInterval, n.repairFiles) })
	n.background.Go(func() { runRepairs(n.ctx, n.damagedEntries.signal, minRepairDelay, n.repairEntries) })
	n.background.Go(n.buildKeyIndex)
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
			n.workers.reportStoreEvent(n.storeID, replica.StoreChanged)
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
	compactor := logstore.NewCompactor(n.store, int64(n.workers.sumReplicas(n.ctx).InlineBytes))
	return func() error { return compactor.CompactIfDue(n.ctx, int64(n.workers.sumReplicas(n.ctx).InlineBytes)) }
}

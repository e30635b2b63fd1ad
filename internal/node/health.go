package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/wakeup"
)

// stallThreshold is how long a sync may take before the node transfers its leaderships.
const stallThreshold = 2 * time.Second

// healthMonitor holds the node's own conditions that lower its leader priority.
type healthMonitor struct {
	*lifecycle
	files   *sidestore.Store
	writer  *logstore.Writer
	workers workerList

	isDraining, isStopping, isStalled, payloadsFail atomic.Bool
	// spaceLevel is the level at the last checkDisk.
	spaceLevel disk.SpaceLevel
}

// checkDisk wakes the leaders when this store's leader priority changes.
// Raft's heartbeats never touch the disk, so a stalled leader would otherwise stay leader.
func (m *healthMonitor) checkDisk() error {
	isStalled, level := m.writer.GetStallDuration() > stallThreshold, m.getReportedSpaceLevel()
	m.files.GetReadMonitor().Poll()
	payloadsFail := !m.files.CanStorePayloads(stallThreshold)
	wasStalled, payloadsFailed := m.isStalled.Swap(isStalled), m.payloadsFail.Swap(payloadsFail)
	if wasStalled != isStalled || payloadsFailed != payloadsFail || level != m.spaceLevel {
		m.logger.Warn("disk state changed", "stalled", isStalled, "payloads_fail", payloadsFail, "space", level.String())
		m.workers.reportStoreEvent(m.storeID, replica.StoreChanged)
	}
	m.spaceLevel = level
	return nil
}

// getReportedSpaceLevel returns the level that sets the leader priority. A store over its quota counts as full for payloads.
func (m *healthMonitor) getReportedSpaceLevel() disk.SpaceLevel {
	level := m.files.GetSpaceLevel()
	if m.files.IsOverQuota() {
		return max(level, disk.SpaceImportsRefused)
	}
	return level
}

// GetSpace returns the store's space level, as in api.NodeStatus.
func (m *healthMonitor) GetSpace() string { return m.getReportedSpaceLevel().String() }

const drainPollInterval = 20 * time.Millisecond

// SetDraining makes the node hand over its leaderships, and take one only if no other store can.
func (m *healthMonitor) SetDraining(isDraining bool) {
	if m.isDraining.Swap(isDraining || m.isStopping.Load()) != isDraining {
		m.workers.reportStoreEvent(m.storeID, replica.StoreChanged)
	}
}

// Drain prepares a graceful stop. It returns when the node leads no group that another store could take.
func (m *healthMonitor) Drain(ctx context.Context) error {
	m.isStopping.Store(true)
	m.SetDraining(true)
	for {
		groupIDs, err := listPages(ctx, m.workers, (*replica.Set).TransferLeadershipPage)
		if err != nil || len(groupIDs) == 0 {
			return err
		}
		wakeup.Sleep(ctx, drainPollInterval)
	}
}

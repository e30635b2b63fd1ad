package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// This file connects the replicas of a store that may have lost writes to its peers and to the operator (I7).

const (
	confirmationCheckInterval = time.Second
	// confirmationLogInterval spaces the warnings about replicas that wait for other voters.
	confirmationLogInterval = 30 * time.Second
)

// confirmationMonitor is what a node knows about its own confirmation, and tells its peers for theirs.
type confirmationMonitor struct {
	// peers is nil unless the store may lack writes.
	peers *identity.Confirmations
	// maxGroupID is the max_group_id of the node's handshakes.
	maxGroupID atomic.Uint64
	// unconfirmed is the result of the last check, or nil.
	unconfirmed atomic.Pointer[replica.UnconfirmedReplicas]
}

// getPeerConfirmations returns a nil interface for a store that needs no confirmation.
func (m *confirmationMonitor) getPeerConfirmations() replica.PeerConfirmations {
	if m.peers == nil {
		return nil
	}
	return m.peers
}

// recordGroups must precede the first handshake.
func (m *confirmationMonitor) recordGroups(contents *logstore.Contents) {
	m.recordGroup(replica.MetaGroupID)
	for groupID := range contents.Tombstones {
		m.recordGroup(groupID)
	}
	for _, stored := range contents.Replicas {
		m.recordGroup(stored.Log.GroupID())
	}
}

// recordGroup must precede the first message of the group's replica.
func (m *confirmationMonitor) recordGroup(groupID uint64) {
	for former := m.maxGroupID.Load(); former < groupID && !m.maxGroupID.CompareAndSwap(former, groupID); {
		former = m.maxGroupID.Load()
	}
}

// getMaxGroupID returns 0 while a peer may not understand a log report.
func (n *Node) getMaxGroupID() uint64 {
	if n.GetRequiredVersion() < pb.ClusterVersion4 {
		return 0
	}
	return n.confirmation.maxGroupID.Load()
}

// describeUnconfirmed returns the number of replicas that have waited for seconds, and the addresses that they wait for.
func (n *Node) describeUnconfirmed() (replicaCount uint64, awaitedAddresses []string) {
	unconfirmed := n.confirmation.unconfirmed.Load()
	if unconfirmed == nil {
		return 0, nil
	}
	for _, storeID := range unconfirmed.AwaitedStoreIDs {
		awaitedAddresses = append(awaitedAddresses, n.GetAddress(storeID))
	}
	slices.Sort(awaitedAddresses)
	return unconfirmed.OverdueCount, slices.Compact(awaitedAddresses)
}

// newConfirmationChecker returns a step that saves the peers' handshakes, and logs which replicas wait.
func (n *Node) newConfirmationChecker() func() error {
	var warningTime time.Time
	isConfirmed := false
	return func() error {
		saveErr := n.confirmation.peers.Save(func(write *logstore.Write) error { return n.writer.Commit(n.ctx, write) })
		parts, err := queryAllWorkers(n.ctx, n.workers, (*replica.Set).DescribeUnconfirmed)
		if err != nil {
			return err
		}
		total := &replica.UnconfirmedReplicas{}
		for _, part := range parts {
			total.Count, total.OverdueCount = total.Count+part.Count, total.OverdueCount+part.OverdueCount
			total.AwaitedStoreIDs = append(total.AwaitedStoreIDs, part.AwaitedStoreIDs...)
		}
		n.confirmation.unconfirmed.Store(total)
		if replicaCount, addresses := n.describeUnconfirmed(); replicaCount > 0 && time.Since(warningTime) >= confirmationLogInterval {
			warningTime, isConfirmed = time.Now(), false
			n.config.Logger.Warn("replicas do not vote, because the data directory may be an old copy or disk image",
				"replicas", replicaCount, "awaited_nodes", addresses, "next_step", api.UnconfirmedReplicasStep)
		} else if total.Count == 0 && !isConfirmed {
			isConfirmed = true
			n.config.Logger.Info("every replica has caught up with the other voters of its group")
		}
		return saveErr
	}
}

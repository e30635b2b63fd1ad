package node

import (
	"context"
	"errors"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/identity"
)

// This file connects identity.CleanStop to the peers (I7).

const configurationSaveTimeout = 2 * time.Second

// getStopProof returns a nil interface for a start without the record of a clean stop.
func (m *confirmationMonitor) getStopProof() replica.StopProof {
	if m.cleanStop == nil {
		return nil
	}
	return m.cleanStop
}

// SetMaintenance tells the node whether a maintenance has reserved it.
func (n *Node) SetMaintenance(isReserved bool) { n.confirmation.isUnderMaintenance.Store(isReserved) }

// chooseWitnesses returns nil unless Drain has announced a stop that should leave a record. A record makes a plain restart depend on
// two witnesses, so a node without a zone leaves one only under maintenance. A record that is not revoked must
// stay, because the next one may have other witnesses. It must run while the peers are connected.
func (n *Node) chooseWitnesses() []identity.Witness {
	if n.transport == nil || !n.isStopping.Load() || (n.config.Zone == "" && !n.confirmation.isUnderMaintenance.Load()) ||
		n.GetClusterVersion() < pb.ClusterVersion5 || !n.directory.NeedsCleanStop() ||
		n.confirmation.cleanStop.AwaitsRevocation() || n.files.GetSpaceLevel() >= disk.SpaceExhausted {
		return nil
	}
	peersByZone, unreachableCount := map[string][]identity.Witness{}, 0
	for _, storeID := range n.listPeers() {
		// The nodes of one zone may reboot together, and be restored together.
		sessionBootID, zone := n.transport.DescribeSession(storeID)
		if zone != "" && zone == n.config.Zone {
			continue
		}
		// A peer that is only slow at this moment can still confirm.
		peersByZone[zone] = append(peersByZone[zone], identity.Witness{StoreID: storeID, BootID: n.store.GetLastSeenPeerPosition(storeID).BootID})
		if sessionBootID == 0 {
			unreachableCount++
		}
	}
	witnesses := identity.ChooseWitnesses(peersByZone, unreachableCount)
	if witnesses == nil {
		n.config.Logger.Warn("too few reachable peers outside the zone can witness this stop; after a reboot the replicas wait for all other voters", "unreachable_peers", unreachableCount)
	}
	return witnesses
}

// saveConfigurations lets the proof cover the groups that have moved. Those that it misses only wait as after a crash.
func (n *Node) saveConfigurations() {
	ctx, cancel := context.WithTimeout(n.ctx, configurationSaveTimeout)
	defer cancel()
	for _, w := range n.workers {
		_, _ = callWorker(ctx, w, func(set *replica.Set, done func(struct{}, *api.Error)) {
			set.SaveConfigurations(func() { done(struct{}{}, nil) })
		})
	}
}

// saveCleanStop runs once the transport and the writer are closed. A failure only costs the next start its proof.
func (n *Node) saveCleanStop(witnesses []identity.Witness) {
	if len(witnesses) == 0 || !errors.Is(context.Cause(n.ctx), errClosed) {
		return
	}
	if err := n.directory.SaveCleanStop(n.store, witnesses); err != nil {
		n.config.Logger.Warn("cannot record the clean stop; after a reboot the replicas wait for all other voters", "error", err)
	} else {
		n.config.Logger.Info("recorded the clean stop", "witnesses", len(witnesses))
	}
}

// probeAwaitedWitnesses keeps dialing the addresses of the witnesses that a revocation awaits, which may share no
// group with this store any more. If another store answers at one, the witness's recorded boot has ended.
func (n *Node) probeAwaitedWitnesses() {
	for _, witnessID := range n.confirmation.cleanStop.ListAwaitedStores() {
		witnessAddress := n.GetAddress(witnessID)
		for storeID, address := range n.ListAddresses() {
			if address != witnessAddress || storeID == n.storeID {
				continue
			}
			n.transport.AddPeer(storeID)
			if bootID, _ := n.transport.DescribeSession(storeID); bootID != 0 && storeID != witnessID {
				n.recordWitnessAnswer(witnessID, 0)
			}
		}
	}
}

// OmitWitnesses takes stores whose present boot has ended, so that they can confirm no image of the last stop.
func (n *Node) OmitWitnesses(storeIDs []uint64) {
	for _, storeID := range storeIDs {
		n.recordWitnessAnswer(storeID, 0)
	}
}

// recordWitnessAnswer takes the arguments of identity.CleanStop.RecordAnswer. It does not block.
func (n *Node) recordWitnessAnswer(storeID, bootID uint64) {
	stop := n.confirmation.cleanStop
	if !stop.RecordAnswer(storeID, bootID) {
		return
	}
	if stop.IsProved() {
		n.config.Logger.Info("the witnesses of the clean stop have confirmed that the data directory is current")
		return
	}
	n.writer.Submit(identity.NewCleanStopRemoval())
	// flushOutbox has dropped their frames until now.
	for _, peerID := range n.listPeers() {
		if bootID, _ := n.transport.DescribeSession(peerID); bootID != 0 {
			n.workers.reportStoreEvent(peerID, replica.StoreReconnected)
		}
	}
}

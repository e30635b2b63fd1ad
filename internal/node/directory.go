package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// This file keeps a store that may have gone backwards from taking part (I7).

const (
	// directoryCheckInterval bounds how long an idle node outlives its directory.
	directoryCheckInterval = time.Second
	// positionCheckTimeout is how long a starting node waits for peers that do not answer.
	positionCheckTimeout = time.Second
)

// bindMainStore checks the main store against the directory, before recovery deletes any file.
func (n *Node) bindMainStore() error {
	if n.directory.IsRecordCorrected() {
		n.config.Logger.Warn("corrected a flipped bit", "path", n.directory.Join(identity.RecordFileName))
	}
	isNewCopy, err := n.directory.BindMainStore(n.store)
	if err != nil {
		return err
	}
	if isNewCopy {
		n.config.Logger.Warn("the data directory was copied or restored; each group waits for its peers to confirm that it is current")
	}
	record := n.directory.GetRecord()
	n.storeID = record.StoreID
	if record.IsCopy {
		n.confirmingPeers = &sync.Map{}
		for _, storeID := range record.ConfirmedBy {
			n.confirmingPeers.Store(storeID, true)
		}
	}
	if len(record.FormerStoreIDs) > 0 {
		n.files.RetainOrphans()
	}
	return nil
}

// checkLastSeenPositions asks every known store, because a disk image that was rolled back looks like a restart.
func (n *Node) checkLastSeenPositions() {
	ctx, cancel := context.WithTimeout(n.ctx, positionCheckTimeout)
	defer cancel()
	n.transport.CheckLastSeenPositions(ctx, n.ListAddresses())
}

// isUnconfirmedBy reports whether the directory is a copy that the peer has not checked.
func (n *Node) isUnconfirmedBy(storeID uint64) bool {
	if n.confirmingPeers == nil {
		return false
	}
	_, hasConfirmed := n.confirmingPeers.Load(storeID)
	return !hasConfirmed
}

func (n *Node) startDirectoryTasks() {
	n.startCopyService()
	n.runPeriodically("save of the sync position", 2*replica.TickInterval, n.newPositionSaver())
	n.runPeriodically("check of the data directory", directoryCheckInterval, func() error {
		if err := n.directory.Check(); err != nil {
			n.fail(err)
		}
		return nil
	})
	if n.confirmingPeers != nil {
		n.runPeriodically("save of the peers' confirmations", time.Second, n.newConfirmationSaver())
	}
}

// newPositionSaver returns a step that persists the evidence of I7, and reports the main store's size.
func (n *Node) newPositionSaver() func() error {
	var saved logstore.SyncPosition
	stepCount := 0
	return func() error {
		if n.store.HasUnsavedPeerPositions() {
			if err := n.writer.Commit(n.ctx, &logstore.Write{}); err != nil {
				return err
			}
		}
		position := n.store.GetSyncPosition()
		if stepCount++; position != saved || stepCount%8 == 0 {
			n.files.SetMainStoreBytes(n.store.GetDiskUsageBytes())
		}
		saved = position
		return n.directory.SaveSyncPosition(position)
	}
}

// newConfirmationSaver returns a step that persists which peers have confirmed a copied
// directory, so that a later restart does not need them again.
func (n *Node) newConfirmationSaver() func() error {
	isServing := false
	return func() error {
		var storeIDs []uint64
		for storeID := range n.confirmingPeers.Range {
			storeIDs = append(storeIDs, storeID.(uint64))
		}
		if len(storeIDs) > len(n.directory.GetRecord().ConfirmedBy) {
			if err := n.directory.UpdateRecord(func(r *identity.Record) { r.ConfirmedBy = storeIDs }); err != nil {
				return fmt.Errorf("save the peers' confirmations of the store: %w", err)
			}
		}
		if isServing {
			return nil
		}
		confirmed, err := queryAllWorkers(n.ctx, n.workers, (*replica.Set).IsConfirmed)
		if isServing = err == nil && !slices.Contains(confirmed, false); isServing {
			n.config.Logger.Info("the peers of every group have confirmed that the store lacks no write")
		}
		return err
	}
}

package node

import (
	"context"
	"time"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// This file keeps a store that may have lost acknowledged writes out of its groups (I7).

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
	n.storeID, n.confirmations = record.StoreID, n.directory.LoadConfirmations()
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

func (n *Node) startDirectoryTasks() {
	if len(n.FormerStoreIDs()) > 0 {
		n.background.Go(n.closeSalvageOnStop)
	}
	n.runPeriodically("save of the sync position", 2*replica.TickInterval, n.newPositionSaver())
	n.runPeriodically("check of the data directory", directoryCheckInterval, func() error {
		if err := n.directory.Check(); err != nil {
			n.fail(err)
		}
		return nil
	})
	if n.confirmations != nil {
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

// newConfirmationSaver returns a step that saves the confirmations, and logs when every group has enough of them.
func (n *Node) newConfirmationSaver() func() error {
	isServing := false
	return func() error {
		if err := n.confirmations.Save(); err != nil || isServing {
			return err
		}
		unconfirmedIDs, err := listPages(n.ctx, n.workers, (*replica.Set).AddUnconfirmedPage)
		if isServing = err == nil && len(unconfirmedIDs) == 0; isServing {
			n.config.Logger.Info("the peers of every group have confirmed that the store lacks no write")
		}
		return err
	}
}

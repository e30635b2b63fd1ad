package node

import (
	"cmp"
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
	mountID := cmp.Or(n.config.MountID, n.directory.ReadMountID())
	if n.config.TrustsDisk {
		mountID = identity.TrustedMountID
	}
	outdatedCause, err := n.directory.BindMainStore(n.store, mountID)
	if err != nil {
		return err
	}
	if outdatedCause != "" {
		n.config.Logger.Warn("the data directory may be outdated; each replica compares its log with the other voters' before it votes", "cause", outdatedCause)
	}
	if err := n.directory.CheckStampDevice(); err != nil && !n.config.TrustsDisk {
		n.config.Logger.Warn("--stamp-dir may be restored together with the data, so after a reboot the replicas wait for all other voters", "cause", err)
	}
	record := n.directory.GetRecord()
	n.storeID = record.StoreID
	if len(record.FormerStoreIDs) > 0 {
		n.files.RetainOrphans()
	}
	if n.confirmation.cleanStop, err = n.directory.LoadCleanStop(n.store, outdatedCause); err != nil {
		return err
	}
	n.confirmation.peers, err = n.directory.LoadConfirmations(n.store)
	return err
}

// checkLastSeenPositions asks every known store, because a volume that was rolled back while it was mounted looks like a restart.
func (n *Node) checkLastSeenPositions() {
	ctx, cancel := context.WithTimeout(n.ctx, positionCheckTimeout)
	defer cancel()
	n.transport.CheckLastSeenPositions(ctx, n.ListAddresses())
}

func (n *Node) startDirectoryTasks() {
	if len(n.FormerStoreIDs()) > 0 {
		n.background.Go(n.CloseSalvageOnStop)
	}
	n.runPeriodically("save of the sync position", 2*replica.TickInterval, n.newPositionSaver())
	if path := n.directory.GetSideDirectory(); path != "" {
		n.logger.Info("side files are in the side directory", "path", path, "separate_device", n.directory.HasSeparateSideDevice())
		hasFailed := false // A failed volume is logged once, not at each tick.
		n.runPeriodically("rename of the side directory's owner file", replica.TickInterval, func() error {
			hadFailed, err := hasFailed, n.directory.SaveSidePosition(n.store.GetSyncPosition())
			if hasFailed = err != nil; hadFailed {
				return nil
			}
			return err
		})
	}
	n.runPeriodically("copy of the peers' addresses", 2*replica.TickInterval, n.newAddressCopier())
	n.runPeriodically("check of the data directory", directoryCheckInterval, func() error {
		if err := n.directory.Check(); err != nil {
			n.fail(err)
		}
		return nil
	})
	if n.confirmation.peers != nil || n.confirmation.cleanStop != nil {
		n.runPeriodically("check of the unconfirmed replicas", confirmationCheckInterval, n.newConfirmationChecker())
	}
}

// newPositionSaver returns a step that persists the evidence of I7, and reports the main store's size.
func (n *Node) newPositionSaver() func() error {
	var saved logstore.SyncPosition
	stepCount := 0
	return func() error {
		if err := n.store.OpenPeerPositionFile(n.ctx); err != nil {
			return err
		}
		if n.store.HasUnsavedPeerPositions() {
			if err := n.writer.SavePeerPositions(n.ctx); err != nil {
				return err
			}
		}
		position := n.store.GetSyncPosition()
		if stepCount++; position != saved || stepCount%8 == 0 {
			n.files.SetMainStoreBytes(n.store.GetDiskUsageBytes())
		}
		saved = position
		return n.directory.RefreshSyncPositionFile()
	}
}

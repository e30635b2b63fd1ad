package node

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/sidestore"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	repairInterval    = time.Second
	repairConcurrency = 4
	// scrubInterval separates two passes of the scrub. A file is first read in the second pass that finds it.
	scrubInterval       = 30 * time.Second
	scrubBytesPerSecond = 4 << 20
)

// runRepairs fetches a good copy of each damaged side file. The log is never cut at a bad entry.
func (n *Node) runRepairs() {
	for {
		damaged := n.files.ListDamaged()
		var repairs errgroup.Group
		repairs.SetLimit(repairConcurrency)
		for _, reference := range damaged {
			n.getWorker(reference.Name.GroupID).post(task{run: func(set *replica.Set) { set.ReportDamage(reference.Name) }})
		}
		for _, reference := range damaged {
			repairs.Go(func() error { return n.repairFile(reference) })
		}
		var retry <-chan time.Time
		if err := repairs.Wait(); err != nil && n.ctx.Err() == nil {
			n.config.Logger.Warn("side file repair failed", "damaged_files", len(damaged), "error", err)
			retry = time.After(repairInterval)
		}
		select {
		case <-retry:
		case <-n.damageSignal:
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Node) repairFile(reference sidestore.Reference) error {
	// The read error may have been transient.
	if n.files.Verify(n.ctx, reference) == nil {
		return nil
	}
	summary, err := n.GetReplica(n.ctx, reference.Name.GroupID)
	if err != nil {
		return err
	}
	var sources []uint64
	for _, member := range summary.Group.Members {
		if member.StoreId != n.storeID {
			sources = append(sources, member.StoreId)
		}
	}
	if err := n.transfer.Repair(n.ctx, reference, sources); err != nil {
		return err
	}
	n.config.Logger.Info("repaired side file", "file", reference.Name.String())
	return nil
}

// newScrubber returns a step that reads every side file once, at a fixed low rate.
// It spares files that are truncated soon after they were written.
func (n *Node) newScrubber() func() error {
	var previous map[sidestore.FileName]bool
	return func() error {
		references, err := n.store.ListReferences()
		current := make(map[sidestore.FileName]bool, len(references))
		for _, reference := range references {
			current[reference.Name] = true
			if !previous[reference.Name] {
				continue
			}
			payload := n.files.Acquire(reference.Name.GroupID, reference.Manifest)
			if payload == nil {
				continue // It was truncated since the listing, or awaits repair.
			}
			// A failure marks the file as damaged, which wakes runRepairs.
			_ = n.files.Verify(n.ctx, reference)
			payload.Unpin()
			if !wakeup.Sleep(n.ctx, time.Duration(reference.Manifest.SizeBytes/(scrubBytesPerSecond/1000))*time.Millisecond) {
				break
			}
		}
		previous = current
		return err
	}
}

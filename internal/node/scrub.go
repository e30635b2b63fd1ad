package node

import (
	"context"
	"errors"
	"time"

	"github.com/milvale/sidelog/internal/logstore"
	"github.com/milvale/sidelog/internal/sidestore"
	"github.com/milvale/sidelog/internal/wakeup"
)

// The scrub finds damage that no read would, while other replicas still have intact copies (I13).

const (
	// scrubInterval separates two passes over the side files. A file is first read in the second pass that finds it.
	scrubInterval = 30 * time.Second
	// mainStoreScrubInterval separates two passes over the entries and their index.
	mainStoreScrubInterval = 2 * time.Minute
	// scrubBytesPerSecond applies to each of the two.
	scrubBytesPerSecond = 4 << 20
	// scrubStepBytes is what the scrub reads of one group under one slot of the disk scheduler.
	scrubStepBytes = 32 << 10
	// randomReadCostBytes is the least cost of an entry, since those of one group are scattered over the segments.
	randomReadCostBytes = 8 << 10
	// minScrubDelay keeps small reads from waking an idle node often.
	minScrubDelay = 100 * time.Millisecond
)

// scrubPacer limits one pass to scrubBytesPerSecond.
type scrubPacer struct {
	ctx   context.Context
	delay time.Duration
}

func (p *scrubPacer) waitForBytes(sizeBytes int) error {
	if p.delay += time.Duration(sizeBytes) * (time.Second / scrubBytesPerSecond); p.delay >= minScrubDelay {
		wakeup.Sleep(p.ctx, p.delay)
		p.delay = 0
	}
	return p.ctx.Err()
}

// newScrubber returns a step that reads every side file once.
// It skips files that are truncated soon after they were written.
func (n *Node) newScrubber() func() error {
	var previous map[sidestore.FileName]bool
	return func() error {
		references, err := n.store.ListReferences()
		current, pacer := make(map[sidestore.FileName]bool, len(references)), scrubPacer{ctx: n.ctx}
		for _, reference := range references {
			current[reference.Name] = true
			if !previous[reference.Name] {
				continue
			}
			payload := n.files.Acquire(reference.Name.GroupID, reference.Manifest)
			if payload == nil {
				continue // It was truncated since the listing, or awaits repair.
			}
			// A failure marks the file as damaged, which starts its repair.
			_ = n.files.Verify(n.ctx, reference)
			payload.Unpin()
			if pacer.waitForBytes(int(reference.Manifest.SizeBytes)) != nil {
				break
			}
		}
		previous = current
		return err
	}
}

// scrubMainStore reads the index and every stored entry once.
func (n *Node) scrubMainStore() error {
	pacer := &scrubPacer{ctx: n.ctx}
	damagedTables, indexErr := n.store.ScrubIndex(n.ctx, pacer.waitForBytes)
	n.damagedTableCount.Store(uint64(len(damagedTables)))
	for _, table := range damagedTables {
		n.config.Logger.Error("found a damaged index table", "table", table)
	}
	groupIDs, err := n.store.ListGroups()
	for _, groupID := range groupIDs {
		if groupErr := n.scrubGroup(groupID, pacer); err == nil {
			err = groupErr
		}
	}
	return errors.Join(indexErr, err)
}

// scrubGroup ends at the present last index, because a busy group grows faster than the scrub reads.
func (n *Node) scrubGroup(groupID uint64, pacer *scrubPacer) error {
	summary, _ := n.GetReplica(n.ctx, groupID) // A removed replica has no entries.
	for index := summary.GetFirstIndex(); index != 0 && index <= summary.LastIndex; {
		result, err := n.checkEntries(sidestore.PriorityBackground, groupID, index, scrubStepBytes)
		n.reportDamagedEntries(groupID, result.Damaged)
		if err := errors.Join(err, pacer.waitForBytes(max(result.ReadBytes, result.EntryCount*randomReadCostBytes))); err != nil {
			return err
		}
		index = result.NextIndex
	}
	return nil
}

// checkEntries is logstore.Store.ScrubEntries under the disk scheduler.
func (n *Node) checkEntries(priority sidestore.Priority, groupID, firstIndex uint64, maxBytes int) (result logstore.ScrubResult, err error) {
	err = n.files.ScheduleRead(n.ctx, priority, int64(maxBytes), func() (err error) {
		result, err = n.store.ScrubEntries(groupID, firstIndex, maxBytes)
		return err
	})
	return result, err
}

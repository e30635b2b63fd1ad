package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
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
	// damagedSegmentSpeedup multiplies that rate for a segment in which a read has failed.
	damagedSegmentSpeedup = 8
	// damageSearchBytes is what one step reads in search of the end of a damaged extent.
	damageSearchBytes = 16 << 10
	// minScrubDelay keeps small reads from waking an idle node often.
	minScrubDelay = 100 * time.Millisecond
)

// scrubPacer limits one pass to scrubBytesPerSecond. ClassScrub only sets the share of a busy disk:
// without this limit, an idle node would read its whole store at full speed in every pass.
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

// scrubMainStore reads the index and every segment once.
func (n *Node) scrubMainStore() error {
	pacer := &scrubPacer{ctx: n.ctx}
	damagedTables, indexErr := n.store.ScrubIndex(n.ctx, pacer.waitForBytes)
	n.damagedTableCount.Store(uint64(len(damagedTables)))
	for _, table := range damagedTables {
		n.config.Logger.Error("found a damaged index table", "table", table)
	}
	suspects, err := n.store.ScrubSegments(pacer.waitForBytes)
	return errors.Join(indexErr, err, n.checkSuspects(suspects))
}

// scrubDamagedSegments finds the other damaged entries of each segment in which a read has failed.
func (n *Node) scrubDamagedSegments() error {
	pacer := &scrubPacer{ctx: n.ctx}
	suspects, err := n.store.ListSuspectEntries(func(sizeBytes int) error { return pacer.waitForBytes(sizeBytes / damagedSegmentSpeedup) })
	return errors.Join(err, n.checkSuspects(suspects))
}

// checkSuspects reports the suspects that are damaged. It returns the first error.
func (n *Node) checkSuspects(suspects map[uint64][]*pb.EntryRange) (firstErr error) {
	for groupID, ranges := range suspects {
		damaged, err := n.findDamage(groupID, mergeRanges(ranges))
		n.damagedEntries.reportRanges(groupID, damaged)
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// findDamage reads the suspects, which are ascending, and the entries after each until a step
// finds no damage. It returns those that are stored and damaged, or fails if the index is unreadable.
func (n *Node) findDamage(groupID uint64, suspects []*pb.EntryRange) (damaged []*pb.EntryRange, err error) {
	step := logstore.ScrubResult{NextIndex: 1}
	for _, suspect := range suspects {
		for err == nil && step.NextIndex != 0 && (step.NextIndex <= suspect.Last || len(step.Damaged) > 0) {
			err = n.files.ScheduleRead(n.ctx, scheduler.ClassCatchUp, damageSearchBytes, func() (err error) {
				step, err = n.store.ScrubEntries(groupID, max(step.NextIndex, suspect.First), damageSearchBytes)
				return err
			})
			damaged = append(damaged, step.Damaged...)
		}
	}
	return mergeRanges(damaged), err
}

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

// scrubber reads the stored data, and reports what is damaged.
type scrubber struct {
	*lifecycle
	*tableChecker
	store          *logstore.Store
	files          *sidestore.Store
	damagedEntries *entryDamage

	// previousFiles holds the side files that the last pass found.
	previousFiles map[sidestore.FileName]bool
}

func (s *scrubber) startTasks() {
	s.runPeriodically("scrub of the side files", scrubInterval, s.scrubSideFiles)
	s.runPeriodically("scrub of the main store", mainStoreScrubInterval, s.scrubMainStore)
	s.runPeriodically("scrub of the damaged segments", time.Second, s.scrubDamagedSegments)
}

// scrubSideFiles reads every side file once.
// It skips files that are truncated soon after they were written.
func (s *scrubber) scrubSideFiles() error {
	references, err := s.store.ListReferences()
	current, pacer := make(map[sidestore.FileName]bool, len(references)), scrubPacer{ctx: s.ctx}
	for _, reference := range references {
		current[reference.Name] = true
		if !s.previousFiles[reference.Name] {
			continue
		}
		payload := s.files.Acquire(reference.Name.GroupID, reference.Manifest)
		if payload == nil {
			continue // It was truncated since the listing, or awaits repair.
		}
		// A failure marks the file as damaged, which starts its repair.
		_ = s.files.Verify(s.ctx, reference)
		payload.Unpin()
		if pacer.waitForBytes(int(reference.Manifest.SizeBytes)) != nil {
			break
		}
	}
	s.previousFiles = current
	return err
}

// scrubMainStore reads the index and every segment once.
func (s *scrubber) scrubMainStore() error {
	pacer := &scrubPacer{ctx: s.ctx}
	damagedTables, indexErr := s.store.ScrubIndex(s.ctx, pacer.waitForBytes)
	// A check of a replica may have read a table later than this slow pass.
	if indexErr == nil && uint64(len(damagedTables)) != s.damagedTableCount.Load() {
		_, indexErr = s.checkTables(s.ctx, false)
	}
	for _, table := range damagedTables {
		s.logger.Error("found a damaged index table", "table", table)
	}
	suspects, err := s.store.ScrubSegments(pacer.waitForBytes)
	return errors.Join(indexErr, err, s.checkSuspects(suspects, "found_by", "scrub"))
}

// scrubDamagedSegments finds the other damaged entries of each segment in which a read has failed.
func (s *scrubber) scrubDamagedSegments() error {
	pacer := &scrubPacer{ctx: s.ctx}
	suspects, err := s.store.ListSuspectEntries(func(sizeBytes int) error { return pacer.waitForBytes(sizeBytes / damagedSegmentSpeedup) })
	return errors.Join(err, s.checkSuspects(suspects))
}

// checkSuspects reports the suspects that are damaged. It returns the first error.
func (s *scrubber) checkSuspects(suspects map[uint64][]*pb.EntryRange, logAttributes ...any) (firstErr error) {
	for groupID, ranges := range suspects {
		damaged, err := s.findDamage(groupID, mergeRanges(ranges))
		s.damagedEntries.reportRanges(groupID, damaged, logAttributes...)
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// findDamage reads the suspects, which are ascending, and the entries after each until a step
// finds no damage. It returns those that are stored and damaged, or fails if the index is unreadable.
func (s *scrubber) findDamage(groupID uint64, suspects []*pb.EntryRange) (damaged []*pb.EntryRange, err error) {
	step := logstore.ScrubResult{NextIndex: 1}
	for _, suspect := range suspects {
		for err == nil && step.NextIndex != 0 && (step.NextIndex <= suspect.Last || len(step.Damaged) > 0) {
			err = s.files.ScheduleRead(s.ctx, scheduler.ClassCatchUp, damageSearchBytes, func() (err error) {
				step, err = s.store.ScrubEntries(groupID, max(step.NextIndex, suspect.First), damageSearchBytes)
				return err
			})
			damaged = append(damaged, step.Damaged...)
		}
	}
	return mergeRanges(damaged), err
}

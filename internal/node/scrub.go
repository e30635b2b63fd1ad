package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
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
	// scrubPeriod is the longest that either pass takes, unless other I/O leaves it too little of the disk.
	scrubPeriod = 7 * 24 * time.Hour
	// minScrubBytesPerSecond ends the pass over a small store sooner.
	minScrubBytesPerSecond = 4 << 20
	// damagedSegmentBytesPerSecond applies to a segment in which a read has failed.
	damagedSegmentBytesPerSecond = 32 << 20
	// maxScrubLag is how much of a delay by other I/O a pass makes up for.
	maxScrubLag = time.Minute
	// damageSearchBytes is what one step reads in search of the end of a damaged extent.
	damageSearchBytes = 16 << 10
	// minScrubDelay keeps small reads from waking an idle node often.
	minScrubDelay = 100 * time.Millisecond
)

// scrubPacer limits one pass to bytesPerSecond. ClassScrub only sets the share of a busy disk:
// without this limit, an idle node would read its whole store at full speed in every pass.
type scrubPacer struct {
	ctx            context.Context
	bytesPerSecond float64
	// dueTime is when the bytes so far should have been read.
	dueTime time.Time
	// scan, if it has a volume, puts the reads under the disk scheduler.
	scan disk.Scan
}

// newScrubPacer returns a pacer that spreads passBytes over at most scrubPeriod.
func newScrubPacer(ctx context.Context, passBytes int64) *scrubPacer {
	return &scrubPacer{ctx: ctx, bytesPerSecond: max(minScrubBytesPerSecond, float64(passBytes)/scrubPeriod.Seconds()), dueTime: time.Now()}
}

func (p *scrubPacer) waitForBytes(sizeBytes int) error {
	delay := max(-maxScrubLag, time.Until(p.dueTime)+time.Duration(float64(sizeBytes)/p.bytesPerSecond*float64(time.Second)))
	if p.dueTime = time.Now().Add(delay); delay >= minScrubDelay {
		p.scan.Suspend()
		wakeup.Sleep(p.ctx, delay)
	}
	p.scan.AddBytes(sizeBytes)
	return p.ctx.Err()
}

// scrubber reads the stored data, and reports what is damaged.
type scrubber struct {
	*lifecycle
	*tableChecker
	store          *logstore.Store
	files          *sidestore.Store
	damagedEntries *entryDamage

	// listedFiles holds the side files as of the end of the last pass, ascending by group ID and index.
	listedFiles []sidestore.Reference
	// fileCursor holds the group ID and index of the last file read, and segmentCursor the end number of the next batch.
	fileCursor, segmentCursor *scrubCursor
}

func (s *scrubber) startTasks(n *Node) {
	s.fileCursor, s.segmentCursor = loadScrubCursor(n, fileScrubValueName), loadScrubCursor(n, segmentScrubValueName)
	s.runPeriodically("scrub of the side files", scrubInterval, s.scrubSideFiles)
	s.runPeriodically("scrub of the main store", mainStoreScrubInterval, s.scrubMainStore)
	s.runPeriodically("scrub of the damaged segments", time.Second, s.scrubDamagedSegments)
}

// scrubSideFiles reads the listed side files after the cursor, and lists those of the next pass.
// So it skips files that are truncated soon after they were written.
func (s *scrubber) scrubSideFiles() (err error) {
	var passBytes int64
	for _, reference := range s.listedFiles {
		passBytes += int64(reference.PayloadInfo.SizeBytes)
	}
	pacer := newScrubPacer(s.ctx, passBytes)
	for _, reference := range s.listedFiles {
		position := scrubPosition{reference.Name.GroupID, reference.Name.Index}
		if slices.Compare(position[:], s.fileCursor.position[:]) <= 0 {
			continue
		}
		payload := s.files.Acquire(reference.Name.GroupID, reference.PayloadInfo)
		if payload == nil {
			continue // It was truncated since the listing, or awaits repair.
		}
		// A failure marks the file as damaged, which starts its repair.
		_ = s.files.Verify(s.ctx, reference)
		payload.Unpin()
		if err := pacer.waitForBytes(int(reference.PayloadInfo.SizeBytes)); err != nil {
			return err
		}
		s.fileCursor.setPosition(position)
	}
	if len(s.listedFiles) > 0 { // The first call only lists.
		s.fileCursor.setPosition(scrubPosition{})
	}
	s.listedFiles, err = s.store.ListReferences()
	return err
}

// scrubMainStore reads the segments after the cursor. It first reads the whole index, because a start forgets damagedTableCount.
func (s *scrubber) scrubMainStore() error {
	// The batches' scans of the index at most double the bytes.
	pacer := newScrubPacer(s.ctx, 2*s.store.GetDiskUsageBytes())
	pacer.scan.Volume = s.files.Volume
	damagedTables, indexErr := s.store.ScrubIndex(s.ctx, pacer.waitForBytes)
	pacer.scan.Suspend()
	// A check of a replica may have read a table later than this slow pass.
	if indexErr == nil && uint64(len(damagedTables)) != s.damagedTableCount.Load() {
		_, indexErr = s.checkTables(s.ctx, false)
	}
	for _, table := range damagedTables {
		s.logger.Error("found a damaged index table", "table", table)
	}
	var batchErr error
	for {
		suspects, endNumber, err := s.store.ScrubSegmentBatch(s.segmentCursor.position[0], pacer.waitForBytes)
		pacer.scan.Suspend()
		// A batch that fails must not keep the pass from the others.
		if batchErr = cmp.Or(batchErr, errors.Join(err, s.checkSuspects(suspects, "found_by", "scrub"))); s.ctx.Err() != nil {
			return s.ctx.Err()
		}
		if s.segmentCursor.setPosition(scrubPosition{endNumber}); endNumber == 0 {
			return errors.Join(indexErr, batchErr)
		}
	}
}

// scrubDamagedSegments finds the other damaged entries of each segment in which a read has failed.
func (s *scrubber) scrubDamagedSegments() error {
	pacer := &scrubPacer{ctx: s.ctx, bytesPerSecond: damagedSegmentBytesPerSecond, dueTime: time.Now()}
	suspects, err := s.store.ListSuspectEntries(pacer.waitForBytes)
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

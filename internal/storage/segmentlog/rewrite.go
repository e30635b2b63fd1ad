package segmentlog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// The functions of this file require maintenanceToken.

const (
	// survivorFrameBytes is the size from which a frame of survivors is written.
	survivorFrameBytes = 256 << 10
	// A victim is scanned in steps. After one that took longer than cachedScanTime, the next is scheduled.
	// Most victims are in the page cache, and a flood would outrun their scans if those waited too.
	scanStepBytes  = 512 << 10
	cachedScanTime = time.Millisecond
)

// movedRow is a row of which some entries were copied.
type movedRow struct {
	groupID uint64
	run
}

// rewrite copies the live entries of some segments to a new one, in the order of group and index.
type rewrite struct {
	log     *Log
	victims map[uint64]bool
	reader  entryReader
	writer  *segmentWriter
	frame   Frame
	rows    []movedRow
	// copiedBytes holds the size of the copied entries, by victim.
	copiedBytes map[uint64]int64
}

// rewriteSegments makes the victims obsolete. The copies are synced before a row
// names them, and the rows before a victim is freed. A crash before the rows
// change leaves a segment without live bytes, which is obsolete.
func (l *Log) rewriteSegments(ctx context.Context, victims []*segment) error {
	r := &rewrite{log: l, victims: map[uint64]bool{}, reader: l.newEntryReader(), copiedBytes: map[uint64]int64{}}
	defer r.reader.close()
	groups := map[uint64]indexRange{}
	for _, s := range victims {
		r.victims[s.number] = true
		if err := l.findGroups(ctx, s, groups); err != nil {
			return fmt.Errorf("scan %s: %w", s.path, err)
		}
	}
	var err error
	if r.writer, err = l.createSegment(true); err != nil {
		return err
	}
	if err = r.copyGroups(ctx, groups); err == nil {
		err = r.writer.file.Sync()
	}
	l.mutex.Lock()
	r.writer.segment.sizeBytes = r.writer.offset
	l.mutex.Unlock()
	if err := errors.Join(err, r.writer.file.Close()); err != nil {
		// On a full disk, a checkpoint may need the space.
		return fmt.Errorf("write %s: %w", r.writer.segment.path, errors.Join(err, l.removeSegment(r.writer.segment)))
	}
	for _, s := range victims {
		if copiedBytes := r.copiedBytes[s.number]; copiedBytes != s.liveBytes {
			return fmt.Errorf("%w: the valid frames of %s hold %d live bytes, expected %d", ErrDamaged, s.path, copiedBytes, s.liveBytes)
		}
	}
	return r.saveRows()
}

// findGroups widens each group's range to the indexes that s holds.
func (l *Log) findGroups(ctx context.Context, s *segment, groups map[uint64]indexRange) error {
	file, err := openSegment(l.config.FS, s)
	if err != nil {
		return err
	}
	defer file.Close()
	var frame storedFrame
	offset, seed, isValid, isCold := int64(0), computeSeed(l.salt, s.number), true, false
	scanStep := func() (err error) {
		startTime, start := time.Now(), offset
		for ; offset < start+scanStepBytes; offset += frame.frameBytes {
			if isValid, err = frame.readFrom(file, seed, offset); err != nil || !isValid {
				return err
			}
			widenRanges(groups, frame.operations)
		}
		isCold = time.Since(startTime) > cachedScanTime*time.Duration((offset-start)/scanStepBytes)
		return context.Cause(ctx)
	}
	for isValid && err == nil {
		if isCold {
			err = l.config.ScheduleRead(ctx, scanStepBytes, scanStep)
		} else {
			err = scanStep()
		}
	}
	return err
}

func widenRanges(groups map[uint64]indexRange, operations []operation) {
	for _, op := range operations {
		if indexes, exists := groups[op.groupID]; op.sizeBytes > 0 && exists {
			groups[op.groupID] = indexRange{min(indexes.first, op.first), max(indexes.last, op.first)}
		} else if op.sizeBytes > 0 {
			groups[op.groupID] = op.indexRange
		}
	}
}

func (r *rewrite) copyGroups(ctx context.Context, groups map[uint64]indexRange) error {
	iterator, err := r.log.newRowIterator()
	if err != nil {
		return err
	}
	defer iterator.Close()
	for _, groupID := range slices.Sorted(maps.Keys(groups)) {
		err := visitRows(iterator, groupID, groups[groupID], func(row run) (bool, error) {
			if err := context.Cause(ctx); err != nil {
				return false, err
			}
			return true, r.copyRow(groupID, row)
		})
		if err != nil {
			return err
		}
	}
	return r.writeFrame()
}

func (r *rewrite) copyRow(groupID uint64, row run) error {
	isInVictim := func(l location) bool { return r.victims[l.segment] }
	if !slices.ContainsFunc(row.locations, isInVictim) {
		return nil
	}
	moved := run{row.first, slices.Clone(row.locations)}
	r.rows = append(r.rows, movedRow{groupID, moved})
	copyEntry := func(index uint64, value []byte) (bool, error) {
		r.frame.AddEntry(groupID, index, nil, value)
		op, l := r.frame.operations[len(r.frame.operations)-1], &moved.locations[index-row.first]
		r.copiedBytes[l.segment] += int64(l.sizeBytes)
		*l = location{r.writer.segment.number, uint32(r.writer.offset) + op.offset, op.sizeBytes}
		if len(r.frame.data) < survivorFrameBytes {
			return true, nil
		}
		return true, r.writeFrame()
	}
	for start := 0; start < len(row.locations); start++ {
		end := start
		for end < len(row.locations) && isInVictim(row.locations[end]) {
			end++
		}
		if _, err := r.reader.readRun(groupID, run{row.first + uint64(start), row.locations[start:end]}, copyEntry); err != nil {
			return err
		}
		start = end
	}
	return nil
}

func (r *rewrite) writeFrame() error {
	if r.frame.IsEmpty() {
		return nil
	}
	defer r.frame.reset()
	return r.writer.appendFrame(&r.frame, 0, frameAlignment)
}

// saveRows reads each former row again, to subtract its live bytes in the batch that replaces it.
func (r *rewrite) saveRows() (err error) {
	defer r.log.failOnError(&err, "save the locations of rewritten entries")
	iterator, err := r.log.newRowIterator()
	if err != nil {
		return err
	}
	defer iterator.Close()
	writer := r.log.newRowWriter()
	defer writer.batch.Close()
	for _, row := range r.rows {
		err := visitRows(iterator, row.groupID, indexRange{row.first, row.first}, func(former run) (bool, error) {
			writer.countLocations(former.locations, -1)
			writer.addRows(row.groupID, row.run)
			return false, writer.applyIfFull()
		})
		if err != nil {
			return err
		}
	}
	if err := writer.applyBatch(); err != nil {
		return err
	}
	return r.log.saveCheckpoint(r.log.maintenance.checkpoint)
}

package segmentlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func (l *Log) recoverState() error {
	checkpoint := &l.maintenance.checkpoint
	err := readUvarints(l.config.DB, checkpointKey, &l.salt, &checkpoint.sequence, &checkpoint.segment, &checkpoint.offset)
	if err == nil {
		err = l.listSegments()
	}
	if err != nil {
		return err
	}
	if !l.IsActive() {
		if len(l.segments) > 0 {
			return fmt.Errorf("%w: it has %d segments and no checkpoint", ErrDamaged, len(l.segments))
		}
		return nil
	}
	l.tail, l.nextNumber = *checkpoint, max(l.nextNumber, checkpoint.segment)
	if checkpoint.offset > 0 {
		if s, err := l.getSegment(checkpoint.segment); err != nil {
			return err
		} else if s.sizeBytes+pageBytes <= int64(checkpoint.offset) {
			return fmt.Errorf("%w: %s has %d bytes, expected at least %d", ErrDamaged, s.path, s.sizeBytes, checkpoint.offset)
		}
	}
	if err := l.loadLiveBytes(); err != nil {
		return err
	}
	r := &replay{log: l, previous: &storedFrame{}, current: &storedFrame{}}
	if err := readUvarints(l.config.DB, appliedKey, &r.appliedSequence); err != nil {
		return err
	}
	if l.config.ReadOnly {
		l.reader = l.config.DB.NewIndexedBatch()
	}
	if err := r.replayFrames(); err != nil {
		return err
	}
	// The first iterator of a batch caches its range deletions. Later ones only read it, and may run concurrently.
	iterator, err := l.reader.NewIter(nil)
	if err != nil {
		return err
	}
	return iterator.Close()
}

func (l *Log) listSegments() error {
	names, err := l.config.FS.List(l.config.Directory)
	for _, name := range names {
		if s := l.parseSegmentName(name); s != nil {
			info, err := l.config.FS.Stat(s.path)
			if err != nil {
				return err
			}
			s.sizeBytes, l.segments[s.number], l.nextNumber = info.Size(), s, max(l.nextNumber, s.number+1)
		}
	}
	return err
}

func (l *Log) loadLiveBytes() error {
	iterator, err := l.config.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixSegment}, UpperBound: []byte{prefixSegment + 1}})
	if err != nil {
		return err
	}
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		var liveBytes uint64
		if _, isValid := consumeUvarints(iterator.Value(), &liveBytes); !isValid || len(iterator.Key()) != 1+8 {
			return cmp.Or(iterator.Error(), fmt.Errorf("%w: malformed value at key %x", ErrDamaged, iterator.Key()))
		}
		s := l.requireSegment(binary.BigEndian.Uint64(iterator.Key()[1:]))
		if s.liveBytes = int64(liveBytes); s.sizeBytes < s.liveBytes {
			s.sizeBytes = s.liveBytes
			s.hasDamage.Store(true)
		}
	}
	return iterator.Error()
}

// requireSegment returns a segment that holds entries. If its file is missing, each of them reads as damaged.
func (l *Log) requireSegment(number uint64) *segment {
	if l.segments[number] == nil {
		l.segments[number], l.nextNumber = l.newSegment(number, true), max(l.nextNumber, number+1)
	}
	return l.segments[number]
}

// replay indexes the frames after the checkpoint, and applies the batches that Pebble lacks.
type replay struct {
	log             *Log
	appliedSequence uint64
	// previous is the last valid frame. Its batch waits until the frame is known to be durable.
	previous, current *storedFrame
}

func (r *replay) replayFrames() error {
	l := r.log
	segments := slices.DeleteFunc(slices.Collect(maps.Values(l.segments)), func(s *segment) bool { return s.hasSurvivors || s.number < l.tail.segment })
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(a.number, b.number) })
	// A boot starts a new segment, so a torn frame may be followed by a valid one with its sequence.
	for _, step := range []func(*segment, vfs.File, int64) error{r.replaySegment, r.checkUnusedSpace} {
		for _, s := range segments {
			if err := r.runStep(s, step); err != nil {
				return fmt.Errorf("replay %s: %w", s.path, err)
			}
		}
	}
	if l.tail.sequence < r.appliedSequence {
		return fmt.Errorf("%w: the segments end at frame %d, expected frame %d", ErrDamaged, l.tail.sequence, r.appliedSequence)
	}
	// An interrupted checkpoint may have merged some of these entries into the rows.
	for _, changes := range l.active.groups {
		if len(changes.added.locations) > 0 {
			changes.hide(indexRange{changes.added.first, changes.added.getLast()})
		}
	}
	if r.previous.sequence > r.appliedSequence && !l.config.ReadOnly {
		if err := r.writeLastFrameAgain(); err != nil {
			return fmt.Errorf("sync frame %d: %w", r.previous.sequence, err)
		}
	}
	return r.applyPrevious()
}

// runStep passes step the offset in s that follows the tail, and skips a segment before the tail.
func (r *replay) runStep(s *segment, step func(*segment, vfs.File, int64) error) error {
	var offset int64
	if tail := r.log.tail; s.number < tail.segment {
		return nil
	} else if s.number == tail.segment {
		offset = int64(tail.offset)
	}
	file, err := openSegment(r.log.config.FS, s)
	if err != nil {
		return err
	}
	defer file.Close()
	return step(s, file, offset)
}

func (r *replay) replaySegment(s *segment, file vfs.File, offset int64) error {
	l, seed := r.log, computeSeed(r.log.salt, s.number)
	for {
		frame := r.current
		if isValid, err := frame.readFrom(file, seed, offset); err != nil || !isValid {
			return err
		}
		if frame.sequence != l.tail.sequence+1 {
			return fmt.Errorf("%w: found frame %d at offset %d, expected frame %d", ErrDamaged, frame.sequence, offset, l.tail.sequence+1)
		}
		// A frame is written only after the sync of its predecessor.
		if err := r.applyPrevious(); err != nil {
			return err
		}
		if err := l.active.applyFrame(frame.operations, s.number, offset, frame.frameBytes); err != nil {
			return fmt.Errorf("%w: frame %d: %w", ErrDamaged, frame.sequence, err)
		}
		offset += frame.frameBytes
		l.tail = position{frame.sequence, s.number, uint64(offset)}
		r.previous, r.current = frame, r.previous
	}
}

// checkUnusedSpace tells damage from a torn tail: the header of any later frame proves that the invalid one was synced (I7).
func (r *replay) checkUnusedSpace(s *segment, file vfs.File, offset int64) (err error) {
	const chunkBytes = 1 << 20
	seed, missingSequence := computeSeed(r.log.salt, s.number), r.log.tail.sequence+1
	for data := r.current.data; offset < s.sizeBytes; offset += chunkBytes {
		if data, err = readAtMost(file, data, offset, min(chunkBytes, s.sizeBytes-offset)); err != nil {
			return err
		}
		for start := 0; start < len(data); start += frameAlignment {
			if header, isValid := decodeHeader(data[start:], seed, offset+int64(start)); isValid && header.sequence > missingSequence {
				return fmt.Errorf("%w: frame %d is invalid, and frame %d follows it", ErrDamaged, missingSequence, header.sequence)
			}
		}
	}
	return nil
}

// writeLastFrameAgain makes the last frame durable. The previous process may have
// died before its sync, or that sync may have failed and left clean pages that the disk lacks.
func (r *replay) writeLastFrameAgain() error {
	file, err := r.log.config.FS.OpenReadWrite(r.log.segments[r.log.tail.segment].path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// WriteAt may modify its argument.
	if _, err = file.WriteAt(slices.Clone(r.previous.data), r.previous.offset); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (r *replay) applyPrevious() error {
	if r.previous.sequence <= r.appliedSequence {
		return nil
	}
	batch := r.log.config.DB.NewBatch()
	defer batch.Close()
	if err := batch.SetRepr(slices.Clone(r.previous.getMetadata())); err != nil {
		return fmt.Errorf("%w: frame %d: %w", ErrDamaged, r.previous.sequence, err)
	}
	if replayed, isReadOnly := r.log.reader.(*pebble.Batch); isReadOnly {
		return replayed.Apply(batch, nil)
	}
	return r.log.config.DB.Apply(batch, pebble.NoSync)
}

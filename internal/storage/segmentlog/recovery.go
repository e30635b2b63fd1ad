package segmentlog

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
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
		return l.checkTailFileIsMissing()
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
	r := &replay{log: l, previous: &storedTransaction{}, current: &storedTransaction{}}
	if err := readUvarints(l.config.DB, appliedKey, &r.appliedSequence); err != nil {
		return err
	}
	if l.config.ReadOnly {
		l.reader = l.config.DB.NewIndexedBatch()
	}
	l.readTailFile()
	if err := r.replayTransactions(); err != nil {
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
	var missing []*segment
	for iterator.First(); iterator.Valid(); iterator.Next() {
		var liveBytes uint64
		if _, isValid := consumeUvarints(iterator.Value(), &liveBytes); !isValid || len(iterator.Key()) != 1+8 {
			return cmp.Or(iterator.Error(), fmt.Errorf("%w: malformed value at key %x", ErrDamaged, iterator.Key()))
		}
		number := binary.BigEndian.Uint64(iterator.Key()[1:])
		_, exists := l.segments[number]
		s := l.requireSegment(number, int64(liveBytes))
		if s.liveBytes = int64(liveBytes); !exists {
			missing = append(missing, s)
		}
	}
	l.keepUnindexedSurvivors(missing)
	return iterator.Error()
}

// requireSegment returns a segment that must hold minBytes. If its file is missing or short, the lost entries read as damaged.
func (l *Log) requireSegment(number uint64, minBytes int64) *segment {
	s := l.segments[number]
	if s == nil {
		s = l.newSegment(number, true)
		l.segments[number], l.nextNumber = s, max(l.nextNumber, number+1)
	}
	if s.sizeBytes < minBytes {
		s.sizeBytes = minBytes
		s.hasDamage.Store(true)
	}
	return s
}

package segmentlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// The log's keys in Pebble. Their integers are big-endian, and those of the values varints.
const (
	prefixSegment = 'g' // segment number -> live bytes, unless 0
	prefixState   = 'h' // see below
	prefixRow     = 'i' // group ID, last index -> see appendRow
)

var (
	// appliedKey holds the sequence of the last transaction whose batch Pebble has, and tailFlag.
	appliedKey = []byte{prefixState, 'a'}
	// checkpointKey holds the salt, and the position through which the rows are complete.
	checkpointKey = []byte{prefixState, 'c'}
)

const (
	rowKeyBytes = 1 + 8 + 8
	// maxRowEntryCount bounds what the read of one entry decodes.
	maxRowEntryCount = 256
	// maxRowBatchCount and maxRowBatchBytes bound a batch of rows, since a commit waits for the batch before its own.
	maxRowBatchCount = 256
	maxRowBatchBytes = 64 << 10
	// maxPointDeletes is the longest run of rows that is deleted key by key.
	maxPointDeletes = 64
)

func makeRowKey(groupID, lastIndex uint64) []byte {
	key := append(make([]byte, 0, rowKeyBytes+1), prefixRow)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, groupID), lastIndex)
}

func makeSegmentKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixSegment}, number)
}

func makeRowBounds(groupID uint64) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: makeRowKey(groupID, 0), UpperBound: makeRowKey(groupID, math.MaxUint64)}
}

// appendRow encodes each location as its size, and its distance from the end of the previous
// one. The distance's lowest bit says that it starts at offset 0 of a segment, whose number follows.
func appendRow(buffer []byte, locations []location) []byte {
	var segment, end uint64
	for i, l := range locations {
		if offset := uint64(l.offset); i > 0 && l.segment == segment && offset >= end {
			buffer = appendUvarints(buffer, uint64(l.sizeBytes), (offset-end)<<1)
		} else {
			buffer = appendUvarints(buffer, uint64(l.sizeBytes), offset<<1|1, l.segment)
		}
		segment, end = l.segment, uint64(l.offset)+uint64(l.sizeBytes)
	}
	return buffer
}

// decodeRow decodes the iterator's row into the memory of locations.
func decodeRow(iterator *pebble.Iterator, locations []location) (run, error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return run{}, err
	}
	key := iterator.Key()
	locations = locations[:0]
	isValid := len(key) == rowKeyBytes && len(value) > 0
	for segment, end := uint64(0), uint64(0); isValid && len(value) > 0; {
		var sizeBytes, distance uint64
		if value, isValid = consumeUvarints(value, &sizeBytes, &distance); isValid && distance&1 == 1 {
			end = 0
			value, isValid = consumeUvarints(value, &segment)
		}
		isValid = isValid && sizeBytes <= maxEntryBytes
		locations = append(locations, location{segment, uint32(end + distance>>1), uint32(sizeBytes)})
		end += distance>>1 + sizeBytes
	}
	if !isValid {
		return run{}, fmt.Errorf("%w: malformed index row at key %x", ErrDamaged, key)
	}
	return run{binary.BigEndian.Uint64(key[1+8:]) + 1 - uint64(len(locations)), locations}, nil
}

// visitRows visits the group's rows that overlap indexes, until visit returns false. A row is valid only during the call.
func visitRows(iterator *pebble.Iterator, groupID uint64, indexes indexRange, visit func(run) (proceed bool, err error)) error {
	var row run
	firstKey := makeRowKey(groupID, indexes.first)
	for isValid := iterator.SeekGE(firstKey); isValid; isValid = iterator.Next() {
		if key := iterator.Key(); !slices.Equal(key[:min(len(key), 1+8)], firstKey[:1+8]) {
			return nil
		}
		var err error
		if row, err = decodeRow(iterator, row.locations); err != nil || row.first > indexes.last {
			return err
		}
		if proceed, err := visit(row); err != nil || !proceed || row.getLast() >= indexes.last {
			return err
		}
	}
	return MarkDamage(iterator.Error())
}

// readUvarints leaves targets unchanged if the key does not exist.
func readUvarints(reader pebble.Reader, key []byte, targets ...*uint64) error {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	if _, isValid := consumeUvarints(value, targets...); !isValid {
		return fmt.Errorf("%w: malformed value at key %x", ErrDamaged, key)
	}
	return nil
}

// rowWriter changes rows in small batches without a sync. Each batch includes
// the live bytes of the segments that it affects, so no crash makes them drift.
// It requires maintenanceToken.
type rowWriter struct {
	log   *Log
	batch *pebble.Batch
	// deltas holds the change of live bytes in batch, by segment.
	deltas       map[uint64]int64
	droppedBytes int64
	buffer       []byte
}

func (l *Log) newRowWriter() *rowWriter {
	return &rowWriter{log: l, batch: l.config.DB.NewBatch(), deltas: map[uint64]int64{}}
}

func (w *rowWriter) countLocations(locations []location, sign int64) {
	for len(locations) > 0 {
		segment, sizeBytes := locations[0].segment, int64(0)
		for ; len(locations) > 0 && locations[0].segment == segment; locations = locations[1:] {
			sizeBytes += int64(locations[0].sizeBytes)
		}
		w.deltas[segment] += sign * sizeBytes
	}
}

func (w *rowWriter) addRows(groupID uint64, r run) {
	w.countLocations(r.locations, 1)
	last := r.first - 1
	for locations := range slices.Chunk(r.locations, maxRowEntryCount) {
		last += uint64(len(locations))
		w.buffer = appendRow(w.buffer[:0], locations)
		_ = w.batch.Set(makeRowKey(groupID, last), w.buffer, nil)
	}
}

// dropRows removes the indexes in ranges, which are sorted, from the rows that iterator sees.
func (w *rowWriter) dropRows(iterator *pebble.Iterator, groupID uint64, ranges []indexRange) error {
	var visitedThrough uint64
	for _, dropped := range ranges {
		if dropped.last <= visitedThrough {
			continue
		}
		var lastIndexes []uint64
		var remainders []run
		err := visitRows(iterator, groupID, indexRange{max(dropped.first, visitedThrough+1), dropped.last}, func(row run) (bool, error) {
			w.countLocations(row.locations, -1)
			w.droppedBytes += int64(rowKeyBytes + len(iterator.Value()))
			if visitedThrough = row.getLast(); len(lastIndexes) <= maxPointDeletes {
				lastIndexes = append(lastIndexes, visitedThrough)
			}
			if row.first < dropped.first || visitedThrough > dropped.last {
				remainders = run{row.first, slices.Clone(row.locations)}.appendRemainders(remainders, ranges)
			}
			return true, nil
		})
		if err != nil {
			return err
		}
		if len(lastIndexes) > maxPointDeletes {
			_ = w.batch.DeleteRange(makeRowKey(groupID, lastIndexes[0]), append(makeRowKey(groupID, visitedThrough), 0), nil)
		} else {
			for _, last := range lastIndexes {
				_ = w.batch.Delete(makeRowKey(groupID, last), nil)
			}
		}
		for _, remainder := range remainders {
			w.addRows(groupID, remainder)
		}
	}
	return nil
}

func (w *rowWriter) applyIfFull() error {
	if w.batch.Count() < maxRowBatchCount && w.batch.Len() < maxRowBatchBytes {
		return nil
	}
	return w.applyBatch()
}

func (w *rowWriter) applyBatch() error {
	for number, deltaBytes := range w.deltas {
		s, err := w.log.getSegment(number)
		if err != nil {
			return err
		}
		switch s.liveBytes += deltaBytes; {
		case s.liveBytes < 0:
			return fmt.Errorf("%w: %s has %d live bytes", ErrDamaged, s.path, s.liveBytes)
		case s.liveBytes == 0:
			_ = w.batch.Delete(makeSegmentKey(number), nil)
		default:
			_ = w.batch.Set(makeSegmentKey(number), appendUvarints(nil, uint64(s.liveBytes)), nil)
		}
	}
	clear(w.deltas)
	defer w.batch.Reset()
	err := w.log.config.DB.Apply(w.batch, pebble.NoSync)
	w.log.config.OnRowsDropped(w.droppedBytes)
	w.droppedBytes = 0
	return err
}

func (l *Log) getSegment(number uint64) (*segment, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if s := l.segments[number]; s != nil {
		return s, nil
	}
	return nil, fmt.Errorf("%w: segment %d is missing", ErrDamaged, number)
}

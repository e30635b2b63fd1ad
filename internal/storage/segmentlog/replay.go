package segmentlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/milvale/sidelog/internal/storage/disk"
)

// replay indexes the transactions after the checkpoint, and applies the batches that Pebble lacks.
//
// A transaction is written only after the sync of its predecessor. An invalid transaction is therefore
// damaged if the header of a later one exists or the tail file names it, and torn otherwise (I7).
type replay struct {
	log             *Log
	appliedSequence uint64
	// requiredSequence is the last transaction that has the header of a successor.
	requiredSequence uint64
	// previous is the last valid transaction. Its batch waits until the transaction is known to be durable.
	previous, current *storedTransaction
	// readErr is a read error since the last indexed transaction. tailErr is one at a position where the next may be.
	readErr, tailErr error
	// needsCheckpoint means that a later replay of the same segments could end at another transaction.
	needsCheckpoint bool
}

func (r *replay) replayTransactions() error {
	l := r.log
	// A read error may be temporary, so it never proves that the store is lost.
	if err := r.replayToEnd(); err != nil && r.readErr != nil {
		return fmt.Errorf("the end of the log is unknown, because the bytes after transaction %d are unreadable: %w", l.tail.sequence, r.readErr)
	} else if err != nil {
		return err
	}
	// An interrupted checkpoint may have merged some of these entries into the rows.
	for groupID, changes := range l.active.groups {
		if len(changes.added.locations) > 0 {
			l.validator[groupID] = indexRange{changes.added.first, changes.added.getLast()}
			changes.hide(l.validator[groupID])
		}
	}
	if l.config.ReadOnly {
		return nil
	}
	if err := l.openTailFile(); err != nil || !r.needsCheckpoint {
		return err
	}
	l.endTailSegmentLocked()
	return l.writeCheckpoint()
}

func (r *replay) replayToEnd() error {
	l := r.log
	if err := r.replaySegments(); err != nil {
		return err
	}
	if err := l.checkUnindexedSurvivors(); err != nil {
		return err
	}
	// An unreadable transaction that was never acknowledged must not return after a new one has taken its sequence.
	r.needsCheckpoint = r.tailErr != nil
	if err := r.restoreLastTransactions(); err != nil {
		return err
	}
	if expected := max(r.appliedSequence, r.requiredSequence); l.tail.sequence < expected {
		return fmt.Errorf("%w: the segments end at transaction %d, expected transaction %d", ErrDamaged, l.tail.sequence, expected)
	}
	if r.previous.sequence > r.appliedSequence && !l.config.ReadOnly {
		if err := r.writeLastTransactionAgain(); err != nil {
			return fmt.Errorf("sync transaction %d: %w", r.previous.sequence, err)
		}
	}
	if err := r.applyPrevious(); err != nil {
		return err
	}
	return r.checkTail()
}

func (r *replay) replaySegments() error {
	l, checkpoint := r.log, r.log.tail
	segments := slices.DeleteFunc(slices.Collect(maps.Values(l.segments)), func(s *segment) bool { return s.hasSurvivors || s.number < checkpoint.segment })
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(a.number, b.number) })
	l.maintenance.wasClosedCleanly = checkpoint.offset == 0 && len(segments) == 0
	// A boot starts a new segment, so a torn transaction may be followed by a valid one with its sequence.
	for _, s := range segments {
		var offset int64
		if s.number == checkpoint.segment {
			offset = int64(checkpoint.offset)
		}
		if err := r.replaySegment(s, offset); err != nil {
			return fmt.Errorf("replay %s: %w", s.path, err)
		}
	}
	return nil
}

func (r *replay) replaySegment(s *segment, offset int64) error {
	opened, err := openSegment(r.log.config.FS, s)
	if err != nil {
		return err
	}
	defer opened.Close()
	seed, followsTail := computeSeed(r.log.salt, s.number), true
	file := pageReader{opened, func(err error) {
		s.hasDamage.Store(true)
		if r.readErr = err; followsTail {
			r.tailErr = err
		}
	}}
	for offset < s.sizeBytes {
		transaction := r.current
		isValid, err := transaction.readFrom(file, seed, offset)
		switch {
		case err != nil:
		case transaction.sequence > r.log.tail.sequence+1:
			followsTail, r.requiredSequence = true, max(r.requiredSequence, transaction.sequence-1)
			if summary, isFound := transaction.findPreviousSummary(seed); isFound && transaction.sequence == r.log.tail.sequence+2 {
				err = r.restoreTransaction(summary) // The next iteration reads the transaction again.
			} else {
				offset += transaction.transactionBytes // The first transaction of the next boot, or the tail file, may have the summary.
			}
		case isValid || (transaction.transactionBytes > 0 && transaction.correctEntries(seed)):
			followsTail, offset, err = true, offset+transaction.transactionBytes, r.acceptCurrent(s)
		case transaction.transactionBytes > 0:
			followsTail, offset = true, offset+transaction.transactionBytes
		default:
			followsTail = false
			offset = findHeader(file, seed, offset, s.sizeBytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *replay) acceptCurrent(s *segment) error {
	transaction := r.current
	if expected := r.log.tail.sequence + 1; transaction.sequence != expected {
		return fmt.Errorf("%w: found transaction %d at offset %d, expected transaction %d", ErrDamaged, transaction.sequence, transaction.offset, expected)
	}
	err := r.indexTransaction(transactionSummary{s.number, uint64(transaction.offset), uint64(transaction.transactionBytes), transaction.operations, transaction.getMetadata()})
	r.previous, r.current = transaction, r.previous
	return err
}

// restoreTransaction replays the damaged transaction after the tail from its summary.
func (r *replay) restoreTransaction(summary transactionSummary) error {
	l, sequence := r.log, r.log.tail.sequence+1
	l.config.Logger.Warn("replayed a damaged transaction from its summary", "segment", summary.segment, "offset", summary.offset)
	l.requireSegment(summary.segment, int64(summary.offset+summary.transactionBytes)).hasDamage.Store(true)
	if err := r.indexTransaction(summary); err != nil {
		return err
	}
	return r.applyBatch(sequence, summary.batch)
}

func (r *replay) indexTransaction(summary transactionSummary) error {
	if err := r.applyPrevious(); err != nil {
		return err
	}
	r.readErr, r.tailErr = nil, nil
	r.log.setLastSummary(summary)
	if err := r.log.advanceTailLocked(summary); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}

// writeLastTransactionAgain makes the last transaction durable. The previous process may have
// died before its sync, or that sync may have failed and left clean pages that the disk lacks.
func (r *replay) writeLastTransactionAgain() error {
	file, err := r.log.config.FS.OpenReadWrite(r.log.segments[r.log.tail.segment].path, disk.SegmentCategory)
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
	return r.applyBatch(r.previous.sequence, r.previous.getMetadata())
}

func (r *replay) applyBatch(sequence uint64, encoded []byte) error {
	if sequence <= r.appliedSequence {
		return nil
	}
	r.appliedSequence = sequence
	batch := r.log.config.DB.NewBatch()
	defer batch.Close()
	if err := batch.SetRepr(slices.Clone(encoded)); err != nil {
		return fmt.Errorf("%w: transaction %d: %w", ErrDamaged, sequence, err)
	}
	if replayed, isReadOnly := r.log.reader.(*pebble.Batch); isReadOnly {
		return replayed.Apply(batch, nil)
	}
	return r.log.config.DB.Apply(batch, pebble.NoSync)
}

// findHeader returns the offset of the first valid header after offset, or else end.
func findHeader(file pageReader, seed uint64, offset, end int64) int64 {
	const chunkBytes = 1 << 20
	for data, chunkOffset := []byte(nil), offset; chunkOffset < end; chunkOffset += chunkBytes {
		data, _ = readAtMost(file, data, chunkOffset, min(chunkBytes, end-chunkOffset))
		for start := 0; start < len(data); start += transactionAlignment {
			headerOffset := chunkOffset + int64(start)
			if _, isValid := decodeHeader(data[start:], seed, headerOffset); isValid && headerOffset > offset {
				return headerOffset
			}
		}
	}
	return end
}

// pageReader returns zeros for the pages that it cannot read, and passes their errors to onError. Its only error is io.EOF.
type pageReader struct {
	file    io.ReaderAt
	onError func(error)
}

func (r pageReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if count, err := r.file.ReadAt(buffer, offset); err == nil || errors.Is(err, io.EOF) {
		return count, err
	}
	for start := 0; start < len(buffer); {
		position := offset + int64(start)
		page := buffer[start:min(len(buffer), start+pageBytes-int(position%pageBytes))]
		if count, err := r.file.ReadAt(page, position); errors.Is(err, io.EOF) {
			return start + count, err
		} else if err != nil {
			clear(page)
			r.onError(err)
		}
		start += len(page)
	}
	return len(buffer), nil
}

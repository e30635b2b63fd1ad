package segmentlog

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/disk"
)

const (
	// A segment of commits has the suffix of a WAL, and one of survivors is never replayed.
	commitSuffix   = ".log"
	survivorSuffix = ".data"
	// A new segment is preallocated in this many steps, so that a short one wastes little.
	preallocationStepCount = 8
)

// segment is one file. Log.mutex guards isScrubbed and sizeBytes, and maintenanceToken the fields after them.
type segment struct {
	// number is never reused for a segment of commits.
	number       uint64
	hasSurvivors bool
	path         string
	// hasDamage means that a read has failed. The file is then never reused.
	hasDamage atomic.Bool
	// shortReadCount counts the reads of less than a page.
	shortReadCount atomic.Int64
	// isScrubbed means that ScrubNewDamage has taken the segment because of hasDamage.
	isScrubbed bool
	sizeBytes  int64
	// liveBytes is the size of the entries that the rows locate in the segment.
	liveBytes int64
	// possibleVictims is set by keepUnindexedSurvivors.
	possibleVictims []*segment
	// recentGarbageBytes and agedGarbageBytes were measured in the last round and the one before.
	recentGarbageBytes, agedGarbageBytes int64
	// indexTime is when a sort first found the segment indexed. skipsSort means that it needs none, or has had one.
	indexTime time.Time
	skipsSort bool
	// isObsolete means that no synced row and no replay needs the segment. Views
	// through obsoleteGeneration may.
	isObsolete         bool
	obsoleteGeneration uint64
	// After a rewrite has left damaged entries in the segment, the next waits until retryTime, for retryDelay.
	retryTime  time.Time
	retryDelay time.Duration
}

func (l *Log) newSegment(number uint64, hasSurvivors bool) *segment {
	suffix := commitSuffix
	if hasSurvivors {
		suffix = survivorSuffix
	}
	name := fmt.Sprintf("%s%08d%s", disk.SegmentPrefix, number, suffix)
	return &segment{number: number, hasSurvivors: hasSurvivors, path: l.config.FS.PathJoin(l.config.Directory, name)}
}

// parseSegmentName returns nil for the name of any other file.
func (l *Log) parseSegmentName(name string) *segment {
	digits, _, _ := strings.Cut(strings.TrimPrefix(name, disk.SegmentPrefix), ".")
	number, err := strconv.ParseUint(digits, 10, 63)
	if s := l.newSegment(number, strings.HasSuffix(name, survivorSuffix)); err == nil && l.config.FS.PathBase(s.path) == name {
		return s
	}
	return nil
}

// segmentWriter appends transactions to one segment.
type segmentWriter struct {
	segment                *segment
	file                   vfs.File
	seed                   uint64
	offset, allocatedBytes int64
}

// segmentKind says what a new segment receives.
type segmentKind int

const (
	commitSegment segmentKind = iota
	repairSegment
	rewriteSegment
)

// createSegment returns once the segment's name is durable. A segment of commits
// reuses a recycled segment if there is one, because the sync of an overwrite changes no metadata.
func (l *Log) createSegment(kind segmentKind) (_ *segmentWriter, err error) {
	hasSurvivors := kind != commitSegment
	l.mutex.Lock()
	s, recycledSegment := l.newSegment(l.nextNumber, hasSurvivors), (*segment)(nil)
	l.nextNumber++
	if !hasSurvivors {
		l.startedCount, l.segmentStartTime = l.startedCount+1, time.Now()
		if len(l.recycledSegments) > 0 {
			recycledSegment, l.recycledSegments = l.recycledSegments[0], l.recycledSegments[1:]
			s.sizeBytes = recycledSegment.sizeBytes
			delete(l.segments, recycledSegment.number)
		}
	}
	l.segments[s.number] = s
	w := &segmentWriter{segment: s, seed: computeSeed(l.salt, s.number), allocatedBytes: s.sizeBytes}
	l.mutex.Unlock()
	if kind == rewriteSegment && l.config.Ballast != nil {
		w.file, w.allocatedBytes = l.config.Ballast.BorrowRewriteBallast(s.path)
	}
	switch {
	case w.file != nil:
	case hasSurvivors:
		w.file, err = l.config.FS.Create(s.path, disk.SurvivorCategory)
	case recycledSegment != nil && disk.HasOtherLinks(l.config.FS, recycledSegment.path):
		w.allocatedBytes = 0
		l.setSize(s, 0)
		if err = l.config.FS.Remove(recycledSegment.path); err == nil {
			w.file, err = l.config.FS.Create(s.path, disk.SegmentCategory)
		}
	case recycledSegment != nil:
		w.file, err = l.config.FS.ReuseForWrite(recycledSegment.path, s.path, disk.SegmentCategory)
	default:
		w.file, err = l.config.FS.Create(s.path, disk.SegmentCategory)
	}
	if err != nil {
		return nil, fmt.Errorf("create segment: %w", err)
	}
	if err := localfile.SyncDirectoryFS(l.config.FS, l.config.Directory); err != nil {
		// A failed sync is never retried, and Pebble depends on this directory too.
		err = fmt.Errorf("sync the name of %s: %w", s.path, errors.Join(err, w.file.Close()))
		l.config.Fail(err)
		return nil, err
	}
	return w, nil
}

func (w *segmentWriter) appendTransaction(transaction *Transaction, sequence uint64, alignment int64) error {
	if len(transaction.data) > maxTransactionBytes {
		return fmt.Errorf("a transaction has %d bytes, expected at most %d", len(transaction.data), int64(maxTransactionBytes))
	}
	count, err := w.file.Write(transaction.encode(w.seed, sequence, w.offset, alignment))
	w.offset += int64(count)
	return err
}

// writeTransaction returns the transaction's offset in the writer's segment once the transaction is
// synced. Only the last transaction can therefore be torn. It requires writerToken.
func (l *Log) writeTransaction(transaction *Transaction, sequence uint64) (offset int64, err error) {
	if l.writer != nil && l.writer.offset+int64(len(transaction.data)) > l.config.SegmentBytes {
		if err := l.closeWriter(); err != nil {
			return 0, err
		}
	}
	if l.writer == nil {
		if l.writer, err = l.createSegment(commitSegment); err != nil {
			return 0, err
		}
	}
	w, alignment := l.writer, int64(pageBytes)
	offset = w.offset
	if l.isDiskFull() {
		// The last free blocks must hold many votes and truncations. Like any WAL,
		// this relies on a torn write keeping the bytes that it does not change.
		alignment = transactionAlignment
	} else if stepBytes := l.config.SegmentBytes / preallocationStepCount; offset >= w.allocatedBytes && stepBytes >= pageBytes {
		w.allocatedBytes = min(offset+stepBytes, l.config.SegmentBytes)
		_ = w.file.Preallocate(offset, w.allocatedBytes-offset) // It only prevents fragmentation.
	}
	if err := w.appendTransaction(transaction, sequence, alignment); err != nil {
		return 0, err
	}
	return offset, w.file.SyncData()
}

func (l *Log) closeWriter() (err error) {
	if l.writer == nil {
		return nil
	}
	// The file system of the main store fills a WAL with zeros beyond its last write.
	if info, err := l.writer.file.Stat(); err == nil {
		l.mutex.Lock()
		l.writer.segment.sizeBytes = max(l.writer.segment.sizeBytes, info.Size())
		l.mutex.Unlock()
	}
	err, l.writer = l.writer.file.Close(), nil
	return err
}

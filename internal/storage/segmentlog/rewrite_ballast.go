package segmentlog

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Another program can take each block that a full disk gets back, so a rewrite then frees only garbage (I15).
// It overwrites the ballast's file, and its victim becomes the ballast. If the victim is the shorter file, a second
// rewrite exchanges the two again. No row locates the stale bytes of either file.
//
// The functions of this file require maintenanceToken.

// Ballast is the file that holds the room for a rewrite. disk.Volume implements it.
type Ballast interface {
	BorrowRewriteBallast(path string) (file vfs.File, sizeBytes int64)
	ReplaceRewriteBallast(path string) bool
	ReleaseSegmentEnd(path string, keptBytes int64) error
}

// ballastLoan is a segment of survivors that still has the size of the ballast.
type ballastLoan struct {
	segment *segment
	// usedBytes is the end of the last transaction, and victim the file with room for those bytes.
	usedBytes int64
	victim    *segment
}

// recordLoan follows a rewrite into w. It releases the unused end of a borrowed file, unless a second rewrite must return that file.
func (l *Log) recordLoan(w *segmentWriter, victims []*segment) error {
	if w.allocatedBytes <= w.offset {
		return nil
	}
	loan, victimBytes := ballastLoan{segment: w.segment, usedBytes: w.offset}, w.offset
	for _, s := range victims {
		if s.isObsolete && !s.hasDamage.Load() && s.sizeBytes >= victimBytes {
			loan.victim, victimBytes = s, s.sizeBytes
		}
	}
	l.setSize(w.segment, w.allocatedBytes)
	if loan.victim == nil || victimBytes >= w.allocatedBytes {
		return l.releaseUnusedEnd(loan)
	}
	l.maintenance.loans = append(l.maintenance.loans, loan)
	return nil
}

func (l *Log) releaseUnusedEnd(loan ballastLoan) error {
	defer l.handles.evict(loan.segment.number)
	if err := l.config.Ballast.ReleaseSegmentEnd(loan.segment.path, loan.usedBytes); err != nil {
		return err
	}
	l.setSize(loan.segment, loan.usedBytes)
	return nil
}

// returnBallast runs the second rewrite of each loan whose victim is freed. After a restart, the unused end is ordinary garbage.
func (l *Log) returnBallast(ctx context.Context) (err error) {
	for m := &l.maintenance; err == nil; {
		l.mutex.Lock()
		index := slices.IndexFunc(m.loans, func(loan ballastLoan) bool { return l.segments[loan.victim.number] == nil })
		l.mutex.Unlock()
		if index < 0 {
			break
		}
		loan := m.loans[index]
		if m.loans = slices.Delete(m.loans, index, index+1); loan.segment.isObsolete {
			continue
		}
		// A file system that copies on write has no room for the second rewrite.
		if err = l.rewriteSegments(ctx, []*segment{loan.segment}); loan.segment.isObsolete {
			_ = l.freeSegments(0) // maintain tries again.
		} else if l.config.GetFailure() == nil {
			err = l.releaseUnusedEnd(loan)
		}
	}
	return err
}

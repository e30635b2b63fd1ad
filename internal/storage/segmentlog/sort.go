package segmentlog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"
)

// A segment of commits interleaves all groups, so the replay of a quiet group reads one page for each
// small entry. Such segments are rewritten once their entries have lasted, several at a time, in the
// order of group and index. The functions of this file require maintenanceToken.

const (
	// sortAge lets short-lived entries be dropped before they are copied.
	sortAge = time.Minute
	// One sort takes sortSegmentCount segments. At most one starts in each roundInterval, unless a replay waits.
	sortSegmentCount = 8
	// A segment is being replayed once it has had a short read for each replayedBytesPerRead of its size.
	replayedBytesPerRead = 4 * pageBytes
	// A log that has started no segment for quietDuration can afford to copy entries that may be dropped soon.
	quietDuration = 4 * time.Second
)

// segmentSort is a series of rewrites, each of which fills one segment with the next groups.
type segmentSort struct {
	victims []*segment
	// groups holds the indexes that are left to copy.
	groups    map[uint64]indexRange
	startTime time.Time
}

// startSortIfDue needs room for a second copy of the victims. An idle log sorts fewer of them, since
// no more follow. A quiet one that is being replayed does too, and does not wait for sortAge.
func (l *Log) startSortIfDue(ctx context.Context, p policy) {
	if p.isForced || p.IsShort || p.AvailableBytes/4 < sortSegmentCount*l.config.SegmentBytes {
		return
	}
	isReplayed := l.isIdleWithManyShortReads()
	if !isReplayed && time.Since(l.maintenance.sort.startTime) < roundInterval {
		return
	}
	sort := &l.maintenance.sort
	*sort = segmentSort{victims: l.selectUnsorted(isReplayed), groups: map[uint64]indexRange{}, startTime: time.Now()}
	if len(sort.victims) < sortSegmentCount && !l.maintenance.wasIdle && !isReplayed {
		return
	}
	for _, s := range sort.victims {
		s.skipsSort = true
		_ = l.findGroups(ctx, s, sort.groups) // The entries after a damaged transaction stay where they are.
	}
}

func (l *Log) isIdleWithManyShortReads() bool {
	l.mutex.Lock()
	isQuiet := time.Since(l.segmentStartTime) >= quietDuration
	l.mutex.Unlock()
	return isQuiet && slices.ContainsFunc(l.listSortCandidates(), func(s candidate) bool {
		return s.shortReadCount.Load()*replayedBytesPerRead > s.sizeBytes
	})
}

// listSortCandidates also sets the indexTime of new ones. Their earlier reads were those of tailing readers, which do not return.
func (l *Log) listSortCandidates() []candidate {
	candidates, _ := l.listCandidates()
	return slices.DeleteFunc(candidates, func(s candidate) bool {
		if s.indexTime.IsZero() {
			s.indexTime = time.Now()
			s.shortReadCount.Store(0)
		}
		return s.hasSurvivors || s.skipsSort || s.hasDamage.Load()
	})
}

// selectUnsorted returns the oldest segments that need a sort.
func (l *Log) selectUnsorted(includesYoung bool) (victims []*segment) {
	candidates := slices.DeleteFunc(l.listSortCandidates(), func(s candidate) bool { return !includesYoung && time.Since(s.indexTime) < sortAge })
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.number, b.number) })
	for _, s := range candidates[:min(len(candidates), 4*sortSegmentCount)] {
		if len(victims) == sortSegmentCount {
			break
		}
		if s.skipsSort = !l.isInterleaved(s.segment); !s.skipsSort {
			victims = append(victims, s.segment)
		}
	}
	return victims
}

// isInterleaved reports whether the group changes more than once in every two pages at the start of s.
func (l *Log) isInterleaved(s *segment) bool {
	file, err := openSegment(l.config.FS, s)
	if err != nil {
		return false
	}
	defer file.Close()
	var transaction storedTransaction
	var offset, changeCount int64
	for groupID := uint64(0); offset < maxReadBytes; offset += transaction.transactionBytes {
		if isValid, err := transaction.readFrom(file, computeSeed(l.salt, s.number), offset); err != nil || !isValid {
			return false
		}
		for _, op := range transaction.operations {
			if op.sizeBytes > 0 && op.groupID != groupID {
				groupID, changeCount = op.groupID, changeCount+1
			}
		}
	}
	return changeCount*2*pageBytes > offset
}

// continueSort runs one rewrite. After an error, the victims are left to the rewrites that free space.
func (l *Log) continueSort(ctx context.Context) error {
	sort := &l.maintenance.sort
	r := l.newRewrite(sort.victims)
	defer r.reader.close()
	err := sort.takeRows(r)
	if err == nil && len(r.rows) > 0 {
		err = r.moveRows(ctx, sort.victims)
	}
	if err != nil {
		clear(sort.groups)
	}
	return err
}

// takeRows gives r the rows of the next groups. I15 needs the copy to fit one segment, so a larger row is skipped.
func (s *segmentSort) takeRows(r *rewrite) error {
	iterator, err := r.log.newRowIterator()
	if err != nil {
		return err
	}
	defer iterator.Close()
	roomBytes, isFull := r.log.config.SegmentBytes, false
	for _, groupID := range slices.Sorted(maps.Keys(s.groups)) {
		err := visitRows(iterator, groupID, s.groups[groupID], func(row run) (bool, error) {
			if sizeBytes := r.sumVictimBytes(row); sizeBytes > roomBytes {
				isFull = len(r.rows) > 0
			} else if sizeBytes > 0 {
				r.addRow(groupID, row)
				roomBytes -= sizeBytes
			}
			return !isFull, nil
		})
		if err != nil || isFull {
			return err
		}
		delete(s.groups, groupID)
	}
	return nil
}

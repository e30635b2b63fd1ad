package logmerge

import (
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

const dayMs = int64(24 * time.Hour / time.Millisecond)

// keyLossCounter tells the lost key records that no entry holds from the pruned ones. It takes the records and the gaps in the order of their sequences.
type keyLossCounter struct {
	log *pb.SourceLog
	// No replica has pruned by a later time than timeUnixMs, or evicted a sequence above evictableSequence.
	timeUnixMs        int64
	evictableSequence uint64
	// isLogComplete means that no gap can belong to an entry that this or an earlier recovery has lost.
	isLogComplete bool
	// mayLackKeyEntries means that the commands with the keys of retained records, such as restore steps, may be damaged or dropped by a recovery.
	mayLackKeyEntries bool
	// lastOffset and lastTimeUnixMs are the highest of the records so far.
	lastOffset     uint64
	lastTimeUnixMs int64
	// pinnedCount counts the unexpired batches that have a pinned record. They start below pinnedEndOffset.
	pinnedCount, pinnedEndOffset uint64
	// hasUncountedPins means that the state's PinnedCounts omit some pinned records: restored or renewed ones, or the later batches of a stream.
	hasUncountedPins bool
	// Of the sequences in gaps, missingCount are not known to be prunable, and lostCount are known not to be.
	gapCount, missingCount, lostCount uint64
}

func (m *merger) newKeyLossCounter() *keyLossCounter {
	state := m.log.State
	wasRecovered := len(m.log.Group.GetAncestorGroupIds()) > 0 || len(state.GetKeptLogs()) > 0 || state.GetOriginalGroupId() != 0
	wasCopied := state.GetRestore() != nil || wasRecovered // A recovery forgets a restore.
	return &keyLossCounter{
		log: m.log, timeUnixMs: max(state.GetTimeUnixMs(), m.timeUnixMs),
		hasUncountedPins: wasCopied, mayLackKeyEntries: wasCopied,
		evictableSequence: max(state.GetKeyCount()+m.unappliedKeyCount, replica.MaxKeyCount) - replica.MaxKeyCount,
		isLogComplete: !wasRecovered && m.cutIndex == 0 && !m.hasReplacedEntry && len(m.Report.LostOffsets) == 0 && m.Report.LostEntryCount == 0 &&
			m.last.Index >= max(m.log.LastIndex, state.GetIndex()),
	}
}

// isPinnedDay reports whether no pinned record of that day since the Unix epoch can have expired.
func (c *keyLossCounter) isPinnedDay(day int64) bool {
	return c.timeUnixMs-day*dayMs <= replica.PinnedKeyLifetime.Milliseconds()
}

func (c *keyLossCounter) isWithinKeyLifetime(timeUnixMs int64) bool {
	return c.timeUnixMs-timeUnixMs <= replica.KeyLifetime.Milliseconds()
}

func (c *keyLossCounter) observeRecord(record *pb.KeyRecord) {
	if replica.IsRenewal(record) {
		c.hasUncountedPins = true
		return
	}
	offset := record.Result.GetOffset()
	c.lastOffset, c.lastTimeUnixMs = max(c.lastOffset, offset), max(c.lastTimeUnixMs, record.TimeUnixMs)
	c.hasUncountedPins = c.hasUncountedPins || record.StreamRun != nil
	if record.Pinned && offset >= c.pinnedEndOffset && c.isPinnedDay(record.TimeUnixMs/dayMs) {
		c.pinnedCount, c.pinnedEndOffset = c.pinnedCount+1, offset+1
	}
}

// observeGap takes the sequences in (afterSequence, lastSequence], which have neither a record nor an entry. next is the record after them, or nil.
func (c *keyLossCounter) observeGap(afterSequence, lastSequence uint64, next *pb.KeyRecord) {
	state := c.log.State
	isRebuilt := !c.mayLackKeyEntries && c.lastOffset >= max(c.log.FirstOffset, state.FirstOffset)
	if afterSequence = max(afterSequence, c.log.CompleteKeyCount); lastSequence <= afterSequence || isRebuilt {
		return
	}
	c.gapCount += lastSequence - afterSequence
	if next != nil && !c.isWithinKeyLifetime(max(c.lastTimeUnixMs, next.TimeUnixMs)) {
		return
	}
	count := lastSequence - min(lastSequence, max(afterSequence, c.evictableSequence))
	c.missingCount += count
	// The gap is no older than the record before it, unless it holds an added ID, which has the time of its imported file.
	if len(state.PinnedCounts) == 0 && state.Restore == nil && c.isWithinKeyLifetime(c.lastTimeUnixMs) && c.lastTimeUnixMs <= c.timeUnixMs {
		c.lostCount += count
	}
}

// countLosses returns the fields of api.RecoverGroupResponse. The state counts the recent files and streams, whose records nothing evicts.
func (c *keyLossCounter) countLosses() (missingKeyCount, lostKeyCount uint64) {
	var expectedCount uint64
	for _, daily := range c.log.State.GetPinnedCounts() {
		if c.isPinnedDay(daily.Day) {
			expectedCount += daily.Count
		}
	}
	lostKeyCount = max(c.lostCount, min(c.gapCount, expectedCount-min(expectedCount, c.pinnedCount)))
	if c.hasUncountedPins {
		c.missingCount = c.gapCount
	}
	if missingKeyCount = max(c.missingCount, lostKeyCount); !c.isLogComplete {
		return missingKeyCount, 0
	}
	return missingKeyCount, lostKeyCount
}

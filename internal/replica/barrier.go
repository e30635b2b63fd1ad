package replica

import (
	"slices"

	"github.com/milvale/sidelog/api"
)

// barrier delays an answer until a quorum has confirmed that this replica still
// led after the request arrived, and until the replica has applied minIndex.
// Linearizable reads use it, and so does every answer that depends on entries
// which may not be committed yet, such as a duplicate or a failed condition.
type barrier struct {
	minIndex uint64
	// readID names the ReadIndex request that covers the barrier, once there is one.
	readID      uint64
	isConfirmed bool
	isRead      bool
	// isAppend means that the barrier delays the answer to an Append.
	isAppend  bool
	startTick uint64
	// done gets nil, or a refusal if the leadership ended first.
	done func(*api.Error)
}

// barrierQueue holds a leader's barriers in the order of their arrival.
type barrierQueue []barrier

// addBarrier takes a minIndex of 0 for a read, and the index of the log's last entry for the answer to a write.
func (l *leaderState) addBarrier(minIndex uint64, done func(*api.Error)) {
	isRead := minIndex == 0
	if isRead {
		l.waitingReadCount++
	}
	l.barriers = append(l.barriers, barrier{minIndex: minIndex, isRead: isRead, startTick: l.set.tickCount, done: done})
	l.markDirty()
	l.activate()
}

// requestReadIndex covers all new barriers with one round of heartbeats.
func (l *leaderState) requestReadIndex() {
	barriers := l.barriers
	if l.tail == nil || len(barriers) == 0 || barriers[len(barriers)-1].readID != 0 {
		return
	}
	truncationIndex := l.formerTruncationIndex
	if host := l.set.Host; l.defaultTruncationIndex > l.applied.Index && (!host.IsDefaultRetentionCurrent() || !l.truncatingDefault.EqualVT(host.GetDefaultRetention())) {
		truncationIndex = l.defaultTruncationIndex
	}
	l.lastReadID++
	for i := len(barriers) - 1; i >= 0 && barriers[i].readID == 0; i-- {
		barriers[i].readID = l.lastReadID
		barriers[i].minIndex = max(barriers[i].minIndex, truncationIndex)
	}
	l.raft.RequestReadIndex(l.lastReadID)
}

// confirmRead records Raft's answer to a ReadIndex request.
func (q *barrierQueue) confirmRead(readID, index uint64) {
	for i := range *q {
		if b := &(*q)[i]; b.readID == readID {
			b.isConfirmed, b.minIndex = true, max(b.minIndex, index)
		}
	}
}

// releaseBarriers answers the barriers that are satisfied, so a read passes the answer to a write that cannot commit.
// The answers to writes keep their order, because Raft confirms them in order and their minIndex never decreases.
func (l *leaderState) releaseBarriers(appliedIndex uint64) {
	isSatisfied := func(b barrier) bool { return b.isConfirmed && b.minIndex <= appliedIndex }
	// done may add a barrier, which is unconfirmed, or panic, so the queue changes only afterwards.
	for _, b := range l.barriers {
		if !isSatisfied(b) {
			continue
		}
		if b.isRead {
			l.waitingReadCount--
		}
		b.done(nil)
	}
	l.barriers = slices.DeleteFunc(l.barriers, isSatisfied)
}

// hasStuckRead reports whether the heartbeats of a ReadIndex request may have been lost.
func (q *barrierQueue) hasStuckRead(tick uint64) bool {
	return slices.ContainsFunc(*q, func(b barrier) bool { return !b.isConfirmed && b.startTick+1 < tick })
}

package replica

import (
	"slices"

	"github.com/milvale/sidelog/api"
)

// barrier delays an answer until a quorum has confirmed that this replica still
// led after the request arrived, and until the replica has applied minIndex.
// Linearizable reads use it, and so does every answer that rests on entries
// which may not be committed yet, such as a duplicate or a failed condition.
type barrier struct {
	minIndex uint64
	// readID names the ReadIndex request that covers the barrier, once there is one.
	readID      uint64
	isConfirmed bool
	startTick   uint64
	// done gets nil, or a refusal if the leadership ended first.
	done func(*api.Error)
}

func (r *replica) addBarrier(minIndex uint64, done func(*api.Error)) {
	r.leader.barriers = append(r.leader.barriers, barrier{minIndex: minIndex, startTick: r.set.tickCount, done: done})
	r.markDirty()
	r.activate()
}

// requestReadIndex covers all new barriers with one round of heartbeats.
func (r *replica) requestReadIndex() {
	barriers := r.leader.barriers
	if r.leader.tail == nil || len(barriers) == 0 || barriers[len(barriers)-1].readID != 0 {
		return
	}
	r.lastReadID++
	for i := len(barriers) - 1; i >= 0 && barriers[i].readID == 0; i-- {
		barriers[i].readID = r.lastReadID
	}
	r.raft.RequestReadIndex(r.lastReadID)
}

// confirmRead records Raft's answer to a ReadIndex request.
func (r *replica) confirmRead(readID, index uint64) {
	if r.leader == nil {
		return
	}
	for i := range r.leader.barriers {
		if b := &r.leader.barriers[i]; b.readID == readID {
			b.isConfirmed, b.minIndex = true, max(b.minIndex, index)
		}
	}
}

// releaseBarriers answers the barriers that are satisfied.
func (r *replica) releaseBarriers() {
	leader := r.leader
	count := 0
	for ; count < len(leader.barriers) && leader.barriers[count].isConfirmed && leader.barriers[count].minIndex <= r.applied.Index; count++ {
		leader.barriers[count].done(nil)
	}
	leader.barriers = slices.Delete(leader.barriers, 0, count)
}

// hasStuckRead reports whether the heartbeats of a ReadIndex request may have been lost.
func (r *replica) hasStuckRead() bool {
	return slices.ContainsFunc(r.leader.barriers, func(b barrier) bool { return !b.isConfirmed && b.startTick+1 < r.set.tickCount })
}

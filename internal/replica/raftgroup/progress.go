package raftgroup

const (
	// maxInflightBytes bounds the unacknowledged appends to one follower of one group, except for the last one (I8).
	maxInflightBytes = 8 << 20
	// minAppendBytes is the least that an append counts, which bounds their number at 256.
	minAppendBytes = maxInflightBytes / 256
	// windowPartCount is the number of steps in which acknowledgements free a full window.
	windowPartCount = 4
	windowPartBytes = maxInflightBytes / windowPartCount
)

// progress is what a leader knows about one other member. Only match and readSequence affect safety.
type progress struct {
	id uint64
	// match is the last index at which the follower has acknowledged this leader's entry. It
	// never decreases. next is the first entry to send. match < next <= the log's last index + 1.
	match, next uint64
	// commit is the commit index that the follower last reported, or was last told.
	commit uint64
	// readSequence is the last read after whose request the follower was still in this term.
	readSequence uint64
	// window is empty unless isReplicating.
	window    window
	isLearner bool
	// isReplicating means that the follower's log is known to match, so that appends follow each other
	// without a response. Otherwise the leader probes: it sends one append, and sets isProbeSent until a response.
	isReplicating, isProbeSent bool
	// needsAppend makes the next append go even without entries. Its response shows whether earlier ones were lost.
	needsAppend bool
	// hasResponded is cleared by each check of the quorum.
	hasResponded bool
}

// startProbing discards what is in flight, and continues at next with one append at a time.
func (f *progress) startProbing(next uint64) {
	f.next, f.window, f.isReplicating, f.isProbeSent = max(next, f.match+1), window{}, false, false
}

// isPaused reports whether the follower must respond before it gets more entries.
func (f *progress) isPaused() bool { return f.isProbeSent || f.window.isFull() }

// recordAppend follows an append of the count entries from next on.
func (f *progress) recordAppend(count, sizeBytes int) {
	switch f.needsAppend = false; {
	case count == 0:
	case f.isReplicating:
		f.next += uint64(count)
		f.window.add(f.next-1, max(sizeBytes, minAppendBytes))
	default:
		f.isProbeSent = true
	}
}

// recordAcknowledgement reports whether it has raised match, or ended a probe.
func (f *progress) recordAcknowledgement(index uint64) bool {
	switch {
	case index > f.match && f.isReplicating:
		f.match, f.next = index, max(f.next, index+1)
		f.window.free(index, f.next-1)
	case index >= max(f.match, 1) && !f.isReplicating:
		f.match, f.next, f.isReplicating, f.isProbeSent = index, index+1, true, false
	default:
		return false
	}
	return true
}

// recordRejection takes the index before a rejected append, and the last index at which
// the logs may match. It ignores the rejections of appends that have been superseded.
func (f *progress) recordRejection(rejectedIndex, hintIndex uint64) {
	switch {
	case f.isReplicating && rejectedIndex > f.match:
		f.startProbing(f.match + 1)
	case !f.isReplicating && rejectedIndex == f.next-1:
		f.startProbing(min(rejectedIndex, hintIndex+1))
	default:
		return
	}
	f.needsAppend = true
}

// window bounds the bytes in flight in constant memory. It tracks parts of windowPartBytes instead of single appends.
type window struct {
	// The first fullCount elements of lastIndexes hold the last entry of each full part, in ascending order.
	lastIndexes [windowPartCount]uint64
	fullCount   int32
	// openBytes is the size of the appends after the full parts.
	openBytes int32
}

func (w *window) isFull() bool { return w.fullCount == windowPartCount }

func (w *window) add(lastIndex uint64, sizeBytes int) {
	for w.openBytes += int32(sizeBytes); w.openBytes >= windowPartBytes && !w.isFull(); w.openBytes -= windowPartBytes {
		w.lastIndexes[w.fullCount] = lastIndex
		w.fullCount++
	}
}

// free drops the parts that end at or before acknowledgedIndex. sentIndex ends the open part.
func (w *window) free(acknowledgedIndex, sentIndex uint64) {
	for w.fullCount > 0 && w.lastIndexes[0] <= acknowledgedIndex {
		copy(w.lastIndexes[:], w.lastIndexes[1:])
		w.fullCount--
	}
	if acknowledgedIndex >= sentIndex {
		w.openBytes = 0
	}
}

// findFollower returns nil unless this member leads and replicaID is another member.
func (g *Group) findFollower(replicaID uint64) *progress {
	if l := g.leader; l != nil {
		for i := range l.followers {
			if l.followers[i].id == replicaID {
				return &l.followers[i]
			}
		}
	}
	return nil
}

// Progress is a leader's flow control for one follower.
type Progress struct {
	// Match is the last index that the follower has confirmed, and Next the first one not sent.
	Match, Next uint64
	// IsReplicating means that the follower's log is known to match. Otherwise what was sent may be sent again.
	IsReplicating bool
	// IsPaused means that the follower gets no entries until it answers.
	IsPaused bool
}

// GetProgress returns the zero Progress for a replica that is no follower of this member.
func (g *Group) GetProgress(replicaID uint64) Progress {
	if f := g.findFollower(replicaID); f != nil {
		return Progress{f.match, f.next, f.isReplicating, f.isPaused()}
	}
	return Progress{}
}

// GetMatch returns the last index at which a follower is known to have this leader's entry, or 0.
func (g *Group) GetMatch(replicaID uint64) uint64 { return g.GetProgress(replicaID).Match }

// GetFollowerCommit returns the commit index that a follower last reported or was last told, or 0.
func (g *Group) GetFollowerCommit(replicaID uint64) uint64 {
	if f := g.findFollower(replicaID); f != nil {
		return f.commit
	}
	return 0
}

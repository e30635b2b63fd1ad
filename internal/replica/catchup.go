package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// A leader keeps an entry in memory until it has applied it. A follower that needs earlier
// entries gets them in pieces, which the host reads beside the Set, one at a time for each
// follower. The host counts a piece against its budget until the leader releases it: when the
// follower has acknowledged it, or is not expected to.

const (
	// PieceBytes is the size after which a piece takes no further entry.
	PieceBytes = 256 << 10
	// entryOverheadBytes is what an entry adds to a size besides its data.
	entryOverheadBytes = 128
	// pieceTimeoutTicks keeps a follower that never answers from holding the budget of its store's other groups.
	pieceTimeoutTicks = 20
	// damagedPieceRetryTicks separates the reads of a piece that starts with a damaged entry.
	damagedPieceRetryTicks = 3
	// maxDamagedReadCount is the number of such reads after which another voter is to supply the entry.
	maxDamagedReadCount = 10
	// maxRetainedBytes bounds the applied entries that one Set keeps for followers that have nearly caught up (I8).
	maxRetainedBytes = 2 << 20
)

// Piece is a run of applied entries for one follower.
type Piece struct {
	GroupID uint64
	// StoreID is the follower's store.
	StoreID uint64
	// IsUrgent means that a quorum, a leadership transfer or the catalog waits for the follower.
	IsUrgent bool
	// EstimatedBytes assumes entries of the log's mean size.
	EstimatedBytes int64

	firstIndex, lastIndex uint64
	entries               []logstore.RaftEntry
	err                   error
	// sentIndex is the last entry that was sent, at sentTick.
	sentIndex, sentTick uint64
}

// Read reads the piece and returns its size. Any goroutine may call it, once, before Set.SendPiece.
func (p *Piece) Read(store *logstore.Store) (sizeBytes int64) {
	p.err = store.VisitEntries(p.GroupID, p.firstIndex, p.lastIndex, func(entry *logstore.Entry) bool {
		p.entries = append(p.entries, entry.Raft)
		sizeBytes += int64(getEntryBytes(entry))
		return sizeBytes < PieceBytes
	})
	return sizeBytes
}

func getEntryBytes(entry *logstore.Entry) int { return len(entry.Raft.Data) + entryOverheadBytes }

// catchUp holds the pieces of one follower. It exists while there are any, or while a damaged entry delays the next.
type catchUp struct {
	replicaID uint64
	// unread is the piece that the host is to read, or nil.
	unread *Piece
	// sent holds the pieces that await an acknowledgement, in index order.
	sent []*Piece
	// isNearEnd means that the last piece held every entry that was evicted when it was requested.
	isNearEnd bool
	// damagedReadCount counts the consecutive pieces that started with a damaged entry. The next is due at retryTick.
	damagedReadCount int
	retryTick        uint64
}

// catchUpList holds the catch-ups of one term of leadership.
type catchUpList struct {
	list []*catchUp
	// retainedBytes is the size of the applied entries that are kept in memory for them.
	retainedBytes int
}

// hasTimer reports whether a piece can time out or a read is to be retried.
// An unread piece needs no tick, because Set.SendPiece follows its read.
func (l *catchUpList) hasTimer() bool {
	return slices.ContainsFunc(l.list, func(c *catchUp) bool { return len(c.sent) > 0 || c.damagedReadCount > 0 })
}

func (l *catchUpList) findCatchUp(replicaID uint64) *catchUp {
	for _, c := range l.list {
		if c.replicaID == replicaID {
			return c
		}
	}
	return nil
}

// updateCatchUps releases the pieces that are finished, and requests those that followers can take.
func (l *catchUpList) updateCatchUps(r *replica) {
	if !r.raft.ConsumeEvictedRead() && len(l.list) == 0 {
		return
	}
	for i := range r.leader.followers {
		l.updateCatchUp(r, &r.leader.followers[i])
	}
	l.list = slices.DeleteFunc(l.list, func(c *catchUp) bool {
		if r.leader.findFollower(c.replicaID) == nil {
			c.releasePieces(r)
		}
		return c.unread == nil && len(c.sent) == 0 && c.damagedReadCount == 0
	})
	if l.hasTimer() {
		r.activate()
	}
	if l.retainedBytes > 0 {
		r.evictApplied(0)
	}
}

func (l *catchUpList) updateCatchUp(r *replica, f *follower) {
	c, progress := l.findCatchUp(f.replicaID), r.raft.GetProgress(f.replicaID)
	isEvicted := r.log.GetBase().Index < progress.Next && progress.Next <= r.raft.GetLastEvictedIndex()
	if c == nil && !isEvicted {
		return
	}
	if !progress.IsReplicating || f.isBlocked || !r.set.Host.GetStore(f.storeID).Live {
		if c != nil {
			c.releasePieces(r)
		}
		return
	}
	if c == nil {
		c = &catchUp{replicaID: f.replicaID}
		l.list = append(l.list, c)
	}
	c.sent = slices.DeleteFunc(c.sent, func(piece *Piece) bool {
		isFinished := piece.sentIndex <= progress.Match || r.set.tickCount > piece.sentTick+pieceTimeoutTicks
		if isFinished {
			r.set.Host.ReleasePiece(piece)
		}
		return isFinished
	})
	isUrgent := isEvicted && r.leader.isWaitingFor(f)
	if c.unread != nil && (!isEvicted || c.unread.firstIndex != progress.Next || (isUrgent && !c.unread.IsUrgent)) {
		c.releaseUnreadPiece(r)
	}
	if !isEvicted {
		c.damagedReadCount = 0
	}
	if c.unread == nil && isEvicted && !progress.IsPaused && r.set.tickCount >= c.retryTick {
		base, lastIndex := r.log.GetBase(), r.raft.GetLastEvictedIndex()
		meanBytes := r.applied.GetSizeSince(base).InlineBytes/(r.applied.Index-base.Index) + entryOverheadBytes
		c.unread = &Piece{
			GroupID: r.log.GroupID(), StoreID: f.storeID, IsUrgent: isUrgent,
			EstimatedBytes: int64(min(meanBytes*(lastIndex+1-progress.Next), PieceBytes)), firstIndex: progress.Next, lastIndex: lastIndex,
		}
		r.set.Host.ReadPiece(c.unread)
	}
}

// isWaitingFor reports whether more than the follower's own reads wait until it has caught up.
func (l *leaderState) isWaitingFor(f *follower) bool {
	if l.log.GroupID() == MetaGroupID || l.transferee == f.replicaID {
		return true
	}
	if f.isLearner || l.raft.GetCommit() == l.log.GetLast().Index {
		return false
	}
	currentCount := 1
	for i := range l.followers {
		other := &l.followers[i]
		if store := l.set.Host.GetStore(other.storeID); !other.isLearner && !other.isBlocked && store.Live && !store.Stalled &&
			l.raft.GetProgress(other.replicaID).Next > l.raft.GetLastEvictedIndex() {
			currentCount++
		}
	}
	return currentCount < l.getDescriptor().GetQuorum()
}

// isWaitingForPiece reports whether the follower has nothing to answer until the host has read its piece.
func (l *catchUpList) isWaitingForPiece(raft *raftgroup.Group, f *follower) bool {
	c := l.findCatchUp(f.replicaID)
	return c != nil && c.unread != nil && raft.GetMatch(f.replicaID)+1 == c.unread.firstIndex
}

// SendPiece reports that the host has read a piece. It ignores one that was released.
func (s *Set) SendPiece(piece *Piece) {
	entries := piece.entries
	piece.entries = nil
	r := s.replicas[piece.GroupID]
	if r == nil || r.leader == nil {
		return
	}
	defer r.haltOnPanic()
	position := slices.IndexFunc(r.leader.catchUps.list, func(c *catchUp) bool { return c.unread == piece })
	if position < 0 {
		return
	}
	// Only a truncation removes applied entries of a leader, and it removes the first ones.
	if !errors.Is(piece.err, logstore.ErrEntryMissing) {
		r.checkRead(piece.err)
	} else if piece.firstIndex > r.log.GetBase().Index {
		checkStorage(fmt.Errorf("%w: %w", logstore.ErrDamaged, piece.err))
	}
	c := r.leader.catchUps.list[position]
	if len(entries) == 0 && logstore.AsDamagedEntry(piece.err) != nil {
		c.postponeDamagedPiece(r)
		return
	}
	c.damagedReadCount = 0
	r.raft.SendEntries(c.replicaID, entries)
	r.markDirty()
	piece.sentIndex, piece.sentTick = piece.firstIndex+uint64(len(entries))-1, s.tickCount
	c.unread, c.sent, c.isNearEnd = nil, append(c.sent, piece), piece.sentIndex == piece.lastIndex
	piece.sentIndex = min(piece.sentIndex, r.raft.GetProgress(c.replicaID).Next-1)
}

// postponeDamagedPiece waits for the repair of the piece's first entry (I13). If that takes long, another voter
// gets the leadership. That happens once for each entry, because its copy may be damaged too.
func (c *catchUp) postponeDamagedPiece(r *replica) {
	index := c.unread.firstIndex
	c.releaseUnreadPiece(r)
	c.damagedReadCount++
	c.retryTick = r.set.tickCount + damagedPieceRetryTicks
	if c.damagedReadCount < maxDamagedReadCount || r.getRare().damage.transferredIndex == index || r.leader.transferee != 0 {
		return
	}
	for i := range r.leader.followers {
		if f := &r.leader.followers[i]; !f.isLearner && r.raft.GetMatch(f.replicaID) >= index && r.leader.isCaughtUp(f) {
			r.editRare().damage.transferredIndex = index
			r.leader.transferLeader(f)
			return
		}
	}
}

func (c *catchUp) releaseUnreadPiece(r *replica) {
	if c.unread != nil {
		r.set.Host.ReleasePiece(c.unread)
		c.unread = nil
		r.activate() // The follower may need heartbeats again.
	}
}

func (c *catchUp) releasePieces(r *replica) {
	c.releaseUnreadPiece(r)
	for _, piece := range c.sent {
		r.set.Host.ReleasePiece(piece)
	}
	c.sent, c.damagedReadCount = nil, 0
}

// stopCatchUps runs when the leadership ends.
func (l *catchUpList) stopCatchUps(r *replica) {
	for _, c := range l.list {
		c.releasePieces(r)
	}
	l.list = nil
	if l.retainedBytes > 0 {
		r.evictApplied(0)
	}
}

// evictApplied drops the applied entries from memory, of which addedBytes are new. A leader keeps them
// while it reads a follower's last piece. A busy group would otherwise evict more during every read.
func (r *replica) evictApplied(addedBytes int) {
	if leader := r.leader; leader != nil {
		isNeeded := slices.ContainsFunc(leader.catchUps.list, func(c *catchUp) bool { return c.isNearEnd && c.unread != nil })
		if isNeeded && r.set.retainedBytes+addedBytes <= maxRetainedBytes {
			leader.catchUps.retainedBytes += addedBytes
			r.set.retainedBytes += addedBytes
			return
		}
		r.set.retainedBytes -= leader.catchUps.retainedBytes
		leader.catchUps.retainedBytes = 0
	}
	r.log.Evict(r.applied.Index)
}

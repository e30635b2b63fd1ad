package raftgroup

import (
	"errors"
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// checkQuorumTicks is how long a ticking leader waits for a quorum, or for a transfer.
const checkQuorumTicks = 20

var errNotAcceptingProposals = errors.New("the member does not lead, or is transferring the leadership")

// leadership is the state of a leader. It lasts for one term at most. The leader is always a voter.
type leadership struct {
	// followers has an element for every other member of the configuration, in firstFollowers if they fit.
	followers      []progress
	firstFollowers [2]progress
	// firstIndex is that of the first entry of this term. All later entries are of this term too.
	firstIndex uint64
	// membershipIndex is at least the index of the log's last membership change.
	membershipIndex uint64
	// transferee is the voter that is to lead next, or 0.
	transferee uint64
	// reads holds the unconfirmed reads. readCount is the number of reads in this term, and so the sequence number of the last one.
	reads     []pendingRead
	readCount uint64
	// elapsedTicks counts from the last check of the quorum, or from the start of a transfer.
	elapsedTicks   int
	hasEvictedRead bool
}

// becomeLeader appends an empty entry, whose commit also commits the entries of earlier terms (§5.4.2, §8).
func (g *Group) becomeLeader() {
	g.assert(g.durable.term == g.term && g.durable.vote == g.id, "a leader's own vote is durable")
	lastIndex := g.log.GetLast().Index
	g.campaign, g.leaderID = nil, g.id
	g.leader = &leadership{firstIndex: lastIndex + 1, membershipIndex: lastIndex}
	g.updateFollowers(false)
	g.appendOwnEntry(logstore.EntryNormal, nil)
}

// Propose appends entry to the leader's log. It fails only if the member
// does not lead or is transferring the leadership. It does not retain entry.
func (g *Group) Propose(entry *pb.Entry) error {
	if !g.isAcceptingProposals() {
		return errNotAcceptingProposals
	}
	data, err := entry.MarshalVT()
	g.owner.CheckStorage(err)
	g.appendOwnEntry(logstore.EntryNormal, data)
	return nil
}

func (g *Group) isAcceptingProposals() bool { return g.leader != nil && g.leader.transferee == 0 }

func (g *Group) appendOwnEntry(entryType logstore.EntryType, data []byte) {
	g.owner.CheckStorage(g.log.Append([]logstore.RaftEntry{{Index: g.log.GetLast().Index + 1, Term: g.term, Type: entryType, Data: data}}))
	g.markDirty()
}

// advanceCommit commits the entries that are durable on a majority of the voters, which need not include
// the leader. Only an entry of this term commits by being counted: a later leader may replace any other (§5.4.2).
func (g *Group) advanceCommit() {
	index := g.leader.computeQuorumValue(g.durable.lastIndex, func(f *progress) uint64 { return f.match })
	if index >= g.leader.firstIndex {
		g.raiseCommit(index)
	}
}

// computeQuorumValue returns the highest value that a majority of the voters has reached. ownValue is the leader's.
func (l *leadership) computeQuorumValue(ownValue uint64, getValue func(*progress) uint64) uint64 {
	values := append(make([]uint64, 0, 8), ownValue)
	for i := range l.followers {
		if f := &l.followers[i]; !f.isLearner {
			values = append(values, getValue(f))
		}
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// Tick makes a leader send heartbeats. Every checkQuorumTicks calls, it abandons
// a transfer, and steps down unless a majority has responded (thesis 6.2).
func (g *Group) Tick() {
	l := g.leader
	if l == nil {
		return
	}
	if l.elapsedTicks++; l.elapsedTicks >= checkQuorumTicks {
		if l.computeQuorumValue(1, func(f *progress) uint64 { return encodeFlag(f.hasResponded, 1) }) == 0 {
			g.becomeFollower(g.term)
			return
		}
		l.elapsedTicks, l.transferee = 0, 0
		for i := range l.followers {
			l.followers[i].hasResponded = false
		}
	}
	g.sendHeartbeats()
}

// TransferLeader stops proposals, and makes a voter campaign once it has the whole log (thesis 3.10).
func (g *Group) TransferLeader(replicaID uint64) {
	if f := g.findFollower(replicaID); f != nil && !f.isLearner && g.leader.transferee != replicaID {
		g.leader.transferee, g.leader.elapsedTicks = replicaID, 0
		g.continueTransfer(f)
		g.markDirty()
	}
}

func (g *Group) continueTransfer(f *progress) {
	if f.id == g.leader.transferee && f.match == g.log.GetLast().Index {
		g.AnnounceCommit(f.id) // A voter that does not know of its promotion would not campaign.
		g.send(g.prepareEnvelope(KindTimeoutNow, f.id))
	}
}

// IsTransferring reports whether a transfer has neither ended nor timed out.
func (g *Group) IsTransferring() bool { return g.leader != nil && g.leader.transferee != 0 }

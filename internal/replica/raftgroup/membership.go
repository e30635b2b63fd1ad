package raftgroup

import (
	"errors"
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// Each change affects one member, so every majority of one configuration overlaps every majority of the
// next (thesis 4.1). Unlike in the thesis, a change takes effect when it is applied, and so is never undone.
// Three rules keep two configurations that are further apart from both electing or committing:
//
//   - A leader proposes a change only after it has applied the previous one, and an entry of its own term.
//   - So whoever stores a change learns that the previous one is committed, and stores that with it (receiveAppend).
//   - A member campaigns only after it has applied all that it knows to be committed (canCampaign).

var errMembershipChangePending = errors.New("the leader has not applied the last membership change, or an entry of its term")

// ProposeMembership proposes next, which must differ from the applied configuration in the member replicaID
// alone. It fails as Propose does, and until every earlier change and an entry of the current term are applied.
func (g *Group) ProposeMembership(next *pb.Descriptor, replicaID uint64) error {
	if !g.isAcceptingProposals() {
		return errNotAcceptingProposals
	}
	if g.appliedIndex < max(g.leader.membershipIndex, g.leader.firstIndex) {
		return errMembershipChangePending
	}
	for _, member := range slices.Concat(g.descriptor.Members, next.Members) {
		g.assert(member.ReplicaId == replicaID || g.descriptor.FindReplica(member.ReplicaId).EqualVT(next.FindReplica(member.ReplicaId)), "a change affects one member")
	}
	data, err := encodeMembershipChange(next, replicaID)
	g.owner.CheckStorage(err)
	g.appendOwnEntry(logstore.EntryMembershipChange, data)
	g.leader.membershipIndex = g.log.GetLast().Index
	return nil
}

// ApplyMembership makes a committed membership change take effect, and returns its configuration, which must not change.
func (g *Group) ApplyMembership(entry logstore.RaftEntry) *pb.Descriptor {
	descriptor, err := DecodeMembershipChange(entry.Data)
	g.owner.CheckStorage(err)
	switch g.setDescriptor(descriptor); {
	case g.leader == nil:
		g.campaign = nil // Its votes were counted in the former configuration.
	case !g.isVoter(g.id):
		g.becomeFollower(g.term) // Thesis 4.2.2.
	default:
		g.updateFollowers(true)
		if !g.isVoter(g.leader.transferee) {
			g.leader.transferee = 0
		}
		g.advanceCommit()
		g.markDirty()
	}
	return descriptor
}

func (g *Group) setDescriptor(descriptor *pb.Descriptor) {
	for _, member := range descriptor.Members {
		g.assert(descriptor.FindReplica(member.ReplicaId) == member, "a configuration lists each replica once")
	}
	g.descriptor = descriptor
}

func (g *Group) isVoter(replicaID uint64) bool {
	member := g.descriptor.FindReplica(replicaID)
	return member != nil && !member.Learner
}

// updateFollowers aligns the leader's followers with the configuration. It
// probes new ones at the end of its log, and gives them the value hasResponded.
func (g *Group) updateFollowers(hasResponded bool) {
	var followers []progress
	for _, member := range g.descriptor.Members {
		if member.ReplicaId == g.id {
			continue
		}
		f := progress{id: member.ReplicaId, next: g.log.GetLast().Index + 1, needsAppend: true, hasResponded: hasResponded}
		if known := g.findFollower(f.id); known != nil {
			f = *known
		}
		f.isLearner = member.Learner
		followers = append(followers, f)
	}
	g.leader.followers = append(g.leader.firstFollowers[:0], followers...)
}

package raftgroup

import "slices"

// A Group has no election timer. Its owner calls ForgetLeader when it suspects the leader, and Campaign
// some time later. A campaign starts with a pre-vote, so that a member which cannot win raises no term.

// transferContext marks the vote requests of a candidate that its leader has sent a KindTimeoutNow.
const transferContext = "CampaignTransfer"

// campaign is the state of one pre-vote or election.
type campaign struct {
	// responseKind and term identify the responses that grant it. A pre-vote is for the next term.
	responseKind Kind
	term         uint64
	// respondedIDs lists the voters whose first response was counted, and grantedCount is the number that granted.
	respondedIDs []uint64
	grantedCount int
}

// ForgetLeader lets a follower grant votes again.
func (g *Group) ForgetLeader() {
	if g.leader == nil && g.campaign == nil {
		g.becomeFollower(g.term)
	}
}

// canCampaign requires every committed entry to be applied. The member
// could otherwise count votes in a configuration that is two changes old.
func (g *Group) canCampaign() bool {
	return g.leader == nil && g.appliedIndex == g.commit && g.isVoter(g.id)
}

// Campaign starts a pre-vote. A leader, a learner and a member with unapplied committed entries ignore it.
func (g *Group) Campaign() {
	if !g.canCampaign() {
		return
	}
	g.becomeFollower(g.term)
	g.campaign = &campaign{responseKind: KindPreVoteResponse, term: g.term + 1}
	last := g.log.GetLast()
	for _, member := range g.descriptor.Members {
		if !member.Learner && member.ReplicaId != g.id {
			e := g.prepareEnvelope(KindPreVote, member.ReplicaId)
			e.Term, e.Index, e.LogTerm = g.campaign.term, last.Index, last.Term
			g.addCommitTerm(e)
			g.send(e)
		}
	}
	g.sendWhenDurable(heldMessage{kind: KindPreVoteResponse, to: g.id, term: g.campaign.term})
}

// startElection enters the next term as a candidate. Its requests wait for the
// write of its vote, because it could otherwise win that term again after a restart.
func (g *Group) startElection(isTransfer bool) {
	g.becomeFollower(g.term + 1)
	g.vote, g.campaign = g.id, &campaign{responseKind: KindVoteResponse, term: g.term}
	g.saveHardState()
	last := g.log.GetLast()
	for _, member := range g.descriptor.Members {
		if !member.Learner && member.ReplicaId != g.id {
			g.sendWhenDurable(heldMessage{kind: KindVote, to: member.ReplicaId, term: g.term, index: last.Index, logTerm: last.Term, isTransfer: isTransfer})
		}
	}
	g.sendWhenDurable(heldMessage{kind: KindVoteResponse, to: g.id, term: g.term})
}

// receiveVoteRequest answers a KindPreVote or a KindVote. It does not consult the configuration:
// a learner may be a voter by now, and the candidate may have joined since (thesis 4.1).
func (g *Group) receiveVoteRequest(e *Envelope) {
	if e.Term > g.term && g.leaderID != 0 && string(e.Context) != transferContext {
		return // A member that is cut off or removed must not depose a working leader (thesis 4.2.3).
	}
	response := heldMessage{kind: KindPreVoteResponse, to: e.From, term: e.Term}
	if e.Kind == KindVote {
		if g.EnterTerm(e.Term); e.Term < g.term {
			return
		}
		response.kind = KindVoteResponse
	}
	switch {
	case !g.isVoteAvailable(e) || !g.isUpToDate(e.LogTerm, e.Index):
		response.term, response.isRejection = g.term, true
	case e.Kind == KindVote:
		g.vote = e.From
		g.saveHardState()
	}
	g.sendWhenDurable(response)
}

// isVoteAvailable reports whether the member can vote for the sender of e in e.Term: once in each term (§5.2).
func (g *Group) isVoteAvailable(e *Envelope) bool {
	if e.Term != g.term {
		return e.Term > g.term
	}
	return g.vote == e.From || (g.vote == 0 && g.leaderID == 0)
}

// isUpToDate reports whether a log with that last entry has every entry that this member may have helped to commit (§5.4.1).
func (g *Group) isUpToDate(lastTerm, lastIndex uint64) bool {
	own := g.log.GetLast()
	return lastTerm > own.Term || (lastTerm == own.Term && lastIndex >= own.Index)
}

// receiveVoteResponse counts a response of another voter, or the member's own once it is durable. A rejection must be of g.term.
func (g *Group) receiveVoteResponse(e *Envelope) {
	c := g.campaign
	if c == nil || e.Kind != c.responseKind || (!e.Reject && e.Term != c.term) || !g.isVoter(e.From) || slices.Contains(c.respondedIDs, e.From) {
		return
	}
	if c.respondedIDs = append(c.respondedIDs, e.From); !e.Reject {
		c.grantedCount++
	}
	quorum, rejectedCount := g.descriptor.GetQuorum(), len(c.respondedIDs)-c.grantedCount
	switch {
	case c.grantedCount >= quorum && c.responseKind == KindPreVoteResponse:
		g.startElection(false)
	case c.grantedCount >= quorum:
		g.becomeLeader()
	case g.descriptor.CountVoters()-rejectedCount < quorum:
		g.becomeFollower(g.term)
	}
}

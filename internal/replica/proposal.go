package replica

import (
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	// The proposals that await an answer are bounded for each group and for each Set (I8).
	maxGroupPendingBytes  = 16 << 20
	maxSetPendingBytes    = 32 << 20
	proposalOverheadBytes = 256
	// maxEntryBytes is the size at which an entry takes no further batches.
	maxEntryBytes = 256 << 10
	// proposalGraceTicks is how long a former leader waits to learn the result of its entries.
	proposalGraceTicks = 10
)

// request is a write that the leader sequences, such as an Append.
type request interface {
	// sequence checks the request against the leader's tail state. It either adds
	// p to an entry or answers it.
	sequence(s *sequencer, p *proposal)
	// complete is called once, with nil after the request took effect.
	complete(r *replica, err *api.Error)
}

// proposal is the state of a request. It is in leaderState.queue until it is sequenced, and then in replica.proposed until it is applied.
type proposal struct {
	request   request
	next      *proposal
	sizeBytes int
	// index and term locate the entry, once it is proposed.
	index, term           uint64
	isApplied, isFinished bool
	// expirationTick is when the proposal fails with an unknown outcome. It is set when the leadership ends.
	expirationTick uint64
}

func (s *Set) enqueueProposal(target Target, p *proposal) {
	r, err := s.findLeader(target)
	p.sizeBytes += proposalOverheadBytes
	if err == nil && (r.pendingBytes+p.sizeBytes > maxGroupPendingBytes || s.pendingBytes+p.sizeBytes > maxSetPendingBytes) {
		err = api.Refusedf(api.Code_CODE_OVERLOADED, "node %s has too many uncommitted bytes to accept a write to group %s", s.getOwnAddress(), target)
	}
	if err == nil {
		err = r.checkVoterCount(p.request)
	}
	if err != nil {
		p.request.complete(nil, err)
		return
	}
	r.pendingBytes += p.sizeBytes
	s.pendingBytes += p.sizeBytes
	r.leader.queue.push(p)
	r.markDirty()
	if r.leader.tail == nil {
		r.activate() // commitStall needs ticks.
	}
}

// finishProposal completes p unless p.isFinished, because after a panic a finished proposal may still be in the sequencer or in a barrier.
func (r *replica) finishProposal(p *proposal, err *api.Error) {
	if p.isFinished {
		return
	}
	p.isFinished = true
	r.pendingBytes -= p.sizeBytes
	r.set.pendingBytes -= p.sizeBytes
	p.request.complete(r, err)
}

// sequencer turns a leader's queue into entries. It checks each request against
// the whole log, uncommitted tail included, so a duplicate or a failed condition
// never enters the log and applying an entry cannot fail.
type sequencer struct {
	*replica
	tail *groupState
	now  entryTime
	// producer is that of the Append which is being sequenced, as tail has it.
	producer producer
	// taken holds the proposals that are being sequenced, so that a panic can fail them.
	taken []*proposal
	// entry is being filled with the proposals in entryProposals.
	entry          pb.Entry
	entryBytes     int
	entryProposals []*proposal
	// sequencedBytes is the log size of entry, which the log does not hold yet.
	sequencedBytes uint64
	// requiredPriority is priorityDead, or else the priority that a leader needs to accept a request which this one refused.
	requiredPriority leaderPriority
}

func (l *leaderState) proposeQueued() {
	if l.queue.isEmpty() || l.tail == nil || l.transferee != 0 {
		return
	}
	if count := l.keys.countReadyProposals(&l.queue); count > 0 {
		l.sequenceProposals(count)
	}
	l.keys.readQueueKeys(l.replica)
}

// sequenceProposals takes the first count proposals from the queue.
func (l *leaderState) sequenceProposals(count int) {
	s := &l.set.sequencer
	now, hasTime := l.chooseEntryTime()
	s.replica, s.tail, s.now, s.requiredPriority = l.replica, l.tail, now, priorityDead
	hasQuorum := hasTime && l.members.hasLiveQuorum(l.set.Host)
	for range count {
		s.taken = append(s.taken, l.queue.pop())
	}
	for _, p := range s.taken {
		if hasQuorum {
			p.request.sequence(s, p)
		} else {
			l.finishProposal(p, api.Refusedf(api.Code_CODE_UNAVAILABLE, "group %s has no reachable majority", l.getTarget()))
		}
	}
	s.proposeEntry()
	s.taken = slices.Delete(s.taken, 0, count)
	if s.requiredPriority != priorityDead {
		l.transferLeadershipIfDegraded(s.requiredPriority)
	}
	l.activate()
}

// admitEntryPart reports whether every replica can apply part, which p adds to an entry, and refuses p
// otherwise (I14). It must precede the change of the tail state.
func (s *sequencer) admitEntryPart(p *proposal, part *pb.Entry) bool {
	err := part.CheckApplicable()
	if err != nil {
		s.finishProposal(p, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "group %s could not apply the write: %v", s.getTarget(), err))
	}
	return err == nil
}

// proposeEntry proposes the entry that is being filled, if any.
func (s *sequencer) proposeEntry() {
	if len(s.entryProposals) == 0 {
		return
	}
	s.entry.TimeUnixMs, s.entry.TimeUncertaintyMs = s.now.unixMs, s.now.uncertaintyMs
	s.entry.LeaderToken = s.issueLeaderToken()
	s.recordProposed(s.raft.Propose(&s.entry))
	clear(s.entry.Batches)
	s.entry.Payload, s.entry.Batches, s.entry.Command, s.entryBytes = nil, s.entry.Batches[:0], nil, 0
	s.entry.RestoredTimeUnixMs, s.sequencedBytes = nil, 0
}

// recordProposed handles Raft's answer to the proposal of s.entryProposals. Raft
// refuses only if it has stepped down since the last updateRole, which then discards
// the tail state and fails every barrier.
func (s *sequencer) recordProposed(err error) {
	if err == nil {
		s.leader.lastIndex++
	}
	for _, p := range s.entryProposals {
		if err != nil {
			s.finishProposal(p, s.newNotLeaderError())
			continue
		}
		p.index, p.term = s.leader.lastIndex, s.raft.GetTerm()
		s.proposed.push(p)
	}
	clear(s.entryProposals)
	s.entryProposals = s.entryProposals[:0]
}

// answerWhenCommitted answers p without an entry, once every entry in s.tail, on which answer depends, is applied
// and a quorum has confirmed the leadership.
func (s *sequencer) answerWhenCommitted(p *proposal, answer *api.Error) {
	minIndex := s.leader.lastIndex
	if len(s.entryProposals) > 0 {
		minIndex++
	}
	r := s.replica
	r.leader.addBarrier(minIndex, func(refusal *api.Error) {
		if refusal != nil {
			answer = refusal
		}
		r.finishProposal(p, answer)
	})
	s.leader.barriers[len(s.leader.barriers)-1].isAppend = p.isAppend()
}

// decideProposals moves the proposals at or below entry.Index, and those of earlier terms
// than entry.Term, to r.decided. Only those with the entry's index and term were applied.
func (r *replica) decideProposals(entry *logstore.Entry) {
	for p := r.proposed.first; p != nil && (p.index <= entry.Index || p.term < entry.Term); p = r.proposed.first {
		p.isApplied = p.index == entry.Index && p.term == entry.Term
		r.decided.push(r.proposed.pop())
	}
}

// finishDecidedProposals answers r.decided. It must follow the truncation in
// applyThrough, so that a truncation has taken effect here when it is acknowledged.
func (r *replica) finishDecidedProposals() {
	for p := r.decided.pop(); p != nil; p = r.decided.pop() {
		if p.isApplied {
			r.finishProposal(p, nil)
		} else {
			r.finishProposal(p, r.newUnknownError("another node became the leader"))
		}
	}
}

func (r *replica) expireProposals() {
	if !r.proposed.isEmpty() && r.set.tickCount >= r.proposed.first.expirationTick {
		r.failProposed("the node lost the leadership")
	}
}

func (r *replica) failProposed(cause string) {
	if !r.decided.isEmpty() || !r.proposed.isEmpty() {
		err := r.newUnknownError(cause)
		r.failProposals(&r.decided, err)
		r.failProposals(&r.proposed, err)
	}
}

// failProposals empties list.
func (r *replica) failProposals(list *proposalList, err *api.Error) {
	for p := list.pop(); p != nil; p = list.pop() {
		r.finishProposal(p, err)
	}
}

func (r *replica) newUnknownError(cause string) *api.Error {
	err := api.Unknownf(api.Code_CODE_UNAVAILABLE, "the write to group %s may or may not commit: %s", r.getTarget(), cause)
	err.LeaderAddress = r.newNotLeaderError().LeaderAddress
	return err
}

package raftgroup

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/testing/slow"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomSchedulesMatchTheOracle")
	seedCount = flag.Uint64("seed-count", 200, "number of seeds of TestRandomSchedulesMatchTheOracle")
)

const (
	maxTestReplicaID = 8
	faultStepCount   = 4000
	maxFrameCount    = 200
)

// pairedCluster is one group of pairedMembers. A seed decides the order of all inputs, deliveries, writes and crashes.
type pairedCluster struct {
	t      *testing.T
	random *rand.Rand
	// members holds replica ID i+1 at index i. Those that are added later start with the first configuration too.
	members []*pairedMember
	// frames holds the encoded envelopes in flight.
	frames [][]byte
	// oracleShare is the chance that a start sends the oracle's messages.
	oracleShare float64
	// isolatedID is the member that gets and sends nothing, and stalledID the one whose writes wait, or 0.
	isolatedID, stalledID uint64
	stepCount             int
	counts                map[string]int

	// committedTerms holds the term of the committed entry at each index, and commitTerms the term in which it was first seen as committed.
	committedTerms, commitTerms []uint64
	leaders                     map[uint64]*pairedMember
	// minReadIndexes holds, by read ID, the highest committed index at the request.
	minReadIndexes []uint64
}

func startPairedCluster(t *testing.T, seed uint64) *pairedCluster {
	c := &pairedCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), oracleShare: []float64{0, 0.5}[seed%2], counts: map[string]int{},
		committedTerms: []uint64{0, 1}, commitTerms: []uint64{0, 1}, leaders: map[uint64]*pairedMember{},
	}
	descriptor := makeDescriptor([]int{3, 3, 4, 5}[c.random.IntN(4)])
	for id := uint64(1); id <= maxTestReplicaID; id++ {
		image := &diskImage{term: 1, base: logstore.Position{Index: 1, Term: 1}, descriptor: descriptor}
		c.members = append(c.members, c.startMember(id, image, c.drawBool(c.oracleShare)))
	}
	return c
}

func (c *pairedCluster) drawBool(probability float64) bool { return c.random.Float64() < probability }

func (c *pairedCluster) getCommit() uint64 { return uint64(len(c.committedTerms) - 1) }

// checkSafety checks the properties of the paper's figure 3 without the oracle, and that reads are linearizable.
func (c *pairedCluster) checkSafety(m *pairedMember) {
	for index := m.log.GetBase().Index; index <= m.commit; index++ {
		term, _ := m.log.GetTerm(index)
		if index > c.getCommit() {
			c.committedTerms, c.commitTerms = append(c.committedTerms, term), append(c.commitTerms, m.term)
			c.counts["committed entry"]++
		}
		if c.committedTerms[index] != term {
			m.check(false, "state machine safety: committed index %d with term %d, and another member with %d", index, term, c.committedTerms[index])
		}
	}
	if m.leader != nil && c.leaders[m.term] != m {
		m.check(c.leaders[m.term] == nil, "election safety: term %d has two leaders", m.term)
		c.leaders[m.term] = m
		c.counts["election"]++
		for index := m.log.GetBase().Index; index <= c.getCommit() && c.commitTerms[index] < m.term; index++ {
			m.check(m.hasEntry(index, c.committedTerms[index]), "leader completeness: the leader of term %d lacks index %d", m.term, index)
		}
	}
	for readID, index := range m.readIndexes {
		m.check(index >= c.minReadIndexes[readID], "linearizability: read at index %d after the commit of %d", index, c.minReadIndexes[readID])
		c.counts["confirmed read"]++
	}
}

func (c *pairedCluster) sendEnvelope(e *Envelope) {
	if e.From == c.isolatedID || e.To == c.isolatedID {
		return
	}
	c.counts[e.Kind.String()]++
	if e.Reject {
		c.counts["rejected "+e.Kind.String()]++
	}
	if c.frames = append(c.frames, e.AppendTo(nil)); len(c.frames) > maxFrameCount {
		position := c.random.IntN(len(c.frames))
		c.frames = slices.Delete(c.frames, position, position+1)
	}
}

// deliverFrame returns the receiver, whose turn the caller ends.
func (c *pairedCluster) deliverFrame(frame []byte, mayCut bool) *pairedMember {
	e, _, err := new(Decoder).Decode(frame)
	require.NoError(c.t, err)
	if mayCut && len(e.Entries) > 0 && c.drawBool(0.15) {
		e.CutEntries(c.random.IntN(len(e.Entries)))
	}
	m := c.members[e.To-1]
	m.receive(e)
	return m
}

// deliverRandomFrame mostly takes a recent frame, so that the others become very late. A duplicate stays in flight.
func (c *pairedCluster) deliverRandomFrame(lossProbability float64) *pairedMember {
	if len(c.frames) == 0 {
		return nil
	}
	position := len(c.frames) - 1 - c.random.IntN(min(len(c.frames), 6))
	if c.drawBool(0.1) {
		position = c.random.IntN(len(c.frames))
	}
	frame := c.frames[position]
	if c.frames = slices.Delete(c.frames, position, position+1); c.drawBool(0.1) {
		c.frames = slices.Insert(c.frames, 0, frame)
	}
	if c.drawBool(lossProbability) {
		return nil
	}
	return c.deliverFrame(frame, true)
}

// drawMember returns one of the members that satisfy isEligible, or nil.
func (c *pairedCluster) drawMember(isEligible func(*pairedMember) bool) *pairedMember {
	eligible := slices.DeleteFunc(slices.Clone(c.members), func(m *pairedMember) bool { return !isEligible(m) })
	if len(eligible) == 0 {
		return nil
	}
	return eligible[c.random.IntN(len(eligible))]
}

func (m *pairedMember) isLeading() bool { return m.leader != nil }
func (m *pairedMember) isMember() bool  { return m.descriptor.FindReplica(m.id) != nil }

// hasAppliedOwnEntry is the owner's condition for a read.
func (m *pairedMember) hasAppliedOwnEntry() bool {
	return m.isLeading() && m.hasEntry(m.appliedIndex, m.term)
}

func (m *pairedMember) forgetLeader() {
	m.ForgetLeader()
	m.CheckStorage(m.oracle.ForgetLeader())
}

func (m *pairedMember) requestCampaign() {
	m.startCampaign(m.Campaign, func() { m.CheckStorage(m.oracle.Campaign()) })
}

func (m *pairedMember) tick() {
	if m.Tick(); m.oracle.BasicStatus().Lead == m.id {
		m.oracle.Tick()
	}
}

func (m *pairedMember) propose() {
	entry := &pb.Entry{TimeUnixMs: int64(m.c.stepCount)}
	if m.c.drawBool(0.01) {
		entry.Batches = []*pb.Batch{{Records: make([]byte, maxMessageBytes/2)}}
	}
	data, _ := entry.MarshalVT()
	err, expected := m.Propose(entry), m.oracle.Propose(data)
	m.check((err == nil) == (expected == nil), "the proposal returned %v, expected %v", err, expected)
}

// changeMembership adds, promotes, demotes or removes a member. Two voters remain, because the library does not number the reads of a single one.
func (m *pairedMember) changeMembership() {
	next := m.descriptor.CloneVT()
	next.Index = m.log.GetLast().Index + 1
	member := next.Members[m.c.random.IntN(len(next.Members))]
	switch {
	case next.NextReplicaId <= maxTestReplicaID && len(next.Members) < 6 && m.c.drawBool(0.25):
		member = &pb.Member{ReplicaId: next.NextReplicaId, Learner: true}
		next.Members, next.NextReplicaId = append(next.Members, member), next.NextReplicaId+1
	case member.Learner && m.c.drawBool(0.3):
		next.Members = slices.DeleteFunc(next.Members, func(other *pb.Member) bool { return other == member })
	case member.Learner || next.CountVoters() > 2:
		member.Learner = !member.Learner
	default:
		return
	}
	if m.ProposeMembership(next, member.ReplicaId) == nil {
		// The library turns a change that it refuses into an empty entry, which fails the comparison of the entries.
		m.CheckStorage(m.oracle.proposeMembership(next, member.ReplicaId))
	}
}

func (m *pairedMember) requestRead() {
	readID := uint64(len(m.c.minReadIndexes))
	m.c.minReadIndexes = append(m.c.minReadIndexes, m.c.getCommit())
	m.RequestReadIndex(readID)
	m.oracle.ReadIndex(binary.BigEndian.AppendUint64(nil, readID))
}

func (m *pairedMember) drawFollowerID() uint64 {
	return m.leader.followers[m.c.random.IntN(len(m.leader.followers))].id
}

// restart loses the writes that are not durable, and may change the release.
func (m *pairedMember) restart() {
	m.c.counts["lost write"] += len(m.writes)
	m.c.members[m.id-1] = m.c.startMember(m.id, m.disk, m.c.drawBool(m.c.oracleShare))
	m.writes = nil
}

// action is an input for one of the members that satisfy isEligible.
type action struct {
	weight     float64
	isEligible func(*pairedMember) bool
	run        func(*pairedMember)
}

func (c *pairedCluster) listActions() []action {
	isLeading, isMember := (*pairedMember).isLeading, (*pairedMember).isMember
	return []action{
		{6, isLeading, (*pairedMember).propose},
		{4, isLeading, (*pairedMember).tick},
		{0.2, isLeading, func(m *pairedMember) {
			for range checkQuorumTicks / 2 {
				m.tick()
			}
		}},
		{2, (*pairedMember).hasAppliedOwnEntry, (*pairedMember).requestRead},
		{1.5, isLeading, (*pairedMember).changeMembership},
		{2, isLeading, func(m *pairedMember) { m.AnnounceCommit(m.drawFollowerID()) }},
		{0.5, isLeading, func(m *pairedMember) { m.SendKeepalive(m.drawFollowerID()) }},
		{0.2, isLeading, func(m *pairedMember) {
			id := m.drawFollowerID()
			m.TransferLeader(id)
			m.oracle.TransferLeader(id)
		}},
		{0.2, isMember, func(m *pairedMember) { m.SendSignal(KindResume, m.leaderID) }},
		{0.05, isMember, func(m *pairedMember) { m.enterTerm(m.term + 1) }},
		{1.5, isMember, (*pairedMember).forgetLeader},
		{1, isMember, (*pairedMember).requestCampaign},
		{0.1, isMember, func(m *pairedMember) {
			for _, other := range c.members {
				other.forgetLeader()
				other.endTurn()
			}
			m.requestCampaign()
		}},
		{0.4, isMember, func(m *pairedMember) {
			m.endTurn()
			if base, applied := m.log.GetBase().Index, m.oracle.BasicStatus().Applied; applied > base {
				m.truncate(applied - c.random.Uint64N(min(applied-base, 4)))
			}
		}},
		{0.2, isMember, func(m *pairedMember) { c.isolatedID = encodeFlag(c.drawBool(0.6), m.id) }},
		{0.1, isLeading, func(m *pairedMember) { c.isolatedID = m.id }},
		{0.2, isMember, func(m *pairedMember) { c.stalledID = encodeFlag(c.drawBool(0.5), m.id) }},
		{0.3, isMember, (*pairedMember).restart},
	}
}

func (c *pairedCluster) runFaults() {
	actions, totalWeight := c.listActions(), 0.0
	for i := range actions {
		actions[i].weight *= []float64{0.2, 1, 1, 3}[c.random.IntN(4)]
		totalWeight += actions[i].weight
	}
	lossProbability, writeShare := []float64{0, 0.05, 0.2}[c.random.IntN(3)], []float64{0.15, 0.3}[c.random.IntN(2)]
	for ; c.stepCount < faultStepCount; c.stepCount++ {
		var m *pairedMember
		if choice := c.random.Float64(); choice < writeShare {
			if m = c.drawMember(func(m *pairedMember) bool { return len(m.writes) > 0 && m.id != c.stalledID }); m != nil {
				m.completeWrite()
			}
		} else if choice < 0.8 {
			m = c.deliverRandomFrame(lossProbability)
		} else {
			position := 0
			for weight := c.random.Float64() * totalWeight; weight > actions[position].weight && position < len(actions)-1; position++ {
				weight -= actions[position].weight
			}
			if m = c.drawMember(actions[position].isEligible); m != nil {
				actions[position].run(m)
			}
		}
		// Several inputs may share a turn.
		if m != nil && c.members[m.id-1] == m && c.drawBool(0.8) {
			m.endTurn()
		} else {
			c.members[c.random.IntN(len(c.members))].endTurn()
		}
	}
}

// runUntilIdle completes every write, and delivers every frame in order.
func (c *pairedCluster) runUntilIdle() {
	for isBusy := true; isBusy; {
		for _, m := range c.members {
			for m.endTurn(); len(m.writes) > 0; m.endTurn() {
				m.completeWrite()
			}
		}
		frames := c.frames
		c.frames, isBusy = nil, len(frames) > 0
		for _, frame := range frames {
			c.deliverFrame(frame, false).endTurn()
		}
	}
}

// checkRecovery upgrades every member, and requires that a new entry reaches all members of the leader's configuration.
func (c *pairedCluster) checkRecovery() {
	c.isolatedID, c.oracleShare = 0, 0
	for _, m := range c.members {
		if m.sendsOracleMessages {
			m.restart()
		}
	}
	minIndex := c.getCommit() + 1
	for range 300 {
		c.stepCount++
		c.runUntilIdle()
		leader := c.drawMember((*pairedMember).isLeading)
		if leader == nil {
			for _, m := range c.members {
				m.forgetLeader()
			}
			c.drawMember((*pairedMember).isMember).requestCampaign()
			continue
		}
		if !slices.ContainsFunc(leader.descriptor.Members, func(member *pb.Member) bool { return c.members[member.ReplicaId-1].appliedIndex < minIndex }) {
			return
		}
		leader.propose()
		leader.tick()
	}
	c.t.Fatalf("violated \"liveness\": index %d has not reached every member", minIndex)
}

// TestRandomSchedulesMatchTheOracle runs clusters of this package alone for even seeds, and mixed with the library for odd ones.
func TestRandomSchedulesMatchTheOracle(t *testing.T) {
	slow.SkipIfShort(t)
	var mutex sync.Mutex
	totals := map[string]int{}
	t.Cleanup(func() {
		t.Logf("event counts: %v", totals)
		for _, kind := range []string{
			"election", "committed entry", "confirmed read", "membership change", "restored snapshot", "learned commit", "lost write",
			"TimeoutNow", "Resume", "Commit", "Keepalive", "rejected AppendResponse", "rejected VoteResponse", "rejected PreVoteResponse",
		} {
			// A replay of a few seeds, or a failed run, need not reach every event.
			require.True(t, totals[kind] > 0 || *seedCount < 100 || t.Failed(), "no seed reached the event %q", kind)
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			defer func() {
				if cause := recover(); cause != nil {
					t.Errorf("panic at seed %d: %v\n%s", seed, cause, debug.Stack())
				}
			}()
			c := startPairedCluster(t, seed)
			c.runFaults()
			c.checkRecovery()
			mutex.Lock()
			defer mutex.Unlock()
			for kind, count := range c.counts {
				totals[kind] += count
			}
		})
	}
}

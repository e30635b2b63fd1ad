package raftgroup

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// diskImage is what a restart finds after a write.
type diskImage struct {
	term, vote uint64
	base       logstore.Position
	descriptor *pb.Descriptor
	entries    []*logstore.Entry
}

// getCommit returns the lowest commit index that the product's restart can find.
func (image *diskImage) getCommit() uint64 {
	if len(image.entries) == 0 {
		return image.base.Index
	}
	return max(image.base.Index, image.entries[len(image.entries)-1].GetCommit())
}

// holds reports whether the image has the entry, or has truncated its index.
func (image *diskImage) holds(index, term uint64) bool {
	offset := int(index) - int(image.base.Index) - 1
	return offset < 0 || (offset < len(image.entries) && image.entries[offset].Term == term)
}

func encodeTestSnapshot(t *testing.T, base logstore.Position, descriptor *pb.Descriptor) []byte {
	data, err := (&pb.Snapshot{Base: base.ToProto(), Group: descriptor}).MarshalVT()
	require.NoError(t, err)
	return data
}

func decodeTestSnapshot(t *testing.T, data []byte) *pb.Snapshot {
	snapshot := &pb.Snapshot{}
	require.NoError(t, snapshot.UnmarshalVT(data))
	return snapshot
}

// oracleMessage is a message of the oracle. requiredTerm is the term in which the Group must send it too, or 0.
type oracleMessage struct {
	*raftpb.Message
	requiredTerm uint64
}

type submittedWrite struct {
	write *logstore.Write
	image *diskImage
	held  []oracleMessage
}

// pairedMember is one process that runs a Group and an oracle on the same inputs, and compares them after each turn.
// The messages of only one of them reach the network. It is the Group's Owner.
type pairedMember struct {
	Group
	c      *pairedCluster
	oracle *oracle
	// sendsOracleMessages makes the member act as an earlier release.
	sendsOracleMessages bool

	disk   *diskImage
	writes []submittedWrite
	// descriptors holds the configuration at the log's base and each later applied one.
	descriptors []*pb.Descriptor
	// released holds the oracle's messages whose writes are durable.
	released []oracleMessage
	// sent and oracleSent hold the messages of the turn, which began in turnTerm.
	sent       []Envelope
	oracleSent []oracleMessage
	turnTerm   uint64
	// readIndexes holds the confirmed reads of the turn by ID.
	readIndexes map[uint64]uint64
	// changedTerm is the last term in which a membership change was applied.
	changedTerm uint64
	logText     bytes.Buffer
}

func (c *pairedCluster) startMember(id uint64, image *diskImage, sendsOracleMessages bool) *pairedMember {
	m := &pairedMember{
		c: c, oracle: startOracle(c.t, id, image), sendsOracleMessages: sendsOracleMessages, disk: image,
		descriptors: []*pb.Descriptor{image.descriptor}, readIndexes: map[uint64]uint64{},
	}
	// No entry is evicted, so the log never reads its store.
	log := new(logstore.Store).NewLog(testGroupID, id)
	log.Restore(image.base, &pb.Checkpoint{})
	for _, entry := range image.entries {
		log.SetHardState(image.term, image.vote, entry.GetCommit())
		m.CheckStorage(log.Append([]logstore.RaftEntry{entry.Raft}))
	}
	log.SetHardState(image.term, image.vote, image.getCommit())
	log.TakeWrite()
	m.Init(&Shared{Logger: slog.New(slog.NewTextHandler(&m.logText, nil))}, m, log, image.descriptor, image.base.Index)
	m.endTurn()
	return m
}

func (m *pairedMember) Send(e *Envelope) {
	copied := *e
	copied.Entries, copied.Context = slices.Clone(e.Entries), slices.Clone(e.Context)
	m.sent = append(m.sent, copied)
}

func (m *pairedMember) Submit(write *logstore.Write) {
	image := &diskImage{base: m.log.GetBase(), descriptor: m.descriptors[0]}
	image.term, image.vote, _ = m.log.GetHardState()
	m.CheckStorage(m.log.VisitEntries(image.base.Index+1, m.log.GetLast().Index, func(entry *logstore.Entry) bool {
		image.entries = append(image.entries, entry)
		return true
	}))
	m.writes = append(m.writes, submittedWrite{write: write, image: image})
}

func (m *pairedMember) ApplyEntries(firstIndex, lastIndex uint64) {
	m.CheckStorage(m.log.VisitEntries(firstIndex, lastIndex, func(entry *logstore.Entry) bool {
		m.check(m.disk.holds(entry.Index, entry.Term), "applied entry %d is not durable", entry.Index)
		expected, err := m.oracle.storage.Entries(entry.Index, entry.Index+1, 1)
		m.CheckStorage(err)
		m.check(bytes.Equal(expected[0].Data, entry.Raft.Data) && uint64(expected[0].GetType()) == uint64(entry.Raft.Type), "entry %d differs from the oracle's", entry.Index)
		if entry.IsMembershipChange() {
			m.descriptors, m.changedTerm = append(m.descriptors, m.ApplyMembership(entry.Raft)), m.term
			voterIDs := m.oracle.applyMembership(entry.Raft.Data)
			m.check(len(voterIDs) == m.descriptor.CountVoters() && !slices.ContainsFunc(voterIDs, func(id uint64) bool { return !m.isVoter(id) }), "the oracle has voters %v", voterIDs)
			m.c.counts["membership change"]++
		}
		return true
	}))
}

func (m *pairedMember) RestoreSnapshot(data []byte) {
	snapshot := decodeTestSnapshot(m.c.t, data)
	m.log.Restore(logstore.NewPosition(snapshot.Base), &pb.Checkpoint{})
	m.descriptors = []*pb.Descriptor{snapshot.Group}
	m.c.counts["restored snapshot"]++
}

func (m *pairedMember) MakeSnapshot() []byte {
	return encodeTestSnapshot(m.c.t, m.log.GetBase(), m.descriptors[0])
}

func (m *pairedMember) MarkDirty()                       {}
func (m *pairedMember) UpdateRole(bool)                  {}
func (m *pairedMember) ConfirmRead(readID, index uint64) { m.readIndexes[readID] = index }
func (m *pairedMember) CanCampaign() bool                { return m.isVoter(m.id) }
func (m *pairedMember) CheckStorage(err error)           { m.check(err == nil, "%v", err) }

func (m *pairedMember) CheckRead(err error) bool {
	m.CheckStorage(err)
	return true
}

func (m *pairedMember) check(holds bool, format string, args ...any) {
	if !holds {
		m.c.t.Helper()
		m.c.t.Fatalf("violated %q on replica %d at step %d", fmt.Sprintf(format, args...), m.oracle.id, m.c.stepCount)
	}
}

// startCampaign runs campaign, and campaignOracle unless a committed entry is unapplied: the library refuses only if that
// is a membership change. It runs neither while only the oracle has yet to apply, as it does after a change of the term.
func (m *pairedMember) startCampaign(campaign, campaignOracle func()) {
	if status := m.oracle.BasicStatus(); m.appliedIndex < status.GetCommit() {
		campaign()
	} else if status.Applied == status.GetCommit() {
		campaign()
		campaignOracle()
	}
}

func (m *pairedMember) enterTerm(term uint64) {
	m.EnterTerm(term)
	if term > m.oracle.BasicStatus().GetTerm() {
		m.oracle.receive(Envelope{Kind: KindKeepalive, From: MaxReplicaID, To: m.id, Term: term}, logstore.Position{})
		m.CheckStorage(m.oracle.ForgetLeader())
	}
}

func (m *pairedMember) receive(e *Envelope) {
	last := m.log.GetLast()
	if (e.Kind == KindPreVote || e.Kind == KindPreVoteResponse) && m.LearnCommit(e) {
		// The library takes a commit index only from a leader.
		term := max(m.oracle.BasicStatus().GetTerm(), e.getSenderTerm())
		m.oracle.receive(Envelope{Kind: KindKeepalive, From: e.From, To: m.id, Term: term, Commit: e.SenderCommit}, logstore.Position{Index: last.Index, Term: term})
		m.CheckStorage(m.oracle.ForgetLeader())
		m.c.counts["learned commit"]++
	}
	switch e.Kind {
	case KindTimeoutNow:
		m.enterTerm(e.Term)
		m.startCampaign(func() { m.Receive(e) }, func() { m.oracle.receive(*e, last) })
	case KindSnapshot:
		snapshot := decodeTestSnapshot(m.c.t, e.Snapshot)
		m.ReceiveSnapshot(e, snapshot.Base, snapshot.Group)
		m.oracle.receive(*e, last)
	default:
		m.Receive(e)
		m.oracle.receive(*e, last)
	}
}

// completeWrite makes the oldest write durable. As in the Group, its entries count at once, and a vote at the end of the turn.
func (m *pairedMember) completeWrite() {
	completed := m.writes[0]
	m.writes, m.disk = m.writes[1:], completed.image
	m.CompleteWrite(completed.write)
	for _, held := range completed.held {
		if held.GetTo() == m.id && held.GetType() != raftpb.MsgVoteResp && held.GetType() != raftpb.MsgPreVoteResp {
			m.oracle.step(held.Message)
		} else {
			m.released = append(m.released, held)
		}
	}
}

// truncate drops the entries through index, which both have applied.
func (m *pairedMember) truncate(index uint64) {
	base, err := m.log.GetPosition(index)
	m.CheckStorage(err)
	for len(m.descriptors) > 1 && m.descriptors[1].Index <= index {
		m.descriptors = m.descriptors[1:]
	}
	m.CheckStorage(m.log.Truncate(&pb.Truncation{BeforeOffset: base.NextOffset, ThroughIndex: index, Through: base.ToProto()}, &pb.Checkpoint{AppliedIndex: index}))
	m.oracle.truncate(m.MakeSnapshot())
}

// endTurn handles what both have ready, compares them, and sends the messages of one.
func (m *pairedMember) endTurn() {
	for hasWork := true; hasWork; {
		m.SubmitWrite()
		m.handleOracleReady()
		hasWork = m.HandleReady() || m.oracle.HasReady()
	}
	m.compareState()
	m.compareMessages()
	m.compareReads()
	m.c.checkSafety(m)
	if m.sendsOracleMessages {
		m.sent = m.sent[:0]
		for _, message := range m.oracleSent {
			m.sent = append(m.sent, convertMessage(message.Message))
		}
	}
	for i := range m.sent {
		m.c.sendEnvelope(&m.sent[i])
	}
	m.sent, m.oracleSent, m.turnTerm = nil, nil, m.term
	clear(m.readIndexes)
	clear(m.oracle.readIndexes)
}

func (m *pairedMember) handleOracleReady() {
	// A change of the term makes the Group lose its held messages.
	requiredTerm := encodeFlag(m.term == m.turnTerm, m.term)
	immediate, held := m.oracle.takeReady()
	for _, message := range immediate {
		m.oracleSent = append(m.oracleSent, oracleMessage{message, requiredTerm})
	}
	queue := &m.released
	if len(m.writes) > 0 {
		queue = &m.writes[len(m.writes)-1].held
	}
	for _, message := range held {
		*queue = append(*queue, oracleMessage{message, requiredTerm})
	}
	for _, message := range m.released {
		if message.GetTo() == m.id {
			m.oracle.step(message.Message)
		} else {
			m.oracleSent = append(m.oracleSent, message)
		}
	}
	m.released = nil
}

func (m *pairedMember) compareState() {
	type state struct {
		term, vote, leaderID, commit, lastIndex, lastTerm, transferee uint64
		role                                                          raft.StateType
		matches                                                       [maxTestReplicaID + 1]uint64
	}
	actual := state{leaderID: m.GetLeaderID(), lastIndex: m.log.GetLast().Index, lastTerm: m.log.GetLast().Term}
	actual.term, actual.vote, actual.commit = m.log.GetHardState()
	status := m.oracle.Status()
	expected := state{term: status.GetTerm(), vote: status.GetVote(), leaderID: status.Lead, commit: status.GetCommit(), transferee: status.LeadTransferee, role: status.RaftState}
	expected.lastIndex, _ = m.oracle.storage.LastIndex()
	expected.lastTerm, _ = m.oracle.storage.Term(expected.lastIndex)
	for id, progress := range status.Progress {
		if id != m.id {
			actual.matches[id], expected.matches[id] = m.GetMatch(id), progress.Match
		}
	}
	switch {
	case m.leader != nil:
		actual.role, actual.transferee = raft.StateLeader, m.leader.transferee
	case m.campaign != nil && m.campaign.responseKind == KindVoteResponse:
		actual.role = raft.StateCandidate
	case m.campaign != nil:
		actual.role = raft.StatePreCandidate
	}
	if actual != expected {
		m.check(false, "state %+v, expected %+v", actual, expected)
	}
	m.check(m.GetTerm() == expected.term && m.GetCommit() == expected.commit, "reported term %d and commit index %d", m.GetTerm(), m.GetCommit())
	m.check(m.appliedIndex >= status.Applied && (len(m.writes) > 0 || m.appliedIndex == status.Applied), "applied index %d, expected %d", m.appliedIndex, status.Applied)
	m.check(m.logText.Len() == 0, "%s", &m.logText)
}

// compareMessages omits what only a leader sends, which depends on flow control. The oracles of its receivers check that.
func (m *pairedMember) compareMessages() {
	type summary struct {
		kind                                 Kind
		to, term, index, logTerm, rejectHint uint64
		isRejection                          bool
		context                              string
	}
	summarize := func(e Envelope) (s summary, isCompared bool) {
		return summary{e.Kind, e.To, e.Term, e.Index, e.LogTerm, e.RejectHint, e.Reject, string(e.Context)},
			!slices.Contains([]Kind{KindAppend, KindSnapshot, KindHeartbeat, KindKeepalive, KindCommit, KindTimeoutNow, KindResume}, e.Kind)
	}
	var actual, expected []summary
	for _, e := range m.sent {
		if s, isCompared := summarize(e); isCompared {
			actual = append(actual, s)
		}
	}
	for _, message := range m.oracleSent {
		s, isCompared := summarize(convertMessage(message.Message))
		expected = append(expected, s)
		covers := func(sent summary) bool {
			if s.kind == KindAppendResponse && !s.isRejection {
				sent.index = min(sent.index, s.index)
			}
			return sent == s
		}
		if isCompared && message.requiredTerm == m.term && !slices.ContainsFunc(actual, covers) {
			m.check(false, "sent %+v without the oracle's %+v", actual, s)
		}
	}
	for _, s := range actual {
		if !slices.Contains(expected, s) {
			m.check(false, "sent %+v, and the oracle only %+v", s, expected)
		}
	}
}

// compareReads allows for the Group's counting the responses at the end of the turn, in its role and configuration of that time.
func (m *pairedMember) compareReads() {
	if m.leader != nil && m.changedTerm != m.term && !maps.Equal(m.readIndexes, m.oracle.readIndexes) {
		m.check(false, "confirmed reads %v, expected %v", m.readIndexes, m.oracle.readIndexes)
	}
}

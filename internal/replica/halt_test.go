package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// Figure 8 of the Raft paper: the leader of term 4 commits an entry of term 2, whose index the leader of term 3 had used.
func TestDelayedAppendInTheTurnOfALearnedCommitDoesNotHalt(t *testing.T) {
	t.Parallel()
	const groupID = MetaGroupID + 1
	host := &startBenchmarkHosts(t, 0)[0]
	descriptor := &pb.Descriptor{GroupId: groupID, Index: 1}
	for id := range uint64(benchmarkStoreCount) {
		descriptor.Members = append(descriptor.Members, &pb.Member{ReplicaId: id + 1, StoreId: id + 1})
	}
	host.set.Create(descriptor, func() {})
	receiveAppend := func(leaderID, term uint64) {
		entries := []logstore.RaftEntry{{Index: 2, Term: term}}
		host.set.Receive(leaderID, &Envelope{GroupID: groupID, Kind: raftgroup.KindAppend, From: leaderID, To: 1, Term: term, Index: 1, LogTerm: 1, Entries: entries})
	}
	receiveAppend(2, 2)
	host.set.HandleStoreEvent(2, StoreRestarted)
	runTicks(1, host)

	host.set.Receive(2, &Envelope{GroupID: groupID, Kind: raftgroup.KindPreVoteResponse, Reject: true, From: 2, To: 1, Term: 4, SenderCommit: 2, SenderCommitTerm: 2})
	receiveAppend(3, 3)
	runTicks(1, host)
	r := host.set.replicas[groupID]
	require.Nil(t, r.halt)
	require.Equal(t, []uint64{2, 2, 4}, []uint64{r.applied.Index, r.applied.Term, r.raft.GetTerm()})
}

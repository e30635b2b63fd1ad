package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// generateEnvelopes returns envelopes of every kind whose terms and indexes are near those of a new group.
func generateEnvelopes(t testing.TB, seed uint64) (encoded []byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	draw := func() uint64 { return 1 + random.Uint64N(5) }
	for range 12 {
		// Group 2 exists, and group 4 does not.
		e := &replica.Envelope{
			GroupID: 2 + draw()/5*2, Kind: raftgroup.KindAppend + raftgroup.Kind(random.IntN(int(raftgroup.KindWatch))), From: 3, To: 1 + random.Uint64N(2),
			Term: draw(), Index: draw(), LogTerm: draw(), Commit: draw() - 1, RejectHint: draw(), SenderCommit: draw(), TruncatedIndex: draw(), FirstOffset: draw(),
		}
		switch random.IntN(4) {
		case 0:
			truncation := &pb.Truncation{BeforeOffset: draw() - 1, ThroughIndex: draw()}
			data := encodeEntry(t, &pb.Entry{Command: &pb.Command{Kind: &pb.Command_Truncate{Truncate: truncation}}})
			e.Kind, e.Index, e.LogTerm = raftgroup.KindAppend, 3, 2
			e.Entries = []logstore.RaftEntry{{Term: e.Term, Type: logstore.EntryType(draw() / 5), Data: data}}
		case 1:
			snapshot := &pb.Snapshot{
				Base: &pb.Position{Index: draw(), Term: draw()}, Group: catalog.NewDescriptor(e.GroupID, "name", []uint64{1, 2, 3}),
				State: &pb.GroupState{Index: draw(), KeyCount: draw() / 4}, Streamed: true,
			}
			data, err := snapshot.MarshalVT()
			require.NoError(t, err)
			e.Kind, e.Snapshot = raftgroup.KindSnapshot, data
		}
		encoded = e.AppendTo(encoded)
	}
	return encoded
}

// Whatever a faulty peer sends to one group, the other groups of the same worker go on, also after a restart (I14).
func FuzzEnvelopesStopNoOtherGroup(f *testing.F) {
	for seed := range uint64(16) {
		f.Add(generateEnvelopes(f, seed))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g, other := c.createGroup(), c.createGroup()
			g.appendRecords([]byte("data"))
			// A false acknowledgement can start an endless exchange, during which virtual time must pass.
			c.network.SetDelay(20 * time.Millisecond)
			for {
				envelope, rest, err := new(replica.Decoder).Decode(encoded)
				if encoded = rest; err != nil || envelope.GroupID == other.id {
					break
				}
				senderID, receiver := c.nodes[(envelope.From-1)%3].StoreID(), c.nodes[(envelope.To-1)%3]
				receiver.workers.getWorker(envelope.GroupID).post(task{run: func(set *replica.Set) { set.Receive(senderID, envelope) }})
				time.Sleep(time.Duration(envelope.RejectHint%3) * pollInterval)
			}
			time.Sleep(time.Second)
			for range 2 {
				for _, n := range c.nodes {
					if err := n.Err(); err != nil {
						// A peer's word that this store has lost an acknowledged entry concerns all its groups (I7).
						require.ErrorIs(t, err, ErrStoreLost)
						require.ErrorContains(t, err, "acknowledged index")
						return
					}
				}
				other.appendRecords([]byte("other"))
				other.requireRecordsOnAll(0, []byte("other"))
				for _, n := range c.nodes {
					storeID := n.StoreID()
					n.restart()
					require.Equal(t, storeID, n.StoreID(), "the store must survive")
				}
				time.Sleep(5 * time.Second)
			}
		}, withOneWorker)
	})
}

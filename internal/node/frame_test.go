package node

import (
	"bytes"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

// The workers split their runs again without a check, so every run must hold whole envelopes of that worker.
func FuzzReceiveFrame(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 2, 2, 0, 0, 0, 3, 9, 0, 0, 0, 0, 1, 0, 0, 0, 4})
	f.Add([]byte{1, 0, 0, 0, 2, 0xff, 0xff, 0xff, 0xff, 1})
	f.Add([]byte{1, 0, 0})
	f.Fuzz(func(t *testing.T, frame []byte) {
		if bytes.HasPrefix(frame, []byte(jobHeaderMarker)) {
			t.Skip("TestMalformedJobHeaderIsRefused covers it")
		}
		n := &Node{}
		for range 3 {
			n.workers = append(n.workers, &worker{node: n, maxInboxBytes: len(frame)})
		}
		err := peerHandler{n}.ReceiveFrame(7, frame)

		expected, rest := map[*worker][]byte{}, frame
		for len(rest) >= envelopeLengthBytes {
			end := envelopeLengthBytes + int(binary.LittleEndian.Uint32(rest))
			if end > len(rest) {
				break
			}
			groupID, _ := binary.Uvarint(rest[envelopeLengthBytes:end])
			owner := n.workers.getWorker(groupID)
			expected[owner], rest = append(expected[owner], rest[:end]...), rest[end:]
		}
		require.Equal(t, len(rest) > 0, err != nil, "error: %v", err)
		for _, w := range n.workers {
			var received []byte
			for _, posted := range w.inbox {
				received = append(received, posted.envelopes...)
				for run := posted.envelopes; len(run) > 0; {
					_, _, remainder, splitError := splitEnvelope(run)
					require.NoError(t, splitError)
					run = remainder
				}
			}
			require.True(t, bytes.HasPrefix(expected[w], received))
			require.True(t, err != nil || len(received) == len(expected[w]))
		}
	})
}

func TestOversizedEnvelopeLosesNoMessageOfAnotherGroup(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, leader := c.createGroup(), c.nodes[0]
		g.appendRecords([]byte("first"))
		synctest.Wait()
		proposal, err := leader.prepareAppend(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{Data: []byte("second")}}})
		require.NoError(t, err)
		isSaved := false
		proposal.Done = func(_ *replica.Append, err *api.Error) { isSaved = err == nil }
		oversized := &replica.Envelope{GroupID: g.id + 1, Kind: raftgroup.KindSnapshot, Snapshot: make([]byte, transport.MaxFrameBytes)}
		w := leader.workers.getWorker(g.id)
		w.post(task{run: func(set *replica.Set) {
			set.Append(proposal)
			set.Process()
			for _, follower := range c.listOthers(leader) {
				workerHost{w}.Send(follower.StoreID(), oversized)
			}
		}})
		// A lost message is repeated only after a tick without a response.
		time.Sleep(replica.TickInterval / 2)
		synctest.Wait()
		require.True(t, isSaved)
	})
}

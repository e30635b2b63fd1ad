package node

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// Whatever a faulty peer sends on a bulk connection, the node keeps its payloads and takes new ones.
func FuzzBulkMessagesLoseNoPayload(f *testing.F) {
	const groupID = 2
	for kind := range pb.BulkMessage_Kind(len(pb.BulkMessage_Kind_name)) {
		var encoded bytes.Buffer
		for _, kind := range []pb.BulkMessage_Kind{kind, pb.BulkMessage_KIND_CHUNK, pb.BulkMessage_KIND_END, pb.BulkMessage_KIND_ABORT} {
			message := &pb.BulkMessage{
				Kind: kind, GroupId: groupID, UploadId: make([]byte, api.UploadIDBytes), SizeBytes: 10,
				SnapshotRequest: &pb.SnapshotRequest{GroupId: groupID, ReplicaId: 1}, EntryRequest: &pb.EntryRequest{},
			}
			if kind != pb.BulkMessage_KIND_OFFER {
				message.PayloadInfo = &pb.PayloadInfo{}
			}
			_, err := protodelim.MarshalTo(&encoded, message)
			require.NoError(f, err)
		}
		f.Add(encoded.Bytes())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g, receiver, payload := c.createGroup(), c.nodes[0], generateData(1, api.SideloadThresholdBytes+1)
			g.appendRecords(payload)
			references, err := receiver.store.ListReferences()
			require.NoError(t, err)
			local, remote := net.Pipe()
			go func() {
				defer remote.Close()
				receiver.transfer.ServeBulk(c.nodes[1].StoreID(), remote)
			}()
			go func() { _, _ = io.Copy(io.Discard, local) }()
			for reader, message := bytes.NewReader(encoded), new(pb.BulkMessage); protodelim.UnmarshalFrom(reader, message) == nil; {
				// The fuzzer cannot guess an upload ID, so an empty payload info stands for the stored payload.
				if message.PayloadInfo.EqualVT(&pb.PayloadInfo{}) {
					message.PayloadInfo = references[0].PayloadInfo
				}
				if transport.WriteMessage(local, message) == nil && message.Kind == pb.BulkMessage_KIND_CHUNK {
					_, _ = local.Write(make([]byte, min(max(message.SizeBytes, 0), sidestore.ChunkBytes)))
				}
			}
			time.Sleep(time.Second)
			require.NoError(t, local.Close())
			g.appendRecords(payload)
			g.requireRecordsOnAll(0, payload, payload)
			c.requireCleanStop()
		}, withOneWorker)
	})
}

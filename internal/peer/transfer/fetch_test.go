package transfer

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// stageWithoutStore3 leaves data pinned on stores 1 and 2.
func stageWithoutStore3(t *testing.T, c *testCluster, uploadNumber uint64, data []byte) *pb.PayloadInfo {
	request := c.buildRequest(1, uploadNumber, data)
	request.Followers, request.Voters = []uint64{2}, []uint64{2}
	return c.nodes[1].mustStage(t, request).PayloadInfo()
}

// corruptChunk overwrites bytes in a chunk of the node's only side file.
func (n *testNode) corruptChunk(t *testing.T, index int64) {
	names, err := n.fs.List(n.directory)
	require.NoError(t, err)
	require.Len(t, names, 1)
	file, err := n.fs.OpenReadWrite(n.fs.PathJoin(n.directory, names[0]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("corrupt"), index*mib+9)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestFetchCombinesTheGoodChunksOfDamagedSources(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := generateData(1, 8*mib+3)
		payloadInfo := stageWithoutStore3(t, c, 1, data)
		c.nodes[1].corruptChunk(t, 5)
		c.nodes[2].corruptChunk(t, 2)
		require.NoError(t, c.nodes[3].Fetch(t.Context(), testGroupID, payloadInfo, []uint64{1, 2}, true))
		c.nodes[3].requirePayload(t, payloadInfo, data)
	})
}

func TestFetchTellsAMissingPayloadFromAnUnreachableSource(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		payloadInfo := stageWithoutStore3(t, c, 1, generateData(1, 2*mib))
		c.nodes[1].corruptChunk(t, 1)
		c.nodes[2].corruptChunk(t, 1)
		err := c.nodes[3].Fetch(t.Context(), testGroupID, payloadInfo, []uint64{1, 2}, false)
		requireRefusal(t, err, api.Code_CODE_NOT_FOUND, "damaged")
		c.nodes[2].stop()
		err = c.nodes[3].Fetch(t.Context(), testGroupID, payloadInfo, []uint64{1, 2}, false)
		requireRefusal(t, err, api.Code_CODE_UNAVAILABLE, "from node host2")
		require.Nil(t, c.nodes[3].files.Acquire(testGroupID, payloadInfo))

		err = c.nodes[3].Fetch(t.Context(), testGroupID, nil, []uint64{1}, false)
		requireRefusal(t, err, api.Code_CODE_INVALID_ARGUMENT, "upload ID has 0 bytes")
	})
}

func TestDownloadRejectsAChunkThatDiffersFromThePayloadInfo(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		payloadInfo := stageWithoutStore3(t, c, 1, generateData(1, 2*mib))
		request := &pb.BulkMessage{Kind: pb.BulkMessage_KIND_FETCH, GroupId: testGroupID, PayloadInfo: payloadInfo, FirstChunk: 1}
		conn, _, err := c.nodes[3].openStream(t.Context(), 1, peerTimeout, request, pb.BulkMessage_KIND_ACCEPT)
		require.NoError(t, err)
		defer conn.end(false)
		owner := &claim{}
		owner.writer.Store(&sidestore.Writer{})
		err = c.nodes[3].downloadChunk(t.Context(), conn, payloadInfo, owner, peerTimeout)
		require.ErrorIs(t, err, sidestore.ErrMismatch)
	})
}

func TestFetchLeavesAStalledSource(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := generateData(1, 4*mib)
		payloadInfo := stageWithoutStore3(t, c, 1, data)
		c.nodes[1].setFaults(t, onOperation(faultfs.OperationRead, faultfs.Rule{Stall: true, SkipCount: 2}))
		// Two fetches that superseded each other would restart at store 1 forever.
		ctx, cancel := context.WithTimeout(t.Context(), 2*peerTimeout)
		defer cancel()
		var fetches errgroup.Group
		for range 2 {
			fetches.Go(func() error { return c.nodes[3].Fetch(ctx, testGroupID, payloadInfo, []uint64{1, 2}, true) })
		}
		require.NoError(t, fetches.Wait())
		c.nodes[3].requirePayload(t, payloadInfo, data)
	})
}

// The fetches need many rounds of their admission, and only the first round may wait.
func TestManyFetchesWaitOnceForAStalledSource(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := generateData(1, windowBytes)
		var payloadInfos []*pb.PayloadInfo
		for uploadNumber := range uint64(3 * fetchWindowCount) {
			payloadInfos = append(payloadInfos, stageWithoutStore3(t, c, uploadNumber, data))
		}
		c.nodes[1].setFaults(t, onOperation(faultfs.OperationRead, faultfs.Rule{Stall: true}))
		startTime := time.Now()
		var fetches errgroup.Group
		for _, payloadInfo := range payloadInfos {
			fetches.Go(func() error { return c.nodes[3].Fetch(t.Context(), testGroupID, payloadInfo, []uint64{1, 2}, false) })
		}
		require.NoError(t, fetches.Wait())
		require.Less(t, time.Since(startTime), 4*time.Second)
	})
}

func TestFetchReturnsToASlowSourceThatHasTheOnlyCopy(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := generateData(1, 2*mib)
		payloadInfo := stageWithoutStore3(t, c, 1, data)
		c.nodes[2].corruptChunk(t, 0)
		c.nodes[1].setFaults(t, onOperation(faultfs.OperationRead, faultfs.Rule{Delay: peerTimeout / 2}))
		require.NoError(t, c.nodes[3].Fetch(t.Context(), testGroupID, payloadInfo, []uint64{1, 2}, true))
		c.nodes[3].requirePayload(t, payloadInfo, data)
	})
}

func TestConcurrentFetchesTransferAPayloadOnce(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		payloadInfo := stageWithoutStore3(t, c, 1, generateData(1, 7*mib))
		var fetches errgroup.Group
		for index := range 20 {
			fetches.Go(func() error {
				return c.nodes[3].Fetch(t.Context(), testGroupID, payloadInfo, []uint64{2}, index%2 == 0)
			})
		}
		require.NoError(t, fetches.Wait())
		require.EqualValues(t, 7*mib, c.nodes[3].writeRate.totalBytes.Load())
	})
}

func TestFetchJoinsARunningUpload(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.nodes[3].setFaults(t, onOperation(faultfs.OperationSync, faultfs.Rule{Delay: 3 * time.Second}))
		staged := c.nodes[1].mustStage(t, c.buildRequest(1, 1, generateData(1, 3*mib)))
		require.Equal(t, []uint64{2}, staged.ListSyncedStores())
		require.NoError(t, c.nodes[3].Fetch(t.Context(), testGroupID, staged.PayloadInfo(), nil, true))
		advanceTime(time.Second)
		require.Equal(t, []uint64{2, 3}, staged.ListSyncedStores())
	})
}

func TestFetchSupersedesAnUploadWhoseClientStalls(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := generateData(1, 3*mib)
		payloadInfo := stageWithoutStore3(t, c, 1, data)
		c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, 1, data)).send(t, data[:mib])
		advanceTime(time.Second)
		startTime := time.Now()
		require.NoError(t, c.nodes[3].Fetch(t.Context(), testGroupID, payloadInfo, []uint64{2}, true))
		require.Less(t, time.Since(startTime), 2*sourceTimeout)
		c.nodes[3].requirePayload(t, payloadInfo, data)
	})
}

func TestRepairReplacesADamagedFile(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data, n := generateData(1, 3*mib), c.nodes[2]
		payloadInfo := stageWithoutStore3(t, c, 1, data)
		reference := sidestore.Reference{Name: sidestore.FileName{GroupID: testGroupID, Index: 4, Term: 2}, PayloadInfo: payloadInfo}
		payload := n.files.Acquire(testGroupID, payloadInfo)
		_, err := n.files.Link([]sidestore.Link{{Payload: payload, Name: reference.Name}})
		require.NoError(t, err)
		payload.Unpin()
		n.corruptChunk(t, 1)
		require.ErrorIs(t, n.files.Verify(t.Context(), reference), sidestore.ErrDamaged)

		require.NoError(t, n.Repair(t.Context(), reference, []uint64{3, 1}))
		require.Empty(t, n.files.ListDamaged())
		require.NoError(t, n.files.Verify(t.Context(), reference))
	})
}

// FuzzReadMessage frames each input correctly, so that it reaches the decoder and the validation.
func FuzzReadMessage(f *testing.F) {
	payloadInfo := &pb.PayloadInfo{UploadId: make([]byte, api.UploadIDBytes), SizeBytes: mib + 1, ChunkChecksums: []uint64{1, 2}}
	for _, seed := range []*pb.BulkMessage{
		{Kind: pb.BulkMessage_KIND_OFFER, UploadId: payloadInfo.UploadId, SizeBytes: -1},
		{Kind: pb.BulkMessage_KIND_FETCH, PayloadInfo: payloadInfo, FirstChunk: 2},
		{Kind: pb.BulkMessage_KIND_FETCH, PayloadInfo: payloadInfo, FirstChunk: 3},
		{Kind: pb.BulkMessage_KIND_CHUNK, SizeBytes: mib + 1},
		{Kind: pb.BulkMessage_KIND_END},
		{Kind: pb.BulkMessage_KIND_ERROR},
	} {
		body, err := seed.MarshalVT()
		require.NoError(f, err)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var wire bytes.Buffer
		require.NoError(t, transport.WriteMessage(&wire, rawMessage(body)))
		message, err := readMessage(&wire, pb.BulkMessage_KIND_OFFER, pb.BulkMessage_KIND_FETCH, pb.BulkMessage_KIND_CHUNK, pb.BulkMessage_KIND_END)
		switch message.GetKind() {
		case pb.BulkMessage_KIND_CHUNK:
			require.True(t, message.SizeBytes > 0 && message.SizeBytes <= sidestore.ChunkBytes)
		case pb.BulkMessage_KIND_OFFER:
			require.True(t, message.PayloadInfo != nil || len(message.UploadId) == api.UploadIDBytes)
		case pb.BulkMessage_KIND_FETCH:
			require.LessOrEqual(t, message.FirstChunk, uint64(len(message.PayloadInfo.ChunkChecksums)))
			fallthrough
		case pb.BulkMessage_KIND_END:
			require.Len(t, message.PayloadInfo.ChunkChecksums, sidestore.CountChunks(int64(message.PayloadInfo.SizeBytes)))
		default:
			require.Error(t, err)
		}
	})
}

// rawMessage is a transport.Message that is already encoded.
type rawMessage []byte

func (m rawMessage) MarshalVT() ([]byte, error) { return m, nil }
func (rawMessage) UnmarshalVT([]byte) error     { return transport.ErrMalformed }

package transfer

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/health/degradation"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/testing/memnet"
)

const (
	mib            = 1 << 20
	testGroupID    = 5
	maxRecordBytes = 64 * mib
	// afterGracePeriod is longer than a side store keeps an unpinned staged payload.
	afterGracePeriod = 15 * time.Second
	// Nodes on memnet have small pools, so that requireFreeBytes allocates little.
	testIngestPoolBytes  = 64 * mib
	testReceivePoolBytes = 8 * mib
)

// testCluster holds stores 1 to n. nodes[0] is unused.
type testCluster struct {
	// failedDialCount is the number of the next dials that fail.
	failedDialCount atomic.Int64
	network         *memnet.Network
	nodes           []*testNode
	addresses       map[uint64]string
	// readBytesPerSecond, if set, limits the reads of each dialed connection.
	readBytesPerSecond atomic.Int64
}

// testNode is a real side store, transport and transfer service, with a transport.Handler that has no Raft behind it.
type testNode struct {
	*Service
	cluster   *testCluster
	fs        vfs.FS
	directory string
	listener  net.Listener
}

func (*testNode) ReceiveFrame(uint64, []byte) error       { return nil }
func (*testNode) PeerChanged(uint64, transport.PeerEvent) {}
func (*testNode) GetSyncPosition() transport.SyncPosition { return transport.SyncPosition{BootID: 1} }
func (*testNode) GetClusterID() uint64                    { return 1 }
func (n *testNode) GetAddress(store uint64) string        { return n.cluster.addresses[store] }
func (*testNode) LearnAddress(uint64, string)             {}
func (*testNode) GetLastSeenPeerPosition(uint64) transport.SyncPosition {
	return transport.SyncPosition{}
}
func (*testNode) CheckOwnPosition(uint64, transport.SyncPosition) error { return nil }
func (*testNode) RecordPeerPosition(uint64, transport.SyncPosition)     {}
func (*testNode) SyncPeerPosition(uint64, transport.SyncPosition) error { return nil }
func (n *testNode) GetHealth() transport.Health {
	return transport.Health{Space: uint8(n.files.GetSpaceLevel())}
}

// runOnMemnet runs test in virtual time on nodeCount stores with a fault layer. maxDiskBytes caps single stores.
func runOnMemnet(t *testing.T, nodeCount uint64, maxDiskBytes map[uint64]int64, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{network: memnet.New(), nodes: []*testNode{nil}, addresses: map[uint64]string{}}
		c.network.SetDelay(time.Millisecond)
		for store := uint64(1); store <= nodeCount; store++ {
			address := fmt.Sprintf("host%d", store)
			listener, err := c.network.Listen(address)
			require.NoError(t, err)
			config := sidestore.Config{FS: faultfs.New(vfs.Default, store), Directory: t.TempDir(), MaxDiskBytes: maxDiskBytes[store]}
			c.addNode(t, listener, c.newDialer(address), config)
			n := c.nodes[store]
			n.ingestPool, n.receivePool = sidestore.NewChunkPool(testIngestPoolBytes), sidestore.NewChunkPool(testReceivePoolBytes)
			n.queues = newQueues(scheduler.New(0), uploadWindowCount*windowBytes, testReceivePoolBytes)
		}
		c.connectNodes()
		advanceTime(time.Second)
		test(t, c)
	})
}

// startOnLoopback starts three stores with real sockets and directories.
func startOnLoopback(t testing.TB) *testCluster {
	c := &testCluster{nodes: []*testNode{nil}, addresses: map[uint64]string{}}
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		c.addNode(t, listener, nil, sidestore.Config{FS: vfs.Default, Directory: t.TempDir()})
	}
	c.connectNodes()
	return c
}

func (c *testCluster) addNode(t testing.TB, listener net.Listener, dial func(context.Context, string) (net.Conn, error), config sidestore.Config) {
	store, logger := uint64(len(c.nodes)), slog.New(slog.DiscardHandler)
	config.Logger = logger
	files, err := sidestore.Open(config)
	require.NoError(t, err)
	_, err = files.Recover(nil)
	require.NoError(t, err)
	n := &testNode{cluster: c, fs: config.FS, directory: config.FS.PathJoin(config.Directory, sidestore.DirectoryName), listener: listener}
	c.nodes, c.addresses[store] = append(c.nodes, n), listener.Addr().String()
	peers := transport.New(transport.Config{
		StoreID: store, Address: c.addresses[store], Dial: dial, Handler: n, Logger: logger,
		GetMinWireVersion: func() uint32 { return pb.MinClusterVersion }, Clock: &clock.Wall{}, Degradation: degradation.NewDetector(), Scheduler: scheduler.New(0),
	})
	n.Service = New(Config{Files: files, Transport: peers, Scheduler: scheduler.New(0), Logger: logger, MaxRecordBytes: maxRecordBytes})
	t.Cleanup(func() {
		if _, hasFaults := n.fs.(*faultfs.FS); hasFaults {
			n.setFaults(t)
		}
		n.stop()
		require.NoError(t, files.Close())
	})
}

func (c *testCluster) connectNodes() {
	for _, n := range c.nodes[1:] {
		go func() {
			for conn, err := n.listener.Accept(); err == nil; conn, err = n.listener.Accept() {
				go n.transport.ServeConn(conn)
			}
		}()
		for store := range c.addresses {
			n.transport.AddPeer(store)
		}
	}
}

func (n *testNode) stop() {
	_ = n.listener.Close()
	n.Close()
	n.transport.Close()
}

func (n *testNode) setFaults(t testing.TB, rules ...faultfs.Rule) {
	require.NoError(t, n.fs.(*faultfs.FS).SetFaults(faultfs.Faults{Rules: rules}))
}

func onOperation(operation faultfs.Operation, rule faultfs.Rule) faultfs.Rule {
	rule.Operations, rule.PathPattern = []faultfs.Operation{operation}, "side/*"
	return rule
}

// advanceTime runs the bubble for a span of virtual time.
func advanceTime(span time.Duration) {
	time.Sleep(span)
	synctest.Wait()
}

func generateData(seed byte, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// buildRequest returns an upload of data from leader to all other stores, with a majority as its quorum.
func (c *testCluster) buildRequest(leader, uploadNumber uint64, data []byte) StageRequest {
	request := StageRequest{
		GroupID:        testGroupID,
		UploadID:       binary.BigEndian.AppendUint64(make([]byte, 8), uploadNumber),
		SizeBytes:      int64(len(data)),
		FollowerQuorum: len(c.addresses) / 2,
		Source:         bytes.NewReader(data),
	}
	for store := uint64(1); store < uint64(len(c.nodes)); store++ {
		if store != leader {
			request.Followers = append(request.Followers, store)
		}
	}
	request.Voters = request.Followers
	return request
}

func (n *testNode) mustStage(t testing.TB, request StageRequest) *Staged {
	staged, err := n.Stage(t.Context(), request)
	require.NoError(t, err)
	t.Cleanup(staged.Release)
	return staged
}

type stageResult struct {
	staged *Staged
	err    error
}

// pendingUpload is an upload whose client is the test.
type pendingUpload struct {
	client *io.PipeWriter
	result chan stageResult
}

func (n *testNode) startUpload(ctx context.Context, t *testing.T, request StageRequest) pendingUpload {
	reader, writer := io.Pipe()
	t.Cleanup(func() { _ = writer.Close() })
	upload := pendingUpload{client: writer, result: make(chan stageResult, 1)}
	request.Source = reader
	go func() {
		staged, err := n.Stage(ctx, request)
		upload.result <- stageResult{staged, err}
	}()
	return upload
}

func (u pendingUpload) send(t *testing.T, data []byte) {
	_, err := u.client.Write(data)
	require.NoError(t, err)
}

func (u pendingUpload) finish(t *testing.T, data []byte) *Staged {
	u.send(t, data)
	require.NoError(t, u.client.Close())
	result := <-u.result
	require.NoError(t, result.err)
	t.Cleanup(result.staged.Release)
	return result.staged
}

func requireRefusal(t *testing.T, err error, code api.Code, message string) {
	t.Helper()
	require.IsType(t, &api.Error{}, err)
	require.Equal(t, code, api.GetCode(err), "%v", err)
	require.Equal(t, api.Outcome_OUTCOME_REFUSED, api.AsError(err).Outcome)
	require.ErrorContains(t, err, message)
}

func (n *testNode) requirePayload(t *testing.T, payloadInfo *pb.PayloadInfo, expected []byte) {
	t.Helper()
	payload := n.files.Acquire(testGroupID, payloadInfo)
	require.NotNil(t, payload)
	defer payload.Unpin()
	var actual []byte
	require.NoError(t, payload.ReadChunks(t.Context(), n.readPool, 0, len(payloadInfo.ChunkChecksums), scheduler.ClassRead,
		func(_ int, chunk *sidestore.Chunk) error {
			actual = append(actual, chunk.Bytes()...)
			return nil
		}))
	require.True(t, bytes.Equal(expected, actual), "payload differs")
	require.Equal(t, api.ComputeDigest(expected), payloadInfo.Digest)
}

// requireNothingLeft checks that no store has a file, a claim, an admission or a chunk.
func (c *testCluster) requireNothingLeft(t *testing.T) {
	t.Helper()
	advanceTime(2 * time.Second)
	for _, n := range c.nodes[1:] {
		names, err := n.fs.List(n.directory)
		require.NoError(t, err)
		require.Empty(t, names, "files of %s", n.listener.Addr())
		require.Empty(t, n.claims.claims)
		require.Empty(t, n.slowUploads.readers)
		for _, queue := range []*scheduler.Queue{n.queues.uploads, n.queues.smallUploads, n.queues.catchUpFetches, n.queues.quorumFetches, n.queues.receivedChunks} {
			require.Zero(t, queue.GetStats().InFlightBytes, queue.GetStats().Name)
		}
		requireFreeBytes(t, n.receivePool, testReceivePoolBytes)
	}
	requireFreeBytes(t, c.nodes[1].ingestPool, testIngestPoolBytes)
}

func requireFreeBytes(t *testing.T, pool *sidestore.ChunkPool, sizeBytes int) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for range sizeBytes / mib {
		chunk, err := pool.Get(ctx, mib)
		require.NoError(t, err, "a chunk was not released")
		defer chunk.Release()
	}
}

package transfer

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/scheduler"
)

type throttledConn struct {
	net.Conn
	bytesPerSecond int
}

func (c throttledConn) Read(data []byte) (int, error) {
	time.Sleep(time.Second / 10)
	return c.Conn.Read(data[:min(len(data), c.bytesPerSecond/10)])
}

func TestChunkDeadlineFollowsProgress(t *testing.T) {
	for name, test := range map[string]struct {
		bytesPerSecond int
		hasFallback    bool
		expected       error
	}{
		"slow link":                         {64 << 10, false, nil},
		"slow source with a fallback":       {64 << 10, true, os.ErrDeadlineExceeded},
		"chunk that takes over diskTimeout": {4 << 10, false, nil},
		"trickling source":                  {100, false, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
				payloadInfo, n := stageWithoutStore3(t, c, 1, generateData(1, mib)), c.nodes[3]
				request := &pb.BulkMessage{Kind: pb.BulkMessage_KIND_FETCH, GroupId: testGroupID, PayloadInfo: payloadInfo}
				conn, _, err := n.openStream(t.Context(), 1, peerTimeout, request, pb.BulkMessage_KIND_ACCEPT)
				require.NoError(t, err)
				defer conn.end(false)
				owner := n.claims.tryClaim(t.Context(), payloadKey{groupID: testGroupID, uploadID: string(payloadInfo.UploadId)})
				defer owner.release()
				require.NoError(t, n.createFile(owner, mib, scheduler.ClassCatchUp))
				err = n.downloadChunk(t.Context(), throttledConn{conn, test.bytesPerSecond}, payloadInfo, owner, getSourceTimeout(test.hasFallback))
				require.ErrorIs(t, err, test.expected)
			})
		})
	}
}

// dialedConn applies testCluster.readBytesPerSecond.
type dialedConn struct {
	net.Conn
	cluster *testCluster
}

func (c dialedConn) ReadTraffic() pacing.Traffic { return pacing.ReadTraffic(c.Conn) }

func (c dialedConn) Read(data []byte) (int, error) {
	bytesPerSecond := int(c.cluster.readBytesPerSecond.Load())
	if bytesPerSecond == 0 {
		return c.Conn.Read(data)
	}
	sizeBytes, err := c.Conn.Read(data[:min(len(data), bytesPerSecond/10)])
	time.Sleep(time.Duration(sizeBytes) * time.Second / time.Duration(bytesPerSecond))
	return sizeBytes, err
}

func (c *testCluster) newDialer(from string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		if c.failedDialCount.Add(-1) >= 0 {
			return nil, net.ErrClosed
		}
		conn, err := c.network.Dial(ctx, from, address)
		if err != nil {
			return nil, err
		}
		return dialedConn{conn, c}, nil
	}
}

func TestMessageDeadlineFollowsProgress(t *testing.T) {
	data := generateData(1, 3*mib)
	piece := &pb.SnapshotPiece{Keys: []*pb.KeyRecord{{Digest: data}}}
	fetchSnapshot := func(hasFallback bool) func(context.Context, *testNode) error {
		return func(ctx context.Context, n *testNode) error {
			return n.FetchSnapshot(ctx, 1, &pb.SnapshotRequest{}, false, hasFallback, func(*pb.SnapshotPiece) error { return nil })
		}
	}
	fetchEntries := func(ctx context.Context, n *testNode) error {
		_, err := n.requestEntries(ctx, 1, sourceTimeout, &pb.EntryRequest{})
		return err
	}
	for name, test := range map[string]struct {
		fetch          func(context.Context, *testNode) error
		bytesPerSecond int64
		expected       error
	}{
		"snapshot on a slow link":              {fetchSnapshot(false), 64 << 10, nil},
		"slow snapshot source with a fallback": {fetchSnapshot(true), 64 << 10, os.ErrDeadlineExceeded},
		"trickling snapshot source":            {fetchSnapshot(false), 2 << 10, os.ErrDeadlineExceeded},
		"entries on a slow link":               {fetchEntries, 64 << 10, nil},
		"trickling entry source":               {fetchEntries, 2 << 10, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			runOnMemnet(t, 2, nil, func(t *testing.T, c *testCluster) {
				c.nodes[1].readEntries = func(context.Context, *pb.EntryRequest) (*pb.EntryResponse, error) {
					return &pb.EntryResponse{Groups: []*pb.EntryCopies{{Entries: []*pb.EntryCopy{{Encoded: data}}}}}, nil
				}
				c.nodes[1].sendSnapshot = func(_ context.Context, _ *pb.SnapshotRequest, send func(*pb.SnapshotPiece) error) error {
					return errors.Join(send(piece), send(piece), send(&pb.SnapshotPiece{State: &pb.GroupState{}}))
				}
				c.readBytesPerSecond.Store(test.bytesPerSecond)
				err := test.fetch(t.Context(), c.nodes[2])
				c.readBytesPerSecond.Store(0)
				advanceTime(time.Second)
				require.ErrorIs(t, err, test.expected)
			})
		})
	}
}

func TestFetchFromASlowSourceTriesAnUnreachableOneAgain(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		payloadInfo, n := stageWithoutStore3(t, c, 1, generateData(1, 3*mib)), c.nodes[3]
		c.readBytesPerSecond.Store(64 << 10)
		c.failedDialCount.Store(1)
		result := make(chan error, 1)
		go func() { result <- n.Fetch(t.Context(), testGroupID, payloadInfo, []uint64{1, 2}, true) }()
		time.Sleep(8 * time.Second)
		require.EqualValues(t, 1, n.followers.get(2).fetchCount.Load(), "the source of the first chunk")
		time.Sleep(16 * time.Second)
		require.EqualValues(t, 1, n.followers.get(1).fetchCount.Load(), "the source of the second chunk")
		require.NoError(t, <-result)
	})
}

// Pings queue behind the piece for 4 s.
func TestSnapshotOnLinkThatDelaysPings(t *testing.T) {
	runOnMemnet(t, 2, nil, func(t *testing.T, c *testCluster) {
		c.nodes[1].sendSnapshot = func(_ context.Context, _ *pb.SnapshotRequest, send func(*pb.SnapshotPiece) error) error {
			return send(&pb.SnapshotPiece{Keys: []*pb.KeyRecord{{Digest: generateData(1, 128<<10)}}, State: &pb.GroupState{}})
		}
		fetchSnapshot := func() error {
			return c.nodes[2].FetchSnapshot(t.Context(), 1, &pb.SnapshotRequest{}, false, false, func(*pb.SnapshotPiece) error { return nil })
		}
		require.NoError(t, fetchSnapshot())
		c.network.SetBandwidth("host1", 32<<10)
		require.NoError(t, fetchSnapshot())
	})
}

// The sleeps stand for one stream's retransmission timeouts, while pings arrive. The large pieces exceed the connection's buffer, so the source waits too.
func TestStreamOnACongestedLinkOutlastsAPause(t *testing.T) {
	runOnMemnet(t, 2, nil, func(t *testing.T, c *testCluster) {
		piece := &pb.SnapshotPiece{Keys: []*pb.KeyRecord{{Digest: generateData(1, 3*mib)}}}
		const pieceTime, pauseTime = 24 * time.Second, 2 * peerTimeout
		c.nodes[1].sendSnapshot = func(_ context.Context, _ *pb.SnapshotRequest, send func(*pb.SnapshotPiece) error) error {
			err := send(piece)
			time.Sleep(pieceTime + pauseTime)
			c.network.SetBandwidth("host1", 0) // Pings must not queue behind the bytes that the receiver does not read.
			return errors.Join(err, send(&pb.SnapshotPiece{AfterSequence: 1}), send(piece), send(piece), send(&pb.SnapshotPiece{State: &pb.GroupState{}}))
		}
		c.network.SetBandwidth("host1", 128<<10)
		require.NoError(t, c.nodes[2].FetchSnapshot(t.Context(), 1, &pb.SnapshotRequest{}, false, false, func(received *pb.SnapshotPiece) error {
			if received.AfterSequence == 1 {
				time.Sleep(pauseTime)
			}
			return nil
		}))
	})
}

func TestFetchOnACongestedLinkLeavesAFailedSource(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		payloadInfo, n := stageWithoutStore3(t, c, 1, generateData(1, 3*mib)), c.nodes[3]
		c.network.SetBandwidth("host1", 128<<10)
		result := make(chan error, 1)
		go func() { result <- n.Fetch(t.Context(), testGroupID, payloadInfo, []uint64{1}, true) }()
		advanceTime(peerTimeout)
		require.Empty(t, result)
		c.network.Partition("host1", "host3")
		partitionTime := time.Now()
		require.Error(t, <-result)
		require.Less(t, time.Since(partitionTime), 5*time.Second)
	})
}

package server

import (
	"context"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/testing/knownbug"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// slowDuration exceeds the Go client's keepalive and the leader's idle timeout for uploads.
const slowDuration = 35 * time.Second

// slowConn writes fastBytes at once, and then 6 KiB/s for slowDuration.
type slowConn struct {
	net.Conn
	fastBytes    int64
	writtenBytes atomic.Int64
}

func (c *slowConn) Write(data []byte) (writtenBytes int, err error) {
	const bytesPerSecond = 6 << 10
	for writtenBytes < len(data) && err == nil {
		sizeBytes := min(len(data)-writtenBytes, 1<<10)
		if slowBytes := c.writtenBytes.Add(int64(sizeBytes)) - c.fastBytes; slowBytes > 0 && slowBytes < int64(slowDuration/time.Second)*bytesPerSecond {
			time.Sleep(time.Duration(sizeBytes) * time.Second / bytesPerSecond)
		}
		sizeBytes, err = c.Conn.Write(data[writtenBytes:][:sizeBytes])
		writtenBytes += sizeBytes
	}
	return writtenBytes, err
}

// dialSlowLog has the keepalive of the Go client. Its pings queue in the write buffer, as they would in a socket.
func dialSlowLog(t *testing.T, node *devcluster.Node, fastBytes int64) api.LogClient {
	channel, err := grpc.NewClient("passthrough:///"+node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}),
		grpc.WithWriteBufferSize(4<<20),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return &slowConn{Conn: conn, fastBytes: fastBytes}, err
		}))
	require.NoError(t, err)
	t.Cleanup(func() { channel.Close() })
	return api.NewLogClient(channel)
}

// stageUpload sends data as one message, unless the node has it already.
func stageUpload(ctx context.Context, log api.LogClient, uploadID, data []byte) (api.Log_UploadClient, error) {
	stream, err := log.Upload(ctx)
	if err != nil {
		return nil, err
	}
	// Recv reports the cause of a failed Send.
	_ = stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Header{Header: &api.UploadHeader{Group: "g", UploadId: uploadID, SizeBytes: new(uint64(len(data)))}}})
	response, err := stream.Recv()
	if response.GetReady() != nil {
		_ = stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Data{Data: data}})
		_ = stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Finish{Finish: &api.UploadFinish{Digest: api.ComputeDigest(data)}}})
		_, err = stream.Recv()
	}
	return stream, err
}

func commitUpload(stream api.Log_UploadClient) error {
	_ = stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Commit{Commit: &api.UploadCommit{}}}) // Recv reports the cause of a failure.
	_, err := stream.Recv()
	return err
}

func TestLargeMessagesOnASlowLink(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	data := generateBytes(1, api.MaxChunkBytes)
	var calls errgroup.Group
	for _, entry := range []*devcluster.Node{c.leader, c.outsider} {
		log := dialSlowLog(t, entry, 0)
		calls.Go(func() error {
			stream, err := stageUpload(t.Context(), log, nil, data)
			if err != nil {
				return err
			}
			return commitUpload(stream)
		})
	}
	log := dialSlowLog(t, c.leader, 0)
	calls.Go(func() error {
		_, err := log.Append(t.Context(), newRecordAppend(data))
		return err
	})
	_, err := dialSlowLog(t, c.leader, 1<<20).Append(t.Context(), newRecordAppend(generateBytes(2, 3<<20)))
	knownbug.ExpectFailure(t, "A gRPC message can time out if its link suddenly becomes very slow", err)
	require.NoError(t, calls.Wait())
}

func TestIdleGuardFollowsThePartsOfAResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := &activeCall{isDisconnected: true}
		buffers := call.trackBuffers(mem.BufferSlice{mem.SliceBuffer(make([]byte, api.MaxChunkBytes))}, 0)
		require.NoError(t, runWithIdleGuard(&call.activity, func(guard idleGuard) error {
			return guard.call(transferIdleTimeout, func() error {
				for _, buffer := range buffers {
					time.Sleep(time.Duration(buffer.Len()) * time.Second / (2 << 10))
					buffer.Free()
				}
				return nil
			})
		}))
	})
}

// slowResponseWriter takes 8 KiB/s.
type slowResponseWriter struct {
	http.ResponseWriter
	deadline time.Time
}

func (w *slowResponseWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

func (w *slowResponseWriter) Write(data []byte) (int, error) {
	if time.Sleep(time.Duration(len(data)) * time.Second / (8 << 10)); time.Now().After(w.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return len(data), nil
}

func TestHTTPWriteDeadlineFollowsThePartsOfAChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		active := &activeCall{responses: newClientMemory("node", memory.Budget{}).responses}
		c := &call{writer: &slowResponseWriter{}, request: new(http.Request).WithContext(context.WithValue(t.Context(), activeCallKey{}, active))}
		require.NoError(t, c.writeBody(make([]byte, api.MaxChunkBytes)))
	})
}

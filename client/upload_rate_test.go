package client_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// throttledConn writes 6 KiB/s while isThrottled is set.
type throttledConn struct {
	net.Conn
	isThrottled *atomic.Bool
}

func (c throttledConn) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		sizeBytes := min(len(data)-writtenBytes, 1<<10)
		if c.isThrottled.Load() {
			time.Sleep(time.Duration(sizeBytes) * time.Second / (6 << 10))
		}
		sizeBytes, err = c.Conn.Write(data[writtenBytes:][:sizeBytes])
		writtenBytes += sizeBytes
	}
	return writtenBytes, err
}

func TestUploadOnSlowLink(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{})
	var isThrottled, isSending atomic.Bool
	failures := make(chan error, 100)
	config := streamHooks{
		method: api.Log_Upload_FullMethodName,
		beforeSend: func(message any) error {
			if data, isData := message.(*codec.Raw); isData && isThrottled.Load() {
				assert.Less(t, data.Len(), 32<<10, "a caller sees progress only between messages")
			}
			return nil
		},
		afterReceive: func(message any) error {
			isSending.Store(message.(*api.UploadResponse).GetReady() != nil)
			return nil
		},
		onError: func(err error) {
			if isSending.Swap(false) {
				failures <- err
			}
		},
	}.buildConfig()
	config.DialOptions = append(config.DialOptions, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return throttledConn{conn, &isThrottled}, err
	}))
	group, data := f.reopen(f.createGroup(), config), generateData(1, 1<<20)
	isThrottled.Store(true)
	// The link stays slow for longer than the keepalive and the node's idle timeout.
	time.AfterFunc(33*time.Second, func() { isThrottled.Store(false) })
	result, err := group.Upload(f.ctx, bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	f.requireRecord(group, result.Offset, data)
	close(failures)
	require.NoError(t, <-failures)
}

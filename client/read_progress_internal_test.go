package client

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/rpc"
)

func TestReadProgressIgnoresKeepalivesAndRepeatedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var read readProgress
		var reportCount atomic.Int64
		ctx, target := rpc.WithProgressReporter(t.Context(), func() { reportCount.Add(1) }), newNode(nil, "node:1")
		sender, receiver := net.Pipe()
		defer sender.Close()
		go func() { _, _ = io.Copy(io.Discard, countingConn{receiver, &target.receivedBytes[readConnection]}) }()
		isProgress := func(sizeBytes int) bool {
			_, err := sender.Write(make([]byte, sizeBytes))
			require.NoError(t, err)
			time.Sleep(time.Second)
			return reportCount.Swap(0) > 0
		}
		stop := read.watchAttempt(ctx, target, readConnection, 0)
		for range 100 {
			require.False(t, isProgress(100), "a keepalive")
		}
		require.True(t, isProgress(4000))
		stop()
		require.False(t, isProgress(8000), "bytes after the attempt")
		defer read.watchAttempt(ctx, target, readConnection, 0)()
		require.False(t, isProgress(4000), "repeated bytes")
		require.True(t, isProgress(1000))
	})
}

package node

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderThatCannotForwardPayloadsHandsOver(t *testing.T) {
	t.Parallel()
	var impaired atomic.Pointer[testNode]
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		time.Sleep(sweepTime)
		impaired.Store(g.getLeader())
		violation := g.tryUpload(g.getLeader())
		for deadline := time.Now().Add(time.Minute); violation != nil && time.Now().Before(deadline); time.Sleep(2 * time.Second) {
			g.appendRecords([]byte("inline"))
			violation = g.tryUpload(g.getLeader())
		}
		require.NoError(t, violation)
		require.Contains(t, impaired.Load().GetStatus().DegradedReason, "payloads do not reach the followers")
		impaired.Store(nil)
		require.NoError(t, g.tryUpload(g.getLeader()))
		time.Sleep(sweepTime)
	}, func(n *testNode) {
		dial := n.options.Dial
		n.options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if impaired.Load() == n {
				return nil, os.ErrDeadlineExceeded
			}
			return dial(ctx, address)
		}
	})
}

// largePacketDropConn discards everything from the first large write on, as a send buffer behind an MTU black hole does.
type largePacketDropConn struct {
	net.Conn
	isImpaired func() bool
	isDropping atomic.Bool
}

func (c *largePacketDropConn) Write(data []byte) (int, error) {
	const maxPassedBytes = 8 << 10
	if c.isDropping.Load() || (len(data) > maxPassedBytes && c.isImpaired()) {
		c.isDropping.Store(true)
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestLeaderWhosePayloadsAreSilentlyDroppedHandsOver(t *testing.T) {
	t.Parallel()
	var impaired atomic.Pointer[testNode]
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		time.Sleep(sweepTime)
		impaired.Store(g.getLeader())
		waitUntil(t, "the group takes an upload", func() bool { return g.tryUpload(g.getLeader()) == nil })
		require.Contains(t, impaired.Load().GetStatus().DegradedReason, "payloads do not reach the followers")
		impaired.Store(nil)
		time.Sleep(sweepTime)
	}, func(n *testNode) {
		dial := n.options.Dial
		n.options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return &largePacketDropConn{Conn: conn, isImpaired: func() bool { return impaired.Load() == n }}, nil
		}
	})
}

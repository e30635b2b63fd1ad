package client

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/rpc"
)

type measuredSocket struct {
	net.Conn
	traffic pacing.Traffic
}

func (s *measuredSocket) ReadTraffic() pacing.Traffic { return s.traffic }

func TestBatchReportsOnlyNewBytesAsProgress(t *testing.T) {
	socket, now, reportCount := &measuredSocket{}, time.Now(), 0
	head := &batch{calls: []call{{ctx: rpc.WithProgressReporter(t.Context(), func() { reportCount++ })}}}
	p := &pipeline{head: head, target: &node{sockets: [connectionCount]net.Conn{socket}}, stream: &appendStream{}}
	countReports := func(sampleCount int, stepBytes uint64, hasBacklog bool) int {
		now = now.Add(time.Second)
		p.stall, reportCount = stall{startTime: now}, 0
		for range sampleCount {
			now = now.Add(sendSampleInterval)
			socket.traffic = pacing.Traffic{AcknowledgedBytes: socket.traffic.AcknowledgedBytes + stepBytes, HasBacklog: hasBacklog}
			p.reportSendProgress(now)
		}
		return reportCount
	}
	require.Zero(t, countReports(5, 0, true), "silent node")
	require.Zero(t, countReports(5, 100, false), "pings")
	require.Equal(t, 4, countReports(5, 4<<10, true), "slow link")
	require.Equal(t, 2, countReports(7, 4<<10, true), "retry")
}

func TestBulkAppendSocketGetsNoUserTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	c, err := New(Config{Addresses: []string{listener.Addr().String()}})
	require.NoError(t, err)
	defer c.Close()
	conn, err := c.seeds[0].dialSocket(t.Context(), bulkAppendConnection)
	require.NoError(t, err)
	defer conn.Close()
	_, isUnwrapped := conn.(*net.TCPConn)
	require.False(t, isUnwrapped)
}

package faultnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transport"
)

func TestProxyBlocksOneDirection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	n := New()
	defer n.Close()
	for index := range 3 {
		_, err := n.AddProxy(index, listener.Addr().String())
		require.NoError(t, err)
	}

	// Node 0 dials node 1, whose answers are held.
	unblock := n.BlockLinks([]Link{{1, 0}})
	hello := bytes.NewBufferString(transport.Magic)
	require.NoError(t, transport.WriteMessage(hello, &pb.PeerHello{Address: n.proxyAddresses[0]}))
	dialerIndex, err := n.identifyDialer(bytes.NewReader(hello.Bytes()))
	require.NoError(t, err)
	require.Zero(t, dialerIndex)
	dialer, err := net.Dial("tcp", n.proxyAddresses[1])
	require.NoError(t, err)
	defer dialer.Close()
	_, err = dialer.Write(hello.Bytes())
	require.NoError(t, err)
	acceptor, err := listener.Accept()
	require.NoError(t, err)
	received := make([]byte, hello.Len())
	_, err = io.ReadFull(acceptor, received)
	require.NoError(t, err)
	require.Equal(t, hello.Bytes(), received)
	_, err = acceptor.Write([]byte("answer"))
	require.NoError(t, err)
	require.NoError(t, acceptor.Close())

	require.NoError(t, dialer.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = dialer.Read(received)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	unblock()
	require.NoError(t, dialer.SetReadDeadline(time.Time{}))
	answer, err := io.ReadAll(dialer)
	require.NoError(t, err)
	require.Equal(t, "answer", string(answer))
}

func TestSlowLinkDelaysAndKeepsEveryByte(t *testing.T) {
	n := New()
	defer n.Close()
	n.slowLinks.Store(1, &SlowLink{Delay: 50 * time.Millisecond, TimePerByte: 100})
	sent := bytes.Repeat([]byte("0123456789"), 50000)
	destination, receiver := net.Pipe()
	startTime := time.Now()
	n.tasks.Go(func() { n.forwardStream(destination, bytes.NewReader(sent), Link{0, 1}) })
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.Equal(t, sent, received)
	require.GreaterOrEqual(t, time.Since(startTime), 100*time.Millisecond)
}

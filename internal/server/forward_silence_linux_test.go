package server

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/internal/testing/slow"
	"github.com/milvale/sidelog/internal/wakeup"
)

// hangTimeout is below the 150 s after which the default keepalives close a connection.
const hangTimeout = 2 * time.Minute

// mockHTTPPeer is a server for one connection, and the transport that forwards to it.
type mockHTTPPeer struct {
	*httptest.Server
	t         *testing.T
	transport *http.Transport
	accepted  chan *net.TCPConn
}

func startMockHTTPPeer(t *testing.T, handle func(*mockHTTPPeer, *http.Request)) *mockHTTPPeer {
	p := &mockHTTPPeer{t: t, transport: (&server{}).newPeerHTTPTransport(), accepted: make(chan *net.TCPConn, 1)}
	p.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { handle(p, r) }))
	p.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateNew {
			p.accepted <- conn.(*net.TCPConn)
		}
	}
	p.Start()
	t.Cleanup(p.Close)
	return p
}

// dropPackets waits for the server's connection, and discards all packets that it receives from then on.
func (p *mockHTTPPeer) dropPackets() {
	rawConn, err := (<-p.accepted).SyscallConn()
	if assert.NoError(p.t, err) {
		assert.NoError(p.t, rawConn.Control(func(fd uintptr) {
			program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			assert.NoError(p.t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
		}))
	}
}

func (p *mockHTTPPeer) postBytes(sizeBytes int) error {
	ctx, cancel := context.WithTimeout(p.t.Context(), hangTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.URL, bytes.NewReader(make([]byte, sizeBytes)))
	require.NoError(p.t, err)
	response, err := p.transport.RoundTrip(request)
	require.NoError(p.t, ctx.Err(), "the request hangs")
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestPeerHTTPFailsIfTheRequestIsDropped(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	peer := startMockHTTPPeer(t, func(*mockHTTPPeer, *http.Request) {})
	dialPeer := peer.transport.DialContext
	peer.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialPeer(ctx, network, address)
		if assert.NoError(t, err) {
			peer.dropPackets()
		}
		return conn, err
	}
	require.Error(t, peer.postBytes(1))
}

func TestPeerHTTPFailsIfPacketsAreDroppedAfterTheRequest(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	peer := startMockHTTPPeer(t, func(p *mockHTTPPeer, _ *http.Request) {
		p.dropPackets()
		<-t.Context().Done()
	})
	require.Error(t, peer.postBytes(0))
}

func TestPeerHTTPOutlastsAZeroWindow(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	peer := startMockHTTPPeer(t, func(_ *mockHTTPPeer, r *http.Request) {
		wakeup.Sleep(t.Context(), requestTimeout+4*time.Second)
		_, err := io.Copy(io.Discard, r.Body)
		assert.NoError(t, err)
	})
	require.NoError(t, peer.postBytes(16<<20))
}

func TestPeerHTTPOutlastsASlowResponse(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	peer := startMockHTTPPeer(t, func(*mockHTTPPeer, *http.Request) { wakeup.Sleep(t.Context(), requestTimeout+4*time.Second) })
	require.NoError(t, peer.postBytes(0))
}

package devcluster_test

import (
	"net"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// A child process holds its parent's sockets from its fork until its exec.
func TestReservedPortIsFreeWhileProcessesStart(t *testing.T) {
	var starters sync.WaitGroup
	t.Cleanup(starters.Wait)
	for range 4 {
		starters.Go(func() {
			for t.Context().Err() == nil {
				assert.NoError(t, exec.Command("true").Run())
			}
		})
	}
	for range 2000 {
		reservation, err := devcluster.ReservePort(0)
		require.NoError(t, err)
		listener, err := net.Listen("tcp", reservation.Address)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		reservation.Release()
	}
}

func TestOutgoingConnectionCannotTakeReservedPort(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux keeps the port bound")
	}
	reservation, err := devcluster.ReservePort(0)
	require.NoError(t, err)
	defer reservation.Release()
	server, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()
	source, err := net.ResolveTCPAddr("tcp", reservation.Address)
	require.NoError(t, err)
	_, err = (&net.Dialer{LocalAddr: source}).Dial("tcp", server.Addr().String())
	require.ErrorIs(t, err, syscall.EADDRINUSE)
}

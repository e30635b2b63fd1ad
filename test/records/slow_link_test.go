package records

import (
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// throttlingProxy limits each connection's responses. Unlike faultnet.SlowLink, it queues no Raft heartbeat behind them.
type throttlingProxy struct {
	t *testing.T
	// timePerByte is in nanoseconds.
	timePerByte atomic.Int64
}

func (p *throttlingProxy) addNode(_ int, address string) (devcluster.NodeOptions, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return devcluster.NodeOptions{}, err
	}
	p.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go p.forwardConn(conn, address)
		}
	}()
	return devcluster.NodeOptions{Advertise: listener.Addr().String()}, nil
}

func (p *throttlingProxy) forwardConn(caller net.Conn, address string) {
	defer caller.Close()
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer node.Close()
		_, _ = io.Copy(node, caller)
	}()
	buffer := make([]byte, 4<<10)
	for sizeBytes, err := node.Read(buffer); err == nil; sizeBytes, err = node.Read(buffer) {
		time.Sleep(time.Duration(int64(sizeBytes) * p.timePerByte.Load()))
		if _, err := caller.Write(buffer[:sizeBytes]); err != nil {
			return
		}
	}
}

// The record is one message, which takes twice as long as --timeout.
func TestTimeoutFollowsReceivedBytes(t *testing.T) {
	devtest.RunInParallel(t)
	for name, sizeBytes := range map[string]int{"page": 200_000, "side file": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			devtest.RunInParallel(t)
			proxy := &throttlingProxy{t: t}
			sh, _ := clitest.StartCluster(t, devcluster.Config{ConfigureNode: proxy.addNode})
			data := strings.Repeat("x", sizeBytes)
			sh.Run("group", "create", "a")
			sh.WithInput(data).Run("append", "a")
			proxy.timePerByte.Store(int64(8*time.Second) / int64(sizeBytes))
			require.Len(t, sh.Run("read", "a", "--raw", "--timeout", "4s"), sizeBytes)
			sh.Run("backup", filepath.Join(t.TempDir(), "backup"), "--timeout", "4s")
		})
	}
}

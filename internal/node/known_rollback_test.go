package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/knownbug"
)

const undetectableRollbackTitle = "Some rollbacks of a disk cannot be told from a restart"

// checkRollback expects a leader without an acknowledged record. The third node commits that record between
// an image of its disk and a start from that image. prepare runs after the image, and returns that start.
func checkRollback(t *testing.T, c *testCluster, prepare func(*testNode) (start func())) {
	g, n := c.createGroup(), c.nodes[2]
	c.nodes[1].stop()
	time.Sleep(time.Second)
	image, start := n.takeCrashImage(1), prepare(n)
	n.restart()
	g.appendRecords([]byte("acknowledged"))
	c.stopNodes()
	n.baseFS = image
	knownbug.ExpectFailure(t, undetectableRollbackTitle, g.findLeaderWithoutHolder(start))
}

func TestRollbackThatKeepsTheMountIsDetected(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		checkRollback(t, c, func(n *testNode) func() { return n.start })
	})
}

// A snapshot of a virtual machine with its memory also restores the mount.
func TestRollbackThatIncludesTheStampIsDetected(t *testing.T) {
	for name, start := range map[string]func(*testNode){"after a reboot": (*testNode).startAfterReboot, "with the kernel": (*testNode).start} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				checkRollback(t, c, func(n *testNode) func() {
					stamps := filepath.Join(t.TempDir(), "stamps")
					require.NoError(t, os.CopyFS(stamps, os.DirFS(n.options.StampDirectory)))
					return func() {
						n.options.StampDirectory = stamps
						start(n)
					}
				})
			}, withStampDirectory)
		})
	}
}

func TestRollbackOfARunWithoutTheStampIsDetected(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		checkRollback(t, c, func(n *testNode) func() {
			stampDirectory := n.options.StampDirectory
			n.options.StampDirectory = ""
			return func() {
				n.options.StampDirectory = stampDirectory
				n.startAfterReboot()
			}
		})
	}, withStampDirectory)
}

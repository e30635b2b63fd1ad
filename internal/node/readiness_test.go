package node

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// waitUntilCaughtUp polls often, so that the caller sees the state of the first moment of readiness.
func (n *testNode) waitUntilCaughtUp(timeout time.Duration) {
	for deadline := time.Now().Add(timeout); n.CheckCaughtUp() != nil; time.Sleep(time.Millisecond) {
		require.True(n.cluster.t, time.Now().Before(deadline), "after %v: %v", timeout, n.CheckCaughtUp())
	}
}

func TestNodeIsCaughtUpOnlyWithTheRecordsThatItMissed(t *testing.T) {
	for name, start := range map[string]func(*testNode){"restart": (*testNode).start, "reboot": (*testNode).startAfterReboot} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				groups, n := c.createGroups(20), c.nodes[2]
				n.stop()
				for _, g := range groups {
					g.appendRecords(repeatRecord(3, 300_000)...)
				}
				c.network.SetDelay(100 * time.Millisecond)
				start(n)
				n.waitUntilCaughtUp(time.Minute)
				require.Zero(t, n.countUnconfirmed())
				for _, g := range groups {
					require.EqualValues(t, 3, g.getStoredNextOffset(n))
				}
			})
		})
	}
}

func TestNodeIsNotCaughtUpWhileItCannotStoreCommittedRecords(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		n.stop()
		g.appendRecords(generateData(1, 300_000))
		n.start()
		n.files.GetAccount().AddSideBytes(n.options.MaxDiskBytes)
		time.Sleep(time.Minute)
		require.ErrorContains(t, n.CheckCaughtUp(), "1 replicas of node node2 have not caught up since its start; the replica of group ID 2 has applied entry")
		n.files.GetAccount().AddSideBytes(-n.options.MaxDiskBytes)
		n.waitUntilCaughtUp(10 * time.Second)

		takeFreeBytes(n)
		time.Sleep(5 * time.Second)
		g.appendRecords([]byte("missed"))
		time.Sleep(time.Minute)
		require.NoError(t, n.CheckCaughtUp(), "only a start ends the readiness")
		n.setFaults(faultfs.Faults{})
	}, withTinyReserve)
}

// Each node starts only once the previous one is ready.
func TestColdStartCompletesOneNodeAtATime(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("acknowledged"))
		c.stopNodes()
		for _, n := range c.nodes[:2] {
			n.startAfterReboot()
			time.Sleep(3 * time.Second)
			require.Error(t, n.CheckCaughtUp(), "the other nodes may only be slow to connect")
			n.waitUntilCaughtUp(3 * time.Second)
		}
		c.nodes[2].startAfterReboot()
		c.nodes[2].waitUntilCaughtUp(3 * time.Second)
		require.Zero(t, c.nodes[2].countUnconfirmed())
	})
}

// The other replicas are gone, and without a meta group nothing removes this one.
func TestReplicaOfAnUnavailableGroupDelaysReadinessOnlyForAWhile(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		n.stop()
		for _, other := range c.nodes[:2] {
			require.NoError(t, other.RemoveReplica(t.Context(), g.id, 3))
		}
		n.start()
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, n.CheckCaughtUp(), "waits for the other voters")
		n.waitUntilCaughtUp(10 * time.Second)
	})
}

func TestNodeThatItsPeersCannotDialIsNotCaughtUp(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.createGroup()
		n := c.nodes[2]
		n.stop()
		for _, other := range c.nodes[:2] {
			other.stop()
			dial := other.options.Dial
			other.options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if address == n.options.Address {
					return nil, net.ErrClosed
				}
				return dial(ctx, address)
			}
			other.start()
		}
		n.start()
		time.Sleep(time.Minute)
		require.ErrorContains(t, n.CheckCaughtUp(), "cannot connect to this one")
	})
}

package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/slow"
)

func withTrustedDisk(n *testNode) { n.options.TrustsDisk = true }

func TestMajorityOfTrustedDisksElectsAfterEachPowerLoss(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		c.nodes[0].stop()
		for offset := range uint64(2) {
			g.appendRecords(generateData(byte(offset), 100))
			for _, n := range c.nodes[1:] {
				n.stopOnCrashImage()
			}
			for _, n := range c.nodes[1:] {
				n.startAfterReboot()
			}
			g.requireRecords(g.getLeader(), offset, generateData(byte(offset), 100))
		}
	}, withTrustedDisk)
}

func TestTrustEndsAWaitAndLastsOnlyAsLongAsItIsSet(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		g.appendRecords([]byte("acknowledged"))
		c.stopNodes()
		c.nodes[1].start()
		n.startAfterReboot()
		g.requireNoLeader(c.nodes[1], n)
		n.options.TrustsDisk = true
		n.restart()
		g.appendRecords([]byte("without node 0"))
		g.requireRecords(n, 0, []byte("acknowledged"))

		n.stop()
		n.options.TrustsDisk = false
		n.startAfterReboot()
		g.requireNoLeader(c.nodes[1], n)
	})
}

// The copy is from before or after the flag was set. Neither the start that detects it nor the next one lets it vote.
func TestRestoredFilesOnATrustedDiskDoNotVote(t *testing.T) {
	slow.SkipIfShort(t)
	for _, wasTrusted := range []bool{false, true} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g := c.createGroup()
			holder, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
			lagging.stop()
			restored.stop()
			restored.runScript(`cp -a $DIR $COPY`)
			restored.options.TrustsDisk = true
			restored.start()
			g.appendRecords([]byte("acknowledged"))
			c.stopNodes()

			restored.runScript(`rm -r $DIR; cp -a $COPY $DIR`)
			lagging.start()
			for range 2 {
				restored.stop()
				restored.startAfterReboot()
				g.requireNoLeader(lagging, restored)
			}
			holder.start()
			g.requireRecords(lagging, 0, []byte("acknowledged"))
		}, withRealDirectory, func(n *testNode) { n.options.TrustsDisk = wasTrusted })
	}
}

// The copy is detected at a start without the flag. A reboot follows, whose cause must not replace that evidence.
func TestAddedTrustDoesNotLetADetectedCopyVote(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		holder, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
		lagging.stop()
		restored.stop()
		restored.runScript(`cp -a $DIR $COPY`)
		restored.start()
		g.appendRecords([]byte("acknowledged"))
		c.stopNodes()

		restored.runScript(`rm -r $DIR; cp -a $COPY $DIR`)
		lagging.start()
		for _, isTrusted := range []bool{false, false, true, false, true} {
			restored.stop()
			restored.options.TrustsDisk = isTrusted
			restored.startAfterReboot()
			g.requireNoLeader(lagging, restored)
		}
		holder.start()
		g.requireRecords(lagging, 0, []byte("acknowledged"))
	}, withRealDirectory)
}

func TestTrustEndsTheWaitOfARebootedCopyThatHadCaughtUp(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		n.stop()
		n.runScript(`cp -a $DIR $COPY; rm -r $DIR; mv $COPY $DIR`)
		n.start()
		g.appendRecords([]byte("acknowledged"))
		waitUntil(t, "the replica is confirmed", func() bool { return n.countUnconfirmed() == 0 })
		c.stopNodes()

		c.nodes[1].start()
		n.startAfterReboot()
		g.requireNoLeader(c.nodes[1], n)
		n.options.TrustsDisk = true
		n.restart()
		g.appendRecords([]byte("without node 0"))
		g.requireRecords(n, 0, []byte("acknowledged"))
	}, withRealDirectory)
}

func TestAddedTrustDoesNotHideALostLastTransactionOfFormat3(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, damaged := c.createGroup(), c.nodes[2]
		c.nodes[1].stop()
		g.loseLastTransaction(c.nodes[2:], []byte("an altered transaction"))
		damaged.start()
		damaged.stop()
		damaged.options.TrustsDisk = true
		require.NoError(t, g.findLeaderWithoutHolder(damaged.start))
	})
}

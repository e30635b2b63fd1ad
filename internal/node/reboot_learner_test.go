package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The voter that is down has never connected since the reboot, and the others have done so before the group's creation.
func TestRebootedNodeJoinsALaterGroupWhileAVoterIsDown(t *testing.T) {
	runClusterOfSize(t, 4, func(t *testing.T, c *testCluster) {
		down, rebooted := c.nodes[2], c.nodes[3]
		down.stop()
		rebooted.stop()
		rebooted.startAfterReboot()
		time.Sleep(2 * confirmationCheckInterval)
		rebooted.stop()

		down.start()
		g := c.createGroupOn(c.nodes[:3])
		down.stop()
		rebooted.start()
		require.True(t, rebooted.directory.GetRecord().MayBeOutdated)
		g.appendRecords([]byte("record"))
		g.addLearner(rebooted)
		g.requireRecords(rebooted, 0, []byte("record"))
	})
}

package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func newCancellation(version uint64, jobID string) *pb.JobSettings {
	return &pb.JobSettings{Version: version, Jobs: []*api.Job{{JobId: jobID, State: api.JobState_JOB_STATE_CANCELLED, Weight: 1}}}
}

func TestLeaderGetsJobSettingsFromItsVoters(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, outdated := c.createGroup(), c.nodes[2]
		for index, jobID := range []string{"first", "second"} {
			g.moveLeader(c.nodes[0])
			for _, n := range c.listOthers(outdated) {
				require.NoError(t, n.SetJobSettings(newCancellation(uint64(index+1), jobID)))
			}
			g.moveLeader(outdated)
			for _, sizeBytes := range []int{1, payloadBytes} {
				_, err := g.tryAppend(make([]byte, sizeBytes), &api.AppendOptions{JobId: jobID})
				requireCode(t, api.Code_CODE_JOB_CANCELLED, err)
			}
			g.appendWithOptions([]byte("data"), &api.AppendOptions{JobId: "other"})
		}
		outdated.restart()
		require.EqualValues(t, 2, outdated.GetSavedJobVersion())
	})
}

func TestNodeThatHasLostUnsyncedJobSettingsGetsThemAgain(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, crashed := c.createGroup(), c.nodes[2]
		for _, n := range c.listOthers(crashed) {
			require.NoError(t, n.SetJobSettings(newCancellation(1, "night")))
			n.peerJobVersions.Store(crashed.StoreID(), uint64(1))
		}
		g.moveLeader(crashed)
		requireCode(t, api.Code_CODE_JOB_CANCELLED, crashed.GetJobs().Check("night"))
	})
}

func TestJobSettingsApplyBeforeTheyAreSynced(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true}}})
		require.NoError(t, n.SetJobSettings(newCancellation(7, "night")))
		time.Sleep(time.Second)
		require.EqualValues(t, 7, n.GetJobs().GetEnforcedVersion())
		require.Zero(t, n.GetSavedJobVersion())
		n.setFaults(faultfs.Faults{})
		waitUntil(t, "the settings are synced", func() bool { return n.GetSavedJobVersion() == 7 })
	})
}

func TestMalformedJobHeaderIsRefused(t *testing.T) {
	for _, header := range []string{"", "\x80", "\x01", "\x01\x05abc", "\x01\x01\xff"} {
		require.Error(t, peerHandler{&Node{}}.ReceiveFrame(7, []byte(jobHeaderMarker+header)), "%q", header)
	}
}

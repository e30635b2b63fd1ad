package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func (g testGroup) getSettingVersion() *uint64 {
	_, status := g.findLeader()
	return status.SettingVersion
}

func (g testGroup) tryCommand(request *api.CommandRequest) (*api.GroupStatus, error) {
	request.GroupId = g.id
	return g.getLeader().Execute(g.t.Context(), request)
}

func TestRepeatedCursorAtSnapshotSkipsNoRecords(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("read"), []byte("unread"))
		request := &api.CommandRequest{
			SettingVersion: g.getSettingVersion(), Command: &api.CommandRequest_SetCursor{SetCursor: &api.SetCursor{Name: "c", AtSnapshot: true}},
		}
		g.executeCommand(request)
		g.executeCommand(request)
		g.setCursor("c", 1)
		g.appendWithOptions([]byte("state"), &api.AppendOptions{SnapshotCoversBefore: new(uint64(2))})
		_, err := g.tryCommand(request)
		requireCode(t, api.Code_CODE_CONFLICT, err)
	})
}

func TestSettingVersionOfAnotherGroupIsRefused(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		former, current := c.createGroup(), c.createGroup()
		former.setCursor("c", 0)
		request := &api.CommandRequest{
			SettingVersion: former.getSettingVersion(), Command: &api.CommandRequest_SetRetention{SetRetention: &api.Retention{MaxAgeMs: 1000}},
		}
		// current has fewer changes than former, then as many, then more.
		for range 3 {
			_, err := current.tryCommand(request)
			requireCode(t, api.Code_CODE_CONFLICT, err)
			current.setCursor("c", 0)
		}
		former.executeCommand(request)
	})
}

func (g testGroup) fenceWithToken(epoch, token uint64) *api.GroupStatus {
	g.t.Helper()
	status, err := g.tryCommand(&api.CommandRequest{Command: &api.CommandRequest_Fence{Fence: &api.Fence{Epoch: epoch, Token: token}}})
	require.NoError(g.t, err)
	return status
}

func TestRetriedFenceReturnsTheFormerWritersEnd(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("former"))
		checkFence := func(expectedFirstOffset, expectedSizeBytes uint64) {
			t.Helper()
			status := g.fenceWithToken(7, 5)
			require.Equal(t, []uint64{7, expectedFirstOffset, 1, expectedSizeBytes}, []uint64{status.Epoch, status.FirstOffset, status.NextOffset, status.LogSizeBytes})
			require.False(t, status.Sealed)
		}
		_, before := g.findLeader()
		checkFence(0, before.LogSizeBytes)
		g.appendWithOptions([]byte("new"), &api.AppendOptions{Epoch: 7})
		checkFence(0, before.LogSizeBytes)
		g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Seal{Seal: &api.Seal{Epoch: 7}}})
		for _, n := range c.nodes {
			n.restart()
		}
		checkFence(0, before.LogSizeBytes)
		g.truncateBefore(2)
		checkFence(1, 0)
	})
}

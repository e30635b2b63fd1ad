package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestMetaLeaderWithoutAQuorumAnswersNoReport(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	leader := h.findMetaLeader()
	status, err := h.connect(h.pickOther(leader)).GetNodeStatus(h.ctx, &api.GetNodeStatusRequest{})
	require.NoError(t, err)
	peer := metapb.NewPeerClient(dial(t, leader.Address))
	identity, err := metapb.NewPeerClient(dial(t, status.Address)).Probe(h.ctx, &metapb.ProbeRequest{})
	require.NoError(t, err)
	request := &metapb.ReportRequest{Status: status, InstanceId: identity.InstanceId}
	_, err = peer.Report(h.ctx, request)
	require.NoError(t, err)
	for _, node := range h.Nodes {
		if node != leader {
			require.NoError(t, node.Kill())
		}
	}
	_, err = peer.Report(h.ctx, request)
	require.Equal(t, api.Code_CODE_NOT_LEADER, api.GetCode(err))
}

func TestNewDefaultRetentionOutwaitsTheLeasesAfterAFailover(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	leader := h.findMetaLeader()
	via := h.connect(h.pickOther(leader))
	stopTime := time.Now()
	require.NoError(t, leader.Stop())
	h.waitUntil(func(t *assert.CollectT) {
		_, err := via.SetDefaultRetention(h.ctx, &api.Retention{MaxBytes: 1})
		require.NoError(t, err)
	})
	require.Greater(t, time.Since(stopTime), pb.DefaultRetentionLease*7/6, "the lease and its slack")
}

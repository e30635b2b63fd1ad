package placement_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestResizeRepairsUndetectedDamageFromTheVotersThatLeave(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 5})
	via := h.connect(h.Nodes[0])
	h.createGroups(via, 5, "a")
	group, payload := h.openGroup("a"), bytes.Repeat([]byte("payload!"), 1<<17)
	_, err := group.Append(h.ctx, payload)
	require.NoError(t, err)
	// A resize removes the replicas of drained nodes first.
	for _, node := range h.Nodes[3:] {
		h.setNodeState(via, node, api.NodeState_NODE_STATE_DRAINING)
	}
	h.waitUntil(func(t *assert.CollectT) {
		report, err := via.Verify(h.ctx, &api.VerifyRequest{Prefix: "a"})
		require.NoError(t, err)
		require.Equal(t, []uint64{5, 0}, []uint64{report.SideFileCount, report.ErrorCount})
	})
	var paths []string
	for _, node := range h.Nodes[:3] {
		found, err := filepath.Glob(filepath.Join(node.Directory, "side", "*.payload"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(found[0], bytes.ToUpper(payload), 0o600))
		paths = append(paths, found[0])
	}

	_, err = group.SetReplicaCount(h.ctx, 3)
	require.NoError(t, err)
	h.waitUntil(func(t *assert.CollectT) {
		require.ElementsMatch(t, h.Addresses()[:3], h.resolve(via, "a").Replicas)
	})
	intactCount := 0
	for _, path := range paths {
		if stored, _ := os.ReadFile(path); bytes.Equal(payload, stored) {
			intactCount++
		}
	}
	require.GreaterOrEqual(t, intactCount, 2)
}

package clitest

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// NodeOutput is part of the output of `node status --json`.
type NodeOutput struct {
	Address, State, Zone string
	Live                 bool
	LeaderCount          uint64 `json:"leader_count"`
}

// NodeList is the output of `node list --json`.
type NodeList struct{ Nodes []NodeOutput }

// RecordOutput is a line of `read --json`.
type RecordOutput struct {
	Offset               uint64
	Digest               string
	Data, Metadata       []byte
	Sideloaded           bool
	BatchEnd             bool    `json:"batch_end"`
	SnapshotCoversBefore *uint64 `json:"snapshot_covers_before"`
}

// ClusterSummary is part of the output of `status --json`.
type ClusterSummary struct {
	ClusterVersion uint32 `json:"cluster_version"`
	Nodes          []struct{ Live bool }
}

// OverviewOutput is part of the output of `status --json`.
type OverviewOutput struct {
	MetaLeader       string `json:"meta_leader"`
	GroupCount       int    `json:"group_count"`
	UnavailableCount int    `json:"unavailable_group_count"`
	Nodes            []struct {
		Address   string
		Live      bool
		SideBytes uint64 `json:"side_bytes"`
		Space     string
	}
	UnhealthyGroups []*api.GroupHealth `json:"unhealthy_groups"`
	Overview        *api.Overview
}

// FindFinding returns nil if the overview has no finding of that kind.
func (o *OverviewOutput) FindFinding(kind string) *api.Finding {
	for _, finding := range o.Overview.GetFindings() {
		if finding.Kind == kind {
			return finding
		}
	}
	return nil
}

// WaitForOverview polls `status` on node, which must fail exactly when it shows no meta leader.
func WaitForOverview(t *testing.T, node *devcluster.Node, description string, condition func(*OverviewOutput) bool) (output *OverviewOutput) {
	t.Helper()
	WaitUntil(t, description, func() bool {
		stdout, stderr, err := Shell{T: t, Addresses: []string{node.Address}}.TryRun("status", "--json")
		output = &OverviewOutput{}
		require.NoError(t, json.Unmarshal([]byte(stdout), output), stderr)
		require.Equal(t, output.MetaLeader == "", err != nil, stderr)
		return condition(output)
	})
	return output
}

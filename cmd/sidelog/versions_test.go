package main

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

// clusterSummary is part of the output of `status --json`.
type clusterSummary struct {
	ClusterVersion uint32 `json:"cluster_version"`
	Nodes          []struct{ Live bool }
}

func (s shell) waitForMaxClusterVersion() {
	waitUntil(s.t, "the cluster version rises", func() bool { return runJSON[clusterSummary](s, "status").ClusterVersion == pb.MaxClusterVersion })
}

// waitForSupportedVersions waits until each node is at the highest cluster version of its binary.
// A node of an earlier release can be ready at version 1, and learn the active version with a later report.
func (s shell) waitForSupportedVersions() {
	s.t.Helper()
	for _, address := range s.addresses {
		stub := api.NewClusterClient(devtest.Dial(s.t, address))
		waitUntil(s.t, address+" is at its supported cluster version", func() bool {
			status, err := stub.GetNodeStatus(s.t.Context(), &api.GetNodeStatusRequest{})
			return err == nil && status.ClusterVersion == status.SupportedVersion
		})
	}
}

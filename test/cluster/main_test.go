// Package cluster tests a cluster's administration, health, placement, restarts and full disks, on real processes.
package cluster

import (
	"testing"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func waitForMaxClusterVersion(sh clitest.Shell) {
	clitest.WaitUntil(sh.T, "the cluster version rises", func() bool {
		return clitest.RunJSON[clitest.ClusterSummary](sh, "status").ClusterVersion == pb.MaxClusterVersion
	})
}

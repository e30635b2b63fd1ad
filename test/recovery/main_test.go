// Package recovery tests damage, lost stores, and the recovery of groups and of the meta group, on real processes.
package recovery

import (
	"testing"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// waitForSupportedVersions waits until each node is at the highest cluster version of its binary.
// A node of an earlier release can be ready at version 1, and learn the active version with a later report.
func waitForSupportedVersions(sh clitest.Shell) {
	sh.T.Helper()
	for _, address := range sh.Addresses {
		stub := api.NewClusterClient(devtest.Dial(sh.T, address))
		clitest.WaitUntil(sh.T, address+" is at its supported cluster version", func() bool {
			status, err := stub.GetNodeStatus(sh.T.Context(), &api.GetNodeStatusRequest{})
			return err == nil && status.ClusterVersion == status.SupportedVersion
		})
	}
}

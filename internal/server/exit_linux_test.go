package server

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestNodeWithAHungReadExits(t *testing.T) {
	t.Parallel()
	for cause, stopNode := range map[string]func(*devcluster.Node) error{
		"terminated": func(node *devcluster.Node) error { return syscall.Kill(node.PID(), syscall.SIGTERM) },
		"moved":      func(node *devcluster.Node) error { return syscall.Rename(node.Directory, node.Directory+".moved") },
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			c := &budgetCluster{testCaller: testCaller{t: t}}
			c.Cluster = devtest.StartCluster(t, devcluster.Config{FaultLayer: true})
			impaired, data := c.Nodes[0], generateBytes(1, 200_000)
			c.createGroupLedBy(impaired.Address, "g")
			c.appendRecord(impaired.Address, "g", data)
			requireRecord := func() {
				require.Equal(t, data, c.send("GET", impaired.Address, "/v1/groups/g/records/0?consistency=follower&min_offset=1", nil).requireStatus(http.StatusOK).body)
			}
			// After a restart, the record is only on the disk.
			require.NoError(t, impaired.Restart(t.Context()))
			requireRecord()
			rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "segment-*", Stall: true}
			require.NoError(t, impaired.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{rule}}))
			require.Eventually(t, func() bool {
				c.send("GET", impaired.Address, "/v1/groups/g/records/0?consistency=follower", nil)
				return strings.Contains(impaired.ReadLogTail(), "a read has taken more than")
			}, time.Minute, pollInterval)

			require.NoError(t, stopNode(impaired))
			require.NoError(t, impaired.WaitForExit(t.Context(), time.Minute))
			require.Contains(t, impaired.ReadLogTail(), "did not close within")

			if cause == "moved" {
				require.NoError(t, syscall.Rename(impaired.Directory+".moved", impaired.Directory))
			}
			require.NoError(t, impaired.Restart(t.Context()))
			requireRecord()
		})
	}
}

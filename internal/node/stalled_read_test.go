package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func stallSideFiles(n *testNode, operations ...faultfs.Operation) (resume func()) {
	n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: operations, PathPattern: "side/*", Stall: true}}})
	return func() { n.setFaults(faultfs.Faults{}) }
}

func requireUnavailableWithin(t *testing.T, timeout time.Duration, result <-chan error) {
	select {
	case err := <-result:
		requireCode(t, api.Code_CODE_UNAVAILABLE, err)
	case <-time.After(timeout):
		require.Fail(t, "no result", "after %v", timeout)
	}
}

func TestFollowerThatCannotAdvanceFailsItsWatchers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower, result := c.createGroup(), c.nodes[2], make(chan error, 1)
		follower.Watch(replica.Target{GroupID: g.id}, 0, func(err error) { result <- err })
		time.Sleep(time.Minute)
		require.Empty(t, result, "an idle group must not fail its watchers")
		defer stallSideFiles(follower, faultfs.OperationWrite, faultfs.OperationSync)()
		g.appendRecords(generateData(1, 1<<20))
		requireUnavailableWithin(t, 20*time.Second, result)
	})
}

func TestDownloadEndsIfItsDiskHangs(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n, result := c.createGroup(), c.nodes[0], make(chan error, 1)
		g.appendRecords(generateData(1, 2<<20))
		defer stallSideFiles(n, faultfs.OperationRead)()
		go func() {
			result <- n.ReadRecord(t.Context(), &api.ReadRecordRequest{GroupId: g.id}, func(*api.ReadRecordResponse) error { return nil })
		}()
		requireUnavailableWithin(t, time.Minute, result)
	})
}

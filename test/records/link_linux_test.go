package records

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// A lease on the side file blocks the node between its check of the marker and link(2). Like a paused node, it sees no cancellation.
func TestLateLinkCreatesNoPath(t *testing.T) {
	devtest.RunInParallel(t)
	c := startLinkCluster(t, devcluster.Config{})
	record := appendLinkRecord(t, c.groups[0], clitest.GenerateData(1, clitest.SideloadedBytes))
	leaderAddress := c.shell.GetGroupStatus("g").Leader // The leader serves the copy.
	index := slices.IndexFunc(c.Nodes, func(node *devcluster.Node) bool { return node.Address != leaderAddress })
	clitest.WaitUntil(t, "the follower has the side file", func() bool { return len(c.listSideFiles(index)) == 1 })
	sideFile, err := os.Open(c.listSideFiles(index)[0])
	require.NoError(t, err)
	defer sideFile.Close()
	clitest.WaitUntil(t, "the lease is granted", func() bool {
		_, err := unix.FcntlInt(sideFile.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		return err == nil
	})

	stub, lateResult := api.NewLogClient(devtest.Dial(t, c.Nodes[index].Address)), make(chan error, 1)
	group := openLinkGroup(t, c.Addresses(), c.Nodes[index].Address, interceptLink(func(request *api.LinkRecordRequest) error {
		go func() {
			_, err := stub.LinkRecord(t.Context(), request)
			lateResult <- err
		}()
		clitest.WaitUntil(t, "the node opens the side file", func() bool {
			lease, err := unix.FcntlInt(sideFile.Fd(), unix.F_GETLEASE, 0)
			return err == nil && lease != unix.F_WRLCK
		})
		return api.Unknownf(api.Code_CODE_TIMEOUT, "injected timeout")
	}))
	requireMethod(t, group, record, c.getPath(index, "a"), client.MethodCopied, "timeout")
	require.NoError(t, os.Remove(c.getPath(index, "a")))

	require.NoError(t, sideFile.Close())
	lateErr := <-lateResult
	entries, err := os.ReadDir(c.exportDirectories[index])
	require.NoError(t, err)
	require.Empty(t, entries)
	require.ErrorContains(t, lateErr, "the marker was removed")
}

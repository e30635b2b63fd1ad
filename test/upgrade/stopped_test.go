package upgrade

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

var releasesBelowVersion4 = []string{devtest.FirstRelease, devtest.SecondRelease, devtest.ThirdRelease}

func TestStoppedClusterOfEachEarlierReleaseUpgrades(t *testing.T) {
	devtest.RunInParallel(t)
	for _, release := range releasesBelowVersion4 {
		t.Run(release, func(t *testing.T) {
			devtest.RunInParallel(t)
			sh, released, cluster := startRelease(t, release)
			records := []string{"first", clitest.GenerateData(1, sideloadedBytes), clitest.GenerateData(2, 10_000)}
			appendRecords := func(sh clitest.Shell) {
				for index, record := range records {
					sh.WithInput(record).Run("append", "events", "--key", fmt.Sprint("key", index))
				}
			}
			released.Run("group", "create", "events")
			appendRecords(released)
			backupDirectory := filepath.Join(t.TempDir(), "backup")
			released.Run("backup", backupDirectory)

			devtest.UpgradeStopped(t, cluster)
			waitForClusterVersion(sh, pb.MaxClusterVersion)
			appendRecords(sh)
			sh.Run("restore", backupDirectory, "events", "--as", "copy")
			for _, group := range []string{"events", "copy"} {
				require.True(t, strings.Join(records, "") == sh.Run("read", group, "--raw"), "the records of %s differ", group)
			}
			requireHealthy(sh, pb.MaxClusterVersion, 3)
			require.NoError(t, cluster.Nodes[0].Stop())
			requireRefusedStart(t, cluster.Nodes[0], released.Binary, "format version")
		})
	}
}

func TestCleanlyStoppedMajorityOfTheThirdReleaseServesWithoutTheOtherNode(t *testing.T) {
	devtest.RunInParallel(t)
	sh, released, cluster := startRelease(t, devtest.ThirdRelease)
	released.Run("group", "create", "events")
	released.WithInput("first").Run("append", "events")
	released.Run("verify")
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Stop())
		node.Command[0] = devtest.GetBinary(t)
	}
	devtest.StartNodes(t, cluster.Nodes[:2]...)
	sh.WithInput("second").Run("append", "events")
	require.Equal(t, "firstsecond", sh.Run("read", "events", "--raw"))
}

func TestStartBesideARunningEarlierReleaseIsRefused(t *testing.T) {
	devtest.RunInParallel(t)
	for index, release := range releasesBelowVersion4 {
		t.Run(release, func(t *testing.T) {
			devtest.RunInParallel(t)
			_, released, cluster := startRelease(t, release)
			version, node := uint32(index+1), cluster.Nodes[0]
			if release == devtest.FirstRelease {
				version = 0 // It reports none.
			}
			waitForClusterVersion(released, version)
			released.Run("group", "create", "events")
			released.WithInput("first").Run("append", "events")
			require.NoError(t, node.Stop())
			const cause = "runs at cluster version [1-3].*release a8ff57eb.*stop every node"
			requireRefusedStart(t, node, devtest.GetBinary(t), cause)

			// The stored addresses suffice.
			command := node.Command
			node.Command = slices.Clone(command)
			node.Command[slices.Index(command, "--join")+1] = node.Address
			requireRefusedStart(t, node, devtest.GetBinary(t), cause)

			node.Command = command
			require.NoError(t, node.Restart(t.Context()))
			requireHealthy(released, version, 3)
			require.Equal(t, "first", released.Run("read", "events", "--raw"))
		})
	}
}

// The meta leader of release 9e0eb49 would take version 4 from one report, and then refuse its own nodes.
func TestNodesOfThisReleaseLeaveAClusterOfTheThirdReleaseUnchanged(t *testing.T) {
	devtest.RunInParallel(t)
	sh, released, cluster := startRelease(t, devtest.ThirdRelease)
	waitForClusterVersion(released, 3)
	released.Run("group", "create", "events")
	migrated, others := cluster.Nodes[0], cluster.Nodes[1:]

	// The preflight reaches no other node.
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Stop())
	}
	migrated.Command[0] = devtest.GetBinary(t)
	require.NoError(t, migrated.StartProcess())
	waitForClusterVersion(clitest.Shell{T: t, Addresses: []string{migrated.Address}}, pb.MinClusterVersion)
	devtest.StartNodes(t, others...)
	empty, err := cluster.StartNode()
	require.NoError(t, err)
	require.NoError(t, empty.Wipe())
	empty.Command[0] = devtest.GetBinary(t)
	require.NoError(t, empty.StartProcess())
	for _, node := range []*devcluster.Node{migrated, empty} {
		clitest.WaitUntil(t, "the node logs the upgrade step", func() bool { return strings.Contains(clitest.ReadFile(t, node.LogPath), "stop every node cleanly") })
	}

	released.Addresses = []string{others[0].Address, others[1].Address}
	for range 10 {
		released.WithInput("x").Run("append", "events")
		time.Sleep(500 * time.Millisecond) // Several reports would arrive in these 5 s.
	}
	waitForClusterVersion(released, 3)
	status, err := devtest.NewClient(t, client.Config{Addresses: released.Addresses}).GetClusterStatus(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3, status.ClusterVersion)

	devtest.UpgradeStopped(t, cluster)
	requireHealthy(sh, pb.MaxClusterVersion, 4)
	require.Equal(t, strings.Repeat("x", 10), sh.Run("read", "events", "--raw"))
}

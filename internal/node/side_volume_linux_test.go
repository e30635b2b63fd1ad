package node

import (
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/identity"
)

func withTwoFileSystems(n *testNode) {
	withSmallFileSystem(n)
	mountPoint := n.cluster.t.TempDir()
	mountSmallFileSystem(n.cluster.t, mountPoint)
	n.options.SideDirectory, n.hasNoFaultLayer = filepath.Join(mountPoint, "files"), true
}

// newCluster gives the nodes of these tests a side directory.
func TestWithSideDirectory(t *testing.T) {
	skipLargeDataInRaceBuild(t)
	for _, test := range []func(*testing.T){
		TestFirstImportSurvivesPowerLossOfAllNodes, TestPowerLossAtEveryOperationOfAStartOnAFullDisk, TestDiskFilledByAnotherProgram,
		TestRestartAndTruncateOnFullFileSystem, TestRestartAndTruncateAtDiskLimit, TestRestartAndTruncateWithoutFreeInodes,
		TestLostStoreIsReplacedOnFullFileSystem, TestFullFollowerStoresMissedRecordsInItsFreeReserve, TestPeersSeeAStoreOverItsQuotaAsRefusingImports,
		TestSideFileIsRepairedAtTheDiskLimit, TestFullDiskAtTheRenameOfASideFileOnlyDelaysTheCommit, TestLeaderWhoseSideFilesGetNoSpaceHandsOver,
		TestTruncationCommitsWithAFullFollowerThatMissedAnAppend, TestTwoFullFollowersOfFiveCompleteAMajority, TestFailedSyncThenStartOnAFullDiskThenPowerLoss,
		TestCrashBeforeTheRepairOfAFileMissingAtItsLink, TestCrashThatLosesTheCommitIndexOfAMissingFileLosesNoRecord,
	} {
		t.Run(filepath.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
	}
}

func TestFullSideVolumeRefusesOnlyPayloads(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		records := g.appendPayloads(0, 100)
		require.True(t, c.nodes[0].directory.HasSeparateSideDevice())
		require.NotSame(t, c.nodes[0].files.GetQueue(), c.nodes[0].files.GetSideVolume().GetQueue())
		for _, n := range c.nodes {
			fillFileSystemOf(t, n.options.SideDirectory)
			n.restart()
			status := n.GetStatus()
			require.Equal(t, []string{"imports-refused", "ok", "exhausted"}, []string{status.Space, status.DataVolume.Space, status.SideVolume.Space})
			require.Less(t, status.DiskAvailableBytes, status.DiskReservedBytes)
		}
		time.Sleep(time.Second)
		_, err := g.tryAppend(records[0], nil)
		requireCode(t, api.Code_CODE_DISK_FULL, err)
		g.appendRecords(repeatRecord(100, 100_000)...)
		g.truncateBefore(uint64(len(records)))
		c.waitForSideFiles(0)
		for _, n := range c.nodes {
			require.NoError(t, os.Truncate(n.options.SideDirectory+".filler", 64<<20))
		}
		waitUntil(t, "a payload is accepted", func() bool { _, err := g.tryAppend(records[0], nil); return err == nil })
		g.requireRecordsOnAll(uint64(len(records)), append(repeatRecord(100, 100_000), records[0])...)
		c.requireCleanStop()
	}, withTwoFileSystems)
}

func TestFullDataVolumeRefusesAllRecords(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		records := g.appendPayloads(0, 2)
		time.Sleep(3 * time.Second)
		for _, n := range c.nodes {
			n.fillFileSystem()
			n.restart()
			status := n.GetStatus()
			require.Equal(t, []string{"exhausted", "exhausted", "ok"}, []string{status.Space, status.DataVolume.Space, status.SideVolume.Space})
			require.Less(t, status.DiskAvailableBytes, status.DiskReservedBytes)
		}
		time.Sleep(time.Second)
		for _, record := range [][]byte{records[0], []byte("small")} {
			_, err := g.tryAppend(record, nil)
			requireCode(t, api.Code_CODE_DISK_FULL, err)
		}
		g.truncateBefore(2)
		c.waitForSideFiles(0)
	}, withTwoFileSystems)
}

func TestSideDirectoryOnTheSameDeviceSharesItsQueue(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		require.Same(t, c.nodes[0].files.GetQueue(), c.nodes[0].files.GetSideVolume().GetQueue())
	}, withRealDirectory, withSideDirectory)
}

func TestNodeStopsWhenItsSideVolumeIsUnmounted(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[2]
		require.NoError(t, syscall.Unmount(filepath.Dir(n.options.SideDirectory), syscall.MNT_DETACH))
		waitUntil(t, "the node stops", func() bool { return n.Err() != nil })
		require.ErrorIs(t, n.Err(), identity.ErrReplaced)
		_ = n.Close() // The main store fails to close.
		_, err := Open(n.options)
		require.ErrorContains(t, err, "mount its volume")
		require.NoDirExists(t, n.options.SideDirectory)
	}, withTwoFileSystems)
}

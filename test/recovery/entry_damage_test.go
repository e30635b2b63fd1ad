package recovery

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// damageFixture is a cluster of three nodes with one group for each, whose middle record the tests damage.
type damageFixture struct {
	clitest.Shell
	cluster *devcluster.Cluster
	groups  []string
}

func newDamageFixture(t *testing.T, config devcluster.Config) damageFixture {
	devtest.RunInParallel(t)
	f := damageFixture{groups: []string{"first-group", "second-group", "third-group"}}
	f.Shell, f.cluster = clitest.StartCluster(t, config)
	waitForSupportedVersions(f.Shell) // At cluster version 1, entries are stored in Pebble instead of a segment.
	for _, group := range f.groups {
		f.Run("group", "create", group)
		for _, data := range []string{"before", makeMarker(group), "after"} {
			f.WithInput(data).Run("append", group)
		}
	}
	f.WaitForVerify()
	return f
}

func makeMarker(group string) string { return fmt.Sprintf("<%x>", group) }

func (f damageFixture) flipBit(node *devcluster.Node, marker string) {
	require.NoError(f.T, faultfs.FlipBitInMarker(vfs.Default, filepath.Join(node.Directory, "db"), []byte(marker)))
}

func (f damageFixture) restartWithFlippedBits(node *devcluster.Node, markers ...string) {
	require.NoError(f.T, node.Stop())
	for _, marker := range markers {
		f.flipBit(node, marker)
	}
	require.NoError(f.T, node.Restart(f.T.Context()))
}

func (f damageFixture) requireRecords(group string, args ...string) {
	f.T.Helper()
	require.Equal(f.T, "before\n"+makeMarker(group)+"\nafter\n", f.Run(append([]string{"read", group}, args...)...))
}

func (f damageFixture) requireAllStoresKept() {
	f.T.Helper()
	for _, node := range f.cluster.Nodes {
		require.True(f.T, node.IsRunning())
		require.Empty(f.T, clitest.ListFiles(f.T, node.Directory, "lost-*"))
	}
}

func TestFlippedBitOnEveryNodeIsReportedAndRepaired(t *testing.T) {
	f := newDamageFixture(t, devcluster.Config{})
	for index, node := range f.cluster.Nodes {
		f.flipBit(node, makeMarker(f.groups[index]))
	}
	_, stderr, err := f.TryRun("verify")
	require.Error(t, err)
	expectedCount := 3
	for index, node := range f.cluster.Nodes {
		// A scrub starts at a random time, and so may have repaired the flip before verify read it.
		if !strings.Contains(stderr, f.groups[index]) && strings.Contains(node.ReadLogTail(), "found_by=scrub") {
			expectedCount--
		}
	}
	require.Equal(t, expectedCount, strings.Count(stderr, "1 entries are damaged"), stderr)
	f.WaitForReplication(3)
	for index, node := range f.cluster.Nodes {
		f.requireRecords(f.groups[index])
		require.Contains(t, clitest.FetchText(t, node, "/metrics"), "\nsidelog_repaired_entries_total 1\n")
	}
	f.requireAllStoresKept()
}

func TestFlippedBitsDuringTheRebuildOfAnotherNode(t *testing.T) {
	f := newDamageFixture(t, devcluster.Config{})
	f.restartWithFlippedBits(f.cluster.Nodes[0], makeMarker(f.groups[0]), makeMarker(f.groups[1]))
	replaced := f.cluster.Nodes[2]
	require.NoError(t, replaced.Wipe())
	f.flipBit(f.cluster.Nodes[1], "before")
	require.NoError(t, replaced.Restart(t.Context()))
	f.WaitForReplication(3)
	for _, group := range f.groups {
		f.requireRecords(group)
	}
	f.requireAllStoresKept()
}

func TestUnreadableSegmentIsReadFromPeersAndFreed(t *testing.T) {
	f := newDamageFixture(t, devcluster.Config{FaultLayer: true, ExtraArgs: []string{"--max-disk", "64MiB"}})
	node := f.cluster.Nodes[0]
	segment := clitest.ListFiles(t, node.Directory, "db", disk.SegmentPrefix+"*")[0]
	require.Contains(t, clitest.ReadFile(t, segment), makeMarker(f.groups[0]))
	f.Run("group", "create", "filler")
	f.WithInput(strings.Repeat(strings.Repeat("x", 100_000)+"\n", 30)).Run("append", "filler", "--lines")
	f.WithInput("last").Run("append", "filler")
	f.WaitForVerify()
	rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: filepath.Base(segment), Error: faultfs.EIO}
	require.NoError(t, node.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{rule}}))
	require.Equal(t, makeMarker(f.groups[0]), clitest.FetchText(t, node, "/v1/groups/"+f.groups[0]+"/records/1?consistency=follower"))
	require.NoError(t, f.cluster.Nodes[2].Wipe())
	require.NoError(t, f.cluster.Nodes[2].Restart(t.Context()))
	for _, group := range f.groups {
		f.requireRecords(group)
	}
	f.WaitForReplication(3)
	clitest.WaitUntil(t, "the segment is freed", func() bool { return len(clitest.ListFiles(t, segment)) == 0 })
	f.requireAllStoresKept()
}

// Format 2 has no summaries, and its checkpoints lack the applied position.
func TestDamagedEntriesOfFormat2AreRepairedAfterTheUpgrade(t *testing.T) {
	const catalogMarker = "zone-in-the-catalog"
	f := newDamageFixture(t, devcluster.Config{Binary: devtest.BuildRelease(t, devtest.SecondRelease), ExtraArgs: []string{"--zone", catalogMarker}})
	nodes := f.cluster.Nodes
	time.Sleep(11 * time.Second) // Each replica saves its applied index once in 10 s.
	devtest.UpgradeStopped(t, f.cluster)
	// An entry can hold the marker several times, and a replay corrects at most one byte of each. This release stops with a checkpoint.
	f.restartWithFlippedBits(nodes[0], catalogMarker)
	for _, group := range f.groups {
		f.flipBit(nodes[0], makeMarker(group))
	}
	f.flipBit(nodes[1], "before")
	for _, group := range f.groups {
		f.requireRecords(group)
		f.requireRecords(group, "--consistency", "follower")
		_, followed := f.Start("read", group, "--follow")
		require.Equal(t, []string{"before", makeMarker(group)}, []string{clitest.ReadLine(t, followed), clitest.ReadLine(t, followed)})
	}
	f.WaitForVerify()
	f.requireAllStoresKept()
}

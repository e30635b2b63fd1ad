package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
)

// clusterSummary is part of the output of `status --json`.
type clusterSummary struct {
	ClusterVersion uint32 `json:"cluster_version"`
	Nodes          []struct{ Live bool }
}

// keyedWriter appends keyed records and truncates behind them, so that every restarted node needs a snapshot.
type keyedWriter struct {
	group       *client.Group
	sizeBytes   int
	recordCount atomic.Uint64
}

func (w *keyedWriter) appendRecord(ctx context.Context, offset uint64) (client.AppendResult, error) {
	result, err := w.group.Append(ctx, []byte(generateData(byte(offset), w.sizeBytes)), client.WithKey(fmt.Sprint("key", offset)))
	if err == nil && result.Offset != offset {
		err = fmt.Errorf("the record has offset %d", result.Offset)
	}
	return result, err
}

func (w *keyedWriter) run(ctx context.Context, isStopping *atomic.Bool) error {
	for offset := uint64(0); !isStopping.Load(); offset = w.recordCount.Add(1) {
		ctx, cancel := context.WithTimeout(ctx, waitTimeout)
		_, err := w.appendRecord(ctx, offset)
		if err == nil {
			_, err = w.group.Truncate(ctx, offset, false)
		}
		if cancel(); err != nil {
			isStopping.Store(true)
			return fmt.Errorf("%s, offset %d: %w", w.group.Name(), offset, err)
		}
	}
	return nil
}

// runBinary is run with the command of another release.
func (s shell) runBinary(binary string, args ...string) string {
	command := s.newCommand(args...)
	command.Path = binary
	output, err := command.CombinedOutput()
	require.NoError(s.t, err, "released sidelog %q: %s", args, output)
	return string(output)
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

func TestSecondReleaseUpgradesOneNodeAtATimeUnderLoad(t *testing.T) {
	t.Parallel()
	checkRollingUpgrade(t, devtest.SecondRelease, pb.ClusterVersion2)
}

func TestThirdReleaseUpgradesOneNodeAtATimeUnderLoad(t *testing.T) {
	t.Parallel()
	checkRollingUpgrade(t, devtest.ThirdRelease, pb.ClusterVersion3)
}

// checkRollingUpgrade upgrades a cluster of the commit release, whose cluster version is oldVersion.
func checkRollingUpgrade(t *testing.T, release string, oldVersion uint32) {
	oldBinary, newBinary := devtest.BuildRelease(t, release), devtest.GetBinary(t)
	sh, cluster := startCluster(t, devcluster.Config{Binary: oldBinary})
	runOld := func(args ...string) string { return sh.runBinary(oldBinary, args...) }

	// Each stage imports its own directory, with the CLI of either release.
	var importDirectories []string
	var importedData []string
	importFiles := func(run func(...string) string) {
		directory, stage := t.TempDir(), len(importDirectories)
		for index, sizeBytes := range []int{sideloadedBytes, 100} {
			importedData = append(importedData, generateData(byte(2*stage+index), sizeBytes))
			writeFile(t, directory, fmt.Sprintf("%d-%d.sst", stage, index), importedData[len(importedData)-1])
		}
		importDirectories = append(importDirectories, directory)
		run("import", "files", directory)
	}
	runOld("group", "create", "files")
	importFiles(runOld)
	if oldVersion < pb.ClusterVersion3 {
		sh.requireFailure("upgrade every node", "group", "move-leader", "files", cluster.Nodes[0].Address)
	}
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	runOld("backup", backupDirectory)

	c := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})
	var load errgroup.Group
	var isStopping atomic.Bool
	var writers []*keyedWriter
	for index, sizeBytes := range []int{sideloadedBytes, 10, 10, sideloadedBytes, 10, 10} {
		group, err := c.CreateGroup(t.Context(), fmt.Sprint("group", index), 3)
		require.NoError(t, err)
		writer := &keyedWriter{group: group, sizeBytes: sizeBytes}
		writers = append(writers, writer)
		load.Go(func() error { return writer.run(t.Context(), &isStopping) })
	}
	waitForWrites := func() {
		for _, writer := range writers {
			count := writer.recordCount.Load()
			waitUntil(t, "the group takes writes", func() bool { return writer.recordCount.Load() > count+2 || isStopping.Load() })
		}
	}
	replaceBinary := func(index int, binary string) {
		node := cluster.Nodes[index]
		sh.run("node", "safe-to-stop", node.Address, "--wait")
		require.NoError(t, node.Stop())
		waitForWrites()
		node.Command[0] = binary
		require.NoError(t, node.Restart(t.Context()))
		importFiles(sh.run)
	}

	replaceBinary(0, newBinary)
	replaceBinary(1, newBinary)
	replaceBinary(0, oldBinary)
	replaceBinary(2, newBinary)
	require.Equal(t, oldVersion, runJSON[clusterSummary](sh, "status").ClusterVersion)
	// File IDs need cluster version 3, whichever release leads the group.
	manifestDirectory := t.TempDir()
	writeFile(t, manifestDirectory, "part.sst", "identified")
	manifest := writeFile(t, manifestDirectory, "manifest.csv", "group,path,id\nidentified,part.sst,first\n")
	sh.run("group", "create", "identified")
	if oldVersion < pb.ClusterVersion3 {
		sh.requireFailure("needs cluster version 3", "import", "--manifest", manifest)
		require.Zero(t, sh.getGroupStatus("identified").NextOffset)
	}
	mixedData := strings.Join(importedData, "")
	sh.run("backup", backupDirectory, "files")
	replaceBinary(0, newBinary)
	sh.waitForMaxClusterVersion()
	waitUntil(t, "the group's leader accepts a file ID", func() bool {
		_, _, err := sh.tryRun("import", "--manifest", manifest)
		return err == nil
	})
	waitForWrites()
	importFiles(runOld)
	replaceBinary(1, newBinary)
	isStopping.Store(true)
	require.NoError(t, load.Wait())

	for _, writer := range writers {
		count := writer.recordCount.Load()
		for offset := uint64(0); offset < count; offset += 1 + count/50 {
			result, err := writer.appendRecord(t.Context(), offset)
			require.NoError(t, err)
			require.True(t, result.Duplicate)
		}
		require.Equal(t, count, sh.getGroupStatus(writer.group.Name()).NextOffset)
	}
	for _, directory := range importDirectories {
		sh.run("import", "files", directory)
	}
	requireSameBytes(t, strings.Join(importedData, ""), sh.run("read", "files", "--raw"))
	sh.run("group", "delete", "files")
	sh.run("restore", backupDirectory, "--generation", "1")
	requireSameBytes(t, importedData[0]+importedData[1], runOld("read", "files", "--raw"))
	sh.run("restore", backupDirectory, "files", "--as", "mixed")
	requireSameBytes(t, mixedData, sh.run("read", "mixed", "--raw"))
	sh.run("verify")

	// The earlier release can neither open an upgraded directory nor join with an empty one.
	node := cluster.Nodes[0]
	require.NoError(t, node.Stop())
	output, err := exec.CommandContext(t.Context(), oldBinary, node.Command[1:]...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "has format version")
	require.NoError(t, node.Restart(t.Context()))
	address := devtest.ReserveAddresses(t, 1)[0]
	newcomer := exec.Command(oldBinary, "serve", "--dir", t.TempDir(), "--listen", address, "--join", strings.Join(cluster.Addresses(), ","))
	log := collectOutput(t, newcomer)
	sh.startProcess(newcomer)
	waitUntil(t, "the newcomer is refused", func() bool { return strings.Contains(log(), "the cluster requires version") })
	require.Len(t, runJSON[clusterSummary](sh, "status").Nodes, len(cluster.Nodes))
}

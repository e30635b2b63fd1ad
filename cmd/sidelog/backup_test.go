package main

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/devcluster"
)

func createGroup(sh shell, name string) *client.Group {
	logClient, err := client.New(client.Config{Addresses: sh.addresses})
	require.NoError(sh.t, err)
	sh.t.Cleanup(func() { _ = logClient.Close() })
	group, err := logClient.CreateGroup(sh.t.Context(), name, 3)
	require.NoError(sh.t, err)
	return group
}

func appendBatch(t *testing.T, group *client.Group, recordCount int) {
	records := make([]*api.NewRecord, recordCount)
	for index := range records {
		records[index] = &api.NewRecord{Data: []byte(strconv.Itoa(index)), Metadata: []byte{byte(index)}}
	}
	_, err := group.AppendBatch(t.Context(), records)
	require.NoError(t, err)
}

// requireSameGroup compares everything that a restore preserves.
func requireSameGroup(sh shell, expectedName, actualName string) {
	sh.t.Helper()
	expected, actual := sh.getGroupStatus(expectedName), sh.getGroupStatus(actualName)
	require.NotEqual(sh.t, expected.GroupId, actual.GroupId)
	for _, status := range []*api.GroupStatus{expected, actual} {
		status.Group, status.GroupId, status.Leader, status.Replicas, status.Term = "", 0, "", nil, 0
	}
	require.Equal(sh.t, expected.String(), actual.String())
	require.Equal(sh.t, runJSONLines[recordOutput](sh, "read", expectedName, "--no-data"), runJSONLines[recordOutput](sh, "read", actualName, "--no-data"))
	requireSameBytes(sh.t, sh.run("read", expectedName), sh.run("read", actualName))
}

func TestRestorePreservesOffsetsAndState(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	group := createGroup(sh, "g")
	appendBatch(t, group, api.MaxBatchRecords)
	appendBatch(t, group, 10)
	sh.withInput("old state").run("snapshot", "put", "g", "--covers-before", "7")
	sh.withInput(generateData(1, sideloadedBytes)).run("append", "g", "--metadata", "file")
	appendBatch(t, group, 3)
	sh.withInput(generateData(2, sideloadedBytes)).run("snapshot", "put", "g", "--covers-before", "65545")
	sh.run("cursor", "set", "g", "overtaken", "5")
	sh.run("cursor", "set", "g", "current", "65548")
	sh.run("truncate", "g", "--before", "65540", "--force")
	sh.run("group", "set", "g", "--max-bytes", "1GiB")
	sh.run("group", "fence", "g", "--epoch", "4")
	sh.run("group", "seal", "g", "--epoch", "4")
	sh.run("group", "create", "empty")

	directory := t.TempDir()
	sh.run("backup", directory)
	for range 2 {
		sh.run("restore", directory, "g", "--as", "copy")
		requireSameGroup(sh, "g", "copy")
	}
	sh.run("group", "delete", "g", "--force")
	sh.run("group", "delete", "empty")
	sh.run("restore", directory)
	requireSameGroup(sh, "copy", "g")
	require.Zero(t, sh.getGroupStatus("empty").NextOffset)
}

func TestInterruptedRestoreContinues(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	group := createGroup(sh, "g")
	for index := range 20 {
		appendBatch(t, group, 2)
		sh.withInput(generateData(byte(index), api.SideloadThresholdBytes)).run("append", "g")
	}
	directory := t.TempDir()
	sh.run("backup", directory, "g")

	target := createGroup(sh, "copy")
	process, _ := sh.start("restore", directory, "--as", "copy")
	for _, err := range target.Tail(t.Context(), 0) {
		require.NoError(t, err)
		break
	}
	require.NoError(t, process.Kill())
	sh.run("restore", directory, "--as", "copy")
	requireSameGroup(sh, "g", "copy")
}

func TestBackupIsIncrementalAndDestroysNothing(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g", "occupied")
	sh.withInput("mine").run("append", "occupied")
	sh.withInput(generateData(1, sideloadedBytes)).run("append", "g")
	sh.withInput(generateData(2, sideloadedBytes)).run("append", "g")
	directory := t.TempDir()
	sh.run("backup", directory, "g")
	payloads := listFiles(t, directory, "g", "*.payload")
	keptInfo, err := os.Stat(payloads[1])
	require.NoError(t, err)

	sh.run("truncate", "g", "--before", "1")
	writeFile(t, directory, "g/.partial-interrupted", "partial")
	notesPath, logPath := writeFile(t, directory, "g/notes.txt", "notes"), filepath.Join(directory, "g", "log.backup")
	sh.run("backup", directory, "--prefix", "g")
	require.Equal(t, []string{payloads[1], logPath, notesPath}, listFiles(t, directory, "*", "*"))
	info, err := os.Stat(payloads[1])
	require.NoError(t, err)
	require.True(t, os.SameFile(keptInfo, info), "an intact payload must not be fetched again")

	sh.requireFailure("already exists", "restore", directory, "g", "--as", "occupied")
	require.Equal(t, "mine\n", sh.run("read", "occupied"))

	for _, path := range []string{payloads[1], logPath} {
		content := readFile(t, path)
		require.NoError(t, os.WriteFile(path, []byte(content[:len(content)-1]), 0o644))
		sh.requireFailure(filepath.Base(path)+" is damaged", "restore", directory, "g", "--as", "copy")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	}
	require.NotContains(t, sh.run("group", "list"), "copy")

	sh.run("group", "delete", "g")
	sh.run("group", "create", "g")
	sh.requireFailure("backup of another group", "backup", directory, "g")
	sh.run("restore", directory)
	requireSameBytes(t, generateData(2, sideloadedBytes), sh.run("read", "g", "--from", "1", "--raw"))
}

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/backup"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func createGroup(sh shell, name string) *client.Group {
	logClient := devtest.NewClient(sh.t, client.Config{Addresses: sh.addresses})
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
		status.Group, status.GroupId, status.Leader, status.Replicas, status.Term, status.Restore, status.SettingVersion = "", 0, "", nil, 0, nil, nil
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

// listGenerationStates returns the state of each generation, oldest first.
func listGenerationStates(sh shell, directory string) (states []string) {
	for _, generation := range *runJSON[[]backup.GenerationSummary](sh, "generation", "list", directory) {
		states = append(states, generation.State)
	}
	return states
}

// measureFiles returns the size of each file below directory, by its path and modification time.
func measureFiles(t *testing.T, directory string) map[string]int64 {
	sizes := map[string]int64{}
	require.NoError(t, filepath.Walk(directory, func(path string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			sizes[fmt.Sprint(path, " ", info.ModTime())] = info.Size()
		}
		return err
	}))
	return sizes
}

func TestBackupRefusesAnotherCluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startWithGroup := func(seed byte) shell {
		sh, _ := startCluster(t, devcluster.Config{})
		sh.run("group", "create", "metrics")
		sh.withInput(generateData(seed, sideloadedBytes)).run("append", "metrics")
		return sh
	}
	startWithGroup(1).run("backup", directory)
	sh, before := startWithGroup(2), measureFiles(t, directory)
	sh.requireFailure("backups of another cluster", "backup", directory)
	require.Equal(t, before, measureFiles(t, directory))
	sh.run("restore", directory, "--as", "former")
	requireSameBytes(t, generateData(1, sideloadedBytes), sh.run("read", "former", "--raw"))
}

func TestBackupGenerations(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, devcluster.Config{})
	for name, run := range map[string]func(t *testing.T, sh shell, directory string){
		"an accidental truncation erases no copy": func(t *testing.T, sh shell, directory string) {
			sh.run("group", "create", "accident")
			sh.withInput(generateData(1, sideloadedBytes)).run("append", "accident")
			sh.run("backup", directory, "accident")
			before := measureFiles(t, directory)
			sh.run("truncate", "accident", "--before", "1")
			sh.run("backup", directory, "accident")
			require.Subset(t, measureFiles(t, directory), before)

			sh.requireFailure("already exists", "restore", directory, "--generation", "1")
			sh.run("restore", directory, "--generation", "1", "--as", "rescued")
			requireSameBytes(t, generateData(1, sideloadedBytes), sh.run("read", "rescued", "--raw"))
			require.Contains(t, sh.run("generation", "list", directory, "--generation", "1"), "accident")
			require.Equal(t, "intact generations: [1 2]\n", sh.run("generation", "verify", directory))
			sh.requireFailure("expected either --generation", "generation", "prune", directory)
			require.Contains(t, sh.run("generation", "prune", directory, "--keep-last", "1"), "removed generations [1]: 3 files")
			sh.requireFailure("has no generation 1", "restore", directory, "--generation", "1")
		},
		"an import continues after a restore": func(t *testing.T, sh shell, directory string) {
			source := t.TempDir()
			writeFiles := func(count int) {
				for index := range count {
					writeFile(t, source, fmt.Sprint("part-", index), generateData(byte(index), 100+index%2*sideloadedBytes))
				}
			}
			sh.run("group", "create", "imported")
			writeFiles(3)
			sh.run("import", "imported", source, "--job-id", "night")
			records := sh.run("read", "imported", "--json", "--no-data")
			sh.run("backup", directory, "imported")
			sh.run("group", "delete", "imported")
			sh.run("restore", directory)
			writeFiles(5)
			sh.run("import", "imported", source, "--job-id", "night")
			require.EqualValues(t, 5, sh.getGroupStatus("imported").NextOffset)
			require.Contains(t, sh.run("read", "imported", "--json", "--no-data"), records, "times and job IDs must be kept")
		},
		"a finished restore with retention can be rerun": func(t *testing.T, sh shell, directory string) {
			sh.run("group", "create", "expiring")
			sh.withInput("record").run("append", "expiring")
			sh.run("backup", directory, "expiring")
			restore := []string{"restore", directory, "--as", "expired", "--max-age", "1ms"}
			sh.requireFailure("would drop 1 of its 1 records at once", restore...)
			sh.run(append(restore, "--allow-drop")...)
			waitUntil(t, "the record expires", func() bool { return sh.getGroupStatus("expired").FirstOffset == 1 })
			sh.run(restore...)
		},
		"an unchanged backup writes little": func(t *testing.T, sh shell, directory string) {
			appendBatch(t, createGroup(sh, "unchanged"), 10_000)
			sh.run("backup", directory, "unchanged")
			before := measureFiles(t, directory)
			sh.run("backup", directory, "unchanged")
			for file, sizeBytes := range measureFiles(t, directory) {
				require.LessOrEqual(t, sizeBytes-before[file], int64(1<<10), file)
			}
		},
		"a deleted group stays deleted": func(t *testing.T, sh shell, directory string) {
			sh.run("group", "create", "team.kept", "team.deleted")
			sh.run("backup", directory, "--prefix", "team.")
			sh.run("group", "delete", "team.deleted")
			sh.run("backup", directory, "--prefix", "team.")
			sh.run("group", "delete", "team.kept")
			sh.run("restore", directory)
			require.Equal(t, "team.kept", runJSON[api.GroupStatus](sh, "group", "status", "team.kept").Group)
			sh.requireFailure("does not exist", "group", "status", "team.deleted")
			sh.requireFailure("it is not in generation 2", "restore", directory, "team.deleted")
		},
		"the parent of a link is that of its target": func(t *testing.T, sh shell, directory string) {
			sh.run("group", "create", "linked")
			sh.withInput("record").run("append", "linked")
			require.NoError(t, os.MkdirAll(filepath.Join(directory, "releases/7"), 0o755))
			require.NoError(t, os.Symlink("releases/7", filepath.Join(directory, "current")))
			require.NoError(t, os.Mkdir(filepath.Join(directory, "out"), 0o755))
			sh.run("read", "linked", "--output-dir", directory+"/current/../out")
			require.Empty(t, listFiles(t, directory, "out/*"))
			require.Equal(t, "record", readFile(t, filepath.Join(directory, "releases/out/00000000000000000000")))
			sh.run("backup", directory+"/current/../backup", "linked")
			require.NoDirExists(t, filepath.Join(directory, "backup"))
			sh.run("restore", filepath.Join(directory, "releases/backup"), "linked", "--as", "linked.restored")
		},
		"a URL is not a directory": func(t *testing.T, sh shell, directory string) {
			sh.run("group", "create", "url")
			for _, args := range [][]string{
				{"backup", "s3://bucket/x", "url"}, {"backup", "host:/x", "url"}, {"restore", "s3://bucket/x"}, {"read", "url", "--output-dir", "s3://bucket/x"},
			} {
				command := sh.newCommand(args...)
				command.Dir = directory
				output, err := command.CombinedOutput()
				require.Error(t, err, "%q", args)
				require.Contains(t, string(output), "is a URL or a remote path")
			}
			require.Empty(t, listFiles(t, directory, "*"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sh := cluster
			sh.t = t
			run(t, sh, t.TempDir())
		})
	}
}

// waitForMetaVoters waits until the meta group has a voter on each of five nodes.
func waitForMetaVoters(sh shell, groupCount uint64) {
	logClient := devtest.NewClient(sh.t, client.Config{Addresses: sh.addresses})
	waitUntil(sh.t, "the meta group has 5 healthy voters", func() bool {
		status, err := logClient.GetClusterStatus(sh.t.Context())
		require.NoError(sh.t, err)
		var replicaCount uint64
		for _, node := range status.Nodes {
			replicaCount += node.ReplicaCount
		}
		return replicaCount >= 3*groupCount+5 && !status.MetaGroup.GetUnderReplicated()
	})
}

func TestBackupSavesEveryAvailableGroup(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{NodeCount: 5})
	create := []string{"group", "create"}
	for index := range 400 {
		create = append(create, fmt.Sprint("g", index))
	}
	sh.run(create...)
	logClient := devtest.NewClient(t, client.Config{Addresses: sh.addresses})
	routes, err := logClient.ListGroups(t.Context(), "")
	require.NoError(t, err)
	waitForMetaVoters(sh, uint64(len(routes)))
	stopped := routes[0].Replicas[:2]
	var available, unavailable []string
	for _, route := range routes {
		if slices.Contains(route.Replicas, stopped[0]) && slices.Contains(route.Replicas, stopped[1]) {
			unavailable = append(unavailable, route.Group)
		} else {
			available = append(available, route.Group)
		}
	}
	require.Greater(t, len(unavailable), 32)
	for _, address := range stopped {
		require.NoError(t, cluster.FindNode(address).Kill())
	}
	for _, name := range available {
		group, err := logClient.OpenGroup(t.Context(), name)
		require.NoError(t, err)
		appendBatch(t, group, 1)
	}

	directory := t.TempDir()
	stdout, stderr, err := sh.tryRun("backup", directory, "--timeout", "5s")
	require.Error(t, err)
	require.Equal(t, len(available), strings.Count(stdout, "\n"), stderr)
	require.Contains(t, stderr, fmt.Sprintf("%d failed: %s\n", len(unavailable), strings.Join(unavailable, " ")))
	require.Equal(t, []string{"partial"}, listGenerationStates(sh, directory))
	sh.run("restore", directory, available[0], "--as", "copy")
	require.Equal(t, "0\n", sh.run("read", "copy"))
	sh.requireFailure("it has no copy in generation 1", "restore", directory, unavailable[0])
}

func TestBackupWithoutAMetaMajority(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{NodeCount: 5})
	group := createGroup(sh, "g")
	appendBatch(t, group, 3)
	waitForMetaVoters(sh, 1)
	sh.addresses = sh.getGroupStatus("g").Replicas[:2]
	for _, node := range cluster.Nodes {
		if !slices.Contains(sh.addresses, node.Address) {
			require.NoError(t, node.Kill())
		}
	}
	appendBatch(t, group, 1)
	directory := t.TempDir()
	sh.requireFailure("generation 1 is partial: 1 groups were saved; get the current list of groups", "backup", directory, "--timeout", "5s")
	groups := *runJSON[[]backup.Summary](sh, "generation", "list", directory, "--generation", "1")
	require.EqualValues(t, 4, groups[0].NextOffset)
}

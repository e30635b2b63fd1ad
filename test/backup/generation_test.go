package backup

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
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func createGroup(sh clitest.Shell, name string) *client.Group {
	logClient := devtest.NewClient(sh.T, client.Config{Addresses: sh.Addresses})
	group, err := logClient.CreateGroup(sh.T.Context(), name, 3)
	require.NoError(sh.T, err)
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
func requireSameGroup(sh clitest.Shell, expectedName, actualName string) {
	sh.T.Helper()
	expected, actual := sh.GetGroupStatus(expectedName), sh.GetGroupStatus(actualName)
	require.NotEqual(sh.T, expected.GroupId, actual.GroupId)
	for _, status := range []*api.GroupStatus{expected, actual} {
		status.Group, status.GroupId, status.Leader, status.Replicas, status.Term, status.Restore, status.SettingVersion = "", 0, "", nil, 0, nil, nil
	}
	require.Equal(sh.T, expected.String(), actual.String())
	require.Equal(sh.T, clitest.RunJSONLines[clitest.RecordOutput](sh, "read", expectedName, "--no-data"), clitest.RunJSONLines[clitest.RecordOutput](sh, "read", actualName, "--no-data"))
	clitest.RequireSameBytes(sh.T, sh.Run("read", expectedName), sh.Run("read", actualName))
}

func TestRestorePreservesOffsetsAndState(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	group := createGroup(sh, "g")
	appendBatch(t, group, api.MaxBatchRecords)
	appendBatch(t, group, 10)
	sh.WithInput("old state").Run("snapshot", "put", "g", "--covers-before", "7")
	sh.WithInput(clitest.GenerateData(1, clitest.SideloadedBytes)).Run("append", "g", "--metadata", "file")
	appendBatch(t, group, 3)
	sh.WithInput(clitest.GenerateData(2, clitest.SideloadedBytes)).Run("snapshot", "put", "g", "--covers-before", "65545")
	sh.Run("cursor", "set", "g", "overtaken", "5")
	sh.Run("cursor", "set", "g", "current", "65548")
	sh.Run("truncate", "g", "--before", "65540", "--force")
	sh.Run("group", "set", "g", "--max-bytes", "1GiB")
	sh.Run("group", "fence", "g", "--epoch", "4")
	sh.Run("group", "seal", "g", "--epoch", "4")
	sh.Run("group", "create", "empty")

	directory := t.TempDir()
	sh.Run("backup", directory)
	for range 2 {
		sh.Run("restore", directory, "g", "--as", "copy")
		requireSameGroup(sh, "g", "copy")
	}
	sh.Run("group", "delete", "g", "--force")
	sh.Run("group", "delete", "empty")
	sh.Run("restore", directory)
	requireSameGroup(sh, "copy", "g")
	require.Zero(t, sh.GetGroupStatus("empty").NextOffset)
}

func TestInterruptedRestoreContinues(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	group := createGroup(sh, "g")
	for index := range 20 {
		appendBatch(t, group, 2)
		sh.WithInput(clitest.GenerateData(byte(index), api.SideloadThresholdBytes)).Run("append", "g")
	}
	directory := t.TempDir()
	sh.Run("backup", directory, "g")

	target := createGroup(sh, "copy")
	process, _ := sh.Start("restore", directory, "--as", "copy")
	for _, err := range target.Tail(t.Context(), 0) {
		require.NoError(t, err)
		break
	}
	require.NoError(t, process.Kill())
	sh.Run("restore", directory, "--as", "copy")
	requireSameGroup(sh, "g", "copy")
}

// listGenerationStates returns the state of each generation, oldest first.
func listGenerationStates(sh clitest.Shell, directory string) (states []string) {
	for _, generation := range *clitest.RunJSON[[]backup.GenerationSummary](sh, "generation", "list", directory) {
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
	devtest.RunInParallel(t)
	directory := t.TempDir()
	startWithGroup := func(seed byte) clitest.Shell {
		sh, _ := clitest.StartCluster(t, devcluster.Config{})
		sh.Run("group", "create", "metrics")
		sh.WithInput(clitest.GenerateData(seed, clitest.SideloadedBytes)).Run("append", "metrics")
		return sh
	}
	startWithGroup(1).Run("backup", directory)
	sh, before := startWithGroup(2), measureFiles(t, directory)
	sh.RequireFailure("backups of another cluster", "backup", directory)
	require.Equal(t, before, measureFiles(t, directory))
	sh.Run("restore", directory, "--as", "former")
	clitest.RequireSameBytes(t, clitest.GenerateData(1, clitest.SideloadedBytes), sh.Run("read", "former", "--raw"))
}

func TestBackupGenerations(t *testing.T) {
	devtest.RunInParallel(t)
	cluster, _ := clitest.StartCluster(t, devcluster.Config{})
	for name, run := range map[string]func(t *testing.T, sh clitest.Shell, directory string){
		"an accidental truncation erases no copy": func(t *testing.T, sh clitest.Shell, directory string) {
			sh.Run("group", "create", "accident")
			sh.WithInput(clitest.GenerateData(1, clitest.SideloadedBytes)).Run("append", "accident")
			sh.Run("backup", directory, "accident")
			before := measureFiles(t, directory)
			sh.Run("truncate", "accident", "--before", "1")
			sh.Run("backup", directory, "accident")
			require.Subset(t, measureFiles(t, directory), before)

			sh.RequireFailure("already exists", "restore", directory, "--generation", "1")
			sh.Run("restore", directory, "--generation", "1", "--as", "rescued")
			clitest.RequireSameBytes(t, clitest.GenerateData(1, clitest.SideloadedBytes), sh.Run("read", "rescued", "--raw"))
			require.Contains(t, sh.Run("generation", "list", directory, "--generation", "1"), "accident")
			require.Equal(t, "intact generations: [1 2]\n", sh.Run("generation", "verify", directory))
			sh.RequireFailure("expected either --generation", "generation", "prune", directory)
			require.Contains(t, sh.Run("generation", "prune", directory, "--keep-last", "1"), "removed generations [1]: 3 files")
			sh.RequireFailure("has no generation 1", "restore", directory, "--generation", "1")
		},
		"an import continues after a restore": func(t *testing.T, sh clitest.Shell, directory string) {
			source := t.TempDir()
			writeFiles := func(count int) {
				for index := range count {
					clitest.WriteFile(t, source, fmt.Sprint("part-", index), clitest.GenerateData(byte(index), 100+index%2*clitest.SideloadedBytes))
				}
			}
			sh.Run("group", "create", "imported")
			writeFiles(3)
			sh.Run("import", "imported", source, "--job-id", "night")
			records := sh.Run("read", "imported", "--json", "--no-data")
			sh.Run("backup", directory, "imported")
			sh.Run("group", "delete", "imported")
			sh.Run("restore", directory)
			writeFiles(5)
			sh.Run("import", "imported", source, "--job-id", "night")
			require.EqualValues(t, 5, sh.GetGroupStatus("imported").NextOffset)
			require.Contains(t, sh.Run("read", "imported", "--json", "--no-data"), records, "times and job IDs must be kept")
		},
		"a finished restore with retention can be rerun": func(t *testing.T, sh clitest.Shell, directory string) {
			sh.Run("group", "create", "expiring")
			sh.WithInput("record").Run("append", "expiring")
			sh.Run("backup", directory, "expiring")
			restore := []string{"restore", directory, "--as", "expired", "--max-age", "1ms"}
			sh.RequireFailure("would drop 1 of its 1 records at once", restore...)
			sh.Run(append(restore, "--allow-drop")...)
			clitest.WaitUntil(t, "the record expires", func() bool { return sh.GetGroupStatus("expired").FirstOffset == 1 })
			sh.Run(restore...)
		},
		"an unchanged backup writes little": func(t *testing.T, sh clitest.Shell, directory string) {
			appendBatch(t, createGroup(sh, "unchanged"), 10_000)
			sh.Run("backup", directory, "unchanged")
			before := measureFiles(t, directory)
			sh.Run("backup", directory, "unchanged")
			for file, sizeBytes := range measureFiles(t, directory) {
				require.LessOrEqual(t, sizeBytes-before[file], int64(1<<10), file)
			}
		},
		"a deleted group stays deleted": func(t *testing.T, sh clitest.Shell, directory string) {
			sh.Run("group", "create", "team.kept", "team.deleted")
			sh.Run("backup", directory, "--prefix", "team.")
			sh.Run("group", "delete", "team.deleted")
			sh.Run("backup", directory, "--prefix", "team.")
			sh.Run("group", "delete", "team.kept")
			sh.Run("restore", directory)
			require.Equal(t, "team.kept", clitest.RunJSON[api.GroupStatus](sh, "group", "status", "team.kept").Group)
			sh.RequireFailure("does not exist", "group", "status", "team.deleted")
			sh.RequireFailure("it is not in generation 2", "restore", directory, "team.deleted")
		},
		"the parent of a link is that of its target": func(t *testing.T, sh clitest.Shell, directory string) {
			sh.Run("group", "create", "linked")
			sh.WithInput("record").Run("append", "linked")
			require.NoError(t, os.MkdirAll(filepath.Join(directory, "releases/7"), 0o755))
			require.NoError(t, os.Symlink("releases/7", filepath.Join(directory, "current")))
			require.NoError(t, os.Mkdir(filepath.Join(directory, "out"), 0o755))
			sh.Run("read", "linked", "--output-dir", directory+"/current/../out")
			require.Empty(t, clitest.ListFiles(t, directory, "out/*"))
			require.Equal(t, "record", clitest.ReadFile(t, filepath.Join(directory, "releases/out/00000000000000000000")))
			sh.Run("backup", directory+"/current/../backup", "linked")
			require.NoDirExists(t, filepath.Join(directory, "backup"))
			sh.Run("restore", filepath.Join(directory, "releases/backup"), "linked", "--as", "linked.restored")
		},
		"a URL is not a directory": func(t *testing.T, sh clitest.Shell, directory string) {
			sh.Run("group", "create", "url")
			for _, args := range [][]string{
				{"backup", "s3://bucket/x", "url"}, {"backup", "host:/x", "url"}, {"restore", "s3://bucket/x"}, {"read", "url", "--output-dir", "s3://bucket/x"},
			} {
				command := sh.NewCommand(args...)
				command.Dir = directory
				output, err := command.CombinedOutput()
				require.Error(t, err, "%q", args)
				require.Contains(t, string(output), "is a URL or a remote path")
			}
			require.Empty(t, clitest.ListFiles(t, directory, "*"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			devtest.RunInParallel(t)
			sh := cluster
			sh.T = t
			run(t, sh, t.TempDir())
		})
	}
}

func TestBackupSavesEveryAvailableGroup(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 5})
	create := []string{"group", "create"}
	for index := range 400 {
		create = append(create, fmt.Sprint("g", index))
	}
	sh.Run(create...)
	logClient := devtest.NewClient(t, client.Config{Addresses: sh.Addresses})
	routes, err := logClient.ListGroups(t.Context(), "")
	require.NoError(t, err)
	clitest.WaitForMetaVoters(sh, uint64(len(routes)))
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
	stdout, stderr, err := sh.TryRun("backup", directory, "--timeout", "5s")
	require.Error(t, err)
	require.Equal(t, len(available), strings.Count(stdout, "\n"), stderr)
	require.Contains(t, stderr, fmt.Sprintf("%d failed: %s\n", len(unavailable), strings.Join(unavailable, " ")))
	require.Equal(t, []string{"partial"}, listGenerationStates(sh, directory))
	sh.Run("restore", directory, available[0], "--as", "copy")
	require.Equal(t, "0\n", sh.Run("read", "copy"))
	sh.RequireFailure("it has no copy in generation 1", "restore", directory, unavailable[0])
}

func TestBackupWithoutAMetaMajority(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 5})
	group := createGroup(sh, "g")
	appendBatch(t, group, 3)
	clitest.WaitForMetaVoters(sh, 1)
	sh.Addresses = sh.GetGroupStatus("g").Replicas[:2]
	for _, node := range cluster.Nodes {
		if !slices.Contains(sh.Addresses, node.Address) {
			require.NoError(t, node.Kill())
		}
	}
	appendBatch(t, group, 1)
	directory := t.TempDir()
	sh.RequireFailure("generation 1 is partial: 1 groups were saved; get the current list of groups", "backup", directory, "--timeout", "5s")
	groups := *clitest.RunJSON[[]backup.Summary](sh, "generation", "list", directory, "--generation", "1")
	require.EqualValues(t, 4, groups[0].NextOffset)
}

package importtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestJob(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	runTests(t, sh, map[string]func(fixture){
		"KeepGoing": testKeepGoing,
		"Shards":    testShards,
	})
}

func testKeepGoing(f fixture) {
	healthy, sealed := f.group+".healthy", f.group+".sealed"
	f.Run("group", "create", healthy, sealed)
	f.Run("group", "seal", sealed)
	f.writeFiles("a=A", "c=C", "d=D", "e=E", "f=F")
	manifest := clitest.WriteFile(f.T, f.Directory, "manifest", fmt.Sprintf("%[1]s a\n%[1]s b\n%[1]s c\n%[2]s d\n%[3]s e\n%[1]s.new f\n", f.group, healthy, sealed))
	remaining := filepath.Join(f.T.TempDir(), "remaining.csv")
	args := []string{"--manifest", manifest, "--job-id=j", "--remaining", remaining}
	const missing = "failed invalid_argument"
	require.Equal(f.T, map[string]string{"a": "blocked", "b": missing, "c": "blocked", "d": "blocked", "e": "blocked", "f": "blocked"}, listCodes(f.runFailingImport(args...)))
	require.Equal(f.T, map[string]string{"a": "saved ", "b": missing, "c": "blocked", "d": "saved ", "e": "failed sealed", "f": "failed group_not_found"},
		listCodes(f.runFailingImport(append(args, "--keep-going")...)))
	f.requireLog("A")

	// A sealed group is no mistake in the input.
	f.writeFiles("b=B")
	f.RequireFailure(`--job-id is "k"`, "import", "--manifest", remaining, "--job-id=k")
	require.Equal(f.T, map[string]string{"b": "saved ", "c": "saved ", "e": "failed sealed", "f": "saved "},
		listCodes(f.runFailingImport("--manifest", remaining, "--remaining", remaining, "--create")))
	require.Equal(f.T, 2, strings.Count(clitest.ReadFile(f.T, remaining), "\n"))
	require.Equal(f.T, "duplicate", f.runFailingImport(args...)["c"].State)
	f.requireLog("ABC")
}

func testShards(f fixture) {
	const groupCount = 12
	f.writeFiles("a=A", "b=B")
	text := ""
	for index := range 2 * groupCount {
		text += fmt.Sprintf("%s.%d %c\n", f.group, index%groupCount, "ab"[index/groupCount])
	}
	manifest, shards := clitest.WriteFile(f.T, f.Directory, "manifest", text), map[string]string{}
	f.RequireFailure(`--shard needs --job-id`, "import", "--manifest", manifest, "--shard=0/2")
	waiter, _ := f.Start("import-status", "--manifest", manifest, "--job-id=j", "--wait")
	for _, shard := range []string{"0/2", "1/2"} {
		require.False(f.T, waiter.HasExited())
		files := clitest.RunJSONLines[fileOutput](f.Shell, "import", "--manifest", manifest, "--job-id=j", "--create", "--shard", shard)
		require.NotEmpty(f.T, files)
		for _, file := range files {
			require.Equal(f.T, "saved", file.State)
			shards[file.Group] += shard
		}
	}
	require.Len(f.T, shards, groupCount)
	for _, owners := range shards {
		require.Contains(f.T, []string{"0/20/2", "1/21/2"}, owners)
	}
	require.NoError(f.T, clitest.WaitForExit(f.T, waiter))
}

func TestImportOutlastsGroupsWithoutMajority(t *testing.T) {
	devtest.RunInParallel(t)
	testOutlastsOutage(t, `^unavailable refused .*no reachable majority, because 2 of its 3 replicas`, func(first, second *devcluster.Node) func() error {
		require.NoError(t, errors.Join(first.Kill(), second.Pause()))
		return second.Resume
	})
}

// These nodes answer pings and keep their groups' leaders, so requests neither succeed nor fail.
func TestImportOutlastsGroupsWithStalledDisks(t *testing.T) {
	devtest.RunInParallel(t)
	testOutlastsOutage(t, `^(unavailable|timeout) `, func(first, second *devcluster.Node) func() error {
		setRules := func(rules ...faultfs.Rule) error {
			faults := faultfs.Faults{Rules: rules}
			return errors.Join(first.SetDiskFaults(t.Context(), faults), second.SetDiskFaults(t.Context(), faults))
		}
		require.NoError(t, setRules(faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true}))
		return func() error { return setRules() }
	})
}

// testOutlastsOutage applies startFault to two replicas of some groups. failurePattern matches the code, outcome and cause of their files.
func testOutlastsOutage(t *testing.T, failurePattern string, startFault func(first, second *devcluster.Node) (endFault func() error)) {
	const groupCount = 40
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 5, FaultLayer: true})
	root, text, createArgs := t.TempDir(), "", []string{"group", "create"}
	for index := range 2 * groupCount {
		name := fmt.Sprint("g", index/2)
		text += fmt.Sprintln(name, clitest.WriteFile(t, root, fmt.Sprint(index), clitest.GenerateData(byte(index), 1+index%2*api.SideloadThresholdBytes)))
		createArgs = append(createArgs, name)
	}
	sh.Run(createArgs...)
	isDown, downCount := map[string]bool{}, 0
	victims := sh.GetGroupStatus("g0").Replicas[:2]
	for _, route := range clitest.RunJSON[struct{ Groups []*api.Route }](sh, "group", "list").Groups {
		replicas := strings.Join(route.Replicas, " ") + " "
		if isDown[route.Group] = strings.Contains(replicas, victims[0]+" ") && strings.Contains(replicas, victims[1]+" "); isDown[route.Group] {
			downCount++
		}
	}
	require.Less(t, downCount, groupCount)
	endFault := startFault(cluster.FindNode(victims[0]), cluster.FindNode(victims[1]))

	// With two slots, groups that held them while waiting would stop all others.
	args := []string{"--manifest", clitest.WriteFile(t, root, "manifest", text), "--job-id=j"}
	importer, output := sh.Start(append([]string{"import", "--in-flight=2"}, args...)...)
	for range 2 * (groupCount - downCount) {
		require.False(t, isDown[strings.Fields(clitest.ReadLine(t, output))[1]])
	}
	files := fixture{Shell: sh}.runFailingImport(append(args, "--timeout=3s")...)
	require.Len(t, files, 2*groupCount)
	for _, file := range files {
		if require.Equal(t, isDown[file.Group], file.State == "failed", file); isDown[file.Group] {
			require.Regexp(t, failurePattern, file.Code+" "+file.Outcome+" "+file.Error)
		}
	}
	status := clitest.RunJSON[jobOutput](sh, append([]string{"import-status"}, args...)...)
	require.Equal(t, 2*(groupCount-downCount), status.SavedCount)
	if !cluster.FindNode(victims[0]).IsRunning() {
		require.Equal(t, 2*downCount, status.UnknownCount)
	}

	require.NoError(t, endFault())
	require.NoError(t, clitest.WaitForExit(t, importer))
	for range 2 * downCount {
		line := clitest.ReadLine(t, output)
		require.Regexp(t, `^(0\t.*[02468]|1\t.*[13579])$`, line)
		if files[filepath.Base(line)].Outcome == "refused" {
			require.Contains(t, line, "\tsaved\t")
		}
	}
}

func TestImportSendsNoCreationWithoutTheMetaGroup(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	for _, node := range cluster.Nodes {
		replica := clitest.Shell{T: t, Addresses: []string{node.Address}}
		clitest.WaitUntil(t, "each node has the group", func() bool {
			_, _, err := replica.TryRun("read", "g", "--consistency=follower")
			return err == nil
		})
	}
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("record"), 0o600))
	devtest.KillNodes(t, cluster.Nodes[1:]...)
	sh.RequireFailure("the meta group is unavailable, which an import needs only", "import", "g", path, "--create", "--timeout", "15s")
}

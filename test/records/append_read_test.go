package records

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

type appendOutput struct {
	Offset    uint64
	Duplicate bool
	Group     string
	Path      string
}

func TestAppendReadTruncate(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	fileData, pipeData := clitest.GenerateData(1, clitest.SideloadedBytes), clitest.GenerateData(2, clitest.SideloadedBytes)
	path := clitest.WriteFile(t, t.TempDir(), "large", fileData)

	require.Equal(t, "0\n", sh.WithInput("first").Run("append", "g"))
	require.Equal(t, "1\n2\n3\n", sh.WithInput("a\r\n\nc").Run("append", "g", "--lines", "--expected-offset", "1"))
	require.Equal(t, "4\n", sh.Run("append", "g", path, "--key", "k", "--metadata", "../../\x1b[2Jname"))
	require.Equal(t, &appendOutput{Offset: 4, Duplicate: true}, clitest.RunJSON[appendOutput](sh, "append", "g", path, "--key", "k", "--metadata", "../../\x1b[2Jname"))
	require.Equal(t, "5\n", sh.WithInput(pipeData).Run("append", "g"))
	require.Equal(t, "6\n", sh.WithInput("").Run("append", "g"))

	require.Equal(t, "first\na\n\nc\n", sh.Run("read", "g", "--count", "4"))
	clitest.RequireSameBytes(t, fileData+pipeData, sh.Run("read", "g", "--from", "4", "--raw"))
	clitest.RequireSameBytes(t, pipeData, sh.Run("read", "g", "--from", "5", "--raw", "--consistency", "follower", "--min-offset", "7"))
	require.Empty(t, sh.Run("read", "g", "--from", "7"))
	require.Contains(t, sh.Run("read", "g", "--no-data"), `../../\x1b[2Jname`)
	records := clitest.RunJSONLines[clitest.RecordOutput](sh, "read", "g")
	require.Len(t, records, 7)
	require.True(t, records[4].Sideloaded)
	clitest.RequireSameBytes(t, fileData, string(records[4].Data))

	outputDirectory := filepath.Join(t.TempDir(), "a", "b")
	require.NotContains(t, sh.Run("read", "g", "--output-dir", outputDirectory), "\x1b")
	paths := clitest.ListFiles(t, outputDirectory, "*")
	require.Len(t, paths, 7)
	clitest.RequireSameBytes(t, fileData, clitest.ReadFile(t, paths[4]))

	status := clitest.RunJSON[api.GroupStatus](sh, "truncate", "g", "--before", "5")
	require.EqualValues(t, 5, status.FirstOffset)
	require.EqualValues(t, clitest.SideloadedBytes, status.LogSizeBytes)
	clitest.RequireSameBytes(t, pipeData, sh.Run("read", "g", "--raw"))
	clitest.WaitUntil(t, "each replica has one side file", func() bool { return clitest.CountSideFiles(t, cluster) == 3 })
	require.EqualValues(t, 3, clitest.RunJSON[api.VerifyResponse](sh, "verify").SideFileCount)
}

func TestAppendLinesKeepsOrderAndIsRepeatable(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	var lines strings.Builder
	for index := range 5000 {
		fmt.Fprintln(&lines, index)
	}
	for range 2 {
		clitest.RequireSameBytes(t, lines.String(), sh.WithInput(lines.String()).Run("append", "g", "--lines", "--key", "job"))
	}
	clitest.RequireSameBytes(t, lines.String(), sh.Run("read", "g"))
}

func TestFollowEndsAtSeal(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	sh.WithInput("old").Run("append", "g")
	follower, output := sh.Start("read", "g", "--from", "0", "--follow")
	interrupted, interruptedOutput := sh.Start("read", "g", "--follow")
	require.Equal(t, "old", clitest.ReadLine(t, output))
	require.Equal(t, "old", clitest.ReadLine(t, interruptedOutput))
	require.NoError(t, interrupted.Signal(os.Interrupt))
	require.NoError(t, clitest.WaitForExit(t, interrupted))

	require.EqualValues(t, 1, clitest.RunJSON[api.GroupStatus](sh, "group", "fence", "g").Epoch)
	sh.WithInput("stale").RequireFailure("epoch.*refused", "append", "g")
	sh.WithInput("new").Run("append", "g", "--epoch", "1")
	require.Equal(t, "new", clitest.ReadLine(t, output))

	require.True(t, clitest.RunJSON[api.GroupStatus](sh, "group", "seal", "g", "--epoch", "1").Sealed)
	require.NoError(t, clitest.WaitForExit(t, follower))
	sh.WithInput("late").RequireFailure("sealed", "append", "g", "--epoch", "1")
}

func TestCursorsSnapshotsAndRetention(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g", "other")
	sh.WithInput("0\n1\n2\n3\n").Run("append", "g", "--lines")
	sh.RequireFailure("has no snapshot", "snapshot", "get", "g")
	require.Equal(t, "4\n", sh.WithInput("state").Run("snapshot", "put", "g", "--covers-before", "3"))
	path := filepath.Join(t.TempDir(), "snapshot")
	require.EqualValues(t, 3, clitest.RunJSON[api.Snapshot](sh, "snapshot", "get", "g", path).CoversBefore)
	require.Equal(t, "state", clitest.ReadFile(t, path))

	require.Regexp(t, `reader +3 +2`, sh.Run("cursor", "set", "g", "reader", "--at-snapshot"))
	sh.RequireFailure("--rewind", "cursor", "set", "g", "reader", "1")
	sh.Run("cursor", "set", "g", "reader", "1", "--rewind")
	require.Regexp(t, `reader +1 +4`, sh.Run("cursor", "list", "g"))
	sh.RequireFailure("cursor.*reader", "truncate", "g", "--before", "2")
	sh.RequireFailure("cursor.*reader", "group", "delete", "g")

	require.Equal(t, "keep all\n", sh.Run("retention", "get"))
	sh.Run("group", "set", "other", "--max-bytes", "1k")
	sh.WithInput(clitest.GenerateData(1, 2000)).RequireFailure("1024|1.0 KiB", "append", "other")
	sh.Run("retention", "set", "--truncate-consumed")
	require.True(t, clitest.RunJSON[api.Retention](sh, "retention", "get").TruncateConsumed)
	clitest.WaitUntil(t, "the log is truncated to the cursor", func() bool { return sh.GetGroupStatus("g").FirstOffset == 1 })
	require.Empty(t, clitest.RunJSON[api.GroupStatus](sh, "cursor", "delete", "g", "reader").Cursors)
	clitest.WaitUntil(t, "the log is truncated to the snapshot", func() bool { return sh.GetGroupStatus("g").FirstOffset == 3 })
	sh.RequireFailure("snapshot", "read", "g", "--from", "0")
}

func TestImport(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	directory := t.TempDir()
	var allData string
	for index := range 12 {
		data := clitest.GenerateData(byte(index), index*clitest.SideloadedBytes/11)
		clitest.WriteFile(t, directory, fmt.Sprintf("data/part %02d\x1b[0m", index), data)
		allData += data
	}
	dataDirectory := filepath.Join(directory, "data")

	interrupted, output := sh.Start("import", "g", dataDirectory, "--create", "--in-flight", "1")
	require.Regexp(t, `^0\tg\tsaved\t.*part 00\\x1b\[0m$`, clitest.ReadLine(t, output))
	require.NoError(t, interrupted.Kill())
	require.Len(t, clitest.RunJSONLines[appendOutput](sh, "import", "g", dataDirectory), 12)
	for _, result := range clitest.RunJSONLines[appendOutput](sh, append([]string{"import", "g"}, clitest.ListFiles(t, dataDirectory, "*")...)...) {
		require.True(t, result.Duplicate)
		require.Contains(t, result.Path, fmt.Sprintf("part %02d", result.Offset))
	}
	clitest.RequireSameBytes(t, allData, sh.Run("read", "g", "--raw"))

	clitest.WriteFile(t, directory, "a b", "spaces")
	sh.Run("group", "create", "h")
	sh.RequireFailure(`bad:2: .*missing`, "import", "--manifest", clitest.WriteFile(t, directory, "bad", "h a b\nh missing\n"))
	sh.RequireFailure(`bad:3: .*unknown`, "import", "--manifest", clitest.WriteFile(t, directory, "bad", "h a b\n\nunknown a b\n"))
	require.Zero(t, sh.GetGroupStatus("h").NextOffset, "a bad manifest must send nothing")

	manifest := clitest.WriteFile(t, directory, "manifest", "\ufeff# nightly\r\n\r\nh a b\r\ng\ta b\r\n")
	sh.Run("import", "--manifest", manifest)
	sh.Run("import", "--manifest", clitest.WriteFile(t, directory, "clean", "h a b\ng a b\n"))
	require.Equal(t, "spaces\n", sh.Run("read", "h"))
	sh.Run("import", "--manifest", manifest, "--job-id", "second")
	require.Equal(t, "spaces\nspaces\n", sh.Run("read", "g", "--from", "12"))

	sh.Run("group", "seal", "h")
	sh.RequireFailure(`12 of 12 files failed.*\n.*part 00.*sealed.*\n$`, "import", "h", dataDirectory)
}

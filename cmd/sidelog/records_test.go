package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

type appendOutput struct {
	Offset    uint64
	Duplicate bool
	Group     string
	Path      string
}

type recordOutput struct {
	Offset               uint64
	Digest               string
	Data, Metadata       []byte
	Sideloaded           bool
	BatchEnd             bool    `json:"batch_end"`
	SnapshotCoversBefore *uint64 `json:"snapshot_covers_before"`
}

func TestAppendReadTruncate(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	fileData, pipeData := generateData(1, sideloadedBytes), generateData(2, sideloadedBytes)
	path := writeFile(t, t.TempDir(), "large", fileData)

	require.Equal(t, "0\n", sh.withInput("first").run("append", "g"))
	require.Equal(t, "1\n2\n3\n", sh.withInput("a\r\n\nc").run("append", "g", "--lines", "--expected-offset", "1"))
	require.Equal(t, "4\n", sh.run("append", "g", path, "--key", "k", "--metadata", "../../\x1b[2Jname"))
	require.Equal(t, &appendOutput{Offset: 4, Duplicate: true}, runJSON[appendOutput](sh, "append", "g", path, "--key", "k", "--metadata", "../../\x1b[2Jname"))
	require.Equal(t, "5\n", sh.withInput(pipeData).run("append", "g"))
	require.Equal(t, "6\n", sh.withInput("").run("append", "g"))

	require.Equal(t, "first\na\n\nc\n", sh.run("read", "g", "--count", "4"))
	requireSameBytes(t, fileData+pipeData, sh.run("read", "g", "--from", "4", "--raw"))
	requireSameBytes(t, pipeData, sh.run("read", "g", "--from", "5", "--raw", "--consistency", "follower", "--min-offset", "7"))
	require.Empty(t, sh.run("read", "g", "--from", "7"))
	require.Contains(t, sh.run("read", "g", "--no-data"), `../../\x1b[2Jname`)
	records := runJSONLines[recordOutput](sh, "read", "g")
	require.Len(t, records, 7)
	require.True(t, records[4].Sideloaded)
	requireSameBytes(t, fileData, string(records[4].Data))

	outputDirectory := filepath.Join(t.TempDir(), "a", "b")
	require.NotContains(t, sh.run("read", "g", "--output-dir", outputDirectory), "\x1b")
	paths := listFiles(t, outputDirectory, "*")
	require.Len(t, paths, 7)
	requireSameBytes(t, fileData, readFile(t, paths[4]))

	status := runJSON[api.GroupStatus](sh, "truncate", "g", "--before", "5")
	require.EqualValues(t, 5, status.FirstOffset)
	require.EqualValues(t, sideloadedBytes, status.LogSizeBytes)
	requireSameBytes(t, pipeData, sh.run("read", "g", "--raw"))
	waitUntil(t, "each replica has one side file", func() bool { return countSideFiles(t, cluster) == 3 })
	require.EqualValues(t, 3, runJSON[api.VerifyResponse](sh, "verify").SideFileCount)
}

func TestAppendLinesKeepsOrderAndIsRepeatable(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	var lines strings.Builder
	for index := range 5000 {
		fmt.Fprintln(&lines, index)
	}
	for range 2 {
		requireSameBytes(t, lines.String(), sh.withInput(lines.String()).run("append", "g", "--lines", "--key", "job"))
	}
	requireSameBytes(t, lines.String(), sh.run("read", "g"))
}

func TestFollowEndsAtSeal(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	sh.withInput("old").run("append", "g")
	follower, output := sh.start("read", "g", "--from", "0", "--follow")
	interrupted, interruptedOutput := sh.start("read", "g", "--follow")
	require.Equal(t, "old", readLine(t, output))
	require.Equal(t, "old", readLine(t, interruptedOutput))
	require.NoError(t, interrupted.Signal(os.Interrupt))
	require.NoError(t, waitForExit(t, interrupted))

	require.EqualValues(t, 1, runJSON[api.GroupStatus](sh, "group", "fence", "g").Epoch)
	sh.withInput("stale").requireFailure("epoch.*refused", "append", "g")
	sh.withInput("new").run("append", "g", "--epoch", "1")
	require.Equal(t, "new", readLine(t, output))

	require.True(t, runJSON[api.GroupStatus](sh, "group", "seal", "g", "--epoch", "1").Sealed)
	require.NoError(t, waitForExit(t, follower))
	sh.withInput("late").requireFailure("sealed", "append", "g", "--epoch", "1")
}

func TestCursorsSnapshotsAndRetention(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g", "other")
	sh.withInput("0\n1\n2\n3\n").run("append", "g", "--lines")
	sh.requireFailure("has no snapshot", "snapshot", "get", "g")
	require.Equal(t, "4\n", sh.withInput("state").run("snapshot", "put", "g", "--covers-before", "3"))
	path := filepath.Join(t.TempDir(), "snapshot")
	require.EqualValues(t, 3, runJSON[api.Snapshot](sh, "snapshot", "get", "g", path).CoversBefore)
	require.Equal(t, "state", readFile(t, path))

	require.Regexp(t, `reader +3 +2`, sh.run("cursor", "set", "g", "reader", "--at-snapshot"))
	sh.requireFailure("--rewind", "cursor", "set", "g", "reader", "1")
	sh.run("cursor", "set", "g", "reader", "1", "--rewind")
	require.Regexp(t, `reader +1 +4`, sh.run("cursor", "list", "g"))
	sh.requireFailure("cursor.*reader", "truncate", "g", "--before", "2")
	sh.requireFailure("cursor.*reader", "group", "delete", "g")

	require.Equal(t, "keep all\n", sh.run("retention", "get"))
	sh.run("group", "set", "other", "--max-bytes", "1k")
	sh.withInput(generateData(1, 2000)).requireFailure("1024|1.0 KiB", "append", "other")
	sh.run("retention", "set", "--truncate-consumed")
	require.True(t, runJSON[api.Retention](sh, "retention", "get").TruncateConsumed)
	waitUntil(t, "the log is truncated to the cursor", func() bool { return sh.getGroupStatus("g").FirstOffset == 1 })
	require.Empty(t, runJSON[api.GroupStatus](sh, "cursor", "delete", "g", "reader").Cursors)
	waitUntil(t, "the log is truncated to the snapshot", func() bool { return sh.getGroupStatus("g").FirstOffset == 3 })
	sh.requireFailure("snapshot", "read", "g", "--from", "0")
}

func TestImport(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	directory := t.TempDir()
	var allData string
	for index := range 12 {
		data := generateData(byte(index), index*sideloadedBytes/11)
		writeFile(t, directory, fmt.Sprintf("data/part %02d\x1b[0m", index), data)
		allData += data
	}
	dataDirectory := filepath.Join(directory, "data")

	interrupted, output := sh.start("import", "g", dataDirectory, "--create", "--in-flight", "1")
	require.Regexp(t, `^0\tg\tsaved\t.*part 00\\x1b\[0m$`, readLine(t, output))
	require.NoError(t, interrupted.Kill())
	require.Len(t, runJSONLines[appendOutput](sh, "import", "g", dataDirectory), 12)
	for _, result := range runJSONLines[appendOutput](sh, append([]string{"import", "g"}, listFiles(t, dataDirectory, "*")...)...) {
		require.True(t, result.Duplicate)
		require.Contains(t, result.Path, fmt.Sprintf("part %02d", result.Offset))
	}
	requireSameBytes(t, allData, sh.run("read", "g", "--raw"))

	writeFile(t, directory, "a b", "spaces")
	sh.run("group", "create", "h")
	sh.requireFailure(`bad:2: .*missing`, "import", "--manifest", writeFile(t, directory, "bad", "h a b\nh missing\n"))
	sh.requireFailure(`bad:3: .*unknown`, "import", "--manifest", writeFile(t, directory, "bad", "h a b\n\nunknown a b\n"))
	require.Zero(t, sh.getGroupStatus("h").NextOffset, "a bad manifest must send nothing")

	manifest := writeFile(t, directory, "manifest", "\ufeff# nightly\r\n\r\nh a b\r\ng\ta b\r\n")
	sh.run("import", "--manifest", manifest)
	sh.run("import", "--manifest", writeFile(t, directory, "clean", "h a b\ng a b\n"))
	require.Equal(t, "spaces\n", sh.run("read", "h"))
	sh.run("import", "--manifest", manifest, "--job-id", "second")
	require.Equal(t, "spaces\nspaces\n", sh.run("read", "g", "--from", "12"))

	sh.run("group", "seal", "h")
	sh.requireFailure(`12 of 12 files failed.*\n.*part 00.*sealed.*\n$`, "import", "h", dataDirectory)
}

package importtest

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestSourceChecks(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{ExtraArgs: []string{"--max-record", "1MiB"}})
	runTests(t, sh, map[string]func(fixture){
		"OpenFile":             testOpenFile,
		"AppendOpenFile":       testAppendOpenFile,
		"IncompleteFiles":      testIncompleteFiles,
		"Limits":               testLimits,
		"DryRun":               testDryRun,
		"DryRunOfMissingGroup": testDryRunOfMissingGroup,
		"KeyCoversMetadata":    testKeyCoversMetadata,
	})
}

func testOpenFile(f fixture) {
	if runtime.GOOS != "linux" {
		f.T.Skip("only Linux has leases")
	}
	f.writeFiles("in/a=A", "in/half=B")
	writer, err := os.OpenFile(filepath.Join(f.Directory, "in/half"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(f.T, err)
	defer writer.Close()
	f.requireRefusal("in", `in/half.* is open for writing`, "")
	f.requireImport("in --allow-open", "AB")
}

func testAppendOpenFile(f fixture) {
	if runtime.GOOS != "linux" {
		f.T.Skip("only Linux has leases")
	}
	path := clitest.WriteFile(f.T, f.Directory, "half", "A\n"+strings.Repeat("B", f.sizeBytes))
	writer, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(f.T, err)
	defer writer.Close()
	const cause = `half.* is open for writing.*--allow-open`
	f.RequireFailure(cause, "append", f.group, path)
	f.RequireFailure(cause, "snapshot", "put", f.group, path, "--covers-before=0")
	f.requireLog("")

	// Only the last line of a growing file can be incomplete.
	lineArgs := []string{"append", f.group, path, "--lines", "--key=k"}
	f.RequireFailure(cause, lineArgs...)
	f.requireLog("A")
	_, err = writer.WriteString("B\n")
	require.NoError(f.T, err)
	f.Run(lineArgs...)
	f.Run("append", f.group, path, "--allow-open")
	require.NoError(f.T, writer.Truncate(0))
	f.RequireFailure(cause, "append", f.group, path)
	f.requireLog("ABA")
}

func testIncompleteFiles(f fixture) {
	f.writeFiles("in/a=A", "in/.b.Xy12ab=B", "in/.partial/c=C")
	_, stderr, err := f.TryRun(f.buildArgs("in")...)
	require.NoError(f.T, err)
	f.requireLog("A")
	require.Regexp(f.T, `skipped hidden .*in/\.b\.Xy12ab.*\n.*skipped hidden .*in/\.partial;`, stderr)
	f.requireImport("in --include-hidden", "ABC")

	f.writeFiles("in/d=D", "in/growing=E")
	growing, err := os.OpenFile(filepath.Join(f.Directory, "in/growing"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(f.T, err)
	_, err = growing.WriteString("E")
	require.NoError(f.T, err)
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for ; err == nil; time.Sleep(clitest.PollInterval) {
			_, err = growing.WriteString("E")
		}
		return err
	})
	defer func() { require.ErrorIs(f.T, writer.Wait(), os.ErrClosed) }()
	defer growing.Close()
	f.requireRefusal("in --settle-time=2s", `growing.*changed`, "ABC")
}

func testLimits(f fixture) {
	other := f.group + ".other"
	f.Run("group", "create", other)
	f.writeFiles("in/a=A", "in/b=B")
	clitest.WriteFile(f.T, f.Directory, "oversized", clitest.GenerateData(1, 1<<20+1))
	f.requireRefusal("in oversized", `(?s)nothing was sent.*oversized.*1048576`, "")

	f.Run("group", "fence", f.group, "--epoch", "3")
	f.Run("group", "fence", other, "--epoch", "5")
	f.RequireFailure(`manifest:2: .*epoch 5, not 3`, "import", "--epoch", "3", "--manifest", clitest.WriteFile(f.T, f.Directory, "manifest", f.group+" in/a\n"+other+" in/b\n"))
	f.RequireFailure(`manifest:1: invalid epoch "x"`, "import", "--manifest", clitest.WriteFile(f.T, f.Directory, "manifest", other+"@x in/b\n"))
	f.requireLog("")
	f.Run("group", "set", f.group, "--max-bytes", fmt.Sprint(2*f.sizeBytes))
	f.requireRefusal("in --epoch=3", `in/b.*retention limit`, "")
	f.Run("import", "--epoch", "3", "--manifest", clitest.WriteFile(f.T, f.Directory, "manifest", f.group+" in/a\n"+other+"@5 in/b\n"))
	require.EqualValues(f.T, 1, f.GetGroupStatus(other).NextOffset)

	f.Run("group", "seal", f.group, "--epoch", "3")
	f.requireImport("in/a", "A")
}

func testDryRun(f fixture) {
	f.writeFiles("in/a=A", "in/b=B")
	f.requireImport("in --job-id=j", "AB")
	f.Run("truncate", f.group, "--before", "1")
	f.writeFiles("in/c=C")
	require.Regexp(f.T, `^0\t.*\tsaved\t.*/a\n1\t.*\tsaved\t.*/b\n-\t.*\tmissing\t.*/c\n$`, f.Run(f.buildArgs("in --job-id=j --dry-run")...))
	f.writeFiles("in/b=D")
	stdout, stderr, err := f.TryRun(f.buildArgs("in --job-id=j --dry-run --json")...)
	require.EqualError(f.T, err, "exit status 1")
	require.Regexp(f.T, `"state":"saved".*\n.*"state":"conflict".*has changed.*\n.*"state":"missing".*\n$`, stdout)
	require.Contains(f.T, stderr, "has changed")
	f.requireLog("B")

	f.group += ".new"
	require.Equal(f.T, 3, strings.Count(f.Run(f.buildArgs("in --create --dry-run")...), "\tmissing\t"))
	f.RequireFailure(f.group, "group", "status", f.group)
}

func testDryRunOfMissingGroup(f fixture) {
	f.group += ".new"
	f.writeFiles("corrupt=X", "short=A", "intact=A")
	args := append([]string{"--dry-run", "--create"}, f.writeManifest("manifest.csv", "corrupt=A", "short=AA", "absent=A", "intact=A")...)
	require.Equal(f.T, map[string]string{
		"corrupt": "refused digest_mismatch", "short": "refused digest_mismatch", "absent": "refused invalid_argument", "intact": "missing ",
	}, listCodes(f.runFailingImport(args...)))
	f.RequireFailure(`epoch 0, not 3`, f.buildArgs("intact --dry-run --create --epoch=3")...)
}

func testKeyCoversMetadata(f fixture) {
	f.writeFiles("a=A")
	args := []string{"append", f.group, filepath.Join(f.Directory, "a"), "--key", "k"}
	for range 2 {
		require.Equal(f.T, "0\n", f.Run(append(args, "--metadata", "first")...))
	}
	f.RequireFailure(`different metadata.*offset 0.*refused`, append(args, "--metadata", "second")...)
	f.RequireFailure(`different metadata`, args...)
	f.RequireFailure(`snapshot mark`, "snapshot", "put", f.group, args[2], "--key", "k", "--metadata", "first", "--covers-before", "0")
	f.requireLog("A")
}

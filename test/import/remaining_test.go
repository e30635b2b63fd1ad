package importtest

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestRemaining(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	runTests(t, sh, map[string]func(fixture){
		"KeepsIdentity":                 testKeepsIdentity,
		"AfterLossOfOmittedRecord":      testAfterLossOfOmittedRecord,
		"AfterKill":                     testAfterKill,
		"WithAbsentCopy":                testWithAbsentCopy,
		"WithCopyOfRowWithoutDigest":    testWithCopyOfRowWithoutDigest,
		"WithOneCopyInEachRun":          testWithOneCopyInEachRun,
		"KeepsFlags":                    testKeepsFlags,
		"WithLateID":                    testWithLateID,
		"WithBytesOfOmittedFiles":       testWithBytesOfOmittedFiles,
		"KeepsCopyAmbiguous":            testKeepsCopyAmbiguous,
		"OfFileWithTwoRows":             testOfFileWithTwoRows,
		"KeepsIDAmbiguous":              testKeepsIDAmbiguous,
		"WithParentElementsInKey":       testWithParentElementsInKey,
		"AfterKillDuringListing":        testAfterKillDuringListing,
		"AfterUnreadableManifest":       testAfterUnreadableManifest,
		"AfterInvalidFlag":              testAfterInvalidFlag,
		"OfAbsentDirectory":             testOfAbsentDirectory,
		"KeepsAssumedFiles":             testKeepsAssumedFiles,
		"KeepsSkipAmbiguous":            testKeepsSkipAmbiguous,
		"AbsentMovedFileStaysAmbiguous": testAbsentMovedFileStaysAmbiguous,
	})
}

// writeRemaining imports rows, of which one is absent, and returns the path of the remaining manifest.
func (f fixture) writeRemaining(rows ...string) string {
	f.T.Helper()
	remaining := filepath.Join(f.T.TempDir(), "remaining.csv")
	f.RequireFailure(`no such file`, append([]string{"import", "--keep-going", "--remaining", remaining}, f.writeManifest("manifest.csv", rows...)...)...)
	return remaining
}

func testKeepsIdentity(f fixture) {
	f.writeFiles("mon/p=A", "tue/p=A", "wed/p=B", "in/_DONE=C", "out/sub/_DONE=C")
	rows, remaining := []string{"mon/p", "in", "late", "tue/p", "wed/p", "out"}, filepath.Join(f.T.TempDir(), "remaining.csv")
	f.RequireFailure(`4 of 6 files failed`, append([]string{"import", "--keep-going", "--remaining", remaining}, f.writeManifest("manifest.csv", rows...)...)...)
	f.writeFiles("late=L")
	f.Run("import", "--manifest", remaining)
	for range 2 {
		f.Run("import", "--manifest", remaining, "--remaining", remaining)
	}
	require.Regexp(f.T, `(?m)^5\t.*\tsub/_DONE\tj$`, f.Run("read", f.group, "--no-data"))
	f.requireManifestImport("ACLABC", rows...)
}

// The new group equals one that is restored to the point after its first record.
func testAfterLossOfOmittedRecord(f fixture) {
	f.writeFiles("a=A", "b=B", "d=D")
	rows := []string{"a", "b", "c", "d"}
	remaining := f.writeRemaining(rows...)
	f.Run("group", "delete", f.group, "--force")
	f.requireImport("a --job-id=j --create", "A")
	f.writeFiles("c=C")
	f.RequireFailure(`saved at offset 1 \(saved_offsets\), but the next offset .* is 1.*import the full list`, "import", "--manifest", remaining)
	f.requireLog("A")
	f.requireManifestImport("ABCD", rows...)
}

func testAfterKill(f fixture) {
	f.writeFiles("earlier=A", "empty=", "slow=B")
	remaining := filepath.Join(f.T.TempDir(), "remaining.csv")
	f.requireImport("earlier --job-id=earlier --remaining="+remaining, "A")
	importer, output := f.Start(f.buildArgs("empty slow --job-id=j --rate=1B --remaining=" + remaining)...)
	clitest.ReadLine(f.T, output)
	require.NoError(f.T, importer.Signal(os.Kill))
	require.Error(f.T, clitest.WaitForExit(f.T, importer))
	f.Run("import", "--manifest", remaining)
	f.requireLog("AB")
}

func testWithAbsentCopy(f fixture) {
	f.writeFiles("m0/_DONE=A", "m2/_DONE=A")
	rows, remaining := []string{"m0/_DONE=A", "m1/_DONE=A", "m2/_DONE=A"}, filepath.Join(f.T.TempDir(), "remaining.csv")
	f.RequireFailure(`2 of 3 files failed`, append([]string{"import", "--keep-going", "--remaining", remaining}, f.writeManifest("manifest.csv", rows...)...)...)
	f.writeFiles("m1/_DONE=A")
	f.Run("import", "--manifest", remaining)
	f.requireManifestImport("AAA", rows...)
}

func testWithCopyOfRowWithoutDigest(f fixture) {
	f.writeFiles("m0/p=A", "m1/p=B")
	rows, remaining := []string{"m0/p", "m1/p", "m2/p=A"}, filepath.Join(f.T.TempDir(), "remaining.csv")
	f.RequireFailure(`1 of 3 files failed`, append([]string{"import", "--keep-going", "--remaining", remaining}, f.writeManifest("manifest.csv", rows...)...)...)
	f.writeFiles("m2/p=A")
	f.Run("import", "--manifest", remaining)
	f.Run("import", "--manifest", remaining)
	f.requireManifestImport("ABA", rows...)
}

func testWithOneCopyInEachRun(f fixture) {
	f.writeFiles("m0/p=A")
	rows, remaining := []string{"m0/p=A", "m1/p", "m2/p=A"}, filepath.Join(f.T.TempDir(), "remaining.csv")
	args := []string{"import", "--keep-going", "--remaining", remaining}
	f.RequireFailure(`2 of 3 files failed`, append(args, f.writeManifest("manifest.csv", rows...)...)...)
	f.writeFiles("m1/p=A")
	f.RequireFailure(`1 of 2 files failed`, append(args, "--manifest", remaining)...)
	f.writeFiles("m2/p=A")
	f.Run(append(args, "--manifest", remaining)...)
	f.requireManifestImport("AAA", rows...)
}

func testKeepsFlags(f fixture) {
	f.writeFiles("changed=A")
	f.requireManifestImport("A", "changed")
	f.Run("group", "fence", f.group, "--epoch=7")
	f.writeFiles("changed=B")
	remaining := filepath.Join(f.T.TempDir(), "remaining.csv")
	args := []string{"import", "--remaining", remaining, "--epoch=7", "--correct", filepath.Join(f.Directory, "changed")}
	f.RequireFailure(`nothing was sent`, append(args, f.writeManifest("manifest.csv", "changed", "late", "latest")...)...)
	f.writeFiles("late=C")
	f.RequireFailure(`1 of 3 files failed`, "import", "--manifest", remaining, "--remaining", remaining, "--keep-going")
	f.requireLog("ABC")

	f.Run("group", "fence", f.group, "--epoch=8")
	f.writeFiles("latest=D")
	f.RequireFailure(`epoch`, "import", "--manifest", remaining)
	f.Run("import", "--manifest", remaining, "--epoch=8")
	f.requireLog("ABCD")
}

func testWithLateID(f fixture) {
	f.writeFiles("m0/p=A", "m0/sub/p=A", "m1/p=A")
	rows := []string{"m0", "m1", "m2/sub/p x"}
	remaining := f.writeRemaining(rows...)
	f.writeFiles("m2/sub/p=A")
	f.Run("import", "--manifest", remaining)
	f.requireLog("AAAA")

	// The listing does not inspect a file with a SHA-256.
	rows = append(rows, "m3/p=A y")
	remaining = f.writeRemaining(rows...)
	f.writeFiles("m3/p=A")
	for range 2 {
		f.Run("import", "--manifest", remaining)
		f.requireLog("AAAAA")
	}
	f.requireManifestImport("AAAAA", rows...)
}

func testWithBytesOfOmittedFiles(f fixture) {
	f.writeFiles("p=A", "m0/sub/p=A")
	require.NoError(f.T, os.MkdirAll(filepath.Join(f.Directory, "m1/day/sub"), 0o700))
	require.NoError(f.T, os.Symlink("absent", filepath.Join(f.Directory, "m1/day/sub/p")))
	remaining := f.writeRemaining("p", "m0", "m1")
	f.remove("m1/day/sub/p")
	f.writeFiles("m1/day/sub/p=A")
	for range 2 {
		f.Run("import", "--manifest", remaining)
		f.requireLog("AAA")
	}
	f.requireManifestImport("AAA", "p", "m0", "m1")
}

// No listed file has the record of p, so the late file may be a copy of it.
func testKeepsCopyAmbiguous(f fixture) {
	f.writeFiles("p=A", "q=B", "m0/sub/r=C")
	f.requireManifestImport("A", "p")
	require.NoError(f.T, os.Symlink("absent", filepath.Join(f.Directory, "m0/sub/p")))
	remaining := f.writeRemaining("q", "m0")
	f.remove("m0/sub/p")
	f.writeFiles("m0/sub/p=A")
	f.RequireFailure(`ambiguous`, "import", "--manifest", remaining)
	f.requireLog("AB")
}

func testOfFileWithTwoRows(f fixture) {
	f.writeFiles("c/q=A")
	rows := []string{"c/q x", "b", "c"}
	remaining := f.writeRemaining(rows...)
	f.writeFiles("b/q=B")
	for range 2 {
		f.Run("import", "--manifest", remaining)
		f.requireLog("AB")
	}
	f.requireManifestImport("AB", rows...)
}

// No listed file has the record of m1/p, so the late file may be a copy of it.
func testKeepsIDAmbiguous(f fixture) {
	f.writeFiles("m0/p=A", "m1/p=A")
	f.requireManifestImport("AA", "m0", "m1")
	remaining := f.writeRemaining("m0", "m2/p x")
	f.writeFiles("m2/p=A")
	f.RequireFailure(`ambiguous`, "import", "--manifest", remaining)
	f.requireLog("AA")
}

func testWithParentElementsInKey(f fixture) {
	f.startMockStore(func(writer http.ResponseWriter, _ string) { writeListing(writer, "../../B", lastPage) })
	f.Environment = append(f.Environment, "SIDELOG_INCLUDE_HIDDEN=true")
	remaining := f.writeRemaining("late", "s3://night/in/")
	f.writeFiles("late=A")
	f.Run("import", "--manifest", remaining)
	f.requireLog("AB")
	f.requireManifestImport("AB", "late", "s3://night/in/")
}

func testAfterKillDuringListing(f fixture) {
	var isListing atomic.Bool
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	f.startMockStore(func(writer http.ResponseWriter, _ string) {
		isListing.Store(true)
		<-resumed
		writeListing(writer, "B", lastPage)
	})
	f.writeFiles("earlier/p=A")
	remaining := filepath.Join(f.Directory, "earlier/remaining.csv")
	f.requireImport("earlier --job-id=earlier --remaining="+remaining, "A")
	importer, _ := f.Start("import", f.group, "s3://night/in/", "--job-id=j", "--remaining", remaining)
	clitest.WaitUntil(f.T, "the importer lists the prefix", isListing.Load)
	require.NoError(f.T, importer.Kill())
	resume()
	f.Run("import", "--manifest", remaining)
	f.requireLog("AB")
}

func testAfterUnreadableManifest(f fixture) {
	remaining := filepath.Join(f.Directory, "remaining.csv")
	f.requireRefusal("late --job-id=earlier --remaining="+remaining, `no such file`, "")
	earlierRows := clitest.ReadFile(f.T, remaining)
	f.writeFiles("late=A")
	f.RequireFailure(`no such file`, "import", "--manifest", filepath.Join(f.Directory, "absent.csv"), "--remaining", remaining)
	f.RequireFailure(`is outdated`, "import", "--manifest", remaining)
	require.Contains(f.T, clitest.ReadFile(f.T, remaining), earlierRows)

	// The importer's own mark reaches it through a pipe.
	clitest.WriteFile(f.T, f.Directory, "remaining.csv", earlierRows)
	reader, writer, err := os.Pipe()
	require.NoError(f.T, err)
	defer reader.Close()
	piped := f
	piped.Stdin = reader
	importer, _ := piped.Start("import", "--manifest=-", "--remaining", remaining)
	clitest.WaitUntil(f.T, "the manifest is marked", func() bool { return clitest.ReadFile(f.T, remaining) != earlierRows })
	_, err = writer.WriteString(clitest.ReadFile(f.T, remaining))
	require.NoError(f.T, errors.Join(err, writer.Close()))
	require.NoError(f.T, clitest.WaitForExit(f.T, importer))
	f.requireLog("A")
}

func testAfterInvalidFlag(f fixture) {
	remaining := filepath.Join(f.Directory, "remaining.csv")
	f.writeFiles("p=A", "q=B")
	f.requireImport("p --remaining="+remaining, "A")
	emptyManifest := clitest.ReadFile(f.T, remaining)
	requireOutdated := func() {
		f.T.Helper()
		f.RequireFailure(`is outdated`, "import", "--manifest", remaining)
		clitest.WriteFile(f.T, f.Directory, "remaining.csv", emptyManifest)
	}
	for _, flag := range []string{"--replicas=4", "--in-flight=-1", "--remaining=other.csv", "--shard=4/3", "--misspelled", "---create"} {
		name, _, _ := strings.Cut(flag, "=")
		f.RequireFailure(name, f.buildArgs("q "+flag+" --remaining="+remaining)...)
		requireOutdated()
	}
	configured := f
	configured.Environment = []string{"SIDELOG_RATE=fast", "SIDELOG_REMAINING=" + remaining}
	for args, cause := range map[string]string{"q": `SIDELOG_RATE`, "q --misspelled": `unknown flag`} {
		configured.RequireFailure(cause, f.buildArgs(args)...)
		requireOutdated()
	}

	// Neither a dry run nor a run that reads the file makes it outdated.
	f.RequireFailure(`exclude each other`, f.buildArgs("q --dry-run --remaining="+remaining)...)
	f.RequireFailure(`unknown flag`, "import", "--remaining", remaining, "--misspelled", "--manifest", remaining)
	require.Equal(f.T, emptyManifest, clitest.ReadFile(f.T, remaining))
}

func testOfAbsentDirectory(f fixture) {
	f.writeFiles("m0/_DONE=S", "m0/p=A", "m2/_DONE=S", "m2/p=C")
	remaining := filepath.Join(f.T.TempDir(), "remaining.csv")
	f.requireRefusal("m0 m1 m2 --job-id=j --keep-going --include-hidden --remaining="+remaining, `m1.*no such file`, "SA")
	f.RequireFailure(`m1.*no such file`, "import", "--manifest", remaining, "--remaining", remaining)
	f.writeFiles("m1/.hidden=H", "m1/_DONE=S", "m1/p=B")
	f.Run("import", "--manifest", remaining)
	f.requireImport("m0 m1 m2 --job-id=j", "SAHSBSC")
}

// The record that an override has given to q is that of d/p, once that exists again.
func testKeepsAssumedFiles(f fixture) {
	f.writeFiles("d/p=A")
	f.requireImport("d/p --job-id=j", "A")
	f.rename("d/p", "q")
	f.requireRefusal("d/p q --job-id=j --keep-going --assume-saved=q --remaining=left.csv", `no such file`, "A")
	require.Regexp(f.T, `/q,.*,saved,`, clitest.ReadFile(f.T, f.Directory+"/left.csv"))
	f.writeFiles("d/p=A")
	for range 2 {
		f.Run("import", "--manifest=left.csv")
		f.requireLog("AA")
	}
	f.requireImport("d/p q --job-id=j", "AA")
}

func testKeepsSkipAmbiguous(f fixture) {
	f.writeFiles("old/p=A", "old/q=B", "new/p=A")
	f.requireImport("old --job-id=j", "AB")
	f.requireRefusal("new/p new/q --job-id=j --keep-going --skip-ambiguous --remaining=left.csv", `no such file`, "AB")
	f.writeFiles("new/q=B")
	f.Run("import", "--manifest=left.csv")
	f.requireLog("AB")
}

func testAbsentMovedFileStaysAmbiguous(f fixture) {
	f.writeFiles("d/p=A", "e/p=A")
	f.requireImport("d e --job-id=j", "AA")
	f.rename("d/p", "d/q")
	f.requireRefusal("e/q d/q --job-id=j --keep-going --remaining=left.csv", `no such file`, "AA")
	require.NoError(f.T, os.Link(f.Directory+"/e/p", f.Directory+"/e/q"))
	f.RequireFailure(`(?s)e/q: .*ambiguous.*d/q: .*ambiguous`, "import", "--manifest=left.csv")
	f.followAdvice(sameFilesAdvice, "AA", "import", "--manifest=left.csv", "--remaining=left.csv")
}
func TestRemainingShrinksDuringTheImport(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	f := newFixture(t, sh, api.SideloadThresholdBytes)
	f.writeFiles("m0/p=A", "m1/p=A", "m2/p=A")
	f.requireImport("m0 m1 --job-id=j", "AA")
	importer, _ := f.Start(f.buildArgs("m0 m1 m0/p m2 --job-id=j --rate=1B --remaining=left.csv")...)
	clitest.WaitUntil(t, "the saved files are omitted", func() bool {
		content, _ := os.ReadFile(f.Directory + "/left.csv")
		return strings.Contains(string(content), ",0..1,")
	})
	require.NoError(t, importer.Kill())
	// A resume neither reads nor needs the saved files.
	f.remove("m0")
	f.remove("m1")
	require.Len(t, clitest.RunJSONLines[fileOutput](f.Shell, "import", "--manifest=left.csv"), 1)
	f.requireLog("AAA")
}

func TestRemainingAfterSavedDirectoryWasAbsent(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	f := newFixture(t, sh, 10)
	f.writeFiles("m0/p=A", "m1/p=A", "m2/p=A")
	f.requireManifestImport("AA", "m0", "m1")
	f.rename("m0", "absent")
	remaining := f.writeRemaining("m0", "m1", "m2")
	f.rename("absent", "m0")
	for range 2 {
		f.Run("import", "--manifest", remaining)
		f.requireLog("AAA")
	}
	f.requireManifestImport("AAA", "m0", "m1", "m2")

	// A copy of m2, which this list omits, stays ambiguous.
	f.writeFiles("copy/p=A")
	f.rename("m0", "absent")
	remaining = f.writeRemaining("m0", "m1", "copy")
	f.rename("absent", "m0")
	f.RequireFailure(`is ambiguous.*offset 2`, "import", "--manifest", remaining)
	f.requireLog("AAA")
}

func TestRemainingKeepsInputFiles(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	f := newFixture(t, sh, 10)
	f.writeFiles("in/p=A", "in/q=B")
	inputPath, linkPath := filepath.Join(f.Directory, "in/p"), filepath.Join(f.Directory, "link")
	require.NoError(t, os.Symlink(inputPath, linkPath))
	expected := clitest.ReadFile(t, inputPath)
	for _, remaining := range []string{inputPath, linkPath} {
		requireUnchanged := func(causePattern string, args []string) {
			f.RequireFailure(causePattern, append(args, "--remaining", remaining)...)
			require.Equal(t, expected, clitest.ReadFile(t, inputPath))
		}
		for _, args := range []string{"in/p", "in --keep-going", "link"} {
			requireUnchanged(`is the input file`, f.buildArgs(args))
		}
		requireUnchanged(`is the input file`, append([]string{"import"}, f.writeManifest("manifest.csv", "in/p=A")...))
		requireUnchanged(`unknown flag`, f.buildArgs("in --misspelled"))
	}
	f.requireLog("")

	// A file that is not an input is replaced.
	f.requireImport("in/q --remaining="+inputPath, "B")
	f.Run("import", "--manifest", inputPath)

	// A remaining manifest that is listed as a file keeps its rows.
	f.requireRefusal("late --remaining="+inputPath, `no such file`, "B")
	rows := clitest.ReadFile(t, inputPath)
	for _, name := range []string{"in/p", "link"} {
		f.requireRefusal(name+" --remaining="+inputPath, `is the input file`, "B")
		require.Contains(t, clitest.ReadFile(t, inputPath), rows)
	}
}

func TestRemainingKeepsInputsOfOtherShardsAndIsNeverImported(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	f := newFixture(t, sh, 10)
	f.writeFiles("a=A", "b=B")
	getPath := func(name string) string { return filepath.Join(f.Directory, name) }
	// The group r4 belongs to shard 0/2, and r1 to shard 1/2.
	require.NoError(t, os.WriteFile(getPath("night.txt"), []byte("r4 a\nr1 b\nr1 late\n"), 0o600))
	shardArgs := []string{"import", "--create", "--manifest", getPath("night.txt"), "--job-id", "job", "--shard", "0/2", "--remaining"}
	for name, causePattern := range map[string]string{"night.txt": `rows of other shards`, "b": `is the input file`} {
		expected := clitest.ReadFile(t, getPath(name))
		f.RequireFailure(causePattern, append(shardArgs, getPath(name))...)
		require.Equal(t, expected, clitest.ReadFile(t, getPath(name)))
	}
	f.RequireFailure(`is the input file`, append(shardArgs, getPath("late"))...)
	require.NoFileExists(t, getPath("late"))

	require.NoError(t, os.Symlink(getPath("absent"), getPath("link")))
	f.RequireFailure(`is the file of --remaining`, f.buildArgs("link --remaining="+getPath("absent"))...)
	f.requireLog("")
}

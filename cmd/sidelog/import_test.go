package main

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

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devcluster"
)

// importFixture is one group and a directory of files for it. A file's content is
// written as one letter, which stands for sizeBytes repetitions of that letter.
type importFixture struct {
	shell
	group, root string
	sizeBytes   int
}

func newImportFixture(t *testing.T, sh shell, sizeBytes int) importFixture {
	sh.t = t
	f := importFixture{shell: sh, group: strings.ReplaceAll(t.Name(), "/", "."), root: t.TempDir(), sizeBytes: sizeBytes}
	f.run("group", "create", f.group)
	return f
}

// writeFiles takes "PATH=LETTER". The files are dated back, so that no import waits for them to settle.
func (f importFixture) writeFiles(files ...string) {
	for _, file := range files {
		name, letter, _ := strings.Cut(file, "=")
		path := writeFile(f.t, f.root, name, strings.Repeat(letter, f.sizeBytes))
		require.NoError(f.t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
}

func (f importFixture) rename(from, to string) {
	require.NoError(f.t, os.Rename(filepath.Join(f.root, from), filepath.Join(f.root, to)))
}

// buildArgs splits text into flags and paths below root.
func (f importFixture) buildArgs(text string) []string {
	args := []string{"import", f.group}
	for arg := range strings.FieldsSeq(text) {
		if !strings.HasPrefix(arg, "--") {
			arg = f.root + "/" + arg
		}
		args = append(args, arg)
	}
	return args
}

func (f importFixture) readLetters() (letters string) {
	f.t.Helper()
	for _, record := range runJSONLines[recordOutput](f.shell, "read", f.group) {
		letters += string(record.Data[:min(1, len(record.Data))])
	}
	return letters
}

func (f importFixture) requireLog(expectedLetters string) {
	f.t.Helper()
	require.Equal(f.t, expectedLetters, f.readLetters())
}

func (f importFixture) requireImport(args, expectedLetters string) {
	f.t.Helper()
	f.run(f.buildArgs(args)...)
	f.requireLog(expectedLetters)
}

func (f importFixture) requireRefusal(args, causePattern, expectedLetters string) {
	f.t.Helper()
	f.requireFailure(causePattern, f.buildArgs(args)...)
	f.requireLog(expectedLetters)
}

func TestImportIdentity(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{ExtraArgs: []string{"--max-record", "1MiB"}})
	runImportTests(t, sh, map[string]func(importFixture){
		"EqualFiles":        testImportEqualFiles,
		"EqualFileLater":    testImportEqualFileLater,
		"MovedOrRepeated":   testImportMovedOrRepeatedFile,
		"RevertedFile":      testImportRevertedFile,
		"RevertedLink":      testImportRevertedLink,
		"EqualFileInJob":    testImportEqualFileLaterInJob,
		"EditedFile":        testImportEditedFile,
		"EditedSameName":    testImportEditedFileOfSharedName,
		"OpenFile":          testImportOpenFile,
		"AppendOpenFile":    testAppendOpenFile,
		"Correction":        testImportCorrection,
		"CorrectedSameName": testImportCorrectionOfSharedName,
		"OtherPath":         testImportOtherPath,
		"ListedTwice":       testImportListedTwice,
		"Concurrent":        testImportConcurrentRuns,
		"IncompleteFiles":   testImportIncompleteFiles,
		"Limits":            testImportLimits,
		"DryRun":            testImportDryRun,
		"KeyMetadata":       testKeyCoversMetadata,
	})
}

// runImportTests runs each test in parallel, with inline and with sideloaded files.
func runImportTests(t *testing.T, sh shell, tests map[string]func(importFixture)) {
	for name, test := range tests {
		for storage, sizeBytes := range map[string]int{"inline": 10, "sideloaded": api.SideloadThresholdBytes} {
			t.Run(name+"/"+storage, func(t *testing.T) {
				t.Parallel()
				test(newImportFixture(t, sh, sizeBytes))
			})
		}
	}
}

// Small files are pipelined, so the node reuses a message's buffer while its files are still queued.
func TestImportOfManySmallFilesIsRepeatable(t *testing.T) {
	t.Parallel()
	const fileCount = 2000
	sh, _ := startCluster(t, devcluster.Config{})
	f := newImportFixture(t, sh, 1)
	for index := range fileCount {
		f.writeFiles(fmt.Sprintf("in/%d=%d", index, index))
	}
	for range 2 {
		f.run(f.buildArgs("in")...)
		require.EqualValues(t, fileCount, f.getGroupStatus(f.group).NextOffset)
	}
}

func testImportEqualFiles(f importFixture) {
	f.writeFiles("a/mon/part.sst=A", "a/tue/part.sst=B", "a/wed/part.sst=A")
	f.requireImport("a/mon", "A")
	for _, args := range []string{"a/mon a/tue a/wed", "a/mon a/tue a/wed", "a/wed", "a/tue a/mon", "a"} {
		f.requireImport(args, "ABA")
	}
	f.rename("a", "b")
	f.requireImport("b/mon b/tue b/wed", "ABA")
	for range 2 {
		f.requireImport("b/mon b/tue b/wed --job-id=j", "ABAABA")
	}
	f.writeFiles("h1/empty=", "h2/empty=")
	for range 2 {
		f.run(f.buildArgs("h1/empty h2/empty")...)
		require.EqualValues(f.t, 8, f.getGroupStatus(f.group).NextOffset)
	}
}

func testImportEqualFileLater(f importFixture) {
	f.writeFiles("h1/p.csv=A", "h2/p.csv=A")
	f.requireImport("h2/p.csv", "A")
	f.requireRefusal("h1/p.csv", `ambiguous.*offset 0.*h2/p.csv.*--job-id`, "A")
	f.requireImport("h1/p.csv --skip-ambiguous", "A")
	for range 2 {
		f.requireImport("h1/p.csv h2/p.csv", "AA")
	}
	// The oldest directory is deleted each night, and a new one repeats its bytes.
	f.writeFiles("mon/q=B", "tue/q=C", "wed/q=B")
	f.requireImport("mon tue", "AABC")
	require.NoError(f.t, os.RemoveAll(filepath.Join(f.root, "mon")))
	f.requireRefusal("tue wed", `wed/q.*ambiguous.*offset 2`, "AABC")
}

func testImportMovedOrRepeatedFile(f importFixture) {
	f.writeFiles("mon/m=A", "mon/p=B")
	f.requireImport("mon", "AB")
	f.rename("mon", "tue")
	_, stderr, err := f.tryRun(f.buildArgs("tue")...)
	require.NoError(f.t, err)
	require.Regexp(f.t, `tue/m counts as moved from .*mon/m`, stderr)
	f.writeFiles("tue/p=C", "tue/a=D")
	for _, args := range []string{"tue/m tue/p", "tue/a tue/m"} {
		f.requireRefusal(args, `tue/m.*ambiguous.*mon/m`, "AB")
	}
}

func testImportRevertedFile(f importFixture) {
	for _, letters := range []string{"A", "AB", "AB"} {
		f.writeFiles("current.sst=" + letters[len(letters)-1:])
		f.requireImport("current.sst", letters)
	}
	f.writeFiles("current.sst=A", "first=C")
	f.requireRefusal("first current.sst", `ambiguous.*offset 0.*offset 1.*--job-id`, "AB")
	f.requireImport("current.sst --job-id=third", "ABA")
}

func testImportRevertedLink(f importFixture) {
	f.writeFiles("v1/p=A", "v2/p=B")
	setLink := func(target string) {
		require.NoError(f.t, os.Symlink(target, filepath.Join(f.root, "next")))
		f.rename("next", "current")
	}
	setLink("v1")
	f.requireImport("current", "A")
	setLink("v2")
	f.requireImport("current", "AB")
	f.requireImport("current", "AB")
	setLink("v1")
	f.requireRefusal("current", `ambiguous.*offset 0.*offset 1.*--job-id`, "AB")
	f.requireImport("current --job-id=third", "ABA")
}

func testImportEqualFileLaterInJob(f importFixture) {
	f.writeFiles("h1/p.csv=A", "h2/p.csv=A")
	f.requireImport("h1/p.csv --job-id=j", "A")
	f.requireRefusal("h2/p.csv --job-id=j", `ambiguous.*offset 0.*h1/p.csv`, "A")
	for range 2 {
		f.requireImport("h1/p.csv h2/p.csv --job-id=j", "AA")
	}
}

func testImportEditedFile(f importFixture) {
	f.writeFiles("night/1=A", "night/2=B")
	f.requireImport("night --job-id=j", "AB")
	f.writeFiles("night/0=C", "night/2=D")
	f.requireRefusal("night --job-id=j", `night/2.*has changed.*offset 1`, "AB")
	f.rename("night", "moved")
	f.requireRefusal("moved --job-id=j", `moved/2.*has changed.*offset 1`, "AB")
	f.writeFiles("moved/2=B")
	f.requireImport("moved --job-id=j", "ABC")
	require.Regexp(f.t, `(?m)^0\t.*\t1\tj$`, f.run("read", f.group, "--no-data"))
	require.Equal(f.t, 3, strings.Count(f.run("read", f.group, "--no-data", "--json"), `"job_id":"j"`))
}

func testImportEditedFileOfSharedName(f importFixture) {
	f.writeFiles("a/mon/p=A", "a/tue/p=B")
	f.requireImport("a/mon a/tue --job-id=j", "AB")
	f.rename("a", "b")
	for _, files := range [][]string{{"b/mon/p=C", "b/tue/p=B"}, {"b/mon/p=A", "b/tue/p=C"}} {
		f.writeFiles(files...)
		f.requireRefusal("b/mon b/tue --job-id=j", `may have changed`, "AB")
	}
	f.writeFiles("b/tue/p=B", "b/wed/p=C")
	f.requireImport("b/mon b/tue b/wed --job-id=j", "ABC")
}

func testImportOpenFile(f importFixture) {
	if runtime.GOOS != "linux" {
		f.t.Skip("only Linux has leases")
	}
	f.writeFiles("in/a=A", "in/half=B")
	writer, err := os.OpenFile(filepath.Join(f.root, "in/half"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(f.t, err)
	defer writer.Close()
	f.requireRefusal("in", `in/half.* is open for writing`, "")
	f.requireImport("in --allow-open", "AB")
}

func testAppendOpenFile(f importFixture) {
	if runtime.GOOS != "linux" {
		f.t.Skip("only Linux has leases")
	}
	path := writeFile(f.t, f.root, "half", "A\n"+strings.Repeat("B", f.sizeBytes))
	writer, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(f.t, err)
	defer writer.Close()
	const cause = `half.* is open for writing.*--allow-open`
	f.requireFailure(cause, "append", f.group, path)
	f.requireFailure(cause, "snapshot", "put", f.group, path, "--covers-before=0")
	f.requireLog("")

	// Only the last line of a growing file can be incomplete.
	lineArgs := []string{"append", f.group, path, "--lines", "--key=k"}
	f.requireFailure(cause, lineArgs...)
	f.requireLog("A")
	_, err = writer.WriteString("B\n")
	require.NoError(f.t, err)
	f.run(lineArgs...)
	f.run("append", f.group, path, "--allow-open")
	require.NoError(f.t, writer.Truncate(0))
	f.requireFailure(cause, "append", f.group, path)
	f.requireLog("ABA")
}

func testImportCorrection(f importFixture) {
	const job = "night --job-id=j"
	correction := job + " --correct=" + f.root + "/night/2"
	f.writeFiles("night/1=A", "night/2=B", "night/3=C", "other=E")
	f.requireImport(job, "ABC")
	f.writeFiles("night/2=X", "night/4=D")
	f.requireRefusal(job, `has changed.*--correct ".*night/2"`, "ABC")
	f.requireRefusal(job+" --correct="+f.root+"/night/1", `night/2.*has changed`, "ABC")
	f.requireRefusal(job+" --correct="+f.root+"/other", `other is not a file of this import`, "ABC")
	for _, args := range []string{correction, correction, job} {
		f.requireImport(args, "ABCXD")
	}
	require.Regexp(f.t, `(?m)^3\t.*\t2\tj$`, f.run("read", f.group, "--no-data"))

	// The first version is superseded, wherever it is read from.
	f.writeFiles("night/2=B")
	f.requireRefusal(job, `has changed.*offset 3`, "ABCXD")
	f.rename("night", "moved")
	f.requireRefusal("moved --job-id=j", `has changed.*offset 3`, "ABCXD")
	f.rename("moved", "night")
	for range 2 {
		f.requireImport(correction, "ABCXDB")
	}
}

func testImportCorrectionOfSharedName(f importFixture) {
	f.writeFiles("mon/p=A", "tue/p=B", "wed/p=C", "thu/p=D")
	f.requireImport("mon tue --job-id=j", "AB")
	f.writeFiles("mon/p=B")
	for range 2 {
		f.requireImport("mon tue wed --job-id=j --correct="+f.root+"/mon/p", "ABBC")
	}
	f.requireImport("mon tue wed thu --job-id=j", "ABBCD")
}

func testImportOtherPath(f importFixture) {
	f.writeFiles("night/sub/p.sst=A", "night/sub/q.sst=B")
	require.NoError(f.t, os.Symlink("night", filepath.Join(f.root, "latest")))
	f.requireImport("night/sub/q.sst", "B")
	for _, args := range []string{"night", "night/sub/p.sst", "latest/sub", "night/sub/../sub/./p.sst"} {
		f.requireImport(args, "BA")
	}
	f.rename("night", "done")
	f.writeFiles("copy/sub/p.sst=A")
	f.requireRefusal("copy/sub/p.sst", `ambiguous.*offset 1.*"sub/p.sst"`, "BA")
	f.requireImport("done/sub/p.sst", "BA")
	f.requireImport("done/sub/q.sst", "BA")
}

func testImportListedTwice(f importFixture) {
	f.writeFiles("night/sub/p.sst=A", "night/sub/q.sst=B")
	results := runJSONLines[appendOutput](f.shell, f.buildArgs("night night/sub/p.sst night/sub/p.sst --in-flight=1")...)
	require.Len(f.t, results, 4)
	for index, result := range results {
		require.Equal(f.t, index >= 2, result.Duplicate)
		require.Equal(f.t, index == 1, result.Offset == 1)
	}
	f.requireLog("AB")
}

func testImportConcurrentRuns(f importFixture) {
	var directories, letters string
	for index := range 12 {
		directories += fmt.Sprintf(" all/%02d", index)
		letters += "AB"[index%2:][:1]
		f.writeFiles(fmt.Sprintf("all/%02d/p=%s", index, letters[index:]))
	}
	var runs errgroup.Group
	for _, args := range []string{directories, directories, directories + " --in-flight=1"} {
		runs.Go(func() error {
			if _, stderr, err := f.tryRun(f.buildArgs(args + " --job-id=j")...); err != nil {
				return fmt.Errorf("%w: %s", err, stderr)
			}
			return nil
		})
	}
	require.NoError(f.t, runs.Wait())
	f.requireLog(letters)
}

func testImportIncompleteFiles(f importFixture) {
	f.writeFiles("in/a=A", "in/.b.Xy12ab=B", "in/.partial/c=C")
	_, stderr, err := f.tryRun(f.buildArgs("in")...)
	require.NoError(f.t, err)
	f.requireLog("A")
	require.Regexp(f.t, `skipped hidden .*in/\.b\.Xy12ab.*\n.*skipped hidden .*in/\.partial;`, stderr)
	f.requireImport("in --include-hidden", "ABC")

	f.writeFiles("in/d=D", "in/growing=E")
	growing, err := os.OpenFile(filepath.Join(f.root, "in/growing"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(f.t, err)
	_, err = growing.WriteString("E")
	require.NoError(f.t, err)
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for ; err == nil; time.Sleep(pollInterval) {
			_, err = growing.WriteString("E")
		}
		return err
	})
	defer func() { require.ErrorIs(f.t, writer.Wait(), os.ErrClosed) }()
	defer growing.Close()
	f.requireRefusal("in --settle-time=2s", `growing.*changed`, "ABC")
}

func testImportLimits(f importFixture) {
	other := f.group + ".other"
	f.run("group", "create", other)
	f.writeFiles("in/a=A", "in/b=B")
	writeFile(f.t, f.root, "oversized", generateData(1, 1<<20+1))
	f.requireRefusal("in oversized", `(?s)nothing was sent.*oversized.*1048576`, "")

	f.run("group", "fence", f.group, "--epoch", "3")
	f.run("group", "fence", other, "--epoch", "5")
	f.requireFailure(`manifest:2: .*epoch 5, not 3`, "import", "--epoch", "3", "--manifest", writeFile(f.t, f.root, "manifest", f.group+" in/a\n"+other+" in/b\n"))
	f.requireFailure(`manifest:1: invalid epoch "x"`, "import", "--manifest", writeFile(f.t, f.root, "manifest", other+"@x in/b\n"))
	f.requireLog("")
	f.run("group", "set", f.group, "--max-bytes", fmt.Sprint(2*f.sizeBytes))
	f.requireRefusal("in --epoch=3", `in/b.*retention limit`, "")
	f.run("import", "--epoch", "3", "--manifest", writeFile(f.t, f.root, "manifest", f.group+" in/a\n"+other+"@5 in/b\n"))
	require.EqualValues(f.t, 1, f.getGroupStatus(other).NextOffset)

	f.run("group", "seal", f.group, "--epoch", "3")
	f.requireImport("in/a", "A")
}

func testImportDryRun(f importFixture) {
	f.writeFiles("in/a=A", "in/b=B")
	f.requireImport("in --job-id=j", "AB")
	f.run("truncate", f.group, "--before", "1")
	f.writeFiles("in/c=C")
	require.Regexp(f.t, `^0\t.*\tsaved\t.*/a\n1\t.*\tsaved\t.*/b\n-\t.*\tmissing\t.*/c\n$`, f.run(f.buildArgs("in --job-id=j --dry-run")...))
	f.writeFiles("in/b=D")
	stdout, stderr, err := f.tryRun(f.buildArgs("in --job-id=j --dry-run --json")...)
	require.EqualError(f.t, err, "exit status 1")
	require.Regexp(f.t, `"state":"saved".*\n.*"state":"conflict".*has changed.*\n.*"state":"missing".*\n$`, stdout)
	require.Contains(f.t, stderr, "has changed")
	f.requireLog("B")

	f.group += ".new"
	require.Equal(f.t, 3, strings.Count(f.run(f.buildArgs("in --create --dry-run")...), "\tmissing\t"))
	f.requireFailure(f.group, "group", "status", f.group)
}

func testKeyCoversMetadata(f importFixture) {
	f.writeFiles("a=A")
	args := []string{"append", f.group, filepath.Join(f.root, "a"), "--key", "k"}
	for range 2 {
		require.Equal(f.t, "0\n", f.run(append(args, "--metadata", "first")...))
	}
	f.requireFailure(`different metadata.*offset 0.*refused`, append(args, "--metadata", "second")...)
	f.requireFailure(`different metadata`, args...)
	f.requireFailure(`snapshot mark`, "snapshot", "put", f.group, args[2], "--key", "k", "--metadata", "first", "--covers-before", "0")
	f.requireLog("A")
}

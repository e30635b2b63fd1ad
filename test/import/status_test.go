package importtest

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestStatus(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	runTests(t, sh, map[string]func(fixture){
		"Counts":                    testCounts,
		"ManifestOfOtherDirectory":  testManifestOfOtherDirectory,
		"Overrides":                 testOverrides,
		"ChangedFile":               testChangedFile,
		"ListsAgain":                testListsAgain,
		"WaitFailsWithoutFinalScan": testWaitFailsWithoutFinalScan,
		"UnreadableFile":            testUnreadableFile,
		"Prefix":                    testPrefix,
		"ComparesUnstoredDigest":    testComparesUnstoredDigest,
		"ComparesObject":            testComparesObject,
		"FileListedTwice":           testFileListedTwice,
		"ChangedObject":             testChangedObject,
		"SizeOfHTTPFile":            testSizeOfHTTPFile,
	})
}

// startWaiter returns once `import-status --wait` has reported an incomplete job, with that report.
func (f fixture) startWaiter(rows ...string) (*devcluster.Process, string) {
	reader, writer, err := os.Pipe()
	require.NoError(f.T, err)
	defer writer.Close()
	f.T.Cleanup(func() { _ = reader.Close() })
	require.NoError(f.T, reader.SetReadDeadline(time.Now().Add(clitest.WaitTimeout)))
	command := f.NewCommand(append([]string{"import-status", "--wait"}, f.writeManifest("waiter.csv", rows...)...)...)
	command.Stderr = writer
	return f.StartProcess(command), clitest.ReadLine(f.T, bufio.NewReader(reader))
}

func testCounts(f fixture) {
	getStatus := func(name string, rows ...string) jobOutput {
		status := clitest.RunJSON[jobOutput](f.Shell, append([]string{"import-status"}, f.writeManifest(name, rows...)...)...)
		require.Equal(f.T, status.SavedCount*f.sizeBytes, status.SavedBytes)
		status.SavedBytes, status.Error = 0, ""
		return *status
	}
	f.writeFiles("mon/p=A", "tue/p=B", "wed/p=C", "named=D", "in/q=E", "second/mon/p=X")
	f.requireImport("wed/p --job-id=other", "C")
	f.requireManifestImport("CABDE", "mon/p", "tue/p=B", "named x", "in")
	require.Equal(f.T, jobOutput{SavedCount: 4, MissingCount: 1}, getStatus("manifest.csv", "mon/p", "tue/p=B", "wed/p", "named x", "in"))
	require.Equal(f.T, jobOutput{SavedCount: 2, Complete: true}, getStatus("other-machine/manifest.csv", f.Directory+"/mon/p", "renamed x"))
	require.Equal(f.T, jobOutput{ConflictCount: 1, UnknownCount: 1, MissingCount: 1}, getStatus("other-machine/manifest.csv", f.Directory+"/tue/p=X", "in/q", "named y"))
	require.Zero(f.T, getStatus("second/manifest.csv", "mon/p").SavedCount)
	require.Equal(f.T, 4, clitest.RunJSON[jobOutput](f.Shell, "import-status", "--job-id=j", "--prefix", f.group).SavedCount)
	f.RequireFailure(`--timeout.*incomplete`, f.buildManifestArgs("import-status --wait --timeout=1s", "wed/p")...)
}

func testManifestOfOtherDirectory(f fixture) {
	f.writeFiles("mapper0/p=A", "mapper0/late/p=B")
	f.Run(append([]string{"import"}, f.writeManifest("mapper0/list.csv", "p", "late/p")...)...)
	f.requireStates("unknown unknown missing", "mapper1/list.csv", "p", "late/p", "q")
	args := append([]string{"import-status", "--wait", "--timeout=2s"}, f.writeManifest("mapper1/list.csv", "p", "late/p")...)
	f.followAdvice(sameFilesAdvice, "AB", args...)
	f.Run(append(args, "--skip-ambiguous")...)

	f.Environment = []string{"SIDELOG_SKIP_AMBIGUOUS=true"}
	f.requireStates("0 1", "mapper1/list.csv", "p", "late/p")
	f.requireStates("unknown unknown 1", "mapper1/list.csv", "unsaved/p", "p", "late/p") // Either of the first two may be mapper0/p.
}

func testOverrides(f fixture) {
	f.writeFiles("p=A", "q=B")
	f.requireManifestImport("AB", "p", "q")
	f.rename("p", "renamed")
	f.writeFiles("q=C")
	for flag, expected := range map[string]string{
		"SIDELOG_SKIP_AMBIGUOUS=true": "unknown conflict", "SIDELOG_ASSUME_SAVED=renamed": "0 conflict", "SIDELOG_ASSUME_NEW=.": "missing conflict", "SIDELOG_CORRECT=q": "unknown missing",
	} {
		f.Environment = []string{flag}
		f.requireStates(expected, "manifest.csv", "renamed", "q")
	}
}

func testChangedFile(f fixture) {
	f.writeFiles("in/a=A", "in/b=B", "in/c=C", "d=D", "e=E")
	rows := []string{"in", "d x", "e"}
	f.requireManifestImport("ABCDE", rows...)
	path := filepath.Join(f.Directory, "in/a")
	info, err := os.Stat(path)
	require.NoError(f.T, err)
	f.writeFiles("in/a=X", "in/b=B", "d=DD")
	require.NoError(f.T, os.Chtimes(path, time.Time{}, info.ModTime()))
	f.rename("in/c", "in/renamed")
	f.remove("e")
	f.requireStates("conflict 1 unknown conflict 4", "manifest.csv", rows...)
	f.writeFiles("in/c=Y")
	f.requireStates("conflict 1 conflict unknown", "manifest.csv", "in")
}

func testListsAgain(f fixture) {
	waiter, _ := f.startWaiter("late/")
	f.writeFiles("late/p=A")
	f.requireManifestImport("A", "late/")
	require.NoError(f.T, clitest.WaitForExit(f.T, waiter))

	waiter, _ = f.startWaiter("late/", "q")
	f.remove("late")
	f.writeFiles("q=B")
	f.requireManifestImport("AB", "q")
	require.NoError(f.T, clitest.WaitForExit(f.T, waiter))
}

// The scan that finds the last file skips the groups that were complete, which may have new files by then.
func testWaitFailsWithoutFinalScan(f fixture) {
	var isHeld atomic.Bool
	listings := make(chan chan struct{})
	f.startMockStore(func(writer http.ResponseWriter, _ string) {
		if release := make(chan struct{}); isHeld.Load() {
			listings <- release
			select {
			case <-release:
			case <-f.T.Context().Done():
			}
		}
		writeListing(writer, "A", lastPage)
	})
	waitForListing := func() (release chan struct{}) {
		select {
		case release = <-listings:
		case <-time.After(clitest.WaitTimeout):
			require.FailNow(f.T, "import-status did not list the prefix again")
		}
		return release
	}
	f.requireManifestImport("A", "s3://night/in/")
	manifest := clitest.WriteFile(f.T, f.Directory, "two-groups.txt", fmt.Sprintf("%s s3://night/in/\n%[1]s.late q\n", f.group))
	isHeld.Store(true)
	waiter := f.StartProcess(f.NewCommand("import-status", "--wait", "--job-id=j", "--manifest", manifest))
	close(waitForListing())
	release := waitForListing()
	f.writeFiles("q=B")
	f.Run("import", f.group+".late", "q", "--job-id=j", "--create")
	close(release)
	waitForListing()
	require.NoError(f.T, waiter.Signal(syscall.SIGINT))
	require.Error(f.T, clitest.WaitForExit(f.T, waiter))
}

func testUnreadableFile(f fixture) {
	f.writeFiles("p=A", "q=B")
	f.requireManifestImport("AB", "p", "q=B")
	for _, name := range []string{"p", "q"} {
		require.NoError(f.T, os.Chmod(filepath.Join(f.Directory, name), 0))
	}
	sh, args := f.Shell, f.buildManifestArgs("import-status --list", "p", "q=B")
	if os.Geteuid() == 0 {
		sh.Binary, args = "setpriv", append([]string{"--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all", devtest.GetBinary(f.T)}, args...)
		if _, stderr, err := sh.TryRun(append(args[:3:3], "version")...); err != nil {
			devtest.SkipUnlessCI(f.T, "setpriv cannot drop the capability to read any file: %s", stderr)
		}
	}
	files := clitest.RunJSONLines[fileOutput](sh, args...)
	require.Equal(f.T, []string{"unknown", "saved"}, []string{files[0].State, files[1].State})
}

func testPrefix(f fixture) {
	const prefix = "s3://night/in/"
	var isFailing atomic.Bool
	f.startMockStore(func(writer http.ResponseWriter, _ string) {
		if isFailing.Load() {
			writer.WriteHeader(http.StatusForbidden)
		} else {
			writeListing(writer, "A", lastPage)
		}
	})
	f.requireManifestImport("A", prefix)
	isFailing.Store(true)
	waiter, report := f.startWaiter(prefix)
	require.Regexp(f.T, `0 missing, .* 1 unknown.*403`, report)
	isFailing.Store(false)
	require.NoError(f.T, clitest.WaitForExit(f.T, waiter))

	// In this store the object has another ETag and other bytes.
	changed := f
	changed.sizeBytes++
	changed.startMockStore(func(writer http.ResponseWriter, _ string) {
		fmt.Fprintf(writer, "<ListBucketResult>%s<Contents><Key>in/A</Key><ETag>%q</ETag><Size>%[3]d</Size></Contents></ListBucketResult>", lastPage, fmt.Sprint(changed.sizeBytes), changed.sizeBytes)
	})
	changed.requireStates("conflict", "manifest.csv", prefix)
	changed.startMockStore(func(writer http.ResponseWriter, _ string) {
		fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>in/A</Key><Size>%d</Size></Contents></ListBucketResult>", changed.sizeBytes)
	})
	changed.requireStates("conflict", "manifest.csv", prefix)
}

func testComparesUnstoredDigest(f fixture) {
	f.writeFiles("p=A", "q=B")
	f.requireManifestImport("AB", "p", "q")
	f.requireStates("conflict 1", "manifest.csv", "p=X", "q=B")
	f.writeFiles("p=X")
	f.requireStates("conflict", "manifest.csv", "p=X")
	f.remove("q")
	f.requireStates("unknown", "manifest.csv", "q=B")
}

func testComparesObject(f fixture) {
	const url = "s3://night/in/A"
	f.startMockStore(func(writer http.ResponseWriter, _ string) { writeListing(writer, "A", lastPage) })
	f.requireManifestImport("A", url)
	f.requireStates("0", "manifest.csv", url+"=A")
	f.requireStates("conflict", "manifest.csv", url+"=X")
	f.Environment = append(slices.Clone(f.Environment), "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=")
	f.requireStates("unknown", "manifest.csv", url+"=A")
	f.requireStates("0", "manifest.csv", url)
}

func testFileListedTwice(f fixture) {
	f.writeFiles("in/a=A", "in/b=B")
	rows := []string{"in/a x", "in", "in/b y"}
	f.requireManifestImport("AB", rows...)
	f.requireStates("0 0 1 1", "manifest.csv", rows...)

	// Two IDs are two files, also with a row without an ID between them.
	f.writeFiles("c=C")
	f.requireManifestImport("ABC", "c")
	f.requireStates("conflict conflict conflict", "manifest.csv", "c v", "c", "c w")
}

func testChangedObject(f fixture) {
	const url = "s3://night/in/p"
	var letter atomic.Value
	letter.Store("A")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		content := letter.Load().(string)
		content, next, hasNext := strings.Cut(content, ", then ")
		if hasNext {
			letter.Store(next)
		}
		switch content {
		case "silent":
			<-request.Context().Done()
		case "closed":
			panic(http.ErrAbortHandler)
		}
		if status := map[string]int{"": http.StatusNotFound, "busy": http.StatusServiceUnavailable, "denied": http.StatusForbidden}[content]; status != 0 {
			writer.WriteHeader(status)
			return
		}
		writer.Header().Set("ETag", `"`+content+`"`)
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(strings.Repeat(content, f.sizeBytes)))
	}))
	f.T.Cleanup(server.Close)
	f.Environment = buildS3Environment(server.URL)
	f.requireManifestImport("A", url)
	f.requireStates("0", "manifest.csv", url)
	letter.Store("B")
	f.RequireFailure(`incomplete`, append([]string{"import-status", "--wait", "--timeout=2s"}, f.writeManifest("manifest.csv", url)...)...)
	f.requireStates("conflict", "manifest.csv", url)
	f.requireStates("conflict missing", "manifest.csv", url, "absent")
	waiter, _ := f.startWaiter(url)
	letter.Store("A")
	require.NoError(f.T, clitest.WaitForExit(f.T, waiter))
	letter.Store("busy")
	f.requireStates("unknown", "manifest.csv", url)
	letter.Store("busy, then B")
	output, progress, _ := f.TryRun(append([]string{"import-status", "--list", "--wait", "--timeout=5s"}, f.writeManifest("manifest.csv", url, "absent")...)...)
	assert.NotContains(f.T, output+progress, "1 of 2 files")
	letter.Store("busy, then silent")
	f.RequireFailure(`incomplete`, append([]string{"import-status", "--wait", "--timeout=5s"}, f.writeManifest("manifest.csv", url)...)...)
	letter.Store("busy, then closed")
	f.RequireFailure(`incomplete`, append([]string{"import-status", "--wait", "--timeout=5s"}, f.writeManifest("manifest.csv", url)...)...)
	letter.Store("busy, then denied")
	waiter, _ = f.startWaiter(url)
	require.NoError(f.T, clitest.WaitForExit(f.T, waiter), "the command needs no access to the object")
	letter.Store("closed, then B")
	f.requireStates("conflict", "manifest.csv", url)
	f.requireStates("conflict conflict missing", "manifest.csv", url, url, "absent")
	letter.Store("longer")
	waiter, _ = f.startWaiter(url)
	letter.Store("")
	require.NoError(f.T, clitest.WaitForExit(f.T, waiter), "the size of a deleted object is outdated")
	f.requireStates("0", "manifest.csv", url)
}

func testSizeOfHTTPFile(f fixture) {
	f.postRecord("A", http.Header{"Sidelog-Job-Id": {"j"}, "Sidelog-Import-Name": {"p"}})
	status := clitest.RunJSON[jobOutput](f.Shell, "import-status", "--job-id=j", "--prefix", f.group)
	require.Equal(f.T, jobOutput{SavedCount: 1, SavedBytes: f.sizeBytes}, *status)
	f.writeFiles("empty=")
	files := clitest.RunJSONLines[fileOutput](f.Shell, f.buildManifestArgs("import-status --list", "p", "absent", "empty")...)
	require.Equal(f.T, []*int{&f.sizeBytes, nil, new(0)}, []*int{files[0].SizeBytes, files[1].SizeBytes, files[2].SizeBytes})
}

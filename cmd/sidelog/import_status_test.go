package main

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
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
)

// requireStates requires the offset of each saved file of a manifest, and the state of each other one.
func (f importFixture) requireStates(expected, manifestName string, rows ...string) {
	f.t.Helper()
	var states []string
	for _, file := range runJSONLines[fileOutput](f.shell, append([]string{"import-status", "--list"}, f.writeManifest(manifestName, rows...)...)...) {
		if file.Offset != nil {
			file.State = fmt.Sprint(*file.Offset)
		}
		states = append(states, file.State)
	}
	require.Equal(f.t, expected, strings.TrimSpace(strings.Join(states, " ")))
}

// startWaiter returns once `import-status --wait` has reported an incomplete job, with that report.
func (f importFixture) startWaiter(rows ...string) (*devcluster.Process, string) {
	reader, writer, err := os.Pipe()
	require.NoError(f.t, err)
	defer writer.Close()
	f.t.Cleanup(func() { _ = reader.Close() })
	require.NoError(f.t, reader.SetReadDeadline(time.Now().Add(waitTimeout)))
	command := f.newCommand(append([]string{"import-status", "--wait"}, f.writeManifest("waiter.csv", rows...)...)...)
	command.Stderr = writer
	return f.startProcess(command), readLine(f.t, bufio.NewReader(reader))
}

func testImportStatusIgnoresPathSuffix(f importFixture) {
	f.writeFiles("p=A", "late/p=B", "eu/q=C", "early/mapper/r=D", "named/s=E", "argument/sub/t=F")
	f.requireManifestImport("ABCDE", "p", "late/p", "eu/q", "early", "named/s x")
	f.requireImport("argument --job-id=j", "ABCDEF")
	for _, name := range []string{"other.csv", "monitor/manifest.csv"} {
		f.requireStates("0 1", name, "./p", "late/p")
		f.requireStates("unknown missing missing missing", name, "q", "r", "mapper/r", "s")
	}
	f.requireStates("unknown unknown unknown", "monitor/manifest.csv", "argument/sub/t", "early/mapper/r", "p y")

	// The remaining manifest has absolute paths.
	remaining := filepath.Join(f.t.TempDir(), "remaining.csv")
	f.requireFailure(`no such file`, append([]string{"import", "--remaining", remaining}, f.writeManifest("manifest.csv", "sub/u")...)...)
	f.writeFiles("sub/u=G")
	f.run("import", "--manifest", remaining)
	f.requireStates("6", "monitor/manifest.csv", "sub/u")
}

func testImportStatusOfChangedFile(f importFixture) {
	f.writeFiles("in/a=A", "in/b=B", "in/c=C", "d=D", "e=E")
	rows := []string{"in", "d x", "e"}
	f.requireManifestImport("ABCDE", rows...)
	path := filepath.Join(f.root, "in/a")
	info, err := os.Stat(path)
	require.NoError(f.t, err)
	f.writeFiles("in/a=X", "in/b=B", "d=DD")
	require.NoError(f.t, os.Chtimes(path, time.Time{}, info.ModTime()))
	f.rename("in/c", "in/renamed")
	f.remove("e")
	f.requireStates("conflict 1 2 conflict 4", "manifest.csv", rows...)
	f.writeFiles("in/c=Y")
	f.requireStates("conflict 1 conflict unknown", "manifest.csv", "in")
}

func testImportStatusListsAgain(f importFixture) {
	waiter, _ := f.startWaiter("late/")
	f.writeFiles("late/p=A")
	f.requireManifestImport("A", "late/")
	require.NoError(f.t, waitForExit(f.t, waiter))

	waiter, _ = f.startWaiter("late/", "q")
	f.remove("late")
	f.writeFiles("q=B")
	f.requireManifestImport("AB", "q")
	require.NoError(f.t, waitForExit(f.t, waiter))
}

func testImportStatusOfPrefix(f importFixture) {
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
	require.Regexp(f.t, `0 missing, .* 1 unknown.*403`, report)
	isFailing.Store(false)
	require.NoError(f.t, waitForExit(f.t, waiter))

	// In this store the object has another ETag and other bytes.
	changed := f
	changed.sizeBytes++
	changed.startMockStore(func(writer http.ResponseWriter, _ string) {
		fmt.Fprintf(writer, "<ListBucketResult>%s<Contents><Key>in/A</Key><ETag>2</ETag></Contents></ListBucketResult>", lastPage)
	})
	changed.requireStates("conflict", "manifest.csv", prefix)
	changed.startMockStore(func(writer http.ResponseWriter, _ string) {
		fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>in/A</Key><Size>%d</Size></Contents></ListBucketResult>", changed.sizeBytes)
	})
	changed.requireStates("conflict", "manifest.csv", prefix)
}

func testImportStatusComparesUnstoredDigest(f importFixture) {
	f.writeFiles("p=A", "q=B")
	f.requireManifestImport("AB", "p", "q")
	f.requireStates("unknown unknown", "monitor/manifest.csv", "p=X", "q=B")
	f.requireStates("conflict 1", "manifest.csv", "p=X", "q=B")
	f.writeFiles("p=X")
	f.requireStates("conflict", "manifest.csv", "p=X")
}

// An HTTP importer stores no size.
func testImportStatusComparesUnstoredSize(f importFixture) {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPost, fmt.Sprintf("http://%s/v1/groups/%s/records", f.addresses[0], f.group),
		strings.NewReader(strings.Repeat("A", f.sizeBytes)))
	require.NoError(f.t, err)
	request.Header = http.Header{"Sidelog-Job-Id": {"j"}, "Sidelog-Import-Name": {"p"}, "Sidelog-Import-Source": {f.root + "/p"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	require.NoError(f.t, response.Body.Close())
	require.Equal(f.t, http.StatusOK, response.StatusCode)
	getStatus := func(sizeBytes int) *jobOutput {
		manifest := writeFile(f.t, f.root, "manifest.csv", fmt.Sprintf("group,path,size\n%s,p,%d\n", f.group, sizeBytes))
		return runJSON[jobOutput](f.shell, "import-status", "--job-id=j", "--manifest", manifest)
	}
	require.Equal(f.t, 1, getStatus(f.sizeBytes+1).UnknownCount)
	f.writeFiles("p=A")
	require.Equal(f.t, 1, getStatus(f.sizeBytes+1).ConflictCount)
	require.True(f.t, getStatus(f.sizeBytes).Complete)
}

func testImportStatusOfIDEqualToName(f importFixture) {
	f.writeFiles("m0/p=A", "copy=A", "other=B")
	f.requireManifestImport("A", "m0/p=A")
	f.requireStates("unknown", "manifest.csv", "absent p")
	f.requireStates("missing 0", "manifest.csv", "absent p", "m0/p")
	f.requireStates("conflict", "manifest.csv", "other p")
	for _, row := range []string{"m0/p p", "copy p", "absent=A p"} {
		f.requireStates("0", "manifest.csv", row)
	}
	f.requireStates("0", "monitor/manifest.csv", "m0/p p")
}

func testImportStatusComparesObject(f importFixture) {
	const url = "s3://night/in/A"
	f.startMockStore(func(writer http.ResponseWriter, _ string) { writeListing(writer, "A", lastPage) })
	f.requireManifestImport("A", url)
	f.requireStates("0", "manifest.csv", url+"=A")
	f.requireStates("conflict", "manifest.csv", url+"=X")
	f.environment = append(slices.Clone(f.environment), "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=")
	f.requireStates("unknown", "manifest.csv", url+"=A")
	f.requireStates("0", "manifest.csv", url)
}

func testImportStatusOfFileListedTwice(f importFixture) {
	f.writeFiles("in/a=A", "in/b=B")
	rows := []string{"in/a x", "in", "in/b y"}
	f.requireManifestImport("AB", rows...)
	f.requireStates("0 0 1 1", "manifest.csv", rows...)

	// Two IDs are two files, also with a row without an ID between them.
	f.writeFiles("c=C")
	f.requireManifestImport("ABC", "c")
	f.requireStates("2 2 unknown", "manifest.csv", "c v", "c", "c w")
}

func testImportStatusOfChangedObject(f importFixture) {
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
	f.t.Cleanup(server.Close)
	f.environment = buildS3Environment(server.URL)
	f.requireManifestImport("A", url)
	f.requireStates("0", "manifest.csv", url)
	letter.Store("B")
	f.requireFailure(`incomplete`, append([]string{"import-status", "--wait", "--timeout=2s"}, f.writeManifest("manifest.csv", url)...)...)
	f.requireStates("conflict", "manifest.csv", url)
	f.requireStates("conflict missing", "manifest.csv", url, "absent")
	waiter, _ := f.startWaiter(url)
	letter.Store("A")
	require.NoError(f.t, waitForExit(f.t, waiter))
	letter.Store("busy")
	f.requireStates("unknown", "manifest.csv", url)
	letter.Store("busy, then B")
	output, progress, _ := f.tryRun(append([]string{"import-status", "--list", "--wait", "--timeout=5s"}, f.writeManifest("manifest.csv", url, "absent")...)...)
	assert.NotContains(f.t, output+progress, "1 of 2 files")
	letter.Store("busy, then silent")
	f.requireFailure(`incomplete`, append([]string{"import-status", "--wait", "--timeout=5s"}, f.writeManifest("manifest.csv", url)...)...)
	letter.Store("busy, then closed")
	f.requireFailure(`incomplete`, append([]string{"import-status", "--wait", "--timeout=5s"}, f.writeManifest("manifest.csv", url)...)...)
	letter.Store("busy, then denied")
	waiter, _ = f.startWaiter(url)
	require.NoError(f.t, waitForExit(f.t, waiter), "the command needs no access to the object")
	letter.Store("closed, then B")
	f.requireStates("conflict", "manifest.csv", url)
	f.requireStates("conflict conflict missing", "manifest.csv", url, url, "absent")
	letter.Store("longer")
	waiter, _ = f.startWaiter(url)
	letter.Store("")
	require.NoError(f.t, waitForExit(f.t, waiter), "the size of a deleted object is outdated")
	f.requireStates("0", "manifest.csv", url)
}

func testImportResumesBesideAFileWithTwoRows(f importFixture) {
	f.writeFiles("b/q=B", "c/q=C")
	f.requireManifestImport("B", "b/q first")
	for range 2 {
		f.requireManifestImport("BC", "b/q first", "c/", "b/")
	}
	f.writeFiles("d/q=D")
	f.requireManifestRefusal(`may have changed`, "BC", "b/q first", "d/", "b/")
	f.requireManifestImport("BCD", "b/q first", "c/", "b/", "d/")
}

func testImportRemainingIDBesideSkippedCopy(f importFixture) {
	f.writeFiles("old/p=A", "old/s/p=A", "new/s/p=A")
	f.requireImport("old --job-id=j", "AA")
	remaining := filepath.Join(f.root, "remaining.csv")
	args := append([]string{"import", "--skip-ambiguous", "--keep-going", "--remaining", remaining}, f.writeManifest("manifest.csv", "new/s/p first", "new/p second")...)
	f.requireFailure("new/p", args...)
	f.writeFiles("new/p=A")
	f.run("import", "--skip-ambiguous", "--manifest", remaining)
	f.requireLog("AA")
}

func testImportCopyBesideEqualSibling(f importFixture) {
	f.writeFiles("a/s/p=A", "b/s/p=A", "new/s/p=A")
	f.requireImport("a b --job-id=j", "AA")
	f.remove("b")
	f.requireRefusal("a/s/p new/s/p --job-id=j", `ambiguous.*offset 1`, "AA")
	f.writeFiles("third/s/p=A")
	for range 2 {
		f.requireImport("a/s/p new/s/p third/s/p --job-id=j --skip-ambiguous", "AAA")
	}

	f.writeFiles("c/t/q=C", "d/t/q=D", "new/t/q=D")
	f.requireImport("c d --job-id=j", "AAACD")
	f.requireRefusal("c/t/q new/t/q --job-id=j", `ambiguous.*offset 4`, "AAACD")
	f.requireImport("c/t/q d/t/q new/t/q --job-id=j", "AAACDD")
}

package importtest

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestListing(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	runTests(t, sh, map[string]func(fixture){
		"ParentOfLink":      testParentOfLink,
		"LexicalOrder":      testLexicalOrder,
		"UnreportedSize":    testUnreportedSize,
		"IncompleteListing": testIncompleteListing,
		"RetriesBrokenPage": testRetriesBrokenPage,
		"ListingOutage":     testListingOutage,
		"SeveralManifests":  testSeveralManifests,
		"SparkDirectory":    testSparkDirectory,
	})
}

func testParentOfLink(f fixture) {
	f.writeFiles("data/p=X", "data/q=X", "more/r=X", "night/data/p=A", "night/data/q=B", "night/more/r=C")
	f.writeManifest("night/manifests/manifest.csv", "../data/p", "../data")
	require.NoError(f.T, os.Symlink("night/manifests", filepath.Join(f.Directory, "latest")))
	f.Run("import", "--job-id=j", "--manifest", f.Directory+"/latest/manifest.csv")
	f.requireLog("AB")
	f.requireImport("latest/../more --job-id=j", "ABC")
	f.requireManifestRefusal(`no such file`, "ABC", "absent/../more/r")
	require.Zero(f.T, clitest.RunJSON[jobOutput](f.Shell, append([]string{"import-status"}, f.writeManifest("manifest.csv", "more/r")...)...).SavedCount)
}

func testLexicalOrder(f fixture) {
	f.writeFiles("in/hour-1-retry/p=A", "in/hour-1.p=B", "in/hour-1/p=C", "in/hour-10/p=D")
	f.requireImport("in", "ABCD")
}

// startMockStore points the fixture's commands at a loopback server. An object's key ends with its letter. listPage answers listings.
func (f *fixture) startMockStore(listPage func(writer http.ResponseWriter, token string)) {
	sizeBytes := f.sizeBytes
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); query.Has("list-type") {
			listPage(writer, query.Get("continuation-token"))
			return
		}
		if !strings.Contains(request.URL.Path, "/chunked/") {
			writer.Header().Set("Content-Length", fmt.Sprint(sizeBytes))
		}
		writer.Header().Set("ETag", fmt.Sprintf(`"%d"`, sizeBytes))
		writer.(http.Flusher).Flush()
		_, _ = io.WriteString(writer, strings.Repeat(path.Base(request.URL.Path), sizeBytes))
	}))
	f.T.Cleanup(server.Close)
	f.Environment = buildS3Environment(server.URL)
}

const lastPage, firstPage = "", "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>"

func writeListing(writer io.Writer, letter, pageElements string) {
	fmt.Fprintf(writer, "<ListBucketResult>%s<Contents><Key>in/%s</Key></Contents></ListBucketResult>", pageElements, letter)
}

func testUnreportedSize(f fixture) {
	f.startMockStore(nil)
	f.requireManifestRefusal(`chunked/A.*no Content-Length`, "", "s3://night/chunked/A")
	if runtime.GOOS == "linux" {
		f.requireManifestRefusal(`more bytes than its reported size of 0`, "", "/proc/version")
	}
}

func testIncompleteListing(f fixture) {
	for _, pageElements := range []string{"<IsTruncated>true</IsTruncated><NextMarker>in/A</NextMarker>", firstPage} {
		f.startMockStore(func(writer http.ResponseWriter, _ string) { writeListing(writer, "A", pageElements) })
		f.requireManifestRefusal(`listing may be incomplete`, "", "s3://night/in/")
	}
}

func testRetriesBrokenPage(f fixture) {
	bodies := make(chan string, 3)
	for _, body := range []string{"", "<html><body>maintenance</body></html>", "<ListBucketResult><Contents><Key>in/"} {
		bodies <- body
	}
	f.startMockStore(func(writer http.ResponseWriter, token string) {
		if token == "" {
			writeListing(writer, "A", firstPage)
			return
		}
		select {
		case body := <-bodies:
			_, _ = io.WriteString(writer, body)
		default:
			writeListing(writer, "B", lastPage)
		}
	})
	f.requireManifestImport("AB", "s3://night/in/")
}

func testListingOutage(f fixture) {
	var remainingFailureCount atomic.Int64
	f.startMockStore(func(writer http.ResponseWriter, token string) {
		switch {
		case token == "":
			writeListing(writer, "B", firstPage)
		case remainingFailureCount.Add(-1) >= 0:
			writer.WriteHeader(http.StatusServiceUnavailable)
		default:
			writeListing(writer, "A", lastPage)
		}
	})
	remainingFailureCount.Store(1000)
	f.RequireFailure(`(?s)nothing was sent.*store is unavailable`, append([]string{"import", "--timeout=1ms"}, f.writeManifest("manifest.csv", "s3://night/in/")...)...)
	// The SDK alone makes three attempts.
	remainingFailureCount.Store(3)
	f.requireManifestImport("AB", "s3://night/in/")
}

func testSeveralManifests(f fixture) {
	f.writeFiles("m0/p=A", "m1/p=B", "m2/p=C")
	var flags []string
	for _, directory := range []string{"m0", "m1", "m0", "m2"} {
		flags = append(flags, f.writeManifest(directory+"/list.csv", "p")...)
	}
	f.Run(append([]string{"import"}, flags[:6]...)...)
	require.Equal(f.T, 1, clitest.RunJSON[jobOutput](f.Shell, append([]string{"import-status"}, flags...)...).MissingCount)
	f.RequireFailure(`incomplete`, slices.Concat([]string{"import-status", "--wait", "--timeout=1s"}, flags[9:], flags[:3])...)
	f.Run(append([]string{"import"}, flags...)...)
	f.requireLog("ABC")

	clitest.WriteFile(f.T, f.Directory, "job.csv", "group,path,job_id\n"+f.group+",m0/p,j\n")
	f.RequireFailure(`job_id of job.csv is "j", and that of m1/list.csv is ""`, "import", "--manifest=job.csv", "--manifest=m1/list.csv")
	f.RequireFailure(`no such file`, "import", "--manifest=absent.csv", "--manifest=job.csv")
	f.requireLog("ABC")
}

func testSparkDirectory(f fixture) {
	f.writeFiles("out/part-0=A", "out/.part-0.crc=X", "out/_temporary/0/_temporary/attempt_1/part-1=X", "other=C")
	f.requireRefusal("out other --job-id=j --keep-going --remaining=left.csv", `unfinished or failed job.*out/_temporary/`, "")
	waiter, report := f.startWaiter("out")
	require.Contains(f.T, report, "unfinished or failed job")
	f.writeFiles("out/part-1=B", "out/_SUCCESS=")
	f.remove("out/_temporary")
	f.Run("import", "--manifest=left.csv")
	f.requireLog("ABC")
	require.EqualValues(f.T, 3, f.GetGroupStatus(f.group).NextOffset)
	require.NoError(f.T, clitest.WaitForExit(f.T, waiter))
}

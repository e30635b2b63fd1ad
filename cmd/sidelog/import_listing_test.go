package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

func TestImportListing(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	runImportTests(t, sh, map[string]func(importFixture){
		"ParentOfLink":      testImportParentOfLink,
		"LexicalOrder":      testImportLexicalOrder,
		"UnreportedSize":    testImportUnreportedSize,
		"IncompleteListing": testImportIncompleteListing,
		"BrokenPage":        testImportRetriesBrokenPage,
		"ListingOutage":     testImportListingOutage,
	})
}

// No lease shows a writer on another host, a writer of another user's file, or, as here, one that reopens the file for each part.
func TestImportRefusesFileOfUndetectableWriter(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	f := newImportFixture(t, sh, 10)
	f.writeFiles("half=A")
	f.requireManifestRefusal(`has a size of 10 bytes, expected 20`, "", "half=AA")
	var violation error
	if _, _, err := f.tryRun(f.buildArgs("half")...); err == nil {
		f.requireLog("A")
		violation = errors.New("the first half of the file was saved with exit code 0")
	}
	knownbug.ExpectFailure(t, "An import can save a file whose writer has paused", violation)
}

func testImportParentOfLink(f importFixture) {
	f.writeFiles("data/p=X", "data/q=X", "more/r=X", "night/data/p=A", "night/data/q=B", "night/more/r=C")
	f.writeManifest("night/manifests/manifest.csv", "../data/p", "../data")
	require.NoError(f.t, os.Symlink("night/manifests", filepath.Join(f.root, "latest")))
	f.run("import", "--job-id=j", "--manifest", f.root+"/latest/manifest.csv")
	f.requireLog("AB")
	f.requireImport("latest/../more --job-id=j", "ABC")
	f.requireManifestRefusal(`no such file`, "ABC", "absent/../more/r")
	require.Zero(f.t, runJSON[jobOutput](f.shell, append([]string{"import-status"}, f.writeManifest("manifest.csv", "more/r")...)...).SavedCount)
}

func testImportLexicalOrder(f importFixture) {
	f.writeFiles("in/hour-1-retry/p=A", "in/hour-1.p=B", "in/hour-1/p=C", "in/hour-10/p=D")
	f.requireImport("in", "ABCD")
}

// startMockStore points the fixture's commands at a loopback server. An object's key ends with its letter. listPage answers listings.
func (f *importFixture) startMockStore(listPage func(writer http.ResponseWriter, token string)) {
	sizeBytes := f.sizeBytes
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); query.Has("list-type") {
			listPage(writer, query.Get("continuation-token"))
			return
		}
		if !strings.Contains(request.URL.Path, "/chunked/") {
			writer.Header().Set("Content-Length", fmt.Sprint(sizeBytes))
		}
		writer.Header().Set("ETag", `"1"`)
		writer.(http.Flusher).Flush()
		_, _ = io.WriteString(writer, strings.Repeat(path.Base(request.URL.Path), sizeBytes))
	}))
	f.t.Cleanup(server.Close)
	f.environment = buildS3Environment(server.URL)
}

const lastPage, firstPage = "", "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>"

func writeListing(writer io.Writer, letter, pageElements string) {
	fmt.Fprintf(writer, "<ListBucketResult>%s<Contents><Key>in/%s</Key></Contents></ListBucketResult>", pageElements, letter)
}

func testImportUnreportedSize(f importFixture) {
	f.startMockStore(nil)
	f.requireManifestRefusal(`chunked/A.*no Content-Length`, "", "s3://night/chunked/A")
	if runtime.GOOS == "linux" {
		f.requireManifestRefusal(`more bytes than its reported size of 0`, "", "/proc/version")
	}
}

func testImportIncompleteListing(f importFixture) {
	for _, pageElements := range []string{"<IsTruncated>true</IsTruncated><NextMarker>in/A</NextMarker>", firstPage} {
		f.startMockStore(func(writer http.ResponseWriter, _ string) { writeListing(writer, "A", pageElements) })
		f.requireManifestRefusal(`listing may be incomplete`, "", "s3://night/in/")
	}
}

func testImportRetriesBrokenPage(f importFixture) {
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

func testImportListingOutage(f importFixture) {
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
	f.requireFailure(`(?s)nothing was sent.*store is unavailable`, append([]string{"import", "--timeout=1ms"}, f.writeManifest("manifest.csv", "s3://night/in/")...)...)
	// The SDK alone makes three attempts.
	remainingFailureCount.Store(3)
	f.requireManifestImport("AB", "s3://night/in/")
}

package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
)

func TestImportRerun(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	runImportTests(t, sh, map[string]func(importFixture){
		"RenamedFile":           testImportRenamedFile,
		"RemainingOfBadFlag":    testImportRemainingAfterInvalidFlag,
		"CorrectedRenamedFile":  testImportCorrectsRenamedFile,
		"CorrectedWithoutID":    testImportCorrectsWithoutID,
		"AmbiguousSibling":      testImportResumesBesideAmbiguousSibling,
		"HardLinks":             testImportHardLinks,
		"DeletedLink":           testImportAfterDeletedLink,
		"CorrectedSibling":      testImportBesideCorrectedSibling,
		"NoFingerprint":         testImportAfterRecordWithoutFingerprint,
		"CorrectedMovedFile":    testImportCorrectsMovedFileAlone,
		"CorrectedElsewhere":    testImportCorrectedFromOtherSource,
		"RemainingOfListing":    testImportRemainingAfterKillDuringListing,
		"RemainingOfBadInput":   testImportRemainingAfterUnreadableManifest,
		"RemainingOfDirectory":  testImportRemainingOfAbsentDirectory,
		"DryRunOfMissingGroups": testImportDryRunOfMissingGroup,
	})
}

func testImportRenamedFile(f importFixture) {
	f.writeFiles("night/incoming/p=A", "night/incoming/q=B", "r=C", "s=D")
	f.requireImport("night --job-id=j", "AB")
	f.rename("night/incoming", "night/done")
	f.writeFiles("night/incoming/copy=A")
	for range 2 {
		f.requireImport("night --job-id=j", "ABA")
	}

	// These files are inspected only once the group has not found their SHA-256.
	f.requireManifestImport("ABACD", "r=C", "s x")
	f.rename("r", "r.done")
	f.rename("s", "s.done")
	f.requireManifestImport("ABACD", "r.done=C", "s.done")
	f.requireManifestImport("ABACDD", "s.done y")

	f.requireImport("r.done", "ABACDDC")
	f.rename("r.done", "r")
	f.requireImport("r", "ABACDDC")
	f.writeFiles("r=X")
	f.requireImport("r", "ABACDDCX")
}

// A copy is ambiguous in the same way as a moved file on a file system without birth times.
func testImportResumesBesideAmbiguousSibling(f importFixture) {
	f.writeFiles("night/m0/p=A", "copy/m0/p=A", "copy/m1/p=B")
	f.requireImport("night/m0 --job-id=j", "A")
	f.requireRefusal("copy/m0 copy/m1 --job-id=j --keep-going", `m0/p.*ambiguous`, "A")
	f.requireImport("copy/m0 copy/m1 --job-id=j --skip-ambiguous", "AB")
	f.writeFiles("edited/m0/p=A", "edited/m1/p=C")
	f.requireRefusal("edited/m0 edited/m1 --job-id=j --skip-ambiguous", `may have changed`, "AB")
}

func testImportHardLinks(f importFixture) {
	f.writeFiles("in/a=A")
	require.NoError(f.t, os.Link(filepath.Join(f.root, "in/a"), filepath.Join(f.root, "in/b")))
	f.requireImport("in/a --job-id=j", "A")
	f.requireImport("in --job-id=j", "AA")
	f.rename("in/a", "in/c")
	f.requireRefusal("in --job-id=j", `in/c.*ambiguous`, "AA")
	f.rename("in/b", "in/d")
	f.requireRefusal("in --job-id=j", `in/c.*ambiguous`, "AA")
}

func testImportAfterDeletedLink(f importFixture) {
	f.writeFiles("a=A", "blob=C")
	require.NoError(f.t, os.Link(filepath.Join(f.root, "a"), filepath.Join(f.root, "c")))
	remaining := filepath.Join(f.t.TempDir(), "remaining.csv")
	f.requireRefusal("a b c --job-id=j --keep-going --remaining="+remaining, `no such file`, "A")
	f.remove("a")
	f.writeFiles("b=B")
	f.requireRefusal("c --job-id=j", `ambiguous`, "A")
	f.run("import", "--manifest", remaining)
	f.requireLog("ABA")

	for index, name := range []string{"mon", "tue"} {
		require.NoError(f.t, os.Symlink("blob", filepath.Join(f.root, name)))
		f.requireImport(name, "ABACC"[:4+index])
		f.rename(name, "done")
		f.requireImport("done", "ABACC"[:4+index])
		f.remove("done")
	}
}

func testImportBesideCorrectedSibling(f importFixture) {
	f.writeFiles("m0/p=A", "m1/p=B")
	f.requireImport("m0 m1 --job-id=j", "AB")
	f.writeFiles("m1/p=C")
	f.requireImport("m0 m1 --job-id=j --correct="+f.root+"/m1/p", "ABC")
	f.requireImport("m0 --job-id=j --correct="+f.root+"/m0/p", "ABC")
	f.rename("m0", "retry")
	f.writeFiles("retry/p=D")
	f.requireImport("retry m1 --job-id=j --correct="+f.root+"/retry/p", "ABCD")
	f.requireImport("retry m1 --job-id=j", "ABCD")
}

func testImportCorrectsMovedFileAlone(f importFixture) {
	f.writeFiles("m0/p=A", "m1/p=B")
	f.requireImport("m0 m1 --job-id=j", "AB")
	requireCorrection := func(directory, expectedLetters string) {
		f.writeFiles(directory + "/p=" + expectedLetters[len(expectedLetters)-1:])
		f.requireImport(fmt.Sprintf("%s --job-id=j --correct=%s/%[1]s/p", directory, f.root), expectedLetters)
	}
	f.rename("m0", "m2")
	requireCorrection("m2", "ABC")
	f.requireImport("m2 m1 --job-id=j", "ABC")
	// The name's latest record is now that of a list with one file.
	requireCorrection("m1", "ABCD")
	f.remove("m2")
	requireCorrection("m3", "ABCDE")
	f.requireImport("m3 m1 --job-id=j", "ABCDE")
}

func testImportCorrectsRenamedFile(f importFixture) {
	f.writeFiles("m0/q=A", "m1/p=B")
	f.requireImport("m0 m1 --job-id=j", "AB")
	f.rename("m0/q", "m0/p")
	f.writeFiles("m0/p=C")
	f.requireImport("m0 --job-id=j --correct="+f.root+"/m0/p", "ABC")
	f.requireImport("m0 m1 --job-id=j", "ABC")
	f.rename("m1", "m2")
	f.requireImport("m2 --job-id=j", "ABC")
}

func testImportCorrectsWithoutID(f importFixture) {
	f.writeFiles("p=A")
	f.requireManifestImport("A", "p x")
	f.writeFiles("p=B")
	f.requireImport("p --job-id=j --correct="+f.root+"/p", "AB")
	f.rename("p", "q")
	f.requireStates("1", "status.csv", "q x")
	f.requireManifestImport("AB", "q x")
}

// An HTTP importer on another host stores a path that this one lacks, and no fingerprint.
func testImportAfterRecordWithoutFingerprint(f importFixture) {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPost, fmt.Sprintf("http://%s/v1/groups/%s/records", f.addresses[0], f.group),
		strings.NewReader(strings.Repeat("A", f.sizeBytes)))
	require.NoError(f.t, err)
	request.Header = http.Header{"Sidelog-Import-Name": {"_DONE"}, "Sidelog-Import-Source": {f.root + "/h1/_DONE"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	require.NoError(f.t, response.Body.Close())
	f.writeFiles("h2/_DONE=A", "h2/p=B")
	f.requireRefusal("h2", `_DONE.*ambiguous`, "A")
}

func testImportCorrectedFromOtherSource(f importFixture) {
	f.writeFiles("v1/p=A", "v2/p=B", "v3/p=C")
	f.requireImport("v1 --job-id=j", "A")
	for index, directory := range []string{"v2", "v1", "v3", "v2", "v1"} {
		const letters = "ABACBA"
		f.requireRefusal(directory+" --job-id=j", fmt.Sprintf(`has changed.*offset %d`, index), letters[:index+1])
		for range 2 {
			f.requireImport(fmt.Sprintf("%s --job-id=j --correct=%s/%[1]s/p", directory, f.root), letters[:index+2])
		}
	}
}

func testImportRemainingAfterKillDuringListing(f importFixture) {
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
	remaining := filepath.Join(f.root, "earlier/remaining.csv")
	f.requireImport("earlier --job-id=earlier --remaining="+remaining, "A")
	importer, _ := f.start("import", f.group, "s3://night/in/", "--job-id=j", "--remaining", remaining)
	waitUntil(f.t, "the importer lists the prefix", isListing.Load)
	require.NoError(f.t, importer.Kill())
	resume()
	f.run("import", "--manifest", remaining)
	f.requireLog("AB")
}

func testImportRemainingAfterUnreadableManifest(f importFixture) {
	remaining := filepath.Join(f.root, "remaining.csv")
	f.requireRefusal("late --job-id=earlier --remaining="+remaining, `no such file`, "")
	earlierRows := readFile(f.t, remaining)
	f.writeFiles("late=A")
	f.requireFailure(`no such file`, "import", "--manifest", filepath.Join(f.root, "absent.csv"), "--remaining", remaining)
	f.requireFailure(`is outdated`, "import", "--manifest", remaining)
	require.Contains(f.t, readFile(f.t, remaining), earlierRows)

	// The importer's own mark reaches it through a pipe.
	writeFile(f.t, f.root, "remaining.csv", earlierRows)
	reader, writer, err := os.Pipe()
	require.NoError(f.t, err)
	defer reader.Close()
	piped := f
	piped.stdin = reader
	importer, _ := piped.start("import", "--manifest=-", "--remaining", remaining)
	waitUntil(f.t, "the manifest is marked", func() bool { return readFile(f.t, remaining) != earlierRows })
	_, err = writer.WriteString(readFile(f.t, remaining))
	require.NoError(f.t, errors.Join(err, writer.Close()))
	require.NoError(f.t, waitForExit(f.t, importer))
	f.requireLog("A")
}

func testImportRemainingAfterInvalidFlag(f importFixture) {
	remaining := filepath.Join(f.root, "remaining.csv")
	f.writeFiles("p=A", "q=B")
	f.requireImport("p --remaining="+remaining, "A")
	emptyManifest := readFile(f.t, remaining)
	requireOutdated := func() {
		f.t.Helper()
		f.requireFailure(`is outdated`, "import", "--manifest", remaining)
		writeFile(f.t, f.root, "remaining.csv", emptyManifest)
	}
	for _, flag := range []string{"--replicas=4", "--in-flight=-1", "--shard=4/3", "--misspelled", "---create"} {
		name, _, _ := strings.Cut(flag, "=")
		f.requireFailure(name, f.buildArgs("q "+flag+" --remaining="+remaining)...)
		requireOutdated()
	}
	configured := f
	configured.environment = []string{"SIDELOG_RATE=fast", "SIDELOG_REMAINING=" + remaining}
	for args, cause := range map[string]string{"q": `SIDELOG_RATE`, "q --misspelled": `unknown flag`} {
		configured.requireFailure(cause, f.buildArgs(args)...)
		requireOutdated()
	}

	// Neither a dry run nor a run that reads the file makes it outdated.
	f.requireFailure(`exclude each other`, f.buildArgs("q --dry-run --remaining="+remaining)...)
	f.requireFailure(`unknown flag`, "import", "--remaining", remaining, "--misspelled", "--manifest", remaining)
	require.Equal(f.t, emptyManifest, readFile(f.t, remaining))
}

func testImportRemainingOfAbsentDirectory(f importFixture) {
	f.writeFiles("m0/_DONE=S", "m0/p=A", "m2/_DONE=S", "m2/p=C")
	remaining := filepath.Join(f.t.TempDir(), "remaining.csv")
	f.requireRefusal("m0 m1 m2 --job-id=j --keep-going --include-hidden --remaining="+remaining, `m1.*no such file`, "SA")
	f.requireFailure(`m1.*no such file`, "import", "--manifest", remaining, "--remaining", remaining)
	f.writeFiles("m1/.hidden=H", "m1/_DONE=S", "m1/p=B")
	f.run("import", "--manifest", remaining)
	f.requireImport("m0 m1 m2 --job-id=j", "SAHSBSC")
}

func testImportDryRunOfMissingGroup(f importFixture) {
	f.group += ".new"
	f.writeFiles("corrupt=X", "short=A", "intact=A")
	args := append([]string{"--dry-run", "--create"}, f.writeManifest("manifest.csv", "corrupt=A", "short=AA", "absent=A", "intact=A")...)
	require.Equal(f.t, map[string]string{
		"corrupt": "refused digest_mismatch", "short": "refused digest_mismatch", "absent": "refused invalid_argument", "intact": "missing ",
	}, listCodes(f.runFailingImport(args...)))
	f.requireFailure(`epoch 0, not 3`, f.buildArgs("intact --dry-run --create --epoch=3")...)
}

func TestImportAddsAnIDBesideAMovedFileOfItsName(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	f := newImportFixture(t, sh, 1)
	f.writeFiles("m0/p=A", "m1/p=B")
	f.requireManifestImport("AB", "m0/p", "m1/p")
	f.writeFiles("m1/p=C")
	f.requireImport("m0/p m1/p --job-id=j --correct="+f.root+"/m1/p", "ABC")
	f.rename("m0", "moved")
	f.requireManifestImport("ABC", "moved/p", "m1/p")
	f.requireManifestImport("ABC", "moved/p", "m1/p x")
	f.rename("moved", "again")
	f.requireManifestImport("ABC", "again/p", "m1/p x")
}

func TestImportFindsAnAddedIDThatEqualsTheNameOfItsFile(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	f := newImportFixture(t, sh, 1)
	f.writeFiles("m0/p=A", "m1/p=A", "m2/p=B", "copy/p=A")
	buildArgsWithoutJob := func(rows ...string) []string {
		return append([]string{"import"}, f.writeManifest("manifest.csv", rows...)[1:]...)
	}
	sh.run(buildArgsWithoutJob("m0/p", "m1/p", "m2/p")...)
	sh.run(buildArgsWithoutJob("m0/p x", "m1/p p", "m2/p z")...)
	sh.run(append(buildArgsWithoutJob("copy/p p"), "--skip-ambiguous")...)
	f.requireLog("AAB")
}

package main

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
)

// writeRemaining imports rows, of which one is absent, and returns the path of the remaining manifest.
func (f importFixture) writeRemaining(rows ...string) string {
	f.t.Helper()
	remaining := filepath.Join(f.t.TempDir(), "remaining.csv")
	f.requireFailure(`no such file`, append([]string{"import", "--keep-going", "--remaining", remaining}, f.writeManifest("manifest.csv", rows...)...)...)
	return remaining
}

func testImportRemainingWithLateID(f importFixture) {
	f.writeFiles("m0/p=A", "m0/sub/p=A", "m1/p=A")
	rows := []string{"m0", "m1", "m2/sub/p x"}
	remaining := f.writeRemaining(rows...)
	f.writeFiles("m2/sub/p=A")
	f.run("import", "--manifest", remaining)
	f.requireLog("AAAA")

	// The listing does not inspect a file with a SHA-256.
	rows = append(rows, "m3/p=A y")
	remaining = f.writeRemaining(rows...)
	f.writeFiles("m3/p=A")
	for range 2 {
		f.run("import", "--manifest", remaining)
		f.requireLog("AAAAA")
	}
	f.requireManifestImport("AAAAA", rows...)
}

func testImportRemainingWithAliasOfSavedFile(f importFixture) {
	f.writeFiles("p=A", "m0/sub/p=A")
	require.NoError(f.t, os.MkdirAll(filepath.Join(f.root, "m1/day/sub"), 0o700))
	require.NoError(f.t, os.Symlink("absent", filepath.Join(f.root, "m1/day/sub/p")))
	remaining := f.writeRemaining("p", "m0", "m1")
	f.remove("m1/day/sub/p")
	f.writeFiles("m1/day/sub/p=A")
	for range 2 {
		f.run("import", "--manifest", remaining)
		f.requireLog("AAA")
	}
	f.requireManifestImport("AAA", "p", "m0", "m1")
}

// No listed file has the record of p, so the late file may be a copy of it.
func testImportRemainingKeepsAliasAmbiguous(f importFixture) {
	f.writeFiles("p=A", "q=B", "m0/sub/r=C")
	f.requireManifestImport("A", "p")
	require.NoError(f.t, os.Symlink("absent", filepath.Join(f.root, "m0/sub/p")))
	remaining := f.writeRemaining("q", "m0")
	f.remove("m0/sub/p")
	f.writeFiles("m0/sub/p=A")
	f.requireFailure(`ambiguous`, "import", "--manifest", remaining)
	f.requireLog("AB")
}

func testImportRemainingOfFileWithTwoRows(f importFixture) {
	f.writeFiles("c/q=A")
	rows := []string{"c/q x", "b", "c"}
	remaining := f.writeRemaining(rows...)
	f.writeFiles("b/q=B")
	for range 2 {
		f.run("import", "--manifest", remaining)
		f.requireLog("AB")
	}
	f.requireManifestImport("AB", rows...)
}

// No listed file has the record of m1/p, so the late file may be a copy of it.
func testImportRemainingKeepsIDAmbiguous(f importFixture) {
	f.writeFiles("m0/p=A", "m1/p=A")
	f.requireManifestImport("AA", "m0", "m1")
	remaining := f.writeRemaining("m0", "m2/p x")
	f.writeFiles("m2/p=A")
	f.requireFailure(`ambiguous`, "import", "--manifest", remaining)
	f.requireLog("AA")
}

func testImportRemainingWithParentElementsInKey(f importFixture) {
	f.startMockStore(func(writer http.ResponseWriter, _ string) { writeListing(writer, "../../B", lastPage) })
	f.environment = append(f.environment, "SIDELOG_INCLUDE_HIDDEN=true")
	remaining := f.writeRemaining("late", "s3://night/in/")
	f.writeFiles("late=A")
	f.run("import", "--manifest", remaining)
	f.requireLog("AB")
	f.requireManifestImport("AB", "late", "s3://night/in/")
}

func testImportAlternatesManifestsOfHardLinks(f importFixture) {
	f.writeFiles("a=A")
	createLink := func(name string) {
		require.NoError(f.t, os.Link(filepath.Join(f.root, "a"), filepath.Join(f.root, name)))
	}
	createLink("c")
	createLink("d")
	rows := []string{"a=A x", "b=A y", "c", "d"}
	remaining := f.writeRemaining(rows...)
	createLink("b")
	f.remove("d")
	f.requireFailure(`no such file`, "import", "--keep-going", "--manifest", remaining)
	f.requireLog("AAA")
	createLink("d")
	f.requireManifestImport("AAAA", rows...)
}

func TestImportRemainingAfterSavedDirectoryWasAbsent(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	f := newImportFixture(t, sh, 10)
	f.writeFiles("m0/p=A", "m1/p=A", "m2/p=A")
	f.requireManifestImport("AA", "m0", "m1")
	f.rename("m0", "absent")
	remaining := f.writeRemaining("m0", "m1", "m2")
	f.rename("absent", "m0")
	for range 2 {
		f.run("import", "--manifest", remaining)
		f.requireLog("AAA")
	}
	f.requireManifestImport("AAA", "m0", "m1", "m2")

	// A copy of m2, which this list omits, stays ambiguous.
	f.writeFiles("copy/p=A")
	f.rename("m0", "absent")
	remaining = f.writeRemaining("m0", "m1", "copy")
	f.rename("absent", "m0")
	f.requireFailure(`is ambiguous.*offset 2`, "import", "--manifest", remaining)
	f.requireLog("AAA")
}

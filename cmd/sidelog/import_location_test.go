package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
)

func TestImportLocation(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	runImportTests(t, sh, map[string]func(importFixture){
		"RenamedAndReplaced":  testImportRenamedAndReplacedFile,
		"ReplacedAndRenamed":  testImportReplacedAndRenamedFile,
		"Restored":            testImportLocationOfRestoredGroup,
		"Blocked":             testImportBlockedLocation,
		"VacatedPath":         testImportAtVacatedPath,
		"VacatedByID":         testImportAtPathVacatedByID,
		"FormerInode":         testImportFormerInode,
		"Ambiguous":           testImportKeepsAmbiguousLocation,
		"LaterBytes":          testImportLocationWithLaterBytes,
		"SharedName":          testImportLocationOfSharedName,
		"EqualSibling":        testImportLocationBesideEqualSibling,
		"PathOfLaterFile":     testImportLocationAtPathOfLaterFile,
		"Superseded":          testImportSupersededLocation,
		"RevertedRenamed":     testImportRevertedBytesOfRenamedFile,
		"RevertedSharedName":  testImportRevertedBytesOfSharedName,
		"RevertedWithID":      testImportRevertedBytesWithID,
		"MovedAfterCopy":      testImportMovedOriginalAfterCopy,
		"NewerThanBackup":     testImportLocationNewerThanBackup,
		"ReplacedLocation":    testImportAtReplacedLocation,
		"RenamedWithID":       testImportRenamedWithID,
		"StatusOrder":         testImportStatusOrdersLocations,
		"UnreadInode":         testImportUnreadInode,
		"FormerPath":          testImportAtFormerPath,
		"InodeOfOtherFile":    testImportWithInodeOfOtherFile,
		"IDAtOtherSource":     testImportIDAtSourceOfEqualFile,
		"RecordOfOtherID":     testImportSkipsNoRecordOfOtherID,
		"CorrectedSourceOfID": testImportCorrectionAtSourceOfID,
		"SourceOfID":          testImportAtSourceOfID,
		"LinkedAfterRename":   testImportLinkedAfterRename,
		"MovedToSubdirectory": testImportMovedToSubdirectory,
	})
}

// replaceFile gives path a new inode.
func (f importFixture) replaceFile(path, letter string) {
	f.writeFiles("temporary=" + letter)
	f.rename("temporary", path)
}

// importAndRename saves p=A in the job j, and imports it again as q.
func (f importFixture) importAndRename() {
	f.writeFiles("p=A")
	f.requireImport("p --job-id=j", "A")
	f.rename("p", "q")
	f.requireImport("q --job-id=j", "A")
}

func testImportLinkedAfterRename(f importFixture) {
	f.importAndRename()
	require.NoError(f.t, os.Link(filepath.Join(f.root, "q"), filepath.Join(f.root, "backup")))
	f.requireManifestImport("A", "q x")
	f.requireImport("q --job-id=j", "A")
	f.requireRefusal("backup --job-id=j", `backup.*ambiguous`, "A")
	f.requireManifestImport("AA", "backup y", "q x")
}

func testImportMovedToSubdirectory(f importFixture) {
	f.writeFiles("night/p=A")
	f.requireImport("night --job-id=j", "A")
	f.writeFiles("night/copy/p=A", "night/done/new=B")
	f.rename("night/p", "night/done/p")
	f.requireRefusal("night --job-id=j", `copy/p.*ambiguous`, "A")
	f.remove("night/copy")
	for range 2 {
		f.requireImport("night --job-id=j", "AB")
	}
}

func testImportRenamedAndReplacedFile(f importFixture) {
	f.importAndRename()
	f.replaceFile("q", "A")
	f.requireStates("0", "status.csv", "q")
	f.requireImport("q --job-id=j", "A")
	require.Equal(f.t, 1, runJSON[jobOutput](f.shell, "import-status", "--job-id=j", "--prefix", f.group).SavedCount)
}

func testImportReplacedAndRenamedFile(f importFixture) {
	f.writeFiles("p=A", "unread=B")
	f.requireManifestImport("AB", "p", "unread=B")
	f.replaceFile("p", "A")
	f.replaceFile("unread", "B")
	f.requireManifestImport("AB", "p", "unread=B")
	f.rename("p", "q")
	f.rename("unread", "r")
	f.requireStates("0 1", "status.csv", "q", "r=B")
	f.requireManifestImport("AB", "q", "r=B")
}

func testImportLocationOfRestoredGroup(f importFixture) {
	directory, restored := filepath.Join(f.t.TempDir(), "backup"), f
	f.importAndRename()
	f.run("backup", directory, f.group)
	restored.group += ".restored"
	f.run("restore", directory, f.group, "--as", restored.group)
	f.replaceFile("q", "A")
	f.requireImport("q --job-id=j", "A")
	f.run("backup", directory, f.group)
	f.requireFailure(`lacks the backup's import location`, "restore", directory, f.group, "--as", restored.group)
	restored.requireImport("q --job-id=j", "A")
}

func testImportBlockedLocation(f importFixture) {
	f.writeFiles("m0/p=A", "m1/p=B", "m2/p=C")
	f.requireImport("m0 m1 --job-id=j", "AB")
	f.replaceFile("m0/p", "A")
	remaining := filepath.Join(f.t.TempDir(), "remaining.csv")
	output, _, err := f.tryRun(f.buildArgs("absent m0 m1 m2 --job-id=j --keep-going --remaining=" + remaining)...)
	require.Error(f.t, err)
	require.NotContains(f.t, output, "m0/p")
	f.writeFiles("absent=D")
	f.run("import", "--manifest", remaining)
	f.rename("m0/p", "q")
	f.requireImport("q --job-id=j", "ABDC")
}

func testImportAtVacatedPath(f importFixture) {
	f.importAndRename()
	f.rename("q", "r")
	f.writeFiles("q=A")
	for range 2 {
		f.requireImport("q r --job-id=j", "AA")
	}
	f.requireStates("1 0", "status.csv", "q", "r")
	f.rename("r", "p")
	f.writeFiles("r=A")
	f.requireImport("r --job-id=j", "AAA")
}

func testImportAtPathVacatedByID(f importFixture) {
	f.importAndRename()
	f.requireManifestImport("A", "q x")
	f.replaceFile("q", "A")
	f.writeFiles("r=A")
	f.requireManifestImport("AA", "r x", "q")
}

func testImportFormerInode(f importFixture) {
	f.importAndRename()
	f.rename("q", "r")
	f.writeFiles("q=A")
	f.requireImport("q --job-id=j", "A")
	f.requireRefusal("r --job-id=j", `ambiguous`, "A")
}

func testImportKeepsAmbiguousLocation(f importFixture) {
	f.importAndRename()
	f.replaceFile("q", "A")
	f.writeFiles("p=A")
	f.requireStates("0 unknown", "status.csv", "p", "q")
	for range 2 {
		f.requireImport("p q --job-id=j --skip-ambiguous", "A")
	}
}

// Without a job ID, bytes that return after others are a new version.
func testImportLocationWithLaterBytes(f importFixture) {
	f.writeFiles("p=A")
	f.requireImport("p", "A")
	f.rename("p", "q")
	f.requireImport("q", "A")
	f.writeFiles("q=B")
	f.requireImport("q", "AB")
	f.writeFiles("q=A")
	f.requireImport("q", "ABA")
}

func testImportLocationOfSharedName(f importFixture) {
	f.importAndRename()
	f.writeFiles("other/q=B")
	f.requireImport("other --job-id=j", "AB")
	f.replaceFile("q", "A")
	f.requireImport("q --job-id=j --correct="+f.root+"/q", "AB")
	f.writeFiles("other/q=A")
	f.requireImport("other --job-id=j --correct="+f.root+"/other/q", "ABA")
	f.replaceFile("q", "A")
	f.requireManifestImport("ABA", "q x")
	f.requireStates("0", "status.csv", "q x")
}

func testImportLocationBesideEqualSibling(f importFixture) {
	f.writeFiles("m0/p=A", "m1/p=A")
	f.requireImport("m0 m1 --job-id=j", "AA")
	f.rename("m1", "m2")
	f.requireImport("m2 --job-id=j", "AA")
	for _, row := range []string{"m2/p", "m2/p x"} {
		f.replaceFile("m2/p", "A")
		f.requireManifestImport("AA", row)
		f.requireStates("1", "status.csv", row)
	}
}

func testImportLocationAtPathOfLaterFile(f importFixture) {
	f.writeFiles("p=A", "q=B")
	f.requireImport("p q", "AB")
	f.rename("p", "q")
	f.requireImport("q", "AB")
	f.rename("q", "aside")
	f.writeFiles("q=C")
	f.requireImport("q", "ABC")
	f.rename("aside", "q")
	f.requireImport("q", "ABC")
	f.replaceFile("q", "A")
	f.requireImport("q", "ABC")
}

func testImportSupersededLocation(f importFixture) {
	f.writeFiles("a/p=A", "c/p=B")
	f.requireImport("a --job-id=j", "A")
	f.rename("a", "b")
	f.requireImport("b --job-id=j", "A")
	f.rename("b", "d")
	f.writeFiles("b/p=A")
	f.requireRefusal("b d --job-id=j", `b/p.*ambiguous: the same name and bytes`, "A")
	f.remove("d")
	f.requireImport("c --job-id=j --correct="+f.root+"/c/p", "AB")
	f.requireRefusal("b --job-id=j", `has changed.*offset 1`, "AB")
}

// correctAndRevert leaves q=A at the last path of a record that p=B has superseded.
func (f importFixture) correctAndRevert() {
	f.importAndRename()
	f.rename("q", "p")
	f.writeFiles("p=B")
	f.requireImport("p --job-id=j --correct="+f.root+"/p", "AB")
	f.rename("p", "q")
	f.writeFiles("q=A")
}

func testImportRevertedBytesOfRenamedFile(f importFixture) {
	f.correctAndRevert()
	f.requireRefusal("q --job-id=j", `has changed.*offset 1`, "AB")
	f.replaceFile("q", "A")
	f.requireStates("unknown", "status.csv", "q")
	f.requireRefusal("q --job-id=j", `has changed.*offset 1`, "AB")
	for range 2 {
		f.requireImport("q --job-id=j --correct="+f.root+"/q", "ABA")
	}
}

func testImportRevertedBytesWithID(f importFixture) {
	f.correctAndRevert()
	f.requireFailure(`ambiguous`, append([]string{"import"}, f.writeManifest("manifest.csv", "q x")...)...)
}

func testImportRevertedBytesOfSharedName(f importFixture) {
	f.writeFiles("in/a/p=A", "in/b/p=C")
	f.requireImport("in/a/p in/b/p --job-id=j", "AC")
	f.rename("in", "done")
	f.requireImport("done/a/p done/b/p --job-id=j", "AC")
	f.rename("done", "in")
	f.replaceFile("in/a/p", "B")
	f.requireImport("in/a/p in/b/p --job-id=j --correct="+f.root+"/in/a/p", "ACB")
	f.rename("in", "done")
	f.replaceFile("done/a/p", "A")
	f.requireRefusal("done/a/p done/b/p --job-id=j", `has changed.*offset 2`, "ACB")
	for range 2 {
		f.requireImport("done/a/p done/b/p --job-id=j --correct="+f.root+"/done/a/p", "ACBA")
	}
}

func testImportMovedOriginalAfterCopy(f importFixture) {
	f.writeFiles("night/p=A")
	f.requireImport("night --job-id=j", "A")
	f.rename("night", "done")
	f.writeFiles("night/p=A")
	f.requireImport("night --job-id=j", "A")
	f.requireRefusal("done --job-id=j", `ambiguous`, "A")
	f.remove("night")
	f.requireImport("done --job-id=j", "A")
}

func testImportLocationNewerThanBackup(f importFixture) {
	directory := filepath.Join(f.t.TempDir(), "backup")
	f.importAndRename()
	f.run("backup", directory, f.group)
	f.replaceFile("q", "A")
	f.requireImport("q --job-id=j", "A")
	f.run("restore", directory, f.group)
}

func testImportAtReplacedLocation(f importFixture) {
	f.importAndRename()
	f.replaceFile("q", "A")
	f.requireImport("q --job-id=j", "A")
	f.writeFiles("p=A")
	f.requireImport("p --job-id=j", "A")
	f.remove("p")
	f.requireRefusal("q --job-id=j", `ambiguous`, "A")
	f.requireImport("q --job-id=j --skip-ambiguous", "A")
	f.requireStates("unknown", "status.csv", "q")
	f.rename("q", "r")
	f.requireStates("unknown", "status.csv", "r")
	f.requireRefusal("r --job-id=j", `ambiguous`, "A")
}

func testImportRenamedWithID(f importFixture) {
	f.writeFiles("p=A", "unread=B")
	f.requireManifestImport("AB", "p x", "unread=B y")
	f.rename("p", "q")
	f.rename("unread", "r")
	f.requireManifestImport("AB", "q x", "r=B y")
	f.replaceFile("q", "A")
	f.replaceFile("r", "B")
	f.requireManifestImport("AB", "q", "r=B")
}

// Both records have the last path q. The later location decides, not the later record.
func testImportStatusOrdersLocations(f importFixture) {
	f.writeFiles("a=A", "b=B")
	f.requireImport("a b --job-id=j", "AB")
	for _, name := range []string{"b", "a"} {
		f.rename(name, "q")
		f.requireImport("q --job-id=j", "AB")
	}
	f.replaceFile("q", "A")
	f.requireStates("0", "status.csv", "q")
}

func testImportUnreadInode(f importFixture) {
	f.writeFiles("p=A", "q=B")
	f.requireManifestImport("AB", "p=A", "q")
	f.replaceFile("q", "B")
	f.requireManifestImport("AB", "q")
	f.rename("q", "p")
	f.requireManifestImport("AB", "p=A")
	f.rename("p", "r")
	f.requireManifestImport("AB", "r")
}

func testImportAtSourceOfID(f importFixture) {
	f.writeFiles("p=A")
	f.requireManifestImport("A", "p x")
	f.rename("p", "q")
	f.requireManifestImport("A", "q x")
	f.writeFiles("p=A")
	f.requireStates("0 unknown", "status.csv", "p", "q x")
	remaining := filepath.Join(f.t.TempDir(), "remaining.csv")
	f.requireFailure(`ambiguous`, append([]string{"import", "--remaining", remaining}, f.writeManifest("manifest.csv", "q x", "p")...)...)
	f.requireFailure(`ambiguous`, "import", "--manifest", remaining)
	f.requireManifestImport("AA", "q x", "p y")
}

func testImportAtFormerPath(f importFixture) {
	f.importAndRename()
	f.rename("q", "r")
	f.requireImport("r --job-id=j", "A")
	f.writeFiles("q=A")
	f.requireImport("q --job-id=j", "AA")
}

func testImportWithInodeOfOtherFile(f importFixture) {
	f.importAndRename()
	f.writeFiles("other=B")
	f.requireImport("other --job-id=j", "AB")
	f.writeFiles("other=A")
	f.rename("other", "q")
	f.requireImport("q --job-id=j", "AB")
}

func testImportIDAtSourceOfEqualFile(f importFixture) {
	importWithoutJob := func(row string) int {
		return *runJSON[fileOutput](f.shell, append([]string{"import"}, f.writeManifest("manifest.csv", row)[1:]...)...).Offset
	}
	f.writeFiles("p=A", "q=A")
	require.Equal(f.t, []int{0, 1}, []int{importWithoutJob("p"), importWithoutJob("q x")})
	f.rename("p", "r")
	f.rename("q", "p")
	require.Equal(f.t, 1, importWithoutJob("p x"))
	f.remove("p")
	require.Equal(f.t, 0, importWithoutJob("r y"))
}

func testImportSkipsNoRecordOfOtherID(f importFixture) {
	f.writeFiles("a/p=A", "b/p=A")
	f.requireImport("a --job-id=j", "A")
	f.writeFiles("a/p=B")
	f.requireImport("a --job-id=j --correct="+f.root+"/a/p", "AB")
	f.requireFailure(`import that file first`, append([]string{"import", "--skip-ambiguous"}, f.writeManifest("manifest.csv", "a/p x", "b/p y")...)...)
	f.requireManifestImport("AB", "a/p x")
	f.requireManifestImport("ABA", "a/p x", "b/p y")
}

// correctSourceOfID moves p=A, which has the added ID x, to q, and saves p=B as a correction.
func (f importFixture) correctSourceOfID() {
	f.writeFiles("p=A")
	f.requireManifestImport("A", "p")
	f.requireManifestImport("A", "p x")
	f.rename("p", "q")
	f.writeFiles("p=B")
	f.requireImport("p --job-id=j --correct="+f.root+"/p", "AB")
}

func testImportCorrectionAtSourceOfID(f importFixture) {
	f.correctSourceOfID()
	f.requireManifestRefusal(`"y" is ambiguous.*offset 1`, "AB", "q x", "p y")
	f.run(append([]string{"import", "--skip-ambiguous"}, f.writeManifest("manifest.csv", "q x", "p y")...)...)
	f.requireStates("unknown", "status.csv", "p y")
	// Once the correction was listed with x, y is a changed ID.
	f.requireManifestImport("AB", "p x")
	f.requireManifestImport("ABB", "p y")
}

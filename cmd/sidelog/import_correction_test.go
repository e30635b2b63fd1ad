package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

// TestImportCorrectionOrigin checks which records a correction supersedes.
func TestImportCorrectionOrigin(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	runImportTests(t, sh, map[string]func(importFixture){
		"Rotated":           testImportCorrectionAfterRotation,
		"RotatedAndAbsent":  testImportCorrectionWithoutRotatedFile,
		"RotatedTwice":      testImportCorrectionAfterTwoRotations,
		"ListedAfterMove":   testImportCorrectionListedAfterMove,
		"RotatedWithID":     testImportCorrectionBesideRotatedID,
		"BothVersions":      testImportCorrectionBesideOtherVersion,
		"EditedVersion":     testImportCorrectionBesideEditedVersion,
		"TwoCorrections":    testImportTwoCorrectionsOfOneOrigin,
		"FormerInode":       testImportCorrectionWithFormerInode,
		"FormerInodeShared": testImportCorrectionWithFormerInodeOfSharedName,
		"ReassignedID":      testImportCorrectionWithReassignedID,
		"StatusOfMovedID":   testImportStatusOfMovedID,
		"AfterRollback":     testImportCorrectionAfterRollback,
		"UnlistedLatest":    testImportCorrectionWithoutLatestVersion,
		"RemainingBlocked":  testImportCorrectionOfBlockedDuplicate,
		"RemainingAbsent":   testImportCorrectionOfAbsentDuplicate,
		"EditedCopy":        testImportEditedCopyWithSiblingBytes,
	})
}

func testImportCorrectionAfterRotation(f importFixture) {
	f.importAndRename()
	f.replaceFile("q", "A")
	f.writeFiles("p=B")
	f.requireImport("p --job-id=j --correct="+f.root+"/p", "AB")
	f.requireRefusal("q p --job-id=j", `ambiguous`, "AB")
	f.requireImport("q p --job-id=j --skip-ambiguous", "AB")
	f.remove("p")
	f.requireImport("q --job-id=j", "AB")
}

func testImportCorrectionWithoutRotatedFile(f importFixture) {
	f.importAndRename()
	f.remove("q")
	f.writeFiles("p=B")
	f.requireImport("p --job-id=j --correct="+f.root+"/p", "AB")
	f.writeFiles("q=A")
	for _, name := range []string{"q", "p", "q"} {
		f.requireImport(name+" --job-id=j --correct="+f.root+"/"+name, "ABA")
	}
}

func testImportCorrectionBesideRotatedID(f importFixture) {
	f.writeFiles("p=A")
	f.requireManifestImport("A", "p")
	f.requireManifestImport("A", "p x")
	f.rename("p", "q")
	f.writeFiles("p=B")
	f.run(append([]string{"import", "--correct", f.root + "/p"}, f.writeManifest("manifest.csv", "q x", "p")...)...)
	f.requireManifestImport("AB", "q x", "p y")
}

// correctFromOtherDirectory saves v1/p=A, and v2/p=B as its correction.
func (f importFixture) correctFromOtherDirectory() {
	f.writeFiles("v1/p=A", "v2/p=B")
	f.requireImport("v1 --job-id=j", "A")
	f.requireImport("v2 --job-id=j --correct="+f.root+"/v2/p", "AB")
}

func testImportCorrectionBesideOtherVersion(f importFixture) {
	f.correctFromOtherDirectory()
	f.requireImport("v1 v2 --job-id=j --correct="+f.root+"/v1/p", "ABA")
	f.requireImport("v1 v2 --job-id=j", "ABA")
}

func testImportTwoCorrectionsOfOneOrigin(f importFixture) {
	f.correctFromOtherDirectory()
	f.writeFiles("v1/p=C", "v2/p=D")
	for range 2 {
		f.requireImport("v1 v2 --job-id=j --correct="+f.root+"/v1/p --correct="+f.root+"/v2/p", "ABCD")
	}
}

func testImportCorrectionWithFormerInode(f importFixture) {
	f.writeFiles("p=A")
	f.requireImport("p --job-id=j", "A")
	f.rename("p", "q")
	f.writeFiles("p=B")
	f.requireImport("p --job-id=j --correct="+f.root+"/p", "AB")
	f.remove("p")
	f.requireImport("q --job-id=j", "AB")
	for range 2 {
		f.requireImport("q --job-id=j --correct="+f.root+"/q", "ABA")
	}
	f.requireStates("2", "status.csv", "q")
	f.rename("q", "r")
	f.requireImport("r --job-id=j --correct="+f.root+"/r", "ABA")
}

func testImportCorrectionWithFormerInodeOfSharedName(f importFixture) {
	f.writeFiles("a/p=A", "b/p=C")
	f.requireImport("a b --job-id=j", "AC")
	f.rename("a", "old")
	f.writeFiles("a/p=B")
	f.requireImport("a b --job-id=j --correct="+f.root+"/a/p", "ACB")
	f.remove("a")
	for range 2 {
		f.requireImport("old b --job-id=j --correct="+f.root+"/old/p", "ACBA")
	}
}

func testImportCorrectionWithReassignedID(f importFixture) {
	f.writeFiles("p=A", "q=B")
	f.requireManifestImport("A", "p x")
	args := append([]string{"import", "--correct", f.root + "/q"}, f.writeManifest("manifest.csv", "p", "q x")...)
	f.run(args...)
	_, _, violation := f.tryRun(args...)
	f.requireLog("AB")
	knownbug.ExpectFailure(f.t, "A correction that takes the `id` of another listed file puts that file in conflict in a rerun", violation)
}

func testImportStatusOfMovedID(f importFixture) {
	f.correctSourceOfID()
	f.requireManifestImport("AB", "q x")
	var violation error
	args := append([]string{"import-status", "--list"}, f.writeManifest("status.csv", "q x")...)
	if state := runJSONLines[fileOutput](f.shell, args...)[0].State; state != "saved" {
		violation = fmt.Errorf("the state of q is %q, expected saved", state)
	}
	knownbug.ExpectFailure(f.t, "`import-status` reports a conflict for a moved file with an added `id` after a correction at its former path", violation)
}

func testImportCorrectionAfterTwoRotations(f importFixture) {
	f.rotateTwice()
	f.requireImport("q r --job-id=j", "AB")
	f.requireImport("q r --job-id=j --correct="+f.root+"/q --correct="+f.root+"/r", "AB")
}

func testImportCorrectionBesideEditedVersion(f importFixture) {
	f.correctFromOtherDirectory()
	f.rename("v1", "old")
	f.writeFiles("v2/p=C")
	for range 2 {
		f.requireImport("old v2 --job-id=j --correct="+f.root+"/old/p --correct="+f.root+"/v2/p", "ABC")
	}
}

func testImportCorrectionListedAfterMove(f importFixture) {
	f.writeFiles("a/p=A")
	f.requireImport("a --job-id=j", "A")
	f.rename("a", "old")
	f.requireImport("old --job-id=j", "A")
	f.writeFiles("a/p=B")
	f.requireImport("a --job-id=j --correct="+f.root+"/a/p", "AB")
	f.rename("a/p", "q")
	f.requireImport("old q --job-id=j --correct="+f.root+"/old/p", "AB")
	f.remove("q")
	f.writeFiles("sibling/p=C")
	f.requireRefusal("old sibling --job-id=j --correct="+f.root+"/old/p", `sibling/p.*may have changed`, "AB")
	for range 2 {
		f.requireImport("old --job-id=j --correct="+f.root+"/old/p", "ABA")
	}
}

// requireKnownLog ends the test of the known issue title, which leaves knownLetters in the log instead of expectedLetters.
func (f importFixture) requireKnownLog(title, expectedLetters, knownLetters string) {
	f.t.Helper()
	var violation error
	if letters := f.readLetters(); letters != expectedLetters {
		require.Equal(f.t, knownLetters, letters)
		violation = fmt.Errorf("the log is %s, expected %s", letters, expectedLetters)
	}
	knownbug.ExpectFailure(f.t, title, violation)
}

func testImportCorrectionAfterRollback(f importFixture) {
	f.writeFiles("a/p=A")
	f.requireImport("a --job-id=j", "A")
	f.rename("a", "old")
	f.requireImport("old --job-id=j", "A")
	f.writeFiles("a/p=B")
	f.requireImport("a --job-id=j --correct="+f.root+"/a/p", "AB")
	f.remove("a")
	f.requireImport("old --job-id=j --correct="+f.root+"/old/p", "ABA")
	f.writeFiles("a/p=B")
	f.run(f.buildArgs("a --job-id=j --correct=" + f.root + "/a/p")...)
	f.requireKnownLog("After a rollback from a moved file, the superseded correction is a duplicate", "ABAB", "ABA")
}

func testImportCorrectionWithoutLatestVersion(f importFixture) {
	f.writeFiles("a/p=A")
	f.requireImport("a --job-id=j", "A")
	f.rename("a", "old")
	f.requireImport("old --job-id=j", "A")
	for _, expectedLetters := range []string{"AB", "ABC"} {
		letter := expectedLetters[len(expectedLetters)-1:]
		f.writeFiles("a/p=" + letter)
		f.requireImport("a/p --job-id=j --correct="+f.root+"/a/p", expectedLetters)
		f.rename("a/p", letter)
		f.requireImport(letter+" --job-id=j", expectedLetters)
	}
	f.run(f.buildArgs("old/p B --job-id=j --correct=" + f.root + "/old/p --correct=" + f.root + "/B")...)
	f.requireKnownLog("`--correct` can save a moved file again beside its successor", "ABC", "ABCA")
}

// rotateTwice leaves the saved file A at q, and its correction B at r.
func (f importFixture) rotateTwice() {
	f.writeFiles("p=A")
	f.requireImport("p --job-id=j", "A")
	f.rename("p", "q")
	f.writeFiles("p=B")
	f.requireImport("p --job-id=j --correct="+f.root+"/p", "AB")
	f.rename("p", "r")
}

// writeRemainingCorrections imports paths, of which one is absent, with --correct for q and r. It returns the path of the remaining manifest.
func (f importFixture) writeRemainingCorrections(paths string) string {
	remaining := filepath.Join(f.t.TempDir(), "remaining.csv")
	f.requireRefusal(paths+" --job-id=j --keep-going --correct="+f.root+"/q --correct="+f.root+"/r --remaining="+remaining, `no such file`, "AB")
	return remaining
}

func testImportCorrectionOfBlockedDuplicate(f importFixture) {
	f.rotateTwice()
	remaining := f.writeRemainingCorrections("r late q")
	f.writeFiles("late=C")
	for range 2 {
		f.run("import", "--manifest", remaining)
		f.requireLog("ABC")
	}
}

func testImportCorrectionOfAbsentDuplicate(f importFixture) {
	f.rotateTwice()
	f.rename("q", "absent")
	remaining := f.writeRemainingCorrections("r q")
	f.rename("absent", "q")
	f.run("import", "--manifest", remaining)
	f.requireLog("AB")
}

func testImportEditedCopyWithSiblingBytes(f importFixture) {
	f.writeFiles("night/m0/p=A", "night/m1/p=B", "copy/m0/p=B", "copy/m1/p=B")
	f.requireImport("night/m0 night/m1 --job-id=j", "AB")
	if _, _, err := f.tryRun(f.buildArgs("copy/m0 copy/m1 --job-id=j --skip-ambiguous")...); err != nil {
		f.requireLog("AB") // A refusal is the expected result.
	}
	f.requireKnownLog("`--skip-ambiguous` can accept an edited file of a copied directory", "AB", "ABB")
}

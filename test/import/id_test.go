package importtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestIDs(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	runTests(t, sh, map[string]func(fixture){
		"IDDecidesAtAnyPath":                testIDDecidesAtAnyPath,
		"CorrectionByID":                    testCorrectionByID,
		"AddedOrDroppedID":                  testAddedOrDroppedID,
		"IDAddedAfterMove":                  testIDAddedAfterMove,
		"StoresAddedID":                     testStoresAddedID,
		"AddsIDInSealedGroup":               testAddsIDInSealedGroup,
		"CorrectionWithIDOfOtherListedFile": testCorrectionWithIDOfOtherListedFile,
		"OtherFileAtFormerPathOfID":         testOtherFileAtFormerPathOfID,
		"ResumesByDigest":                   testResumesByDigest,
		"WrongDigest":                       testWrongDigest,
	})
}

func testIDDecidesAtAnyPath(f fixture) {
	f.writeFiles("m0/part=A", "m1/part=B", "m2/part=A", "copy/other=B")
	for index, row := range []string{"m0/part part", "m1/part one", "m2/part two"} {
		f.requireManifestImport("ABA"[:index+1], row)
	}
	f.requireManifestImport("ABA", "copy/other one")
	f.requireManifestRefusal(`"one" has changed`, "ABA", "m0/part one")
	f.requireManifestRefusal(`"x" is listed more than once|ID "x"`, "ABA", "m0/part x", "m1/part x")
	// Another host has an equal file at the same path.
	f.requireManifestImport("ABAA", "m0/part three")
	require.Regexp(f.T, `(?m)^3\t.*\tthree\tj$`, f.Run("read", f.group, "--no-data"))
}

func testCorrectionByID(f fixture) {
	f.writeFiles("v1/p=A", "v2/q=B")
	f.requireManifestImport("A", "v1/p x")
	for index, path := range []string{"v2/q", "v1/p"} {
		f.followAdvice(sameFilesAdvice, "ABA"[:index+2], f.buildManifestArgs("import", path+" x")...)
	}
}

func testAddedOrDroppedID(f fixture) {
	f.writeFiles("m0/part=A", "m1/part=B", "m2/part=A", "copy=B")
	f.requireManifestImport("AB", "m0/part", "m1/part")
	f.requireManifestRefusal(`both match`, "AB", "m0/part x", "m0/part y")
	f.requireManifestImport("ABA", "m0/part 0", "m1/part=B 1", "m2/part 2")
	f.requireManifestImport("ABA", "m0/part", "m1/part", "m2/part")
	f.requireManifestImport("ABA", "copy 1")
}

func testIDAddedAfterMove(f fixture) {
	f.writeFiles("p=A")
	f.requireManifestImport("A", "p")
	f.rename("p", "q")
	f.requireManifestRefusal(`ambiguous.*offset 0`, "A", "q x")
	f.followAdvice(sameFilesAdvice, "A", f.buildManifestArgs("import", "q x")...)
}

func testStoresAddedID(f fixture) {
	f.writeFiles("h1/part=A", "h1/second=C", "h2/other=A", "h2/part=B")
	f.requireManifestImport("AC", "h1/part", "h1/second")
	// Neither a dry run nor a list with a mistake stores an ID.
	f.Run(append([]string{"import", "--dry-run"}, f.writeManifest("manifest.csv", "h1/part planned")...)...)
	f.requireManifestRefusal(`"repeated"`, "AC", "h1/part repeated", "h2/other repeated")
	f.requireManifestImport("AC", "h1/part x")
	f.requireManifestImport("AC", "h2/other x")
	f.requireStates("0 1", "status.csv", "h2/other x", "h1/second")
	f.requireStates("0 1", "status.csv", "h1/part", "h1/second")
	require.Equal(f.T, 2, clitest.RunJSONLines[jobOutput](f.Shell, "import-status", "--job-id=j", "--prefix", f.group)[0].SavedCount)
	for _, row := range []string{"h2/part x", "h1/second x"} {
		f.requireManifestRefusal(`"x" has changed`, "AC", row)
		f.requireStates("conflict", "status.csv", row)
	}
	for index, row := range []string{"h1/part y", "h1/part part"} {
		f.requireStates("missing", "status.csv", row)
		f.requireManifestImport("ACAA"[:index+3], row)
	}
	f.Run(append([]string{"import", "--correct", f.Directory + "/h2/part"}, f.writeManifest("manifest.csv", "h2/part x")...)...)
	f.requireStates("4", "status.csv", "h2/part x")
	f.requireManifestRefusal(`"x" has changed`, "ACAAB", "h1/part x")
}

func testAddsIDInSealedGroup(f fixture) {
	f.writeFiles("p=A", "deleted=B", "a=A", "b=B")
	f.requireManifestImport("AB", "p", "deleted=B")
	f.remove("deleted")
	f.Run("group", "seal", f.group)
	f.requireManifestImport("AB", "p x", "deleted=B y")
	f.requireManifestImport("AB", "a x", "b y")
}

func testCorrectionWithIDOfOtherListedFile(f fixture) {
	f.writeFiles("p=A", "q=B")
	f.requireManifestImport("A", "p x")
	f.RequireFailure(`both match`, f.buildManifestArgs("import --correct=q", "p", "q x")...)
	for range 2 {
		f.Run(f.buildManifestArgs("import --correct=q", "q x")...)
		f.requireLog("AB")
	}
}

func testOtherFileAtFormerPathOfID(f fixture) {
	f.writeFiles("p=A")
	f.requireManifestImport("A", "p")
	f.requireManifestImport("A", "p x")
	f.rename("p", "q")
	f.writeFiles("p=B")
	f.Run(f.buildManifestArgs("import --correct=p", "q x", "p")...)
	f.requireManifestImport("AB", "q x", "p y")
	f.requireStates("0", "status.csv", "q x")
}

func testResumesByDigest(f fixture) {
	f.writeFiles("plain=A", "mon/p=B", "tue/p=B", "wed/p=C", "thu/p=B", "q=D")
	f.requireManifestImport("ABB", "plain", "mon/p=B", "tue/p=B")
	f.remove("mon")
	f.remove("tue/p")
	rows := []string{"plain=A", "mon/p=B", "tue/p=B", "wed/p=C", "thu/p=B", "q=D"}
	// thu/p may be one of the deleted files, which the list still names.
	f.requireManifestRefusal(`thu/p.*ambiguous`, "ABB", rows...)
	f.followAdvice(otherFilesAdvice, "ABBCBD", f.buildManifestArgs("import", rows...)...)
	f.requireManifestImport("ABBCBD", rows...)
	f.requireManifestRefusal(`q.*has the SHA-256`, "ABBCBD", "q=X")

	// A file that was saved without a SHA-256 is read again, as is one that is listed without.
	f.writeFiles("plain=X")
	f.requireManifestRefusal(`plain.*has changed`, "ABBCBD", "plain=X")
	f.remove("plain")
	f.requireManifestRefusal(`plain.*no such file`, "ABBCBD", rows...)
	f.requireManifestRefusal(`mon/p.*no such file`, "ABBCBD", "mon/p")
}

func testWrongDigest(f fixture) {
	f.writeFiles("a=A", "b=B")
	f.requireManifestRefusal(`(?s)nothing was sent.*manifest.csv:3: .*size of`, "", "a=A", "b=BB")
	f.requireManifestRefusal(`manifest.csv:2: .*has the SHA-256`, "", "a=X", "b=B")
	f.requireManifestRefusal(`has the SHA-256`, "", "a", "a=X")
	f.requireManifestRefusal(`listed again with another`, "", "a=A", "a=X")
	f.requireManifestImport("AB", "a=A", "b=B")
	// This file takes its digest from the record that has its name and its listed SHA-256.
	f.writeFiles("other/a=X")
	f.requireManifestRefusal(`other/a.*(digest|SHA-256)`, "AB", "a=A", "other/a=A")
}

package importtest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestOverrides(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	runTests(t, sh, map[string]func(fixture){
		"Correction":                            testCorrection,
		"CorrectionOfSharedName":                testCorrectionOfSharedName,
		"AcceptsDeletedCorrection":              testAcceptsDeletedCorrection,
		"CorrectionFromOtherDirectory":          testCorrectionFromOtherDirectory,
		"CorrectionAfterRollbackFromMovedFile":  testCorrectionAfterRollbackFromMovedFile,
		"CorrectionOfMovedUnchangedFile":        testCorrectionOfMovedUnchangedFile,
		"CorrectionOfRotatedVersions":           testCorrectionOfRotatedVersions,
		"NameThatEndsLikeAnOffset":              testNameThatEndsLikeAnOffset,
		"EachRecordStandsForOneFile":            testEachRecordStandsForOneFile,
		"LongestPathDecides":                    testLongestPathDecides,
		"ManifestColumns":                       testManifestColumns,
		"AdviceCoversAllFiles":                  testAdviceCoversAllFiles,
		"AdviceNamesTheDirectoryOfManyFiles":    testAdviceNamesTheDirectoryOfManyFiles,
		"AdviceCorrectsEachFileOfOneName":       testAdviceCorrectsEachFileOfOneName,
		"AdviceSavesRollbacksOfMovedFiles":      testAdviceSavesRollbacksOfMovedFiles,
		"AdviceSavesCorrectionOfEqualBytes":     testAdviceSavesCorrectionOfEqualBytes,
		"AdviceOmitsUncertainOffset":            testAdviceOmitsUncertainOffset,
		"AdviceCoversNoUnreadFile":              testAdviceCoversNoUnreadFile,
		"OffsetBelongsToOneGroup":               testOffsetBelongsToOneGroup,
		"AdviceKeepsEarlierOverrides":           testAdviceKeepsEarlierOverrides,
		"AdviceCoversEmptyFileOfMovedDirectory": testAdviceCoversEmptyFileOfMovedDirectory,
	})
}

func testCorrection(f fixture) {
	const job, correction = "night --job-id=j", "night --job-id=j --correct=night/2"
	f.writeFiles("night/1=A", "night/2=B", "night/3=C", "other=E")
	f.requireImport(job, "ABC")
	f.writeFiles("night/2=X", "night/4=D")
	f.requireRefusal(job+" --correct=night/1", `night/2.*has changed`, "ABC")
	f.requireRefusal(job+" --correct=other", `--correct=other names no file of this import`, "ABC")
	require.Contains(f.T, f.followAdvice(sameFilesAdvice, "ABCXD", f.buildArgs(job)...), " night --job-id=j --correct=night/2")
	f.requireImport(job, "ABCXD")
	require.Regexp(f.T, `(?m)^3\t.*\t2\tj$`, f.Run("read", f.group, "--no-data"))

	f.writeFiles("night/2=B")
	f.requireRefusal(job, `has changed.*offset 3`, "ABCXD")
	for range 2 {
		f.requireImport(correction, "ABCXDB")
	}
}

func testCorrectionOfSharedName(f fixture) {
	f.writeFiles("mon/p=A", "tue/p=B", "wed/p=C", "thu/p=D")
	f.requireImport("mon tue --job-id=j", "AB")
	f.writeFiles("mon/p=B")
	for range 2 {
		f.requireImport("mon tue wed --job-id=j --correct=mon/p", "ABBC")
	}
	f.requireImport("mon tue wed thu --job-id=j", "ABBCD")
}

func testAcceptsDeletedCorrection(f fixture) {
	buildCorrection := func(rows ...string) []string {
		return append([]string{"import", "--correct", f.Directory + "/m0/p"}, f.writeManifest("manifest.csv", rows...)...)
	}
	f.writeFiles("m0/p=A", "m1/p=B", "m2/p=D")
	f.requireManifestImport("AB", "m0/p=A", "m1/p=B")
	f.writeFiles("m0/p=C")
	f.RequireFailure(`has the SHA-256`, buildCorrection("m0/p=A", "m1/p=B")...)
	f.Run(buildCorrection("m0/p=C", "m1/p=B")...)
	f.remove("m0/p")
	f.Run(buildCorrection("m0/p=C")...)
	f.Run(buildCorrection("m0/p=C", "m1/p=B", "m2/p=D")...)
	f.RequireFailure(`no such file`, buildCorrection("m0/p=A")...)
	f.requireLog("ABCD")
}

func testCorrectionFromOtherDirectory(f fixture) {
	f.writeFiles("v1/p=A", "v2/p=B")
	f.requireImport("v1 --job-id=j", "A")
	f.requireRefusal("v2 --job-id=j --correct=v2/p", `ambiguous.*offset 0`, "A")
	f.requireRefusal("v2 --job-id=j --correct=v2/p@7", `cannot correct offset 7`, "A")
	f.requireRefusal("v2 --job-id=j --correct=v2@0", `--correct=v2@0 names a directory`, "A")
	require.Contains(f.T, f.followAdvice(sameFilesAdvice, "AB", f.buildArgs("v2 --job-id=j --correct=v2/p")...), "--job-id=j --correct=v2/p@0")
	f.requireImport("v2 --job-id=j", "AB")
	f.requireRefusal("v1 --job-id=j", `has changed.*offset 1`, "AB")
	f.requireRefusal("v1 v2 --job-id=j --correct=v1/p", `both match`, "AB")
	f.requireImport("v1 --job-id=j --correct=v1/p", "ABA")
}

func testCorrectionAfterRollbackFromMovedFile(f fixture) {
	f.writeFiles("a/p=A")
	f.requireImport("a --job-id=j", "A")
	f.rename("a", "old")
	f.writeFiles("a/p=B")
	f.requireImport("a --job-id=j --correct=a/p", "AB")
	f.requireRefusal("old --job-id=j --correct=old/p --assume-saved=old/p", `ambiguous.*offset 1`, "AB")
	require.Contains(f.T, f.followAdvice(sameFilesAdvice, "ABA", f.buildArgs("old --job-id=j --correct=old/p")...), "--job-id=j --correct=old/p@1")
	for range 2 {
		f.requireImport("a --job-id=j --correct=a/p", "ABAB")
	}
}

func testAdviceSavesRollbacksOfMovedFiles(f fixture) {
	f.writeFiles("a/p=A", "a/q=B", "a/r=A")
	f.requireImport("a --job-id=j", "ABA")
	f.writeFiles("a/p=C", "a/q=D")
	f.requireImport("a --job-id=j --correct=a", "ABACD")
	f.writeFiles("b/p=A", "b/r=A", "b/renamed=B")
	require.Contains(f.T, f.followAdvice(sameFilesAdvice, "ABACDAB", f.buildArgs("b --job-id=j")...), "--correct=b/p@3 --assume-saved=b/r --correct=b/renamed@4")
}

func testAdviceSavesCorrectionOfEqualBytes(f fixture) {
	f.writeFiles("p=A", "q=B")
	f.requireImport("p q --job-id=j", "AB")
	f.writeFiles("q=A")
	f.requireRefusal("q --job-id=j --correct=q --assume-saved=q", `ambiguous.*offset 0(?s:.*)are the saved ones`, "AB")
	f.followAdvice(sameFilesAdvice, "ABA", f.buildArgs("q --job-id=j --correct=q")...)
	f.requireImport("p q --job-id=j", "ABA")
}

func testCorrectionOfMovedUnchangedFile(f fixture) {
	f.writeFiles("n/s/p=A")
	f.requireImport("n/s/p --job-id=j", "A")
	f.writeFiles("n/s/p=B")
	f.requireImport("n --job-id=j --correct=n/s/p", "AB")
	f.rename("n/s/p", "n/p")
	f.requireRefusal("n/p --job-id=j --correct=n/p", `ambiguous.*offset 1`, "AB")
	f.followAdvice(sameFilesAdvice, "AB", f.buildArgs("n/p --job-id=j --correct=n/p")...)
}

func testCorrectionOfRotatedVersions(f fixture) {
	for index, letter := range []string{"A", "B", "C"} {
		f.writeFiles("p=" + letter)
		f.requireImport("p --job-id=j --correct=p", "ABC"[:index+1])
		f.rename("p", letter)
	}
	f.requireRefusal("A B --job-id=j --correct=A --correct=B", `(?s)A: .*ambiguous.*B: .*ambiguous`, "ABC")
}

func testNameThatEndsLikeAnOffset(f fixture) {
	f.writeFiles("p@0=A", "q=B")
	f.requireImport("p@0 q --job-id=j", "AB")
	f.writeFiles("p@0=C")
	f.requireImport("p@0 q --job-id=j --correct=p@0", "ABC")
}

func testEachRecordStandsForOneFile(f fixture) {
	f.writeFiles("p=A", "in/a=A", "in/p=A")
	f.requireImport("p --job-id=j", "A")
	files := f.runFailingImport(f.group, "in", "--job-id=j", "--assume-saved=in/a", "--assume-saved=in/p", "--dry-run")
	require.Equal(f.T, map[string]string{"a": "conflict key_conflict", "p": "saved "}, listCodes(files))
	require.Equal(f.T, []string{"assume=new"}, files["a"].Overrides)
	f.followAdvice(0, "AA", f.buildArgs("in --job-id=j --assume-saved=in/a --assume-saved=in/p")...)
}

func testLongestPathDecides(f fixture) {
	f.writeFiles("old/p=A", "old/q=B", "in/p=A", "in/q=B", "in2/r=C")
	f.setLink("latest", "in")
	f.requireImport("old --job-id=j", "AB")
	f.requireRefusal("in --job-id=j --assume-saved=in --assume-new=./in/", `contradict each other`, "AB")
	f.requireRefusal("in2 --job-id=j --assume-saved=in", `--assume-saved=in names no file`, "AB")
	f.requireRefusal("in --job-id=j --assume-new=", `--assume-new= names no file`, "AB")
	f.requireRefusal("in --job-id=j --assume-saved=in/p", `in/q.*ambiguous`, "AB")
	f.requireImport("in --job-id=j --assume-new=latest/q --assume-saved=latest", "ABB")
}

func testManifestColumns(f fixture) {
	f.writeFiles("old/p=A", "old/q=B", "old/r=C", "in/p=A", "in/q=B", "in/r=D")
	f.requireImport("old --job-id=j", "ABC")
	buildArgs := func(cells ...any) []string {
		text := fmt.Sprintf("Group,Path,Assume,Correction\n%[1]s,in/p,%s\n%[1]s,in/q,%[3]s\n%[1]s,in/r,%[4]s\n", append([]any{f.group}, cells...)...)
		return []string{"import", "--job-id=j", "--manifest", clitest.WriteFile(f.T, f.Directory, "list.csv", text)}
	}
	f.RequireFailure(`(?s)list.csv:2: .*assume=saved or assume=new in this row.*list.csv:4: .*correction=@2 or assume=new`, buildArgs(",", ",", ",")...)
	for range 2 {
		f.Run(buildArgs("saved,", "New,0", ",@2")...)
		f.requireLog("ABCBD")
	}
}

func testAdviceCoversAllFiles(f fixture) {
	names := []string{"it's", "a b", "$(false) `x` *", "line\nbreak\\", "é\xff", "-dash", "~", "a,b"}
	for index, name := range names {
		f.writeFiles(fmt.Sprintf("in/%s=%d", name, index))
	}
	f.writeFiles("in/edited=E", "stays=S")
	f.Run("import", f.group, "in", "stays", "--job-id=it's j")
	letters := f.readLetters()
	f.rename("in", "-moved dir")
	f.writeFiles("-moved dir/edited=F", "stays=T")
	f.followAdvice(sameFilesAdvice, letters+"FT", "import", "--job-id", "it's j", f.group, "--keep-going=false", "--", "-moved dir", "stays")
}

func testAdviceNamesTheDirectoryOfManyFiles(f fixture) {
	f.sizeBytes = min(f.sizeBytes, 10)
	for index := range 60 {
		f.writeFiles(fmt.Sprintf("in/%d/p=%[1]d", index))
	}
	f.Run(f.buildArgs("in")...)
	letters := f.readLetters()
	f.rename("in", "out")
	require.Regexp(f.T, ` out --assume-saved=\S*/out/$`, f.followAdvice(sameFilesAdvice, letters, f.buildArgs("out")...))
	f.followAdvice(otherFilesAdvice, letters+letters, f.buildArgs("out")...)
}

func testAdviceCorrectsEachFileOfOneName(f fixture) {
	f.writeFiles("a/p/part=P", "a/q/part=Q", "a/r/part=R")
	f.requireImport("a/p/part a/q/part a/r/part --job-id=j", "PQR")
	f.rename("a", "b")
	f.writeFiles("b/p/part=X", "b/q/part=Y")
	require.Contains(f.T, f.followAdvice(sameFilesAdvice, "PQRXY", f.buildArgs("b/p/part b/q/part b/r/part --job-id=j")...), "--correct=b/p/part@0 --correct=b/q/part@1")
}

func testAdviceOmitsUncertainOffset(f fixture) {
	f.writeFiles("a/part=A", "b/part=B", "c/part=C")
	f.requireImport("a/part b/part --job-id=j", "AB")
	f.requireRefusal("c/part --job-id=j", `--correct=PATH@OFFSET says of which`, "AB")
	require.Contains(f.T, f.followAdvice(0, "ABC", f.buildArgs("c/part --job-id=j")...), "--assume-new=c/part")

	f.rename("a", "moved")
	f.writeFiles("d/part=D")
	require.Contains(f.T, f.followAdvice(sameFilesAdvice, "ABCD", f.buildArgs("moved/part d/part --job-id=j")...), "--assume-saved=moved/part --assume-new=d/part")
}

// The check does not read the large file of the other group, so --assume-new for the whole directory would save it again.
func testAdviceCoversNoUnreadFile(f fixture) {
	f.sizeBytes = api.SideloadThresholdBytes
	other := f
	other.group += ".other"
	f.writeFiles("old/large=L")
	other.requireImport("old/large --job-id=j --create", "L")
	f.sizeBytes = 10
	for index := range 60 {
		f.writeFiles(fmt.Sprintf("old/in/%d=A", index), fmt.Sprintf("new/%d=B", index))
	}
	f.requireImport("old/in --job-id=j", strings.Repeat("A", 60))
	f.rename("old/large", "new/renamed")
	manifest := other.group + " new/renamed\n"
	for index := range 60 {
		manifest += fmt.Sprintf("%s new/%d\n", f.group, index)
	}
	_, stderr, err := f.TryRun("import", "--job-id=j", "--manifest", clitest.WriteFile(f.T, f.Directory, "list", manifest))
	require.Error(f.T, err)
	require.Equal(f.T, 60, strings.Count(stderr, "--assume-new="), stderr)
}

func testOffsetBelongsToOneGroup(f fixture) {
	other := f
	other.group += ".other"
	f.writeFiles("old/p=A", "old/unrelated=U", "new/p=B")
	f.requireImport("old/p --job-id=j", "A")
	other.requireImport("old/unrelated --job-id=j --create", "U")
	args := []string{"import", "--job-id=j", "--manifest", clitest.WriteFile(f.T, f.Directory, "list", fmt.Sprintf("%s new/p\n%s new/p\n", f.group, other.group))}
	f.RequireFailure(`(?s)correction=@0 or assume=new in this row.*a flag cannot tell apart`, args...)
	f.RequireFailure(`names a file of several groups`, append(args, "--correct=new/p@0")...)
	other.requireLog("U")
}

// A flag for the directory of the many new files would save the moved one again.
func testAdviceKeepsEarlierOverrides(f fixture) {
	f.sizeBytes = min(f.sizeBytes, 10)
	f.writeFiles("in/moved=M", "in/p=A")
	f.requireImport("in --job-id=j", "MA")
	f.rename("in", "out")
	f.remove("out/p")
	for index := range 60 {
		f.writeFiles(fmt.Sprintf("out/new%d=A", index))
	}
	f.followAdvice(otherFilesAdvice, "MA"+strings.Repeat("A", 60), f.buildArgs("out --job-id=j --skip-ambiguous")...)
}

func testAdviceCoversEmptyFileOfMovedDirectory(f fixture) {
	f.writeFiles("in/p=A", "in/z=")
	f.requireImport("in", "A")
	f.rename("in", "out")
	f.followAdvice(sameFilesAdvice, "A", f.buildArgs("out")...)
	require.EqualValues(f.T, 2, f.GetGroupStatus(f.group).NextOffset)
}

package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/faultfs"
)

func TestImportJob(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	runImportTests(t, sh, map[string]func(importFixture){
		"Digests":           testImportResumesByDigest,
		"WrongDigest":       testImportWrongDigest,
		"IDs":               testImportIDs,
		"AddedIDs":          testImportAddedIDs,
		"StoredID":          testImportStoresAddedID,
		"MovedFileID":       testImportStoresIDOfMovedFile,
		"EqualFileIDs":      testImportAddsIDsToEqualFiles,
		"UnlistedCopyID":    testImportFindsUnlistedCopy,
		"IDOfEqualName":     testImportKeepsKeyOfEqualFile,
		"StatusOfObject":    testImportStatusComparesObject,
		"OtherHost":         testImportEqualFileOfOtherHost,
		"KeepGoing":         testImportKeepGoing,
		"RemainingIdentity": testImportRemainingKeepsIdentity,
		"RemainingOfKill":   testImportRemainingAfterKill,
		"RemainingCopy":     testImportRemainingWithAbsentCopy,
		"RemainingLateCopy": testImportRemainingWithCopyOfRowWithoutDigest,
		"RemainingTwice":    testImportRemainingWithOneCopyInEachRun,
		"RemainingFlags":    testImportRemainingKeepsFlags,
		"RemainingAlias":    testImportRemainingWithAliasOfSavedFile,
		"RemainingUnlisted": testImportRemainingKeepsAliasAmbiguous,
		"RemainingTwoRows":  testImportRemainingOfFileWithTwoRows,
		"RemainingLateID":   testImportRemainingWithLateID,
		"RemainingCopiedID": testImportRemainingKeepsIDAmbiguous,
		"RemainingDotKey":   testImportRemainingWithParentElementsInKey,
		"StatusOfTwoRows":   testImportStatusOfFileListedTwice,
		"IDBesideSkipped":   testImportRemainingIDBesideSkippedCopy,
		"CopyBesideSibling": testImportCopyBesideEqualSibling,
		"FileWithTwoRows":   testImportResumesBesideAFileWithTwoRows,
		"StatusOfNewObject": testImportStatusOfChangedObject,
		"RemainingOfLinks":  testImportAlternatesManifestsOfHardLinks,
		"Shards":            testImportShards,
		"Status":            testImportStatus,
		"StatusOfSuffix":    testImportStatusIgnoresPathSuffix,
		"StatusOfChange":    testImportStatusOfChangedFile,
		"StatusRelists":     testImportStatusListsAgain,
		"StatusOfDigest":    testImportStatusComparesUnstoredDigest,
		"StatusOfSize":      testImportStatusComparesUnstoredSize,
		"StatusOfID":        testImportStatusOfIDEqualToName,
		"DeletedCorrection": testImportAcceptsDeletedCorrection,
		"StatusOfPrefix":    testImportStatusOfPrefix,
	})
}

// fileOutput is a line of `import --json`.
type fileOutput struct {
	Offset                                   *int
	State, Group, Path, Code, Error, Outcome string
	Blocked                                  bool
}

type jobOutput struct {
	Complete      bool
	SavedCount    int `json:"saved_count"`
	SavedBytes    int `json:"saved_bytes"`
	MissingCount  int `json:"missing_count"`
	ConflictCount int `json:"conflict_count"`
	UnknownCount  int `json:"unknown_count"`
	Error         string
}

// writeManifest returns the flags of job j with a CSV manifest. Each row is "PATH[=LETTER] [ID]", where the letter gives the size and SHA-256.
func (f importFixture) writeManifest(name string, rows ...string) []string {
	text := "group,path,size,sha256,id\n"
	for _, row := range rows {
		file, id, _ := strings.Cut(row, " ")
		path, letter, hasDigest := strings.Cut(file, "=")
		digest := ","
		if hasDigest {
			digest = fmt.Sprintf("%d,%x", f.sizeBytes*len(letter), sha256.Sum256([]byte(strings.Repeat(letter, f.sizeBytes))))
		}
		text += fmt.Sprintf("%s,%s,%s,%s\n", f.group, path, digest, id)
	}
	return []string{"--job-id=j", "--manifest", writeFile(f.t, f.root, name, text)}
}

func (f importFixture) requireManifestImport(expectedLetters string, rows ...string) {
	f.t.Helper()
	f.run(append([]string{"import"}, f.writeManifest("manifest.csv", rows...)...)...)
	f.requireLog(expectedLetters)
}

func (f importFixture) requireManifestRefusal(causePattern, expectedLetters string, rows ...string) {
	f.t.Helper()
	f.requireFailure(causePattern, append([]string{"import"}, f.writeManifest("manifest.csv", rows...)...)...)
	f.requireLog(expectedLetters)
}

func (f importFixture) remove(name string) {
	require.NoError(f.t, os.RemoveAll(filepath.Join(f.root, name)))
}

// runFailingImport returns the printed files by their base name.
func (s shell) runFailingImport(args ...string) map[string]fileOutput {
	s.t.Helper()
	stdout, stderr, err := s.tryRun(append([]string{"import", "--json"}, args...)...)
	require.EqualError(s.t, err, "exit status 1", stderr)
	files := map[string]fileOutput{}
	for line := range strings.Lines(stdout) {
		var file fileOutput
		require.NoError(s.t, json.Unmarshal([]byte(line), &file), line)
		require.NotContains(s.t, files, filepath.Base(file.Path))
		require.Equal(s.t, file.State != "saved" && file.State != "duplicate", file.Offset == nil, line)
		files[filepath.Base(file.Path)] = file
	}
	return files
}

func listCodes(files map[string]fileOutput) map[string]string {
	codes := map[string]string{}
	for name, file := range files {
		if codes[name] = file.State + " " + file.Code; file.Blocked {
			codes[name] = "blocked"
		}
	}
	return codes
}

func testImportResumesByDigest(f importFixture) {
	f.writeFiles("plain=A", "mon/p=B", "tue/p=B", "wed/p=C", "thu/p=B", "q=D")
	f.requireManifestImport("ABB", "plain", "mon/p=B", "tue/p=B")
	f.remove("mon")
	f.remove("tue/p")
	rows := []string{"plain=A", "mon/p=B", "tue/p=B", "wed/p=C", "thu/p=B", "q=D"}
	f.requireManifestImport("ABBCBD", rows...)
	f.requireManifestRefusal(`q.*has the SHA-256`, "ABBCBD", "q=X")

	// A file that was saved without a SHA-256 is read again, as is one that is listed without.
	f.writeFiles("plain=X")
	f.requireManifestRefusal(`plain.*has changed`, "ABBCBD", "plain=X")
	f.remove("plain")
	f.requireManifestRefusal(`plain.*no such file`, "ABBCBD", rows...)
	f.requireManifestRefusal(`mon/p.*no such file`, "ABBCBD", "mon/p")
}

func testImportAcceptsDeletedCorrection(f importFixture) {
	buildCorrection := func(rows ...string) []string {
		return append([]string{"import", "--correct", f.root + "/m0/p"}, f.writeManifest("manifest.csv", rows...)...)
	}
	f.writeFiles("m0/p=A", "m1/p=B", "m2/p=D")
	f.requireManifestImport("AB", "m0/p=A", "m1/p=B")
	f.writeFiles("m0/p=C")
	f.requireFailure(`has the SHA-256`, buildCorrection("m0/p=A", "m1/p=B")...)
	f.run(buildCorrection("m0/p=C", "m1/p=B")...)
	f.remove("m0/p")
	f.run(buildCorrection("m0/p=C")...)
	f.run(buildCorrection("m0/p=C", "m1/p=B", "m2/p=D")...)
	f.requireFailure(`no such file`, buildCorrection("m0/p=A")...)
	f.requireLog("ABCD")
}

func testImportWrongDigest(f importFixture) {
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

func testImportIDs(f importFixture) {
	f.writeFiles("m0/part=A", "m1/part=B", "m2/part=A", "copy/other=B")
	for index, row := range []string{"m0/part part", "m1/part one", "m2/part two"} {
		f.requireManifestImport("ABA"[:index+1], row)
	}
	f.requireManifestImport("ABA", "copy/other one")
	f.requireManifestRefusal(`"one" has changed`, "ABA", "m0/part one")
	f.requireManifestRefusal(`ID "x" is also that of`, "ABA", "m0/part x", "m1/part x")
	// Another host has an equal file at the same path.
	f.requireManifestImport("ABAA", "m0/part three")
	require.Regexp(f.t, `(?m)^3\t.*\tthree\tj$`, f.run("read", f.group, "--no-data"))
}

func testImportAddedIDs(f importFixture) {
	f.writeFiles("in/m0/part=A", "in/m1/part=B", "in/m2/part=A", "copy/part=B")
	f.requireManifestImport("AB", "in/m0/part", "in/m1/part")
	f.requireManifestRefusal(`may be this file or "x"`, "AB", "in/m0/part x", "in/m0/part y")
	f.requireManifestRefusal(`ambiguous`, "AB", "copy/part 1")
	f.requireManifestImport("ABA", "in/m0/part 0", "in/m1/part=B 1", "in/m2/part 2")
	f.requireManifestImport("ABA", "in/m0/part", "in/m1/part", "in/m2/part")
	f.rename("in/m1", "m1")
	f.requireManifestImport("ABA", "in/m0/part 0", "m1/part 1")
	f.rename("m1", "in/m1")
	f.rename("in", "out")
	f.requireManifestImport("ABA", "out/m0/part 0", "out/m1/part 1", "out/m2/part 2")
	f.requireManifestImport("ABA", "copy/part 1")
}

func testImportStoresAddedID(f importFixture) {
	f.writeFiles("h1/part=A", "h1/second=C", "h2/other=A", "h2/part=B")
	f.requireManifestImport("AC", "h1/part", "h1/second")
	// Neither a dry run nor a list with a mistake stores an ID.
	f.run(append([]string{"import", "--dry-run"}, f.writeManifest("manifest.csv", "h1/part planned")...)...)
	require.True(f.t, f.runFailingImport(f.writeManifest("manifest.csv", "h1/part repeated", "h2/other repeated")...)["part"].Blocked)
	f.requireManifestImport("AC", "h1/part x")
	f.requireManifestImport("AC", "h2/other x")
	f.requireStates("0 1", "status.csv", "h2/other x", "h1/second")
	f.requireStates("0 1", "status.csv", "h1/part", "h1/second")
	require.Equal(f.t, 2, runJSONLines[jobOutput](f.shell, "import-status", "--job-id=j", "--prefix", f.group)[0].SavedCount)
	for _, row := range []string{"h2/part x", "h1/second x"} {
		f.requireManifestRefusal(`"x" has changed`, "AC", row)
		f.requireStates("conflict", "status.csv", row)
	}
	for index, row := range []string{"h1/part y", "h1/part part"} {
		f.requireStates("missing", "status.csv", row)
		f.requireManifestImport("ACAA"[:index+3], row)
	}
	f.run(append([]string{"import", "--correct", f.root + "/h2/part"}, f.writeManifest("manifest.csv", "h2/part x")...)...)
	f.requireStates("4", "status.csv", "h2/part x")
	f.requireManifestRefusal(`"x" has changed`, "ACAAB", "h1/part x")
}

func testImportStoresIDOfMovedFile(f importFixture) {
	f.writeFiles("m0/part=A", "m1/part=B", "before=C", "deleted=D", "a=A", "b=B", "c=C", "d=D")
	f.requireManifestImport("ABCD", "m0/part", "m1/part", "before", "deleted=D")
	f.rename("m1", "moved")
	f.rename("before", "after")
	f.remove("deleted")
	f.run("group", "seal", f.group)
	f.requireManifestImport("ABCD", "m0/part part", "moved/part 1", "after 2", "deleted=D 3")
	f.requireManifestImport("ABCD", "a part", "b 1", "c 2", "d 3")
	f.requireStates("0 1 2 3", "status.csv", "a part", "b 1", "c 2", "d 3")
	f.requireManifestRefusal(`"part" has changed`, "ABCD", "b part")
}

func testImportEqualFileOfOtherHost(f importFixture) {
	f.writeFiles("h1/_DONE=A")
	f.requireManifestImport("A", "h1/_DONE=A")
	f.remove("h1")
	f.writeFiles("h2/_DONE=A")
	for _, row := range []string{"h2/_DONE", "h2/_DONE=A", "h2/_DONE=A h2"} {
		f.requireManifestRefusal(`ambiguous.*offset 0`, "A", row)
	}
	f.requireManifestImport("AA", "h1/_DONE=A", "h2/_DONE")
}

func testImportKeepGoing(f importFixture) {
	healthy, sealed := f.group+".healthy", f.group+".sealed"
	f.run("group", "create", healthy, sealed)
	f.run("group", "seal", sealed)
	f.writeFiles("a=A", "c=C", "d=D", "e=E", "f=F")
	manifest := writeFile(f.t, f.root, "manifest", fmt.Sprintf("%[1]s a\n%[1]s b\n%[1]s c\n%[2]s d\n%[3]s e\n%[1]s.new f\n", f.group, healthy, sealed))
	remaining := filepath.Join(f.t.TempDir(), "remaining.csv")
	args := []string{"--manifest", manifest, "--job-id=j", "--remaining", remaining}
	const missing = "failed invalid_argument"
	require.Equal(f.t, map[string]string{"a": "blocked", "b": missing, "c": "blocked", "d": "blocked", "e": "blocked", "f": "blocked"}, listCodes(f.runFailingImport(args...)))
	require.Equal(f.t, map[string]string{"a": "saved ", "b": missing, "c": "blocked", "d": "saved ", "e": "failed sealed", "f": "failed group_not_found"},
		listCodes(f.runFailingImport(append(args, "--keep-going")...)))
	f.requireLog("A")

	// A sealed group is no mistake in the input.
	f.writeFiles("b=B")
	f.requireFailure(`--job-id is "k"`, "import", "--manifest", remaining, "--job-id=k")
	require.Equal(f.t, map[string]string{"b": "saved ", "c": "saved ", "e": "failed sealed", "f": "saved "},
		listCodes(f.runFailingImport("--manifest", remaining, "--remaining", remaining, "--create")))
	require.Equal(f.t, 2, strings.Count(readFile(f.t, remaining), "\n"))
	require.Equal(f.t, "duplicate", f.runFailingImport(args...)["c"].State)
	f.requireLog("ABC")
}

func testImportRemainingKeepsIdentity(f importFixture) {
	f.writeFiles("mon/p=A", "tue/p=A", "wed/p=B", "in/_DONE=C", "out/sub/_DONE=C")
	rows, remaining := []string{"mon/p", "in", "late", "tue/p", "wed/p", "out"}, filepath.Join(f.t.TempDir(), "remaining.csv")
	f.requireFailure(`4 of 6 files failed`, append([]string{"import", "--keep-going", "--remaining", remaining}, f.writeManifest("manifest.csv", rows...)...)...)
	f.writeFiles("late=L")
	f.run("import", "--manifest", remaining)
	for range 2 {
		f.run("import", "--manifest", remaining, "--remaining", remaining)
	}
	require.Regexp(f.t, `(?m)^5\t.*\tsub/_DONE\tj$`, f.run("read", f.group, "--no-data"))
	f.requireManifestImport("ACLABC", rows...)
}

func testImportRemainingAfterKill(f importFixture) {
	f.writeFiles("earlier=A", "empty=", "slow=B")
	remaining := filepath.Join(f.t.TempDir(), "remaining.csv")
	f.requireImport("earlier --job-id=earlier --remaining="+remaining, "A")
	importer, output := f.start(f.buildArgs("empty slow --job-id=j --rate=1B --remaining=" + remaining)...)
	readLine(f.t, output)
	require.NoError(f.t, importer.Signal(os.Kill))
	require.Error(f.t, waitForExit(f.t, importer))
	f.run("import", "--manifest", remaining)
	f.requireLog("AB")
}

func testImportRemainingWithAbsentCopy(f importFixture) {
	f.writeFiles("m0/_DONE=A", "m2/_DONE=A")
	rows, remaining := []string{"m0/_DONE=A", "m1/_DONE=A", "m2/_DONE=A"}, filepath.Join(f.t.TempDir(), "remaining.csv")
	f.requireFailure(`2 of 3 files failed`, append([]string{"import", "--keep-going", "--remaining", remaining}, f.writeManifest("manifest.csv", rows...)...)...)
	f.writeFiles("m1/_DONE=A")
	f.run("import", "--manifest", remaining)
	f.requireManifestImport("AAA", rows...)
}

func testImportRemainingWithCopyOfRowWithoutDigest(f importFixture) {
	f.writeFiles("m0/p=A", "m1/p=B")
	rows, remaining := []string{"m0/p", "m1/p", "m2/p=A"}, filepath.Join(f.t.TempDir(), "remaining.csv")
	f.requireFailure(`1 of 3 files failed`, append([]string{"import", "--keep-going", "--remaining", remaining}, f.writeManifest("manifest.csv", rows...)...)...)
	f.writeFiles("m2/p=A")
	f.run("import", "--manifest", remaining)
	f.run("import", "--manifest", remaining)
	f.requireManifestImport("ABA", rows...)
}

func testImportRemainingWithOneCopyInEachRun(f importFixture) {
	f.writeFiles("m0/p=A")
	rows, remaining := []string{"m0/p=A", "m1/p", "m2/p=A"}, filepath.Join(f.t.TempDir(), "remaining.csv")
	args := []string{"import", "--keep-going", "--remaining", remaining}
	f.requireFailure(`2 of 3 files failed`, append(args, f.writeManifest("manifest.csv", rows...)...)...)
	f.writeFiles("m1/p=A")
	f.requireFailure(`1 of 2 files failed`, append(args, "--manifest", remaining)...)
	f.writeFiles("m2/p=A")
	f.run(append(args, "--manifest", remaining)...)
	f.requireManifestImport("AAA", rows...)
}

func testImportRemainingKeepsFlags(f importFixture) {
	f.writeFiles("changed=A")
	f.requireManifestImport("A", "changed")
	f.run("group", "fence", f.group, "--epoch=7")
	f.writeFiles("changed=B")
	remaining := filepath.Join(f.t.TempDir(), "remaining.csv")
	args := []string{"import", "--remaining", remaining, "--epoch=7", "--correct", filepath.Join(f.root, "changed")}
	f.requireFailure(`nothing was sent`, append(args, f.writeManifest("manifest.csv", "changed", "late", "latest")...)...)
	f.writeFiles("late=C")
	f.requireFailure(`1 of 3 files failed`, "import", "--manifest", remaining, "--remaining", remaining, "--keep-going")
	f.requireLog("ABC")

	f.run("group", "fence", f.group, "--epoch=8")
	f.writeFiles("latest=D")
	f.requireFailure(`epoch`, "import", "--manifest", remaining)
	f.run("import", "--manifest", remaining, "--epoch=8")
	f.requireLog("ABCD")
}

func testImportShards(f importFixture) {
	const groupCount = 12
	f.writeFiles("a=A", "b=B")
	text := ""
	for index := range 2 * groupCount {
		text += fmt.Sprintf("%s.%d %c\n", f.group, index%groupCount, "ab"[index/groupCount])
	}
	manifest, shards := writeFile(f.t, f.root, "manifest", text), map[string]string{}
	f.requireFailure(`--shard needs --job-id`, "import", "--manifest", manifest, "--shard=0/2")
	waiter, _ := f.start("import-status", "--manifest", manifest, "--job-id=j", "--wait")
	for _, shard := range []string{"0/2", "1/2"} {
		require.False(f.t, waiter.HasExited())
		files := runJSONLines[fileOutput](f.shell, "import", "--manifest", manifest, "--job-id=j", "--create", "--shard", shard)
		require.NotEmpty(f.t, files)
		for _, file := range files {
			require.Equal(f.t, "saved", file.State)
			shards[file.Group] += shard
		}
	}
	require.Len(f.t, shards, groupCount)
	for _, owners := range shards {
		require.Contains(f.t, []string{"0/20/2", "1/21/2"}, owners)
	}
	require.NoError(f.t, waitForExit(f.t, waiter))
}

func testImportStatus(f importFixture) {
	getStatus := func(name string, rows ...string) jobOutput {
		status := runJSON[jobOutput](f.shell, append([]string{"import-status"}, f.writeManifest(name, rows...)...)...)
		require.Equal(f.t, status.SavedCount*f.sizeBytes, status.SavedBytes)
		status.SavedBytes, status.Error = 0, ""
		return *status
	}
	f.writeFiles("mon/p=A", "tue/p=B", "wed/p=C", "named=D", "in/q=E", "second/mon/p=X")
	f.requireImport("wed/p --job-id=other", "C")
	f.requireManifestImport("CABDE", "mon/p", "tue/p=B", "named x", "in")
	require.Equal(f.t, jobOutput{SavedCount: 4, MissingCount: 1}, getStatus("manifest.csv", "mon/p", "tue/p=B", "wed/p", "named x", "in"))
	require.Equal(f.t, jobOutput{SavedCount: 3, Complete: true}, getStatus("other-machine/manifest.csv", "mon/p", "tue/p=B", "renamed x"))
	require.Equal(f.t, jobOutput{ConflictCount: 1, UnknownCount: 1, MissingCount: 1}, getStatus("other-machine/manifest.csv", "tue/p=X", "in", "named y"))
	require.Zero(f.t, getStatus("second/manifest.csv", "mon/p").SavedCount)
	require.Equal(f.t, 4, runJSON[jobOutput](f.shell, "import-status", "--job-id=j", "--prefix", f.group).SavedCount)
	f.requireFailure(`--timeout.*incomplete`, append([]string{"import-status", "--wait", "--timeout=1s"}, f.writeManifest("manifest.csv", "wed/p")...)...)
}

func TestImportOutlastsGroupsWithoutMajority(t *testing.T) {
	t.Parallel()
	testImportOutlastsOutage(t, `^unavailable refused .*no reachable majority, because 2 of its 3 replicas`, func(first, second *devcluster.Node) func() error {
		require.NoError(t, errors.Join(first.Kill(), second.Pause()))
		return second.Resume
	})
}

// These nodes answer pings and keep their groups' leaders, so requests neither succeed nor fail.
func TestImportOutlastsGroupsWithStalledDisks(t *testing.T) {
	t.Parallel()
	testImportOutlastsOutage(t, `^(unavailable|timeout) `, func(first, second *devcluster.Node) func() error {
		setRules := func(rules ...faultfs.Rule) error {
			faults := faultfs.Faults{Rules: rules}
			return errors.Join(first.SetDiskFaults(t.Context(), faults), second.SetDiskFaults(t.Context(), faults))
		}
		require.NoError(t, setRules(faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true}))
		return func() error { return setRules() }
	})
}

// testImportOutlastsOutage applies startFault to two replicas of some groups. failurePattern matches the code, outcome and cause of their files.
func testImportOutlastsOutage(t *testing.T, failurePattern string, startFault func(first, second *devcluster.Node) (endFault func() error)) {
	const groupCount = 40
	sh, cluster := startCluster(t, devcluster.Config{NodeCount: 5, FaultLayer: true})
	root, text, createArgs := t.TempDir(), "", []string{"group", "create"}
	for index := range 2 * groupCount {
		name := fmt.Sprint("g", index/2)
		text += fmt.Sprintln(name, writeFile(t, root, fmt.Sprint(index), generateData(byte(index), 1+index%2*api.SideloadThresholdBytes)))
		createArgs = append(createArgs, name)
	}
	sh.run(createArgs...)
	isDown, downCount := map[string]bool{}, 0
	victims := sh.getGroupStatus("g0").Replicas[:2]
	for _, route := range runJSON[struct{ Groups []*api.Route }](sh, "group", "list").Groups {
		replicas := strings.Join(route.Replicas, " ") + " "
		if isDown[route.Group] = strings.Contains(replicas, victims[0]+" ") && strings.Contains(replicas, victims[1]+" "); isDown[route.Group] {
			downCount++
		}
	}
	require.Less(t, downCount, groupCount)
	endFault := startFault(cluster.FindNode(victims[0]), cluster.FindNode(victims[1]))

	// With two slots, groups that held them while waiting would stop all others.
	args := []string{"--manifest", writeFile(t, root, "manifest", text), "--job-id=j"}
	importer, output := sh.start(append([]string{"import", "--in-flight=2"}, args...)...)
	for range 2 * (groupCount - downCount) {
		require.False(t, isDown[strings.Fields(readLine(t, output))[1]])
	}
	files := sh.runFailingImport(append(args, "--timeout=3s")...)
	require.Len(t, files, 2*groupCount)
	for _, file := range files {
		if require.Equal(t, isDown[file.Group], file.State == "failed", file); isDown[file.Group] {
			require.Regexp(t, failurePattern, file.Code+" "+file.Outcome+" "+file.Error)
		}
	}
	status := runJSON[jobOutput](sh, append([]string{"import-status"}, args...)...)
	require.Equal(t, 2*(groupCount-downCount), status.SavedCount)
	if !cluster.FindNode(victims[0]).IsRunning() {
		require.Equal(t, 2*downCount, status.UnknownCount)
	}

	require.NoError(t, endFault())
	require.NoError(t, waitForExit(t, importer))
	for range 2 * downCount {
		line := readLine(t, output)
		require.Regexp(t, `^(0\t.*[02468]|1\t.*[13579])$`, line)
		if files[filepath.Base(line)].Outcome == "refused" {
			require.Contains(t, line, "\tsaved\t")
		}
	}
}

func testImportAddsIDsToEqualFiles(f importFixture) {
	f.writeFiles("in/m0/part=A", "in/m1/part=A", "in/m2/part=A", "copy/part=A")
	f.requireManifestImport("AAA", "in/m0/part", "in/m1/part", "in/m2/part")
	f.rename("in", "out")
	for _, row := range []string{"out/m0/part 0", "out/m2/part 2"} {
		f.requireManifestImport("AAA", row)
		f.requireManifestRefusal(`(?s)nothing was sent.*ambiguous.*offset 1`, "AAA", "copy/part 1")
	}
	f.requireManifestImport("AAA", "copy/part part")
	f.requireStates("1", "status.csv", "copy/part part")
	f.requireManifestImport("AAAA", "copy/part 3")
}

func testImportFindsUnlistedCopy(f importFixture) {
	f.writeFiles("m0/part=A", "m1/part=A", "copy/part=A")
	f.requireManifestImport("AA", "m0/part", "m1/part")
	for range 2 {
		f.requireManifestRefusal(`ambiguous.*offset 1`, "AA", "m0/part 0", "copy/part 1")
		f.requireManifestImport("AA", "m0/part 0")
	}
	f.rename("m1", "moved")
	f.requireManifestImport("AAA", "m0/part 0", "moved/part 1", "copy/part 2")
}

func testImportKeepsKeyOfEqualFile(f importFixture) {
	f.writeFiles("m0/part=A", "m1/part=A", "copy/part=A", "other=A")
	f.requireManifestImport("AA", "m0/part", "m1/part")
	f.requireManifestImport("AA", "m1/part part")
	f.requireManifestImport("AA", "other part")
	f.requireStates("1", "status.csv", "other part")
	f.requireManifestRefusal(`ambiguous.*offset 0`, "AA", "copy/part 0")
}

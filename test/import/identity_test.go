package importtest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestIdentity(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	runTests(t, sh, map[string]func(fixture){
		"RerunByAnySpelling":            testRerunByAnySpelling,
		"ReplacedFile":                  testReplacedFile,
		"MovedOrCopiedFile":             testMovedOrCopiedFile,
		"RenamedFile":                   testRenamedFile,
		"EqualFilesOfOneList":           testEqualFilesOfOneList,
		"EqualFileOfLaterList":          testEqualFileOfLaterList,
		"EmptyFiles":                    testEmptyFiles,
		"EqualNameOfLaterList":          testEqualNameOfLaterList,
		"EditedFile":                    testEditedFile,
		"EarlierBytesWithoutJob":        testEarlierBytesWithoutJob,
		"LinkSwitchedBack":              testLinkSwitchedBack,
		"EditedCopyOfDirectory":         testEditedCopyOfDirectory,
		"NewFileBesideSkippedOne":       testNewFileBesideSkippedOne,
		"DryRunFindsEqualBytes":         testDryRunFindsEqualBytes,
		"RenamedFileBesideItsAbsentRow": testRenamedFileBesideItsAbsentRow,
		"RecordOfHTTPClient":            testRecordOfHTTPClient,
		"RestoredGroup":                 testRestoredGroup,
		"ListedTwice":                   testListedTwice,
		"ConcurrentRuns":                testConcurrentRuns,
	})
}

// runWithAndWithoutJob calls test for two groups. The second gets --job-id from the environment.
func (f fixture) runWithAndWithoutJob(test func(f fixture)) {
	for name, environment := range map[string][]string{"WithoutJob": nil, "InJob": {"SIDELOG_JOB_ID=j"}} {
		f.T.Run(name, func(t *testing.T) {
			sh := f.Shell
			sh.Environment = environment
			test(newFixture(t, sh, f.sizeBytes))
		})
	}
}

func testRerunByAnySpelling(f fixture) {
	f.runWithAndWithoutJob(func(f fixture) {
		f.writeFiles("night/sub/p=A", "night/sub/q=B")
		f.setLink("latest", "night")
		f.requireImport("night/sub/q", "B")
		for _, args := range []string{"night", "./night/", "night/sub/p", "latest/sub", "night/sub/../sub/./p", f.Directory + "/night"} {
			f.requireImport(args, "BA")
		}
		f.writeFiles("night/new=C")
		f.requireImport("night", "BAC")
	})
}

// Another host, or a restore, has the files at their paths with other inodes.
func testReplacedFile(f fixture) {
	f.runWithAndWithoutJob(func(f fixture) {
		f.writeFiles("in/p=A", "copy/p=A")
		f.requireImport("in", "A")
		f.remove("in")
		f.rename("copy", "in")
		f.requireImport("in", "A")
	})
}

func testMovedOrCopiedFile(f fixture) {
	f.runWithAndWithoutJob(func(f fixture) {
		f.writeFiles("mon/p=A", "mon/sub/q=B", "copy/p=A", "copy/sub/q=B")
		f.requireImport("mon", "AB")
		f.rename("mon", "moved")
		for _, directory := range []string{"moved", "copy"} {
			for range 2 {
				f.requireRefusal(directory, `(?s)/p: .*ambiguous.*offset 0 from ".*/mon/p".*sub/q: .*ambiguous.*offset 1`, "AB")
				f.requireImport(directory+" --skip-ambiguous", "AB")
			}
			f.requireImport(directory+"/sub/q --skip-ambiguous --assume-saved="+directory, "AB")
		}
	})
}

func testRenamedFile(f fixture) {
	f.runWithAndWithoutJob(func(f fixture) {
		f.writeFiles("p=A", "restored=A")
		f.requireImport("p", "A")
		f.rename("p", "renamed")
		for _, name := range []string{"renamed", "restored"} {
			f.requireRefusal(name, `ambiguous.*offset 0`, "A")
			f.requireRefusal(name+" --skip-ambiguous", `ambiguous.*offset 0`, "A")
			f.requireImport(name+" --assume-saved="+name, "A")
		}
	})
}

func testEqualFilesOfOneList(f fixture) {
	f.runWithAndWithoutJob(func(f fixture) {
		f.writeFiles("in/a/p=A", "in/b/p=B", "in/c/p=A")
		require.NoError(f.T, os.Link(filepath.Join(f.Directory, "in/a/p"), filepath.Join(f.Directory, "in/hard")))
		f.setLink("in/soft", "a/p")
		for _, args := range []string{"in/a in/b in/c in/hard in/soft", "in", "in/c", "in/b in/a"} {
			f.requireImport(args, "ABAAA")
		}
	})
}

func testEqualFileOfLaterList(f fixture) {
	f.runWithAndWithoutJob(func(f fixture) {
		f.writeFiles("h1/p=A", "h2/p=A", "other=A", "third=A")
		f.requireImport("h1/p", "A")
		for _, path := range []string{"h2/p", "other"} {
			f.requireRefusal(path, `ambiguous.*offset 0.*h1/p`, "A")
		}
		f.requireImport("h2/p h1/p", "AA")
		f.requireRefusal("h1/p other", `other.*ambiguous.*offset 1`, "AA")
		for range 2 {
			f.requireImport("other --assume-new=other", "AAA")
		}
		f.requireImport("other", "AAA")
		f.requireImport("third --job-id=another", "AAAA")
	})
}

func testEmptyFiles(f fixture) {
	f.runWithAndWithoutJob(func(f fixture) {
		f.writeFiles("first=", "second=", "h1/third=", "h2/third=")
		for range 2 {
			for _, args := range []string{"first", "second", "h1 h2"} {
				f.Run(f.buildArgs(args)...)
			}
			require.EqualValues(f.T, 4, f.GetGroupStatus(f.group).NextOffset)
		}
	})
}

func testEqualNameOfLaterList(f fixture) {
	f.writeFiles("mon/p=A", "tue/p=B", "wed/p=C")
	f.requireImport("mon", "A")
	f.requireImport("tue", "AB")
	f.requireImport("mon --job-id=j", "ABA")
	f.requireRefusal("tue --job-id=j", `ambiguous.*offset 2.*mon/p`, "ABA")
	f.requireRefusal("tue --job-id=j --skip-ambiguous", `ambiguous`, "ABA")
	f.requireImport("mon tue --job-id=j", "ABAB")
	f.requireImport("wed --job-id=j --assume-new=wed", "ABABC")
}

func testEditedFile(f fixture) {
	f.writeFiles("night/1=A", "night/2=B")
	f.requireImport("night --job-id=j", "AB")
	f.writeFiles("night/0=C", "night/2=D")
	for _, flag := range []string{"", "--skip-ambiguous", "--assume-new=night", "--assume-saved=night"} {
		f.requireRefusal("night --job-id=j "+flag, `night/2.*has changed.*offset 1`, "AB")
	}
	f.writeFiles("night/2=B")
	f.requireImport("night --job-id=j", "ABC")
	require.Regexp(f.T, `(?m)^0\t.*\t1\tj$`, f.Run("read", f.group, "--no-data"))
	require.Equal(f.T, 3, strings.Count(f.Run("read", f.group, "--no-data", "--json"), `"job_id":"j"`))
}

func testEarlierBytesWithoutJob(f fixture) {
	for _, letters := range []string{"A", "AB", "AB"} {
		f.writeFiles("current=" + letters[len(letters)-1:])
		f.requireImport("current", letters)
	}
	f.writeFiles("current=A", "first=C")
	f.requireRefusal("first current", `ambiguous.*offset 0`, "AB")
	f.requireImport("current --skip-ambiguous", "AB")
	f.followAdvice(sameFilesAdvice, "ABA", f.buildArgs("current")...)
}

func testLinkSwitchedBack(f fixture) {
	f.writeFiles("v1/p=A", "v2/p=B")
	f.setLink("current", "v1")
	f.requireImport("current", "A")
	f.setLink("current", "v2")
	for range 2 {
		f.requireImport("current", "AB")
	}
	f.setLink("current", "v1")
	f.requireRefusal("current", `ambiguous.*offset 0`, "AB")
	f.followAdvice(sameFilesAdvice, "AB", f.buildArgs("current")...)
	f.followAdvice(otherFilesAdvice, "ABA", f.buildArgs("current")...)
}

func testEditedCopyOfDirectory(f fixture) {
	f.writeFiles("night/m0/p=A", "night/m1/p=B", "copy/m0/p=B", "copy/m1/p=B")
	f.requireImport("night/m0 night/m1 --job-id=j", "AB")
	f.requireRefusal("copy/m0 copy/m1 --job-id=j --skip-ambiguous", `ambiguous`, "AB")
}

func testNewFileBesideSkippedOne(f fixture) {
	f.writeFiles("night/m0/p=A", "copy/m0/p=A", "copy/m1/p=B")
	f.requireImport("night/m0 --job-id=j", "A")
	f.requireRefusal("copy/m0 copy/m1 --job-id=j --keep-going", `m0/p.*ambiguous`, "A")
	for range 2 {
		f.requireImport("copy/m0 copy/m1 --job-id=j --skip-ambiguous", "AB")
	}
}

// A dry run hashes each file first, so it finds what an import may find only in a large file's turn.
func testDryRunFindsEqualBytes(f fixture) {
	f.writeFiles("p=A", "new=B", "renamed=A")
	f.requireImport("p", "A")
	require.Equal(f.T, map[string]string{"new": "missing ", "renamed": "conflict key_conflict"}, listCodes(f.runFailingImport(f.group, "new", "renamed", "--dry-run")))
	f.RequireFailure(`renamed.*ambiguous`, f.buildArgs("new renamed")...)
	require.Contains(f.T, []string{"A", "AB"}, f.readLetters())
}

func testRenamedFileBesideItsAbsentRow(f fixture) {
	f.writeFiles("p=A")
	f.requireManifestImport("A", "p=A")
	f.rename("p", "q")
	f.requireManifestRefusal(`q: .*ambiguous`, "A", "p=A", "q=A")
}

func testRecordOfHTTPClient(f fixture) {
	f.postRecord("A", http.Header{"Sidelog-Import-Name": {"p"}, "Sidelog-Import-Source": {f.Directory + "/h1/p"}})
	f.postRecord("B", http.Header{"Sidelog-Import-Name": {"q"}})
	f.writeFiles("h1/p=A", "h2/p=A", "h2/q=B")
	f.requireRefusal("h2", `h2/p.*ambiguous`, "AB")
	f.requireImport("h1 h2/q", "AB")
}

func testRestoredGroup(f fixture) {
	f.writeFiles("p=A", "renamed=A", "q=B")
	f.requireImport("p --job-id=j", "A")
	f.Run("backup", "backup", f.group)
	f.Run("restore", "backup", f.group, "--as", f.group+".restored")
	f.group += ".restored"
	f.requireRefusal("renamed --job-id=j", `ambiguous.*offset 0`, "A")
	f.requireImport("p q --job-id=j", "AB")
}

func testListedTwice(f fixture) {
	f.writeFiles("night/sub/p.sst=A", "night/sub/q.sst=B")
	var results []string
	for _, file := range clitest.RunJSONLines[fileOutput](f.Shell, f.buildArgs("night night/sub/p.sst night/sub/p.sst --in-flight=1")...) {
		results = append(results, fmt.Sprint(filepath.Base(file.Path), " ", file.State, " ", *file.Offset))
	}
	require.Equal(f.T, []string{"p.sst saved 0", "p.sst duplicate 0", "p.sst duplicate 0", "q.sst saved 1"}, results)
	f.requireLog("AB")
}

func testConcurrentRuns(f fixture) {
	var directories, letters string
	for index := range 12 {
		directories += fmt.Sprintf(" all/%02d", index)
		letters += "AB"[index%2:][:1]
		f.writeFiles(fmt.Sprintf("all/%02d/p=%s", index, letters[index:]))
	}
	var runs errgroup.Group
	for _, args := range []string{directories, directories, directories + " --in-flight=1"} {
		runs.Go(func() error {
			if _, stderr, err := f.TryRun(f.buildArgs(args + " --job-id=j")...); err != nil {
				return fmt.Errorf("%w: %s", err, stderr)
			}
			return nil
		})
	}
	require.NoError(f.T, runs.Wait())
	f.requireLog(letters)
}

// Small files are pipelined, so the node reuses a message's buffer while its files are still queued.
func TestImportOfManySmallFilesIsRepeatable(t *testing.T) {
	devtest.RunInParallel(t)
	const fileCount = 2000
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	f := newFixture(t, sh, 1)
	for index := range fileCount {
		f.writeFiles(fmt.Sprintf("in/%d=%d", index, index))
	}
	for range 2 {
		f.Run(f.buildArgs("in")...)
		require.EqualValues(t, fileCount, f.GetGroupStatus(f.group).NextOffset)
	}
}

func TestClientRefusesTwoFilesWithOneName(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	f := newFixture(t, sh, 1)
	var files []client.ImportFile
	for _, letter := range []string{"A", "B"} {
		files = append(files, client.ImportFile{GroupName: f.group, Name: "p", Source: strings.NewReader(letter), SizeBytes: 1})
	}
	_, err := devtest.NewClient(t, client.Config{Addresses: sh.Addresses}).Import(t.Context(), files, client.ImportOptions{})
	require.Equal(t, api.Code_CODE_INVALID_ARGUMENT, api.GetCode(err), err)
	f.requireLog("")
}

// TestIdentityLimits fixes the result of each history whose lists and records equal those of an ordinary one.
func TestIdentityLimits(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	runTests(t, sh, map[string]func(fixture){
		"OtherFileAtSavedPath": func(f fixture) {
			f.writeFiles("p=A", "other=A")
			f.requireImport("p --job-id=j", "A")
			f.rename("other", "p")
			f.requireImport("p --job-id=j", "A")
		},
		"OtherPathNameAndBytes": func(f fixture) {
			f.writeFiles("p=A")
			f.requireImport("p --job-id=j", "A")
			f.rename("p", "q")
			f.writeFiles("q=B")
			f.requireImport("q --job-id=j", "AB")
		},
		// No lease shows a writer on another host, a writer of another user's file, or, as here, one that reopens the file for each part.
		"PausedWriter": func(f fixture) {
			f.writeFiles("half=A")
			f.requireManifestRefusal(`has a size of`, "", "half=AA")
			f.requireImport("half", "A")
		},
	})
}

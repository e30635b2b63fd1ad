package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

// releasedJobs is a cluster of a released binary, whose command has run two import jobs and appended keyed lines.
type releasedJobs struct {
	sh           shell
	cluster      *devcluster.Cluster
	binary       string
	files, lines importFixture
}

func runReleasedJobs(t *testing.T, release string) releasedJobs {
	binary := devtest.BuildRelease(t, release)
	sh, cluster := startCluster(t, devcluster.Config{Binary: binary, ExtraArgs: []string{"--max-record", "1MiB"}})
	sh.waitForSupportedVersions() // A job ID needs cluster version 2.
	files := newImportFixture(t, sh, api.SideloadThresholdBytes)
	lines := files
	lines.group = "lines"
	sh.runBinary(binary, "group", "create", lines.group)
	files.writeFiles("mon/p=A", "tue/p=B", "wed/p=A", "night/sub/q=C", "new/r=D")
	writeFile(t, files.root, "oversized", generateData(1, 1<<20+1))
	sh.runBinary(binary, files.buildArgs("mon tue wed")...)
	sh.runBinary(binary, files.buildArgs("night --job-id=j")...)
	sh.withInput(formatNumbers(0, 100)).runBinary(binary, "append", lines.group, "--lines", "--key", "k")
	return releasedJobs{sh, cluster, binary, files, lines}
}

// requireRerun repeats the jobs, which must leave expectedFiles, and extends the lines to lineCount.
func (j releasedJobs) requireRerun(expectedFiles string, lineCount int) {
	sh, files, lines := j.sh, j.files, j.lines
	files.requireImport("mon tue wed", expectedFiles)
	files.requireImport("night --job-id=j", expectedFiles)
	files.requireRefusal("new oversized", `nothing was sent`, expectedFiles)
	require.Equal(sh.t, 3, strings.Count(sh.run(files.buildArgs("mon tue wed new --dry-run")...), "\tsaved\t"))

	input := formatNumbers(0, lineCount)
	lines.requireLinesFailure("x"+input, "input has changed", "--key", "k")
	require.Equal(sh.t, input, lines.appendLines(input))
	// The line after the refused one would fit.
	sh.run("group", "set", lines.group, "--max-bytes", fmt.Sprint(len(input)+100))
	lines.requireLinesFailure(input+strings.Repeat("x", 2000)+"\n"+formatNumbers(0, 20), fmt.Sprintf("line %d: .*refused", lineCount+1), "--key", "k")
	sh.run("group", "set", lines.group, "--keep-all")
	require.Equal(sh.t, input, sh.run("read", lines.group))
}

func TestImportsAndLinesResumeAcrossRollingUpgrade(t *testing.T) {
	t.Parallel()
	j := runReleasedJobs(t, devtest.SecondRelease)
	j.requireRerun("ABAC", 200)
	// The released command began this job. Its manifest gains digests, and later IDs.
	begun := j.files
	begun.group = "begun"
	j.sh.runBinary(j.binary, begun.buildArgs("mon --job-id=j --create")...)
	begun.requireManifestImport("AB", "mon/p=A", "tue/p=B")
	begun.requireManifestRefusal("needs cluster version 3", "AB", "wed/p wed")
	for _, node := range j.cluster.Nodes {
		require.NoError(t, node.Stop())
		node.Command[0] = devtest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
		if node.Index == 1 {
			j.requireRerun("ABAC", 300)
		}
	}
	j.sh.waitForMaxClusterVersion()
	j.requireRerun("ABAC", 400)
	begun.requireManifestImport("ABAD", "mon/p=A mon", "tue/p=B tue", "wed/p=A wed", "new/r=D new")
	j.sh.runBinary(j.binary, begun.buildArgs("mon tue wed new --job-id=j")...)
	begun.requireLog("ABAD")

	// Either release finds the files of the other, also in a sealed group.
	j.files.requireImport("new", "ABACD")
	j.sh.run("group", "seal", j.files.group)
	j.sh.runBinary(j.binary, j.files.buildArgs("new")...)
	j.files.requireImport("night --job-id=j", "ABACD")
	j.files.rename("night", "moved")
	// That release stored no fingerprint, so this may be another host's file.
	j.files.requireRefusal("moved --job-id=j", `ambiguous`, "ABACD")
	j.files.requireImport("moved --job-id=j --skip-ambiguous", "ABACD")
}

func TestStoppedClusterOfFirstReleaseOpensAndResumesItsJobs(t *testing.T) {
	t.Parallel()
	j := runReleasedJobs(t, devtest.FirstRelease)
	// The first release skips the third file, and can leave a gap in the lines.
	sh, gap, backupDirectory := j.sh, j.lines, filepath.Join(t.TempDir(), "backup")
	gap.group = "gap"
	sh.runBinary(j.binary, "group", "create", gap.group)
	sh.withInput("0").runBinary(j.binary, "append", gap.group, "--key", "k:1")
	sh.withInput("2").runBinary(j.binary, "append", gap.group, "--key", "k:3")
	sh.runBinary(j.binary, "backup", backupDirectory, j.files.group)

	for _, node := range j.cluster.Nodes {
		require.NoError(t, node.Kill())
	}
	var starts errgroup.Group
	for _, node := range j.cluster.Nodes {
		node.Command[0] = devtest.GetBinary(t)
		starts.Go(func() error { return node.Restart(t.Context()) })
	}
	require.NoError(t, starts.Wait())
	sh.waitForMaxClusterVersion()
	for _, lineCount := range []int{200, 300} {
		j.requireRerun("ABCA", lineCount)
		j.files.requireRefusal("night/sub/q --job-id=j", `ambiguous.*offset 2`, "ABCA")
		gap.requireLinesFailure("0\n1\n2\n", "line 3 is saved.*line 2 was refused", "--key", "k")
	}
	j.files.requireImport("new", "ABCAD")
	sh.run("restore", backupDirectory, j.files.group, "--as", "restored")
	restored := sh.run("read", "restored", "--raw")
	require.EqualValues(t, 3, sh.getGroupStatus("restored").NextOffset)
	require.True(t, strings.HasPrefix(sh.run("read", j.files.group, "--raw"), restored))
	sh.run("verify")
}

func TestReleasedImportStatusOfAddedID(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	f := newImportFixture(t, sh, 1)
	f.writeFiles("part=A", "copy=A")
	for _, row := range []string{"part", "part x", "copy x"} {
		f.requireManifestImport("A", row)
	}
	f.binary = devtest.BuildRelease(t, devtest.ThirdRelease)
	f.requireStates("0", "status.csv", "part")
	f.requireStates("0", "status.csv", "copy x")
	var violation error
	if savedCount := runJSON[jobOutput](f.shell, "import-status", "--job-id=j").SavedCount; savedCount != 1 {
		violation = fmt.Errorf("saved_count is %d, expected 1", savedCount)
	}
	knownbug.ExpectFailure(t, "Without a manifest, `import-status` of release 9e0eb49 counts a file with an added `id` twice", violation)
}

func TestImportAddsIDToMovedFileOfRelease(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	binary := devtest.BuildRelease(t, devtest.ThirdRelease)
	cases := map[string]func(importFixture){}
	for name, letter := range map[string]string{"EqualBytes": "A", "OtherBytes": "B"} {
		cases[name] = func(f importFixture) {
			f.writeFiles("in/m0/part=A", "in/m1/part="+letter, "new/part=A", "first/q=C", "second/q=C")
			f.runBinary(binary, f.buildArgs("in/m0/part in/m1/part --job-id=j")...)
			f.rename("in", "out")
			for range 2 {
				f.requireManifestImport("A"+letter, "out/m0/part", "out/m1/part y")
			}
			f.requireManifestImport("A"+letter+"ACC", "out/m0/part", "out/m1/part y", "new/part z", "first/q", "second/q w")
		}
	}
	runImportTests(t, sh, cases)
}

func TestImportCorrectsMovedFileOfClusterVersion3(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{Binary: devtest.BuildRelease(t, devtest.ThirdRelease)})
	sh.waitForSupportedVersions()
	f := newImportFixture(t, sh, 1)
	f.writeFiles("m0/p=A", "m1/p=B")
	f.requireImport("m0 m1 --job-id=j", "AB")
	single := f
	single.group = "single"
	single.writeFiles("v1/p=A", "v2/p=B")
	single.requireImport("v1 --job-id=j --create", "A")
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Stop())
		node.Command[0] = devtest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
	}
	sh.waitForMaxClusterVersion()
	sh.waitForSupportedVersions()
	f.rename("m0", "m2")
	f.writeFiles("m2/p=C")
	f.requireImport("m2 --job-id=j --correct="+f.root+"/m2/p", "ABC")
	f.requireImport("m2 m1 --job-id=j", "ABC")

	// The only file of a name is still superseded from another source.
	single.requireImport("v2 --job-id=j --correct="+f.root+"/v2/p", "AB")
	single.requireRefusal("v1 --job-id=j", `has changed.*offset 1`, "AB")
}

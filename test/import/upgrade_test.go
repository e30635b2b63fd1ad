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
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// releasedCluster is a cluster of a released binary. current and released are one fixture with the commands of either release.
type releasedCluster struct {
	*devcluster.Cluster
	current, released fixture
}

func startReleasedCluster(t *testing.T, release string) releasedCluster {
	binary := devtest.BuildRelease(t, release)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{Binary: binary})
	waitForSupportedVersions(sh)
	sh.Binary = binary
	c := releasedCluster{Cluster: cluster, released: newFixture(t, sh, api.SideloadThresholdBytes)}
	c.current, c.current.Binary = c.released, ""
	return c
}

// waitForSupportedVersions waits until each node is at the highest cluster version of its binary.
func waitForSupportedVersions(sh clitest.Shell) {
	for _, address := range sh.Addresses {
		stub := api.NewClusterClient(devtest.Dial(sh.T, address))
		clitest.WaitUntil(sh.T, address+" is at its supported cluster version", func() bool {
			status, err := stub.GetNodeStatus(sh.T.Context(), &api.GetNodeStatusRequest{})
			return err == nil && status.ClusterVersion == status.SupportedVersion
		})
	}
}

// upgradeNodes stops nodes, and starts them together with this release.
func upgradeNodes(t *testing.T, nodes ...*devcluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Stop())
	}
	var starts errgroup.Group
	for _, node := range nodes {
		node.Command[0] = devtest.GetBinary(t)
		starts.Go(func() error { return node.Restart(t.Context()) })
	}
	require.NoError(t, starts.Wait())
}

func (f fixture) withGroup(name string) fixture {
	f.group = name
	return f
}

func (f fixture) appendLines(lineCount int) {
	var input strings.Builder
	for number := range lineCount {
		fmt.Fprintln(&input, number)
	}
	require.Equal(f.T, input.String(), f.WithInput(input.String()).Run("append", "lines", "--lines", "--key=k"))
	require.Equal(f.T, input.String(), f.Run("read", "lines"))
}

func TestRecordsOfEachReleasePreventDuplicates(t *testing.T) {
	devtest.RunInParallel(t)
	for index, release := range []string{devtest.FirstRelease, devtest.SecondRelease, devtest.ThirdRelease, devtest.FourthRelease} {
		t.Run(release, func(t *testing.T) {
			devtest.RunInParallel(t)
			version, c := index+1, startReleasedCluster(t, release)
			f, released := c.current, c.released
			f.writeFiles("mon/p=A", "tue/p=B", "wed/p=A", "night/sub/q=C", "new/r=D", "spark/_SUCCESS=", "spark/_committed_1=M", "spark/part-0=S", "named=N")
			clitest.WriteFile(t, f.Directory, "night/small", "E")
			released.Run("group", "create", "lines", "spark", "ids", "gap")
			released.Run(f.buildArgs("mon tue wed")...)
			released.Run(f.buildArgs("night --job-id=j")...)
			released.Run("import", "spark", "spark", "--job-id=j")
			released.appendLines(100)
			released.Run("backup", "backup", f.group)
			if version == 1 { // That release can leave a gap in keyed lines.
				released.WithInput("0").Run("append", "gap", "--key=k:1")
				released.WithInput("2").Run("append", "gap", "--key=k:3")
			}
			if ids := released.withGroup("ids"); version >= 3 {
				ids.requireManifestImport("NC", "named=N x", "night/sub/q")
				ids.writeFiles("named=O")
				ids.Run(ids.buildManifestArgs("import --correct=named", "named=O x", "night/sub/q added")...)
			}
			upgradeNodes(t, c.Nodes...)
			waitForSupportedVersions(f.Shell)

			letters := "ABAEC"
			if version == 1 { // It skips the third file.
				letters = "ABECA"
				f.WithInput("0\n1\n2\n").RequireFailure("line 3 is saved.*line 2 was refused", "append", "gap", "--lines", "--key=k")
			}
			for _, lineCount := range []int{200, 300} {
				f.requireImport("mon tue wed", letters)
				f.requireImport("night --job-id=j", letters)
				f.withGroup("spark").requireImport("spark --job-id=j", "MS")
				f.withGroup("spark").requireImport("spark --job-id=j --include-hidden", "MS")
				require.EqualValues(t, 3, f.GetGroupStatus("spark").NextOffset)
				f.appendLines(lineCount)
			}
			if ids := f.withGroup("ids"); version >= 3 {
				f.rename("named", "renamed")
				ids.requireManifestImport("NCO", "renamed x", "night/sub/q added")
				ids.requireStates("2 1", "status.csv", "renamed x", "night/sub/q added")
			}
			if version == 1 { // Its records have no path.
				f.requireRefusal("night/sub/q --job-id=j", `ambiguous.*offset 3`, letters)
			} else {
				f.requireImport("night/sub/q --job-id=j", letters)
				f.rename("night", "moved")
				f.requireRefusal("moved --job-id=j", `ambiguous`, letters)
				f.requireImport("moved --job-id=j --skip-ambiguous", letters)
				f.rename("moved", "night")
			}
			f.requireImport("new", letters+"D")

			f.Run("restore", "backup", f.group, "--as", "restored")
			if restored := f.withGroup("restored"); version == 1 { // Its backups have no keys.
				restored.requireLog("ABEC")
			} else {
				restored.requireImport("night --job-id=j", "ABAEC")
			}
			f.Run("verify")
		})
	}
}

func TestImportsResumeAcrossRollingUpgrade(t *testing.T) {
	devtest.RunInParallel(t)
	c := startReleasedCluster(t, devtest.FourthRelease)
	f, released := c.current, c.released
	f.writeFiles("m0/p=A", "m1/p=A", "m3/p=C", "new=D", "latest=E")
	released.requireRefusal("m0 m1 m2 m3 --job-id=j --keep-going --remaining=left.csv", `no such file`, "AA")
	released.withGroup("http").Run("group", "create", "http")
	released.withGroup("http").postRecord("H", http.Header{"Sidelog-Job-Id": {"j"}, "Sidelog-Import-Name": {"h"}})
	f.writeFiles("m2/p=A")
	// This release's importer waits until every node checks its appends.
	importer, _ := f.Start("import", "--manifest=left.csv")
	for _, node := range c.Nodes {
		released.Run(f.buildArgs("m0 m1 --job-id=j")...)
		upgradeNodes(t, node)
	}
	require.NoError(t, clitest.WaitForExit(t, importer))
	f.requireLog("AAAC")

	// Either release finds the files of the other, also in a sealed group.
	f.requireImport("new --job-id=j", "AAACD")
	released.requireImport("latest --job-id=j", "AAACDE")
	f.Run("group", "seal", f.group)
	for _, importer := range []fixture{released, f} {
		importer.requireImport("m0 m1 m2 m3 new latest --job-id=j", "AAACDE")
		require.Equal(t, 6, clitest.RunJSON[jobOutput](importer.Shell, "import-status", "--job-id=j", "--prefix", f.group).SavedCount)
	}

	// That release stored no size for a file of an HTTP client.
	require.Contains(t, f.Run("import-status", "--job-id=j", "--prefix=http"), "1 files (size unknown) are saved")
	require.Regexp(t, `7 files \(.*, and 1 of unknown size\)`, f.Run("import-status", "--job-id=j"))
	require.Nil(t, clitest.RunJSONLines[fileOutput](f.Shell, "import-status", "--job-id=j", "--prefix=http", "--list")[0].SizeBytes)
	f.withGroup("http").requireStates("0", "status.csv", "h")
}

func TestPreviousImporterSavesNoRenamedFileAgain(t *testing.T) {
	devtest.RunInParallel(t)
	c := startReleasedCluster(t, devtest.FourthRelease)
	released := c.released
	released.writeFiles("before=A", "after=B")
	released.requireImport("before --job-id=j", "A")
	upgradeNodes(t, c.Nodes...)
	released.requireImport("after --job-id=j", "AB")
	for _, name := range []string{"before", "after"} {
		require.NoError(t, os.Rename(filepath.Join(released.Directory, name), filepath.Join(released.Directory, name+".done")))
		released.requireRefusal(name+".done --job-id=j", `is ambiguous: equal bytes`, "AB")
		released.requireImport(name+".done --job-id=j --skip-ambiguous", "AB")
	}
	require.NoError(t, os.Link(filepath.Join(released.Directory, "after.done"), filepath.Join(released.Directory, "link")))
	released.requireRefusal("link --job-id=j --skip-ambiguous", `equal bytes`, "AB")

	// The records of this release's importer have no fingerprint, and all have the copy index 0.
	current := c.current
	current.writeFiles("new=C", "m0/p=D", "m1/p=D", "m2/p=D")
	current.requireImport("new m0/p m1/p --job-id=j", "ABCDD")
	current.rename("new", "new.done")
	released.requireRefusal("new.done --job-id=j --skip-ambiguous", `equal bytes`, "ABCDD")
	released.requireRefusal("m0/p m1/p m2/p --job-id=j --skip-ambiguous", `equal bytes`, "ABCDD")
	released.requireImport("m0/p m1/p --job-id=j", "ABCDD")
}

package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// livenessOutput is what `status` says about one store.
type livenessOutput struct {
	Address, State string
	StoreID        string `json:"store_id"`
	Live           bool
	Reason         string `json:"not_live_reason"`
}

func listStores(sh clitest.Shell) []livenessOutput {
	sh.T.Helper()
	return clitest.RunJSON[struct{ Nodes []livenessOutput }](sh, "status").Nodes
}

func listLiveStores(sh clitest.Shell) []livenessOutput {
	sh.T.Helper()
	return slices.DeleteFunc(listStores(sh), func(store livenessOutput) bool { return !store.Live })
}

// startOutsider starts a process that joins the shell's cluster. Without advertise, it advertises its own listener.
func startOutsider(sh clitest.Shell, directory, advertise string) {
	sh.T.Helper()
	sh.StartProcess(sh.NewCommand("serve", "--dir", directory, "--listen", devtest.ReserveAddresses(sh.T, 1)[0],
		"--advertise", advertise, "--join", strings.Join(sh.Addresses, ",")))
}

// waitForRefusal waits until status gives that reason, and requires that liveStores stay the live ones meanwhile.
func waitForRefusal(sh clitest.Shell, liveStores []livenessOutput, reason string) {
	sh.T.Helper()
	clitest.WaitUntil(sh.T, "status says: "+reason, func() bool {
		require.Subset(sh.T, liveStores, listLiveStores(sh))
		return strings.Contains(sh.Run("status"), reason)
	})
}

func TestNodeThatOthersCannotReachIsNotLive(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	_, foreign := clitest.StartCluster(t, devcluster.Config{})
	liveStores := listLiveStores(sh)
	checkClusterIDFlag(sh, foreign.Nodes[0])
	unused, foreignAddress, taken := devtest.ReserveAddresses(t, 1)[0], foreign.Nodes[0].Address, cluster.Nodes[1].Address
	for _, advertise := range []string{unused, foreignAddress, taken} {
		startOutsider(sh, t.TempDir(), advertise)
	}
	waitForRefusal(sh, liveStores, unused+" does not answer")
	waitForRefusal(sh, liveStores, foreignAddress+" leads to a node of cluster")
	waitForRefusal(sh, liveStores, taken+" leads to another node")

	var names []string
	for index := range 12 {
		names = append(names, fmt.Sprint("g", index))
	}
	sh.Run(append([]string{"group", "create"}, names...)...)
	require.Equal(t, liveStores, listLiveStores(sh))
	devtest.KillNodes(t, cluster.Nodes[0])
	for _, name := range names {
		sh.WithInput(name).Run("append", name)
		require.ElementsMatch(t, cluster.Addresses(), sh.GetGroupStatus(name).Replicas)
	}
}

// checkClusterIDFlag runs commands that are given the address of a foreign node.
func checkClusterIDFlag(sh clitest.Shell, foreign *devcluster.Node) {
	clusterID := clitest.RunJSON[struct {
		ID string `json:"cluster_id"`
	}](sh, "status").ID
	sh.Via(foreign).RequireFailure("expected cluster "+clusterID, "group", "create", "g", "--cluster-id", clusterID)
	sh.RequireFailure("invalid cluster ID", "status", "--cluster-id", "12")
	sh.Addresses = []string{foreign.Address, sh.Addresses[0]}
	sh.RequireFailure("belong to different clusters", "status")
	require.Contains(sh.T, sh.RunScript("SIDELOG_CLUSTER_ID="+clusterID+" sidelog status"), clusterID)

	unjoined := devtest.ReserveAddresses(sh.T, 1)[0]
	sh.StartProcess(sh.NewCommand("serve", "--dir", sh.T.TempDir(), "--listen", unjoined))
	require.Contains(sh.T, sh.Run("node", "status", unjoined, "--cluster-id", clusterID), unjoined)
}

func TestCopyOfRunningNodeDoesNotDisplaceIt(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	sh.WithInput("before").Run("append", "g")
	liveStores := listLiveStores(sh)
	original := sh.FindMetaFollower(cluster)
	// The peers hold no evidence against a current copy of an idle node (I7).
	sh.WaitForVerify()
	directory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, original.Pause())
	require.NoError(t, os.CopyFS(directory, os.DirFS(original.Directory)))
	require.NoError(t, original.Resume())
	startOutsider(sh, directory, "")

	// A copy that is found to be outdated joins as a fourth store instead.
	clitest.WaitUntil(t, "the copy has reported", func() bool {
		stores := listStores(sh)
		require.Subset(t, stores, liveStores)
		return len(stores) == len(liveStores)+1
	})
	sh.WithInput("after").Run("append", "g")
	clitest.WaitUntil(t, "the copy has joined as a new store", func() bool { return len(listLiveStores(sh)) == len(liveStores)+1 })
	require.Subset(t, listStores(sh), liveStores)
	require.NotContains(t, clitest.ReadFile(t, original.LogPath), "store is lost")
	require.Equal(t, "before\nafter\n", sh.Run("read", "g"))
}

func TestMovedNodeReturnsAfterAnEmptyNodeTookItsAddress(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	moved := sh.FindMetaFollower(cluster)
	formerAddress := moved.Address
	devtest.KillNodes(t, moved)
	sh.StartProcess(sh.NewCommand("serve", "--dir", t.TempDir(), "--listen", formerAddress, "--join", strings.Join(sh.Addresses, ",")))
	storeID := clitest.RunJSON[livenessOutput](sh, "node", "status", formerAddress).StoreID
	clitest.WaitUntil(t, "the empty node is live", func() bool {
		return slices.ContainsFunc(listLiveStores(sh), func(store livenessOutput) bool { return store.StoreID == storeID })
	})
	moved.SetAddress(devtest.ReserveAddresses(t, 1)[0])
	devtest.StartNodes(t, moved)
	clitest.WaitUntil(t, "both nodes are live", func() bool { return len(listLiveStores(sh)) == 4 })
}

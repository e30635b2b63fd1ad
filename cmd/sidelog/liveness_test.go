package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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

func (s shell) listStores() []livenessOutput {
	s.t.Helper()
	return runJSON[struct{ Nodes []livenessOutput }](s, "status").Nodes
}

func (s shell) listLiveStores() []livenessOutput {
	s.t.Helper()
	return slices.DeleteFunc(s.listStores(), func(store livenessOutput) bool { return !store.Live })
}

// startOutsider starts a process that joins the shell's cluster. Without advertise, it advertises its own listener.
func (s shell) startOutsider(directory, advertise string) {
	s.t.Helper()
	s.startProcess(s.newCommand("serve", "--dir", directory, "--listen", devtest.ReserveAddresses(s.t, 1)[0],
		"--advertise", advertise, "--join", strings.Join(s.addresses, ",")))
}

// waitForRefusal waits until status gives that reason, and requires that liveStores stay the live ones meanwhile.
func (s shell) waitForRefusal(liveStores []livenessOutput, reason string) {
	s.t.Helper()
	waitUntil(s.t, "status says: "+reason, func() bool {
		require.Subset(s.t, liveStores, s.listLiveStores())
		return strings.Contains(s.run("status"), reason)
	})
}

func TestNodeThatOthersCannotReachIsNotLive(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	_, foreign := startCluster(t, devcluster.Config{})
	liveStores := sh.listLiveStores()
	checkClusterIDFlag(sh, foreign.Nodes[0])
	unused, foreignAddress, taken := devtest.ReserveAddresses(t, 1)[0], foreign.Nodes[0].Address, cluster.Nodes[1].Address
	for _, advertise := range []string{unused, foreignAddress, taken} {
		sh.startOutsider(t.TempDir(), advertise)
	}
	sh.waitForRefusal(liveStores, unused+" does not answer")
	sh.waitForRefusal(liveStores, foreignAddress+" leads to a node of cluster")
	sh.waitForRefusal(liveStores, taken+" leads to another node")

	var names []string
	for index := range 12 {
		names = append(names, fmt.Sprint("g", index))
	}
	sh.run(append([]string{"group", "create"}, names...)...)
	require.Equal(t, liveStores, sh.listLiveStores())
	devtest.KillNodes(t, cluster.Nodes[0])
	for _, name := range names {
		sh.withInput(name).run("append", name)
		require.ElementsMatch(t, cluster.Addresses(), sh.getGroupStatus(name).Replicas)
	}
}

// checkClusterIDFlag runs commands that are given the address of a foreign node.
func checkClusterIDFlag(sh shell, foreign *devcluster.Node) {
	clusterID := runJSON[struct {
		ID string `json:"cluster_id"`
	}](sh, "status").ID
	sh.via(foreign).requireFailure("expected cluster "+clusterID, "group", "create", "g", "--cluster-id", clusterID)
	sh.requireFailure("invalid cluster ID", "status", "--cluster-id", "12")
	sh.addresses = []string{foreign.Address, sh.addresses[0]}
	sh.requireFailure("belong to different clusters", "status")
	require.Contains(sh.t, sh.runScript("SIDELOG_CLUSTER_ID="+clusterID+" sidelog status"), clusterID)

	unjoined := devtest.ReserveAddresses(sh.t, 1)[0]
	sh.startProcess(sh.newCommand("serve", "--dir", sh.t.TempDir(), "--listen", unjoined))
	require.Contains(sh.t, sh.run("node", "status", unjoined, "--cluster-id", clusterID), unjoined)
}

func TestCopyOfRunningNodeDoesNotDisplaceIt(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	sh.withInput("before").run("append", "g")
	liveStores := sh.listLiveStores()
	original := sh.findMetaFollower(cluster)
	// The peers hold no evidence against a current copy of an idle node (I7).
	sh.waitForVerify()
	directory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, original.Pause())
	require.NoError(t, os.CopyFS(directory, os.DirFS(original.Directory)))
	require.NoError(t, original.Resume())
	sh.startOutsider(directory, "")

	// A copy that is found to be outdated joins as a fourth store instead.
	waitUntil(t, "the copy has reported", func() bool {
		stores := sh.listStores()
		require.Subset(t, stores, liveStores)
		return len(stores) == len(liveStores)+1
	})
	sh.withInput("after").run("append", "g")
	waitUntil(t, "the copy has joined as a new store", func() bool { return len(sh.listLiveStores()) == len(liveStores)+1 })
	require.Subset(t, sh.listStores(), liveStores)
	require.NotContains(t, readFile(t, original.LogPath), "store is lost")
	require.Equal(t, "before\nafter\n", sh.run("read", "g"))
}

func TestMovedNodeReturnsAfterAnEmptyNodeTookItsAddress(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	moved := sh.findMetaFollower(cluster)
	formerAddress := moved.Address
	devtest.KillNodes(t, moved)
	sh.startProcess(sh.newCommand("serve", "--dir", t.TempDir(), "--listen", formerAddress, "--join", strings.Join(sh.addresses, ",")))
	storeID := runJSON[livenessOutput](sh, "node", "status", formerAddress).StoreID
	waitUntil(t, "the empty node is live", func() bool {
		return slices.ContainsFunc(sh.listLiveStores(), func(store livenessOutput) bool { return store.StoreID == storeID })
	})
	moved.SetAddress(devtest.ReserveAddresses(t, 1)[0])
	devtest.StartNodes(t, moved)
	waitUntil(t, "both nodes are live", func() bool { return len(sh.listLiveStores()) == 4 })
}

// findMetaFollower returns the first running node that does not lead the meta group.
func (s shell) findMetaFollower(cluster *devcluster.Cluster) *devcluster.Node {
	s.t.Helper()
	leader := runJSON[struct {
		Address string `json:"meta_leader"`
	}](s, "status")
	return cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *devcluster.Node) bool { return node.IsRunning() && node.Address != leader.Address })]
}

package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// displacement is a cluster of five nodes whose group g was recovered with the record "kept". The returning nodes also have "later".
type displacement struct {
	// shell has only the addresses of the other nodes.
	shell
	cluster           *devcluster.Cluster
	returning, others []*devcluster.Node
	displacedName     string
}

func recoverFromLaggingReplica(t *testing.T, stopNode func(*devcluster.Node) error) displacement {
	sh, cluster := startFiveNodes(t)
	sh.run("group", "create", "g")
	sh.withInput("kept").run("append", "g")
	waitForReplicas(t, sh, "g")
	nodes := findReplicaNodes(sh, cluster, "g")
	d := displacement{shell: shell{t: t}, cluster: cluster, returning: nodes[:2], displacedName: fmt.Sprint("g.displaced-", sh.listGroupIDs()["g"])}
	for _, node := range cluster.Nodes {
		if node != nodes[0] && node != nodes[1] {
			d.others, d.addresses = append(d.others, node), append(d.addresses, node.Address)
		}
	}
	require.NoError(t, nodes[2].Stop())
	sh.withInput("later").run("append", "g")
	for _, node := range d.returning {
		require.NoError(t, stopNode(node))
	}
	devtest.StartNodes(t, nodes[2])
	d.markLost(d.returning...)
	require.Contains(t, d.run("recover", "group", "g", "--accept-data-loss"), "kept offsets [0, 1)")
	d.withInput("other").run("append", "g")
	return d
}

func (d displacement) waitForDisplacedGroup() {
	d.t.Helper()
	waitUntil(d.t, "the former group is retired", func() bool {
		preview, _, _ := d.tryRun("recover", "group", d.displacedName)
		return d.countLiveNodes() == len(d.cluster.Nodes) && strings.Contains(preview, "would keep offsets [0, 2)")
	})
}

func (d displacement) requireBothGroups() {
	d.t.Helper()
	d.run("recover", "group", "--all", "--accept-data-loss")
	require.Equal(d.t, "kept\nlater\n", d.run("read", d.displacedName))
	require.Equal(d.t, "kept\nother\n", d.run("read", "g"))
	d.waitForVerify()
}

func TestDisplacedGroupOfResumedNodesIsUnavailableUntilItsRecovery(t *testing.T) {
	t.Parallel()
	d := recoverFromLaggingReplica(t, (*devcluster.Node).Pause)
	for _, node := range d.returning {
		require.NoError(t, node.Resume())
	}
	d.waitForDisplacedGroup()
	_, stderr, err := d.tryRun("read", d.displacedName, "--timeout", "6s")
	require.Error(t, err)
	require.NotRegexp(t, "deleted|does not exist", stderr)
	d.requireBothGroups()
}

func TestRecordsOfReturningNodesOutliveALaterMetaRecovery(t *testing.T) {
	t.Parallel()
	d := recoverFromLaggingReplica(t, (*devcluster.Node).Kill)
	d.waitForVerify()
	devtest.KillNodes(t, d.others...)
	devtest.StartNodes(t, d.others[0])
	d.via(d.others[0]).run("recover", "meta", "--accept-data-loss")
	devtest.StartNodes(t, d.others[1:]...)
	waitUntil(t, "the other nodes have reported their tombstones", func() bool { return d.countLiveNodes() == len(d.others) })
	devtest.StartNodes(t, d.returning...)
	d.waitForDisplacedGroup()
	d.requireBothGroups()
}

func TestRecordsInTheLostStoreOfAReturningNodeAreKept(t *testing.T) {
	t.Parallel()
	d := recoverFromLaggingReplica(t, (*devcluster.Node).Kill)
	for _, node := range d.returning {
		zeroFiles(t, node, "db/MANIFEST-*")
	}
	devtest.StartNodes(t, d.returning...)
	d.waitForDisplacedGroup()
	d.requireBothGroups()
}

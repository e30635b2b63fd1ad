package recovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// displacement is a cluster of five nodes whose group g was recovered with the record "kept". The returning nodes also have "later".
type displacement struct {
	// Shell has only the addresses of the other nodes.
	clitest.Shell
	cluster           *devcluster.Cluster
	returning, others []*devcluster.Node
	displacedName     string
}

func recoverFromLaggingReplica(t *testing.T, stopNode func(*devcluster.Node) error) displacement {
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "g")
	sh.WithInput("kept").Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	nodes := clitest.FindReplicaNodes(sh, cluster, "g")
	d := displacement{Shell: clitest.Shell{T: t}, cluster: cluster, returning: nodes[:2], displacedName: fmt.Sprint("g.displaced-", sh.ListGroupIDs()["g"])}
	for _, node := range cluster.Nodes {
		if node != nodes[0] && node != nodes[1] {
			d.others, d.Addresses = append(d.others, node), append(d.Addresses, node.Address)
		}
	}
	require.NoError(t, nodes[2].Stop())
	sh.WithInput("later").Run("append", "g")
	for _, node := range d.returning {
		require.NoError(t, stopNode(node))
	}
	devtest.StartNodes(t, nodes[2])
	d.MarkLost(d.returning...)
	require.Contains(t, d.Run("recover", "group", "g", "--accept-data-loss"), "kept offsets [0, 1)")
	d.WithInput("other").Run("append", "g")
	return d
}

func (d displacement) waitForDisplacedGroup() {
	d.T.Helper()
	clitest.WaitUntil(d.T, "the former group is retired", func() bool {
		preview, _, _ := d.TryRun("recover", "group", d.displacedName)
		return d.CountLiveNodes() == len(d.cluster.Nodes) && strings.Contains(preview, "would keep offsets [0, 2)")
	})
}

func (d displacement) requireBothGroups() {
	d.T.Helper()
	d.Run("recover", "group", "--all", "--accept-data-loss")
	require.Equal(d.T, "kept\nlater\n", d.Run("read", d.displacedName))
	require.Equal(d.T, "kept\nother\n", d.Run("read", "g"))
	d.WaitForVerify()
}

func TestDisplacedGroupOfResumedNodesIsUnavailableUntilItsRecovery(t *testing.T) {
	devtest.RunInParallel(t)
	d := recoverFromLaggingReplica(t, (*devcluster.Node).Pause)
	for _, node := range d.returning {
		require.NoError(t, node.Resume())
	}
	d.waitForDisplacedGroup()
	_, stderr, err := d.TryRun("read", d.displacedName, "--timeout", "6s")
	require.Error(t, err)
	require.NotRegexp(t, "deleted|does not exist", stderr)
	d.requireBothGroups()
}

func TestRecordsOfReturningNodesOutliveALaterMetaRecovery(t *testing.T) {
	devtest.RunInParallel(t)
	d := recoverFromLaggingReplica(t, (*devcluster.Node).Kill)
	d.WaitForVerify()
	devtest.KillNodes(t, d.others...)
	devtest.StartNodes(t, d.others[0])
	d.Via(d.others[0]).Run("recover", "meta", "--accept-data-loss")
	devtest.StartNodes(t, d.others[1:]...)
	clitest.WaitUntil(t, "the other nodes have reported their tombstones", func() bool { return d.CountLiveNodes() == len(d.others) })
	devtest.StartNodes(t, d.returning...)
	d.waitForDisplacedGroup()
	d.requireBothGroups()
}

func TestRecordsInTheLostStoreOfAReturningNodeAreKept(t *testing.T) {
	devtest.RunInParallel(t)
	d := recoverFromLaggingReplica(t, (*devcluster.Node).Kill)
	for _, node := range d.returning {
		zeroFiles(t, node, "db/MANIFEST-*")
	}
	devtest.StartNodes(t, d.returning...)
	d.waitForDisplacedGroup()
	d.requireBothGroups()
}

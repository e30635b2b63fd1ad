package recovery

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// No learner can store the payload, so the recovered group has one copy when that copy's node is lost (I13).
func TestFormerReplicasOutliveTheOnlyCopyOfARecoveredGroup(t *testing.T) {
	devtest.RunInParallel(t)
	checkLossOfTheOnlyCopy(t, false)
}

func TestFormerReplicasOutliveTheOnlyCopyAndTheMetaGroup(t *testing.T) {
	devtest.RunInParallel(t)
	checkLossOfTheOnlyCopy(t, true)
}

func checkLossOfTheOnlyCopy(t *testing.T, losesMetaGroup bool) {
	payload := clitest.GenerateData(1, clitest.SideloadedBytes)
	var formerID uint64
	var addresses []string
	sh, cluster, preview := startStoppedGroups(t, devcluster.Config{NodeCount: 4, FaultLayer: true}, func(sh clitest.Shell) {
		sh.Run("group", "create", "g")
		sh.WithInput(payload).Run("append", "g")
		clitest.WaitForReplicas(t, sh, "g")
		status := sh.GetGroupStatus("g")
		formerID, addresses = status.GroupId, status.Replicas
	}, damagedTail{"g", 1, []string{"damaged-record", "last-record"}})
	nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return !slices.Contains(addresses, node.Address) })
	countFormerFiles := func() int {
		return len(clitest.ListFiles(t, filepath.Dir(nodes[0].Directory), "node*", "side", fmt.Sprintf("g%d-*", formerID)))
	}
	isRecipient := func(node *devcluster.Node) bool { return strings.Contains(preview, " from "+node.Address+";") }
	recipient, others := nodes[slices.IndexFunc(nodes, isRecipient)], slices.DeleteFunc(slices.Clone(cluster.Nodes), isRecipient)
	failWrites := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "side/*", Error: faultfs.EIO}
	for _, node := range others {
		require.NoError(t, node.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{failWrites}}))
	}
	command := sh.NewCommand("recover", "group", "g", "--accept-data-loss", "--fill-lost")
	require.NoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }() // It waits for three copies.
	clitest.WaitUntil(t, "the recipient has destroyed its former replica", func() bool { return countFormerFiles() < 3 })
	_, _, err := sh.WithInput("lost").TryRun("append", "g", "--timeout", "2s")
	require.Error(t, err)
	sh.RequireFailure("has 1 of the 3 voters that writes need", "recover", "group", "--all", "--accept-data-loss", "--timeout", "2s")

	devtest.KillNodes(t, cluster.Nodes...)
	if losesMetaGroup {
		// A single node is no majority.
		first := slices.IndexFunc(others, func(node *devcluster.Node) bool { return slices.Contains(nodes, node) })
		devtest.StartNodes(t, others[first])
		sh.Via(others[first]).Run("recover", "meta", "--accept-data-loss")
		others = slices.Delete(others, first, first+1)
	}
	devtest.StartNodes(t, others...)
	clitest.WaitUntil(t, "the former replicas are found", func() bool {
		preview, _, _ = sh.TryRun("recover", "group", "g")
		return strings.Contains(preview, "would keep offsets [0, 3)")
	})
	require.Equal(t, 2, countFormerFiles(), "%s is down", recipient.Address)
	if !losesMetaGroup {
		sh.MarkLost(recipient)
	}
	// A recovered catalog cannot tell from a learner's configuration that its group took no writes.
	hasAdoptedSuccessor := losesMetaGroup && sh.ListGroupIDs()["g"] != formerID
	acceptFlag := fmt.Sprint("--accept-unverified=", hasAdoptedSuccessor)
	require.Len(t, clitest.RunJSONLines[api.RecoverGroupResponse](sh, "recover", "group", "g", "--accept-data-loss", "--fill-lost", acceptFlag), 1)
	clitest.RequireSameBytes(t, payload+"last-record", sh.Run("read", "g", "--raw"))
	if hasAdoptedSuccessor {
		// Nor does it know what the first recovery has kept, so it lists the former group again.
		displacedName := fmt.Sprint("g.displaced-", formerID)
		clitest.WaitUntil(t, "the former group is listed", func() bool { return sh.ListGroupIDs()[displacedName] == formerID })
		sh.Run("group", "delete", displacedName, "--force")
	}
	clitest.WaitUntil(t, "the former replicas are destroyed", func() bool { return countFormerFiles() == 0 })
}

func TestRecoverGroupFailsWhenItsOnlyCopyIsLost(t *testing.T) {
	devtest.RunInParallel(t)
	payload := clitest.GenerateData(1, clitest.SideloadedBytes)
	sh, cluster, preview := startStoppedGroups(t, devcluster.Config{FaultLayer: true}, func(sh clitest.Shell) {
		sh.Run("group", "create", "g")
		sh.WithInput(payload).Run("append", "g")
		clitest.WaitForReplicas(t, sh, "g")
	}, damagedTail{"g", 1, []string{"damaged-record", "last-record"}})
	isRecipient := func(node *devcluster.Node) bool { return strings.Contains(preview, " from "+node.Address+";") }
	recipient, others := cluster.Nodes[slices.IndexFunc(cluster.Nodes, isRecipient)], slices.DeleteFunc(slices.Clone(cluster.Nodes), isRecipient)
	failWrites := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "side/*", Error: faultfs.EIO}
	for _, node := range others {
		require.NoError(t, node.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{failWrites}}))
	}
	formerID, output := sh.ListGroupIDs()["g"], make(chan string, 1)
	go func() {
		_, stderr, _ := sh.TryRun("recover", "group", "g", "--accept-data-loss", "--fill-lost", "--timeout", "60s")
		output <- stderr
	}()
	clitest.WaitUntil(t, "the group is replaced", func() bool { return sh.ListGroupIDs()["g"] != formerID })
	devtest.KillNodes(t, recipient)
	zeroFiles(t, recipient, "db/MANIFEST-*")
	devtest.StartNodes(t, recipient)
	require.Contains(t, <-output, "group g has lost its copy on "+recipient.Address)

	for _, node := range others {
		require.NoError(t, node.SetDiskFaults(t.Context(), faultfs.Faults{}))
	}
	sh.Run("recover", "group", "g", "--accept-data-loss", "--fill-lost")
	clitest.RequireSameBytes(t, payload+"last-record", sh.Run("read", "g", "--raw"))
}

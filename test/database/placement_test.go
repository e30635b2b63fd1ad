// Package databasetest tests, on real processes, what a database on the nodes' machines relies on: placement and jobs.
package databasetest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

type groupStatus struct {
	Placement  string
	Replicas   []string
	NextOffset int `json:"next_offset"`
}

func getGroup(sh clitest.Shell, name string) *groupStatus {
	status := clitest.RunJSON[groupStatus](sh, "group", "status", name)
	slices.Sort(status.Replicas)
	return status
}

// sendRequest returns the status code, and the error code if any. header holds names and values.
func sendRequest(t *testing.T, method, url, body string, header ...string) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, response.Header.Get("Sidelog-Error-Code")
}

func TestManualGroupsStayWhileOthersMoveAndAfterARestore(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	founders := slices.Sorted(slices.Values(cluster.Addresses()))
	// Balancing moves the lowest IDs first.
	sh.Run("group", "create", "created", "--placement", "manual")
	sh.Run("group", "create", "changed", "reverted")
	sh.Run("group", "set", "changed", "reverted", "--placement", "manual")
	sh.Run("group", "create", "child", "--like", "changed")
	sh.Run("group", "set", "reverted", "--placement", "auto")
	args := []string{"group", "create"}
	for index := range 12 {
		args = append(args, fmt.Sprint("other-", index))
	}
	sh.Run(args...)
	sh.RequireFailure("exists with placement auto", "group", "create", "reverted", "--placement", "manual")
	sh.RequireFailure("expected auto or manual", "group", "set", "reverted", "--placement", "Manual ")
	sh.RequireFailure(`"missing" does not exist`, "group", "create", "orphan", "--like", "missing")
	sh.RequireFailure("cannot have 5 replicas", "group", "create", "large", "--like", "changed", "--replicas", "5")

	added, err := cluster.AddNode(t.Context())
	require.NoError(t, err)
	clitest.WaitUntil(t, "automatic groups have moved", func() bool { return strings.Count(sh.Run("group", "list"), added.Address) >= 6 })
	for _, name := range []string{"created", "changed", "child"} {
		require.Equal(t, &groupStatus{Placement: "manual", Replicas: founders}, getGroup(sh, name), name)
	}

	sh.Run("group", "move-replica", "changed", founders[0], added.Address, "--wait")
	status, _ := sendRequest(t, http.MethodPut, "http://"+founders[0]+"/v1/groups/sibling?like=changed&placement=manual", "")
	require.Equal(t, http.StatusOK, status)
	require.Equal(t, getGroup(sh, "changed"), getGroup(sh, "sibling"))
	require.Contains(t, getGroup(sh, "sibling").Replicas, added.Address)

	directory := t.TempDir()
	sh.Run("backup", directory)
	status, _ = sendRequest(t, http.MethodPut, "http://"+founders[0]+"/v1/groups/sibling/placement?placement=auto", "")
	require.Equal(t, http.StatusOK, status)
	require.Equal(t, "auto", getGroup(sh, "sibling").Placement)
	for name, expected := range map[string]string{"created": "manual", "changed": "manual", "reverted": "auto"} {
		sh.Run("restore", directory, name, "--as", name+"-copy")
		require.Equal(t, expected, getGroup(sh, name+"-copy").Placement, name)
	}
}

func TestPlacementSurvivesTheRecoveryOfTheMetaGroupAndOfItsGroup(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "created", "reverted", "--placement", "manual")
	sh.Run("group", "create", "changed")
	sh.Run("group", "set", "changed", "--placement", "manual")
	sh.Run("group", "set", "reverted", "--placement", "auto")
	expected := map[string]string{"created": "manual", "changed": "manual", "reverted": "auto"}
	survivor := clitest.Shell{T: t, Addresses: sh.Addresses[:1]}
	for name := range expected {
		sh.WithInput("record").Run("append", name)
		clitest.WaitUntil(t, "every replica has the record", func() bool {
			status, _ := sendRequest(t, http.MethodGet, "http://"+sh.Addresses[0]+"/v1/groups/"+name+"/records/0?consistency=follower", "")
			return status == http.StatusOK
		})
	}
	loseMajority(survivor, cluster)
	for name, placement := range expected {
		survivor.Run("recover", "group", name, "--accept-data-loss")
		require.Equal(t, placement, getGroup(survivor, name).Placement, name)
	}
}

// loseMajority empties all nodes but the first, and recovers the meta group.
func loseMajority(sh clitest.Shell, cluster *devcluster.Cluster) {
	lost := cluster.Nodes[1:]
	devtest.KillNodes(sh.T, lost...)
	for _, node := range lost {
		require.NoError(sh.T, node.Wipe())
	}
	devtest.StartNodes(sh.T, lost...)
	sh.Run("recover", "meta", "--accept-data-loss")
}

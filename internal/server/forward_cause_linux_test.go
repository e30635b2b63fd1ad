package server

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestDeletionOfALeaderlessGroupDoesNotBlameTheMetaGroup(t *testing.T) {
	t.Parallel()
	nodes := startFiveMetaVoters(t, &proxiedNetwork{t: t})
	c := testCaller{t: t}
	route, err := getSingleRoute(api.NewClusterClient(c.dial(nodes[0].Address)).CreateGroups(t.Context(), &api.CreateGroupsRequest{Groups: []string{"g"}}))
	require.NoError(t, err)
	members, others := splitByMembership(nodes[1:], route)
	devtest.KillNodes(t, members[:2]...)
	_, err = api.NewClusterClient(c.dial(others[0].Address)).DeleteGroup(t.Context(), &api.DeleteGroupRequest{Group: "g"})
	require.ErrorContains(t, err, "cannot seal group")
	require.NotContains(t, err.Error(), "the meta group is unavailable")
}

// The leader is reachable throughout, and the followers' refusals come after its failure.
func TestSlowFailureOfALiveLeaderIsReportedAsTheCause(t *testing.T) {
	t.Parallel()
	network := &proxiedNetwork{t: t}
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{ConfigureNode: network.addProxy})
	network.refuseTruncation(network.refuseAllTruncations)
	message := c.send("POST", c.outsider.Address, "/v1/groups/g/truncate?before=0", nil).requireRefusal(http.StatusServiceUnavailable, "unavailable")["message"]
	require.Contains(t, message, "stalled read")
	require.NotContains(t, message, "reachable leader")
}

func TestForwardedTruncationRunsOnAnEntryNodeThatHasTakenOver(t *testing.T) {
	t.Parallel()
	network := &proxiedNetwork{t: t}
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{ConfigureNode: network.addProxy})
	network.refuseTruncation(func() { c.moveLeader(c.follower.Advertise, "g") })
	c.send("POST", c.follower.Address, "/v1/groups/g/truncate?before=0", nil).requireStatus(http.StatusOK)
}

// refuseTruncation answers the next forwarded truncation like a leader whose disk hangs, after electionTimeout and beforeAnswer.
func (n *proxiedNetwork) refuseTruncation(beforeAnswer func()) {
	n.interceptTruncation(func() {
		time.Sleep(electionTimeout)
		beforeAnswer()
	})
}

// refuseAllTruncations also covers the attempt that a node relays if one of its links connects late.
func (n *proxiedNetwork) refuseAllTruncations() { n.interceptTruncation(n.refuseAllTruncations) }

func (n *proxiedNetwork) interceptTruncation(beforeAnswer func()) {
	const body = `{"code":"unavailable","outcome":"refused","message":"stalled read"}`
	n.interception.Store(&interception{regexp.MustCompile("^POST /v1/groups/g/truncate"), func() string {
		beforeAnswer()
		return fmt.Sprintf("HTTP/1.1 503 Service Unavailable\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	}})
}

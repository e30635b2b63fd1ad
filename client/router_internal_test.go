package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestLeaderSearchSkipsADegradedNodeUnlessAHintNamesIt(t *testing.T) {
	addresses := []string{"a.invalid:1", "b.invalid:1", "c.invalid:1"}
	c, err := New(Config{Addresses: addresses}) // It dials only for a request.
	require.NoError(t, err)
	defer c.Close()
	group := &Group{client: c}
	group.setRoute(addresses, addresses[0])
	router := group.newLeaderRouter()
	degraded := router.chooseNode()
	require.Nil(t, router.recordFailure(degraded, &api.Error{Code: api.Code_CODE_NOT_LEADER, NodeDegraded: true}, 0))
	for range addresses {
		target := router.chooseNode()
		require.NotEqual(t, degraded.address, target.address)
		require.Nil(t, router.recordFailure(target, &api.Error{Code: api.Code_CODE_NOT_LEADER}, 0))
	}
	require.Nil(t, router.recordFailure(router.chooseNode(), &api.Error{Code: api.Code_CODE_NOT_LEADER, LeaderAddress: degraded.address}, 0))
	require.Equal(t, degraded.address, router.chooseNode().address)
}

func TestLeaderSearchWaitsForTheTargetOfATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		addresses := []string{"a.invalid:1", "b.invalid:1", "c.invalid:1"}
		c, err := New(Config{Addresses: addresses}) // It dials only for a request.
		require.NoError(t, err)
		defer c.Close()
		group := &Group{client: c}
		group.setRoute(addresses, addresses[0])
		router := group.newLeaderRouter()
		refuseAttempt := func(leaderAddress string) string {
			require.Nil(t, router.recordFailure(router.chooseNode(), &api.Error{Code: api.Code_CODE_NOT_LEADER, LeaderAddress: leaderAddress}, 0))
			return router.chooseNode().address
		}
		require.Equal(t, addresses[1], refuseAttempt(addresses[1]))
		require.Equal(t, addresses[1], refuseAttempt(""))
		time.Sleep(transferElectionTimeout)
		require.Equal(t, addresses[2], refuseAttempt(""))
	})
}

// A replaced leader that has not noticed sends no redirect for any of its groups.
func TestAbandonedAttemptMakesTheOtherRoutesToItsNodeStale(t *testing.T) {
	addresses := []string{"a.invalid:1", "b.invalid:1", "c.invalid:1"}
	c, err := New(Config{Addresses: addresses}) // It dials only for a request.
	require.NoError(t, err)
	defer c.Close()
	probedGroup, otherGroup := &Group{client: c}, &Group{client: c}
	probedGroup.setRoute(addresses, addresses[0])
	otherGroup.setRoute(addresses, addresses[0])
	formerLeader := c.getNode(addresses[0])
	require.Equal(t, formerLeader, otherGroup.newLeaderRouter().chooseNode())

	probedGroup.lastProbe.Store(&probeResult{leader: c.getNode(addresses[1]), startTime: time.Now()})
	require.True(t, probedGroup.newLeaderRouter().pollStalledAttempt(formerLeader, &stall{startTime: time.Now().Add(-stallThreshold)}))
	require.Equal(t, addresses[1], otherGroup.newLeaderRouter().chooseNode().address)
}

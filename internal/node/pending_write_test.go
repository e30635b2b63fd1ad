package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/faultfs"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

// checkReadBesidePendingWrite stalls every sync, sends one keyed append attemptCount times, and returns an error if read waits for the stall's end.
func (c *testCluster) checkReadBesidePendingWrite(attemptCount int, read func(testGroup, *testNode) error) error {
	const stallDuration = 500 * time.Millisecond
	g := c.createGroup()
	_, err := g.tryAppend([]byte("saved"), &api.AppendOptions{IdempotencyKey: "saved"})
	require.NoError(c.t, err)
	leader := g.getLeader()
	setFaults := func(rules ...faultfs.Rule) {
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{Rules: rules})
		}
	}
	setFaults(faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true})
	for range attemptCount {
		leader.Append(&api.AppendRequest{
			GroupId: g.id, Records: []*api.NewRecord{{Data: []byte("pending")}}, Options: &api.AppendOptions{IdempotencyKey: "pending"},
		}, func(*api.AppendResponse) {})
		time.Sleep(10 * time.Millisecond)
	}
	startTime := time.Now()
	time.AfterFunc(stallDuration, func() { setFaults() })
	err = read(g, leader)
	elapsed := time.Since(startTime)
	time.Sleep(stallDuration)
	require.NoError(c.t, err)
	if elapsed >= stallDuration {
		return fmt.Errorf("the read waited %v for the leader's pending write", elapsed)
	}
	return nil
}

func TestKeysAreListedWhileTheLeaderCannotWrite(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		violation := c.checkReadBesidePendingWrite(1, func(g testGroup, leader *testNode) error {
			_, err := leader.ListKeys(t.Context(), &api.ListKeysRequest{GroupId: g.id})
			return err
		})
		knownbug.ExpectFailure(t, "A backup of a group with keys waits for its leader's pending writes", violation)
	})
}

func TestLeaderReadPassesTheRepeatOfAPendingWrite(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		read := func(g testGroup, leader *testNode) error {
			_, err := g.getStatus(leader, api.Consistency_CONSISTENCY_LEADER)
			return err
		}
		require.NoError(t, c.checkReadBesidePendingWrite(1, read))
		knownbug.ExpectFailure(t, "Leader reads wait behind the repeat of a write that cannot commit", c.checkReadBesidePendingWrite(2, read))
	})
}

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

func TestKeysAreListedWhileTheLeaderCannotWrite(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const stallDuration = 500 * time.Millisecond
		g := c.createGroup()
		_, err := g.tryAppend([]byte("keyed"), &api.AppendOptions{IdempotencyKey: "key"})
		require.NoError(t, err)
		leader := g.getLeader()
		setFaults := func(rules ...faultfs.Rule) {
			for _, n := range c.nodes {
				n.setFaults(faultfs.Faults{Rules: rules})
			}
		}
		setFaults(faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true})
		leader.Append(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{Data: []byte("pending")}}}, func(*api.AppendResponse) {})
		time.Sleep(10 * time.Millisecond)
		startTime := time.Now()
		time.AfterFunc(stallDuration, func() { setFaults() })
		_, err = leader.ListKeys(t.Context(), &api.ListKeysRequest{GroupId: g.id})
		elapsed := time.Since(startTime)
		time.Sleep(stallDuration)
		require.NoError(t, err)
		var violation error
		if elapsed >= stallDuration {
			violation = fmt.Errorf("ListKeys waited %v for the leader's pending write", elapsed)
		}
		knownbug.ExpectFailure(t, "A backup of a group with keys waits for its leader's pending writes", violation)
	})
}

package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// The nodes are processes, because the memory of so many streams would count against every node of the test process.
func TestTailsAtTheStreamLimitBlockNoOtherCall(t *testing.T) {
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), 4*waitTimeout)
	defer cancel()
	log, subscribers := c.dialLog(c.leader), make([]*testSubscriber, maxStreams)
	for index := range subscribers {
		subscribers[index] = subscribe(ctx, t, log, "g")
	}
	for _, subscriber := range subscribers {
		subscriber.receiveUntil(func() bool { return subscriber.lastEvents["g"] != nil })
	}

	surplus, err := log.Subscribe(ctx)
	require.NoError(t, err, "a further call of the connection must reach the node")
	_, err = surplus.Recv()
	requireCode(t, api.Code_CODE_OVERLOADED, err)
	appends, err := log.AppendStream(ctx)
	require.NoError(t, err)
	require.Nil(t, appendPipelined(t, appends, 0, 1)[0].Error)
}

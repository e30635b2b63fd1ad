package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestTailsAtTheStreamLimitBlockNoOtherCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, _ := c.createGroup(c.addresses[0], "g")
	ctx, cancel := context.WithTimeout(withDirectRouting(t.Context()), 4*waitTimeout)
	defer cancel()
	log := api.NewLogClient(c.dial(leader))
	for range maxStreams {
		subscriber := subscribe(ctx, t, log, "g")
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

package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestOnlyContinuedRefusalsEndASubscribedGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &watch{group: &Group{name: "g"}}
		refusal, outage := api.Refusedf(api.Code_CODE_OVERLOADED, "no capacity"), api.Refusedf(api.Code_CODE_UNAVAILABLE, "no connection")
		require.Nil(t, w.recordRefusal(refusal))
		require.Nil(t, w.recordRefusal(outage))
		time.Sleep(refusalTimeout)
		// One replica stays down, and the others keep refusing.
		for range refusalTimeout / maxRetryDelay {
			require.Nil(t, w.recordRefusal(refusal))
			require.Nil(t, w.recordRefusal(outage))
			time.Sleep(maxRetryDelay)
		}
		require.NotNil(t, w.recordRefusal(refusal))
	})
}

func TestOutdatedTruncatedErrorSubscribesAgain(t *testing.T) {
	stream := &subscribeStream{wake: make(chan struct{}, 1)}
	w := &watch{group: &Group{name: "g", id: 2}, nextOffset: 8, stream: stream, router: &replicaRouter{}}
	s := &Subscription{lifetime: t.Context(), events: make(chan queuedEvent, 1), watches: map[uint64]*watch{2: w}}
	// A page of the earlier Add passes the first offset before the node refuses offset 8.
	s.handleEvent(stream, &api.SubscribeEvent{GroupId: 2, Page: &api.ReadResponse{Records: []*api.Record{{Offset: 8}, {Offset: 9}}}})
	s.handleEvent(stream, &api.SubscribeEvent{GroupId: 2, Error: &api.Error{Code: api.Code_CODE_TRUNCATED, FirstOffset: 9}})
	require.Len(t, stream.unsent, 1)
	require.EqualValues(t, 10, stream.unsent[0].Add[0].FromOffset)
}

func TestDamageAtDifferentOffsetsDoesNotEndASubscribedGroup(t *testing.T) {
	group := &Group{name: "g", client: &Client{}}
	group.route.Store(&route{replicas: []*node{{}, {}, {}}})
	w := &watch{group: group, router: group.newReplicaRouter()}
	for offset := range uint64(10) {
		require.Nil(t, w.router.recordFailure(nil, api.Refusedf(api.Code_CODE_DAMAGED, "offset %d", offset), 0))
		w.advance(&api.ReadResponse{Records: []*api.Record{{Offset: offset}}})
	}
}

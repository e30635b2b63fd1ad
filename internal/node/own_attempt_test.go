package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestKeyIdentifiesTheAttemptOfAForgottenProducer(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		kinds := []*api.AppendOptions{{IdempotencyKey: "key"}, {IdempotencyKey: "stream", Stream: &api.StreamPosition{Digest: make([]byte, api.DigestBytes)}}}
		sendAppend := func(index int, producerID, sequence uint64) *api.AppendResponse {
			options := kinds[index].CloneVT()
			options.Producer = &api.Producer{Id: producerID, Sequence: sequence + uint64(index)}
			return g.appendWithOptions([]byte("record"), options)
		}
		for index := range kinds {
			sendAppend(index, 1, 1)
		}
		for offset := range uint64(1100) {
			g.appendWithOptions([]byte("other"), &api.AppendOptions{Producer: &api.Producer{Id: 10 + offset, Sequence: 1, MinOffset: offset}})
		}
		for index := range kinds {
			require.True(t, sendAppend(index, 1, 1).OwnAttempt)
			for _, response := range []*api.AppendResponse{sendAppend(index, 1, 5), sendAppend(index, 2, 1)} {
				require.True(t, response.Duplicate && !response.OwnAttempt)
			}
		}

		page, err := g.getLeader().ListKeys(t.Context(), &api.ListKeysRequest{GroupId: g.id})
		require.NoError(t, err)
		record := &pb.KeyRecord{}
		require.NoError(t, record.UnmarshalVT(page.Keys[0].Record))
		require.Zero(t, record.AttemptHash, "a restored group has no producers")
	})
}

package node

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

func TestKeyIdentifiesTheAttemptOfAForgottenProducer(t *testing.T) {
	t.Parallel()
	runClusterAtEachVersion(t, func(t *testing.T, c *testCluster) {
		g, isVersion4 := c.createGroup(), c.nodes[0].GetClusterVersion() >= pb.ClusterVersion4
		kinds := []*api.AppendOptions{{IdempotencyKey: "key"}}
		if isVersion4 {
			kinds = append(kinds, &api.AppendOptions{IdempotencyKey: "stream", Stream: &api.StreamPosition{Digest: make([]byte, api.DigestBytes)}})
		}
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
			var violation error
			if !sendAppend(index, 1, 1).OwnAttempt {
				violation = errors.New("the retry is not reported as an own attempt")
			}
			if isVersion4 {
				require.NoError(t, violation)
			} else {
				knownbug.ExpectFailure(t, "Before cluster version 4, a keyed append can report its own retry as a duplicate", violation)
			}
			for _, response := range []*api.AppendResponse{sendAppend(index, 1, 5), sendAppend(index, 2, 1)} {
				require.True(t, response.Duplicate && !response.OwnAttempt)
			}
		}

		page, err := g.getLeader().ListKeys(t.Context(), &api.ListKeysRequest{GroupId: g.id})
		require.NoError(t, err)
		record := &pb.KeyRecord{}
		require.NoError(t, record.UnmarshalVT(page.Keys[0].Record))
		require.Zero(t, record.AttemptHash, "a backup must restore below cluster version 4")
	})
}

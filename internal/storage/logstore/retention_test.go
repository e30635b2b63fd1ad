package logstore

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

func TestFindOversizedKeepsTheLongestSuffixWithinMaxBytes(t *testing.T) {
	n := startTestNode(t)
	n.runScript("create g2\nappend g2 index=2 term=2 10 20 - 30 40\ncommit")
	log := n.logs[2]
	for maxBytes, expectedOffset := range map[uint64]uint64{math.MaxUint64: 0, 100: 0, 99: 1, 90: 1, 70: 2, 69: 3, 40: 3, 39: 4, 0: 4} {
		offset, err := n.store.FindOversized(2, log.GetBase(), log.GetLast(), maxBytes)
		require.NoError(t, err)
		require.Equal(t, log.GetFirstOffset()+expectedOffset, offset, "maxBytes %d", maxBytes)
	}
}

func matchSequencesBelow(minSequence uint64) func(*pb.KeyRecord) bool {
	return func(record *pb.KeyRecord) bool { return record.Result.GetSequence() < minSequence }
}

func TestDeleteKeysSkipsReusedKey(t *testing.T) {
	n := startTestNode(t)
	n.runScript("create g2\nkey g2 id=1 offset=1\nkey g2 id=2 offset=2\ncommit")
	require.NoError(t, n.store.DeleteKeys(2, matchSequencesBelow(1), func(write *Write) error {
		n.runScript("key g2 id=2 offset=7\ncommit")
		return n.store.Commit(write)
	}))
	pruned, err := n.store.GetKey(2, KeyHash{1})
	require.NoError(t, err)
	require.Nil(t, pruned)
	reused, err := n.store.GetKey(2, KeyHash{2})
	require.NoError(t, err)
	require.True(t, reused.GetResult().EqualVT(&pb.AppendResult{Offset: 7}))
}

package logstore

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

// makeKeyRecord returns a record whose hash sorts in the opposite order to id.
func makeKeyRecord(id byte, sequence uint64) *pb.KeyRecord {
	hash := KeyHash{^id}
	return &pb.KeyRecord{KeyHash: hash[:], Result: &pb.AppendResult{Sequence: sequence}}
}

// putKeys commits the keys from first through last, each with its sequence as its ID.
func (n *testNode) putKeys(groupID uint64, first, last byte) {
	for id := first; id <= last; id++ {
		n.logs[groupID].PutKey(makeKeyRecord(id, uint64(id)))
	}
	n.commitLog(n.logs[groupID])
}

func (n *testNode) commitLog(log *Log) {
	require.NoError(n.t, n.store.Commit(log.TakeWrite()))
}

func (n *testNode) commitWrite(write *Write) error { return n.store.Commit(write) }

func (n *testNode) listSequences(groupID, after, through uint64) (sequences []uint64) {
	require.NoError(n.t, n.store.VisitKeys(groupID, after, through, func(record *pb.KeyRecord) bool {
		sequences = append(sequences, record.Result.Sequence)
		return true
	}))
	return sequences
}

func (n *testNode) countRows(prefix byte, groupID uint64) (rowCount int) {
	require.NoError(n.t, scan(n.store.db, makeGroupBounds(prefix, groupID), func(_, _ []byte) error {
		rowCount++
		return nil
	}))
	return rowCount
}

func TestVisitKeysReturnsARangeInSequenceOrder(t *testing.T) {
	n := startTestNode(t)
	n.runScript("create g2\ncreate g3\ncommit")
	n.putKeys(2, 1, 6)
	n.putKeys(3, 1, 2)
	require.Equal(t, []uint64{3, 4, 5}, n.listSequences(2, 2, 5))
	require.Empty(t, n.listSequences(2, 5, 5))

	n.logs[2].PutKey(makeKeyRecord(1, 7))
	n.commitLog(n.logs[2])
	require.NoError(t, n.store.DeleteKeys(2, matchSequencesBelow(4), n.commitWrite))
	require.Equal(t, []uint64{4, 5, 6, 7}, n.listSequences(2, 0, math.MaxUint64), "pruning also drops the earlier record of a reused key")
	require.Equal(t, 4, n.countRows(prefixKey, 2))

	n.runScript("remove g2\ncommit")
	require.Zero(t, n.countRows(prefixKey, 2)+n.countRows(prefixKeyIndex, 2))
	require.Equal(t, []uint64{1, 2}, n.listSequences(3, 0, math.MaxUint64))
}

func TestKeyIndexIsRebuiltAfterABootOfAnOlderBinary(t *testing.T) {
	n := startTestNode(t)
	n.runScript("create g2\ncreate g3\ncommit")
	n.putKeys(2, 1, 3)
	n.putKeys(3, 1, 3)
	n.close()
	n.open()
	require.True(t, n.store.hasKeyIndex.Load())

	// The older binary records its boot, prunes key 1 and stores key 4.
	const olderBootID = 7
	value, err := makeKeyRecord(4, 4).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, n.store.db.Set(makeKey(prefixBoot, olderBootID), appendUint64s(nil, n.store.GetSyncPosition().SyncCount+1), pebble.Sync))
	require.NoError(t, n.store.db.Delete(makeKeyRecordKey(2, makeKeyRecord(1, 1).KeyHash), pebble.Sync))
	require.NoError(t, n.store.db.Set(makeKeyRecordKey(2, makeKeyRecord(4, 4).KeyHash), value, pebble.Sync))
	for range 2 {
		n.close()
		n.open()
		require.Equal(t, []uint64{2, 3, 4}, n.listSequences(2, 0, math.MaxUint64))
	}

	commitCount := 0
	require.NoError(t, n.store.BuildKeyIndex(func(write *Write) error {
		if commitCount++; commitCount == 2 {
			n.runScript("remove g3\ncommit")
			n.putKeys(2, 5, 5)
		}
		return n.store.Commit(write)
	}))
	n.close()
	n.open()
	require.True(t, n.store.hasKeyIndex.Load())
	require.Equal(t, []uint64{2, 3, 4, 5}, n.listSequences(2, 0, math.MaxUint64))
	require.Zero(t, n.countRows(prefixKeyIndex, 3), "a replica that was removed during the scan")
}

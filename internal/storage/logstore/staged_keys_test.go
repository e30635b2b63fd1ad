package logstore

import (
	"cmp"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

func requireKeySequence(t *testing.T, log *Log, id byte, expected uint64) {
	t.Helper()
	hash, unsaved := KeyHash(makeKeyRecord(id, 0).KeyHash), PendingKeys{}
	for _, record := range log.GetUntakenKeys() {
		unsaved.Add(record)
	}
	stored, err := log.store.GetKey(log.groupID, hash)
	require.NoError(t, err)
	record := cmp.Or(unsaved.FindLatest(KeyTerm{TermKey, hash}, math.MaxUint64), stored)
	require.Equal(t, expected, record.GetResult().GetSequence())
}

func TestAppliedKeyDoesNotReplaceALaterStagedRecord(t *testing.T) {
	n := startTestNode(t)
	n.runScript("create g2\ncommit")
	n.putKeys(2, 1, 1)
	n.logs[2].StageKeys([]*pb.KeyRecord{makeKeyRecord(1, 2), makeKeyRecord(1, 3)}, 4)
	n.commitLog(n.logs[2])
	n.close()
	n.open()

	log := n.logs[2]
	require.EqualValues(t, 4, log.GetStagedSequence())
	require.Equal(t, []uint64{1}, n.listSequences(2, 0, 1), "the former state keeps its record")
	log.PutKey(makeKeyRecord(1, 2))
	requireKeySequence(t, log, 1, 3)
	log.PutKey(makeKeyRecord(1, 5))
	requireKeySequence(t, log, 1, 5)
}

func TestLookupFindsTheLatestOfTwoPendingRecords(t *testing.T) {
	var pending PendingKeys
	first, second := makeKeyRecord(1, 1), makeKeyRecord(1, 2)
	term := KeyTerm{TermKey, KeyHash(first.KeyHash)}
	pending.Add(first)
	pending.Add(second)
	require.Same(t, second, pending.FindLatest(term, math.MaxUint64))
	pending.Remove(first)
	require.Same(t, second, pending.FindLatest(term, math.MaxUint64))
}

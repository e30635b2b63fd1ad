package logstore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

// scanHook is a context that runs onRow for each row of BuildKeyFilter.
type scanHook struct {
	context.Context
	onRow func() error
}

func (h scanHook) Err() error { return h.onRow() }

func makeHashedKey(sequence uint64) *pb.KeyRecord {
	return &pb.KeyRecord{KeyHash: pb.HashKey(appendUint64s(nil, sequence)), Result: &pb.AppendResult{Sequence: sequence}}
}

func (n *testNode) putHashedKeys(groupID, first, last uint64) {
	for sequence := first; sequence <= last; sequence++ {
		n.logs[groupID].PutKey(makeHashedKey(sequence))
	}
	n.commitLog(n.logs[groupID])
}

// countFoundKeys returns how many of the keys from first through last GetKey finds, and for how many others it reads Pebble.
func (n *testNode) countFoundKeys(groupID, first, last uint64) (foundCount, missCount int) {
	previousCount := n.store.keyFilters.missCount.Load()
	for sequence := first; sequence <= last; sequence++ {
		record, err := n.store.GetKey(groupID, KeyHash(makeHashedKey(sequence).KeyHash))
		require.NoError(n.t, err)
		if record != nil {
			foundCount++
		}
	}
	return foundCount, int(n.store.keyFilters.missCount.Load() - previousCount)
}

func TestKeyFilterHasTheKeysFromBeforeDuringAndAfterItsBuild(t *testing.T) {
	n := startTestNode(t)
	n.runScript("create g2\ncreate g3\ncommit")
	n.putHashedKeys(2, 1, 10)
	keyCount := uint64(10)
	requireAllKeys := func() {
		foundCount, _ := n.countFoundKeys(2, 1, keyCount)
		require.EqualValues(t, keyCount, foundCount)
	}
	for _, buildErr := range []error{context.Canceled, nil, nil, context.Canceled} {
		require.ErrorIs(t, n.store.BuildKeyFilter(scanHook{t.Context(), func() error {
			keyCount++
			n.putHashedKeys(2, keyCount, keyCount)
			requireAllKeys()
			return buildErr
		}}), buildErr)
		n.putHashedKeys(2, keyCount+1, keyCount+1)
		keyCount += 2
		n.logs[2].StageKeys([]*pb.KeyRecord{makeHashedKey(keyCount)}, keyCount)
		n.commitLog(n.logs[2])
		requireAllKeys()
	}
	foundCount, missCount := n.countFoundKeys(3, 1, keyCount)
	require.Zero(t, foundCount+missCount, "the keys of another group")
}

func TestKeyFilterIsBuiltAgainWhenPrunedKeysCauseMisses(t *testing.T) {
	n := startTestNode(t)
	n.runScript("create g2\ncommit")
	n.countFoundKeys(2, 2, minMissCount)
	require.False(t, n.store.ClaimKeyFilterBuild())
	n.countFoundKeys(2, 1, 1)
	for range 2 {
		require.True(t, n.store.ClaimKeyFilterBuild())
		n.countFoundKeys(2, 1, minMissCount)
		require.False(t, n.store.ClaimKeyFilterBuild(), "during a build")
		require.NoError(t, n.store.BuildKeyFilter(t.Context()))
		_, missCount := n.countFoundKeys(2, 1, minMissCount)
		require.Zero(t, missCount)

		n.putHashedKeys(2, 1, minMissCount)
		require.NoError(t, n.store.DeleteKeys(2, matchSequencesBelow(minMissCount+1), n.commitWrite))
		require.False(t, n.store.ClaimKeyFilterBuild())
		foundCount, _ := n.countFoundKeys(2, 1, minMissCount)
		require.Zero(t, foundCount)
	}
}

func TestKeysThatAreCommittedBesideBuildsAreFound(t *testing.T) {
	n := startTestNode(t)
	n.runScript("create g2\ncommit")
	buildErr := make(chan error)
	keyCount := uint64(0)
	for range 20 {
		go func() { buildErr <- n.store.BuildKeyFilter(t.Context()) }()
		for range 20 {
			keyCount++
			n.putHashedKeys(2, keyCount, keyCount)
		}
		require.NoError(t, <-buildErr)
		foundCount, _ := n.countFoundKeys(2, 1, keyCount)
		require.EqualValues(t, keyCount, foundCount)
	}
}

func TestDeleteKeysKeepsTheKeysThatAreReusedDuringItsScan(t *testing.T) {
	const keyCount, reuseInterval = 5000, 100
	n := startTestNode(t)
	n.runScript("create g2\ncommit")
	n.putHashedKeys(2, 1, keyCount)
	commitCount := 0
	require.NoError(t, n.store.DeleteKeys(2, matchSequencesBelow(keyCount+1), func(write *Write) error {
		if commitCount++; commitCount == 1 {
			for sequence := uint64(1); sequence <= keyCount; sequence += reuseInterval {
				record := makeHashedKey(sequence)
				record.Result.Sequence += keyCount
				n.logs[2].PutKey(record)
			}
			n.commitLog(n.logs[2])
		}
		return n.store.Commit(write)
	}))
	require.Equal(t, 6, commitCount, "three writes of each table")
	foundCount, _ := n.countFoundKeys(2, 1, keyCount)
	require.Equal(t, keyCount/reuseInterval, foundCount)
	require.Len(t, n.listSequences(2, 0, 2*keyCount), keyCount/reuseInterval)
}

package logstore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

// Every fourth key stays, so that no table and no block holds only deletions.
func TestPrunedKeysAreFreedUnderLightTraffic(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		const keyCount = 40_000
		compactor, log, random := NewCompactor(n.store, 0), n.logs[2], rand.NewChaCha8([32]byte{})
		for sequence := range uint64(keyCount) {
			hash := make([]byte, len(KeyHash{}))
			_, _ = random.Read(hash)
			log.PutKey(&pb.KeyRecord{KeyHash: hash, Result: &pb.AppendResult{Sequence: sequence + 1}})
			if (sequence+1)%1000 == 0 {
				require.NoError(t, n.store.Commit(log.TakeWrite()))
			}
		}
		require.NoError(t, n.store.Compact(t.Context()))
		fullBytes := n.store.GetTableBytes()
		isExpired := func(record *pb.KeyRecord) bool { return record.Result.Sequence%4 != 0 }
		require.NoError(t, n.store.DeleteKeys(2, isExpired, func(write *Write) error { return n.store.Commit(write) }))
		for range 30 {
			n.appendRecord(3, 10)
			n.runCommand("commit")
			time.Sleep(CompactorInterval)
			require.NoError(t, compactor.CompactIfDue(t.Context(), 0))
		}
		require.Less(t, n.store.GetTableBytes(), fullBytes/3)
	})
}

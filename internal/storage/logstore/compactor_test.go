package logstore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func (n *testNode) putRandomKeys(groupID, first, end uint64) {
	log, random := n.logs[groupID], rand.NewChaCha8([32]byte{byte(groupID), byte(first / 1000)})
	for sequence := first; sequence < end; sequence++ {
		hash := make([]byte, len(KeyHash{}))
		_, _ = random.Read(hash)
		log.PutKey(&pb.KeyRecord{KeyHash: hash, Result: &pb.AppendResult{Sequence: sequence + 1}})
		if (sequence+1)%1000 == 0 {
			require.NoError(n.t, n.store.Commit(log.TakeWrite()))
		}
	}
}

// Each table holds keys of both groups, so none can be removed before the live keys are copied (I15).
func TestDeletedKeysAreFreedOnAFullDisk(t *testing.T) {
	skipEnumerationInRaceBuild(t)
	runOnSegments(t, func(t *testing.T, n *testNode) {
		require.NoError(t, n.fs.SetFaults(faultfs.Faults{CapacityBytes: testDiskBytes}))
		compactor := NewCompactor(n.store, 0)
		runCompactor := func() {
			for range 30 {
				time.Sleep(CompactorInterval)
				_ = compactor.CompactIfDue(t.Context(), 0) // The size of the tables shows the result.
			}
		}
		for first := uint64(0); first < 12_000; first += 1000 {
			n.putRandomKeys(2, 3*first, 3*(first+1000))
			n.putRandomKeys(3, first, first+1000)
		}
		n.runCommand("compact")
		runCompactor()
		fullBytes := n.store.GetTableBytes()
		require.NoError(t, n.store.Commit(n.logs[2].Destroy(1)))
		require.NoError(t, n.store.db.Flush())
		n.fillDisk(0)
		runCompactor()
		require.Less(t, n.store.GetTableBytes(), fullBytes/3)
	})
}

// Every fourth key stays, so that no table and no block holds only deletions.
func TestPrunedKeysAreFreedUnderLightTraffic(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		const keyCount = 40_000
		compactor := NewCompactor(n.store, 0)
		n.putRandomKeys(2, 0, keyCount)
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

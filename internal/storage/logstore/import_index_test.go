package logstore

import (
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

var importDigest = KeyHash{7}

// putImports commits files with equal bytes at the offsets from first through last. Each has two records.
func (n *testNode) putImports(groupID, first, last uint64) {
	for offset := first; offset <= last; offset++ {
		for index := range uint64(2) {
			record := makeKeyRecord(byte(index), 2*offset+index)
			record.Result.Offset, record.Digest, record.MetadataHash = offset, importDigest[:], 1
			record.ImportFile = &api.ImportFile{Name: []byte("part"), Source: []byte("/part")}
			n.logs[groupID].PutKey(record)
		}
	}
	n.commitLog(n.logs[groupID])
}

func (n *testNode) listImportOffsets(groupID uint64) (offsets []uint64) {
	reader := n.store.OpenKeyReader(groupID)
	for maxSequence := uint64(math.MaxUint64); ; {
		record, err := reader.FindLatest(KeyTerm{TermDigest, importDigest}, maxSequence)
		require.NoError(n.t, err)
		if record == nil {
			require.NoError(n.t, reader.Close())
			return offsets
		}
		offsets, maxSequence = append(offsets, record.Result.Offset), record.Result.Sequence-1
	}
}

func TestImportIndexFollowsItsRecords(t *testing.T) {
	n := startTestNode(t)
	n.runScript("create g2\ncreate g3\ncommit")
	n.putImports(2, 1, 3)
	n.putImports(3, 1, 1)
	require.Equal(t, []uint64{3, 2, 1}, n.listImportOffsets(2))
	rowsPerFile := n.countRows(prefixImportIndex, 3)

	require.NoError(t, n.store.DeleteKeys(2, func(record *pb.KeyRecord) bool { return record.Result.Offset != 2 }, n.commitWrite))
	require.Equal(t, []uint64{2}, n.listImportOffsets(2))
	require.Equal(t, rowsPerFile, n.countRows(prefixImportIndex, 2))
	n.runScript("remove g2\ncommit")
	require.Zero(t, n.countRows(prefixImportIndex, 2))
	require.Equal(t, []uint64{1}, n.listImportOffsets(3))
}

func TestImportIndexIsRebuiltAfterABootOfAnEarlierBinary(t *testing.T) {
	const fileCount, earlierBootID = 1200, 7
	n := startTestNode(t)
	n.runScript("create g2\ncreate g3\ncreate g4\ncommit")
	n.putImports(2, 1, fileCount)
	n.putImports(3, 1, 1)
	n.putImports(4, 1, 1)
	n.close()
	n.open()
	require.True(t, n.store.HasImportIndex())

	// The earlier binary has written the records of group 2, and deleted those of group 4.
	for _, bounds := range []*pebble.IterOptions{makeGroupBounds(prefixImportIndex, 2), makeGroupBounds(prefixKeyIndex, 4)} {
		require.NoError(t, n.store.db.DeleteRange(bounds.LowerBound, bounds.UpperBound, pebble.Sync))
	}
	require.NoError(t, n.store.db.Set(makeKey(prefixBoot, earlierBootID), appendUint64s(nil, n.store.GetSyncPosition().SyncCount+1), pebble.Sync))
	require.NoError(t, n.store.db.Set(makeValueKey(keyIndexValueName), appendUint64s(nil, earlierBootID), pebble.Sync))
	errStopped := errors.New("the node has stopped")
	for _, expected := range []error{errStopped, nil} {
		n.close()
		n.open()
		require.False(t, n.store.HasImportIndex())
		commitCount := 0
		err := n.store.BuildImportIndex(func(write *Write) error {
			if commitCount++; commitCount == 3 && expected != nil {
				return expected
			} else if commitCount == 3 {
				n.runScript("remove g3\ncommit")
				n.putImports(2, fileCount+1, fileCount+1)
			}
			return n.store.Commit(write)
		})
		require.ErrorIs(t, err, expected)
	}
	n.close()
	n.open()
	require.True(t, n.store.HasImportIndex())
	require.Len(t, n.listImportOffsets(2), fileCount+1)
	require.Zero(t, n.countRows(prefixImportIndex, 3)+n.countRows(prefixImportIndex, 4))
}

package logstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

func FuzzDecodeEntry(f *testing.F) {
	data, err := (&pb.Entry{Payload: &pb.PayloadInfo{SizeBytes: 9}, Batches: []*pb.Batch{makeBatch([]int{8, 0, 3}, "x")}}).MarshalVT()
	require.NoError(f, err)
	entry, err := newEntry(Position{NextOffset: 300}, RaftEntry{Index: 2, Term: 3, Data: data})
	require.NoError(f, err)
	value := append(appendEntryHeader(nil, entry), data...)
	for length := range len(value) + 1 {
		f.Add(value[:length])
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		entry, err := decodeEntry(2, value)
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			return
		}
		again, err := decodeEntry(2, append(appendEntryHeader(nil, entry), entry.Raft.Data...))
		require.NoError(t, err)
		require.Equal(t, entry.Position, again.Position)
		require.Equal(t, entry.Raft.Data, again.Raft.Data)
		var recordCount uint64
		if err := entry.VisitRecords(func(Record) bool { recordCount++; return true }); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			return
		}
		require.Equal(t, entry.CountRecords(), recordCount)
	})
}

// FuzzStoredRecord puts one arbitrary record into a valid store. Every reader
// must accept it or report ErrDamaged, which makes the node rebuild its replicas.
func FuzzStoredRecord(f *testing.F) {
	state, err := (&pb.LogState{Base: &pb.Position{Index: 4}, Commit: 9}).MarshalVT()
	require.NoError(f, err)
	for _, key := range [][]byte{
		makeKey(prefixBoot, 1), makeKey(prefixCheckpoint, 2), makeKey(prefixEntry, 2, 6), makeKeyRecordKey(2, make([]byte, 16)),
		makeKey(prefixReference, 2, 3), makeKey(prefixState, 2), makeKey(prefixTombstone, 2), makeKey(prefixPeerPosition, 1),
	} {
		f.Add(key, []byte{})
		f.Add(key, state)
		f.Add(key, appendUint64s(nil, 2))
		f.Add(key[:len(key)-1], appendUint64s(nil, 2, 2))
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		n := startNodeWithImports(t)
		require.NoError(t, n.store.db.Set(key, value, pebble.Sync))
		require.NoError(t, n.files.Close())
		n.files = n.openSideStore()
		n.store.config.Files = n.files

		_, recoverErr := n.store.Recover()
		_, recountErr := n.store.Recount(2, 0, 0, newFileChecker(n.fs))
		_, listErr := n.store.ListGroups()
		_, keysErr := listKeys(n.logs[2])
		for _, err := range []error{recoverErr, recountErr, listErr, keysErr, n.store.loadHistory()} {
			if err != nil {
				require.ErrorIs(t, err, ErrDamaged)
			}
		}
	})
}

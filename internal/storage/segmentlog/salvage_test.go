package segmentlog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// I13: with or without the salt, a flipped bit costs at most the entry that holds it.
func TestSalvageFindsEveryIntactEntry(t *testing.T) {
	t.Parallel()
	const salt, entriesPerTransaction, transactionCount = 7, 3, 5
	random := rand.New(rand.NewPCG(1, 1))
	var file []byte
	var firstTransactionBytes int
	expected := map[uint64]string{}
	for sequence := range uint64(transactionCount) {
		var transaction Transaction
		for range entriesPerTransaction {
			// Each value is a whole transaction of another store.
			var imitation Transaction
			imitation.AddEntry(1, 1000, nil, modelEntry{len(expected), 1 + random.IntN(100)}.makeValue())
			index, value := uint64(len(expected)+1), imitation.encode(computeSeed(salt+2, 1), sequence+2, 0, transactionAlignment)
			transaction.AddEntry(1, index, nil, value)
			transaction.DropEntries(2, 1, 1)
			expected[index] = string(value)
		}
		if file = append(file, transaction.encode(computeSeed(salt, 1), sequence+1, int64(len(file)), transactionAlignment)...); sequence == 0 {
			firstTransactionBytes = len(file)
		}
	}
	for knownSalt, firstPosition := range map[uint64]int{salt: 0, 0: firstTransactionBytes} {
		for position := firstPosition; position < len(file); position++ {
			damaged, foundCount := slices.Clone(file), 0
			damaged[position] ^= 1 << (position % 8)
			salvager := Salvager{
				FS: vfs.NewMem(), salt: knownSalt, IsPlausibleEntry: func(uint64, []byte) bool { return true }, VisitBatch: func([]byte) error { return nil },
				VisitEntry: func(_, index uint64, value []byte, _ string, offset int64) error {
					foundCount++
					require.Equal(t, expected[index], string(value))
					require.Equal(t, value, damaged[offset:][:len(value)])
					return nil
				},
			}
			require.NoError(t, salvager.ScanFile(bytes.NewReader(damaged), "segment-00000001.log", int64(len(damaged))))
			require.GreaterOrEqual(t, foundCount, len(expected)-1, "salt %d, position %d", knownSalt, position)
		}
	}
}

package segmentlog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// FuzzReplay alters a range of a segment. Unless that reaches the last transaction, the log is whole or the store is lost.
func FuzzReplay(f *testing.F) {
	f.Add(uint64(1), true, uint16(0), []byte{1})
	f.Add(uint64(2), true, uint16(100), bytes.Repeat([]byte{0xff}, 400))
	f.Add(uint64(3), false, uint16(50), []byte{1, 2})
	f.Fuzz(func(t *testing.T, seed uint64, hasSummaries bool, position uint16, mask []byte) {
		fixture := newReplayFixture(t, seed, hasSummaries)
		ends := fixture.transactionEnds
		offset := ends[0] + int(position)%(len(fixture.data)-ends[0])
		firstAltered, _ := slices.BinarySearch(ends, offset+1)
		lastAltered, _ := slices.BinarySearch(ends, offset+len(mask))
		switch transactionCount, _ := fixture.replayAltered(offset, mask); {
		case transactionCount == 0:
			require.True(t, !hasSummaries || lastAltered > firstAltered, "damage to one transaction lost the store")
		case lastAltered < len(ends)-1:
			require.Len(t, ends, transactionCount)
		default:
			require.GreaterOrEqual(t, transactionCount, firstAltered)
		}
	})
}

// FuzzDecodeTransaction gives arbitrary operations and summaries valid checksums.
func FuzzDecodeTransaction(f *testing.F) {
	var valid Transaction
	valid.AddEntry(1, 2, nil, []byte("value"))
	valid.DropEntries(1, 1, 1)
	f.Add(valid.data[headerBytes:], appendSummary(nil, transactionSummary{1, 64, 128, valid.operations, []byte("batch")}))
	f.Fuzz(func(t *testing.T, operations, encodedSummary []byte) {
		transaction, stored := Transaction{data: append(make([]byte, headerBytes), operations...)}, storedTransaction{}
		transaction.addSummary(encodedSummary)
		isValid, err := stored.readFrom(bytes.NewReader(transaction.encode(7, 1, 0, transactionAlignment)), 7, 0)
		require.True(t, isValid)
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
		for _, op := range stored.operations {
			require.LessOrEqual(t, int(op.offset+op.sizeBytes), headerBytes+len(operations))
		}
		stored.correctEntries(7)
		if summary, isFound := stored.findPreviousSummary(7); isFound {
			decoded, isValid := decodeSummary(appendSummary(nil, summary))
			require.True(t, isValid)
			require.Equal(t, summary, decoded)
		}
	})
}

const rowEntryCount = 12

// startLogWithRow returns a log whose group 1 has one row with entries in two segments, and that row.
func startLogWithRow(t *testing.T) (*testLog, []byte) {
	l, random := startTestLog(t), rand.New(rand.NewPCG(1, 3))
	for range rowEntryCount {
		l.addEntries(2, 1, pageBytes)
		l.addEntries(1, 1, random.IntN(200))
		l.commit()
	}
	row := appendRow(nil, l.active.getChanges(1).added.locations)
	l.writeCheckpoint()
	return l, row
}

// requireNoWrongEntry stores row for group 1. Each read must then fail, find nothing or give the model's value.
func (l *testLog) requireNoWrongEntry(row []byte) {
	require.NoError(l.t, l.config.DB.Set(makeRowKey(1, rowEntryCount), row, pebble.NoSync))
	view, err := l.OpenView(1, 0)
	require.NoError(l.t, err)
	defer view.Close()
	last, err := view.FindLast()
	require.NoError(l.t, err)
	require.EqualValues(l.t, rowEntryCount, last)
	view.OnDamage = func(*DamagedEntryError) bool { return true }
	err = view.Visit(1, last, func(index uint64, value []byte) (bool, error) {
		require.Equal(l.t, string(l.groups[1].entries[index-1].makeValue()), string(value))
		return true, nil
	})
	if err != nil {
		require.ErrorIs(l.t, err, ErrDamaged)
	}
}

func TestRowWithEveryBitFlipped(t *testing.T) {
	l, row := startLogWithRow(t)
	for bit := range 8 * len(row) {
		altered := slices.Clone(row)
		altered[bit/8] ^= 1 << (bit % 8)
		l.requireNoWrongEntry(altered)
	}
}

func FuzzRow(f *testing.F) {
	f.Add(appendRow(nil, []location{{0, 4141, 100}, {0, 12333, 20}, {1, 36, 4105}}))
	f.Add(appendRow(nil, []location{{0, 1<<32 - 1, 1<<32 - 1}}))
	f.Fuzz(func(t *testing.T, row []byte) {
		l, _ := startLogWithRow(t)
		l.requireNoWrongEntry(row)
	})
}

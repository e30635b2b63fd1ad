package logstore

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const salvagedValueCount = 200

// makeSalvagedValue has an incompressible half. Every tenth value spans several blocks of a WAL.
func makeSalvagedValue(index int) []byte {
	value := make([]byte, 2<<10)
	if index%10 == 5 {
		value = make([]byte, 80<<10)
	}
	_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value[:len(value)/2])
	return value
}

// listSalvageLosses writes the values to Pebble, passes its file with that suffix to damage, and returns the indexes that a salvage lacks.
func listSalvageLosses(t *testing.T, suffix string, damage func(content []byte)) (lostIndexes []int) {
	fs := vfs.NewMem()
	options := &pebble.Options{FS: fs, FormatMajorVersion: pebble.FormatValueSeparation, MemTableSize: 16 << 20}
	options.Levels[0].Compression = getTableCompression
	db, err := pebble.Open("lost", options)
	require.NoError(t, err)
	// Pebble's first memtables are small.
	for range 6 {
		require.NoError(t, db.Set([]byte{0}, make([]byte, 4<<20), pebble.Sync))
		require.NoError(t, db.Flush())
	}
	for index := range salvagedValueCount {
		require.NoError(t, db.Set([]byte{prefixValue, byte(index)}, makeSalvagedValue(index), pebble.Sync))
	}
	if suffix == tableSuffix {
		require.NoError(t, db.Flush())
	}
	require.NoError(t, db.Close())
	names, err := fs.List("lost")
	require.NoError(t, err)
	for _, name := range names {
		content, err := fs.UnsafeGetFileDataBuffer(fs.PathJoin("lost", name))
		require.NoError(t, err)
		if strings.HasSuffix(name, suffix) && bytes.Contains(content, makeSalvagedValue(0)[:64]) {
			damage(content)
		} else {
			require.NoError(t, fs.Remove(fs.PathJoin("lost", name)))
		}
	}

	salvage, err := OpenSalvage(t.Context(), Config{FS: fs, Directory: "salvage", Logger: slog.New(slog.DiscardHandler)}, []string{"lost"})
	require.NoError(t, err)
	defer func() { require.NoError(t, salvage.Close()) }()
	for index := range salvagedValueCount {
		if value := salvage.GetLongestValue(string([]byte{byte(index)})); value == nil {
			lostIndexes = append(lostIndexes, index)
		} else {
			require.True(t, slices.Equal(makeSalvagedValue(index), value), "value %d differs", index)
		}
	}
	return lostIndexes
}

func damageSalvagedValues(indexes ...int) func([]byte) {
	return func(content []byte) {
		for _, index := range indexes {
			content[bytes.Index(content, makeSalvagedValue(index)[100:116])] ^= 1
		}
	}
}

func TestSalvageReadsAWALPastItsDamagedRecords(t *testing.T) {
	require.Equal(t, []int{3, 15, 100}, listSalvageLosses(t, ".log", damageSalvagedValues(3, 15, 100)))
	require.Equal(t, []int{0, 1, 2, 3, 4, 5}, listSalvageLosses(t, ".log", func(content []byte) { clear(content[:16]) }), "the first block")
}

func TestSalvageReadsATableWithoutItsFooter(t *testing.T) {
	require.Empty(t, listSalvageLosses(t, tableSuffix, func(content []byte) { clear(content[len(content)-1024:]) }))
}

func TestSalvageReadsTheBlocksBetweenDamagedOnes(t *testing.T) {
	lostIndexes := listSalvageLosses(t, tableSuffix, damageSalvagedValues(20, 150))
	require.Subset(t, lostIndexes, []int{20, 150})
	require.Subset(t, []int{19, 20, 21, 149, 150, 151}, lostIndexes)
}

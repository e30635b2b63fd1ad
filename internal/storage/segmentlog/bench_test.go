package segmentlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type discardingFS struct{ vfs.FS }

func (discardingFS) Create(string, vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := vfs.NewMem().Create("segment", vfs.WriteCategoryUnspecified)
	return discardingFile{file}, err
}

type discardingFile struct{ vfs.File }

func (discardingFile) Write(data []byte) (int, error) { return len(data), nil }

// BenchmarkCommit measures the CPU time and the size of a transaction with entries of 300 bytes in 20,000 groups, without I/O.
func BenchmarkCommit(b *testing.B) {
	const groupCount = 20_000
	fs := vfs.NewMem()
	db, err := pebble.Open(testDirectory, &pebble.Options{FS: fs, Logger: silentLogger{pebble.DefaultLogger}})
	require.NoError(b, err)
	defer db.Close()
	l, err := Open(Config{
		FS: discardingFS{fs}, Directory: testDirectory, DB: db, SegmentBytes: 32 << 20, DisableMaintenance: true,
		GetSpace: func() Space { return Space{AvailableBytes: 1 << 40} }, GetFailure: func() error { return nil },
	})
	require.NoError(b, err)
	defer l.Close()
	require.NoError(b, l.Activate(7))
	transaction, batch, value, entryCount := &Transaction{}, db.NewBatch(), make([]byte, 300), uint64(0)
	for transactionCount := 0; b.Loop(); transactionCount++ {
		for range 50 + transactionCount%100 {
			transaction.AddEntry(1+entryCount%groupCount, 100_000+entryCount/groupCount, nil, value)
			entryCount++
		}
		batch.Reset()
		require.NoError(b, l.Commit(transaction, batch))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(entryCount), "ns/entry")
	b.ReportMetric(float64(l.GetSizeBytes())/float64(entryCount), "bytes/entry")
}

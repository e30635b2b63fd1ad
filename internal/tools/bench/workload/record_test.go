package workload

import (
	"bytes"
	"compress/flate"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func generateBytes(record Record) []byte {
	data := make([]byte, record.SizeBytes)
	record.Fill(data, 0)
	return data
}

func checkBytes(record Record, data []byte, splitIndex int) (uint64, error) {
	record.ID = 0
	checker := Checker{Record: record}
	for _, part := range [][]byte{data[:splitIndex], data[splitIndex:]} {
		if _, err := checker.Write(part); err != nil {
			return 0, err
		}
	}
	return checker.ID, checker.Finish()
}

func drawRecord(t *rapid.T) Record {
	return Record{
		Seed: rapid.Uint64().Draw(t, "seed"), Group: rapid.IntRange(0, 20000).Draw(t, "group"),
		ID: rapid.Uint64Min(1).Draw(t, "id"), SizeBytes: rapid.Int64Range(16, 5000).Draw(t, "size"),
	}
}

func TestAnyRangeOfARecordMatchesTheWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		record := drawRecord(t)
		offset := rapid.Int64Range(0, record.SizeBytes).Draw(t, "offset")
		part, err := io.ReadAll(io.NewSectionReader(record, offset, rapid.Int64Range(0, 6000).Draw(t, "length")))
		require.NoError(t, err)
		require.Equal(t, generateBytes(record)[offset:][:len(part)], part)
	})
}

func TestCheckerAcceptsOnlyTheGeneratedBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		record := drawRecord(t)
		data := generateBytes(record)
		index := rapid.IntRange(0, len(data)-1).Draw(t, "index")
		id, err := checkBytes(record, data, index)
		require.NoError(t, err)
		require.Equal(t, record.ID, id)

		_, err = checkBytes(record, data[:index], 0)
		require.ErrorIs(t, err, ErrWrongBytes, "short record")
		otherGroup := record
		otherGroup.Group++
		_, err = checkBytes(otherGroup, data, index)
		require.ErrorIs(t, err, ErrWrongBytes, "record of another group")
		data[index] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		_, err = checkBytes(record, data, index)
		require.ErrorIs(t, err, ErrWrongBytes, "flipped bit")
	})
}

func TestRecordsAreIncompressible(t *testing.T) {
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	const recordCount, sizeBytes = 64, 4096
	for id := range uint64(recordCount) {
		_, err := writer.Write(generateBytes(Record{ID: id + 1, SizeBytes: sizeBytes}))
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	require.Greater(t, compressed.Len(), recordCount*(sizeBytes-2*idBytes))
}

func BenchmarkFill(b *testing.B) {
	buffer := make([]byte, 256<<10)
	b.SetBytes(int64(len(buffer)))
	for id := uint64(1); b.Loop(); id++ {
		Record{ID: id}.Fill(buffer, 0)
	}
}

package slotfile

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testPath, testSeed = "/slots", 7

func openTestFile(t *testing.T) (vfs.FS, *File) {
	fileSystem := vfs.NewMem()
	f := Read(fileSystem, testPath, testSeed)
	require.NoError(t, f.OpenForWrite(0, nil))
	t.Cleanup(func() { require.NoError(t, f.Close()) })
	return fileSystem, f
}

func TestRecordsKeepPayloadsUpToTheLimit(t *testing.T) {
	fileSystem, f := openTestFile(t)
	var previous []byte
	for index, sizeBytes := range []int{1, MaxPayloadBytes, MaxPayloadBytes + 1, MaxExtendedPayloadBytes, MaxExtendedPayloadBytes + 1, 50000, 0, 1} {
		sequence, payload := uint64(index+1), bytes.Repeat([]byte{byte(index + 1)}, sizeBytes)
		require.NoError(t, f.WriteRecord(sequence, payload))
		if sizeBytes == 0 || sizeBytes > MaxExtendedPayloadBytes {
			payload = nil
		}
		found := Read(fileSystem, testPath, testSeed)
		require.Equal(t, payload, found.FindPayload(sequence), "%d bytes", sizeBytes)
		require.Equal(t, previous, found.FindPayload(sequence-1), "before %d bytes", sizeBytes)
		require.NoError(t, found.CheckComplete(sequence, true))
		require.ErrorIs(t, found.CheckComplete(sequence-1, true), ErrIncomplete)
		previous = payload
	}
}

// After a torn record, its sequence is used again.
func TestStaleExtensionOfTheSameSequenceIsIgnored(t *testing.T) {
	fileSystem, f := openTestFile(t)
	stale := bytes.Repeat([]byte{1}, 2*MaxPayloadBytes)
	for _, payload := range [][]byte{nil, bytes.Repeat([]byte{2}, len(stale))} {
		require.NoError(t, f.writeSlot(1, 1, payload))
		require.NoError(t, f.writeCopies(f.encodeCopy(1, stale), getExtensionOffset(1), extensionBytes))
		sequence, found := Read(fileSystem, testPath, testSeed).GetLastRecord()
		require.EqualValues(t, 1, sequence)
		require.Empty(t, found)
	}
}

package payloadconn

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestReaderSeparatesCallsAndReportsEveryCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		calls := rapid.SliceOfN(rapid.SliceOf(rapid.SliceOfN(rapid.Byte(), 1, 20)), 1, 4).Draw(t, "calls")
		var wire bytes.Buffer
		var endOffsets []int
		for _, frames := range calls {
			for _, frame := range append(slices.Clone(frames), nil) {
				require.NoError(t, WriteFrame(&wire, frame))
			}
			endOffsets = append(endOffsets, wire.Len())
		}
		cutOffset := rapid.IntRange(0, wire.Len()).Draw(t, "cutOffset")
		reader := &Reader{Source: iotest.HalfReader(bytes.NewReader(wire.Bytes()[:cutOffset]))}
		for index, frames := range calls {
			data, err := io.ReadAll(reader)
			if endOffsets[index] > cutOffset {
				require.ErrorIs(t, err, io.ErrUnexpectedEOF)
				return
			}
			require.NoError(t, err)
			require.Equal(t, string(slices.Concat(frames...)), string(data))
		}
	})
}

package rpc

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestOpenAcceptsOnlyTheAnswerOfItsNode(t *testing.T) {
	const endpointID, connectionID = 7, 9
	type connection struct {
		io.Reader
		io.Writer
	}
	var hello, answer bytes.Buffer
	_, err := OpenPayloadConnection(connection{&answer, &hello}, endpointID)
	require.ErrorIs(t, err, io.EOF)
	echo := hello.String()
	require.Error(t, AcceptPayloadConnection(connection{strings.NewReader(echo), &answer}, endpointID+1, connectionID))
	require.NoError(t, AcceptPayloadConnection(connection{&hello, &answer}, endpointID, connectionID))
	id, err := OpenPayloadConnection(connection{&answer, io.Discard}, endpointID)
	require.NoError(t, err)
	require.EqualValues(t, connectionID, id)

	for name, foreignAnswer := range map[string]string{
		"HTTP/1.1":              "HTTP/1.1 400 Bad Request\r\n\r\n",
		"empty HTTP/2 SETTINGS": "\x00\x00\x00\x04\x00\x00\x00\x00\x00",
		"echo":                  echo,
	} {
		_, err := OpenPayloadConnection(connection{strings.NewReader(foreignAnswer), io.Discard}, endpointID)
		require.ErrorContains(t, err, "payload connection starts with", name)
	}
}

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
		reader := &FrameReader{Source: iotest.HalfReader(bytes.NewReader(wire.Bytes()[:cutOffset]))}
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

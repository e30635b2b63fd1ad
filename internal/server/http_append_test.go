package server

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLateReadOfFailedAttemptLeavesBodyUnread(t *testing.T) {
	t.Parallel()
	body := strings.NewReader("record")
	failed := &attemptReader{source: body}
	require.True(t, failed.release())
	_, err := failed.Read(make([]byte, 3))
	require.ErrorIs(t, err, io.ErrClosedPipe)

	next := &attemptReader{source: body}
	content, err := io.ReadAll(next)
	require.NoError(t, err)
	require.Equal(t, "record", string(content))
	require.False(t, next.release())
}

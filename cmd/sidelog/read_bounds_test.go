package main

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestReadKeepsItsBounds(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	// The first page exceeds the buffer of a pipe, so the second is requested only after the next append.
	lines := strings.Repeat(strings.Repeat("A", 999)+"\n", 1500)
	sh.withInput(lines).run("append", "g", "--lines")
	reader, output := sh.start("read", "g")
	_, err := output.Peek(1)
	require.NoError(t, err)
	sh.withInput(lines).run("append", "g", "--lines")
	printed, err := io.ReadAll(output)
	require.NoError(t, err)
	require.NoError(t, waitForExit(t, reader))
	requireSameBytes(t, lines, string(printed))

	follower, output := sh.start("read", "g", "--follow", "--from-time", time.Now().Add(time.Hour).Format(time.RFC3339))
	for range 20 {
		sh.withInput("early").run("append", "g")
	}
	sh.run("group", "seal", "g")
	printed, err = io.ReadAll(output)
	require.NoError(t, err)
	require.NoError(t, waitForExit(t, follower))
	require.Empty(t, string(printed))
}

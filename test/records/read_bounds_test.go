package records

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestReadKeepsItsBounds(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	// The first page exceeds the buffer of a pipe, so the second is requested only after the next append.
	lines := strings.Repeat(strings.Repeat("A", 999)+"\n", 1500)
	sh.WithInput(lines).Run("append", "g", "--lines")
	reader, output := sh.Start("read", "g")
	_, err := output.Peek(1)
	require.NoError(t, err)
	sh.WithInput(lines).Run("append", "g", "--lines")
	printed, err := io.ReadAll(output)
	require.NoError(t, err)
	require.NoError(t, clitest.WaitForExit(t, reader))
	clitest.RequireSameBytes(t, lines, string(printed))

	follower, output := sh.Start("read", "g", "--follow", "--from-time", time.Now().Add(time.Hour).Format(time.RFC3339))
	for range 20 {
		sh.WithInput("early").Run("append", "g")
	}
	sh.Run("group", "seal", "g")
	printed, err = io.ReadAll(output)
	require.NoError(t, err)
	require.NoError(t, clitest.WaitForExit(t, follower))
	require.Empty(t, string(printed))
}

package chaos

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

func TestLinksOutliveAPowerLoss(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t)
	config.Faults, config.NodeCount, config.Duration = []string{"link-crash"}, 3, time.Second
	require.Positive(t, requireCleanRun(t, config).LinkCounts[client.MethodLinked])
}

func TestLinkCheckRejectsMissingAndChangedFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "0")
	c := &linkClient{files: []linkedFile{{path: path, digest: api.ComputeDigest([]byte("record"))}}}
	require.NoError(t, c.checkFiles())
	c.files[0].isAcknowledged = true
	require.ErrorIs(t, c.checkFiles(), os.ErrNotExist)
	require.NoError(t, os.WriteFile(path, []byte("record"), 0o600))
	require.NoError(t, c.checkFiles())
	require.NoError(t, os.WriteFile(path, []byte("rec"), 0o600))
	require.ErrorContains(t, c.checkFiles(), "differs")
}

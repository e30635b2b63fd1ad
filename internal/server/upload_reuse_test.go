package server

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestUncommittedUploadKeepsNoTruncatedFileOfItsID(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	log, uploadID, data := c.dialLog(c.leader), generateBytes(1, api.UploadIDBytes), generateBytes(2, api.MaxChunkBytes)
	first, err := stageUpload(t.Context(), log, uploadID, data)
	require.NoError(t, err)
	require.NoError(t, commitUpload(first))
	second, err := stageUpload(t.Context(), log, uploadID, data)
	require.NoError(t, err)
	listFiles := func() (paths []string) {
		for _, node := range c.Nodes {
			matches, _ := filepath.Glob(filepath.Join(node.Directory, "side", "*.payload")) // The pattern is valid.
			paths = append(paths, matches...)
		}
		return paths
	}
	require.NotEmpty(t, listFiles())
	c.send("POST", c.leader.Address, "/v1/groups/g/truncate?before=1", nil).requireStatus(http.StatusOK)
	waitUntil(t, func(check *assert.CollectT) { require.Empty(check, listFiles()) })
	err = commitUpload(second)
	requireCode(t, api.Code_CODE_UNAVAILABLE, err)
	require.Equal(t, api.Outcome_OUTCOME_REFUSED, api.AsError(err).Outcome)
}

package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
)

func TestImportSendsNoCreationWithoutTheMetaGroup(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	waitForReplicas(t, sh, "g")
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("record"), 0o600))
	devtest.KillNodes(t, cluster.Nodes[1:]...)
	sh.requireFailure("the meta group is unavailable, which an import needs only", "import", "g", path, "--create", "--timeout", "15s")
}

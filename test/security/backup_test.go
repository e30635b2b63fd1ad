package security

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestFullRestoreBringsBackRevocationsAndDefaultRetention(t *testing.T) {
	devtest.RunInParallel(t)
	c, directory := startSecuredCluster(t, map[string]string{"reader": "read", "leaked": "write"}), t.TempDir()
	c.runAsAdmin("group", "create", "g")
	c.appendLine("g", "record")
	keepAll := c.runAsAdmin("retention", "get")
	c.runAsAdmin("retention", "set", "--max-age", "1000h")
	expected := c.runAsAdmin("retention", "get")
	c.shell.Run(c.withCertificate("reader", "backup", directory)...)
	c.runAsAdmin("cert", "revoke", filepath.Join(c.certDirectory, "client.leaked.crt"))
	c.shell.Run(c.withCertificate("reader", "backup", directory)...)
	require.NotContains(t, clitest.ReadFile(t, filepath.Join(directory, "_generations", "00000002.generation")), "leaked")
	c.Kill()

	config, err := security.LoadClientTLS(c.certDirectory, "")
	require.NoError(t, err)
	startEmptyCluster := func() {
		c.shell, c.Cluster = clitest.StartCluster(t, devcluster.Config{TLS: config, ConfigureNode: func(index int, _ string) (devcluster.NodeOptions, error) {
			return devcluster.NodeOptions{ExtraArgs: []string{"--cert-dir", c.nodeDirectories[index]}}, nil
		}})
	}
	startEmptyCluster()
	c.runAsAdmin("restore", directory, "g")
	c.shell.WithInput("refused").RequireFailure("revoked", c.withCertificate("leaked", "append", "g")...)

	c.Kill()
	startEmptyCluster()
	// The revocation is later than this generation.
	c.runAsAdmin("restore", directory, "--generation", "1")
	c.shell.WithInput("refused").RequireFailure("revoked", c.withCertificate("leaked", "append", "g")...)
	require.Equal(t, expected, c.runAsAdmin("retention", "get"))

	// A default could drop records of the groups that a cluster already has.
	c.runAsAdmin("retention", "set", "--keep-all")
	_, stderr, err := c.shell.TryRun(c.withCertificate("admin", "restore", directory)...)
	require.NoError(t, err, stderr)
	require.Contains(t, stderr, "was not restored, because the cluster already has groups")
	require.Equal(t, keepAll, c.runAsAdmin("retention", "get"))

	c.Kill()
	startEmptyCluster()
	archive, err := zip.OpenReader("../../internal/backup/testdata/format1.zip")
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(directory, archive))
	c.runAsAdmin("restore", directory, "--generation", "0")
	c.shell.RequireFailure("revoked", c.withCertificate("leaked", "read", "events")...)
}

func TestBackupKeepsARevocationThatTheClusterHasLost(t *testing.T) {
	devtest.RunInParallel(t)
	c, directory := startSecuredCluster(t, map[string]string{"leaked": "write"}), t.TempDir()
	c.runAsAdmin("group", "create", "g")
	require.NoError(t, c.Stop())
	for _, node := range c.Nodes {
		require.NoError(t, node.SaveCopy())
	}
	devtest.StartNodes(t, c.Nodes...)
	c.runAsAdmin("cert", "revoke", filepath.Join(c.certDirectory, "client.leaked.crt"))
	c.runAsAdmin("backup", directory)
	require.NoError(t, c.Stop())
	for _, node := range c.Nodes {
		require.NoError(t, node.RestoreCopy(devcluster.RestoreByRename))
	}
	devtest.StartNodes(t, c.Nodes...)
	require.NotContains(t, c.runAsAdmin("cert", "list-revoked"), "leaked")
	c.runAsAdmin("backup", directory)
	c.shell.Run("generation", "prune", directory, "--keep-last", "1")
	c.runAsAdmin("group", "delete", "g")
	c.runAsAdmin("restore", directory)
	c.shell.RequireFailure("revoked", c.withCertificate("leaked", "read", "g")...)
}

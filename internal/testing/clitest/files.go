package clitest

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// GenerateData returns incompressible bytes that depend only on seed.
func GenerateData(seed byte, sizeBytes int) string {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

// WriteFile also creates the directories of name, and returns the path.
func WriteFile(t *testing.T, directory, name, content string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

// ReadFile returns the content of a file that must exist.
func ReadFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// RequireSameBytes compares digests, because a difference would print megabytes.
func RequireSameBytes(t *testing.T, expected, actual string) {
	t.Helper()
	require.Equal(t, len(expected), len(actual))
	require.Equal(t, api.ComputeDigest([]byte(expected)), api.ComputeDigest([]byte(actual)))
}

// ListFiles returns the paths that match a glob pattern.
func ListFiles(t *testing.T, patternElements ...string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(patternElements...))
	require.NoError(t, err)
	return paths
}

// CountSideFiles counts the files in side/ of all nodes, staged ones included.
func CountSideFiles(t *testing.T, cluster *devcluster.Cluster) int {
	t.Helper()
	return len(ListFiles(t, filepath.Dir(cluster.Nodes[0].Directory), "node*", "side", "*"))
}

// DamageText flips a bit in every occurrence of text in the node's files that match pattern.
func DamageText(t *testing.T, node *devcluster.Node, pattern, text string) {
	t.Helper()
	damagedCount := 0
	for _, path := range ListFiles(t, node.Directory, pattern) {
		if content := ReadFile(t, path); strings.Contains(content, text) {
			damagedCount++
			require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(content, text, string([]byte{text[0] ^ 1})+text[1:])), 0o644))
		}
	}
	require.NotZero(t, damagedCount, "%s has no %.40q in %s", node.Directory, text, pattern)
}

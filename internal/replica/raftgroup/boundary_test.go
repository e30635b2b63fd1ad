package raftgroup

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// I10 holds only if nothing else can build a message. The library is only the oracle of this package's tests.
func TestNoOtherPackageUsesRaftOrBuildsEnvelopes(t *testing.T) {
	libraryUse := regexp.MustCompile(`"go\.etcd\.io/raft`)
	envelopeLiteral := regexp.MustCompile(`\bEnvelope\{`)
	module, fileCount := os.DirFS("../../.."), 0
	require.NoError(t, fs.WalkDir(module, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || path.Dir(name) == "internal/replica/raftgroup" {
			return err
		}
		source, err := fs.ReadFile(module, name)
		require.Empty(t, string(libraryUse.Find(source)), name)
		if !strings.HasSuffix(name, "_test.go") {
			require.Empty(t, string(envelopeLiteral.Find(source)), name)
		}
		fileCount++
		return err
	}))
	require.Greater(t, fileCount, 100)
}

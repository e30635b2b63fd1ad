package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestPersistentDiskErrorEndsUploadsWithItsCause(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 3, FaultLayer: true})
	s.Run("group", "create", "g")
	path := clitest.WriteFile(t, t.TempDir(), "part.sst", clitest.GenerateData(1, clitest.SideloadedBytes))
	setFaults := func(nodes []*devcluster.Node, rules ...faultfs.Rule) {
		for _, node := range nodes {
			require.NoError(t, node.SetDiskFaults(t.Context(), faultfs.Faults{Rules: rules}))
		}
	}
	var followers []*devcluster.Node
	for _, node := range cluster.Nodes {
		if node.Address != s.GetGroupStatus("g").Leader {
			followers = append(followers, node)
		}
	}
	for _, fault := range []struct {
		nodes     []*devcluster.Node
		operation faultfs.Operation
	}{{cluster.Nodes, faultfs.OperationCreate}, {cluster.Nodes, faultfs.OperationSync}, {followers, faultfs.OperationCreate}} {
		setFaults(fault.nodes, faultfs.Rule{Operations: []faultfs.Operation{fault.operation}, PathPattern: "side/*", Error: faultfs.EIO})
		var commands sync.WaitGroup
		for _, args := range [][]string{{"append", "g", path}, {"import", "g", path}, {"snapshot", "put", "g", path, "--covers-before", "0"}} {
			commands.Go(func() {
				_, stderr, err := s.TryRun(append(args, "--timeout", "1500ms")...)
				assert.EqualError(t, err, "exit status 1", "sidelog %q: %s", args, stderr)
				assert.Contains(t, stderr, "input/output error", "sidelog %q", args)
			})
		}
		commands.Wait()
		setFaults(fault.nodes)
	}
	require.Equal(t, "0\n", s.Run("append", "g", path))
}

func TestNodeExitsWhenItsDirectoryIsDeleted(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 3})
	s.Run("group", "create", "g")
	for _, node := range cluster.Nodes[:2] {
		require.NoError(t, os.Rename(node.Directory, node.Directory+".deleted"))
		require.NoError(t, os.RemoveAll(node.Directory+".deleted"))
	}
	s.WithInput("record").RequireFailure("--timeout", "append", "g", "--timeout", "2s")
	for _, node := range cluster.Nodes[:2] {
		clitest.WaitUntil(t, "the node has exited", func() bool { return !node.IsRunning() })
		require.Contains(t, node.ReadLogTail(), "no longer the one that the node opened")
		require.NoDirExists(t, node.Directory)
	}
}

// Each node holds one copy of every group, and has no room for a second.
func TestLostStoreIsRebuiltOnANearlyFullNode(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 3, ExtraArgs: []string{"--max-disk", "64MiB"}})
	groups := []string{"a", "b", "c"}
	s.Run(append([]string{"group", "create"}, groups...)...)
	path := clitest.WriteFile(t, t.TempDir(), "part.sst", clitest.GenerateData(1, clitest.SideloadedBytes))
	fileCount := 0
	for ; ; fileCount++ {
		if _, stderr, err := s.TryRun("append", groups[fileCount%len(groups)], path); err != nil {
			require.Regexp(t, "is full|not enough disk space", stderr)
			break
		}
	}
	lost := cluster.Nodes[2]
	require.NoError(t, lost.Stop())
	record := clitest.ReadFile(t, filepath.Join(lost.Directory, "store.json"))
	clitest.WriteFile(t, lost.Directory, "store.json", strings.Replace(record, "{", `{"is_lost": true,`, 1))
	require.NoError(t, lost.Restart(t.Context()))
	clitest.WaitUntil(t, "the node is rebuilt", func() bool {
		if len(clitest.ListFiles(t, lost.Directory, "lost-*")) > 0 {
			return false
		}
		_, _, err := s.TryRun("verify")
		return err == nil
	})
	require.Len(t, clitest.ListFiles(t, lost.Directory, "side", "*.payload"), fileCount)
}

func TestAdministrationWorksWithZeroFreeBytes(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 3, FaultLayer: true})
	s.Run("group", "create", "g")
	s.Run("append", "g", clitest.WriteFile(t, t.TempDir(), "part.sst", clitest.GenerateData(1, clitest.SideloadedBytes)))
	for _, node := range cluster.Nodes {
		require.NoError(t, node.SetDiskFaults(t.Context(), faultfs.Faults{FreeBytes: new(int64(0))}))
	}
	clitest.WaitUntil(t, "every disk is exhausted", func() bool { return strings.Count(s.Run("node", "list"), "exhausted") == 3 })
	s.Run("verify", "--timeout", "10s")
	s.Run("group", "delete", "g", "--timeout", "10s")
	require.JSONEq(t, `{"groups": []}`, s.Run("group", "list", "--json", "--timeout", "10s"))
	clitest.WaitUntil(t, "the side files are gone", func() bool { return clitest.CountSideFiles(t, cluster) == 0 })
}

package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
)

// These describe what release 9e0eb49 stores, and must never grow.
var (
	format3PathPattern = regexp.MustCompile(`^(\.|LOCK|store\.json(\.tmp)?|stamp-[-0-9a-f]+|ballast(\.start|\.rewrite)?|side(/[^/]+)?|` +
		`db(/(LOCK|(MANIFEST|OPTIONS)-\d+|marker\.[-a-z]+\.\d+\.[-A-Z0-9]+|\d+\.(log|sst)|temporary\.\d+\.dbtmp|segment-\d+\.(log|data)))?)$`)
	format3KeyPrefixes = "bceghikpqrstvw"
	format3ValueNames  = []string{
		"addresses", "default_retention", "displaced_names", "has_marker", "has_uncertain_end", "key-index-boot", "revoked_certificates", "store_id",
	}
)

// requireFormat3Contents takes the directory of a node that has stopped cleanly, so that Pebble holds every key.
func requireFormat3Contents(t *testing.T, directory string) {
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, err error) error {
		require.Regexp(t, format3PathPattern, path)
		return err
	}))
	db, err := pebble.Open(filepath.Join(directory, logstore.DirectoryName), &pebble.Options{ReadOnly: true})
	require.NoError(t, err)
	defer db.Close()
	iterator, err := db.NewIter(nil)
	require.NoError(t, err)
	var names []string
	for iterator.First(); iterator.Valid(); iterator.Next() {
		key := string(iterator.Key())
		require.Contains(t, format3KeyPrefixes, key[:1])
		if name, isValue := strings.CutPrefix(key, "v"); isValue {
			names = append(names, name)
		}
	}
	require.NoError(t, iterator.Close())
	require.Contains(t, names, "store_id")
	require.Subset(t, format3ValueNames, names)
}

// The third node runs release 9e0eb49, which keeps the cluster at version 3.
func TestDirectoryOfFormat3GetsNothingOfALaterFormat(t *testing.T) {
	t.Parallel()
	oldBinary := devtest.BuildRelease(t, devtest.ThirdRelease)
	sh, cluster := startCluster(t, devcluster.Config{Binary: oldBinary})
	node := cluster.Nodes[0]
	for _, upgraded := range cluster.Nodes[:2] {
		require.NoError(t, upgraded.Stop())
		upgraded.Command[0] = devtest.GetBinary(t)
		require.NoError(t, upgraded.Restart(t.Context()))
	}
	group, err := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()}).CreateGroup(t.Context(), "events", 3)
	require.NoError(t, err)
	// The keys make the tables large enough for a compaction ballast.
	var load errgroup.Group
	load.SetLimit(200)
	for index := range 4000 {
		load.Go(func() error {
			_, err := group.Append(t.Context(), []byte("record"), client.WithKey(fmt.Sprint("key", index)))
			return err
		})
	}
	require.NoError(t, load.Wait())
	sh.run("import", "events", writeFile(t, t.TempDir(), "part.sst", generateData(1, sideloadedBytes)))

	require.NoError(t, node.Restart(t.Context())) // It kills the node first.
	require.NoError(t, node.Stop())
	requireFormat3Contents(t, node.Directory)

	// Format 3 tells a reboot by the marker's time.
	markers, err := filepath.Glob(filepath.Join(node.Directory, identity.MarkerPrefix+"*"))
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(markers[0], time.Time{}, time.Unix(1, 0)))
	require.NoError(t, node.Restart(t.Context()))
	sh.run("node", "safe-to-stop", cluster.Nodes[1].Address, "--wait")
	time.Sleep(3 * logstore.CompactorInterval) // The periodic tasks create their files.
	require.NoError(t, node.Stop())
	requireFormat3Contents(t, node.Directory)
	record, err := os.ReadFile(filepath.Join(node.Directory, identity.RecordFileName))
	require.NoError(t, err)
	require.Contains(t, string(record), `"is_copy"`)

	// That release refuses an unknown field of store.json.
	node.Command[0] = oldBinary
	require.NoError(t, node.Restart(t.Context()))
	require.EqualValues(t, pb.ClusterVersion3, runJSON[clusterSummary](sh, "status").ClusterVersion)
	sh.run("verify")
}

package node

import (
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/slow"
	"github.com/milvale/sidelog/internal/tools/diskdamage"
)

// flipBitInEachFile alters every file of the main store that matches pattern.
func (n *testNode) flipBitInEachFile(pattern string, random *rand.Rand) {
	t, directory := n.cluster.t, n.options.Directory+"/db/"
	names, err := n.baseFS.List(directory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { isMatch, _ := path.Match(pattern, name); return !isMatch })
	require.NotEmpty(t, names)
	for _, name := range slices.Sorted(slices.Values(names)) {
		file, err := n.baseFS.OpenReadWrite(directory+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		require.NoError(t, diskdamage.FlipBit(file, random.Int64N(info.Size()), random.IntN(8)))
		require.NoError(t, file.Close())
	}
}

func TestFlippedBitsInTablesOrManifestsOfAllNodesLoseNoStore(t *testing.T) {
	slow.SkipIfShort(t)
	for _, pattern := range []string{"*.sst", "MANIFEST-*"} {
		t.Run(pattern, func(t *testing.T) {
			runDamageTest(t, func(t *testing.T, c *testCluster) {
				g, records := c.createAppliedGroup(1)
				random := rand.New(rand.NewPCG(1, 2))
				for range 8 {
					for _, n := range c.nodes {
						require.NoError(t, n.store.Compact(n.ctx))
						n.stop()
						n.flipBitInEachFile(pattern, random)
					}
					for _, n := range c.nodes {
						n.start()
					}
					// The scrub, or a failure and the next start, corrects what the first start has not read.
					time.Sleep(2 * mainStoreScrubInterval)
					for _, n := range c.nodes {
						if n.Err() != nil {
							n.restart()
						}
						require.Empty(t, n.FormerStoreIDs())
						require.Zero(t, n.scrubber.damagedTableCount.Load())
					}
					records = append(records, g.appendEntries(len(records), len(records)+1)...)
				}
				g.requireRecordsOnAll(0, records...)
			})
		})
	}
}

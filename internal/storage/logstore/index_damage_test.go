package logstore

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

const longLogEntryCount = 30_000

// startNodeWithLongLog returns a closed node, and the position in its table of a block with inner entries or rows of group 2.
func startNodeWithLongLog(t *testing.T, format string) (*testNode, faultfs.BadBlock) {
	n, random := newTestNode(t, vfs.NewMem(), 1), rand.New(rand.NewPCG(1, 0))
	t.Cleanup(n.close)
	var sizes strings.Builder
	for range longLogEntryCount {
		fmt.Fprint(&sizes, " ", 100+random.IntN(100))
	}
	n.maxMainBytes = 0
	n.runScript("open\ncreate g2\ncreate g3\nappend g3 index=2 term=2 10\nappend g2 index=2 term=2" + sizes.String() + "\ncommit")
	if format == "format1" {
		n.moveEntriesToPebble()
	}
	n.runScript("close\nopen")
	require.NoError(t, n.store.Compact(t.Context()))
	paths, err := n.store.listTablePaths()
	require.NoError(t, err)
	require.Len(t, paths, 1)
	n.close()
	info, err := n.fs.Stat(paths[0])
	require.NoError(t, err)
	return n, faultfs.BadBlock{Path: paths[0], Offset: info.Size() / 2}
}

func TestDamagedIndexBlockFailsOnlyItsReads(t *testing.T) {
	slow.SkipIfShort(t)
	skipEnumerationInRaceBuild(t)
	t.Parallel()
	for _, format := range []string{"format1", "format2"} {
		for _, isUnreadable := range []bool{false, true} {
			n, block := startNodeWithLongLog(t, format)
			if isUnreadable {
				require.NoError(t, n.fs.AddBadBlocks([]faultfs.BadBlock{block}))
			} else {
				n.flipBit(block.Path, int(block.Offset))
			}
			n.open()
			next := uint64(2)
			err := n.store.VisitEntries(2, next, longLogEntryCount+1, func(*Entry) bool { next++; return true })
			require.NotErrorIs(t, err, ErrDamaged)
			require.True(t, AsDamagedEntry(err).IsInIndex)
			require.Equal(t, next, AsDamagedEntry(err).Index)
			_, err = n.logs[2].GetEntry(next)
			require.NotNil(t, AsDamagedEntry(err))
			check, err := n.store.Recount(2, 0, 0, newFileChecker(n.fs))
			require.NoError(t, err)
			require.EqualValues(t, 1, check.DamagedCount)
			n.runScript(fmt.Sprintf("append g2 index=%d term=2 10\nappend g3 index=3 term=2 10\ncommit\ncheckpoint", longLogEntryCount+2))
			require.NoError(t, n.store.VisitEntries(2, longLogEntryCount-10, longLogEntryCount+2, func(*Entry) bool { return true }))
			requireExactRecount(t, n.store, n.fs, 3, n.models[3].countSize())

			require.Error(t, n.store.Compact(t.Context()))
			store := n.store
			n.close()
			require.Equal(t, isUnreadable, store.getFailure() == nil, "only an altered block stops the store, once a compaction needs it")
		}
	}
}

// Pebble loads the statistics of every table in the background, and retries at once. Virtual time stops if that spins.
func TestUnreadableTableCausesNoBusyLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNodeWithImports(t)
		require.NoError(t, n.store.db.DeleteRange([]byte("x"), []byte("y"), nil))
		const failureCount = 1000
		n.injectError(faultfs.OperationRead, "*.sst", failureCount)
		require.NoError(t, n.store.db.Flush())
		time.Sleep(time.Second / 2)
		_, err := n.store.ListGroups()
		require.Error(t, err, "Pebble has made %d attempts", failureCount)
		require.NoError(t, n.fs.SetFaults(faultfs.Faults{}))
	})
}

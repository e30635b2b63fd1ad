package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// No log and no reference needs the altered block, as with one that holds only idempotency keys.
func TestFsckReportsAnAlteredTableBlock(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n, write := c.nodes[0], &logstore.Write{}
		for index := range 64 {
			write.SetValue(fmt.Sprintf("filler%02d", index), generateData(byte(index), 4<<10))
		}
		require.NoError(t, n.writer.Commit(n.ctx, write))
		require.NoError(t, n.store.CompactSegments(n.ctx))
		require.NoError(t, n.store.Compact(n.ctx))
		n.stop()
		require.NoError(t, faultfs.FlipBitInMarker(n.baseFS, n.options.Directory+"/db", generateData(32, 4<<10)[100:132]))
		report, err := Fsck(n.baseFS, n.options.Directory)
		require.NoError(t, err)
		require.False(t, report.OK())
		require.EqualValues(t, 1, report.DamagedCount)
		require.Contains(t, report.Errors[0], ".sst")
	})
}

package logstore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The bound on dropped bytes is eight segments, which are 256 MiB at their full size.
func TestTruncatedRecordsOfARetainedBatchAreFreed(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		const groupCount, recordCount, recordBytes, maxDroppedBytes = 20, 50, 10_000, 8 << 20
		sizes := strings.TrimPrefix(strings.Repeat(fmt.Sprint(",", recordBytes), recordCount), ",")
		for groupID := 4; groupID < 4+groupCount; groupID++ {
			n.runScript(fmt.Sprintf("create g%[1]d\nappend g%[1]d index=2 term=2 %[2]s\ncommit\ntruncate g%[1]d before=%[3]d\ncommit", groupID, sizes, recordCount-1))
			require.EqualValues(t, recordBytes, n.logs[uint64(groupID)].GetSize().InlineBytes)
		}
		n.trimEntries()
		n.runScript("compact\nclose\nopen")
		require.LessOrEqual(t, n.store.segments.GetSizeBytes()-groupCount*recordBytes, int64(maxDroppedBytes))
		for groupID := uint64(4); groupID < 4+groupCount; groupID++ {
			requireExactRecount(t, n.store, n.fs, groupID, n.models[groupID].countSize())
		}
	})
}

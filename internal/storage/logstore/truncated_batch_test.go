package logstore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/knownbug"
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
		n.runCommand("compact")
		var violation error
		if droppedBytes := n.store.segments.GetSizeBytes() - groupCount*recordBytes; droppedBytes > maxDroppedBytes {
			violation = fmt.Errorf("the segments keep %d dropped bytes, expected at most %d", droppedBytes, maxDroppedBytes)
		}
		knownbug.ExpectFailure(t, "Truncated records stay on disk while their batch has a retained one", violation)
	})
}

package logstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/faultfs"
)

// I15: each rewrite needs the space that the previous one has freed.
func TestSharedSegmentsAreFreedWhileAnotherProgramTakesAllFreeSpace(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		n.appendInterleaved(100, 100_000)
		sizeBytes := n.store.segments.GetSizeBytes()
		n.files.SetMainStoreBytes(sizeBytes)
		time.Sleep(2 * time.Second) // The ballast grows.
		n.truncateAll(2)
		n.runCommand("commit")
		_ = n.fs.Remove(dataDirectory + "/ballast")
		slowCreate := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "segment-*", Delay: 30 * time.Millisecond}
		for range 3000 {
			require.NoError(t, n.fs.SetFaults(faultfs.Faults{FreeBytes: new(int64(0)), Rules: []faultfs.Rule{slowCreate}}))
			time.Sleep(20 * time.Millisecond)
		}
		require.LessOrEqual(t, n.store.segments.GetSizeBytes(), sizeBytes*3/5, "60 s after half of the bytes were truncated")
	})
}

package sidestore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runInlineFlood commits batches of entries to an otherwise idle disk, and returns the last allowance.
func runInlineFlood(t *testing.T, diskMiBs, entryBytes int64) (allowanceBytes int64) {
	synctest.Test(t, func(*testing.T) {
		s, disk := newScheduler(), &modelDisk{bytesPerSecond: diskMiBs << 20}
		for endTime := time.Now().Add(10500 * time.Millisecond); time.Now().Before(endTime); {
			startTime := time.Now()
			allowanceBytes, _ = s.getInlineAllowance(startTime)
			sizeBytes := (allowanceBytes + entryBytes - 1) / entryBytes * entryBytes
			s.beginInlineWrite(startTime, sizeBytes, true)
			disk.writeBytes(sizeBytes)
			time.Sleep(500 * time.Microsecond)
			s.recordWALSync(time.Since(startTime))
		}
	})
	return allowanceBytes
}

func TestInlineAllowanceFollowsTheDisk(t *testing.T) {
	for _, diskMiBs := range []int64{100, 200} {
		expectedBytes := float64(diskMiBs<<20) * allowedQueueDelay.Seconds()
		require.InEpsilon(t, expectedBytes, float64(runInlineFlood(t, diskMiBs, 64<<10)), 0.4, "%d MiB/s", diskMiBs)
	}
}

func TestInlineAllowanceIsBoundedOnAFastDisk(t *testing.T) {
	require.EqualValues(t, maxInlineAllowanceBytes, runInlineFlood(t, 4000, 64<<10))
}

func TestEntryThatCannotBeSplitIsNoQueueDelay(t *testing.T) {
	require.EqualValues(t, maxInlineAllowanceBytes, runInlineFlood(t, 800, 4<<20))
}

func TestReadsOfThreeConsumersOutpaceImports(t *testing.T) {
	var requests []testRequest
	for range 100 {
		requests = append(requests, testRequest{class: classImport}, testRequest{class: classRead})
	}
	grantCounts := map[ioClass]int{}
	for _, request := range getGrantOrder(t, requests)[:100] {
		grantCounts[request.class]++
	}
	// One replica may serve all the consumers of a record.
	require.GreaterOrEqual(t, grantCounts[classRead], 3*grantCounts[classImport])
	require.Positive(t, grantCounts[classImport])
}

package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	trimmedGroupCount   = 6
	batchRecordCount    = 100
	batchRecordBytes    = 8000
	firstRetainedOffset = 90
)

// runWithTrimmedEntries passes test groups whose one batch the first two nodes have trimmed. The third node is down, and lacks it.
func runWithTrimmedEntries(t *testing.T, test func(t *testing.T, groups []testGroup, records [][]byte)) {
	skipLargeDataInRaceBuild(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		groups, request, records := c.createGroups(trimmedGroupCount), &api.AppendRequest{}, [][]byte(nil)
		for offset := range batchRecordCount {
			records = append(records, generateData(byte(offset), batchRecordBytes))
			request.Records = append(request.Records, &api.NewRecord{Data: records[offset]})
		}
		time.Sleep(time.Second)
		c.nodes[2].stop()
		for _, g := range groups {
			responses := make(chan *api.AppendResponse, 1)
			g.getLeader().Append(&api.AppendRequest{GroupId: g.id, Records: request.Records}, func(response *api.AppendResponse) { responses <- response })
			require.Nil(t, (<-responses).Error)
			g.truncateBefore(firstRetainedOffset)
		}
		time.Sleep(reclaimTimeout)
		for _, n := range c.nodes[:2] {
			require.Less(t, n.measureSegmentBytes(), int64(trimmedGroupCount*batchRecordCount*batchRecordBytes/2))
		}
		test(t, groups, records)
		c.requireCleanStop()
	}, func(n *testNode) { n.options.MaxDiskBytes = 64 << 20 })
}

func TestTrimmedEntryIsReadReplicatedAndTruncatedAgain(t *testing.T) {
	runWithTrimmedEntries(t, func(t *testing.T, groups []testGroup, records [][]byte) {
		nodes := groups[0].nodes
		nodes[2].start()
		for _, g := range groups {
			g.requireRecordsOnAll(firstRetainedOffset, records[firstRetainedOffset:]...)
			g.truncateBefore(95)
		}
		groups[0].setRetention(&api.Retention{MaxBytes: 2 * batchRecordBytes, DropOldest: true})
		time.Sleep(10 * time.Second)
		for _, n := range nodes {
			n.restart()
		}
		for index, g := range groups {
			firstOffset := []uint64{98, 95}[min(index, 1)]
			g.requireRecordsOnAll(firstOffset, records[firstOffset:]...)
			for _, n := range nodes {
				_, err := g.readRecord(n, firstOffset-1, api.Consistency_CONSISTENCY_FOLLOWER)
				require.Equal(t, api.Code_CODE_TRUNCATED, api.GetCode(err))
				status, err := g.getStatus(n, api.Consistency_CONSISTENCY_FOLLOWER)
				require.NoError(t, err)
				require.Equal(t, (batchRecordCount-firstOffset)*batchRecordBytes, status.LogSizeBytes)
			}
		}
	})
}

// A follower can apply the trimmed entry before the truncation.
func TestReadOfATrimmedRecordFailsInsteadOfSkippingIt(t *testing.T) {
	runWithTrimmedEntries(t, func(t *testing.T, groups []testGroup, _ [][]byte) {
		g := groups[0]
		index := g.getSummary(g.nodes[0]).FirstIndex
		err := g.nodes[0].store.VisitRecords(g.id, index, index, firstRetainedOffset-1, func(_ *logstore.Entry, record logstore.Record) bool {
			require.Fail(t, "visited a record", "offset %d", record.Offset)
			return false
		})
		require.ErrorIs(t, err, logstore.ErrEntryMissing)
		g.nodes[2].start()
	})
}

func TestRecoveryCutsATrimmedEntry(t *testing.T) {
	runWithTrimmedEntries(t, func(t *testing.T, groups []testGroup, records [][]byte) {
		survivor := groups[0].nodes[0]
		clone := groups[0].cloneBefore(survivor, 93)
		clone.requireRecords(survivor, firstRetainedOffset, records[firstRetainedOffset:93]...)
		_, status := clone.findLeader()
		require.Equal(t, []uint64{firstRetainedOffset, 93, 3 * batchRecordBytes}, []uint64{status.FirstOffset, status.NextOffset, status.LogSizeBytes})
		groups[0].nodes[2].start()
	})
}

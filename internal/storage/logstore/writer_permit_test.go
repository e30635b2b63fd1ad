package logstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/scheduler"
)

func TestBulkWriteThatPassesWithASmallOneLeavesNoPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := scheduler.New(0).NewDisk()
		limitBytes := queue.GetStats().LimitBytes
		queue.Scheduler.RecordActivity(time.Now())
		queue.BeginCommit()
		bulk := bulkQueue{groups: map[uint64]*bulkGroup{}}
		bulk.insert(&bulkGroup{writes: []*Write{{sizeBytes: int(limitBytes)}}, smallCount: 1})

		pacing := writerPacing{queue: queue}
		require.Len(t, pacing.addBulkWrites(nil, 0, &bulk), 1)
		queue.EndCommit()
		require.Zero(t, queue.GetStats().InFlightBytes)
	})
}

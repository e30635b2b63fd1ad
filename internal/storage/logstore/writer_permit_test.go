package logstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/scheduler"
)

func TestBulkWriteThatPassesWithASmallOneLeavesNoPermit(t *testing.T) {
	queue := scheduler.New(0).NewDisk()
	limitBytes := queue.GetStats().LimitBytes
	running := queue.Submit(scheduler.Request{CostBytes: limitBytes})
	bulk := bulkQueue{groups: map[uint64]*bulkGroup{}}
	bulk.insert(&bulkGroup{writes: []*Write{{sizeBytes: int(limitBytes)}}, smallCount: 1})

	pacing := writerPacing{queue: queue}
	require.Len(t, pacing.addBulkWrites(nil, 0, &bulk), 1)
	running.Release()
	require.Zero(t, queue.GetStats().InFlightBytes)
}

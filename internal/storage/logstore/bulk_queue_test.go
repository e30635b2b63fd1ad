package logstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
)

func newSizedWrite(groupID uint64, sizeBytes int) *Write {
	write := &Write{groupID: groupID}
	write.SetValue(fmt.Sprint("value", groupID), make([]byte, sizeBytes))
	return write
}

// commitInBatches submits the writes at once, and returns them by batch in the order of their commits.
func commitInBatches(t *testing.T, writes []*Write) (batches [][]*Write) {
	n := startTestNode(t)
	n.writer = NewWriter(n.store)
	var durable sync.WaitGroup
	var lastSyncCount uint64
	for _, write := range writes {
		durable.Add(1)
		write.Listener = NewListener(func([]*Write) {
			if syncCount := n.store.history.syncCount.Load(); syncCount != lastSyncCount {
				batches, lastSyncCount = append(batches, nil), syncCount
			}
			batches[len(batches)-1] = append(batches[len(batches)-1], write)
			durable.Done()
		})
	}
	n.writer.Submit(writes...)
	durable.Wait()
	return batches
}

func TestSmallWritesOvertakeBulkWrites(t *testing.T) {
	var writes []*Write
	for range 40 {
		writes = append(writes, newSizedWrite(1, 250<<10))
	}
	otherBulk, blocker := newSizedWrite(2, 250<<10), newSizedWrite(3, 1<<20)
	smallBehindBulk, small := newSizedWrite(3, 256), newSizedWrite(4, 256)
	batches := commitInBatches(t, append(writes, otherBulk, blocker, smallBehindBulk, small))
	for _, write := range []*Write{small, smallBehindBulk, otherBulk} {
		require.True(t, slices.Contains(batches[0], write), "a write of %d bytes to group %d waited for group 1", write.sizeBytes, write.groupID)
	}
	require.Less(t, len(batches[0]), 24, "the first batch exceeds the scheduler's initial bound of 4 MiB")
}

func TestLargeValueOfTheNodePrecedesLaterWrites(t *testing.T) {
	writes := []*Write{newSizedWrite(0, 100<<10), newSizedWrite(1, 256)}
	require.True(t, slices.Equal(writes, slices.Concat(commitInBatches(t, writes)...)))
}

func TestWriterKeepsEachGroupsOrderAcrossSizes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var writes []*Write
	expected, actual := map[uint64][]*Write{}, map[uint64][]*Write{}
	for range 200 {
		write := newSizedWrite(1+random.Uint64N(8), []int{0, 256, 20 << 10, 40 << 10, 250 << 10}[random.IntN(5)])
		writes, expected[write.groupID] = append(writes, write), append(expected[write.groupID], write)
	}
	for _, write := range slices.Concat(commitInBatches(t, writes)...) {
		actual[write.groupID] = append(actual[write.groupID], write)
	}
	for groupID := range expected {
		require.True(t, slices.Equal(expected[groupID], actual[groupID]), "group %d", groupID)
	}
}

func TestBulkWritesWaitForTheDiskAndPayTheirSize(t *testing.T) {
	n := startTestNode(t)
	n.writer = NewWriter(n.store)
	queue, bulk, durable := n.files.GetQueue(), newSizedWrite(1, 4_000_000), make(chan struct{}, 1)
	permit := queue.Submit(scheduler.Request{CostBytes: 1 << 30})
	bulk.Listener = NewListener(func([]*Write) { durable <- struct{}{} })
	n.writer.Submit(bulk)
	for range 2 {
		require.NoError(t, n.writer.Commit(t.Context(), newSizedWrite(2, 256)))
	}
	require.Empty(t, durable, "the bulk write committed without a permit")
	permit.Release()
	<-durable
	require.EqualValues(t, bulk.sizeBytes, queue.GetStats().Classes[scheduler.ClassAppend].GrantedBytes)
}

func TestStalledCommitLeavesTheDiskToMaintenance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := scheduler.New(0).NewDisk()
		pacing, bulk := writerPacing{queue: queue}, bulkQueue{groups: map[uint64]*bulkGroup{}}
		require.True(t, bulk.add(newSizedWrite(1, 4_000_000)))
		require.Len(t, pacing.addBulkWrites(nil, 0, &bulk), 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, queue.Run(ctx, scheduler.Request{Class: scheduler.ClassMaintenance, CostBytes: 512 << 10}, func() error { return nil }))
	})
}

func TestOnlyUncommittedEntriesCountAsSmallWrites(t *testing.T) {
	for commit, isAwaited := range map[uint64]bool{4: true, 5: false} {
		entry := &Entry{Position: Position{Index: 5}, commit: commit, Body: pb.Entry{Batches: []*pb.Batch{{RecordCount: 1}}}}
		write := &Write{groupID: 1, operations: []operation{{entry: entry}}}
		require.Equal(t, isAwaited, write.hasAwaitedSmallRecords(), "commit index %d", commit)
	}
}

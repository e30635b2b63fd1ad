package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/wakeup"
)

// batcherFixture is a leader just after a tick, in a window that its pacer paces.
type batcherFixture struct {
	testGroup
	leader    *testNode
	responses chan *api.AppendResponse
	requestID uint64
}

func runBatcher(t *testing.T, test func(*testing.T, *batcherFixture)) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		f := &batcherFixture{testGroup: c.createGroup(), responses: make(chan *api.AppendResponse, 100)}
		f.leader = f.getLeader()
		for !f.leader.batcher.pacer.AddWrites(100) {
			time.Sleep(wakeup.GetTickDelay(appendPeriod, appendLead))
		}
		time.Sleep(wakeup.GetTickDelay(appendPeriod, appendLead) + time.Microsecond)
		test(t, f)
	})
}

func (f *batcherFixture) startAppends(count, sizeBytes int) {
	for range count {
		request := &api.AppendRequest{GroupId: f.id, RequestId: f.requestID, Records: []*api.NewRecord{{Data: make([]byte, sizeBytes)}}}
		f.leader.Append(request, func(response *api.AppendResponse) { f.responses <- response })
		f.requestID++
	}
}

// startBusyAppends leaves all but the first minPacedAppendCount appends in the batcher.
func (f *batcherFixture) startBusyAppends(count int) {
	release := make(chan struct{})
	f.leader.workers.getWorker(f.id).post(task{run: func(*replica.Set) { <-release }})
	synctest.Wait()
	f.startAppends(count, 10)
	close(release)
	synctest.Wait()
}

func (f *batcherFixture) requireOrderedResponses() (last *api.AppendResponse) {
	for offset := range f.requestID {
		last = <-f.responses
		require.Nil(f.t, last.Error)
		require.Equal(f.t, [2]uint64{offset, offset}, [2]uint64{last.RequestId, last.Offset})
	}
	require.Zero(f.t, f.leader.batcher.unansweredCount.Load())
	return last
}

func TestLoneAppendsWaitForNoTick(t *testing.T) {
	runBatcher(t, func(t *testing.T, f *batcherFixture) {
		for range 3 * minPacedAppendCount {
			f.startAppends(1, 10)
			require.Zero(t, f.getHeldBytes())
			require.Nil(t, (<-f.responses).Error)
		}
	})
}

func (f *batcherFixture) getHeldBytes() int {
	f.leader.batcher.mutex.Lock()
	defer f.leader.batcher.mutex.Unlock()
	return f.leader.batcher.heldBytes
}

func TestAppendsOfBusyNodeShareTheNextTick(t *testing.T) {
	runBatcher(t, func(t *testing.T, f *batcherFixture) {
		f.startBusyAppends(minPacedAppendCount + 1)
		time.Sleep(appendPeriod / 2)
		require.Len(t, f.responses, minPacedAppendCount)
		f.startAppends(1, 10) // The workers are idle, but it must not overtake the held append.
		time.Sleep(appendPeriod / 2)
		require.Zero(t, f.getHeldBytes())
		require.EqualValues(t, 4, f.requireOrderedResponses().Index, "the creation, the election and two batches")
	})
}

func TestLargeAppendEndsTheWaitForTheTick(t *testing.T) {
	runBatcher(t, func(t *testing.T, f *batcherFixture) {
		f.startBusyAppends(minPacedAppendCount + 1)
		f.startAppends(1, maxHeldBytes)
		require.Zero(t, f.getHeldBytes())
		f.requireOrderedResponses()
	})
}

func TestStoppedNodeRefusesHeldAppends(t *testing.T) {
	runBatcher(t, func(t *testing.T, f *batcherFixture) {
		f.startBusyAppends(minPacedAppendCount + 1)
		f.leader.stop()
		for range f.requestID {
			if response := <-f.responses; response.RequestId == minPacedAppendCount {
				require.Equal(t, api.Outcome_OUTCOME_REFUSED, response.Error.GetOutcome())
			}
		}
		f.leader.start()
	})
}

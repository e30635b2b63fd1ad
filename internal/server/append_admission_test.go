package server

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/node"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

// offerAppends offers loadFactor times the capacity of a FIFO server with 250 answers per second, on
// virtual time. It counts the results of the appends that arrive after warmUpTime. Each is a call of its own with callBytes of data, unless that is 0.
func offerAppends(t *testing.T, isAssumed bool, callBytes, loadFactor int, timeout, warmUpTime, duration time.Duration) (timelyCount, refusedCount, lateCount int64) {
	const serviceTime = 4 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		service := &logService{node: &node.Node{}, limits: &limits{appendBytes: semaphore.NewWeighted(64 << 20)}}
		request, idleTime := newRecordAppend(make([]byte, callBytes)), time.Now()
		var pending sync.WaitGroup
		for start := time.Now(); time.Since(start) < duration; time.Sleep(serviceTime / time.Duration(loadFactor)) {
			count := func(counter *int64, isMeasured bool) {
				if isMeasured {
					atomic.AddInt64(counter, 1)
				}
			}
			isMeasured, deadline := time.Since(start) >= warmUpTime, newAppendDeadline(timeout)
			ctx, cancel := context.WithDeadline(t.Context(), deadline.time)
			t.Cleanup(cancel)
			if isAssumed {
				deadline = appendDeadline{time: time.Now().Add(assumedAppendTimeout), isAssumed: true}
			}
			if callBytes > 0 {
				deadline = selectCallDeadline(request, deadline)
			}
			if service.isTooLate(request, deadline) {
				count(&refusedCount, isMeasured)
				continue
			}
			admission, err := service.admitAppend(ctx, request, requestOverheadBytes, deadline)
			require.NoError(t, err)
			idleTime = time.Now().Add(max(time.Until(idleTime), 0) + serviceTime)
			delay := time.Until(idleTime)
			pending.Go(func() {
				time.Sleep(delay)
				if service.releaseAppend(admission); delay < timeout {
					count(&timelyCount, isMeasured)
				} else {
					count(&lateCount, isMeasured)
				}
			})
		}
		pending.Wait()
		require.Zero(t, service.smallAppends.pendingCount.Load())
	})
	return timelyCount, refusedCount, lateCount
}

func TestNodeKeepsItsGoodputAtThreeTimesItsCapacity(t *testing.T) {
	for _, isAssumed := range []bool{false, true} {
		for _, callBytes := range []int{0, minShedCallBytes} {
			timelyCount, refusedCount, lateCount := offerAppends(t, isAssumed, callBytes, 3, 2*time.Second, 8*time.Second, 28*time.Second)
			require.Greater(t, timelyCount, int64(20*250*8/10), "isAssumed=%t, callBytes=%d", isAssumed, callBytes)
			require.Greater(t, refusedCount, 10*lateCount, "isAssumed=%t, callBytes=%d", isAssumed, callBytes)
		}
	}
}

func TestSmallCallsKeepTheirGoodputAtThreeTimesTheCapacity(t *testing.T) {
	for _, isAssumed := range []bool{false, true} {
		var violation error
		if timelyCount, _, _ := offerAppends(t, isAssumed, minShedCallBytes-1, 3, 2*time.Second, 8*time.Second, 28*time.Second); timelyCount <= 20*250*8/10 {
			violation = fmt.Errorf("%d calls with isAssumed=%t were answered in time, although the node can serve 5,000", timelyCount, isAssumed)
		}
		knownbug.ExpectFailure(t, "Under a lasting overload, uploads and small HTTP or gRPC `Append` calls can all time out", violation)
	}
}

func TestNodeShedsNoBurstWithinItsDeadline(t *testing.T) {
	for _, isAssumed := range []bool{false, true} {
		_, refusedCount, lateCount := offerAppends(t, isAssumed, minShedCallBytes, 3, 5*time.Second, 0, 2*time.Second)
		require.Zero(t, refusedCount+lateCount, "isAssumed=%t", isAssumed)
	}
}

// offerToSlowDisk offers 1,000 appends per second for each timeout, on virtual time. The timeout 0 is an HTTP client that never
// gives up. Each append waits for the running commit and its own, which take commitTime for any number of appends.
// The result counts, by timeout, the refused appends that would have been answered in time.
func offerToSlowDisk(t *testing.T, commitTime time.Duration, timeouts ...time.Duration) map[time.Duration]int {
	lostCounts := map[time.Duration]int{}
	synctest.Test(t, func(t *testing.T) {
		service := &logService{node: &node.Node{}, limits: &limits{appendBytes: semaphore.NewWeighted(64 << 20)}}
		request := newAppendRequest("g", 1)
		var pending sync.WaitGroup
		for start := time.Now(); time.Since(start) < 10*time.Second; time.Sleep(time.Millisecond) {
			delay := 2*commitTime - time.Since(start)%commitTime
			for _, timeout := range timeouts {
				deadline := newAppendDeadline(timeout)
				if timeout == 0 {
					deadline = appendDeadline{time: time.Now().Add(assumedAppendTimeout), isAssumed: true}
				}
				if !service.isTooLate(request, deadline) {
					admission, err := service.admitAppend(t.Context(), request, requestOverheadBytes, deadline)
					require.NoError(t, err)
					pending.Go(func() {
						time.Sleep(delay)
						service.releaseAppend(admission)
					})
				} else if timeout == 0 || delay < timeout {
					lostCounts[timeout]++
				}
			}
		}
		pending.Wait()
	})
	return lostCounts
}

func TestLateClientCausesNoRefusalOfOthers(t *testing.T) {
	require.Empty(t, offerToSlowDisk(t, 450*time.Millisecond, 300*time.Millisecond, time.Second, 0))
}

func TestSlowDiskCausesNoRefusalOfTimelyAppends(t *testing.T) {
	var violation error
	if lostCount := offerToSlowDisk(t, 600*time.Millisecond, time.Second)[time.Second]; lostCount > 1000 {
		violation = fmt.Errorf("%d of 10,000 appends were refused and would have been answered in time", lostCount)
	}
	knownbug.ExpectFailure(t, "A disk or link that is so slow that some appends miss their timeout counts as an overload", violation)
}

func TestOnlyACallOfAtLeast4KiBIsShedByItsDeadline(t *testing.T) {
	deadline := newAppendDeadline(time.Second)
	for sizeBytes, expected := range map[int]appendDeadline{1: {}, 4<<10 - 1: {}, 4 << 10: deadline, 64 << 10: deadline} {
		require.Equal(t, expected, selectCallDeadline(newRecordAppend(make([]byte, sizeBytes)), deadline), "sizeBytes=%d", sizeBytes)
	}
}

func TestAppendStreamShedsOnlyAppendsWithATimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, follower := c.createGroup(c.addresses[0], "g")
	appendedCount := uint64(0)
	for _, address := range []string{leader, follower} {
		stream, err := api.NewLogClient(c.dial(address)).AppendStream(t.Context())
		require.NoError(t, err)
		var hasShed atomic.Bool
		go func() {
			for requestID, start := uint64(0), time.Now(); !hasShed.Load() && time.Since(start) < time.Minute; {
				var message api.AppendRequests
				for ; len(message.Requests) < 1000; requestID++ {
					message.Requests = append(message.Requests, newAppendRequest("g", requestID))
					message.Requests[len(message.Requests)-1].TimeoutMs = uint32(requestID % 2)
				}
				assert.NoError(t, stream.Send(&message))
			}
			assert.NoError(t, stream.CloseSend())
		}()
		for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
			for _, response := range message.Responses {
				if response.Error == nil {
					appendedCount++
					continue
				}
				require.Equal(t, api.Outcome_OUTCOME_REFUSED, response.Error.Outcome, response.Error.Message)
				if response.Error.Code == api.Code_CODE_OVERLOADED {
					require.EqualValues(t, 1, response.RequestId%2, response.Error.Message)
					hasShed.Store(true)
				}
			}
		}
		require.True(t, hasShed.Load())
	}
	status, err := api.NewLogClient(c.dial(leader)).GetGroup(t.Context(), &api.GetGroupRequest{Group: "g"})
	require.NoError(t, err)
	require.Equal(t, appendedCount, status.NextOffset)
}

package transfer

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestAdmissionServesStartedUploadsFirstAndThenTheOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := newQueues(scheduler.New(0), windowBytes, mib)
		started, holder, canceled := queues.newAdmission(StageRequest{SizeBytes: -1}), queues.newAdmission(StageRequest{SizeBytes: -1}), queues.newAdmission(StageRequest{SizeBytes: -1})
		older, newer := queues.newAdmission(StageRequest{SizeBytes: -1}), queues.newAdmission(StageRequest{SizeBytes: -1})
		require.NoError(t, started.acquire(t.Context()))
		started.release()
		require.NoError(t, holder.acquire(t.Context()))
		order := make(chan *admission, 3)
		for _, waiter := range []*admission{older, newer, started} {
			go func() {
				if waiter.acquire(t.Context()) == nil {
					order <- waiter
					waiter.release()
				}
			}()
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, canceled.acquire(ctx), context.DeadlineExceeded)
		holder.release()
		for _, expected := range []*admission{started, older, newer} {
			require.Same(t, expected, <-order)
		}
	})
}

func TestJobsShareAdmissionsByWeightAndBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := newQueues(scheduler.New(0), windowBytes, mib)
		holder := queues.newAdmission(StageRequest{SizeBytes: -1})
		require.NoError(t, holder.acquire(t.Context()))
		order := make(chan StageRequest, 300)
		for _, upload := range []StageRequest{{JobID: "backfill", SizeBytes: 64 * mib}, {SizeBytes: 8 * mib}, {JobID: "urgent", JobWeight: 4, SizeBytes: 32 * mib}} {
			for range 100 {
				go func() {
					waiter := queues.newAdmission(upload)
					if waiter.acquire(t.Context()) == nil {
						order <- upload
						waiter.release()
					}
				}()
			}
			synctest.Wait()
		}
		holder.release()
		admittedBytes := map[string]int64{}
		for range 10 + 80 + 80 {
			upload := <-order
			admittedBytes[upload.JobID] += upload.SizeBytes
		}
		require.Equal(t, map[string]int64{"backfill": 640 * mib, "": 640 * mib, "urgent": 4 * 640 * mib}, admittedBytes)
	})
}

func TestHeavyJobPassesTheStartedUploadsOfALightOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := newQueues(scheduler.New(0), windowBytes, mib)
		started, holder := queues.newAdmission(StageRequest{SizeBytes: -1}), queues.newAdmission(StageRequest{SizeBytes: -1})
		require.NoError(t, started.acquire(t.Context()))
		started.release()
		require.NoError(t, holder.acquire(t.Context()))
		urgent, order := queues.newAdmission(StageRequest{JobID: "urgent", JobWeight: 100, SizeBytes: -1}), make(chan *admission, 2)
		for _, waiter := range []*admission{started, urgent} {
			go func() {
				if waiter.acquire(t.Context()) == nil {
					order <- waiter
					waiter.release()
				}
			}()
			synctest.Wait()
		}
		holder.release()
		require.Same(t, urgent, <-order)
	})
}

func TestFewLargeUploadsAndManySmallOnesAreAdmitted(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.nodes[1].setFaults(t, onOperation(faultfs.OperationWrite, faultfs.Rule{Stall: true}))
		ctx, cancel := context.WithCancel(t.Context())
		var uploads sync.WaitGroup
		var largeCount, smallCount atomic.Int64
		large := make([]byte, 8*mib)
		for index := range uint64(240) {
			request, count := c.buildRequest(1, index, large), &largeCount
			if index >= 200 {
				request, count = c.buildRequest(1, index, large[:300<<10]), &smallCount
			}
			request.OnAdmitted = func() { count.Add(1) }
			uploads.Go(func() {
				if _, err := c.nodes[1].Stage(ctx, request); api.GetCode(err) != api.Code_CODE_TIMEOUT {
					t.Errorf("upload %d returned %v, expected a timeout", index, err)
				}
			})
		}
		advanceTime(5 * time.Second)
		require.EqualValues(t, uploadWindowCount, largeCount.Load())
		require.EqualValues(t, 40, smallCount.Load())
		cancel()
		synctest.Wait()
		c.nodes[1].setFaults(t)
		uploads.Wait()
		c.requireNothingLeft(t)
	})
}

func TestStalledClientsBlockNobodyAndTimeOut(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data, startTime := generateData(1, 8*mib), time.Now()
		var stalled []pendingUpload
		for index := range uint64(4 * uploadWindowCount) {
			stalled = append(stalled, c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, index, data)))
		}
		stalled[0].send(t, data[:3*mib/2])
		staged := c.nodes[1].mustStage(t, c.buildRequest(1, 100, data))
		require.Less(t, time.Since(startTime), time.Second)
		staged.Abort()

		for _, upload := range stalled {
			requireRefusal(t, (<-upload.result).err, api.Code_CODE_TIMEOUT, "no data for 30s")
			require.NoError(t, upload.client.Close())
		}
		c.requireNothingLeft(t)
	})
}

func TestSlowClientIsNotTimedOut(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := generateData(1, 12*mib)
		upload := c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, 1, data))
		for offset := 0; offset < 2*mib; offset += mib / 4 {
			upload.send(t, data[offset:offset+mib/4])
			advanceTime(sourceIdleTimeout - time.Second)
		}
		c.nodes[3].requirePayload(t, upload.finish(t, data[2*mib:]).PayloadInfo(), data)
	})
}

func TestSlowUploadsKeepTheirAdmissionsOnASaturatedNetwork(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.network.SetBandwidth("host1", 20*mib)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		var uploads sync.WaitGroup
		var admittedCount atomic.Int64
		data := make([]byte, maxRecordBytes)
		for index := range uint64(100) {
			request := c.buildRequest(1, index, data)
			request.Source = &delayedReader{request.Source, 2 * slowChunkTime}
			request.OnAdmitted = func() { admittedCount.Add(1) }
			uploads.Go(func() { _, _ = c.nodes[1].Stage(ctx, request) }) // The timeout fails it.
		}
		uploads.Wait()
		require.Less(t, admittedCount.Load(), int64(40))
		c.requireNothingLeft(t)
	})
}

// delayedReader waits for delay before each Read.
type delayedReader struct {
	io.Reader
	delay time.Duration
}

func (r *delayedReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.delay)
	return r.Reader.Read(buffer)
}

func TestHeavyJobPreemptsEachUploadOnce(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.nodes[1].queues = newQueues(scheduler.New(0), windowBytes, testReceivePoolBytes)
		data, order := generateData(1, 24*mib), make(chan uint32, 4)
		start := func(jobWeight uint32, sizeBytes int) {
			request := c.buildRequest(1, uint64(jobWeight), data[:sizeBytes])
			request.JobID, request.JobWeight = fmt.Sprint(jobWeight), jobWeight
			request.Source = &delayedReader{request.Source, slowChunkTime / 2}
			go func() {
				staged, err := c.nodes[1].Stage(t.Context(), request)
				if assert.NoError(t, err) {
					assert.Equal(t, api.ComputeDigest(data[:sizeBytes]), staged.PayloadInfo().Digest)
					staged.Abort()
				}
				order <- jobWeight
			}()
			advanceTime(2 * slowChunkTime)
		}
		start(1, len(data))
		start(100, windowBytes)
		require.EqualValues(t, 100, <-order)
		start(200, windowBytes)
		require.Equal(t, []uint32{1, 200}, []uint32{<-order, <-order})

		start(2, len(data))
		start(2*startedWeight, windowBytes)
		require.Equal(t, []uint32{2, 2 * startedWeight}, []uint32{<-order, <-order}, "the started upload would pass it again")
		c.requireNothingLeft(t)
	})
}

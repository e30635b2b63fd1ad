package transfer

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// pacedReader yields at most stepBytes after each interval.
type pacedReader struct {
	ctx       context.Context
	source    io.Reader
	stepBytes int
	interval  time.Duration
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	select {
	case <-time.After(r.interval):
		return r.source.Read(buffer[:min(len(buffer), r.stepBytes)])
	case <-r.ctx.Done():
		return 0, r.ctx.Err()
	}
}

// measureUploadBehind returns how long an upload takes that starts after clientCount paced ones.
func (c *testCluster) measureUploadBehind(t *testing.T, clientCount uint64, data []byte, stepBytes int, interval time.Duration) (elapsed time.Duration, overloadedCount int64) {
	ctx, cancel := context.WithCancel(t.Context())
	var uploads sync.WaitGroup
	var refusalCount atomic.Int64
	for index := range clientCount {
		request := c.buildRequest(1, index, data)
		request.Source, request.SizeBytes = pacedReader{ctx, request.Source, stepBytes, interval}, -1
		uploads.Go(func() {
			if staged, err := c.nodes[1].Stage(ctx, request); err == nil {
				staged.Abort()
			} else if api.GetCode(err) == api.Code_CODE_OVERLOADED {
				refusalCount.Add(1)
			}
		})
	}
	advanceTime(time.Millisecond)
	startTime := time.Now()
	c.nodes[1].mustStage(t, c.buildRequest(1, clientCount, data[:8*mib])).Abort()
	elapsed = time.Since(startTime)
	cancel()
	uploads.Wait()
	return elapsed, refusalCount.Load()
}

func TestModeratelySlowClientsGiveUpTheirAdmissions(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		elapsed, overloadedCount := c.measureUploadBehind(t, uploadWindowCount, make([]byte, maxRecordBytes), mib, slowChunkTime-time.Millisecond)
		require.Less(t, elapsed, 2*maxClientWait)
		require.Zero(t, overloadedCount)
		c.requireNothingLeft(t)
	})
}

func TestTricklingClientsBeyondTheLimitAreRefused(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.nodes[1].ingestPool = sidestore.NewChunkPool(memory.Budget{}.GetShareBytes(memory.Uploads))
		maxSlowUploads := uint64(c.nodes[1].slowUploads.maxCount)
		data := make([]byte, 8*mib)
		elapsed, overloadedCount := c.measureUploadBehind(t, maxSlowUploads+uploadWindowCount, data, 1, sourceIdleTimeout/2)
		require.Less(t, elapsed, time.Duration(maxSlowUploads)*slowChunkTime/uploadWindowCount+2*maxChunkTime)
		require.Positive(t, overloadedCount)
		c.requireNothingLeft(t)
	})
}

func TestStalledClientsGiveUpTheirAdmissionsOnASaturatedNetwork(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.network.SetBandwidth("host1", 20*mib)
		ctx, cancel := context.WithCancel(t.Context())
		data := make([]byte, 8*mib)
		var uploads sync.WaitGroup
		for index := range uint64(4) { // These have their own queue.
			uploads.Go(func() {
				for number := 100 + index; ctx.Err() == nil; number += 4 {
					if staged, err := c.nodes[1].Stage(ctx, c.buildRequest(1, number, data[:5*mib])); err == nil {
						staged.Abort()
					}
				}
			})
		}
		advanceTime(time.Second)
		elapsed, _ := c.measureUploadBehind(t, uploadWindowCount, data, 1, sourceIdleTimeout/2)
		require.True(t, c.nodes[1].transport.IsSaturated())
		cancel()
		uploads.Wait()
		require.Less(t, elapsed, sourceIdleTimeout/3)
	})
}

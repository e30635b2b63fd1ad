package transfer

// These tests check that one slow party, a client or a peer, does not delay the others.

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func TestPausedUploadsKeepOnlyTheSpaceThatTheyHaveWritten(t *testing.T) {
	const diskBytes = 128 * mib
	runOnMemnet(t, 3, map[uint64]int64{1: diskBytes, 2: diskBytes, 3: diskBytes}, func(t *testing.T, c *testCluster) {
		data := generateData(1, 60*mib+5)
		var silent []pendingUpload
		for uploadNumber := range uint64(3) {
			silent = append(silent, c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, uploadNumber, data)))
		}
		advanceTime(10 * time.Millisecond)
		for _, n := range c.nodes[1:] {
			require.Less(t, n.files.GetSpace().UsedBytes, int64(mib))
		}
		paused := c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, 10, data))
		paused.send(t, data[:2*mib])
		advanceTime(3 * time.Second)
		for _, n := range c.nodes[1:] {
			require.EqualValues(t, 2*mib, n.files.GetSpace().UsedBytes)
		}

		staged := paused.finish(t, data[2*mib:])
		c.nodes[3].requirePayload(t, staged.PayloadInfo(), data)
		staged.Abort()
		for _, upload := range silent {
			require.NoError(t, upload.client.Close())
			requireRefusal(t, (<-upload.result).err, api.Code_CODE_INVALID_ARGUMENT, "ended after 0")
		}
		c.requireNothingLeft(t)
		for _, n := range c.nodes[1:] {
			require.Zero(t, n.files.GetSpace().UsedBytes)
		}
	})
}

func TestSlowClientTakesTheSlotOfAStalledOne(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.nodes[1].slowUploads.maxCount = 2
		data := generateData(1, 2*mib)
		stageSlowly := func(uploadNumber uint64) error {
			request := c.buildRequest(1, uploadNumber, data)
			request.Source = pacedReader{t.Context(), request.Source, 4 << 10, 100 * time.Millisecond}
			staged, err := c.nodes[1].Stage(t.Context(), request)
			if err == nil {
				staged.Abort()
			}
			return err
		}
		var uploads errgroup.Group
		uploads.Go(func() error { return stageSlowly(1) })
		stalled := c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, 2, data))
		stalled.send(t, data[:3*mib/2])
		advanceTime(2 * stallTimeout)
		require.NoError(t, stageSlowly(3))
		require.NoError(t, uploads.Wait())
		requireRefusal(t, (<-stalled.result).err, api.Code_CODE_OVERLOADED, "this one sent less than 1024 bytes in 2s")
		require.NoError(t, stalled.client.Close())
		c.requireNothingLeft(t)
	})
}

// runUploads keeps uploadCount uploads of data running from leader, and returns a function that stops them.
func (c *testCluster) runUploads(t *testing.T, leader, uploadCount uint64, data []byte, adjust func(*StageRequest)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var uploads sync.WaitGroup
	for index := range uploadCount {
		uploads.Go(func() {
			for number := leader<<32 + index; ctx.Err() == nil; number += uploadCount {
				request := c.buildRequest(leader, number, data)
				adjust(&request)
				if staged, err := c.nodes[leader].Stage(ctx, request); err == nil {
					staged.Abort()
				}
			}
		})
	}
	return func() {
		cancel()
		uploads.Wait()
	}
}

func TestManySilentUploadsDelayAnotherOnceOnASaturatedNetwork(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.network.SetBandwidth("host1", 20*mib)
		data := make([]byte, 8*mib)
		defer c.runUploads(t, 1, 2, data[:5*mib], func(*StageRequest) {})()
		advanceTime(time.Second)
		elapsed, _ := c.measureUploadBehind(t, 6*uploadWindowCount, data, 1, 10*time.Second)
		require.True(t, c.nodes[1].transport.IsSaturated())
		require.Less(t, elapsed, 7*time.Second)
	})
}

func TestSmallUploadsDoNotEndASeriesOfSilentLargeOnes(t *testing.T) {
	slow.SkipIfShort(t)
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		const roundCount = 12
		c.network.SetBandwidth("host1", 20*mib)
		c.nodes[1].ingestPool = sidestore.NewChunkPool(128 * mib)
		data := make([]byte, 8*mib)
		defer c.runUploads(t, 1, 16, data[:256<<10], func(*StageRequest) {})()
		advanceTime(time.Second)
		elapsed, _ := c.measureUploadBehind(t, roundCount*uploadWindowCount, data, 1, 20*time.Second)
		require.True(t, c.nodes[1].transport.IsSaturated())
		require.Less(t, elapsed, roundCount*stallTimeout)
	})
}

func TestUrgentFetchPassesTheUploadsThatWaitForTheDisk(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		const writeDelay, chunkCount = 100 * time.Millisecond, 16
		data := make([]byte, chunkCount*mib)
		payloadInfo := stageWithoutStore3(t, c, 1, data)
		c.nodes[3].setFaults(t, onOperation(faultfs.OperationWrite, faultfs.Rule{Delay: writeDelay}))
		defer c.runUploads(t, 2, 24, data[:mib], func(request *StageRequest) {
			request.Followers, request.Voters = []uint64{3}, []uint64{3}
		})()
		advanceTime(200 * time.Millisecond)
		startBytes := c.nodes[3].writeRate.totalBytes.Load()
		require.NoError(t, c.nodes[3].Fetch(t.Context(), testGroupID, payloadInfo, []uint64{1}, true))
		require.Less(t, c.nodes[3].writeRate.totalBytes.Load()-startBytes, int64(2*len(data)))
	})
}

func TestUrgentFetchDoesNotWaitForTheSourcesReadBuffers(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		payloadInfo := stageWithoutStore3(t, c, 1, make([]byte, 8*mib))
		for range 50 { // Store 2 reads none of these streams.
			request := &pb.BulkMessage{Kind: pb.BulkMessage_KIND_FETCH, GroupId: testGroupID, PayloadInfo: payloadInfo}
			conn, _, err := c.nodes[2].openStream(t.Context(), 1, peerTimeout, request, pb.BulkMessage_KIND_ACCEPT)
			require.NoError(t, err)
			defer conn.end(false)
		}
		startTime := time.Now()
		require.NoError(t, c.nodes[3].Fetch(t.Context(), testGroupID, payloadInfo, []uint64{1}, true))
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestRunningFetchBecomesUrgentOnItsSourceAndKeepsItsProgress(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := generateData(1, 16*mib)
		payloadInfo := stageWithoutStore3(t, c, 1, data)
		c.network.SetBandwidth("host1", 10*mib)
		var fetches errgroup.Group
		for _, isUrgent := range []bool{false, true} {
			fetches.Go(func() error { return c.nodes[3].Fetch(t.Context(), testGroupID, payloadInfo, []uint64{1}, isUrgent) })
			advanceTime(500 * time.Millisecond)
		}
		require.NoError(t, fetches.Wait())
		require.EqualValues(t, len(data), c.nodes[3].writeRate.totalBytes.Load())
		require.Positive(t, c.nodes[1].files.GetQueue().GetStats().Classes[scheduler.ClassQuorum].GrantedBytes)
		c.nodes[3].requirePayload(t, payloadInfo, data)
	})
}

func TestSmallUploadsStopWaitingForAFollowerWithLateSyncs(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := make([]byte, 300<<10)
		c.nodes[3].setFaults(t, onOperation(faultfs.OperationSync, faultfs.Rule{Delay: 700 * time.Millisecond}))
		startTime := time.Now()
		for uploadNumber := range uint64(20) {
			require.Equal(t, uploadNumber >= 2, c.nodes[1].IsFollowerSlow(3), "one late sync is no evidence")
			c.nodes[1].mustStage(t, c.buildRequest(1, uploadNumber, data))
		}
		require.Less(t, time.Since(startTime), 3*minStragglerIdleTime)
		require.Equal(t, time.Now(), c.nodes[1].GetTimelySyncTime(2))
		require.Zero(t, c.nodes[1].GetTimelySyncTime(3))

		c.nodes[2].stop()
		advanceTime(3 * time.Second)
		require.True(t, c.nodes[1].IsFollowerSlow(3))
		require.Equal(t, []uint64{3}, c.nodes[1].mustStage(t, c.buildRequest(1, 20, data)).ListSyncedStores(), "the quorum needs it")
	})
}

func TestFollowerFarSlowerThanTheLeaderIsLeftOut(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.nodes[3].queues = newQueues(scheduler.New(0), windowBytes, mib)
		data := make([]byte, largeBytes)
		c.nodes[1].writeRate.recordWrite(int64(200 * mib * rateInterval.Seconds()))
		advanceTime(rateInterval)
		// It writes 14 MiB/s, which is enough to report progress.
		c.nodes[3].setFaults(t, onOperation(faultfs.OperationWrite, faultfs.Rule{Delay: 70 * time.Millisecond}))
		var uploads sync.WaitGroup
		for uploadNumber := range uint64(uploadWindowCount) {
			uploads.Go(func() {
				if staged, err := c.nodes[1].Stage(t.Context(), c.buildRequest(1, 10+uploadNumber, data)); assert.NoError(t, err) {
					assert.Equal(t, []uint64{2}, staged.ListSyncedStores())
					staged.Abort()
				}
			})
		}
		uploads.Wait()
	})
}

// A payload that commits without a merely busy follower is one that a later quorum may have to fetch.
func TestUploadWaitsForTheSyncOfABusyFollower(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := make([]byte, 2*mib)
		c.nodes[3].setFaults(t, onOperation(faultfs.OperationSync, faultfs.Rule{Delay: 3 * time.Second, Count: 1}),
			onOperation(faultfs.OperationWrite, faultfs.Rule{Delay: 60 * time.Millisecond}))
		upload := c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, 1, data[:mib]))
		upload.send(t, data[:mib])
		require.NoError(t, upload.client.Close())
		advanceTime(20 * time.Millisecond)
		defer c.runUploads(t, 2, 1, data, func(*StageRequest) {})()
		result := <-upload.result
		require.NoError(t, result.err)
		defer result.staged.Release()
		require.Equal(t, []uint64{2, 3}, result.staged.ListSyncedStores())
	})
}

func TestCatchUpUsesAllSources(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		const sourceBytesPerSecond = 20 * mib
		payloadInfos := []*pb.PayloadInfo{stageWithoutStore3(t, c, 1, make([]byte, 8*mib)), stageWithoutStore3(t, c, 2, make([]byte, 8*mib))}
		c.network.SetBandwidth("host1", sourceBytesPerSecond)
		c.network.SetBandwidth("host2", sourceBytesPerSecond)
		var fetches errgroup.Group
		for _, payloadInfo := range payloadInfos {
			fetches.Go(func() error { return c.nodes[3].Fetch(t.Context(), testGroupID, payloadInfo, []uint64{1, 2}, false) })
			advanceTime(10 * time.Millisecond)
		}
		for _, source := range []uint64{1, 2} {
			require.EqualValues(t, 1, c.nodes[3].followers.get(source).fetchCount.Load())
		}
		require.NoError(t, fetches.Wait())
	})
}

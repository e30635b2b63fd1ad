package transfer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

// largeBytes exceeds all windows and buffers between a leader and a follower's disk.
const largeBytes = 24 * mib

func TestFailingFollowerIsDroppedAndFetchesLater(t *testing.T) {
	for name, rule := range map[string]faultfs.Rule{
		"stalled write": onOperation(faultfs.OperationWrite, faultfs.Rule{Stall: true}),
		"slow write":    onOperation(faultfs.OperationWrite, faultfs.Rule{Delay: 2 * time.Second}),
		"failed write":  onOperation(faultfs.OperationWrite, faultfs.Rule{Error: faultfs.EIO}),
		"stalled sync":  onOperation(faultfs.OperationSync, faultfs.Rule{Stall: true}),
		"failed sync":   onOperation(faultfs.OperationSync, faultfs.Rule{Error: faultfs.EIO}),
	} {
		t.Run(name, func(t *testing.T) {
			runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
				c.nodes[3].setFaults(t, rule)
				data, startTime := generateData(1, largeBytes), time.Now()
				staged := c.nodes[1].mustStage(t, c.buildRequest(1, 1, data))
				require.Equal(t, []uint64{2}, staged.ListSyncedStores())
				require.Less(t, time.Since(startTime), 2*maxLag)

				c.nodes[3].setFaults(t)
				require.NoError(t, c.nodes[3].Fetch(t.Context(), testGroupID, staged.PayloadInfo(), []uint64{1, 2, 3}, false))
				c.nodes[3].requirePayload(t, staged.PayloadInfo(), data)
				staged.Release()
				advanceTime(afterGracePeriod)
				c.requireNothingLeft(t)
			})
		})
	}
}

func TestDroppedFollowerDelaysNoLaterUploadAndIsTriedAgain(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.nodes[3].setFaults(t, onOperation(faultfs.OperationWrite, faultfs.Rule{Stall: true}))
		c.nodes[1].mustStage(t, c.buildRequest(1, 1, make([]byte, largeBytes)))
		startTime := time.Now()
		c.nodes[1].mustStage(t, c.buildRequest(1, 2, make([]byte, mib)))
		require.Less(t, time.Since(startTime), minStragglerIdleTime)

		c.nodes[3].setFaults(t)
		advanceTime(exclusionTime)
		require.Equal(t, []uint64{2, 3}, c.nodes[1].mustStage(t, c.buildRequest(1, 3, make([]byte, mib))).ListSyncedStores())
	})
}

func TestLongUploadsWaitLongerForASync(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := make([]byte, 2*mib)
		c.nodes[3].setFaults(t, onOperation(faultfs.OperationSync, faultfs.Rule{Delay: 2 * minStragglerIdleTime}))
		for uploadNumber := range uint64(3) {
			upload := c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, uploadNumber, data))
			upload.send(t, data[:mib])
			advanceTime(maxLag)
			require.Equal(t, []uint64{2, 3}, upload.finish(t, data[mib:]).ListSyncedStores())
		}
		require.False(t, c.nodes[1].IsFollowerSlow(3))
	})
}

func TestSlowerHealthyFollowerSetsThePace(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.nodes[3].setFaults(t, onOperation(faultfs.OperationWrite, faultfs.Rule{Delay: 70 * time.Millisecond}))
		require.Equal(t, []uint64{2, 3}, c.nodes[1].mustStage(t, c.buildRequest(1, 1, make([]byte, largeBytes))).ListSyncedStores())
	})
}

func TestSlowerFollowerDoesNotLowerTheRateOfAMajority(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		measureUpload := func(uploadID uint64) time.Duration {
			start := time.Now()
			c.nodes[1].mustStage(t, c.buildRequest(1, uploadID, make([]byte, largeBytes)))
			return time.Since(start)
		}
		for _, n := range c.nodes[1:] {
			n.setFaults(t, onOperation(faultfs.OperationWrite, faultfs.Rule{Delay: 15 * time.Millisecond}))
		}
		baseline := measureUpload(1)
		c.nodes[3].setFaults(t, onOperation(faultfs.OperationWrite, faultfs.Rule{Delay: 200 * time.Millisecond}))
		var violation error
		if elapsed := measureUpload(2); elapsed > 2*baseline {
			violation = fmt.Errorf("the upload took %v instead of %v", elapsed, baseline)
		}
		knownbug.ExpectFailure(t, "Imports run at the rate of the slowest node", violation)
	})
}

func TestFollowerThatTheQuorumNeedsIsWaitedFor(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.nodes[3].setFaults(t, onOperation(faultfs.OperationWrite, faultfs.Rule{Delay: 3 * maxLag, Count: 1}))
		request := c.buildRequest(1, 1, make([]byte, largeBytes))
		request.Voters = []uint64{3}
		require.Equal(t, []uint64{2, 3}, c.nodes[1].mustStage(t, request).ListSyncedStores())

		c.nodes[3].setFaults(t, onOperation(faultfs.OperationWrite, faultfs.Rule{Stall: true}))
		request = c.buildRequest(1, 2, make([]byte, largeBytes))
		request.Voters = []uint64{3}
		_, err := c.nodes[1].Stage(t.Context(), request)
		requireRefusal(t, err, api.Code_CODE_UNAVAILABLE, "forward to node host3")
	})
}

func TestPartitionDuringAnUpload(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := generateData(1, 20*mib)
		upload := c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, 1, data))
		upload.send(t, data[:2*mib])
		c.network.Partition("host1", "host3")
		staged := upload.finish(t, data[2*mib:])
		require.Equal(t, []uint64{2}, staged.ListSyncedStores())
		staged.Abort()

		upload = c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, 2, data))
		upload.send(t, data[:2*mib])
		c.network.PartitionOneWay("host2", "host1")
		go func() { _, _ = upload.client.Write(data[2*mib:]); _ = upload.client.Close() }()
		requireRefusal(t, (<-upload.result).err, api.Code_CODE_UNAVAILABLE, "fewer than 1 of 2")
		require.NoError(t, upload.client.Close())

		_, err := c.nodes[1].Stage(t.Context(), c.buildRequest(1, 3, data))
		requireRefusal(t, err, api.Code_CODE_UNAVAILABLE, "node host2 is unreachable; node host3 is unreachable")
		advanceTime(afterGracePeriod)
		c.requireNothingLeft(t)
	})
}

func TestFullDisks(t *testing.T) {
	const smallDiskBytes = 20 * mib
	data := make([]byte, largeBytes)
	t.Run("one follower", func(t *testing.T) {
		runOnMemnet(t, 3, map[uint64]int64{3: smallDiskBytes}, func(t *testing.T, c *testCluster) {
			require.Equal(t, []uint64{2}, c.nodes[1].mustStage(t, c.buildRequest(1, 1, data)).ListSyncedStores())
		})
	})
	for expected, limits := range map[string]map[uint64]int64{
		"node host1": {1: smallDiskBytes},
		"node host3": {2: smallDiskBytes, 3: smallDiskBytes},
	} {
		t.Run(expected, func(t *testing.T) {
			runOnMemnet(t, 3, limits, func(t *testing.T, c *testCluster) {
				request := c.buildRequest(1, 1, data)
				request.OnAdmitted = func() { t.Error("the client was asked for data that has no space") }
				_, err := c.nodes[1].Stage(t.Context(), request)
				requireRefusal(t, err, api.Code_CODE_DISK_FULL, expected)
				c.requireNothingLeft(t)

				request = c.buildRequest(1, 2, data)
				request.SizeBytes = -1
				_, err = c.nodes[1].Stage(t.Context(), request)
				requireRefusal(t, err, api.Code_CODE_DISK_FULL, expected)
				c.requireNothingLeft(t)
			})
		})
	}
}

func TestStalledFollowerKeepsNoAbandonedUpload(t *testing.T) {
	for _, operation := range []faultfs.Operation{faultfs.OperationWrite, faultfs.OperationSync} {
		t.Run(string(operation), func(t *testing.T) {
			runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
				c.nodes[3].setFaults(t, onOperation(operation, faultfs.Rule{Stall: true}))
				data := make([]byte, 8*mib)
				for uploadNumber := range uint64(12) {
					c.nodes[1].mustStage(t, c.buildRequest(1, uploadNumber, data)).Abort()
					advanceTime(2 * exclusionTime)
				}
				advanceTime(2 * time.Minute)
				require.Zero(t, len(c.nodes[3].claims.claims))
				c.nodes[3].setFaults(t)
				advanceTime(afterGracePeriod)
				c.requireNothingLeft(t)
			})
		})
	}
}

func TestVoterThatReturnsDuringAnUploadSyncsItBeforeStageEnds(t *testing.T) {
	for name, failsBeforeStart := range map[string]bool{"before the start": true, "after the start": false} {
		t.Run(name, func(t *testing.T) {
			runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
				data := generateData(1, largeBytes)
				disconnectVoter := func() {
					c.network.Partition("host1", "host3")
					advanceTime(3 * time.Second)
					require.False(t, c.nodes[1].transport.GetPeer(3).Live)
				}
				if failsBeforeStart {
					disconnectVoter()
				}
				upload := c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, 1, data))
				upload.send(t, data[:2*mib])
				if !failsBeforeStart {
					disconnectVoter()
				}
				c.network.Heal()
				advanceTime(3 * time.Second)
				staged := upload.finish(t, data[2*mib:])
				require.Equal(t, []uint64{2, 3}, staged.ListSyncedStores())
				c.nodes[3].requirePayload(t, staged.PayloadInfo(), data)
				staged.Abort()
				c.requireNothingLeft(t)
			})
		})
	}
}

func TestVoterWhoseSyncFailsIsNotSentThePayloadAgain(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.nodes[2].setFaults(t, onOperation(faultfs.OperationSync, faultfs.Rule{Delay: 50 * time.Millisecond}))
		c.nodes[3].setFaults(t, onOperation(faultfs.OperationSync, faultfs.Rule{Error: faultfs.EIO}))
		staged := c.nodes[1].mustStage(t, c.buildRequest(1, 1, make([]byte, largeBytes)))
		require.Equal(t, []uint64{2}, staged.ListSyncedStores())
		advanceTime(time.Second)
		require.Zero(t, c.nodes[1].files.GetStats().ReadBytes)
	})
}

func TestReturnedVoterThatStallsDelaysAnUploadBriefly(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := generateData(1, largeBytes)
		c.network.Partition("host1", "host3")
		advanceTime(3 * time.Second)
		upload := c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, 1, data))
		upload.send(t, data[:2*mib])
		c.nodes[3].setFaults(t, onOperation(faultfs.OperationWrite, faultfs.Rule{Stall: true}))
		c.network.Heal()
		advanceTime(3 * time.Second)
		startTime := time.Now()
		staged := upload.finish(t, data[2*mib:])
		require.Equal(t, []uint64{2}, staged.ListSyncedStores())
		require.Less(t, time.Since(startTime), maxLag)
		staged.Abort()
		advanceTime(2 * peerTimeout)
		c.nodes[3].setFaults(t)
		advanceTime(afterGracePeriod)
		c.requireNothingLeft(t)
	})
}

func TestFollowerThatFailsDuringTheCheckIsNoQuorum(t *testing.T) {
	for range 20_000 {
		f := &fanout{request: StageRequest{FollowerQuorum: 1}, changed: make(chan struct{}, 1)}
		f.forwarders = []*forwarder{{fanout: f, isVoter: true}}
		go f.forwarders[0].fail(api.Refusedf(api.Code_CODE_DISK_FULL, "full"))
		for range 100 {
			require.False(t, f.hasQuorumIn(stateSynced))
		}
	}
}

package transfer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestStageCopiesEverySizeToAllReplicas(t *testing.T) {
	runOnMemnet(t, 5, nil, func(t *testing.T, c *testCluster) {
		for index, sizeBytes := range []int{0, 1, mib - 1, mib, mib + 1, 9*mib + 5} {
			for variant, declaredBytes := range []int64{int64(sizeBytes), -1} {
				data := generateData(byte(index), sizeBytes)
				request := c.buildRequest(1, uint64(2*index+variant), data)
				request.SizeBytes, request.Source = declaredBytes, iotest.HalfReader(request.Source)
				staged := c.nodes[1].mustStage(t, request)
				require.Equal(t, []uint64{2, 3, 4, 5}, staged.ListSyncedStores())
				for _, n := range c.nodes[1:] {
					n.requirePayload(t, staged.PayloadInfo(), data)
				}
				staged.Abort()
			}
		}
		c.requireNothingLeft(t)
	})
}

func TestPayloadIsPinnedUntilReleaseAndThenExpires(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := generateData(1, 2*mib)
		staged := c.nodes[1].mustStage(t, c.buildRequest(1, 1, data))
		advanceTime(2 * time.Minute)
		staged.Release()
		advanceTime(2 * time.Second)
		c.nodes[3].requirePayload(t, staged.PayloadInfo(), data)
		advanceTime(afterGracePeriod)
		c.requireNothingLeft(t)
	})
}

func TestBadSourceIsRefusedAndLeavesNothing(t *testing.T) {
	data := generateData(1, 3*mib)
	cutOff := func(err error) io.Reader { return io.MultiReader(bytes.NewReader(data), iotest.ErrReader(err)) }
	for _, test := range []struct {
		message   string
		code      api.Code
		sizeBytes int64
		source    io.Reader
	}{
		{"ended after 3145728 of its declared 3145729 bytes", api.Code_CODE_INVALID_ARGUMENT, 3*mib + 1, bytes.NewReader(data)},
		{"longer than its declared size of 2097152 bytes", api.Code_CODE_INVALID_ARGUMENT, 2 * mib, bytes.NewReader(data)},
		{"longer than its declared size of 0 bytes", api.Code_CODE_INVALID_ARGUMENT, 0, bytes.NewReader(data)},
		{"size is -2 bytes", api.Code_CODE_INVALID_ARGUMENT, -2, bytes.NewReader(data)},
		{"upload of 4194305 bytes exceeds the record limit", api.Code_CODE_TOO_LARGE, 4*mib + 1, bytes.NewReader(data)},
		{"exceeds the record limit of 4194304 bytes", api.Code_CODE_TOO_LARGE, -1, cutOffAfter(data, make([]byte, mib+1))},
		{"cut off after 3145728 bytes: unexpected EOF", api.Code_CODE_INVALID_ARGUMENT, -1, cutOff(io.ErrUnexpectedEOF)},
		{"cut off after 3145728 bytes: context canceled", api.Code_CODE_TIMEOUT, 4 * mib, cutOff(context.Canceled)},
	} {
		t.Run(test.message, func(t *testing.T) {
			runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
				c.nodes[1].maxRecordBytes = 4 * mib
				request := c.buildRequest(1, 1, nil)
				request.SizeBytes, request.Source = test.sizeBytes, test.source
				_, err := c.nodes[1].Stage(t.Context(), request)
				requireRefusal(t, err, test.code, test.message)
				c.requireNothingLeft(t)
			})
		})
	}
}

func cutOffAfter(first, second []byte) io.Reader {
	return io.MultiReader(bytes.NewReader(first), bytes.NewReader(second), iotest.ErrReader(errors.New("read past the limit")))
}

func TestRetryOfAnAbortedOrHangingAttemptSucceeds(t *testing.T) {
	for name, isAborted := range map[string]bool{"aborted": true, "hanging": false} {
		t.Run(name, func(t *testing.T) {
			runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
				data := generateData(1, 4*mib)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				first := c.nodes[1].startUpload(ctx, t, c.buildRequest(1, 1, data))
				first.send(t, data[:5*mib/2])
				if isAborted {
					cancel()
				}
				staged := c.nodes[1].mustStage(t, c.buildRequest(1, 1, data))
				require.Error(t, (<-first.result).err)
				require.NoError(t, first.client.Close())
				require.Equal(t, []uint64{2, 3}, staged.ListSyncedStores())
				c.nodes[2].requirePayload(t, staged.PayloadInfo(), data)
				staged.Abort()
				c.requireNothingLeft(t)
			})
		})
	}
}

func TestStagedPayloadSurvivesALeaderChange(t *testing.T) {
	runOnMemnet(t, 5, nil, func(t *testing.T, c *testCluster) {
		data := generateData(1, 5*mib)
		request := c.buildRequest(1, 1, data)
		request.Followers, request.Voters = []uint64{2, 3, 4}, []uint64{2, 3, 4}
		payloadInfo := c.nodes[1].mustStage(t, request).PayloadInfo()
		c.nodes[1].stop()
		advanceTime(3 * time.Second)

		request = c.buildRequest(2, 1, data)
		request.Source = nil
		staged := c.nodes[2].mustStage(t, request)
		require.Equal(t, []uint64{3, 4, 5}, staged.ListSyncedStores())
		require.EqualValues(t, len(data), c.nodes[3].writeRate.totalBytes.Load(), "a follower that has the payload receives nothing")
		advanceTime(afterGracePeriod)
		for _, n := range c.nodes[2:] {
			n.requirePayload(t, payloadInfo, data)
		}

		request.UploadID = make([]byte, api.UploadIDBytes)
		_, err := c.nodes[2].Stage(t.Context(), request)
		requireRefusal(t, err, api.Code_CODE_UNAVAILABLE, "no longer staged")
	})
}

func TestFollowerWithOtherBytesForTheUploadIDDoesNotCount(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.nodes[1].mustStage(t, c.buildRequest(1, 1, generateData(1, mib))).Release()
		advanceTime(time.Second)
		data := generateData(2, mib)
		_, err := c.nodes[1].Stage(t.Context(), c.buildRequest(1, 1, data))
		requireRefusal(t, err, api.Code_CODE_UNAVAILABLE, "holds other bytes")

		advanceTime(time.Second)
		c.nodes[2].requirePayload(t, c.nodes[1].mustStage(t, c.buildRequest(1, 1, data)).PayloadInfo(), data)
	})
}

func TestPooledConnectionsThatBrokeAreReplaced(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		data := generateData(1, mib)
		c.nodes[1].mustStage(t, c.buildRequest(1, 1, data)).Release()
		advanceTime(time.Second)
		conn, err := c.nodes[1].transport.OpenBulk(t.Context(), 2)
		require.NoError(t, err)
		require.True(t, conn.IsReused())
		_, err = conn.Write(bytes.Repeat([]byte{0xff}, 8)) // Store 2 closes the connection.
		require.NoError(t, err)
		conn.Release()
		require.Equal(t, []uint64{2, 3}, c.nodes[1].mustStage(t, c.buildRequest(1, 2, data)).ListSyncedStores())
	})
}

func TestFailedLocalSyncIsRefusedAndRemovesAllCopies(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		c.nodes[1].setFaults(t, onOperation(faultfs.OperationSync, faultfs.Rule{Error: faultfs.EIO}))
		_, err := c.nodes[1].Stage(t.Context(), c.buildRequest(1, 1, generateData(1, 3*mib)))
		requireRefusal(t, err, api.Code_CODE_UNAVAILABLE, "node host1: sync payload")
		c.requireNothingLeft(t)
	})
}

func TestCloseFailsRunningUploads(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		upload := c.nodes[1].startUpload(t.Context(), t, c.buildRequest(1, 1, make([]byte, 3*mib)))
		upload.send(t, make([]byte, 2*mib))
		c.nodes[1].Close()
		requireRefusal(t, (<-upload.result).err, api.Code_CODE_UNAVAILABLE, "stopping")
		require.NoError(t, upload.client.Close())
		c.requireNothingLeft(t)
	})
}

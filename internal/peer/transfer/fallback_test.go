package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowFollowerReplacesOneThatRefuses(t *testing.T) {
	runOnMemnet(t, 3, map[uint64]int64{2: 20 * mib}, func(t *testing.T, c *testCluster) {
		leader, request := c.nodes[1], c.buildRequest(1, 1, make([]byte, largeBytes))
		leader.excludeFollower(3)
		first := leader.mustStage(t, request)
		require.Equal(t, []uint64{3}, first.ListSyncedStores())

		request.Source = nil
		require.True(t, leader.IsFollowerSlow(3))
		second := leader.mustStage(t, request)
		require.Equal(t, []uint64{3}, second.ListSyncedStores())
		first.Abort()
		second.Abort()
		c.requireNothingLeft(t)
	})
}

// gRPC delivers whole messages, so a client that sends steadily shows no progress between them.
func TestUploadsOfWholeMessagesAreNotStalled(t *testing.T) {
	runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
		leader, data := c.nodes[1], make([]byte, 2*mib)
		leader.slowUploads.maxCount = 2
		var uploads []pendingUpload
		for uploadNumber := range uint64(4) {
			uploads = append(uploads, leader.startUpload(t.Context(), t, c.buildRequest(1, uploadNumber, data)))
		}
		for range 2 {
			advanceTime(1500 * time.Millisecond)
			for _, upload := range uploads {
				require.Empty(t, upload.result, "the upload has failed")
				upload.send(t, data[:mib])
			}
		}
		for _, upload := range uploads {
			upload.finish(t, nil)
		}
	})
}

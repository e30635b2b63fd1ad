package client

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestTransfersSpreadOverConnectionsAndReuseTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := &node{}
		ctx, cancel := context.WithCancel(t.Context())
		for index := range bulkConnectionCount + 1 {
			require.Equal(t, firstBulkConnection+index%bulkConnectionCount, target.chooseBulkConnection(ctx))
		}
		cancel()
		synctest.Wait()
		require.Equal(t, firstBulkConnection, target.chooseBulkConnection(t.Context()))
	})
}

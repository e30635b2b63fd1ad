package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
)

// fileRemovalTimeout is the promised time from a truncation to the removal of its files.
const fileRemovalTimeout = 10 * time.Second

func TestStalledDownloadsAreLimitedAndBlockNobody(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, leader, data := c.createGroup(), c.nodes[0], generateData(1, 6<<20)
		g.appendRecords(data)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		const downloadCount, capacityBytes = 8, 8 * (readAheadBytes + 2<<20)
		pool := memory.NewLedger(capacityBytes).NewPool(memory.PoolConfig{ReservedBytes: capacityBytes, MaxBulkBytes: capacityBytes})
		readRecord := func(emit func(*api.ReadRecordResponse) error) error {
			charge := pool.NewCharge()
			defer charge.Release()
			return leader.ReadRecordCharged(ctx, &api.ReadRecordRequest{GroupId: g.id}, &charge, emit)
		}
		leader.downloads.minCostBytes = 0
		var downloads sync.WaitGroup
		startStalledDownload := func() {
			isStalled := make(chan struct{})
			downloads.Go(func() {
				err := readRecord(func(*api.ReadRecordResponse) error {
					close(isStalled)
					<-ctx.Done()
					return ctx.Err()
				})
				assert.ErrorIs(t, err, context.Canceled)
			})
			<-isStalled
		}
		for range downloadCount - 1 {
			startStalledDownload()
		}
		g.requireRecords(leader, 0, data)
		startStalledDownload()
		err := readRecord(func(*api.ReadRecordResponse) error { return nil })
		requireCode(t, api.Code_CODE_OVERLOADED, err)

		g.appendRecords(data)
		g.truncateBefore(1)
		synctest.Wait()
		require.Len(t, leader.listSideFiles(), 2, "I2: the downloads pin the truncated file")
		cancel()
		downloads.Wait()
		c.waitForSideFiles(1)
		g.requireRecords(leader, 1, data)
	})
}

func TestStalledDownloadDoesNotKeepATruncatedFile(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, leader := c.createGroup(), c.nodes[0]
		g.appendRecords(generateData(1, 6<<20))
		resumed, result := make(chan struct{}), make(chan error, 1)
		go func() {
			result <- leader.ReadRecord(t.Context(), &api.ReadRecordRequest{GroupId: g.id}, func(*api.ReadRecordResponse) error {
				<-resumed
				return nil
			})
		}()
		time.Sleep(time.Minute)
		g.truncateBefore(1)
		time.Sleep(fileRemovalTimeout)
		files := leader.listSideFiles()
		close(resumed)
		require.Empty(t, files)
		requireCode(t, api.Code_CODE_TRUNCATED, <-result)
	})
}

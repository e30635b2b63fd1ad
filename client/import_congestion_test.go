package client_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// The first upload of each group times out, as on a link that is too slow for all of them.
func TestImportSendsFewerFilesAfterTimeouts(t *testing.T) {
	t.Parallel()
	const fileCount = 8
	f := startFixture(t, devcluster.Config{})
	var readyCount, retryCount atomic.Int64
	var hasResult atomic.Bool
	allReady := make(chan struct{})
	waitForTimeout := sync.OnceFunc(func() {
		select {
		case <-allReady:
			time.Sleep(3 * time.Second)
		case <-f.ctx.Done():
		}
	})
	f.client = f.newClient(streamHooks{method: api.Log_Upload_FullMethodName, afterReceive: func(message any) error {
		response := message.(*api.UploadResponse)
		if response.GetReady() == nil {
			hasResult.CompareAndSwap(false, response.GetResult() != nil)
			return nil
		}
		attemptNumber := readyCount.Add(1)
		if attemptNumber == fileCount {
			close(allReady)
		}
		if attemptNumber <= fileCount {
			waitForTimeout()
			return errInjected
		}
		if !hasResult.Load() {
			retryCount.Add(1)
			time.Sleep(time.Second)
		}
		return nil
	}}.buildConfig())
	files := generateFiles(f.createGroups(fileCount), fileCount)
	for index := range files {
		files[index].Source, files[index].SizeBytes = bytes.NewReader(generateData(byte(index), 1<<20)), 1<<20
	}
	results, err := f.client.Import(f.ctx, files, client.ImportOptions{JobID: "job", MaxInFlight: fileCount})
	require.NoError(t, err)
	f.requireImported(files, results)
	require.LessOrEqual(t, retryCount.Load(), int64(2), "uploads that were retried before the first success")
}

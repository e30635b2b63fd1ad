package sidestore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const benchmarkDuration = 4 * time.Second

// BenchmarkSharedDisk stages, links and releases files on stores that share the
// disk of TMPDIR, while each store syncs a WAL. Run it with -benchtime=1x.
// A limit of 0 is adaptive.
func BenchmarkSharedDisk(b *testing.B) {
	for _, storeCount := range []int{1, 3, 12} {
		for _, fileKiB := range []int64{256, 32 << 10} {
			for _, limitKiB := range []int64{0, 1 << 10, 4 << 10, 64 << 10} {
				b.Run(fmt.Sprintf("stores=%d/fileKiB=%d/limitKiB=%d", storeCount, fileKiB, limitKiB), func(b *testing.B) {
					runSharedDisk(b, storeCount, fileKiB<<10, limitKiB<<10)
				})
			}
		}
	}
}

func runSharedDisk(b *testing.B, storeCount int, fileBytes, fixedLimitBytes int64) {
	stores := make([]*Store, storeCount)
	wals := make([]vfs.File, storeCount)
	for i := range stores {
		stores[i] = openStore(b, Config{FS: vfs.Default, Directory: b.TempDir()})
		wals[i] = createRecycledWAL(b, stores[i], fixedLimitBytes)
	}
	var writtenBytes atomic.Int64
	var mu sync.Mutex
	var latencies []time.Duration
	ctx, cancel := context.WithTimeout(b.Context(), benchmarkDuration)
	defer cancel()
	var group errgroup.Group
	for i, store := range stores {
		for groupID := range uint64(96 / storeCount) {
			group.Go(func() error { return importUntilDone(ctx, store, groupID, fileBytes, &writtenBytes) })
		}
		group.Go(func() error {
			measured, err := syncUntilDone(ctx, wals[i])
			mu.Lock()
			defer mu.Unlock()
			latencies = append(latencies, measured...)
			return err
		})
	}
	// The first quarter is the controller's warm-up.
	time.Sleep(benchmarkDuration / 4)
	warmBytes := writtenBytes.Load()
	<-ctx.Done()
	b.ReportMetric(float64(writtenBytes.Load()-warmBytes)/(1<<20)/(benchmarkDuration*3/4).Seconds(), "MiB/s")
	b.ReportMetric(float64(stores[0].GetStats().InFlightLimitBytes>>10), "limit-KiB")
	require.NoError(b, group.Wait())
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(0, "ns/op")
}

// createRecycledWAL returns a WAL whose blocks are already written, like Pebble's.
func createRecycledWAL(b *testing.B, store *Store, fixedLimitBytes int64) vfs.File {
	fs := store.MainStoreFS()
	if fixedLimitBytes > 0 {
		fs = vfs.Default
		store.scheduler.controller = limitController{limitBytes: fixedLimitBytes, lastSampleTime: time.Now().Add(time.Hour)}
	}
	path := filepath.Join(store.config.Directory, "wal")
	file, err := os.Create(path + ".old")
	require.NoError(b, err)
	for range 4096 {
		_, err = file.Write(make([]byte, blockBytes))
		require.NoError(b, err)
	}
	require.NoError(b, file.Sync())
	require.NoError(b, file.Close())
	wal, err := fs.ReuseForWrite(path+".old", path, walCategory)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, wal.Close()) })
	return wal
}

// syncUntilDone commits open-loop writes, one per millisecond, with group
// commit. It returns the latencies after the warm-up, from each intended time.
func syncUntilDone(ctx context.Context, wal vfs.File) (latencies []time.Duration, err error) {
	nextTime := time.Now()
	warmTime := nextTime.Add(benchmarkDuration / 4)
	for ctx.Err() == nil {
		time.Sleep(time.Until(nextTime))
		batchTime := time.Now()
		if _, err := wal.Write(make([]byte, blockBytes)); err != nil {
			return nil, err
		}
		if err := wal.SyncData(); err != nil {
			return nil, err
		}
		for ; !nextTime.After(batchTime); nextTime = nextTime.Add(time.Millisecond) {
			if nextTime.After(warmTime) {
				latencies = append(latencies, time.Since(nextTime))
			}
		}
	}
	return latencies, nil
}

func importUntilDone(ctx context.Context, store *Store, groupID uint64, fileBytes int64, writtenBytes *atomic.Int64) error {
	chunkBytes := GetChunkLength(fileBytes, 0)
	chunk, err := NewChunkPool(ChunkBytes).Get(ctx, chunkBytes)
	if err != nil {
		return err
	}
	_, _ = rand.NewChaCha8([32]byte{byte(groupID)}).Read(chunk.Bytes())
	chunk.Seal(chunkBytes)
	for index := uint64(1); ctx.Err() == nil; index++ {
		name := FileName{groupID, index, 1}
		writer, err := store.Stage(StageRequest{GroupID: groupID, UploadID: []byte(name.String()), SizeBytes: fileBytes})
		if err != nil {
			return err
		}
		stopAbort := context.AfterFunc(ctx, writer.Abort)
		for range CountChunks(fileBytes) {
			// Finish returns the error too.
			_ = writer.WriteChunk(chunk, func() { writtenBytes.Add(int64(chunkBytes)) })
		}
		payload, err := writer.Finish()
		if !stopAbort() {
			return nil
		}
		if err != nil {
			return err
		}
		if _, err := store.Link([]Link{{payload, name}}); err != nil {
			return err
		}
		payload.Unpin()
		store.Release([]FileName{name})
	}
	return nil
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/internal/bench/workload"
)

const (
	probeFileBytes  = 32 * workload.Mebibyte
	probeWriteBytes = workload.Mebibyte
)

// DiskProbe is one measurement of the disk's write bandwidth.
type DiskProbe struct {
	// Time is "before" or "after" the load.
	Time         string  `json:"time"`
	QueueDepth   int     `json:"queue_depth"`
	MiBPerSecond float64 `json:"mib_per_s"`
}

// probeDisk measures what a store of side files could reach at best: each
// writer creates, writes, syncs and unlinks files, with no WAL beside it.
func probeDisk(ctx context.Context, directory, label string, duration time.Duration) ([]DiskProbe, error) {
	var probes []DiskProbe
	for _, queueDepth := range []int{2, 4, 16} {
		var writers errgroup.Group
		var writtenBytes atomic.Int64
		start := time.Now()
		for writer := range queueDepth {
			writers.Go(func() error {
				// A mapping is page-aligned, which direct I/O needs.
				buffer, err := unix.Mmap(-1, 0, probeWriteBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
				if err != nil {
					return err
				}
				workload.Record{Seed: uint64(start.UnixNano()), Group: writer, ID: 1}.Fill(buffer, 0)
				for err == nil && ctx.Err() == nil && time.Since(start) < duration {
					err = writeProbeFile(filepath.Join(directory, fmt.Sprintf("probe%d", writer)), buffer)
					writtenBytes.Add(probeFileBytes)
				}
				return errors.Join(err, unix.Munmap(buffer))
			})
		}
		if err := errors.Join(writers.Wait(), ctx.Err()); err != nil {
			return nil, fmt.Errorf("probe the disk at queue depth %d: %w", queueDepth, err)
		}
		probes = append(probes, DiskProbe{label, queueDepth, float64(writtenBytes.Load()) / workload.Mebibyte / time.Since(start).Seconds()})
	}
	return probes, nil
}

func writeProbeFile(path string, buffer []byte) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	prepareProbeFile(file)
	for offset := 0; offset < probeFileBytes && err == nil; offset += len(buffer) {
		_, err = file.Write(buffer)
	}
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(path))
}

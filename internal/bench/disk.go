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
	hugePageBytes   = 2 * workload.Mebibyte
)

// DiskProbe is one measurement of the disk's write bandwidth.
type DiskProbe struct {
	// Time is "before" or "after" the load.
	Time         string  `json:"time"`
	Direct       bool    `json:"direct"`
	WriterCount  int     `json:"writer_count"`
	MiBPerSecond float64 `json:"mib_per_s"`
}

// probeDisk measures what a store of side files could reach at best: each
// writer creates, writes, syncs and unlinks files, with no WAL beside it. Which
// method is fastest depends on the disk.
func probeDisk(ctx context.Context, directory, label string, duration time.Duration) ([]DiskProbe, error) {
	probes := []DiskProbe{{Direct: true, WriterCount: 2}, {Direct: true, WriterCount: 8}, {WriterCount: 8}}
	for index := range probes {
		probe := &probes[index]
		var writers errgroup.Group
		var fileCount atomic.Int64
		start := time.Now()
		for writer := range probe.WriterCount {
			writers.Go(func() error {
				buffer, err := mapProbeBuffer()
				if err != nil {
					return err
				}
				workload.Record{Seed: uint64(start.UnixNano()), Group: writer, ID: 1}.Fill(buffer, 0)
				for ; err == nil && ctx.Err() == nil && time.Since(start) < duration; fileCount.Add(1) {
					err = writeProbeFile(filepath.Join(directory, fmt.Sprintf("probe%d", writer)), buffer[:probeWriteBytes], probe.Direct)
				}
				return errors.Join(err, unix.Munmap(buffer))
			})
		}
		if err := errors.Join(writers.Wait(), ctx.Err()); err != nil {
			return nil, fmt.Errorf("probe the disk with %d writers: %w", probe.WriterCount, err)
		}
		probe.Time, probe.MiBPerSecond = label, float64(fileCount.Load()*probeFileBytes/workload.Mebibyte)/time.Since(start).Seconds()
	}
	return probes, nil
}

// mapProbeBuffer returns page-aligned memory, which direct I/O needs.
func mapProbeBuffer() ([]byte, error) {
	buffer, err := unix.Mmap(-1, 0, hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		requestHugePages(buffer)
	}
	return buffer, err
}

func writeProbeFile(path string, buffer []byte, direct bool) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if direct {
		enableDirectIO(file)
	}
	for offset := 0; offset < probeFileBytes && err == nil; offset += len(buffer) {
		_, err = file.Write(buffer)
	}
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(path))
}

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
	Time   string `json:"time"`
	Direct bool   `json:"direct"`
	// Overwrite means that each writer reuses one file instead of unlinking it.
	Overwrite    bool    `json:"overwrite"`
	WriterCount  int     `json:"writer_count"`
	MiBPerSecond float64 `json:"mib_per_s"`
}

// probeDisk measures what a store of side files could reach at best: each
// writer writes and syncs files, with no WAL beside it, and then unlinks or
// overwrites them. Which method is fastest depends on the disk.
func probeDisk(ctx context.Context, parent, label string, duration time.Duration) ([]DiskProbe, error) {
	directory, err := os.MkdirTemp(parent, "probe")
	if err != nil {
		return nil, fmt.Errorf("probe the disk: %w", err)
	}
	defer os.RemoveAll(directory)
	probes := []DiskProbe{{Direct: true, WriterCount: 2}, {Direct: true, WriterCount: 8}, {WriterCount: 8}, {Direct: true, Overwrite: true, WriterCount: 4}}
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
				path := filepath.Join(directory, fmt.Sprintf("probe%d", writer))
				for ; err == nil && ctx.Err() == nil && time.Since(start) < duration; fileCount.Add(1) {
					err = writeProbeFile(path, buffer[:probeWriteBytes], *probe)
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

func writeProbeFile(path string, buffer []byte, probe DiskProbe) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if probe.Direct {
		enableDirectIO(file)
	}
	for offset := 0; offset < probeFileBytes && err == nil; offset += len(buffer) {
		_, err = file.Write(buffer)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil || probe.Overwrite {
		return err
	}
	return os.Remove(path)
}

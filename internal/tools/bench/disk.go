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

	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

const (
	probeFileBytes  = 32 * workload.Mebibyte
	probeWriteBytes = workload.Mebibyte
	hugePageBytes   = 2 * workload.Mebibyte
	// maxKeptFileCount bounds the space that ProbeKeep takes to about 1 GiB.
	maxKeptFileCount = 30
)

// ProbeMode says what a probe does with a file after its sync.
type ProbeMode string

// The modes correspond to a store that frees, reuses or retains its side files.
const (
	ProbeUnlink    ProbeMode = "unlink"
	ProbeOverwrite ProbeMode = "overwrite"
	ProbeKeep      ProbeMode = "keep"
)

// DiskProbe is one measurement of the disk's write bandwidth.
type DiskProbe struct {
	// Time is "before" or "after" the load.
	Time         string    `json:"time"`
	Direct       bool      `json:"direct"`
	Mode         ProbeMode `json:"mode"`
	WriterCount  int       `json:"writer_count"`
	MiBPerSecond float64   `json:"mib_per_s"`
	// filesPerWriter is the number of files that each writer keeps, or overwrites in turn.
	filesPerWriter int
}

// probeDisk measures what a store of side files could reach at best: each
// writer writes and syncs files, with no WAL beside it. Which method is fastest
// depends on the disk.
func probeDisk(ctx context.Context, parent, label string, duration time.Duration) ([]DiskProbe, error) {
	directory, err := os.MkdirTemp(parent, "probe")
	if err != nil {
		return nil, fmt.Errorf("probe the disk: %w", err)
	}
	defer os.RemoveAll(directory)
	probes := []DiskProbe{
		{Direct: true, Mode: ProbeUnlink, WriterCount: 2},
		{Direct: true, Mode: ProbeUnlink, WriterCount: 8},
		{Mode: ProbeUnlink, WriterCount: 8},
		{Direct: true, Mode: ProbeOverwrite, WriterCount: 4},
		{Direct: true, Mode: ProbeKeep, WriterCount: 3, filesPerWriter: maxKeptFileCount / 3},
	}
	for index := range probes {
		probe := &probes[index]
		probe.Time = label
		if probe.MiBPerSecond, err = measureBandwidth(ctx, directory, *probe, duration); err != nil {
			return nil, fmt.Errorf("probe the disk with %d writers: %w", probe.WriterCount, err)
		}
	}
	return probes, nil
}

// probeSustained replaces the contents of directory with footprintBytes of files,
// and returns the MiB/s of overwriting them in turn for duration. Unlike a short
// probe of a few files, that does not fit the cache of a disk or hypervisor.
func probeSustained(ctx context.Context, directory string, footprintBytes int64, duration time.Duration) (float64, error) {
	if err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
		return 0, fmt.Errorf("probe the disk: %w", err)
	}
	probe := DiskProbe{Direct: true, Mode: ProbeKeep, WriterCount: 4}
	probe.filesPerWriter = max(int(footprintBytes/probeFileBytes)/probe.WriterCount, 1)
	if _, err := measureBandwidth(ctx, directory, probe, time.Hour); err != nil {
		return 0, fmt.Errorf("write %d bytes to probe the disk: %w", footprintBytes, err)
	}
	probe.Mode = ProbeOverwrite
	return measureBandwidth(ctx, directory, probe, duration)
}

// measureBandwidth returns MiB/s.
func measureBandwidth(ctx context.Context, directory string, probe DiskProbe, duration time.Duration) (float64, error) {
	var writers errgroup.Group
	var fileCount atomic.Int64
	start := time.Now()
	isDone := func(index int) bool {
		return ctx.Err() != nil || time.Since(start) >= duration || probe.Mode == ProbeKeep && index == probe.filesPerWriter
	}
	for writer := range probe.WriterCount {
		writers.Go(func() error {
			buffer, err := mapProbeBuffer()
			if err != nil {
				return err
			}
			workload.Record{Seed: uint64(start.UnixNano()), Group: writer, ID: 1}.Fill(buffer, 0)
			for index := 0; err == nil && !isDone(index); index++ {
				name := fmt.Sprintf("%d-%d-%d", probe.filesPerWriter, writer, index%max(probe.filesPerWriter, 1))
				err = writeProbeFile(filepath.Join(directory, name), buffer[:probeWriteBytes], probe)
				fileCount.Add(1)
			}
			return errors.Join(err, unix.Munmap(buffer))
		})
	}
	err := errors.Join(writers.Wait(), ctx.Err())
	return float64(fileCount.Load()*probeFileBytes/workload.Mebibyte) / time.Since(start).Seconds(), err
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
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil || probe.Mode != ProbeUnlink {
		return err
	}
	return os.Remove(path)
}

package demo

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

const (
	// A value is one hour of a series: 128 compressed samples of 8 bytes.
	valueBytes     = 1024
	hoursPerSeries = 24 * 7
	firstUnixTime  = 1767225600
	// mainStoreDiskBytes covers the main stores.
	mainStoreDiskBytes = 512 * workload.Mebibyte
)

// inputFile is one file to import.
type inputFile struct {
	path      string
	sizeBytes int64
}

func sumSizes(files []inputFile) (sizeBytes int64) {
	for _, file := range files {
		sizeBytes += file.sizeBytes
	}
	return sizeBytes
}

// listFiles returns the regular files at and below paths. It follows a
// symbolic link that is one of paths, or that points to a file.
func listFiles(paths []string) ([]inputFile, error) {
	var files []inputFile
	for _, path := range paths {
		root, err := filepath.EvalSymlinks(path)
		if err != nil {
			return nil, err
		}
		err = filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			info, err := os.Stat(path)
			if err == nil && info.Mode().IsRegular() {
				files = append(files, inputFile{path, info.Size()})
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("no regular file in %q", paths)
	}
	return files, nil
}

// planTables returns tables of 8 to 64 MiB that add up to totalBytes. The last may be smaller.
func planTables(directory string, totalBytes int64) []inputFile {
	sizesMiB := []int64{8, 24, 16, 64, 12, 32, 8, 48, 16, 28}
	var files []inputFile
	for index := 0; totalBytes > 0; index++ {
		sizeBytes := min(sizesMiB[index%len(sizesMiB)]*workload.Mebibyte, totalBytes)
		files = append(files, inputFile{filepath.Join(directory, fmt.Sprintf("%06d.sst", index)), sizeBytes})
		totalBytes -= sizeBytes
	}
	return files
}

// writeTables creates the planned files and updates their sizes.
func writeTables(ctx context.Context, files []inputFile) error {
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range files {
		writers.Go(func() error {
			if err := writeTable(ctx, &files[index], index); err != nil {
				return fmt.Errorf("write %s: %w", files[index].path, err)
			}
			return nil
		})
	}
	return writers.Wait()
}

// writeTable writes a Pebble SSTable whose keys are metric, host and hour.
func writeTable(ctx context.Context, file *inputFile, tableIndex int) error {
	output, err := vfs.Default.Create(file.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(output), sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev4, Compression: sstable.NoCompression, BlockSize: 64 << 10,
	})
	samples := workload.Record{Group: tableIndex, ID: 1, SizeBytes: file.sizeBytes}
	var key []byte
	value := make([]byte, valueBytes)
	for row := int64(0); err == nil && writer.Raw().EstimatedSize() < uint64(file.sizeBytes); row++ {
		key = fmt.Appendf(key[:0], "metric-%06d/host-%06d/", tableIndex, row/hoursPerSeries)
		key = binary.BigEndian.AppendUint64(key, uint64(firstUnixTime+row%hoursPerSeries*3600))
		samples.Fill(value, row*valueBytes)
		err = errors.Join(writer.Set(key, value), ctx.Err())
	}
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	metadata, err := writer.Metadata()
	if err == nil {
		file.sizeBytes = int64(metadata.Size)
	}
	return err
}

func checkFreeSpace(directory string, neededBytes int64) error {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return fmt.Errorf("get the free space of %s: %w", directory, err)
	}
	if freeBytes := int64(status.Bavail * uint64(status.Bsize)); freeBytes < neededBytes {
		return fmt.Errorf("the demo needs %s in %s, which has %s free; import less, or choose another directory",
			formatSize(neededBytes), filepath.Dir(directory), formatSize(freeBytes))
	}
	return nil
}

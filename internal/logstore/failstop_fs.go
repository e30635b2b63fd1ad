package logstore

import (
	"context"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// flushRetryInterval keeps Pebble's immediate retry of a failed flush from spinning.
const flushRetryInterval = 100 * time.Millisecond

// failStopFS freezes the set of tables once ctx ends.
//
// Pebble expects Logger.Fatalf to end the process. Since it returns here, Pebble
// carries on after a failed MANIFEST sync, although that edit may reach the disk:
// it would delete the tables that the edit names, and repeat the flush with a
// second edit, which adds every key twice. The WAL is exempt, because Pebble
// panics if it cannot create one, and no later commit is acknowledged anyway.
type failStopFS struct {
	vfs.FS
	ctx context.Context
}

func (fs failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := context.Cause(fs.ctx); err != nil && !strings.HasSuffix(name, ".log") {
		time.Sleep(flushRetryInterval)
		return nil, err
	}
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(fs.PathBase(name), "MANIFEST-") {
		return file, err
	}
	return failStopFile{file, fs.ctx}, nil
}

func (fs failStopFS) Remove(name string) error {
	if err := context.Cause(fs.ctx); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

func (fs failStopFS) Unwrap() vfs.FS { return fs.FS }

type failStopFile struct {
	vfs.File
	ctx context.Context
}

func (f failStopFile) Write(data []byte) (int, error) {
	if err := context.Cause(f.ctx); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

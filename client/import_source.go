package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/internal/localpath"
)

// ErrStoreUnavailable marks an error of an ObjectStore that may pass. The import then waits, as for an unavailable group.
var ErrStoreUnavailable = errors.New("the object store is unavailable")

// ObjectStore holds the sources of an import, such as S3 objects. It is called concurrently.
type ObjectStore interface {
	// Stat describes the object's current version. An ImportMonitor does not compare an
	// object whose error is fs.ErrNotExist or fs.ErrPermission.
	Stat(ctx context.Context, url string) (ObjectInfo, error)
	// Open streams the object until ctx ends, and describes the version that it streams.
	Open(ctx context.Context, url string) (io.ReadCloser, ObjectInfo, error)
}

// ObjectInfo describes one version of an object.
type ObjectInfo struct {
	SizeBytes int64
	// Version changes whenever the bytes do, as an ETag does.
	Version string
}

// hashETag returns api.ImportFile.SourceVersion, which is 0 for an empty etag. Some stores quote an ETag only
// in headers. Groups store the result, so the formula must never change.
func hashETag(etag string) uint64 {
	if etag == "" {
		return 0
	}
	return xxh3.HashString(strings.Trim(etag, `"`)) | 1
}

// readerAtStore holds ImportFile.Source as its only object.
type readerAtStore struct{ *io.SectionReader }

func (s readerAtStore) Stat(context.Context, string) (ObjectInfo, error) {
	return ObjectInfo{SizeBytes: s.Size()}, nil
}

func (s readerAtStore) Open(context.Context, string) (io.ReadCloser, ObjectInfo, error) {
	return io.NopCloser(io.NewSectionReader(s.Outer())), ObjectInfo{SizeBytes: s.Size()}, nil
}

// fileStore is the local file system.
type fileStore struct{ allowsOpenFiles bool }

func (s fileStore) Stat(ctx context.Context, path string) (ObjectInfo, error) {
	// The type is checked before the file is opened, because opening a named pipe blocks.
	if info, err := os.Stat(path); err != nil {
		return ObjectInfo{}, err
	} else if !info.Mode().IsRegular() {
		return ObjectInfo{}, fmt.Errorf("%q is not a regular file", path)
	}
	file, info, err := s.Open(ctx, path)
	if err != nil {
		return info, err
	}
	return info, file.Close()
}

func (s fileStore) Open(_ context.Context, path string) (io.ReadCloser, ObjectInfo, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, ObjectInfo{}, err
	}
	// In this order, a writer cannot add bytes and close between the two checks.
	if !s.allowsOpenFiles {
		err = CheckNoWriter(file)
	}
	info, statError := file.Stat()
	if err != nil || statError != nil {
		return nil, ObjectInfo{}, errors.Join(err, statError, file.Close())
	}
	return file, describeFile(info), nil
}

func describeFile(info fs.FileInfo) ObjectInfo {
	return ObjectInfo{SizeBytes: info.Size(), Version: fmt.Sprintf("%x %x", getInode(info), info.ModTime().UnixNano())}
}

// writerCheckCount lets a descriptor close that a child process holds between its fork and its exec.
const writerCheckCount = 8

// CheckNoWriter fails if Linux reports that a process has file open for writing, so that
// it may be incomplete although it does not change. file must be open only for reading.
func CheckNoWriter(file *os.File) error {
	for checkIndex := range writerCheckCount {
		if !hasWriter(file) {
			return nil
		}
		time.Sleep(time.Millisecond << checkIndex)
	}
	return fmt.Errorf("file %q is open for writing; try again once its writer has closed it", file.Name())
}

// CheckUnchanged compares two states of a file, as Import does before it commits one.
func CheckUnchanged(before, after fs.FileInfo) error {
	return checkSameVersion(before.Name(), describeFile(before), describeFile(after))
}

func checkSameVersion(name string, before, after ObjectInfo) error {
	if before == after {
		return nil
	}
	return fmt.Errorf("file %q changed during the import (%d bytes before, %d now); import it once it is complete", name, before.SizeBytes, after.SizeBytes)
}

// directoryCache holds the result of localpath.ResolveDirectory for each directory of an import.
type directoryCache struct{ resolved sync.Map }

// resolvePath returns the one spelling of path. A last element that is a
// symbolic link stays: two links to equal bytes are two files, as two copies are.
func (c *directoryCache) resolvePath(path string) (string, error) {
	directory, name := filepath.Split(path)
	resolved, isCached := c.resolved.Load(directory)
	if !isCached {
		var err error
		if resolved, err = localpath.ResolveDirectory(directory); err != nil {
			return "", err
		}
		c.resolved.Store(directory, resolved)
	}
	return filepath.Join(resolved.(string), name), nil
}

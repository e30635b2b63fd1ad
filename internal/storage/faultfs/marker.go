package faultfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FlipBitInMarker flips one bit in every occurrence of marker in the files of directory. It fails if there is none.
func FlipBitInMarker(fileSystem vfs.FS, directory string, marker []byte) error {
	names, err := fileSystem.List(directory)
	flippedCount := 0
	for _, name := range names {
		count, fileErr := flipBitInFile(fileSystem, fileSystem.PathJoin(directory, name), marker)
		if flippedCount += count; !errors.Is(fileErr, fs.ErrNotExist) {
			err = errors.Join(err, fileErr)
		}
	}
	if err == nil && flippedCount == 0 {
		return fmt.Errorf("no file of %s contains %q", directory, marker)
	}
	return err
}

func flipBitInFile(fileSystem vfs.FS, path string, marker []byte) (flippedCount int, err error) {
	reader, err := fileSystem.Open(path)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	if err != nil || !bytes.Contains(content, marker) {
		return 0, err
	}
	writer, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	for offset := bytes.Index(content, marker); offset >= 0 && err == nil; offset = bytes.Index(content, marker) {
		content[offset] ^= 1
		flippedCount++
		_, err = writer.WriteAt(content[offset:offset+1], int64(offset))
	}
	return flippedCount, errors.Join(err, writer.Close())
}

package sidestore

// These functions move the files of a closed store to another directory.

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/localfile"
)

const copyConcurrency = 8

// CopyFiles durably links or copies the payload files of sourcePath into targetPath, where it replaces files of the same names.
// It starts no further copy once ctx has ended or a copy has failed.
func CopyFiles(ctx context.Context, fileSystem vfs.FS, sourcePath, targetPath string) error {
	names, err := fileSystem.List(sourcePath)
	if err != nil && !isMissing(err) {
		return err
	}
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(copyConcurrency)
	for _, name := range names {
		if source, target := fileSystem.PathJoin(sourcePath, name), fileSystem.PathJoin(targetPath, name); strings.HasSuffix(name, payloadSuffix) {
			copies.Go(func() error {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := fileSystem.Remove(target); err != nil && !isMissing(err) {
					return err
				}
				if err := vfs.LinkOrCopy(fileSystem, source, target); err != nil {
					return fmt.Errorf("copy %s: %w", source, err)
				}
				return nil
			})
		}
	}
	return errors.Join(copies.Wait(), localfile.SyncDirectoryFS(fileSystem, targetPath))
}

// RemoveCopiedFiles removes from obsoletePath the staged files, and those that currentPath also has. It fails if others remain.
func RemoveCopiedFiles(fileSystem vfs.FS, obsoletePath, currentPath string) error {
	names, err := fileSystem.List(obsoletePath)
	if isMissing(err) {
		return nil
	}
	remainingCount := 0
	for _, name := range names {
		_, statErr := fileSystem.Stat(fileSystem.PathJoin(currentPath, name))
		if isCopied := statErr == nil && strings.HasSuffix(name, payloadSuffix); isCopied || strings.HasSuffix(name, StagedSuffix) {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(obsoletePath, name)))
		} else {
			remainingCount++
		}
	}
	if remainingCount > 0 {
		err = errors.Join(err, fmt.Errorf("%s keeps %d files that %s lacks", obsoletePath, remainingCount, currentPath))
	}
	return errors.Join(err, localfile.SyncDirectoryFS(fileSystem, obsoletePath))
}

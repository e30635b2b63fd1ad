package chaos

// These faults put an old copy in place of a data directory, or take the directory from a running node (I7).

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/wakeup"
)

// restoreFunc puts backup, an old copy of directory, in its place and leaves no backup.
type restoreFunc func(backup, directory string) error

// restoreOldCopy copies the target's directory, lets it acknowledge more writes, and then calls restore.
// The steps of afterCopy run while the target is still down.
func (e *episode) restoreOldCopy(ctx context.Context, restore restoreFunc, afterCopy ...func() error) error {
	backup := e.target.Directory + ".backup"
	return runSteps(
		e.target.kill,
		func() error { return os.CopyFS(backup, os.DirFS(e.target.Directory)) },
		func() error { return runSteps(afterCopy...) },
		func() error { return e.target.restart(ctx) },
		func() error {
			wakeup.Sleep(ctx, chooseDuration(e.random, 500*time.Millisecond, 2*time.Second))
			return e.damageWhileDown(ctx, func(directory string) error { return restore(backup, directory) })
		},
	)
}

func (e *episode) injectRestore(ctx context.Context) error {
	return e.restoreOldCopy(ctx, replaceDirectory)
}

func (e *episode) injectRestoreInPlace(ctx context.Context) error {
	return e.restoreOldCopy(ctx, chooseOne[restoreFunc](e.random, overwriteFiles, mirrorFiles))
}

// injectRollback keeps the inodes of the main store's directory and of the marker, as a
// block-level snapshot does, so that the node cannot tell by itself that it went backwards.
func (e *episode) injectRollback(ctx context.Context) error {
	// Every start creates a new marker, so a second link keeps the inode of the copied one.
	linkPath := e.target.Directory + ".marker"
	linkMarker := func() error {
		markers, err := listFiles(e.target.Directory, identity.MarkerPrefix+"*")
		if err != nil || len(markers) == 0 {
			return errors.Join(err, fmt.Errorf("node %d has no marker file", e.target.Index))
		}
		return os.Link(markers[0], linkPath)
	}
	return e.restoreOldCopy(ctx, func(backup, directory string) error {
		err := mirrorFiles(backup, directory)
		markers, listError := listFiles(directory, identity.MarkerPrefix+"*")
		for _, path := range markers {
			err = errors.Join(err, os.Remove(path), os.Link(linkPath, path))
		}
		return errors.Join(err, listError, os.Remove(linkPath))
	}, linkMarker)
}

// injectRestoreBesideLaggingNodes gives an old copy a majority with nodes that missed its
// later writes, while every node that has them is down.
func (e *episode) injectRestoreBesideLaggingNodes(ctx context.Context) error {
	laggingCount := (len(e.members) - 1) / 2
	lagging, holders := e.others[:laggingCount], e.others[laggingCount:]
	kill := func(own *episode) error { return own.target.kill() }
	restart := func(own *episode) error { return own.target.restart(ctx) }
	if err := e.runOnEach(lagging, kill); err != nil {
		return err
	}
	err := e.restoreOldCopy(ctx, func(backup, directory string) error {
		return errors.Join(e.runOnEach(holders, kill), mirrorFiles(backup, directory), e.runOnEach(lagging, restart))
	})
	if err != nil {
		return err
	}
	wakeup.Sleep(ctx, maxFaultDuration)
	return e.runOnEach(holders, restart)
}

func replaceDirectory(source, destination string) error {
	return errors.Join(os.RemoveAll(destination), os.Rename(source, destination))
}

// overwriteFiles writes into the existing files and directories, as cp -r does.
func overwriteFiles(backup, directory string) error {
	err := fs.WalkDir(os.DirFS(backup), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(filepath.Join(directory, name), 0o750))
		}
		data, err := os.ReadFile(filepath.Join(backup, name))
		return errors.Join(err, os.WriteFile(filepath.Join(directory, name), data, 0o600))
	})
	return errors.Join(err, os.RemoveAll(backup))
}

// mirrorFiles also deletes the files that the backup lacks, as rsync --inplace --delete does.
func mirrorFiles(backup, directory string) error {
	err := fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if _, statError := os.Stat(filepath.Join(backup, name)); err == nil && statError != nil && !entry.IsDir() {
			return os.Remove(filepath.Join(directory, name))
		}
		return err
	})
	return errors.Join(err, overwriteFiles(backup, directory))
}

// injectDirectoryRemoval takes the directory, or a part of it, from a running node, which must exit.
// The files are moved, so the node restarts either as its former self or with an empty directory.
func (e *episode) injectDirectoryRemoval(ctx context.Context) error {
	target := e.target
	path := filepath.Join(target.Directory, chooseOne(e.random, "", logstore.DirectoryName, sidestore.DirectoryName))
	movedPath := target.Directory + ".moved"
	target.isDamaged = true
	if err := runSteps(target.checkRunning, func() error { return os.Rename(path, movedPath) }); err != nil {
		return err
	}
	select {
	case <-target.Exited():
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(livenessTimeout):
		return fmt.Errorf("node %d still runs %v after %s was removed", target.Index, livenessTimeout, path)
	}
	if logTail := target.ReadLogTail(); !strings.Contains(logTail, identity.ErrReplaced.Error()) {
		return fmt.Errorf("node %d exited without naming the removal of %s; its log ends with:\n%s", target.Index, path, logTail)
	}
	var err error
	if e.random.IntN(2) == 0 {
		err = os.Rename(movedPath, path)
	} else {
		err = errors.Join(os.RemoveAll(movedPath), os.RemoveAll(target.Directory))
	}
	return errors.Join(err, e.holdAndRestart(ctx))
}

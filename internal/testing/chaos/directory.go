package chaos

// These faults put an old copy in place of a data directory, or take the directory from a running node (I7).

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/wakeup"
)

// restoreOldCopy copies the target's directory, lets it acknowledge more writes, and then calls restore.
// The steps of afterCopy run while the target is still down.
func (e *episode) restoreOldCopy(ctx context.Context, restore func() error, afterCopy ...func() error) error {
	return runSteps(
		e.target.kill,
		e.target.SaveCopy,
		func() error { return runSteps(afterCopy...) },
		func() error { return e.target.restart(ctx) },
		func() error {
			wakeup.Sleep(ctx, chooseDuration(e.random, 500*time.Millisecond, 2*time.Second))
			return e.damageWhileDown(ctx, func(string) error { return restore() })
		},
	)
}

func (e *episode) injectRestore(ctx context.Context) error {
	return e.restoreOldCopy(ctx, func() error { return e.target.RestoreCopy(devcluster.RestoreByRename) })
}

func (e *episode) injectRestoreInPlace(ctx context.Context) error {
	method := chooseOne(e.random, devcluster.RestoreByOverwrite, devcluster.RestoreByMirrorInPlace)
	return e.restoreOldCopy(ctx, func() error { return e.target.RestoreCopy(method) })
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
	return e.restoreOldCopy(ctx, func() error {
		err := e.target.RestoreCopy(devcluster.RestoreByMirrorInPlace)
		markers, listError := listFiles(e.target.Directory, identity.MarkerPrefix+"*")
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
	err := e.restoreOldCopy(ctx, func() error {
		return errors.Join(e.runOnEach(holders, kill), e.target.RestoreCopy(devcluster.RestoreByMirrorInPlace), e.runOnEach(lagging, restart))
	})
	if err != nil {
		return err
	}
	wakeup.Sleep(ctx, maxFaultDuration)
	return e.runOnEach(holders, restart)
}

// injectDirectoryRemoval takes the directory, or a part of it, from a running node, which must exit.
// The files are moved, so the node restarts either as its former self or with an empty directory.
func (e *episode) injectDirectoryRemoval(ctx context.Context) error {
	target := e.target
	path := filepath.Join(target.Directory, chooseOne(e.random, "", logstore.DirectoryName, sidestore.DirectoryName))
	movedPath := target.Directory + ".moved"
	target.isDamaged = true
	if err := runSteps(target.CheckRunning, func() error { return os.Rename(path, movedPath) }); err != nil {
		return err
	}
	if err := target.WaitForExit(ctx, livenessTimeout); err != nil {
		return fmt.Errorf("after the removal of %s: %w", path, err)
	}
	if logTail := target.ReadLogTail(); !strings.Contains(logTail, identity.ErrReplaced.Error()) {
		return fmt.Errorf("node %d exited without naming the removal of %s; its log ends with:\n%s", target.Index, path, logTail)
	}
	var err error
	if e.random.IntN(2) == 0 {
		err = os.Rename(movedPath, path)
	} else {
		err = errors.Join(os.RemoveAll(movedPath), target.Wipe())
	}
	return errors.Join(err, e.holdAndRestart(ctx))
}

package chaos

// These faults put an old copy in place of a data directory, or take the directory from a running node (I7).

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/faultnet"
	"github.com/milvale/sidelog/internal/wakeup"
)

// restoreOldCopy copies the target's directory, lets it acknowledge more writes, and then calls restore.
// The steps of afterCopy run while the target is still down.
func (i *faultInjection) restoreOldCopy(ctx context.Context, restore func() error, afterCopy ...func() error) error {
	return runSteps(
		i.target.kill,
		i.target.SaveCopy,
		func() error { return runSteps(afterCopy...) },
		func() error { return i.target.restart(ctx) },
		func() error {
			wakeup.Sleep(ctx, chooseDuration(i.random, 500*time.Millisecond, 2*time.Second))
			return i.damageWhileDown(ctx, func(string) error { return restore() })
		},
	)
}

func (i *faultInjection) injectRestore(ctx context.Context) error {
	return i.restoreOldCopy(ctx, func() error { return i.target.RestoreCopy(devcluster.RestoreByRename) })
}

func (i *faultInjection) injectRestoreInPlace(ctx context.Context) error {
	method := chooseOne(i.random, devcluster.RestoreByOverwrite, devcluster.RestoreByMirrorInPlace)
	return i.restoreOldCopy(ctx, func() error { return i.target.RestoreCopy(method) })
}

func (i *faultInjection) getMarkerLinkPath() string { return i.target.Directory + ".marker" }

// linkSyncPositionFile keeps the inode of the copied sync position file for restoreImage, because every start creates a new one.
func (i *faultInjection) linkSyncPositionFile() error {
	positionPaths, err := listFiles(i.target.Directory, identity.SyncPositionFilePrefix+"*")
	if err != nil || len(positionPaths) == 0 {
		return errors.Join(err, fmt.Errorf("node %d has no sync position file", i.target.Index))
	}
	return os.Link(positionPaths[0], i.getMarkerLinkPath())
}

// restoreImage keeps the inodes of the main store's directory and of the sync position file, as a
// block-level snapshot does, so that the node cannot tell it from its current disk after a reboot.
func (i *faultInjection) restoreImage() error {
	i.target.SimulateReboot()
	err := i.target.RestoreCopy(devcluster.RestoreByMirrorInPlace)
	positionPaths, listError := listFiles(i.target.Directory, identity.SyncPositionFilePrefix+"*")
	for _, path := range positionPaths {
		err = errors.Join(err, os.Remove(path), os.Link(i.getMarkerLinkPath(), path))
	}
	return errors.Join(err, listError, os.Remove(i.getMarkerLinkPath()))
}

func (i *faultInjection) injectRollback(ctx context.Context) error {
	return i.restoreOldCopy(ctx, i.restoreImage, i.linkSyncPositionFile)
}

// injectRollbackToCleanStop restores an image of a clean stop, after a later start has acknowledged writes that
// some nodes have missed. Those keep running as its witnesses, and the others are down when the image starts.
func (i *faultInjection) injectRollbackToCleanStop(ctx context.Context) error {
	lagging, holders := i.others[:(len(i.members)-1)/2], i.others[(len(i.members)-1)/2:]
	var links []faultnet.Link
	for _, m := range lagging {
		for _, other := range append([]*member{i.target}, holders...) {
			links = append(links, faultnet.Link{From: m.Index, To: other.Index})
		}
	}
	if err := runSteps(i.target.CheckRunning, i.target.Stop, i.target.SaveCopy, i.linkSyncPositionFile); err != nil {
		return err
	}
	unblock := sync.OnceFunc(i.network.BlockLinks(append(links, reverseLinks(links)...)))
	defer unblock()
	return runSteps(
		func() error { return i.target.restart(ctx) },
		func() error { return i.holdFault(ctx, maxFaultDuration) },
		func() error {
			return i.damageWhileDown(ctx, func(string) error {
				defer unblock()
				return errors.Join(i.runOnEach(holders, func(own *faultInjection) error { return own.target.kill() }), i.restoreImage())
			})
		},
		func() error { return i.holdFault(ctx, maxFaultDuration) },
		func() error {
			return i.runOnEach(holders, func(own *faultInjection) error { return own.target.restart(ctx) })
		},
	)
}

func (i *faultInjection) injectRollbackBesideLaggingNodes(ctx context.Context) error {
	return i.restoreBesideLaggingNodes(ctx, i.restoreImage, i.linkSyncPositionFile)
}

func (i *faultInjection) injectRestoreBesideLaggingNodes(ctx context.Context) error {
	return i.restoreBesideLaggingNodes(ctx, func() error { return i.target.RestoreCopy(devcluster.RestoreByMirrorInPlace) })
}

// restoreBesideLaggingNodes gives an old copy a majority with nodes that missed its
// later writes, while every node that has them is down. Its arguments are those of restoreOldCopy.
func (i *faultInjection) restoreBesideLaggingNodes(ctx context.Context, restore func() error, afterCopy ...func() error) error {
	laggingCount := (len(i.members) - 1) / 2
	lagging, holders := i.others[:laggingCount], i.others[laggingCount:]
	kill := func(own *faultInjection) error { return own.target.kill() }
	restart := func(own *faultInjection) error { return own.target.restart(ctx) }
	if err := i.runOnEach(lagging, kill); err != nil {
		return err
	}
	err := i.restoreOldCopy(ctx, func() error {
		return errors.Join(i.runOnEach(holders, kill), restore(), i.runOnEach(lagging, restart))
	}, afterCopy...)
	if err != nil {
		return err
	}
	wakeup.Sleep(ctx, maxFaultDuration)
	return i.runOnEach(holders, restart)
}

// injectDirectoryRemoval takes the directory, or a part of it, from a running node, which must exit.
// The files are moved, so the node restarts either as its former self or with an empty directory.
func (i *faultInjection) injectDirectoryRemoval(ctx context.Context) error {
	target := i.target
	directory, name := target.Directory, chooseOne(i.random, "", logstore.DirectoryName, sidestore.DirectoryName)
	if name == sidestore.DirectoryName {
		directory = target.SideDirectory
	}
	path, movedPath := filepath.Join(directory, name), directory+".moved"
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
	if i.random.IntN(2) == 0 {
		err = os.Rename(movedPath, path)
	} else {
		err = errors.Join(os.RemoveAll(movedPath), target.Wipe())
	}
	return errors.Join(err, i.holdAndRestart(ctx))
}

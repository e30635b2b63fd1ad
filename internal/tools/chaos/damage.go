package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/tools/diskdamage"
)

// damageWhileDown kills the target, runs damage on its data directory and restarts it.
func (i *faultInjection) damageWhileDown(ctx context.Context, damage func(directory string) error) error {
	return runSteps(i.target.kill, i.target.checkCrashImage, func() error {
		i.target.isDamaged = true
		if err := damage(i.target.Directory); err != nil {
			return fmt.Errorf("damage the disk of node %d: %w", i.target.Index, err)
		}
		return i.holdAndRestart(ctx)
	})
}

func (i *faultInjection) injectWipe(ctx context.Context) error {
	return i.damageWhileDown(ctx, func(string) error { return i.target.Wipe() })
}

// injectSideFileDamage damages a third of the side files, of a running or a stopped node.
func (i *faultInjection) injectSideFileDamage(ctx context.Context) error {
	random := forkRandom(i.random)
	damage := func(string) error {
		paths, err := listFiles(filepath.Join(i.target.SideDirectory, sidestore.DirectoryName), "*.payload")
		for _, path := range paths {
			if random.IntN(3) == 0 {
				err = errors.Join(err, damageFile(random, path))
			}
		}
		return err
	}
	if i.random.IntN(2) == 0 {
		return i.damageWhileDown(ctx, damage)
	}
	i.target.isDamaged = true
	// The clients get time to read the damage before a verification finds it.
	return runSteps(func() error { return damage(i.target.Directory) }, func() error { return i.holdFault(ctx, maxFaultDuration) })
}

// injectMainStoreDamage damages one file of the main store. Damage that the node
// has not read yet could surface during the loss of another disk, so the injection
// ends with a wipe unless the node has replaced its store.
func (i *faultInjection) injectMainStoreDamage(ctx context.Context) error {
	random, storeID := forkRandom(i.random), i.target.storeID
	err := i.damageWhileDown(ctx, func(directory string) error {
		paths, err := listFiles(filepath.Join(directory, logstore.DirectoryName), "*.sst", "*.log", "MANIFEST-*", "marker.*")
		if err != nil || len(paths) == 0 {
			return errors.Join(err, errors.New("the main store has no files"))
		}
		path := chooseOne(random, paths...)
		i.logEvent("  damaging %s", filepath.Base(path))
		return damageFile(random, path)
	})
	if err == nil {
		err = errors.Join(i.waitUntilVerified(ctx, true), i.checkStoreIDs(ctx))
	}
	if err != nil || i.target.storeID != storeID {
		return err
	}
	return i.injectWipe(ctx)
}

// listFiles returns the paths in directory whose names match any of patterns.
func listFiles(directory string, patterns ...string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if slices.ContainsFunc(patterns, func(pattern string) bool { isMatch, _ := filepath.Match(pattern, entry.Name()); return isMatch }) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}

// damageFile flips a bit in the file, shortens it or deletes it. The node may have removed it already.
func damageFile(random *rand.Rand, path string) (err error) {
	defer func() {
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	kind := random.IntN(4)
	if kind == 0 || info.Size() == 0 {
		return os.Remove(path)
	}
	offset := random.Int64N(info.Size())
	if kind == 1 {
		return file.Truncate(offset)
	}
	return diskdamage.FlipBit(file, offset, random.IntN(8))
}

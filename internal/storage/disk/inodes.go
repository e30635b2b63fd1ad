package disk

// Every side file takes an inode, and so does every segment and table, so a truncation needs free ones too (I15).
// The space levels therefore also apply to the inodes, and empty files keep some from other programs.

import (
	"fmt"
	"os"
	"strconv"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	inodeBallastDirectoryName = "ballast.inodes"
	maxInodeBallastCount      = 32
	// bytesPerInode converts inodes for spaceLimit, so that an import needs one above the reserve.
	bytesPerInode = minImportBytes
	// openInodeCount covers the files that an ordinary start creates before it removes any.
	openInodeCount  = 16
	unlimitedInodes = unlimitedBytes / bytesPerInode
)

// inodeUsage is a file system's inode counts.
type inodeUsage struct{ freeCount, totalCount int64 }

func (u inodeUsage) getBallastCount() int64 { return min(u.totalCount/8, maxInodeBallastCount) }

// measureInodes returns unlimitedInodes for a file system that reports no limit.
func measureInodes(fs vfs.FS, directory string) inodeUsage {
	var status syscall.Statfs_t
	if _, isInMemory := vfs.Root(fs).(*vfs.MemFS); isInMemory || syscall.Statfs(directory, &status) != nil || status.Files == 0 {
		return inodeUsage{unlimitedInodes, unlimitedInodes}
	}
	return inodeUsage{int64(min(status.Ffree, unlimitedInodes)), int64(min(status.Files, unlimitedInodes))}
}

func (a *Account) getInodeLimitLocked() spaceLimit {
	return newSpaceLimit((a.inodes.freeCount-a.pendingInodeCount)*bytesPerInode, a.inodes.totalCount*bytesPerInode, a.getMainStoreBytesLocked())
}

// isInodeReserveLowLocked reports whether a quarter of the inode ballast is spent. Each new segment takes one of its files.
func (a *Account) isInodeReserveLowLocked() bool {
	return a.getInodeLimitLocked().getLevel() == SpaceExhausted && max(a.inodes.freeCount, 0)+a.ballastInodeCount < a.inodes.getBallastCount()*3/4
}

// ReserveInode reserves the inode of a side file, or fails with ErrNoSpace.
func (a *Account) ReserveInode(purpose Purpose) (err error) {
	a.updateAccount(func() {
		if limit := a.getInodeLimitLocked(); limit.getHeadroomBytes(purpose) < bytesPerInode {
			err = fmt.Errorf("%w: the file system has %d free inodes, and none above the reserve", ErrNoSpace, max(limit.availableBytes/bytesPerInode, 0))
			return
		}
		a.pendingInodeCount++
	})
	return err
}

// EndInodeReservation follows each successful ReserveInode. isUsed says that the file may have been created.
func (a *Account) EndInodeReservation(isUsed bool) {
	a.updateAccount(func() {
		if a.pendingInodeCount--; isUsed {
			a.inodes.freeCount--
			a.consumedInodeCount++
		}
	})
}

// pollInodes subtracts the files that were created during the measurement, as pollFileSystem does for bytes.
func (a *Account) pollInodes() {
	a.mu.Lock()
	consumedBefore := a.consumedInodeCount
	a.mu.Unlock()
	usage := measureInodes(a.fs, a.directory)
	var names []string
	if usage.totalCount != unlimitedInodes {
		names, _ = a.fs.List(a.fs.PathJoin(a.directory, inodeBallastDirectoryName)) // A missing directory holds none.
	}
	a.updateAccount(func() {
		a.ballastInodeCount = int64(len(names))
		a.inodes = inodeUsage{usage.freeCount - (a.consumedInodeCount - consumedBefore), usage.totalCount}
	})
}

// fillInodeBallast takes inodes only while small writes keep enough. After a failure the next poll calls it again.
func (a *Account) fillInodeBallast() {
	a.mu.Lock()
	usage, limit := a.inodes, a.getInodeLimitLocked()
	a.mu.Unlock()
	spareCount := (limit.availableBytes - 2*limit.unitBytes) / bytesPerInode
	if usage.totalCount == unlimitedInodes || spareCount <= 1 {
		return
	}
	path := a.fs.PathJoin(a.directory, inodeBallastDirectoryName)
	names, err := a.fs.List(path)
	if err != nil {
		err = os.Mkdir(path, 0o750) // MkdirAll would create the data directory again after its removal.
	}
	// The names are consecutive, because releaseInode removes the last.
	for index := int64(len(names)); err == nil && index < min(usage.getBallastCount(), int64(len(names))+spareCount-1); index++ {
		var file vfs.File
		if file, err = a.fs.Create(a.fs.PathJoin(path, strconv.FormatInt(index, 10)), vfs.WriteCategoryUnspecified); err == nil {
			err = file.Close()
		}
	}
	if err != nil {
		a.logger.Debug("cannot create the inode ballast", "path", path, "error", err)
	}
}

// releaseInode removes one file of the inode ballast if the file system has no free inode, and reports whether it did.
func releaseInode(fs vfs.FS, directory string) bool {
	if measureInodes(fs, directory).freeCount > 0 {
		return false
	}
	for index := maxInodeBallastCount - 1; index >= 0; index-- {
		if fs.Remove(fs.PathJoin(directory, inodeBallastDirectoryName, strconv.Itoa(index))) == nil {
			return true
		}
	}
	return false
}

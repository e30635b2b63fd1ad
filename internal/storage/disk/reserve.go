package disk

// A volume's reserve lets it free space after another program has filled the file system (I15). This file sizes, fills and
// releases its ballasts. They are separate files so that no kind of write can spend the room of another:
//
//	ballast             is unlinked at the first ENOSPC, which needs no space even where a truncation does
//	ballast.start       is released to commits in steps; a running node leaves half of it to the next start
//	ballast.rewrite     holds the copy of one segment, and changes names with it (rewrite_ballast.go)
//	ballast.compaction  holds the output of the flush and the compaction that free a deleted group's keys
//	ballast.inodes      holds inodes (inodes.go)

import (
	"log/slog"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
)

const (
	ballastFileName           = "ballast"
	startBallastFileName      = "ballast.start"
	rewriteBallastFileName    = "ballast.rewrite"
	compactionBallastFileName = "ballast.compaction"

	maxBallastBytes = 16 << 20
	// maxWrittenBallastBytes applies on an in-memory file system, where every byte must be written.
	maxWrittenBallastBytes = 256 << 10
	// The compaction ballast takes at most 1/compactionBallastDivisor of the disk.
	compactionBallastDivisor = 16

	startBallastStepBytes, compactionBallastStepBytes = 8 << 10, 256 << 10
	// rewriteBallastStepCount is the number of steps that release the whole rewrite ballast.
	rewriteBallastStepCount = 32
	// restoreMarginBytes stays free for the allocation's own metadata, and for the next commits.
	restoreMarginBytes = 4 * startBallastStepBytes
)

type reserve struct {
	ballast, startBallast, rewriteBallast, compactionBallast ballast
	// borrowedBallasts maps the path of each segment that has been the rewrite ballast to a *ballast, until endLoan. Its keptBytes are the copy.
	borrowedBallasts sync.Map
	// fillToken is a channel because it is held across I/O.
	fillToken chan struct{}
	// isStarting is set from OpenMainStore until FinishStart, and isCompacting during RunWithCompactionReserve.
	isStarting, isCompacting atomic.Bool
	// hasFailedOverwrite means that an overwrite of the rewrite ballast has needed free space since the level was SpaceOK.
	hasFailedOverwrite atomic.Bool
	compactionBytes    atomic.Int64
	// heldCompactionBytes is the largest size that compactionBallast has had, up to compactionBytes. Only the poller uses it.
	heldCompactionBytes int64
}

func newReserve(fs vfs.FS, directory string, logger *slog.Logger) *reserve {
	newFile := func(name string) ballast { return newBallast(fs, fs.PathJoin(directory, name), logger) }
	return &reserve{
		ballast: newFile(ballastFileName), startBallast: newFile(startBallastFileName), rewriteBallast: newFile(rewriteBallastFileName),
		compactionBallast: newFile(compactionBallastFileName), fillToken: make(chan struct{}, 1),
	}
}

// RetryWithBallast repeats operation while it hits a full disk and a ballast of the directory can free more. It needs no
// open Volume. The steps double, because XFS needs room for a whole transaction.
func RetryWithBallast(fs vfs.FS, directory string, operation func() error) error {
	err, r := operation(), newReserve(fs, directory, nil)
	for IsFull(err) && releaseInode(fs, directory) {
		err = operation()
	}
	if IsFull(err) && fs.Remove(r.ballast.path) == nil && localfile.SyncDirectoryFS(fs, directory) == nil {
		err = operation()
	}
	for _, b := range []*ballast{&r.startBallast, &r.compactionBallast, &r.rewriteBallast} {
		for stepBytes := int64(startBallastStepBytes); IsFull(err) && b.shrinkFile(stepBytes); stepBytes *= 2 {
			err = operation()
		}
	}
	return err
}

// RemoveBallasts frees the reserve of a side volume that is no longer used.
func RemoveBallasts(fs vfs.FS, directory string) {
	for _, name := range []string{ballastFileName, startBallastFileName, inodeBallastDirectoryName} {
		_ = fs.RemoveAll(fs.PathJoin(directory, name)) // What remains is harmless.
	}
}

// releaseSpace spends some of the ballasts that a write of category may use, and reports whether there was any.
// A commit releases only stepBytes, because another program may take what it does not use.
func (v *Volume) releaseSpace(category vfs.DiskWriteCategory, stepBytes int64) bool {
	a := v.space
	if category == compactionCategory {
		return a.isCompacting.Load() && a.compactionBallast.shrinkFile(compactionBallastStepBytes)
	}
	_, rewriteStepBytes := a.getRewriteBallastBytes()
	switch {
	case a.handleDiskFull():
		return true
	case category == flushCategory:
		// A backlog of flushes stalls Pebble, and with it the checkpoints that free segments.
		return a.compactionBallast.shrinkFile(compactionBallastStepBytes) || (v.hasFlushBacklog.Load() && a.rewriteBallast.shrinkFile(rewriteStepBytes))
	case category == SurvivorCategory:
		return a.rewriteBallast.shrinkFile(rewriteStepBytes)
	default:
		// A rewrite returns the ballast only after its checkpoint, which may be this write.
		return a.startBallast.shrinkFile(stepBytes) || a.rewriteBallast.shrinkFile(stepBytes) ||
			a.compactionBallast.shrinkFile(stepBytes) || a.shrinkBorrowedBallast(stepBytes)
	}
}

// releaseBytes frees missingBytes, or nothing if the ballasts do not hold that much.
func (r *reserve) releaseBytes(missingBytes int64) bool {
	ballastBytes, rewriteBytes := r.ballast.measureBytes(), r.rewriteBallast.measureBytes()
	if missingBytes > ballastBytes+rewriteBytes+r.startBallast.getReleasableBytes() {
		return false
	}
	if missingBytes > 0 {
		r.ballast.removeFile()
	}
	if missingBytes -= ballastBytes; missingBytes > 0 {
		r.rewriteBallast.shrinkFile(missingBytes)
	}
	return missingBytes <= rewriteBytes || r.startBallast.shrinkFile(missingBytes-rewriteBytes)
}

func computeBallastBytes(quota, disk spaceLimit) int64 {
	return min(quota.unitBytes/2, disk.unitBytes/2, maxBallastBytes)
}

func (a *Account) getBallastBytes() int64 { return computeBallastBytes(a.getLimits()) }

func (a *Account) limitInMemory(sizeBytes, maxBytes int64) int64 {
	if _, isInMemory := vfs.Root(a.fs).(*vfs.MemFS); isInMemory {
		return min(sizeBytes, maxBytes)
	}
	return sizeBytes
}

func (a *Account) computeStartBallastBytes(ballastBytes int64) int64 {
	return a.limitInMemory(ballastBytes/2, 2*maxWrittenBallastBytes)
}

// getRewriteBallastBytes returns the size that the rewrite ballast should have, and that of one step.
func (a *Account) getRewriteBallastBytes() (sizeBytes, stepBytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	// No copy exceeds the main store. Rounding up to a power of two makes growth rare.
	mainStoreBytes := a.getMainStoreBytesLocked()
	sizeBytes = min(getMaxRewriteBallastBytes(min(a.maxDiskBytes, a.diskTotalBytes)), min(mainStoreBytes, 1)<<bits.Len64(uint64(mainStoreBytes)))
	return RoundUpToBlock(sizeBytes), max(startBallastStepBytes, sizeBytes/rewriteBallastStepCount)
}

// createBallast leaves an existing file at its size.
func (a *Account) createBallast() {
	if a.ballast.measureBytes() == 0 {
		a.ballast.growFile(a.limitInMemory(a.getBallastBytes(), maxWrittenBallastBytes))
	}
}

// lockFilling keeps other goroutines from extending the ballasts.
func (r *reserve) lockFilling() (unlock func()) {
	r.fillToken <- struct{}{}
	return func() { <-r.fillToken }
}

// fillBallastsLocked extends the start ballast and then the rewrite ballast, and leaves at least marginBytes free.
func (a *Account) fillBallastsLocked(marginBytes int64) {
	fill := func(b *ballast, sizeBytes, marginBytes int64) {
		b.growFile(min(sizeBytes, b.measureBytes()+a.measureFreeBytes()-marginBytes) &^ (BlockBytes - 1))
	}
	b := &a.startBallast
	if fill(b, a.computeStartBallastBytes(a.getBallastBytes()), marginBytes); !a.isStarting.Load() {
		b.keptBytes.Store(max(b.keptBytes.Load(), RoundUpToBlock(b.measureBytes()/2)))
	}
	// Two steps stay free, so that it never takes back a step that was just released.
	sizeBytes, stepBytes := a.getRewriteBallastBytes()
	fill(&a.rewriteBallast, sizeBytes, 2*stepBytes)
}

// restoreBallasts takes the space that was just freed, before another program does.
func (a *Account) restoreBallasts() {
	defer a.lockFilling()()
	a.fillBallastsLocked(restoreMarginBytes)
	a.pollFileSystem()
}

// FinishStart follows the last write of a start. It takes back the room that the start needed only for a moment.
func (v *Volume) FinishStart() {
	v.space.isStarting.Store(false)
	v.space.restoreBallasts()
}

// maintainReserve is the poller's step. Tables that wait in memory need the free blocks, and their compactions need none.
func (a *Account) maintainReserve(hasTablesInMemory bool) {
	_, stepBytes := a.getRewriteBallastBytes()
	marginBytes := 2 * max(stepBytes, compactionBallastStepBytes)
	if !a.isStarting.Load() {
		unlock := a.lockFilling()
		a.fillBallastsLocked(marginBytes)
		unlock()
	}
	if SpaceLevel(a.level.Load()) == SpaceOK {
		a.hasFailedOverwrite.Store(false)
	}
	if !hasTablesInMemory {
		a.resizeCompactionBallast(marginBytes)
		a.fillInodeBallast()
	}
}

// SetCompactionBytes reports the largest output that a compaction of the main store can have now.
func (v *Volume) SetCompactionBytes(sizeBytes int64) {
	v.space.compactionBytes.Store(min(sizeBytes, v.GetCapacityBytes()/compactionBallastDivisor))
}

// RunWithCompactionReserve lets compactions use the ballast during compact, which must be expected to free space.
func (v *Volume) RunWithCompactionReserve(compact func() error) error {
	v.space.isCompacting.Store(true)
	defer v.space.RequestPoll()
	defer v.space.isCompacting.Store(false)
	return compact()
}

// resizeCompactionBallast takes back what was released from any free space beyond marginBytes, and more only from above the reserve.
func (a *Account) resizeCompactionBallast(marginBytes int64) {
	b := &a.compactionBallast
	requiredBytes, currentBytes := a.compactionBytes.Load()/compactionBallastStepBytes*compactionBallastStepBytes, b.measureBytes()
	a.heldCompactionBytes = min(max(a.heldCompactionBytes, currentBytes), requiredBytes)
	switch {
	case a.isCompacting.Load() || currentBytes == requiredBytes || a.compactionBytes.Load() == 0: // It is 0 until the first report of a start.
	case currentBytes > 2*requiredBytes:
		b.shrinkFile(currentBytes - requiredBytes)
	default:
		_, disk := a.getLimits()
		restoredBytes := min(a.heldCompactionBytes, currentBytes+a.measureFreeBytes()-marginBytes)
		if sizeBytes := min(requiredBytes, max(restoredBytes, currentBytes+disk.getImportHeadroomBytes()/2)); sizeBytes >= currentBytes+compactionBallastStepBytes {
			b.growFile(sizeBytes)
		}
	}
}

package disk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The start ballast holds the room for commits after another program has taken that of the ballast (I15).
// It is released in steps, so that this program cannot take the rest. A running node leaves half of it to the next start.

const (
	startBallastFileName  = "ballast.start"
	startBallastStepBytes = 8 << 10
	// restoreMarginBytes stays free for the allocation's own metadata, and for the next commits.
	restoreMarginBytes = 4 * startBallastStepBytes
)

type startBallast struct {
	ballast
	// keptBytes is half of the largest size that the file has had since FinishStart.
	keptBytes atomic.Int64
}

func (b *startBallast) getReleasableBytes() int64 { return max(b.measureBytes()-b.keptBytes.Load(), 0) }

// releaseSpareBytes frees up to releasedBytes, and reports whether it freed space.
func (b *startBallast) releaseSpareBytes(releasedBytes int64) bool {
	return b.shrinkFileAbove(releasedBytes, b.keptBytes.Load())
}

func (a *Account) computeStartBallastBytes(ballastBytes int64) int64 {
	sizeBytes := ballastBytes / 2
	if _, isInMemory := vfs.Root(a.fs).(*vfs.MemFS); isInMemory {
		return min(sizeBytes, 2*maxWrittenBallastBytes)
	}
	return sizeBytes
}

// fillBallastsLocked extends the start ballast and then the rewrite ballast, and leaves at least marginBytes free.
func (a *Account) fillBallastsLocked(marginBytes int64) {
	b := &a.startBallast
	a.fillBallast(&b.ballast, a.computeStartBallastBytes(a.getBallastBytes()), marginBytes)
	if !a.isStarting.Load() {
		b.keptBytes.Store(max(b.keptBytes.Load(), RoundUpToBlock(b.measureBytes()/2)))
	}
	// Two steps stay free, so that it never takes back a step that was just released.
	sizeBytes, stepBytes := a.getRewriteBallastBytes()
	a.fillBallast(&a.rewriteBallast, sizeBytes, 2*stepBytes)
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

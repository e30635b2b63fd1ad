package disk

import "math/bits"

// Dropped entries share their files with live ones, so freeing them starts with a copy.
// The rewrite ballast holds the room for the copy of one segment (I15). A write that
// finds the disk full takes it in steps, so that the program which filled the disk
// gets none of it, and it grows back from the first bytes that a rewrite frees.

const (
	rewriteBallastFileName = "ballast.rewrite"
	maxSegmentBytes        = 32 << 20
	minSegmentBytes        = 8 << 10
	// rewriteBallastStepCount is the number of steps that release the whole ballast.
	rewriteBallastStepCount = 32
)

// GetSegmentBytes returns the size of the main store's segments on a disk of capacityBytes.
func GetSegmentBytes(capacityBytes int64) int64 {
	return max(minSegmentBytes, min(maxSegmentBytes, capacityBytes/64))
}

// getRewriteBallastBytes returns the size that the rewrite ballast should have, and that of one step.
// A quarter of a segment is added for the commit and the checkpoints around the copy.
func (a *Account) getRewriteBallastBytes() (sizeBytes, stepBytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	sizeBytes = GetSegmentBytes(min(a.maxDiskBytes, a.diskTotalBytes)) * 5 / 4
	// No copy exceeds the main store. Rounding up to a power of two makes growth rare.
	sizeBytes = min(sizeBytes, min(a.mainStoreBytes, 1)<<bits.Len64(uint64(a.mainStoreBytes)))
	return RoundUpToBlock(sizeBytes), max(startBallastStepBytes, sizeBytes/rewriteBallastStepCount)
}

// fillRewriteBallast leaves two steps free, so that it never takes back a step that was just released.
func (a *Account) fillRewriteBallast() {
	sizeBytes, stepBytes := a.getRewriteBallastBytes()
	currentBytes := a.rewriteBallast.measureBytes()
	if sizeBytes = min(sizeBytes, currentBytes+a.measureFreeBytes()-2*stepBytes); sizeBytes > currentBytes {
		a.rewriteBallast.growFile(sizeBytes)
	}
}

// releaseRewriteStep reports whether it freed space.
func (a *Account) releaseRewriteStep() bool {
	_, stepBytes := a.getRewriteBallastBytes()
	return a.rewriteBallast.shrinkFile(stepBytes)
}

package disk

import "sync/atomic"

// A deleted group's keys share their tables with live ones, so freeing them starts with a flush and a
// compaction. The compaction ballast holds the room for their output (I15). It is a file of its own,
// so that a compaction which does not fit cannot spend the room for the rewrite of a segment.

const (
	compactionBallastFileName = "ballast.compaction"
	// The ballast takes at most 1/compactionBallastDivisor of the disk.
	compactionBallastDivisor   = 16
	compactionBallastStepBytes = 256 << 10
)

type compactionBallast struct {
	ballast
	requiredBytes atomic.Int64
	isLent        atomic.Bool
	// heldBytes is the largest size that the file has had, up to the required one. Only the poller uses it.
	heldBytes int64
}

// SetCompactionBytes reports the largest output that a compaction of the main store can have now.
func (v *Volume) SetCompactionBytes(sizeBytes int64) {
	v.space.compactionBallast.requiredBytes.Store(min(sizeBytes, v.GetCapacityBytes()/compactionBallastDivisor))
}

// RunWithCompactionReserve lets compactions use the ballast during compact, which must be expected to free space.
func (v *Volume) RunWithCompactionReserve(compact func() error) error {
	v.space.compactionBallast.isLent.Store(true)
	defer v.space.RequestPoll()
	defer v.space.compactionBallast.isLent.Store(false)
	return compact()
}

// resizeCompactionBallast takes back what was released from any free space, and more only from above the reserve.
func (a *Account) resizeCompactionBallast() {
	b := &a.compactionBallast
	requiredBytes, currentBytes := b.requiredBytes.Load()/compactionBallastStepBytes*compactionBallastStepBytes, b.measureBytes()
	b.heldBytes = min(max(b.heldBytes, currentBytes), requiredBytes)
	// requiredBytes is 0 until the first report of a start.
	if b.isLent.Load() || currentBytes == requiredBytes || b.requiredBytes.Load() == 0 {
		return
	}
	if currentBytes > 2*requiredBytes {
		b.shrinkFile(currentBytes - requiredBytes)
		return
	}
	a.mu.Lock()
	_, disk := a.getLimitsLocked()
	a.mu.Unlock()
	_, rewriteStepBytes := a.getRewriteBallastBytes()
	restoredBytes := min(b.heldBytes, currentBytes+a.measureFreeBytes()-2*max(compactionBallastStepBytes, rewriteStepBytes))
	if sizeBytes := min(requiredBytes, max(restoredBytes, currentBytes+disk.getImportHeadroomBytes()/2)); sizeBytes >= currentBytes+compactionBallastStepBytes {
		b.growFile(sizeBytes)
	}
}

// releaseStep reports whether it freed space.
func (b *compactionBallast) releaseStep() bool { return b.shrinkFile(compactionBallastStepBytes) }

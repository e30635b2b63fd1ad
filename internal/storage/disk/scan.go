package disk

import "github.com/milvale/sidelog/internal/scheduler"

// scanStepBytes is what a Scan reads under one permit.
const scanStepBytes = 256 << 10

// Scan puts a verifying scan of the main store under the disk scheduler, from its first scanStepBytes on.
// It must be suspended before its goroutine waits for other scheduled I/O, and at its end.
type Scan struct {
	// Volume is nil for a scan that is not scheduled.
	Volume *Volume

	sizeBytes int
	permit    *scheduler.Permit
}

// AddBytes counts bytes that were read, and waits for the next permit once they fill a step.
func (s *Scan) AddBytes(sizeBytes int) {
	if s.sizeBytes += sizeBytes; s.sizeBytes < scanStepBytes || s.Volume == nil {
		return
	}
	s.Suspend()
	s.permit, s.sizeBytes = s.Volume.queue.Submit(scheduler.Request{Class: scheduler.ClassScrub, CostBytes: int64(s.sizeBytes)}), 0
	<-s.permit.Granted()
}

// Suspend releases the scan's permit, if it holds one.
func (s *Scan) Suspend() { s.permit.Release() }

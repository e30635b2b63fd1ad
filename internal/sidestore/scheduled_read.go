package sidestore

import "context"

// ScheduleRead runs read, which reads about costBytes of the main store, under the
// disk scheduler. read must not wait for the network or for other scheduled I/O.
func (s *Store) ScheduleRead(ctx context.Context, priority Priority, costBytes int64, read func() error) error {
	slot, err := s.scheduler.acquireSlot(ctx, priority.getReadClass(), costBytes, 0)
	if err != nil {
		return err
	}
	defer slot.release()
	return read()
}

// scanSlotBytes is what a Scan reads under one slot.
const scanSlotBytes = 256 << 10

// Scan puts a verifying scan of the main store under the disk scheduler, from its first scanSlotBytes on.
// It must be suspended before its goroutine waits for other scheduled I/O, and at its end.
type Scan struct {
	// Store is nil for a scan that is not scheduled.
	Store *Store

	sizeBytes int
	slot      *slot
}

// AddBytes counts bytes that were read, and waits for the next slot once they fill one.
func (s *Scan) AddBytes(sizeBytes int) {
	if s.sizeBytes += sizeBytes; s.sizeBytes < scanSlotBytes || s.Store == nil {
		return
	}
	s.Suspend()
	// Only the context can fail the wait, and no class starves.
	next, _ := s.Store.scheduler.acquireSlot(context.Background(), classVerify, int64(s.sizeBytes), 0)
	s.slot, s.sizeBytes = &next, 0
}

// Suspend releases the scan's slot, if it holds one.
func (s *Scan) Suspend() {
	if s.slot != nil {
		s.slot.release()
		s.slot = nil
	}
}

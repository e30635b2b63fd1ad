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

package sidestore

import "time"

const (
	// minInlineAllowanceBytes keeps a sync worthwhile when the bound is at its floor.
	minInlineAllowanceBytes = 256 << 10
	// maxInlineAllowanceBytes bounds the copying before a sync, for which small writes wait too, and which the controller does not see.
	maxInlineAllowanceBytes = ChunkBytes
	// quotaSlack lets inline bytes run ahead of a quota. Side files always use all of it, and would starve them otherwise.
	quotaSlack = 5 * time.Millisecond
)

// The log's writer cannot wait for a slot, because small writes share its
// batches. It puts as many bulk bytes in a batch as the scheduler's bound allows
// instead. They lengthen the WAL's syncs, so one controller limits them and the
// side files together.

// GetInlineAllowance returns the bulk bytes that the next WAL batch may hold. If
// it returns a positive pause instead, bulk I/O has stopped for that long.
func (s *Store) GetInlineAllowance() (allowanceBytes int64, pause time.Duration) {
	return s.scheduler.getInlineAllowance(time.Now())
}

// BeginInlineWrite announces the bulk bytes of the WAL batch that is synced next.
// isLimited says that more of them are waiting.
func (s *Store) BeginInlineWrite(sizeBytes int64, isLimited bool) {
	s.scheduler.beginInlineWrite(time.Now(), sizeBytes, isLimited)
}

func (s *scheduler) getInlineAllowance(now time.Time) (allowanceBytes int64, pause time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.controller.recordRequest(now)
	if pause = max(s.controller.getProbePause(now), s.quota.pacedEndTime.Sub(now.Add(quotaSlack))); pause > 0 {
		return 0, pause
	}
	return min(max(s.controller.limitBytes, minInlineAllowanceBytes), maxInlineAllowanceBytes), 0
}

func (s *scheduler) beginInlineWrite(now time.Time, sizeBytes int64, isLimited bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inlineBytes = sizeBytes
	s.controller.wasLimited = s.controller.wasLimited || isLimited && s.controller.limitBytes < maxInlineAllowanceBytes
	s.quota.recordGrant(now, sizeBytes)
}

// discountInlineWriteLocked returns the part of a sync's latency that the bound
// can change. One entry cannot be split, so the time for its bytes beyond the
// bound is no queue delay, and a lower bound would not shorten it.
func (s *scheduler) discountInlineWriteLocked(latency time.Duration) time.Duration {
	inlineBytes, boundBytes := s.inlineBytes, max(s.controller.limitBytes, ChunkBytes)
	s.inlineBytes = 0
	if inlineBytes <= boundBytes {
		return latency
	}
	return time.Duration(float64(latency) * float64(boundBytes) / float64(inlineBytes))
}

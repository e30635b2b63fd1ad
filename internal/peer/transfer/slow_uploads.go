package transfer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
)

// An upload is stalled once it has waited stallTimeout for the next progressStepBytes from its client.
const (
	stallTimeout      = time.Second
	progressStepBytes = 1 << 10
)

// slowUploads holds the uploads that have started and have no admission. Each keeps one chunk (I8).
type slowUploads struct {
	maxCount int
	// Each admission queue has a flag that is set when one of its uploads stalls at its start, and cleared when one receives its first chunk.
	isAfterStall, isAfterSmallStall atomic.Bool

	mu      sync.Mutex
	readers map[*sourceReader]struct{}
}

func (s *slowUploads) getStallFlag(sizeBytes int64) *atomic.Bool {
	if isSmallUpload(sizeBytes) {
		return &s.isAfterSmallStall
	}
	return &s.isAfterStall
}

// add reports whether reader has a slot now. At the limit, it fails the upload
// that has been stalled the longest. No upload is failed for its rate otherwise.
func (s *slowUploads) add(reader *sourceReader) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, exists := s.readers[reader]; !exists && len(s.readers) >= s.maxCount {
		victim, stallTime := s.findLongestStallLocked()
		// A gRPC source shows progress only once per message, which can be a whole chunk.
		if stallTime < maxChunkTime {
			return false
		}
		victim.cancel(api.Refusedf(api.Code_CODE_OVERLOADED, "the node is at its limit of %d slow uploads, and this one sent less than %d bytes in %v",
			s.maxCount, progressStepBytes, stallTime.Round(time.Second)))
		delete(s.readers, victim)
	}
	s.readers[reader] = struct{}{}
	return true
}

func (s *slowUploads) findLongestStallLocked() (longest *sourceReader, maxStallTime time.Duration) {
	for reader := range s.readers {
		if stallTime := reader.getStallTime(); stallTime > maxStallTime {
			longest, maxStallTime = reader, stallTime
		}
	}
	return longest, maxStallTime
}

func (s *slowUploads) remove(reader *sourceReader) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.readers, reader)
}

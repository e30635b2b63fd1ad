package transfer

// Pings can pass while payloads do not, as when a node's new connections or large packets are dropped.

import (
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	// minOutageDuration exceeds the time that the failure detector takes to suspect a dead follower.
	minOutageDuration = 3 * time.Second
	// An outage is reported for outageReportDuration after each failure, and ends after maxOutageGap without one.
	outageReportDuration = time.Second
	maxOutageGap         = time.Minute
)

// forwardingOutage is a series of uploads that found no quorum among healthy followers, without a successful one between them.
type forwardingOutage struct {
	mu                 sync.Mutex
	startTime, endTime time.Time
}

// CannotForward reports whether this node's uploads keep failing on their way to healthy followers.
func (s *Service) CannotForward() bool {
	s.outage.mu.Lock()
	defer s.outage.mu.Unlock()
	return s.outage.endTime.Sub(s.outage.startTime) >= minOutageDuration && time.Since(s.outage.endTime) < outageReportDuration
}

// recordForwarding takes whether a quorum has synced the payload, or can no longer. One failed voter may be at fault itself.
func (f *fanout) recordForwarding(hasQuorum bool) {
	s := f.service
	isUnexplained := func(w *forwarder) bool {
		return w.isVoter && w.getError().GetCode() == api.Code_CODE_UNAVAILABLE && s.checkFollower(w.store, true) == nil && !s.transport.GetPeer(w.store).PayloadsFail
	}
	if first := slices.IndexFunc(f.forwarders, isUnexplained); !hasQuorum && (first < 0 || !slices.ContainsFunc(f.forwarders[first+1:], isUnexplained)) {
		return
	}
	s.outage.mu.Lock()
	defer s.outage.mu.Unlock()
	switch now := time.Now(); {
	case hasQuorum:
		s.outage.startTime, s.outage.endTime = time.Time{}, time.Time{}
	case now.Sub(s.outage.endTime) > maxOutageGap:
		s.outage.startTime, s.outage.endTime = now, now
	default:
		s.outage.endTime = now
	}
}

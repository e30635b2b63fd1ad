package transfer

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// exclusionTime is how long new uploads omit a lagging follower, if the other voters are a quorum.
	// Another exclusion within exclusionTime of its end doubles the duration, up to maxExclusionTime.
	exclusionTime    = 5 * time.Second
	maxExclusionTime = 20 * time.Second
	// maxResendsPerFollower keeps one stalled follower from holding all of the read pool.
	maxResendsPerFollower = 3
)

// follower is the state of one peer store that all transfers share.
type follower struct {
	// resends holds an element for each staged payload that is being read and sent to the store.
	resends chan struct{}
	// fetchCount is the number of payloads that this node is fetching from the store.
	fetchCount atomic.Int64
	// timelySyncTime is when the store last synced an upload before Stage returned, or nil.
	timelySyncTime atomic.Pointer[time.Time]

	mu               sync.Mutex
	exclusionEndTime time.Time
	lastExclusion    time.Duration
	// lateSyncTime is when an upload last ended its wait for the store's sync.
	lateSyncTime time.Time
}

// IsFollowerSlow reports whether uploads currently omit store because it fell behind the other replicas.
func (s *Service) IsFollowerSlow(store uint64) bool { return s.followers.get(store).isExcluded() }

// GetTimelySyncTime returns when store last synced an upload of this node in time, or the zero time.
func (s *Service) GetTimelySyncTime(store uint64) time.Time {
	if syncTime := s.followers.get(store).timelySyncTime.Load(); syncTime != nil {
		return *syncTime
	}
	return time.Time{}
}

// checkFollowerSpeed returns the reason not to wait for store while other replicas suffice, if there is one.
func (s *Service) checkFollowerSpeed(store uint64) error {
	if s.transport.GetPeer(store).Degraded {
		return errors.New("is degraded")
	}
	if s.IsFollowerSlow(store) {
		return errors.New("fell behind a recent upload")
	}
	return nil
}

func (s *Service) excludeFollower(store uint64) {
	if duration := s.followers.get(store).exclude(); duration > 0 {
		s.logger.Warn("a follower is too slow for uploads and will fetch them later", "peer", s.getNodeName(store), "duration", duration)
	}
}

// exclude starts an exclusion and returns its duration, or 0 if one is in effect.
func (f *follower) exclude() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch elapsed := time.Since(f.exclusionEndTime); {
	case elapsed < 0:
		return 0
	case elapsed < exclusionTime:
		f.lastExclusion = min(2*f.lastExclusion, maxExclusionTime)
	default:
		f.lastExclusion = exclusionTime
	}
	f.exclusionEndTime = time.Now().Add(f.lastExclusion)
	return f.lastExclusion
}

// wasRecentlyExcluded reports whether an exclusion is in effect or ended less than exclusionTime ago.
func (f *follower) wasRecentlyExcluded() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Since(f.exclusionEndTime) < exclusionTime
}

// recordLateSync records a wait since waitStartTime that timed out, and reports whether that has happened
// repeatedly. Overlapping waits count once, so one pause of the follower does not exclude it.
func (f *follower) recordLateSync(waitStartTime time.Time) (isRepeated bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if waitStartTime.Before(f.lateSyncTime) {
		return false
	}
	isRepeated, f.lateSyncTime = time.Since(f.lateSyncTime) < exclusionTime, time.Now()
	return isRepeated
}

func (f *follower) isExcluded() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Now().Before(f.exclusionEndTime)
}

type followerTable struct {
	mu        sync.Mutex
	followers map[uint64]*follower
}

func (t *followerTable) get(store uint64) *follower {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.followers == nil {
		t.followers = map[uint64]*follower{}
	}
	if t.followers[store] == nil {
		t.followers[store] = &follower{resends: make(chan struct{}, maxResendsPerFollower)}
	}
	return t.followers[store]
}

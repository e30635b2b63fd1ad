package transfer

import (
	"sync"
	"time"
)

const (
	// exclusionTime is how long new uploads leave out a follower that fell behind, if they can.
	exclusionTime = 5 * time.Second
	// maxResendsPerFollower keeps one stalled follower from holding all of the read pool.
	maxResendsPerFollower = 3
)

// follower is what all uploads know about one other store.
type follower struct {
	// resends holds an element for each staged payload that is being read and sent to the store.
	resends chan struct{}

	mu               sync.Mutex
	exclusionEndTime time.Time
}

// exclude starts or extends an exclusion, and reports whether it is new.
func (f *follower) exclude() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	isNew := time.Now().After(f.exclusionEndTime)
	f.exclusionEndTime = time.Now().Add(exclusionTime)
	return isNew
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

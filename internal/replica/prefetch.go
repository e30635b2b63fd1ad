package replica

import (
	"runtime"
	"unsafe"
)

// A write to a cold replica waits for about 20 cache lines, one after the other, because each load
// depends on a branch or a pointer before it. Loading the lines of several replicas first overlaps those waits.

// PrefetchCount is the number of replicas that Prefetch loads together. They fit the L1 and L2 caches of a core.
const PrefetchCount = 32

const cacheLineBytes = 64

// loadCacheLines reads a byte in each cache line of object.
func loadCacheLines[T any](object *T) (sum byte) {
	for offset := uintptr(0); offset < unsafe.Sizeof(*object); offset += cacheLineBytes {
		sum += *(*byte)(unsafe.Add(unsafe.Pointer(object), offset))
	}
	return sum
}

// Prefetch prepares for calls that concern groupIDs, of which there are at most PrefetchCount. It changes no state.
func (s *Set) Prefetch(groupIDs []uint64) {
	replicas := make([]*replica, 0, PrefetchCount)
	for _, groupID := range groupIDs {
		if r := s.replicas[groupID]; r != nil {
			replicas = append(replicas, r)
		}
	}
	prefetchReplicas(replicas)
}

func prefetchReplicas(replicas []*replica) {
	var sum byte
	for _, r := range replicas {
		sum += loadCacheLines(r)
	}
	for _, r := range replicas {
		if r.raft.HasPendingWrites() {
			sum++ // The call has loaded its queue.
		}
		if r.leader != nil {
			sum += loadCacheLines(r.leader) + byte(r.raft.GetMatch(0)) // No follower has ID 0, so it visits all.
		}
	}
	runtime.KeepAlive(sum)
}

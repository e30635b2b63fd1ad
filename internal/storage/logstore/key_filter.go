package logstore

import (
	"context"
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/internal/memory"
)

// Most keys are new, and Pebble needs 10 µs to tell: it searches every memtable and the filter of a table in
// every level. One Bloom filter over the hashes of all groups tells with one memory access. It is
// only in memory, and is built, or built again without the pruned keys, once the lookups that it would save cost more.
//
// A filter lacks no key of a complete write. The committer adds a key after Pebble has published it, and a
// build opens its iterator after it has set next. So the scan finds the key, or the committer finds next.

const (
	// keyFilterShareDivisor gives a filter 12 MiB by default. With 10 million keys, 2% of the new ones then reach Pebble.
	keyFilterShareDivisor = 16
	// A build is due after minMissCount misses, plus one for every rowsPerMiss rows that the last one scanned.
	minMissCount = 10_000
	rowsPerMiss  = 8
)

// keyFilter is a Bloom filter that has all bits of a key in one word.
type keyFilter []atomic.Uint64

func (f keyFilter) locateKey(groupID uint64, hash []byte) (word *atomic.Uint64, mask uint64) {
	sum := xxh3.HashSeed(hash, groupID)
	index, _ := bits.Mul64(sum, uint64(len(f)))
	return &f[index], 1<<(sum&63) | 1<<(sum>>6&63) | 1<<(sum>>12&63) | 1<<(sum>>18&63)
}

func (f keyFilter) addKey(groupID uint64, hash []byte) {
	word, mask := f.locateKey(groupID, hash)
	word.Or(mask)
}

// keyFilters holds the filter that answers lookups, and the one that is being built. Either may be nil.
type keyFilters struct {
	current, next atomic.Pointer[keyFilter]
	// missCount counts the lookups that found nothing in Pebble. It starts below 0 after a build.
	missCount atomic.Int64
}

// addKeys must follow the publication of write, and precede its completion.
func (f *keyFilters) addKeys(write *Write) {
	// A build sets current before it clears next, so the loads must be in this order.
	for _, filter := range [...]*keyFilter{f.next.Load(), f.current.Load()} {
		for i := 0; filter != nil && i < len(write.keys); i++ {
			filter.addKey(write.groupID, write.keys[i].KeyHash)
		}
	}
}

func (f *keyFilters) mayContainKey(groupID uint64, hash []byte) bool {
	filter := f.current.Load()
	if filter == nil {
		return true
	}
	word, mask := filter.locateKey(groupID, hash)
	return word.Load()&mask == mask
}

// ClaimKeyFilterBuild reports whether BuildKeyFilter is due. After true, it returns false until that call has ended.
func (s *Store) ClaimKeyFilterBuild() bool {
	missCount := s.keyFilters.missCount.Load()
	return missCount >= minMissCount && s.keyFilters.missCount.CompareAndSwap(missCount, math.MinInt64)
}

// BuildKeyFilter replaces the filter of GetKey. It may run during writes, but not during another build.
// After an error the previous filter stays in use.
func (s *Store) BuildKeyFilter(ctx context.Context) error {
	filters, rowCount := &s.keyFilters, int64(0)
	filter := make(keyFilter, s.config.Memory.GetShareBytes(memory.MainStore)/keyFilterShareDivisor/8)
	filters.next.Store(&filter)
	err := scan(s.reader, makePrefixBounds(prefixKey), func(key, _ []byte) error {
		rowCount++
		filter.addKey(getKeyPart(key, 0), key[min(len(key), 1+8):])
		return ctx.Err()
	})
	if err == nil {
		filters.current.Store(&filter)
	}
	filters.next.Store(nil)
	filters.missCount.Store(-rowCount / rowsPerMiss)
	return err
}

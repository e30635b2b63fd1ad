package sidestore

import (
	"slices"
	"sync"
	"time"
)

const (
	// slabBytes is the size of a huge page.
	slabBytes      = 2 << 20
	slabChunkCount = slabBytes / ChunkBytes
	// slabIdleTimeout is how long an unused slab keeps its memory.
	slabIdleTimeout = time.Second
)

// slab is one huge page outside the Go heap. A chunk in it is physically
// contiguous, so a direct write is one segment instead of 256, which is more
// than some devices take in one request.
type slab struct {
	data        []byte
	freeChunks  []*Chunk
	releaseTime time.Time
}

// slabCache holds the full-size chunks of a ChunkPool.
type slabCache struct {
	mu sync.Mutex
	// slabs is in order of allocation. Chunks come from the first slab that has
	// one, so the last slabs become idle when demand falls.
	slabs           []*slab
	isTrimScheduled bool
}

// takeChunk returns nil if the system provides no slab.
func (c *slabCache) takeChunk(pool *ChunkPool) *Chunk {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := slices.IndexFunc(c.slabs, func(s *slab) bool { return len(s.freeChunks) > 0 })
	if index < 0 {
		added := mapSlab()
		if added == nil {
			return nil
		}
		for data := range slices.Chunk(added.data, ChunkBytes) {
			added.freeChunks = append(added.freeChunks, &Chunk{pool: pool, class: fullBufferClass, slab: added, data: data})
		}
		index, c.slabs = len(c.slabs), append(c.slabs, added)
	}
	source := c.slabs[index]
	chunk := source.freeChunks[len(source.freeChunks)-1]
	source.freeChunks = source.freeChunks[:len(source.freeChunks)-1]
	return chunk
}

func (c *slabCache) returnChunk(chunk *Chunk) {
	c.mu.Lock()
	defer c.mu.Unlock()
	chunk.slab.freeChunks, chunk.slab.releaseTime = append(chunk.slab.freeChunks, chunk), time.Now()
	c.scheduleTrimLocked()
}

func (c *slabCache) scheduleTrimLocked() {
	if !c.isTrimScheduled {
		c.isTrimScheduled = true
		time.AfterFunc(slabIdleTimeout, c.trimIdleSlabs)
	}
}

func (c *slabCache) trimIdleSlabs() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isTrimScheduled = false
	c.slabs = slices.DeleteFunc(c.slabs, func(s *slab) bool {
		if len(s.freeChunks) < slabChunkCount {
			return false
		}
		if time.Since(s.releaseTime) < slabIdleTimeout {
			c.scheduleTrimLocked()
			return false
		}
		s.freeMemory()
		return true
	})
}

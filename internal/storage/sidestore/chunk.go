package sidestore

import (
	"context"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/internal/storage/disk"
)

// ChunkBytes is the unit in which payloads are checksummed, written and sent.
// Every chunk of a payload but the last has exactly this length.
const ChunkBytes = 1 << 20

const (
	// Buffers have the capacities minBufferBytes<<class, up to ChunkBytes.
	minBufferBytes   = 64 << 10
	bufferClassCount = 5
	fullBufferClass  = bufferClassCount - 1
)

// CountChunks returns the number of chunks in a payload of sizeBytes.
func CountChunks(sizeBytes int64) int {
	return int((sizeBytes + ChunkBytes - 1) / ChunkBytes)
}

// GetChunkLength returns the length of chunk index in a payload of sizeBytes.
func GetChunkLength(sizeBytes int64, index int) int {
	return int(min(ChunkBytes, sizeBytes-int64(index)*ChunkBytes))
}

// ChunkPool bounds the bytes of the chunks that are in use (I8).
//
// Use one pool for each kind of wait. If chunks that wait for a peer and chunks
// that are received from a peer share a pool, two nodes that forward to each
// other can deadlock.
type ChunkPool struct {
	budget  *semaphore.Weighted
	buffers [bufferClassCount]sync.Pool
	// slabs is nil if the pool is smaller than a slab.
	slabs *slabCache
}

// NewChunkPool returns a pool of capacityBytes, at least one chunk. It allocates
// on demand, and frees idle buffers.
func NewChunkPool(capacityBytes int64) *ChunkPool {
	pool := &ChunkPool{budget: semaphore.NewWeighted(max(capacityBytes, ChunkBytes))}
	if capacityBytes >= slabBytes {
		pool.slabs = &slabCache{}
	}
	return pool
}

// Get returns a chunk of lengthBytes (at most ChunkBytes) with undefined content
// and one reference. While the pool is exhausted, callers wait in FIFO order.
func (p *ChunkPool) Get(ctx context.Context, lengthBytes int) (*Chunk, error) {
	return p.getChunk(ctx, lengthBytes, true)
}

// getChunk returns nil and no error if the pool is exhausted and waits is false.
func (p *ChunkPool) getChunk(ctx context.Context, lengthBytes int, waits bool) (*Chunk, error) {
	if lengthBytes < 0 || lengthBytes > ChunkBytes {
		return nil, fmt.Errorf("get chunk: length %d is outside [0, %d]", lengthBytes, ChunkBytes)
	}
	class := bits.Len(uint(max(lengthBytes-1, 0) / minBufferBytes))
	if waits {
		if err := p.budget.Acquire(ctx, minBufferBytes<<class); err != nil {
			return nil, err
		}
	} else if !p.budget.TryAcquire(minBufferBytes << class) {
		return nil, nil
	}
	chunk := p.takeBuffer(class)
	chunk.data, chunk.sealed = chunk.data[:lengthBytes], false
	chunk.referenceCount.Store(1)
	return chunk, nil
}

func (p *ChunkPool) takeBuffer(class int) *Chunk {
	if class == fullBufferClass && p.slabs != nil {
		if chunk := p.slabs.takeChunk(p); chunk != nil {
			return chunk
		}
	}
	if chunk, ok := p.buffers[class].Get().(*Chunk); ok {
		return chunk
	}
	return &Chunk{pool: p, class: class, data: allocateAligned(minBufferBytes << class)}
}

func allocateAligned(sizeBytes int) []byte {
	buffer := make([]byte, sizeBytes+disk.BlockBytes)
	offset := int(-uintptr(unsafe.Pointer(&buffer[0])) % disk.BlockBytes)
	return buffer[offset : offset+sizeBytes : offset+sizeBytes]
}

// Chunk is a reference-counted, aligned buffer with its XXH3-64. Fill Bytes,
// then call Seal; from then on the chunk is immutable, and the disk write and
// any number of sends share it without a copy or a second hash.
type Chunk struct {
	pool  *ChunkPool
	class int
	// slab is nil if data is on the Go heap.
	slab           *slab
	data           []byte
	checksum       uint64
	sealed         bool
	referenceCount atomic.Int32
}

// Bytes returns the chunk's data, which is valid until the last Release.
func (c *Chunk) Bytes() []byte { return c.data }

// Seal shortens the chunk to lengthBytes, hashes it and returns the checksum.
func (c *Chunk) Seal(lengthBytes int) uint64 {
	c.data = c.data[:lengthBytes]
	c.checksum, c.sealed = xxh3.Hash(c.data), true
	return c.checksum
}

// Checksum returns the value that Seal computed.
func (c *Chunk) Checksum() uint64 { return c.checksum }

// Retain adds a reference. The caller must already hold one.
func (c *Chunk) Retain() { c.referenceCount.Add(1) }

// Release drops a reference. The last one returns the chunk to its pool.
func (c *Chunk) Release() {
	switch count := c.referenceCount.Add(-1); {
	case count < 0:
		panic("sidestore: Chunk.Release without a reference")
	case count == 0:
		pool, class := c.pool, c.class
		if c.slab != nil {
			pool.slabs.returnChunk(c)
		} else {
			pool.buffers[class].Put(c)
		}
		pool.budget.Release(minBufferBytes << class)
	}
}

package segmentlog

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/storage/disk"
)

type handle struct {
	vfs.File
	// referenceCount includes the cache's own reference.
	referenceCount int
	monitor        *disk.ReadMonitor
}

func (h *handle) ReadAt(buffer []byte, offset int64) (int, error) {
	defer h.monitor.End(h.monitor.Begin())
	return h.File.ReadAt(buffer, offset)
}

// handleKey names a segment's handle. One with readsDevice bypasses the page cache.
type handleKey struct {
	number      uint64
	readsDevice bool
}

// handleCache evicts at random.
type handleCache struct {
	fs       vfs.FS
	monitor  *disk.ReadMonitor
	maxCount int
	mutex    sync.Mutex
	handles  map[handleKey]*handle
	// helperCount counts the goroutines that read ahead. Each holds one handle.
	helperCount int
}

// reserveHelpers returns how many of count goroutines may start.
func (c *handleCache) reserveHelpers(count int) int {
	if count <= 0 {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count = min(count, maxReadHelperCount-c.helperCount)
	c.helperCount += count
	return count
}

func (c *handleCache) releaseHelpers(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.helperCount -= count
}

func openSegment(fileSystem vfs.FS, s *segment, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fileSystem.Open(s.path, options...)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return file, err
}

func (c *handleCache) acquire(s *segment, readsDevice bool) (*handle, error) {
	key := handleKey{s.number, readsDevice}
	c.mutex.Lock()
	if h := c.handles[key]; h != nil {
		h.referenceCount++
		c.mutex.Unlock()
		return h, nil
	}
	c.mutex.Unlock()
	defer c.monitor.End(c.monitor.Begin())
	file, err := openSegment(c.fs, s, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	if readsDevice {
		file = disk.BypassPageCache(file)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictLocked(key)
	for other := range c.handles {
		if len(c.handles) < c.maxCount {
			break
		}
		c.evictLocked(other)
	}
	c.handles[key] = &handle{File: file, referenceCount: 2, monitor: c.monitor}
	return c.handles[key], nil
}

func (c *handleCache) release(h *handle) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h.releaseLocked()
}

func (h *handle) releaseLocked() {
	if h.referenceCount--; h.referenceCount == 0 {
		_ = h.Close() // It was only read.
	}
}

func (c *handleCache) evict(number uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictLocked(handleKey{number, false})
	c.evictLocked(handleKey{number, true})
}

func (c *handleCache) evictLocked(key handleKey) {
	if h := c.handles[key]; h != nil {
		delete(c.handles, key)
		h.releaseLocked()
	}
}

func (c *handleCache) closeAll() {
	for key := range c.handles {
		c.evict(key.number)
	}
}

package sidestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// ReadAheadChunkCount is the most chunks that one ReadChunks call holds.
const ReadAheadChunkCount = 3

// errUnpinned is an error rather than a panic, because a read may race with the
// cancellation that drops its pin.
var errUnpinned = errors.New("the payload is not pinned")

// ReadChunks emits the chunks [firstIndex, endIndex), in order and with read-ahead,
// sealed and checked against the payload info. A missing, short or corrupt file is marked
// damaged, and the error is ErrDamaged. A chunk is valid during emit, unless emit
// retains it. No scheduler permit waits for emit. It is safe for concurrent use.
func (p *Payload) ReadChunks(ctx context.Context, pool *ChunkPool, firstIndex, endIndex int, class scheduler.Class,
	emit func(index int, chunk *Chunk) error,
) error {
	s := p.store
	if chunkCount := len(p.PayloadInfo().ChunkChecksums); firstIndex < 0 || firstIndex > endIndex || endIndex > chunkCount {
		return fmt.Errorf("read chunks [%d, %d): the payload has %d chunks", firstIndex, endIndex, chunkCount)
	}
	s.mu.Lock()
	if p.unpinned {
		defer s.mu.Unlock()
		if p.isRevocable {
			return ErrReleased
		}
		return errUnpinned
	}
	source := chunkSource{payload: s.pinLocked(p.state), pool: pool, class: class}
	if p.isRevocable {
		source.revocablePin = p
	}
	s.mu.Unlock()
	defer source.payload.Unpin()
	return source.readChunks(ctx, firstIndex, endIndex, emit)
}

// chunkSource is one sequential read of a pinned payload.
type chunkSource struct {
	payload *Payload
	// revocablePin, if set, makes the read revocable. It is dropped together with payload.
	revocablePin *Payload
	pool         *ChunkPool
	class        scheduler.Class
	// name is the name to read if the payload still has it.
	name string

	cancel context.CancelCauseFunc
	// fileMutex guards file and isClosing. It is not held during a read, because a
	// goroutine that waits for a mutex stops the virtual time of the simulation.
	fileMutex  sync.Mutex
	fileReads  sync.WaitGroup
	isClosing  bool
	file       *dataFile
	generation uint64
	// isCached says that the page cache probably holds the file.
	isCached bool
}

// pendingRead is a read that runs ahead of its consumer.
type pendingRead struct {
	chunk *Chunk
	done  chan error
}

func (c *chunkSource) readChunks(ctx context.Context, firstIndex, endIndex int, emit func(int, *Chunk) error) error {
	if err := c.openFile(); err != nil {
		return c.wrapError(err)
	}
	defer c.closeFile()
	ctx, c.cancel = context.WithCancelCause(ctx)
	if c.revocablePin != nil {
		defer c.payload.store.addRead(c)()
	}
	var reads sync.WaitGroup
	var window []pendingRead
	defer func() {
		c.cancel(nil)
		reads.Wait()
		for _, read := range window {
			read.chunk.Release()
		}
	}()
	for index := firstIndex; index < endIndex; index++ {
		for len(window) < min(ReadAheadChunkCount, endIndex-index) {
			nextIndex := index + len(window)
			// Waiting for the pool while holding a chunk could deadlock.
			chunk, err := c.pool.getChunk(ctx, GetChunkLength(int64(c.payload.PayloadInfo().SizeBytes), nextIndex), len(window) == 0)
			if err != nil {
				return cmp.Or(context.Cause(ctx), err)
			}
			if chunk == nil {
				break
			}
			read := pendingRead{chunk, make(chan error, 1)}
			window = append(window, read)
			reads.Go(func() { read.done <- c.fillChunk(ctx, nextIndex, chunk) })
		}
		if err := <-window[0].done; err != nil {
			return c.wrapError(err)
		}
		if err := emit(index, window[0].chunk); err != nil {
			return err
		}
		window[0].chunk.Release()
		window = window[1:]
	}
	return nil
}

// openFile excludes renames of the payload; the descriptor then survives them.
func (c *chunkSource) openFile() error {
	s, state := c.payload.store, c.payload.state
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waitForIOLocked(state)
	if err := s.getFailure(); err != nil {
		return err
	}
	if c.payload.unpinned {
		return ErrReleased
	}
	if names := state.listNames(); !slices.Contains(names, c.name) {
		c.name = names[0]
	}
	c.generation = state.generation
	// Verify must read what the device holds.
	c.isCached = c.class != scheduler.ClassScrub && time.Now().Before(state.cacheExpiryTime)
	return s.runIOLocked(&state.busy, func() error {
		defer s.GetReadMonitor().End(s.GetReadMonitor().Begin())
		if err := s.checkFileSize(c.name, state.payloadInfo); err != nil {
			return err
		}
		file, err := s.fs.Open(s.getPath(c.name))
		if err != nil {
			return err
		}
		if c.class == scheduler.ClassScrub {
			disk.EvictPages(file, 0, 0) // The file system may refuse or ignore O_DIRECT.
		}
		c.file = newDataFile(file, c.isCached)
		return nil
	})
}

func (c *chunkSource) closeFile() {
	c.fileMutex.Lock()
	c.isClosing = true
	c.fileMutex.Unlock()
	c.fileReads.Wait()
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	if c.file != nil {
		_ = c.file.Close() // Nothing was written.
		c.file = nil
	}
}

// useFile runs read unless the file is being closed.
func (c *chunkSource) useFile(read func() error) error {
	c.fileMutex.Lock()
	if c.isClosing {
		c.fileMutex.Unlock()
		return ErrReleased
	}
	c.fileReads.Add(1)
	c.fileMutex.Unlock()
	defer c.fileReads.Done()
	monitor := c.payload.store.GetReadMonitor()
	defer monitor.End(monitor.Begin())
	return read()
}

// readFile takes a scheduler permit only if the chunk must come from the device.
func (c *chunkSource) readFile(ctx context.Context, chunk *Chunk, offset int64) error {
	if c.isCached && c.useFile(func() error { return disk.ReadCached(c.file.File, chunk.Bytes(), offset) }) == nil {
		return nil
	}
	request := scheduler.Request{Class: c.class, GroupID: c.payload.state.key.groupID, CostBytes: disk.RoundUpToBlock(int64(len(chunk.Bytes())))}
	return c.payload.store.side.RunRead(ctx, request, &c.payload.state.overdueReadCount, func() error {
		return c.useFile(func() error { return c.file.readChunk(chunk, offset) })
	})
}

func (c *chunkSource) fillChunk(ctx context.Context, index int, chunk *Chunk) error {
	s, lengthBytes := c.payload.store, len(chunk.Bytes())
	if err := c.readFile(ctx, chunk, int64(index)*ChunkBytes); err != nil {
		return err
	}
	s.readBytes.Add(int64(lengthBytes))
	if checksum, expected := chunk.Seal(lengthBytes), c.payload.PayloadInfo().ChunkChecksums[index]; checksum != expected {
		return fmt.Errorf("%w: chunk %d has checksum %016x, expected %016x", ErrDamaged, index, checksum, expected)
	}
	return nil
}

func (c *chunkSource) wrapError(err error) error {
	err = fmt.Errorf("read side file %q: %w", c.name, err)
	return c.payload.store.recordReadError(c.payload.state, c.generation, err)
}

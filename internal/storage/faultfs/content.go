package faultfs

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
)

const (
	// BlockBytes is the unit in which a disk loses writes or fails reads.
	BlockBytes = 4096
	// maxTornExtents bounds the writes needed to tear a large appended range.
	maxTornExtents = 256
)

// content is the undo state of one file. Bytes at or above syncedBytes need no
// copy: if they are lost, they read as zeros or the file is shorter.
type content struct {
	sizeBytes   int64
	syncedBytes int64
	// untruncatedBytes is the greatest length before an unsynced truncation, or 0.
	untruncatedBytes int64
	// overwritten holds the durable bytes of each dirty block below syncedBytes, by offset.
	overwritten map[int64][]byte
	// lost holds the durable bytes of the ranges that a failed sync dropped.
	lost []patch
}

// patch replaces the range [start, end) with data, or with zeros if data is nil.
type patch struct {
	start, end int64
	data       []byte
}

// clip returns the part of p inside [start, end), or false if there is none.
func (p patch) clip(start, end int64) (patch, bool) {
	clipped := patch{start: max(p.start, start), end: min(p.end, end)}
	if clipped.start >= clipped.end {
		return patch{}, false
	}
	if p.data != nil {
		clipped.data = p.data[clipped.start-p.start : clipped.end-p.start]
	}
	return clipped, true
}

// saveBlocks copies the durable blocks that a write to [start, end) will overwrite.
func (c *content) saveBlocks(file io.ReaderAt, start, end int64) error {
	if start >= c.syncedBytes {
		return nil
	}
	if c.overwritten == nil {
		c.overwritten = map[int64][]byte{}
	}
	for offset := start - start%BlockBytes; offset < min(end, c.syncedBytes); offset += BlockBytes {
		if c.overwritten[offset] != nil {
			continue
		}
		block := make([]byte, min(BlockBytes, c.syncedBytes-offset))
		if _, err := file.ReadAt(block, offset); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		for _, lost := range c.lost {
			if p, overlaps := lost.clip(offset, offset+int64(len(block))); overlaps {
				clear(block[p.start-offset : p.end-offset])
				copy(block[p.start-offset:], p.data)
			}
		}
		c.overwritten[offset] = block
	}
	return nil
}

// recordWrite marks [start, end) dirty. Bytes that are written again are no longer lost.
func (c *content) recordWrite(start, end int64) {
	c.sizeBytes = max(c.sizeBytes, end)
	var remaining []patch
	for _, lost := range c.lost {
		if p, exists := lost.clip(0, start); exists {
			remaining = append(remaining, p)
		}
		if p, exists := lost.clip(end, c.sizeBytes); exists {
			remaining = append(remaining, p)
		}
	}
	c.lost = remaining
}

func (c *content) recordTruncation(sizeBytes int64) {
	c.untruncatedBytes = max(c.untruncatedBytes, c.sizeBytes)
	c.sizeBytes, c.syncedBytes = sizeBytes, min(c.syncedBytes, sizeBytes)
}

func (c *content) recordSync() {
	c.syncedBytes, c.untruncatedBytes, c.overwritten = c.sizeBytes, 0, nil
}

func (c *content) recordFailedSync() {
	c.lost = append(c.lost, c.listOverwritten()...)
	c.lost = append(c.lost, patch{start: c.syncedBytes, end: c.sizeBytes})
}

func (c *content) listOverwritten() []patch {
	var patches []patch
	for _, offset := range slices.Sorted(maps.Keys(c.overwritten)) {
		block := c.overwritten[offset]
		patches = append(patches, patch{offset, offset + int64(len(block)), block})
	}
	return patches
}

// outcome turns a file's current content into its content after a crash.
type outcome struct {
	// The file is cut at sizeBytes. A patch may extend it again.
	sizeBytes int64
	patches   []patch
}

// chooseOutcome decides which unsynced blocks and which length survive.
func (c *content) chooseOutcome(random *rand.Rand) outcome {
	result := outcome{sizeBytes: c.sizeBytes}
	switch random.IntN(4) {
	case 0:
		result.sizeBytes = c.syncedBytes
	case 1:
		result.sizeBytes = c.syncedBytes + random.Int64N(c.sizeBytes-c.syncedBytes+1)
	}
	dirty := c.listOverwritten()
	extentBytes := ((c.sizeBytes-c.syncedBytes)/(BlockBytes*maxTornExtents) + 1) * BlockBytes
	for start := c.syncedBytes; start < result.sizeBytes; {
		end := start - start%extentBytes + extentBytes
		dirty = append(dirty, patch{start: start, end: end})
		start = end
	}
	keepProbability := chooseKeepProbability(random)
	dropped := slices.DeleteFunc(dirty, func(patch) bool { return random.Float64() < keepProbability })
	for _, p := range append(dropped, c.lost...) {
		if clipped, exists := p.clip(0, result.sizeBytes); exists {
			result.patches = append(result.patches, clipped)
		}
	}
	if c.untruncatedBytes > result.sizeBytes && random.IntN(2) == 0 {
		result.patches = append(result.patches, patch{start: result.sizeBytes, end: c.untruncatedBytes})
	}
	return result
}

// chooseKeepProbability includes the extremes, which a fair coin per item would
// almost never produce for many items.
func chooseKeepProbability(random *rand.Rand) float64 {
	probabilities := [...]float64{0, 0.2, 0.5, 0.5, 0.8, 1}
	return probabilities[random.IntN(len(probabilities))]
}

func (o outcome) writePatches(file io.WriterAt) error {
	for _, p := range o.patches {
		// WriteAt may modify its argument.
		data := make([]byte, p.end-p.start)
		copy(data, p.data)
		if _, err := file.WriteAt(data, p.start); err != nil {
			return err
		}
	}
	return nil
}

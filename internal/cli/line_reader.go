package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
)

const (
	maxLineBytes = api.MaxBatchBytes - api.MaxMetadataBytes
	// maxBatchLines bounds a batch, and the lines that are read ahead of it.
	maxBatchLines = 16384
	// maxLineBatchBytes bounds a batch of several lines.
	maxLineBatchBytes = 1 << 20
)

// lineReader reads ahead, so that a batch takes the lines that have arrived and waits for no others.
type lineReader struct {
	watchdog  *watchdog
	arrived   chan []byte
	readAhead *semaphore.Weighted
	// err is set before arrived is closed.
	err     error
	pending [][]byte
}

func startLineReader(ctx context.Context, input io.Reader, watchdog *watchdog) *lineReader {
	r := &lineReader{watchdog: watchdog, arrived: make(chan []byte, maxBatchLines), readAhead: semaphore.NewWeighted(2 * maxLineBytes)}
	go func() {
		defer close(r.arrived)
		r.err = r.scan(ctx, input)
	}()
	return r
}

func (r *lineReader) scan(ctx context.Context, input io.Reader) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineBytes)
	scanner.Split(splitLine)
	lineCount := 0
	// After a read error, the scanner still yields the incomplete last line.
	for ; scanner.Scan() && scanner.Err() == nil && r.readAhead.Acquire(ctx, int64(len(scanner.Bytes()))) == nil; lineCount++ {
		select {
		case r.arrived <- bytes.Clone(scanner.Bytes()):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err := cmp.Or(scanner.Err(), ctx.Err()); err != nil {
		return fmt.Errorf("read line %d, of at most %d bytes: %w", lineCount+1, maxLineBytes, err)
	}
	return nil
}

// splitLine is bufio.ScanLines, except that it keeps a CR at the end of the input.
func splitLine(data []byte, isAtEOF bool) (int, []byte, error) {
	if isAtEOF && len(data) > 0 && bytes.IndexByte(data, '\n') < 0 {
		return len(data), data, nil
	}
	return bufio.ScanLines(data, isAtEOF)
}

// peek returns the next lines, which fit in one batch if each has overheadBytes more. A line
// that belongs in a side file comes alone. At the end of the input the error is io.EOF.
func (r *lineReader) peek(maxCount uint64, overheadBytes int) ([][]byte, error) {
	if len(r.pending) == 0 {
		resume := r.watchdog.suspend() // With no line in flight, only the input can be slow.
		line, ok := <-r.arrived
		resume()
		if !ok {
			return nil, cmp.Or(r.err, io.EOF)
		}
		r.pending = append(r.pending, line)
	}
	count, sizeBytes := 1, len(r.pending[0])+overheadBytes
	for ; uint64(count) < min(maxCount, maxBatchLines) && (count < len(r.pending) || len(r.arrived) > 0); count++ {
		if count == len(r.pending) {
			r.pending = append(r.pending, <-r.arrived)
		}
		sizeBytes += len(r.pending[count]) + overheadBytes
		if sizeBytes > maxLineBatchBytes || max(len(r.pending[0]), len(r.pending[count])) >= api.SideloadThresholdBytes {
			break
		}
	}
	return r.pending[:count], nil
}

// discard drops the next count lines, which peek has returned.
func (r *lineReader) discard(count int) {
	for _, line := range r.pending[:count] {
		r.readAhead.Release(int64(len(line)))
	}
	r.pending = r.pending[count:]
}

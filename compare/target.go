package main

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

const (
	// chunkWindow is the number of outstanding chunks of one import.
	chunkWindow  = 2
	chunkTimeout = time.Minute
)

// peerLog is a log without large records. Its methods return once the data is
// committed, and do not keep it.
type peerLog interface {
	appendSmall(group int, data []byte, timeout time.Duration) error
	appendChunk(group int, data []byte, timeout time.Duration) error
}

// chunkingTarget is the workload.Target for a peerLog.
type chunkingTarget struct {
	log          peerLog
	smallTimeout time.Duration
	chunks       sync.Pool
}

func (t *chunkingTarget) AppendSmall(record workload.Record, data []byte, done func(error)) {
	go func() { done(t.log.appendSmall(record.Group, data, t.smallTimeout)) }()
}

// Import counts a payload as replicated once a majority has all its chunks.
// sidelog has to show it on every replica.
func (t *chunkingTarget) Import(ctx context.Context, payload *workload.Import) error {
	payload.Begin()
	appends, appendContext := errgroup.WithContext(ctx)
	appends.SetLimit(chunkWindow)
	for offset := int64(0); offset < payload.SizeBytes && appendContext.Err() == nil; {
		chunk := t.chunks.Get().(*[]byte)
		sizeBytes, _ := payload.ReadAt(*chunk, offset) // It fails only at the end.
		offset += int64(sizeBytes)
		appends.Go(func() error {
			defer t.chunks.Put(chunk)
			return t.log.appendChunk(payload.Group, (*chunk)[:sizeBytes], chunkTimeout)
		})
	}
	if err := appends.Wait(); err != nil {
		return err
	}
	if ctx.Err() == nil {
		payload.MarkReplicated(nodeCount, time.Now())
	}
	return ctx.Err()
}

// loadResult is what one client of a peer measured.
type loadResult struct {
	Timeline      workload.Timeline
	ElectionCount int64
}

// runLoad runs the workload from start. The caller keeps electionCount up to date.
func runLoad(ctx context.Context, config nodeConfig, log peerLog, start time.Time, electionCount *atomic.Int64) loadResult {
	target := &chunkingTarget{log: log, smallTimeout: config.Workload.SmallTimeout}
	target.chunks.New = func() any { return new(make([]byte, config.ChunkBytes)) }
	var result loadResult
	var load sync.WaitGroup
	load.Go(func() { result.Timeline = workload.NewGenerator(config.Workload, start).Run(ctx, target) })
	readCount := func(second int) int64 {
		workload.SleepUntil(ctx, start.Add(time.Duration(second)*time.Second))
		return electionCount.Load()
	}
	window := config.Workload.GetWindow()
	countBefore := readCount(window.From)
	result.ElectionCount = readCount(window.To) - countBefore
	load.Wait()
	return result
}

func summarizeLoad(config workload.Config, parts ...loadResult) result {
	var r result
	var timeline workload.Timeline
	for _, part := range parts {
		timeline.Add(part.Timeline)
		r.ElectionCount += part.ElectionCount
	}
	r.Summary = timeline.Summarize(config.GetWindow())
	return r
}

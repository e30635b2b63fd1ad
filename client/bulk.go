package client

// Bulk appends (api.IsBulk) wait at the leader while the disks or links are busy.
// They therefore share nothing with small appends that is FIFO or that can fill
// up: they have a stream, a part of the budget and, if their order is open, a pipeline.

import (
	"context"

	"github.com/milvale/sidelog/api"
)

// firstBulkRequestID separates the request IDs of a node's two streams, so that
// the response to an abandoned attempt cannot match an attempt on the other one.
const firstBulkRequestID = 1 << 62

func (b *batch) isBulk() bool {
	return b.records != nil && api.IsBulk(len(*b.records), len(b.calls))
}

// chooseStream returns the stream of p.target for p.unsent, when nothing is in flight.
func (p *pipeline) chooseStream() *appendStream {
	if p.unsent.isBulk() {
		return &p.target.bulkAppends
	}
	return &p.target.appends
}

// fitsStream reports whether p.unsent may be sent on p.stream. Only one stream
// keeps requests in order, so the pipeline changes streams with nothing in flight.
// A small batch may follow a bulk one, which it has to wait for anyway.
func (p *pipeline) fitsStream() bool {
	if p.stream == &p.target.appends {
		return !p.unsent.isBulk()
	}
	for b := p.unsent; b != nil; b = b.previous {
		if b.isBulk() {
			return true
		}
	}
	return false
}

// selectPipeline returns the pipeline for an admitted call.
//
// A call that starts while a blocking one is pending comes from another goroutine,
// so it need not wait for it. A blocking bulk call on a group with such calls
// therefore waits for the earlier ones, and then takes a pipeline of its own.
func (g *Group) selectPipeline(ctx context.Context, sizeBytes int, settings *appendSettings) *pipeline {
	if !g.isConcurrent.Load() {
		// A sequential writer stays in one pipeline, whose next append fences an abandoned one.
		if settings.isBlocking && g.usage.usedBytes.Load() == int64(g.getCost(sizeBytes, settings)) {
			return &g.appends
		}
		g.isConcurrent.Store(true)
	}
	if !settings.isBlocking || !api.IsBulk(sizeBytes, 1) {
		return &g.appends
	}
	select {
	case <-g.appends.addBarrier():
		return g.getBulkPipeline()
	case <-ctx.Done():
	case <-g.client.lifetime.Done():
	}
	return &g.appends // It fails the call in order.
}

func (g *Group) getBulkPipeline() *pipeline {
	if g.bulkPipeline.Load() == nil {
		p := new(pipeline)
		p.initialize(g)
		g.bulkPipeline.CompareAndSwap(nil, p)
	}
	return g.bulkPipeline.Load()
}

// barrier waits for the batches up to position.
type barrier struct {
	position uint64
	passed   chan struct{}
}

// addBarrier returns a channel that is closed once every batch that is queued now has its result.
func (p *pipeline) addBarrier() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	passed := make(chan struct{})
	p.barriers = append(p.barriers, barrier{p.lastPosition, passed})
	p.releaseBarriers()
	return passed
}

func (p *pipeline) releaseBarriers() {
	for len(p.barriers) > 0 && (p.head == nil || p.head.position > p.barriers[0].position) {
		close(p.barriers[0].passed)
		p.barriers = p.barriers[1:]
	}
}

// acquireBudget charges a call to the client's budget, and a bulk call first to
// the part of it that bulk calls may fill. It returns false if ctx or the client ends first.
func (g *Group) acquireBudget(admitted *call, sizeBytes int) bool {
	ctx, closed, costBytes := admitted.ctx, g.client.lifetime.Done(), admitted.costBytes
	if !api.IsBulk(sizeBytes, 1) {
		return g.client.budget.acquire(ctx, closed, &g.usage, costBytes)
	}
	bulkBudget, done := g.client.bulkBudget, admitted.done
	if !bulkBudget.acquire(ctx, closed, &g.bulkUsage, costBytes) {
		return false
	}
	release := func() {
		bulkBudget.release(costBytes)
		g.bulkUsage.release(costBytes)
	}
	if !g.client.budget.acquire(ctx, closed, &g.usage, costBytes) {
		release()
		return false
	}
	admitted.done = func(result AppendResult, err error) {
		release()
		done(result, err)
	}
	return true
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

// consumerConcurrency is the number of downloads that one consumer runs at a time.
const consumerConcurrency = 8

const slowConsumerBytesPerSecond = 8 * workload.Mebibyte

// Reads holds the reads of the window. One that the end of the load interrupts
// counts with the time that it had taken until then.
type Reads struct {
	LeaderReads workload.Latencies `json:"leader_reads,omitzero"`
	Downloads   workload.Latencies `json:"downloads,omitzero"`
	// ConsumerLag is the time from an import's acknowledgement to the end of a consumer's download.
	ConsumerLag         workload.Latencies `json:"consumer_lag,omitzero"`
	ConsumedBytes       int64              `json:"consumed_bytes,omitempty"`
	SlowlyConsumedBytes int64              `json:"slowly_consumed_bytes,omitempty"`
}

func (r *Reads) add(other Reads) {
	r.LeaderReads.Add(other.LeaderReads)
	r.Downloads.Add(other.Downloads)
	r.ConsumerLag.Add(other.ConsumerLag)
	r.ConsumedBytes += other.ConsumedBytes
	r.SlowlyConsumedBytes += other.SlowlyConsumedBytes
}

// ReadSummary holds the figures of Reads.
type ReadSummary struct {
	LeaderReadsPerSecond float64               `json:"leader_read_per_s"`
	LeaderReadP50        workload.Milliseconds `json:"leader_read_p50_ms"`
	LeaderReadP99        workload.Milliseconds `json:"leader_read_p99_ms"`
	DownloadCount        int64                 `json:"download_count"`
	DownloadP50          workload.Milliseconds `json:"download_p50_ms"`
	DownloadMax          workload.Milliseconds `json:"download_max_ms"`
	// ConsumerMiBPerSecond is the mean of all consumers.
	ConsumerMiBPerSecond float64               `json:"consumer_mib_per_s"`
	ConsumerLagP50       workload.Milliseconds `json:"consumer_lag_p50_ms"`
	ConsumerLagMax       workload.Milliseconds `json:"consumer_lag_max_ms"`
	// SlowConsumerMiBPerSecond is the sum of all slow consumers.
	SlowConsumerMiBPerSecond float64 `json:"slow_consumer_mib_per_s"`
}

func (r *Reads) summarize(window workload.Span, consumerCount int) ReadSummary {
	return ReadSummary{
		LeaderReadsPerSecond: float64(r.LeaderReads.AttemptCount-r.LeaderReads.CountFailures()) / window.GetSeconds(),
		LeaderReadP50:        r.LeaderReads.GetQuantile(0.5), LeaderReadP99: r.LeaderReads.GetQuantile(0.99),
		DownloadCount: r.Downloads.AttemptCount, DownloadP50: r.Downloads.GetQuantile(0.5), DownloadMax: r.Downloads.GetQuantile(1),
		ConsumerMiBPerSecond: float64(r.ConsumedBytes) / workload.Mebibyte / window.GetSeconds() / float64(max(consumerCount, 1)),
		ConsumerLagP50:       r.ConsumerLag.GetQuantile(0.5), ConsumerLagMax: r.ConsumerLag.GetQuantile(1),
		SlowConsumerMiBPerSecond: float64(r.SlowlyConsumedBytes) / workload.Mebibyte / window.GetSeconds(),
	}
}

// readRecorder collects Reads from many goroutines.
type readRecorder struct {
	windowStart time.Time

	mutex sync.Mutex
	reads Reads
}

// record adds a read that ends now to latencies, a field of r.reads, once the window has begun.
func (r *readRecorder) record(latencies *workload.Latencies, startTime time.Time, err error, consumedBytes int64) {
	now := time.Now()
	if now.Before(r.windowStart) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latencies.AttemptCount++
	if err == nil {
		latencies.RecordSuccess(now.Sub(startTime))
		r.reads.ConsumedBytes += consumedBytes
	}
}

// readFromLeader reads the last known record, and checks that the answer is not stale.
func (d *driver) readFromLeader(ctx context.Context, g *group, due time.Time) {
	hold, minLength := g.holdLastRecord()
	defer g.removeHold(hold)
	ctx, cancel := context.WithTimeout(ctx, d.config.SmallTimeout)
	defer cancel()
	page, err := g.Read(ctx, *hold, client.ReadOptions{MaxRecords: 1})
	d.reads.record(&d.reads.reads.LeaderReads, due, err, 0)
	switch {
	case err != nil:
	case page.NextOffset < minLength || len(page.Records) == 0 && *hold < minLength:
		err = fmt.Errorf("%w: a leader read from offset %d has %d records and next offset %d, expected a next offset of at least %d",
			errWrongResult, *hold, len(page.Records), page.NextOffset, minLength)
	default:
		err = d.checkPage(ctx, g, *hold, page.Records, readInlineOnly)
	}
	d.checks.recordReadError(g, err)
}

// consumeImport downloads an import that was just acknowledged, once one of a consumer's slots is free.
func (d *driver) consumeImport(ctx context.Context, slots chan struct{}, g *group, offsets offsetRange, sizeBytes int64) {
	startTime := time.Now()
	var err error
	select {
	case slots <- struct{}{}:
		err = d.downloadImport(ctx, g, offsets)
		<-slots
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		sizeBytes = 0
	}
	d.reads.record(&d.reads.reads.ConsumerLag, startTime, err, sizeBytes)
}

// consumeSlowly downloads an import that was just acknowledged, unless every slow consumer is busy.
func (d *driver) consumeSlowly(ctx context.Context, g *group, offsets offsetRange, sizeBytes int64) {
	select {
	case d.slowConsumerSlots <- struct{}{}:
		defer func() { <-d.slowConsumerSlots }()
	default:
		return
	}
	err := d.checkRange(ctx, g, offsets.from, offsets.to, readSlowly)
	if ctx.Err() == nil {
		d.checks.recordReadError(g, err)
	}
	if err == nil && time.Now().After(d.reads.windowStart) {
		d.reads.mutex.Lock()
		defer d.reads.mutex.Unlock()
		d.reads.reads.SlowlyConsumedBytes += sizeBytes
	}
}

// slowWriter discards slowConsumerBytesPerSecond.
type slowWriter struct {
	ctx context.Context
	due time.Time
}

func (w *slowWriter) Write(data []byte) (int, error) {
	w.due = w.due.Add(time.Duration(len(data)) * time.Second / slowConsumerBytesPerSecond)
	workload.SleepUntil(w.ctx, w.due)
	return len(data), w.ctx.Err()
}

// downloadImport reads and checks an import. The end of ctx is no error.
func (d *driver) downloadImport(ctx context.Context, g *group, offsets offsetRange) error {
	startTime := time.Now()
	readContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := d.checkRange(readContext, g, offsets.from, offsets.to, readAll)
	if ctx.Err() != nil {
		err = nil
	}
	d.checks.recordReadError(g, err)
	d.reads.record(&d.reads.reads.Downloads, startTime, err, 0)
	return err
}

// tailSubscriptionCount spreads the tailed groups over goroutines.
const tailSubscriptionCount = 4

type tailedGroup struct {
	*group
	nextOffset uint64
	// hold keeps truncation behind the reader.
	hold *uint64
}

// startTails follows this client's part of the hottest groups until ctx ends.
func (d *driver) startTails(ctx context.Context) {
	shards := map[int]map[uint64]*tailedGroup{}
	for index, g := range d.groups {
		if g.number >= d.config.TailGroupCount {
			break
		}
		shard := index % tailSubscriptionCount
		if shards[shard] == nil {
			shards[shard] = map[uint64]*tailedGroup{}
		}
		shards[shard][g.ID()] = &tailedGroup{group: g, hold: g.addHold()}
	}
	for _, groups := range shards {
		d.tasks.Go(func() { d.tailGroups(ctx, groups) })
	}
}

// tailGroups checks every inline record. Imports are sampled by followImport.
func (d *driver) tailGroups(ctx context.Context, groups map[uint64]*tailedGroup) {
	subscription := d.client.Subscribe()
	defer subscription.Close()
	for _, g := range groups {
		subscription.Add(g.Group, 0)
	}
	for {
		event, err := subscription.Receive(ctx)
		if err != nil {
			if ctx.Err() == nil {
				d.checks.recordError(nil, errors.Join(errors.New("tail stopped"), err))
			}
			return
		}
		d.checkEvent(ctx, groups[event.Group.ID()], event)
	}
}

func (d *driver) checkEvent(ctx context.Context, g *tailedGroup, event client.Event) {
	if event.Err != nil {
		// The client retries whatever is temporary, so this group's tail has ended.
		d.checks.recordError(g.group, event.Err)
		g.removeHold(g.hold)
		return
	}
	d.checks.recordReadError(g.group, d.checkPage(ctx, g.group, g.nextOffset, event.Page.Records, readInlineOnly))
	g.nextOffset += uint64(len(event.Page.Records))
	g.moveHold(g.hold, g.nextOffset)
}

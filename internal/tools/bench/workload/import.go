package workload

import (
	"context"
	"sync"
	"time"
)

// failureBackoff keeps a target that refuses imports from being retried in a busy loop.
const failureBackoff = 100 * time.Millisecond

// importer starts imports at the configured rate and concurrency.
type importer struct {
	*Generator
	target   Target
	recorder *recorder
}

func newImporter(g *Generator, target Target) *importer {
	return &importer{Generator: g, target: target, recorder: g.newRecorder()}
}

func (i *importer) run(ctx context.Context) {
	groups, random := newImportDistribution(i.config), i.newRandom(0)
	inFlight := make(chan struct{}, groups.splitCount(i.config.ImportsInFlight))
	if cap(inFlight) == 0 {
		return
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { i.sampleInFlight(ctx) })

	due := i.start.Add(toDuration(i.config.GetSmallOnlySpan().To))
	for id := uint64(1); SleepUntil(ctx, due); id++ {
		select {
		case inFlight <- struct{}{}:
		case <-ctx.Done():
			return
		}
		sizeBytes := i.config.MinImportBytes + random.Int64N(i.config.MaxImportBytes-i.config.MinImportBytes+1)
		if i.config.IsMixed {
			sizeBytes = drawLogUniform(random, i.config.MinImportBytes, i.config.MaxImportBytes+1)
		}
		payload := &Import{Record: Record{i.config.Seed, groups.drawGroup(random), id, sizeBytes}, importer: i, sentBySecond: map[int]int64{}}
		tasks.Go(func() {
			i.send(ctx, payload)
			<-inFlight
		})
		if i.config.ImportRateMiB > 0 {
			due = due.Add(time.Duration(float64(sizeBytes) / Mebibyte / (i.config.ImportRateMiB * groups.share) * 1e9))
		}
	}
}

func (i *importer) sampleInFlight(ctx context.Context) {
	for elapsed := time.Second / 2; SleepUntil(ctx, i.start.Add(elapsed)); elapsed += time.Second {
		count := int64(0)
		for group := range i.groups {
			count += int64(i.groups[group].importCount.Load())
		}
		i.recorder.update(elapsed, func(second *Second) { second.ImportsInFlight = count })
	}
}

func (i *importer) send(ctx context.Context, payload *Import) {
	err := i.target.Import(ctx, payload)
	now := time.Since(i.start)
	if payload.begun {
		i.groups[payload.Group].importCount.Add(-1)
	}
	switch {
	case err == nil:
		i.recorder.update(now, func(second *Second) {
			second.AcknowledgedBytes += payload.SizeBytes
			second.Imports.AttemptCount++
			second.Imports.RecordSuccess(now - payload.beginTime)
		})
	case ctx.Err() == nil:
		i.recordError(err)
		i.recorder.update(now, func(second *Second) { second.Imports.AttemptCount++ })
		payload.retractSentBytes()
		SleepUntil(ctx, time.Now().Add(failureBackoff))
	case payload.begun:
		i.recorder.update(toDuration(i.config.GetWindow().To-1), func(second *Second) {
			second.UnfinishedImportAge = max(second.UnfinishedImportAge, now-payload.beginTime)
		})
	}
}

// Import is one payload on its way to the target. Its bytes are generated as
// they are read.
type Import struct {
	Record
	importer  *importer
	begun     bool
	beginTime time.Duration

	mutex        sync.Mutex
	sentBytes    int64
	sentBySecond map[int]int64
}

// Begin marks the import as in flight. Target.Import calls it once, after any
// wait of its own, such as for disk space.
func (p *Import) Begin() {
	p.begun, p.beginTime = true, time.Since(p.importer.start)
	p.importer.groups[p.Group].importCount.Add(1)
}

// ReadAt implements io.ReaderAt. A byte counts as sent when it is first read.
func (p *Import) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := p.Record.ReadAt(buffer, offset)
	if count > 0 {
		p.MarkSent(offset + int64(count))
	}
	return count, err
}

// Split returns the payload as records of recordBytes, of which the last also
// takes the remainder. Each has an ID of its own. All bytes count as sent.
func (p *Import) Split(recordBytes int64) []Record {
	p.MarkSent(p.SizeBytes)
	records := make([]Record, max(p.SizeBytes/recordBytes, 1))
	for index := range records {
		records[index] = Record{p.Seed, p.Group, p.ID + uint64(index)<<32, recordBytes}
	}
	records[len(records)-1].SizeBytes = p.SizeBytes - int64(len(records)-1)*recordBytes
	return records
}

// MarkSent counts the bytes below endOffset as sent, each once.
func (p *Import) MarkSent(endOffset int64) {
	now := time.Since(p.importer.start)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if newBytes := endOffset - p.sentBytes; newBytes > 0 {
		p.sentBytes += newBytes
		p.sentBySecond[int(now/time.Second)] += newBytes
		p.importer.recorder.update(now, func(second *Second) { second.SentBytes += newBytes })
	}
}

func (p *Import) retractSentBytes() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, sentBytes := range p.sentBySecond {
		p.importer.recorder.update(toDuration(index), func(second *Second) { second.SentBytes -= sentBytes })
	}
}

// MarkReplicated counts the acknowledged import as goodput: all its healthy
// replicas, replicaCount of them, held it at replicationTime.
func (p *Import) MarkReplicated(replicaCount int, replicationTime time.Time) {
	p.importer.recorder.update(replicationTime.Sub(p.importer.start), func(second *Second) {
		second.ReplicatedBytes += p.SizeBytes
		second.ReplicaBytes += p.SizeBytes * int64(replicaCount)
	})
}

// RecordReplicaLag records the wait for the replicas of an import that was acknowledged at startTime.
func (p *Import) RecordReplicaLag(startTime, endTime time.Time) {
	p.importer.recorder.update(startTime.Sub(p.importer.start), func(second *Second) {
		second.ReplicaLags.AttemptCount++
		second.ReplicaLags.RecordSuccess(endTime.Sub(startTime))
	})
}

package workload

// The mixed load has three size classes, each log-uniform, and sends all of them
// to the groups of the small writes. Small writes and medium records are open
// loop; imports are the large class.

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	minMixedBytes  = 64
	minMediumBytes = 4 << 10
	minLargeBytes  = Mebibyte
	// maxMediumInFlight bounds the memory while the target is stalled. Records beyond it fail.
	maxMediumInFlight = 8192
	// firstMediumID is above the IDs of all imports and small writes.
	firstMediumID = 1 << 62
)

// MixedTarget is a Target that also takes the records of Config.MediumRate.
type MixedTarget interface {
	Target
	// AppendMedium appends data, the bytes of record, and returns soon after Config.SmallTimeout at the latest.
	AppendMedium(record Record, data []byte) error
}

// drawLogUniform returns a size in [fromBytes, toBytes).
func drawLogUniform(random *rand.Rand, fromBytes, toBytes int64) int64 {
	return min(int64(float64(fromBytes)*math.Pow(float64(toBytes)/float64(fromBytes), random.Float64())), toBytes-1)
}

// runMediumWriter sends medium records from the start of the imports until ctx ends, and waits for their results.
func (g *Generator) runMediumWriter(ctx context.Context, target MixedTarget, recorder *recorder) {
	var appends sync.WaitGroup
	defer appends.Wait()
	random, inFlight, nextID := g.newRandom(maxWriterCount+2), make(chan struct{}, maxMediumInFlight), uint64(firstMediumID)
	g.runArrivals(ctx, random, toDuration(g.config.GetSmallOnlySpan().To), g.config.MediumRate, func(group int, due time.Time) {
		record := Record{g.config.Seed, group, nextID, drawLogUniform(random, minMediumBytes, minLargeBytes)}
		nextID++
		recorder.update(due.Sub(g.start), func(second *Second) { second.Medium.AttemptCount++ })
		if len(inFlight) < cap(inFlight) {
			inFlight <- struct{}{}
			appends.Go(func() {
				g.sendMedium(target, recorder, record, due)
				<-inFlight
			})
		}
	})
}

func (g *Generator) sendMedium(target MixedTarget, recorder *recorder, record Record, due time.Time) {
	data := make([]byte, record.SizeBytes)
	record.Fill(data, 0)
	if err := target.AppendMedium(record, data); err != nil {
		g.recordError(err)
	} else if latency := time.Since(due); latency <= g.config.SmallTimeout {
		recorder.update(due.Sub(g.start), func(second *Second) { second.Medium.RecordSuccess(latency) })
		recorder.update(time.Since(g.start), func(second *Second) { second.MediumBytes += record.SizeBytes })
	}
}

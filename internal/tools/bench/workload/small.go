package workload

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// One goroutine generates at most this load, so that it is mostly idle.
	maxWriterRate     = 125000
	maxWriterInFlight = 2048
	maxWriterCount    = 16
	// openLoopInFlight bounds a writer's memory while the target is stalled.
	// Writes beyond it fail.
	openLoopInFlight = 1 << 18
	slabBytes        = 128 * SmallRecordBytes
)

// smallWriter generates a part of the small writes on one goroutine.
type smallWriter struct {
	*Generator
	target       Target
	recorder     *recorder
	random       *rand.Rand
	distribution distribution
	// rateShare is the writer's fraction of the rate of all clients.
	rateShare float64
	// inFlight holds one element for each outstanding write.
	inFlight chan struct{}
	lastID   uint64
	slab     []byte
}

func newSmallWriters(g *Generator, target Target) []*smallWriter {
	groups := newSmallDistribution(g.config)
	inFlight := groups.splitCount(g.config.SmallInFlight)
	load := max(g.config.SmallRate, g.config.BurstRate) * groups.share / maxWriterRate
	if inFlight > 0 {
		load = float64(inFlight) / maxWriterInFlight
	}
	writers := make([]*smallWriter, min(int(math.Ceil(load)), maxWriterCount))
	for index := range writers {
		limit := openLoopInFlight
		if inFlight > 0 {
			limit = (inFlight + index) / len(writers)
		}
		writers[index] = &smallWriter{
			Generator: g, target: target, recorder: g.newRecorder(), random: g.newRandom(index + 1), distribution: groups,
			rateShare: groups.share / float64(len(writers)), inFlight: make(chan struct{}, limit), lastID: uint64(index+1) << 56,
		}
	}
	return writers
}

func (w *smallWriter) run(ctx context.Context) {
	if !SleepUntil(ctx, w.start) {
		return
	}
	if w.config.SmallInFlight > 0 {
		w.runOpenLoop(ctx, w.config.Idle)
		SleepUntil(ctx, w.start.Add(w.config.Idle))
		w.runClosedLoop(ctx)
	} else {
		w.runOpenLoop(ctx, toDuration(w.config.GetWindow().To))
	}
	for deadline := time.Now().Add(w.config.SmallTimeout); len(w.inFlight) > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

func (w *smallWriter) runClosedLoop(ctx context.Context) {
	for ctx.Err() == nil {
		if w.acquireSlot(ctx) {
			w.send(w.countAttempt(time.Since(w.start)))
		}
	}
}

// acquireSlot tries without ctx first, because a select locks the channel of ctx, which all writers share.
func (w *smallWriter) acquireSlot(ctx context.Context) bool {
	select {
	case w.inFlight <- struct{}{}:
		return true
	default:
	}
	select {
	case w.inFlight <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// runOpenLoop goes through the whole schedule even if the target makes it
// late, so a stall cannot remove the writes that would have suffered from it.
func (w *smallWriter) runOpenLoop(ctx context.Context, end time.Duration) {
	for due := w.drawArrival(0); due < end && !errors.Is(ctx.Err(), context.Canceled); {
		now := time.Since(w.start)
		if now < due {
			sleepPrecisely(min(due-now, 10*time.Millisecond))
			continue
		}
		write := w.countAttempt(due)
		if now-due < w.config.SmallTimeout && len(w.inFlight) < cap(w.inFlight) {
			w.inFlight <- struct{}{}
			w.send(write)
		}
		due = w.drawArrival(due)
	}
}

// sleepPrecisely avoids Go's timers, which wake an idle process up to 1 ms
// late; that delay would be measured as latency.
func sleepPrecisely(duration time.Duration) {
	timeout := unix.NsecToTimeval(duration.Nanoseconds())
	_, _ = unix.Select(0, nil, nil, nil, &timeout) // The caller handles an early return.
}

// drawArrival returns the arrival that follows previous.
func (w *smallWriter) drawArrival(previous time.Duration) time.Duration {
	for end := toDuration(w.config.GetWindow().To); previous < end; {
		rate, rateEnd := w.getRate(previous)
		if gap := w.random.ExpFloat64() / (rate * w.rateShare) * 1e9; gap < float64(rateEnd-previous) {
			return previous + time.Duration(gap+0.5)
		}
		previous = rateEnd // A Poisson process has no memory, so it can restart here.
	}
	return previous
}

// getRate returns the rate at elapsed, and the time until which it applies.
func (w *smallWriter) getRate(elapsed time.Duration) (float64, time.Duration) {
	config := &w.config
	if elapsed < config.Idle {
		return IdleRate, config.Idle
	}
	if config.BurstRate == 0 {
		return config.SmallRate, math.MaxInt64
	}
	windowStart := toDuration(config.GetWindow().From)
	periodEnd := windowStart + (max(elapsed-windowStart, 0)/config.BurstPeriod+1)*config.BurstPeriod
	if burstStart := periodEnd - config.BurstDuration; elapsed < burstStart {
		return config.SmallRate, burstStart
	}
	return config.BurstRate, periodEnd
}

// smallWrite is one attempt, classified at its intended send time.
type smallWrite struct {
	due                 time.Duration
	group               int
	importing, affected bool
}

func (s smallWrite) visitLatencies(second *Second, visit func(*Latencies)) {
	if s.affected {
		visit(&second.Affected)
	} else {
		visit(&second.Unaffected)
	}
	if s.importing {
		visit(&second.Importing)
	}
}

func (w *smallWriter) countAttempt(due time.Duration) smallWrite {
	group := w.distribution.drawGroup(w.random)
	write := smallWrite{due, group, w.groups[group].importCount.Load() > 0, w.groups[group].affected.Load()}
	w.recorder.update(due, func(second *Second) {
		write.visitLatencies(second, func(latencies *Latencies) { latencies.AttemptCount++ })
	})
	return write
}

// drawSize uses that a log-normal distribution's mean is its median times exp(sigma² / 2).
func (w *smallWriter) drawSize() int64 {
	if w.config.IsMixed {
		return drawLogUniform(w.random, minMixedBytes, minMediumBytes)
	}
	median, mean := w.config.SmallBytes, w.config.MeanSmallBytes
	if mean <= median {
		return median
	}
	sigma := math.Sqrt(2 * math.Log(float64(mean)/float64(median)))
	return int64(min(max(float64(median)*math.Exp(sigma*w.random.NormFloat64()), idBytes), maxSmallBytes))
}

func (w *smallWriter) send(write smallWrite) {
	sizeBytes := w.drawSize()
	if int64(len(w.slab)) < sizeBytes {
		w.slab = make([]byte, max(slabBytes, sizeBytes))
	}
	data := w.slab[:sizeBytes:sizeBytes]
	w.slab = w.slab[sizeBytes:]
	w.lastID++
	record := Record{Seed: w.config.Seed, Group: write.group, ID: w.lastID, SizeBytes: sizeBytes}
	record.Fill(data, 0)
	w.target.AppendSmall(record, data, func(err error) { w.complete(write, sizeBytes, err) })
}

func (w *smallWriter) complete(write smallWrite, sizeBytes int64, err error) {
	now := time.Since(w.start)
	if latency := now - write.due; err != nil {
		w.recordError(err)
	} else if latency <= w.config.SmallTimeout {
		w.recorder.update(write.due, func(second *Second) {
			write.visitLatencies(second, func(latencies *Latencies) { latencies.RecordSuccess(latency) })
		})
		w.recorder.update(now, func(second *Second) {
			second.SmallCount++
			second.SmallBytes += sizeBytes
		})
	}
	<-w.inFlight
}

package degradation

// A throttled process finds no delay at the peers that run when it does, and much at the others. If all nodes are throttled
// alike, the one whose period is out of phase would look like an outlier. So an observer's own pauses join its reference.

import (
	"context"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/wakeup"
)

// pauseProbePeriod is the timer whose lateness measures a pause.
const pauseProbePeriod = 10 * time.Millisecond

// ownPauses holds the longest pause of this process in each of the last measured Intervals, newest first.
type ownPauses struct {
	durations  [5]time.Duration
	sampleTime time.Time
}

// getReferenceMicros returns the reference that excuses two median pauses: the peer's, and this process's before it reads the reply.
func (p ownPauses) getReferenceMicros(now time.Time) uint32 {
	if now.Sub(p.sampleTime) > sampleCount*Interval {
		return 0
	}
	slices.Sort(p.durations[:])
	return uint32(2 * min(p.durations[len(p.durations)/2], seriesWindow).Microseconds() / referenceFactor)
}

// MeasurePauses runs until ctx ends. It measures one Interval after each delayed ping, so a healthy cluster has no further timer.
func (d *Detector) MeasurePauses(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.pauseDue:
		}
		var pause time.Duration
		for startTime, wakeTime := time.Now(), time.Now(); wakeTime.Sub(startTime) < Interval && wakeup.Sleep(ctx, pauseProbePeriod); wakeTime = time.Now() {
			pause = max(pause, time.Since(wakeTime)-pauseProbePeriod)
		}
		d.recordPause(time.Now(), pause)
	}
}

func (d *Detector) recordPause(now time.Time, pause time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	copy(d.pauses.durations[1:], d.pauses.durations[:])
	d.pauses.durations[0], d.pauses.sampleTime = pause, now
}

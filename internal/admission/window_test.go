package admission

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const mebibyte = 1 << 20

// modelLink is a FIFO queue with a bandwidth and a round trip, under virtual time.
type modelLink struct {
	bytesPerSecond int64
	roundTrip      time.Duration
	mutex          sync.Mutex
	idleTime       time.Time
}

// send returns the time that the bytes waited behind others.
func (l *modelLink) send(sizeBytes int) time.Duration {
	l.mutex.Lock()
	now := time.Now()
	queueDelay := max(l.idleTime.Sub(now), 0)
	l.idleTime = now.Add(queueDelay + time.Duration(int64(sizeBytes)*int64(time.Second)/l.bytesPerSecond))
	endTime := l.idleTime.Add(l.roundTrip)
	l.mutex.Unlock()
	time.Sleep(time.Until(endTime))
	return queueDelay
}

type writer struct {
	groupID   uint64
	sizeBytes int
}

// runFlood returns each group's bytes per second, and the p99 of a small write's queue delay, in the second half of a minute.
func runFlood(t *testing.T, link *modelLink, writers []writer) (rates map[uint64]float64, delayP99 time.Duration) {
	const halfDuration = 30 * time.Second
	rates = map[uint64]float64{}
	synctest.Test(t, func(t *testing.T) {
		window := NewWindow(16 * mebibyte)
		link.idleTime = time.Now()
		measureTime := time.Now().Add(halfDuration)
		ctx, cancel := context.WithTimeout(t.Context(), 2*halfDuration)
		defer cancel()
		var goroutines sync.WaitGroup
		var mutex sync.Mutex
		for _, w := range writers {
			goroutines.Go(func() {
				for ctx.Err() == nil {
					permit, err := window.Acquire(ctx, w.groupID, w.sizeBytes)
					if err != nil {
						return
					}
					link.send(w.sizeBytes)
					permit.Release(true)
					mutex.Lock()
					if time.Now().After(measureTime) {
						rates[w.groupID] += float64(w.sizeBytes) / halfDuration.Seconds()
					}
					mutex.Unlock()
				}
			})
		}
		time.Sleep(halfDuration)
		var delays []time.Duration
		for ; ctx.Err() == nil; time.Sleep(7 * time.Millisecond) {
			delays = append(delays, link.send(256))
		}
		goroutines.Wait()
		slices.Sort(delays)
		delayP99 = delays[len(delays)*99/100]
		require.Empty(t, window.groups)
		require.Zero(t, window.inFlightBytes)
	})
	return rates, delayP99
}

func TestWindowFillsALinkWithoutALongQueue(t *testing.T) {
	var writers []writer
	for groupID := range uint64(200) {
		writers = append(writers, writer{groupID, 128 << 10})
	}
	for name, link := range map[string]*modelLink{
		"slow link":    {bytesPerSecond: 100 * mebibyte, roundTrip: time.Millisecond},
		"fast link":    {bytesPerSecond: 500 * mebibyte, roundTrip: time.Millisecond},
		"distant zone": {bytesPerSecond: 200 * mebibyte, roundTrip: 30 * time.Millisecond},
	} {
		rates, delayP99 := runFlood(t, link, writers)
		totalRate := 0.0
		for _, rate := range rates {
			totalRate += rate
		}
		t.Logf("%s: utilization %.2f, queue delay p99 %v", name, totalRate/float64(link.bytesPerSecond), delayP99)
		require.Greater(t, totalRate, 0.9*float64(link.bytesPerSecond), name)
		require.Less(t, delayP99, 15*time.Millisecond, name)
	}
}

func TestGroupsShareTheWindowByBytes(t *testing.T) {
	writers := slices.Concat(
		slices.Repeat([]writer{{1, 128 << 10}}, 100), slices.Repeat([]writer{{2, 32 << 10}}, 40), slices.Repeat([]writer{{3, 250 << 10}}, 8))
	rates, _ := runFlood(t, &modelLink{bytesPerSecond: 100 * mebibyte, roundTrip: time.Millisecond}, writers)
	require.InEpsilon(t, rates[1], rates[2], 0.15)
	require.InEpsilon(t, rates[1], rates[3], 0.15)
}

func TestGroupThatDoesNotCommitDelaysOthersOnlyUntilItsPermitExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, startTime := NewWindow(16*mebibyte), time.Now()
		stuck, err := window.Acquire(t.Context(), 1, 4*mebibyte)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), minPermitTimeout/2)
		defer cancel()
		_, err = window.Acquire(ctx, 2, 64<<10)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		permit, err := window.Acquire(t.Context(), 2, 64<<10)
		require.NoError(t, err)
		require.Equal(t, minPermitTimeout, time.Since(startTime))
		stuck.Release(false)
		require.EqualValues(t, 64<<10, window.inFlightBytes)
		permit.Release(true)
		require.Empty(t, window.groups)
	})
}

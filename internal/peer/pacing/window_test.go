package pacing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/scheduler"
)

// modelTransfer is one connection on a link that has no other traffic.
type modelTransfer struct {
	link   *Link
	socket *modelSocket
}

func startModelTransfer(minRoundTrip time.Duration) modelTransfer {
	m := modelTransfer{NewClientLink(), &modelSocket{counters: socketCounters{minRoundTrip: minRoundTrip, segmentBytes: 1448}}}
	flow := &Flow{link: m.link, window: &window{socket: m.socket, path: &Path{}}}
	flow.class.Store(uint32(scheduler.ClassImport))
	flow.MarkReceiving()
	return m
}

// runTick delivers the window in each roundTrip, but at most maxBytesPerSecond, and returns that rate.
func (m modelTransfer) runTick(roundTrip time.Duration, maxBytesPerSecond float64) (bytesPerSecond float64) {
	m.link.mutex.Lock()
	bytesPerSecond = min(float64(m.socket.windowBytes)/roundTrip.Seconds(), maxBytesPerSecond)
	m.socket.counters.receivedBytes += uint64(bytesPerSecond * tickInterval.Seconds())
	m.socket.counters.roundTrip = roundTrip
	m.link.mutex.Unlock()
	time.Sleep(tickInterval)
	synctest.Wait()
	return bytesPerSecond
}

func TestDelayOfBusyHostsDoesNotShrinkWindows(t *testing.T) {
	t.Parallel()
	const minRoundTrip, hostDelay, senderBytesPerSecond = 2 * time.Millisecond, 15 * time.Millisecond, 50e6
	synctest.Test(t, func(t *testing.T) {
		m, bytesPerSecond := startModelTransfer(minRoundTrip), 0.0
		for range 100 {
			m.runTick(minRoundTrip, 5*senderBytesPerSecond)
		}
		for tick := range 500 {
			m.link.RecordDelay(time.Now(), hostDelay)
			m.link.RecordDelay(time.Now(), hostDelay*time.Duration(min(tick%8, 1)))
			bytesPerSecond = m.runTick(minRoundTrip+hostDelay, senderBytesPerSecond)
		}
		require.InDelta(t, senderBytesPerSecond, bytesPerSecond, 1)
		time.Sleep(time.Second)
	})
}

func TestWindowOfALongPathLeadsItsSender(t *testing.T) {
	t.Parallel()
	const roundTrip = 80 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		m, bytesPerSecond := startModelTransfer(roundTrip), 100e3
		runRoundTrip := func(bytesPerSecond float64, phase string) {
			for range roundTrip / tickInterval {
				require.InDelta(t, bytesPerSecond, m.runTick(roundTrip, bytesPerSecond), 1, phase)
			}
		}
		for range 10 {
			bytesPerSecond *= 2
			runRoundTrip(bytesPerSecond, "slow start")
		}
		for range 8 {
			runRoundTrip(bytesPerSecond, "full rate")
		}
		m.runTick(2*roundTrip, bytesPerSecond)
		for range 8 {
			runRoundTrip(1e6, "pause")
		}
		runRoundTrip(bytesPerSecond*3/4, "after the pause")
		time.Sleep(time.Second)
	})
}

func TestBytesBeforeATransferRaiseNoPeakRate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		link, socket := NewClientLink(), &modelSocket{counters: socketCounters{receivedBytes: 1 << 40}}
		(&Flow{link: link, window: &window{socket: socket, path: &Path{}}}).MarkReceiving()
		time.Sleep(time.Second)
		synctest.Wait()
		require.Zero(t, link.peakReceivedBytes)
	})
}

func TestThinLinkAtItsPeakRateCountsABriefDelayAsAQueue(t *testing.T) {
	t.Parallel()
	const minRoundTrip, queueDelay = time.Millisecond, 15 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		m := startModelTransfer(minRoundTrip)
		for tick := range 500 {
			m.link.RecordDelay(time.Now(), queueDelay)
			m.link.RecordDelay(time.Now(), queueDelay*time.Duration(min(tick%8, 1)))
			m.runTick(minRoundTrip+queueDelay, 2e6)
		}
		time.Sleep(time.Second)
		synctest.Wait()
		require.Less(t, m.link.jitter, queueDelay/3, "windows must not cover the queue like distance")
	})
}

func TestOnlyAClientKeepsARoundTripFarAboveThatOfItsHost(t *testing.T) {
	t.Parallel()
	const hostRoundTrip, handshakeRoundTrip = time.Millisecond, 5 * maxHandshakeDelay
	for isPeer, expected := range map[bool]time.Duration{false: handshakeRoundTrip, true: hostRoundTrip} {
		w := &window{socket: &modelSocket{counters: socketCounters{minRoundTrip: handshakeRoundTrip}}, path: &Path{}, isPeer: isPeer}
		w.path.RecordRoundTrip(hostRoundTrip)
		w.measureRate(time.Now())
		require.Equal(t, expected, w.counters.minRoundTrip)
	}
}

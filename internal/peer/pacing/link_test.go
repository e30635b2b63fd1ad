package pacing

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/scheduler"
)

// modelSocket is a connection whose sender always fills the window.
type modelSocket struct {
	counters    socketCounters
	windowBytes int
}

func (s *modelSocket) readCounters() (socketCounters, error) { return s.counters, nil }
func (s *modelSocket) setWindow(sizeBytes int)               { s.windowBytes = sizeBytes }
func (*modelSocket) growSendBuffer() bool                    { return true }

// linkModel is one FIFO link, with one connection for each of classes.
type linkModel struct {
	bytesPerSecond float64
	minRoundTrip   time.Duration
	classes        []scheduler.Class
	// isSendersLink means that pings do not cross the link.
	isSendersLink bool
}

// run returns, for the last 2 of 7 s, the longest queueing delay, the utilization and the first connection's share.
func (m linkModel) run(t *testing.T) (maxDelay time.Duration, utilization, firstShare float64) {
	synctest.Test(t, func(*testing.T) {
		link, sockets := NewClientLink(), make([]modelSocket, len(m.classes))
		for index, class := range m.classes {
			sockets[index] = modelSocket{socketCounters{minRoundTrip: m.minRoundTrip, segmentBytes: 1448}, PacketBytes}
			flow := &Flow{link: link, window: &window{socket: &sockets[index], path: &Path{}}}
			flow.class.Store(uint32(class))
			flow.MarkReceiving()
		}
		for tick := range 700 {
			link.mutex.Lock()
			totalBytes := 0.0
			for _, socket := range sockets {
				totalBytes += float64(socket.windowBytes)
			}
			roundTrip := max(m.minRoundTrip, time.Duration(totalBytes/m.bytesPerSecond*1e9))
			for index, socket := range sockets {
				sockets[index].counters.receivedBytes += uint64(time.Duration(socket.windowBytes) * tickInterval / roundTrip)
				sockets[index].counters.roundTrip = roundTrip
			}
			if tick >= 500 {
				maxDelay = max(maxDelay, roundTrip-m.minRoundTrip)
				utilization += totalBytes / roundTrip.Seconds() / m.bytesPerSecond / 200
				firstShare += float64(sockets[0].windowBytes) / totalBytes / 200
			}
			link.mutex.Unlock()
			if !m.isSendersLink {
				link.RecordDelay(time.Now(), roundTrip-m.minRoundTrip)
			}
			time.Sleep(tickInterval)
			synctest.Wait()
		}
	})
	return maxDelay, utilization, firstShare
}

func listImports(count int) []scheduler.Class {
	return slices.Repeat([]scheduler.Class{scheduler.ClassImport}, count)
}

func TestWindowsFillALinkAndBoundItsQueue(t *testing.T) {
	t.Parallel()
	for _, minRoundTrip := range []time.Duration{100 * time.Microsecond, 2 * time.Millisecond, 50 * time.Millisecond} {
		for _, bytesPerSecond := range []float64{300e6, 3e9} {
			for _, connectionCount := range []int{1, 8, 200} {
				for _, isSendersLink := range []bool{false, true} {
					delay, utilization, _ := linkModel{bytesPerSecond, minRoundTrip, listImports(connectionCount), isSendersLink}.run(t)
					name := []any{"%d connections, %g B/s, %v, sender's link: %t", connectionCount, bytesPerSecond, minRoundTrip, isSendersLink}
					require.InDelta(t, 1, utilization, 0.01, name...)
					require.Less(t, delay, minRoundTrip/2+6*time.Millisecond, name...)
					if !isSendersLink && bytesPerSecond < 1e9 {
						require.Less(t, delay, 8*time.Millisecond, name...)
					}
				}
			}
		}
	}
}

func TestQuorumDisplacesImportsOnEitherLink(t *testing.T) {
	t.Parallel()
	for _, isSendersLink := range []bool{false, true} {
		classes := append([]scheduler.Class{scheduler.ClassQuorum}, listImports(15)...)
		delay, _, share := linkModel{125e6, 200 * time.Microsecond, classes, isSendersLink}.run(t)
		require.Greater(t, share, 0.8)
		require.Less(t, share, 0.99, "imports keep a floor")
		require.Less(t, delay, 12*time.Millisecond)
	}
}

func TestTransferOnAnIdleLinkStartsAtItsPeakRate(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, roundTrip = 300e6, 4 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		link := NewClientLink()
		startTransfer := func() *modelSocket {
			socket := &modelSocket{socketCounters{minRoundTrip: roundTrip, segmentBytes: 1448}, PacketBytes}
			flow := &Flow{link: link, window: &window{socket: socket, path: &Path{}}}
			flow.class.Store(uint32(scheduler.ClassImport))
			flow.MarkReceiving()
			return socket
		}
		getWindowBytes := func(socket *modelSocket) int {
			link.mutex.Lock()
			defer link.mutex.Unlock()
			return socket.windowBytes
		}
		first := startTransfer()
		for range 100 {
			link.mutex.Lock()
			first.counters.receivedBytes += uint64(min(float64(first.windowBytes)/roundTrip.Seconds(), bytesPerSecond) * tickInterval.Seconds())
			link.mutex.Unlock()
			time.Sleep(tickInterval)
			synctest.Wait()
		}
		require.Less(t, getWindowBytes(startTransfer()), 2*PacketBytes, "the first transfer fills the link")

		time.Sleep(time.Minute)
		next := startTransfer()
		time.Sleep(3 * tickInterval) // Its first chunk arrives only now.
		synctest.Wait()
		require.Greater(t, float64(getWindowBytes(next)), bytesPerSecond*roundTrip.Seconds())
		time.Sleep(time.Second)
	})
}

func TestDelayLowersOnlyTheBoundOfItsCause(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		delaysMs       []time.Duration
		receivedBytes  float64
		peakBytes      float64
		expectDecrease bool
	}{
		"own queue":          {delaysMs: []time.Duration{30}, expectDecrease: true},
		"one congested peer": {delaysMs: []time.Duration{0, 300}},
		"inbound queue":      {delaysMs: []time.Duration{30}, receivedBytes: 1e12},
		"busy hosts":         {delaysMs: []time.Duration{15}, peakBytes: 1e12},
		"full link":          {delaysMs: []time.Duration{15}, peakBytes: 1e6, expectDecrease: true},
		"fallen capacity":    {delaysMs: []time.Duration{30}, peakBytes: 1e12, expectDecrease: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			link := NewClientLink()
			link.receivedBytes, link.peakReceivedBytes = c.receivedBytes, c.peakBytes
			initialBytes := link.sends.GetStats().LimitBytes
			for index, endTime := 0, time.Now().Add(time.Second); time.Now().Before(endTime); index++ {
				require.NoError(t, link.WaitToSend(t.Context(), scheduler.ClassImport, 4*PacketBytes))
				link.RecordDelay(time.Now(), c.delaysMs[index%len(c.delaysMs)]*time.Millisecond)
			}
			require.Equal(t, c.expectDecrease, link.sends.GetStats().LimitBytes < initialBytes, name)
		})
	}
}

func TestStalledAndCancelledSendsHoldNoPartOfTheBound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		link := NewClientLink()
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		var senders sync.WaitGroup
		defer senders.Wait()
		for range 20 {
			conn, _ := net.Pipe()
			defer conn.Close()
			senders.Go(func() { _, _ = link.PaceConn(t.Context(), conn).Write(make([]byte, 4*PacketBytes)) })
		}
		senders.Go(func() { _ = link.WaitToSend(ctx, scheduler.ClassImport, 64<<20) })
		time.Sleep(tickInterval)
		startTime := time.Now()
		require.NoError(t, link.WaitToSend(ctx, scheduler.ClassQuorum, 1<<20))
		require.LessOrEqual(t, time.Since(startTime), 5*sendPeriod)
		time.Sleep(time.Second)
		stats := link.sends.GetStats()
		require.Zero(t, stats.InFlightBytes+stats.Classes[scheduler.ClassImport].WaitingCount)
	})
}

func TestConnectionUsesItsHostsRoundTripUnlessItIsDistant(t *testing.T) {
	t.Parallel()
	var table pathTable
	table.get(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1}).RecordRoundTrip(time.Millisecond)
	for minRoundTrip, expectedBytes := range map[time.Duration]int{3 * time.Millisecond: 150e3, 50 * time.Millisecond: 5100e3} {
		socket := &modelSocket{counters: socketCounters{minRoundTrip: minRoundTrip}}
		late := window{socket: socket, path: table.get(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 2})}
		late.measureRate(time.Now())
		late.bytesPerSecond = 100e6
		late.setSize(0, 0)
		require.InDelta(t, expectedBytes, socket.windowBytes, 1)
	}
}

func TestIdleLinkLearnsTheLatencyOfDistantWrites(t *testing.T) {
	t.Parallel()
	const writeLatency, pingInterval = 45 * time.Millisecond, 200 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		owner := scheduler.New(0)
		link := NewLink(owner, func() {})
		for elapsed := time.Duration(0); elapsed < 6*time.Second; elapsed += tickInterval {
			owner.RecordWrite(time.Now().Add(-writeLatency), time.Now())
			if elapsed%pingInterval == pingInterval/2 { // No ping falls into a probe.
				link.RecordDelay(time.Now(), 0)
			}
			time.Sleep(tickInterval)
		}
		require.Greater(t, link.receives.GetStats().Target, writeLatency)
		require.Greater(t, link.sends.GetStats().Target, writeLatency)
	})
}

func TestWindowedStreamExceedsTheInitialRateUntilAnExcessDelay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		link := NewClientLink()
		measureSendTime := func(hasWindow bool) time.Duration {
			defer time.Sleep(tickInterval)
			startTime := time.Now()
			require.NoError(t, link.waitToSend(t.Context(), scheduler.ClassImport, 2<<20, hasWindow))
			return time.Since(startTime)
		}
		recordDelays := func(delay time.Duration) {
			for range link.delays {
				link.RecordDelay(time.Now(), delay)
			}
		}
		boundedTime := measureSendTime(false)
		require.Less(t, measureSendTime(true), boundedTime/4)
		recordDelays(30 * time.Millisecond)
		recordDelays(0)
		require.GreaterOrEqual(t, measureSendTime(true), boundedTime)
	})
}

func TestSmallestWindowGrowsWithTheRoundTrip(t *testing.T) {
	t.Parallel()
	for minRoundTrip, expectedBytes := range map[time.Duration]int{time.Millisecond: 1448 + 4<<10, 20 * time.Millisecond: PacketBytes, time.Second: PacketBytes} {
		socket := &modelSocket{counters: socketCounters{minRoundTrip: minRoundTrip, segmentBytes: 1448}}
		(&window{socket: socket, counters: socket.counters}).setSize(0, 0)
		require.Equal(t, expectedBytes, socket.windowBytes, "round trip of %v", minRoundTrip)
	}
}

package pacing

import (
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
)

// addReceiver starts a connection at its part of the link's peak rate, unless others load the link.
// From a rate of 0, its window would take over 100 ms to fill the link.
func (l *Link) addReceiver(flow *Flow) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.receivers[flow] = struct{}{}
	flow.window.measureRate(now) // Earlier bytes, such as those of small writes, are no part of the link's recent rate.
	flow.window.sampleBytes, flow.window.sampleTime, flow.window.lastDataTime = 0, now, now
	if count := float64(len(l.receivers)); count == 1 || 2*l.receivedBytes < l.peakReceivedBytes {
		flow.window.bytesPerSecond = convertToRate(l.peakReceivedBytes) / count
		limitBytes, pause := l.receives.GetLimit(now)
		l.setWindowLocked(flow, float64(limitBytes)/count, pause > 0)
	}
	l.startTickingLocked()
}

func (l *Link) measureReceiverLocked(flow *Flow, now time.Time) (isActive bool) {
	receivedBytes, isActive := flow.window.measureRate(now)
	l.receivedBytes += float64(receivedBytes)
	l.receiveStats.Classes[flow.getClass()].GrantedBytes += receivedBytes
	return isActive
}

// measureReceiversLocked removes the idle receivers, and returns the sum of the others' weights.
func (l *Link) measureReceiversLocked(now time.Time) (totalWeight float64) {
	for flow := range l.receivers {
		if l.measureReceiverLocked(flow, now) {
			totalWeight += flow.getClass().GetWeight()
			continue
		}
		flow.window.setSize(PacketBytes, 0) // This applies until the next MarkReceiving.
		delete(l.receivers, flow)
		flow.isReceiving.Store(false)
	}
	return totalWeight
}

// divideWindowsLocked divides the inbound bound among the active connections by their classes' weights, and
// reports whether that limits any.
func (l *Link) divideWindowsLocked(now time.Time) (isLimited bool) {
	l.receiveStats.InFlightBytes = 0
	totalWeight := l.measureReceiversLocked(now)
	if totalWeight == 0 {
		return false
	}
	limitBytes, pause := l.receives.GetLimit(now)
	for flow := range l.receivers {
		queuedBytes, isFlowLimited := l.setWindowLocked(flow, float64(limitBytes)*flow.getClass().GetWeight()/totalWeight, pause > 0)
		isLimited = isLimited || isFlowLimited
		l.receiveStats.InFlightBytes += int64(queuedBytes)
	}
	l.receives.RecordUse(now, isLimited)
	return isLimited
}

// setWindowLocked lets flow queue shareBytes, but for at most maxDelay at its own rate,
// because its bottleneck can be the sender's link. isLimited says that shareBytes is the lower of the two.
func (l *Link) setWindowLocked(flow *Flow, shareBytes float64, isPaused bool) (queuedBytes float64, isLimited bool) {
	// Half a round trip lets the rate grow quickly on a long path.
	usableBytes := flow.window.bytesPerSecond * max(l.maxDelay, flow.window.counters.minRoundTrip/2).Seconds()
	queuedBytes = min(shareBytes, max(usableBytes, PacketBytes/2, 2*float64(flow.window.counters.segmentBytes)))
	if isPaused {
		queuedBytes = 0
	} else if flow.getClass() == scheduler.ClassQuorum {
		// Small writes wait for this data. The longer queue displaces other connections on the sender's link too.
		queuedBytes += usableBytes
	} else if w := flow.window; !w.hadQueue {
		// TCP's slow start doubles the rate in each round trip. BBR takes a window that lags behind for the path's capacity.
		queuedBytes += 3 * (float64(w.sampleBytes) + w.bytesPerSecond*w.counters.minRoundTrip.Seconds())
	}
	flow.window.setSize(queuedBytes, l.jitter)
	return queuedBytes, shareBytes < usableBytes
}

func (l *Link) getReceiveStats() scheduler.Stats {
	stats := l.receives.GetStats()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stats.InFlightBytes, stats.Classes = l.receiveStats.InFlightBytes, l.receiveStats.Classes
	return stats
}

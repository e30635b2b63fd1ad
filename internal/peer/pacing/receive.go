package pacing

import (
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
)

func (l *Link) addReceiver(flow *Flow) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	flow.window.lastDataTime = time.Now()
	l.receivers[flow] = struct{}{}
	l.startTickingLocked()
}

// measureReceiversLocked removes the idle receivers, and returns the sum of the others' weights.
func (l *Link) measureReceiversLocked(now time.Time) (totalWeight float64) {
	for flow := range l.receivers {
		receivedBytes, isActive := flow.window.measureRate(now)
		l.receivedBytes += float64(receivedBytes)
		l.receiveStats.Classes[flow.getClass()].GrantedBytes += receivedBytes
		if isActive {
			totalWeight += flow.getClass().GetWeight()
			continue
		}
		flow.window.setSize(PacketBytes, 0) // The next transfer starts with this.
		delete(l.receivers, flow)
		flow.isReceiving.Store(false)
	}
	return totalWeight
}

// divideWindowsLocked divides the inbound bound among the active connections by their classes' weights, and
// reports whether that limits any. A connection also queues for at most maxDelay at its own rate,
// because its bottleneck can be the sender's link.
func (l *Link) divideWindowsLocked(now time.Time) (isLimited bool) {
	l.receiveStats.InFlightBytes = 0
	totalWeight := l.measureReceiversLocked(now)
	if totalWeight == 0 {
		return false
	}
	limitBytes, pause := l.receives.GetLimit(now)
	for flow := range l.receivers {
		shareBytes := float64(limitBytes) * flow.getClass().GetWeight() / totalWeight
		// Half a round trip lets the rate grow quickly on a long path.
		usableBytes := flow.window.bytesPerSecond * max(l.maxDelay, flow.window.counters.minRoundTrip/2).Seconds()
		isLimited = isLimited || shareBytes < usableBytes
		queuedBytes := min(shareBytes, max(usableBytes, PacketBytes/2, 2*float64(flow.window.counters.segmentBytes)))
		if pause > 0 {
			queuedBytes = 0
		} else if flow.getClass() == scheduler.ClassQuorum {
			// Small writes wait for this data. The longer queue displaces other connections on the sender's link too.
			queuedBytes += usableBytes
		}
		flow.window.setSize(queuedBytes, l.jitter)
		l.receiveStats.InFlightBytes += int64(queuedBytes)
	}
	l.receives.RecordUse(now, isLimited)
	return isLimited
}

func (l *Link) getReceiveStats() scheduler.Stats {
	stats := l.receives.GetStats()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stats.InFlightBytes, stats.Classes = l.receiveStats.InFlightBytes, l.receiveStats.Classes
	return stats
}

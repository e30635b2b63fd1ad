package pacing

import (
	"context"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
)

// sendPeriod is the time in which a link without a queue may send its bound.
const sendPeriod = 2 * time.Millisecond

// startupSendPeriod replaces sendPeriod for TCP streams to peers until the link first has an excess delay.
// Their receivers' windows limit them too, and the bound needs several uploads to grow to a fast link's rate.
const startupSendPeriod = sendPeriod / 8

// getPieceBytes returns the unit of pacing, which takes about a millisecond.
func (l *Link) getPieceBytes() int {
	limitBytes, _ := l.sends.GetLimit(time.Now())
	return max(PacketBytes, int(limitBytes/2))
}

// WaitToSend waits until sizeBytes of bulk data may be sent. It queues all pieces at once,
// because callers that took turns would finish together, and then send in one burst.
func (l *Link) WaitToSend(ctx context.Context, class scheduler.Class, sizeBytes int) error {
	return l.waitToSend(ctx, class, sizeBytes, false)
}

func (l *Link) waitToSend(ctx context.Context, class scheduler.Class, sizeBytes int, hasWindow bool) error {
	period := sendPeriod
	if hasWindow && !l.hadExcessDelay.Load() {
		period = startupSendPeriod
	}
	var permits []*scheduler.Permit
	for restBytes, pieceBytes := sizeBytes, l.getPieceBytes(); restBytes > 0; restBytes -= pieceBytes {
		permits = append(permits, l.sends.Submit(scheduler.Request{Class: class, CostBytes: int64(min(restBytes, pieceBytes))}))
	}
	for index, permit := range permits {
		select {
		case <-permit.Granted():
			l.releaseLater(permit, sizeBytes/len(permits), period)
		case <-ctx.Done():
			for _, unused := range permits[index:] {
				unused.Release()
			}
			return context.Cause(ctx)
		}
	}
	return nil
}

// releaseLater releases permit by a timer, so that a stalled receiver holds no part of the bound.
// The time grows with the queueing delay, which lowers the rate before the controller reacts.
func (l *Link) releaseLater(permit *scheduler.Permit, sizeBytes int, period time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	time.AfterFunc(period+min(max(slices.Min(l.delays[:])-l.jitter, 0)/4, tickInterval), permit.Release)
	l.sentBytes, l.lastSendTime = l.sentBytes+float64(sizeBytes), time.Now()
	l.startTickingLocked()
}

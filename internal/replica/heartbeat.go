package replica

const (
	// promptHeartbeatCount is how many late followers of a Set get a heartbeat in every tick.
	promptHeartbeatCount = 32
	// maxDeferredTicks is how long the heartbeats of the others are deferred.
	maxDeferredTicks = 10
)

// heartbeatLimiter keeps overload from causing more load. If many followers are late although their
// store answers, their responses are in a queue, and a heartbeat would only wait behind them.
// Followers on a silent store are not limited, because Raft's check of the quorum counts heartbeats.
type heartbeatLimiter struct {
	// admittedCount is cleared by every tick.
	admittedCount int
}

// admitHeartbeat is called once in each tick in which f is late. It reports whether f gets a heartbeat.
func (l *heartbeatLimiter) admitHeartbeat(f *follower, store *storeHistory, tick uint64) bool {
	if l.admittedCount >= promptHeartbeatCount && f.deferredTicks < maxDeferredTicks && tick <= store.responseTick+maxDeferredTicks {
		f.deferredTicks++
		return false
	}
	l.admittedCount++
	f.deferredTicks = 0
	return true
}

// requestHeartbeat makes the follower get heartbeats until it answers. The first one is never deferred.
func (f *follower) requestHeartbeat() { f.needsHeartbeat, f.deferredTicks = true, maxDeferredTicks }

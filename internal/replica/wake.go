package replica

const (
	// maxWakesPerTick is how many idle leaders of a Set resume contact with a live store in one tick.
	maxWakesPerTick = 128
	// wakeGapTicks is how long a restarted Set expects further wakes after it has received one.
	wakeGapTicks = 3
	// campaignsPerWin is how many further restarted replicas may campaign for each that has become leader.
	campaignsPerWin = 4
)

// wakeQueue spreads the work that a returning store causes over time. Each group that it
// shares needs a heartbeat, and three more round trips if it has missed an entry. For all
// groups at once, that would stop the workers of both stores for longer than the latency bound.
type wakeQueue struct {
	// leaders may hold replicas that no longer lead.
	leaders []*replica
	// activatedCount counts the idle leaders that were activated in this tick.
	activatedCount int
	// expectedUntilTick is the tick at which the queues of the other stores count as empty.
	expectedUntilTick uint64
	// campaignCount counts the first campaigns after the restart in this tick, less campaignsPerWin for each election that one of them won.
	campaignCount int
}

// deferWake queues an idle leader instead of activating it, and reports whether it did. A write
// or an envelope still activates it at once. A failure, or a change of this store, is never deferred.
func (r *replica) deferWake(storeID uint64, event StoreEvent) bool {
	if r.leader == nil || r.isActive || storeID == r.set.StoreID || r.log.GroupID() == MetaGroupID {
		return false
	}
	if store := r.set.Host.GetStore(storeID); !store.Live || store.Stalled || r.raft.GetCommit() < r.log.GetLast().Index {
		return false
	}
	switch queue := &r.set.wakes; {
	case r.leader.isWakeQueued:
	case queue.activatedCount < maxWakesPerTick:
		queue.activatedCount++
		return false
	default:
		r.leader.isWakeQueued, queue.leaders = true, append(queue.leaders, r)
	}
	if event != StoreChanged {
		r.leader.requestHeartbeatTo(storeID)
	}
	return true
}

// activateNext runs once in each tick.
func (q *wakeQueue) activateNext() {
	q.campaignCount = min(q.campaignCount, 0)
	q.activatedCount = min(len(q.leaders), maxWakesPerTick)
	for _, r := range q.leaders[:q.activatedCount] {
		if r.leader != nil {
			r.leader.isWakeQueued = false
			r.activate()
		}
	}
	if q.leaders = q.leaders[q.activatedCount:]; len(q.leaders) == 0 {
		q.leaders = nil
	}
}

// recordReceived notes that a leader from before the restart has reached one of the Set's replicas.
func (q *wakeQueue) recordReceived(tick uint64) { q.expectedUntilTick = tick + wakeGapTicks }

// isWakeDue reports whether a restarted replica's leader is probably in a wakeQueue, so that a campaign would be wasted.
func (r *replica) isWakeDue() bool {
	return r.election.expectsWake && r.set.tickCount < r.set.wakes.expectedUntilTick
}

// admitCampaign limits the first campaigns after a restart to maxWakesPerTick, unless they succeed. The first
// wake may be late, and pre-votes for all groups at once would stop the workers of their leaders.
func (r *replica) admitCampaign() bool {
	if !r.election.expectsWake || r.election.attemptCount > 0 {
		return true
	}
	if r.isWakeDue() || r.set.wakes.campaignCount >= maxWakesPerTick {
		return false
	}
	r.set.wakes.campaignCount++
	return true
}

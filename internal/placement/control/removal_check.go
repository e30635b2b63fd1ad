package control

// A voter that leaves may hold the only intact copy of a record, and nobody may have read the others
// yet. So the voters that stay read their whole replicas first, and repair from it what they find (I13).

import (
	"maps"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const (
	// removalCheckLifetime is how long a passed check permits the removal.
	removalCheckLifetime = 10 * time.Second
	// The delay after a failed check doubles from minRemovalCheckDelay to maxRemovalCheckDelay.
	minRemovalCheckDelay = time.Second
	maxRemovalCheckDelay = time.Minute
	// A round repeats this many lost requests, because its failure discards the other results and delays the group's repair.
	maxCheckResendCount = 10
	// A check's timeout allows for this rate. It doubles after each timeout, because a store runs many checks in turn.
	minCheckBytesPerSecond   = 1 << 20
	maxCheckTimeoutDoublings = 10
)

// removalCheck is one round of checks before the voter on surplusID leaves the configuration with configIndex.
type removalCheck struct {
	configIndex, surplusID uint64
	// pending holds the actions in flight, by store.
	pending                               map[uint64]*metapb.Action
	intactCount, damagedCount, askedCount int
	// remainingCount is the number of voters other than surplusID.
	remainingCount int
	resendCount    int
	// timeoutCount includes the earlier rounds.
	timeoutCount int
	// retryDelay is 0 in the first round.
	retryDelay time.Duration
	// resultTime is that of the latest result.
	resultTime time.Time
}

// advanceRemovalCheck starts the checks that are due, and reports whether the voter on surplusID may leave.
func (c *Controller) advanceRemovalCheck(g *group, surplusID uint64) (isPassed bool) {
	check := g.removalCheck
	if check == nil || check.configIndex != g.config.Index || check.surplusID != surplusID {
		c.startRemovalCheck(g, surplusID, 0)
		return false
	}
	maps.DeleteFunc(check.pending, func(storeID uint64, _ *metapb.Action) bool { return !c.canCheckReplica(g, storeID) })
	// A read that hangs counts as failed.
	if timeout := time.Minute + time.Duration(g.sizeBytes/minCheckBytesPerSecond)*time.Second; c.now.Sub(check.resultTime) >= timeout<<check.timeoutCount && len(check.pending) > 0 {
		clear(check.pending)
		check.resultTime, check.timeoutCount = c.now, min(check.timeoutCount+1, maxCheckTimeoutDoublings)
	}
	if len(check.pending) > 0 {
		return false
	}
	// A minority gets one round for its repair. After that it can repair from the majority.
	isPassed = check.intactCount > check.remainingCount/2 && (check.intactCount == check.askedCount || check.retryDelay > 0)
	age, retryDelay := c.now.Sub(check.resultTime), min(max(2*check.retryDelay, minRemovalCheckDelay), maxRemovalCheckDelay)
	if (isPassed && age >= removalCheckLifetime) || (!isPassed && age >= retryDelay) {
		c.startRemovalCheck(g, surplusID, retryDelay)
		g.removalCheck.timeoutCount = check.timeoutCount
		return false
	}
	return isPassed
}

// canCheckReplica reports whether the voter on storeID answers and has the group's entries.
func (c *Controller) canCheckReplica(g *group, storeID uint64) bool {
	problem := health.FindProblem(c.health.computeGroupHealth(g).Problems, storeID)
	return problem == pb.Problem_PROBLEM_NONE || problem == pb.Problem_PROBLEM_DAMAGED
}

func (c *Controller) startRemovalCheck(g *group, surplusID uint64, retryDelay time.Duration) {
	check := &removalCheck{configIndex: g.config.Index, surplusID: surplusID, pending: map[uint64]*metapb.Action{}, retryDelay: retryDelay, resultTime: c.now}
	remainingIDs := slices.DeleteFunc(catalog.ListVoters(g.config), func(storeID uint64) bool { return storeID == surplusID })
	for _, storeID := range remainingIDs {
		if c.canCheckReplica(g, storeID) {
			check.pending[storeID] = &metapb.Action{Kind: metapb.Action_KIND_CHECK, GroupId: g.id}
			c.actions.send(storeID, check.pending[storeID])
		}
	}
	g.removalCheck, check.askedCount, check.remainingCount = check, len(check.pending), len(remainingIDs)
}

// recordResult ignores the action of another round.
func (r *removalCheck) recordResult(storeID uint64, action *metapb.Action, failure *api.Error, now time.Time) (needsResend bool) {
	if r == nil || r.pending[storeID] != action {
		return false
	}
	if failure.GetCode() == api.Code_CODE_UNAVAILABLE && r.resendCount < maxCheckResendCount {
		r.resendCount++
		return true
	}
	delete(r.pending, storeID)
	if r.resultTime = now; failure == nil {
		r.intactCount++
	} else if failure.Code == api.Code_CODE_DAMAGED {
		r.damagedCount++
	}
	return false
}

// isBlockedByDamage reports whether this round has found too much damage for an intact majority.
func (r *removalCheck) isBlockedByDamage() bool {
	return r.remainingCount-r.damagedCount <= r.remainingCount/2
}

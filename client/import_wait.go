package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
)

// An ordinary call retries within itself, and would keep its slot of an import through an outage.
// The calls of an import fail at once instead, and its scheduler retries them without a slot.

const (
	// maxRedirectTime and maxOverloadTime bound what a call that fails fast still retries.
	maxRedirectTime = 20 * time.Millisecond
	maxOverloadTime = 2 * time.Second
	// silenceTimeout ends the calls of an import on a node that does not even answer pings.
	silenceTimeout = 2 * time.Second
	// electionTime is longer than a group with a majority is usually without a leader.
	electionTime = 3 * time.Second
	// delayPerWaitingGroup bounds the retries of all waiting groups together, to about 2,000 a second.
	delayPerWaitingGroup = 700 * time.Microsecond
)

func (g *Group) newFailFastRouter() *leaderRouter {
	router := g.newLeaderRouter()
	router.failsFast = true
	return router
}

// shouldFailFast reports whether failure ends the call of a router with failsFast.
func (r *leaderRouter) shouldFailFast(failure *api.Error, failingFor time.Duration) bool {
	switch {
	case !r.failsFast, failure.Code == api.Code_CODE_INTERNAL:
		return false
	case failure.Code == api.Code_CODE_OVERLOADED:
		return failingFor > maxOverloadTime
	}
	return failure.LeaderAddress == "" || failingFor > maxRedirectTime || !r.group.client.getNode(failure.LeaderAddress).checkUsable()
}

// watchLeader returns a context that ends if the node that the group's calls go to is silent.
func (g *Group) watchLeader(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	var checkNode func(*node)
	checkNode = func(target *node) {
		switch {
		case ctx.Err() != nil:
		case target != nil && !target.checkLiveness() && target.readClock()-target.answerTime.Load() > int64(silenceTimeout):
			cancel(newNoAnswerError(target))
		default:
			time.AfterFunc(stallThreshold, func() { checkNode(g.route.Load().leader) })
		}
	}
	// A call goes to a suspected node only if the group has no other.
	if first := chooseUsable(g.route.Load().replicas, 0); first.checkUsable() {
		checkNode(nil)
	} else {
		checkNode(first)
	}
	return ctx, func() { cancel(nil) }
}

func (g *Group) listSilentReplicas() (addresses []string) {
	for _, replica := range g.route.Load().replicas {
		if !replica.checkUsable() {
			addresses = append(addresses, replica.address)
		}
	}
	return addresses
}

func (g *Group) hasReachableMajority() bool {
	return 2*len(g.listSilentReplicas()) < len(g.route.Load().replicas)
}

// TryListKeys is ListKeys that waits only for an election: it fails with
// CODE_UNAVAILABLE as soon as a majority of the replicas does not answer.
func (g *Group) TryListKeys(ctx context.Context, afterSequence uint64) (*api.ListKeysResponse, error) {
	router := g.newFailFastRouter()
	for state := (outage{}); ; g.client.sleep(ctx, time.Until(state.retryTime)) {
		callContext, cancel := g.watchLeader(ctx)
		page, err := callLog(callContext, g.client, router, readConnection, api.LogClient.ListKeys,
			&api.ListKeysRequest{Group: g.name, GroupId: g.id, AfterSequence: afterSequence})
		if cancel(); !isOutage(err) || ctx.Err() != nil {
			return page, err
		}
		g.pingReplicas()
		if state.record(err, 0); !state.mayBeElection(g) {
			return nil, state.describe(g)
		}
	}
}

// pingReplicas keeps hasReachableMajority current.
func (g *Group) pingReplicas() {
	for _, replica := range g.route.Load().replicas {
		replica.checkLiveness()
	}
}

// isOutage reports whether an ordinary call would have retried after err.
func isOutage(err error) bool {
	code := api.GetCode(err)
	return isRoutable(code) && code != api.Code_CODE_INTERNAL && !errors.Is(err, ErrClosed)
}

// outage is the state of a group whose latest tries have failed for a reason that may pass.
type outage struct {
	// cause is nil if the latest try succeeded.
	cause                           error
	startTime, causeTime, retryTime time.Time
}

// record sets the time of the next try. A recent cause stays, because it may be why the leader has changed.
func (o *outage) record(failure error, waitingCount int) {
	now := time.Now()
	if o.cause == nil {
		o.startTime = now
	}
	if o.cause == nil || !isLeaderMissing(failure) || now.Sub(o.causeTime) > electionTime {
		o.cause, o.causeTime = failure, now
	}
	delay := min(max(now.Sub(o.startTime)/4, minRetryDelay), maxRetryDelay) + time.Duration(waitingCount)*delayPerWaitingGroup
	o.retryTime = now.Add(delay/2 + rand.N(delay/2))
}

// mayBeElection is false if group is nil.
func (o *outage) mayBeElection(group *Group) bool {
	return time.Since(o.startTime) < electionTime && group != nil && group.hasReachableMajority()
}

// isLeaderMissing reports whether failure only says that the leader was not reached.
func isLeaderMissing(failure error) bool {
	code := api.GetCode(failure)
	return code == api.Code_CODE_NOT_LEADER || code == api.Code_CODE_REPLICA_NOT_FOUND || code == api.Code_CODE_TIMEOUT
}

// describe replaces the answer of one replica by the state of the group, which is nil if it is unresolved.
func (o *outage) describe(group *Group) *api.Error {
	cause := api.AsError(o.cause)
	switch {
	case group == nil, errors.Is(o.cause, ErrStoreUnavailable):
		return cause
	case !group.hasReachableMajority():
		silent := group.listSilentReplicas()
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "group %q is unavailable: it has no reachable majority, because %d of its %d replicas do not answer (%s)",
			group.name, len(silent), len(group.route.Load().replicas), strings.Join(silent, ", "))
	case cause.Code == api.Code_CODE_TIMEOUT:
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "a request to group %q timed out: %s", group.name, cause.Message)
	case isLeaderMissing(cause):
		// One replica's answer does not show whether the group has a leader.
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "group %q is unavailable: the client has reached no leader", group.name)
	}
	return cause
}

// progressClock measures the time since an import's last progress.
type progressClock struct {
	mutex        sync.Mutex
	progressTime time.Time
	suspendCount int
}

func (c *progressClock) record() { c.addSuspensions(0) }

// suspend stops the clock while the caller's code runs.
func (c *progressClock) suspend() (resume func()) {
	c.addSuspensions(1)
	return func() { c.addSuspensions(-1) }
}

func (c *progressClock) addSuspensions(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.progressTime = time.Now()
	c.suspendCount += count
}

func (c *progressClock) getIdleTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.suspendCount > 0 {
		return 0
	}
	return time.Since(c.progressTime)
}

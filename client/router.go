package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	// firstProbeDelay applies to a node that answers pings. No election ends sooner.
	firstProbeDelay  = time.Second
	minProbeInterval = 150 * time.Millisecond
	maxProbeInterval = 2 * time.Second
	// transferElectionTimeout is how long the target of a leadership transfer may take to win its election.
	transferElectionTimeout = 100 * time.Millisecond
)

// leaderRouter sends attempts to a group's leader. While the leader is unknown
// or suspected it tries the other replicas in turn, whose refusals name it.
type leaderRouter struct {
	group        *Group
	replicaIndex int
	// hintedLeader is the node that the refusal at hintTime named, or nil.
	hintedLeader *node
	hintTime     time.Time
	// failsFast ends a call instead of waiting for a leader.
	failsFast bool
}

func (g *Group) newLeaderRouter() *leaderRouter {
	return &leaderRouter{group: g, replicaIndex: g.replicaSeed}
}

func (r *leaderRouter) chooseNode() *node {
	route := r.group.route.Load()
	if route.isLeaderStale() {
		r.replicaIndex = slices.Index(route.replicas, route.leader) + 1
	} else if route.leader != nil && route.leader.checkUsable() {
		return route.leader
	}
	// A replica that leads answers without a hint, so it is assumed to lead until it refuses.
	candidate := chooseUsable(route.replicas, r.replicaIndex)
	if candidate.hasRecentLeadershipLoss() {
		candidate = chooseUsable(route.replicas, slices.Index(route.replicas, candidate)+1)
	}
	r.group.setLeader(candidate)
	return candidate
}

// pollStalledAttempt gives up on target only once another replica names a different
// leader. A leader that is merely slow therefore receives no request twice.
func (r *leaderRouter) pollStalledAttempt(target *node, stall *stall) bool {
	if probe := r.group.lastProbe.Load(); probe != nil && probe.leader != target && probe.startTime.After(stall.startTime) {
		// target has not noticed its replacement, so it would not redirect its other groups either.
		target.recordLeadershipLoss()
		return true
	}
	waited := time.Since(stall.startTime)
	isDue, interval := waited >= firstProbeDelay, waited/3
	if !target.checkLiveness() || target.hasRecentLeadershipLoss() {
		isDue, interval = true, waited/10
	}
	if isDue && time.Since(stall.probeTime) >= min(max(interval, minProbeInterval), maxProbeInterval) {
		stall.probeTime = time.Now()
		r.group.startProbe(target)
	}
	return false
}

func (r *leaderRouter) recordFailure(target *node, failure *api.Error, failingFor time.Duration) *api.Error {
	if final := r.group.checkRoute(failure, failingFor); final != nil {
		return final
	}
	if failure.NodeDegraded {
		target.recordLeadershipLoss()
	}
	if failure.Code != api.Code_CODE_OVERLOADED && !r.mayBeCampaigning(target, failure) {
		r.replicaIndex = slices.Index(r.group.route.Load().replicas, target) + 1
		if failure.LeaderAddress != "" {
			r.hintedLeader, r.hintTime = r.group.client.getNode(failure.LeaderAddress), time.Now()
			r.group.setLeader(r.hintedLeader)
		} else {
			r.group.clearLeader(target)
		}
	}
	if r.shouldFailFast(failure, failingFor) {
		return failure
	}
	return nil
}

// mayBeCampaigning reports whether to ask target again. A former leader names its successor before that
// has won, and the other replicas know no more until then. One of them may be slow to answer.
func (r *leaderRouter) mayBeCampaigning(target *node, failure *api.Error) bool {
	return failure.Code == api.Code_CODE_NOT_LEADER && failure.LeaderAddress == "" && !failure.NodeDegraded &&
		target == r.hintedLeader && time.Since(r.hintTime) < transferElectionTimeout
}

// anyNodeRouter sends attempts to the configured nodes in turn, and to
// discovered nodes while none of those is usable.
type anyNodeRouter struct {
	client    *Client
	nodeIndex int
}

func (c *Client) newAnyNodeRouter() *anyNodeRouter {
	return &anyNodeRouter{client: c, nodeIndex: rand.N(len(c.seeds))}
}

func (r *anyNodeRouter) chooseNode() *node {
	if seed := chooseUsable(r.client.seeds, r.nodeIndex); seed.checkUsable() {
		return seed
	}
	return chooseUsable(r.client.listNodes(), r.nodeIndex)
}

func (r *anyNodeRouter) pollStalledAttempt(target *node, _ *stall) bool {
	return !target.checkLiveness() && slices.ContainsFunc(r.client.listNodes(), (*node).checkUsable)
}

func (r *anyNodeRouter) recordFailure(_ *node, failure *api.Error, _ time.Duration) *api.Error {
	r.nodeIndex++
	if isRoutable(failure.Code) {
		return nil
	}
	return failure
}

// fixedRouter sends every attempt to one node.
type fixedRouter struct{ target *node }

func (c *Client) newFixedRouter(address string) (router, error) {
	if err := validateAddress(address); err != nil {
		return nil, err
	}
	return fixedRouter{c.getNode(address)}, nil
}

func (r fixedRouter) chooseNode() *node                   { return r.target }
func (fixedRouter) pollStalledAttempt(*node, *stall) bool { return false }

func (fixedRouter) recordFailure(_ *node, failure *api.Error, _ time.Duration) *api.Error {
	if isTransient(failure.Code) {
		return nil
	}
	return failure
}

// isRoutable reports whether another attempt, perhaps on another node, may succeed.
func isRoutable(code api.Code) bool {
	return isTransient(code) || code == api.Code_CODE_NOT_LEADER || code == api.Code_CODE_REPLICA_NOT_FOUND
}

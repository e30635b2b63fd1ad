package client

// Any replica can serve a subscription, a download or a follower read. They go to the nearest usable
// one: on the node at Config.LocalAddress, else in the client's zone, else anywhere.

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	// locateTimeout bounds the wait of a first read for the locations of nodes. The near ones answer first.
	locateTimeout = 500 * time.Millisecond
	// locateRetryInterval spaces the queries of a node that has not answered.
	locateRetryInterval = time.Second
	// followerLagTimeout is how long a download waits for a follower to reach its record.
	followerLagTimeout = time.Second
)

// The distances of a node from the client.
const (
	distanceLocal = iota
	distanceZone
	distanceRemote
)

// location holds what a node says about itself. It needs no meta group, and resolves an alias such as localhost.
type location struct {
	// status is nil until the node has answered.
	status     atomic.Pointer[api.NodeStatus]
	isQuerying atomic.Bool
	// queried is closed when the first query has ended, or locateTimeout after its start.
	queried     chan struct{}
	markQueried func()
}

func (l *location) initialize() {
	l.queried = make(chan struct{})
	l.markQueried = sync.OnceFunc(func() { close(l.queried) })
}

// locate returns the node's status, or nil and queries it in the background.
func (n *node) locate() *api.NodeStatus {
	l := &n.location
	if l.status.Load() == nil && l.isQuerying.CompareAndSwap(false, true) {
		time.AfterFunc(locateTimeout, l.markQueried)
		go func() {
			ctx, cancel := context.WithTimeout(n.client.lifetime, lookupTimeout)
			defer cancel()
			status, _ := invoke(ctx, n, controlConnection, api.NewClusterClient, api.ClusterClient.GetNodeStatus, &api.GetNodeStatusRequest{}) // nil after a failure
			l.status.Store(status)
			l.markQueried()
			time.AfterFunc(locateRetryInterval, func() { l.isQuerying.Store(false) })
		}()
	}
	return l.status.Load()
}

func (c *Client) hasLocation() bool { return c.config.LocalAddress != "" || c.config.Zone != "" }

// getDistance counts a node as remote until its location is known.
func (c *Client) getDistance(target *node) int {
	zone := c.config.Zone
	if address := c.config.LocalAddress; address != "" {
		local := c.getNode(address).locate()
		if target.address == address || target.address == local.GetAddress() {
			return distanceLocal
		}
		zone = cmp.Or(zone, local.GetZone())
	}
	if zone != "" && target.locate().GetZone() == zone {
		return distanceZone
	}
	return distanceRemote
}

// findPendingLocation returns a channel to wait for before the group's first attempt, or nil.
func (g *Group) findPendingLocation() <-chan struct{} {
	if !g.client.hasLocation() {
		return nil
	}
	nodes := g.route.Load().replicas
	for _, replica := range nodes {
		if g.client.getDistance(replica) == distanceLocal {
			return nil
		}
	}
	if address := g.client.config.LocalAddress; address != "" {
		nodes = append([]*node{g.client.getNode(address)}, nodes...)
	}
	for _, n := range nodes {
		select {
		case <-n.location.queried:
		default:
			if n.location.isQuerying.Load() {
				return n.location.queried
			}
		}
	}
	return nil
}

// waitForLocations returns early if ctx ends.
func (g *Group) waitForLocations(ctx context.Context) {
	for pending := g.findPendingLocation(); pending != nil && ctx.Err() == nil; pending = g.findPendingLocation() {
		select {
		case <-pending:
		case <-ctx.Done():
		}
	}
}

// replicaRouter sends attempts to the replicas of a group in turn, the nearest first.
type replicaRouter struct {
	group *Group
	// seed orders the replicas that are equally near.
	seed int
	// rank is the index in rankReplicas at which the next attempt starts.
	rank int
	// prefersLeader sends the first attempt to the leader.
	prefersLeader bool
	damagedCount  int
}

// newReplicaRouter starts every call of one Group on the same replica, so that
// consecutive follower reads do not go backwards unless that replica fails.
func (g *Group) newReplicaRouter() *replicaRouter {
	return &replicaRouter{group: g, seed: g.replicaSeed}
}

// newSpreadingRouter is for a reader of the records from offset on, and starts on any of the nearest replicas.
// If the client has seen offset truncated, it asks the leader, because a follower may not know that yet.
func (g *Group) newSpreadingRouter(offset uint64) *replicaRouter {
	return &replicaRouter{group: g, seed: rand.N(math.MaxInt16), prefersLeader: offset < g.firstOffset.Load()}
}

func (r *replicaRouter) rankReplicas() []*node {
	c, replicas := r.group.client, r.group.route.Load().replicas
	first := r.seed % len(replicas)
	ranked := slices.Concat(replicas[first:], replicas[:first])
	slices.SortStableFunc(ranked, func(a, b *node) int { return c.getDistance(a) - c.getDistance(b) })
	return ranked
}

func (r *replicaRouter) chooseNode() *node {
	if leader := r.group.route.Load().leader; r.prefersLeader && leader != nil && leader.checkUsable() {
		return leader
	}
	return chooseUsable(r.rankReplicas(), r.rank)
}

func (r *replicaRouter) pollStalledAttempt(target *node, _ *stall) bool {
	return !target.checkLiveness()
}

func (r *replicaRouter) recordFailure(target *node, failure *api.Error, failingFor time.Duration) *api.Error {
	replicas := r.rankReplicas()
	r.prefersLeader, r.rank = false, slices.Index(replicas, target)+1
	if failure.Code != api.Code_CODE_DAMAGED {
		return r.group.checkRoute(failure, failingFor)
	}
	// The second round finds a copy that was repaired during the first.
	if r.damagedCount++; r.damagedCount >= 2*len(replicas) {
		return failure
	}
	return nil
}

// downloadRouter finds a replica that has a committed record. It leaves a follower that lags.
type downloadRouter struct{ *replicaRouter }

func (r downloadRouter) pollStalledAttempt(target *node, stall *stall) bool {
	leader := r.group.route.Load().leader
	return !target.checkLiveness() || time.Since(stall.startTime) > followerLagTimeout && leader != nil && leader != target && leader.checkUsable()
}

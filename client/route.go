package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	maxConcurrentProbes = 32
	probeTimeout        = 500 * time.Millisecond
	// minRefreshInterval spaces one group's route lookups.
	minRefreshInterval = 500 * time.Millisecond
	// refreshAfter is longer than an election, so a node failure alone causes no lookups.
	refreshAfter = 5 * time.Second

	minLeadershipLossInterval = time.Second
	// leadershipLossTimeout is how long a search for a leader skips a node after recordLeadershipLoss.
	leadershipLossTimeout = 30 * time.Second
)

// route is an immutable view of where a group lives.
type route struct {
	// replicas is never empty.
	replicas []*node
	// leader is nil if unknown.
	leader *node
	// leaderTime is leader.readClock() when the leader became known.
	leaderTime int64
}

// isLeaderStale reports whether the leader has probably lost its leaderships since it became known.
func (r *route) isLeaderStale() bool {
	return r.leader != nil && r.leaderTime < r.leader.leadershipLossTime.Load()
}

// recordLeadershipLoss makes the routes to n stale, so that each of its groups does not wait
// for a slow or silent node to learn that it has moved. The groups that n still leads are
// redirected to it once, at most every minLeadershipLossInterval.
func (n *node) recordLeadershipLoss() {
	if now, last := n.readClock(), n.leadershipLossTime.Load(); last == 0 || now-last >= int64(minLeadershipLossInterval) {
		n.leadershipLossTime.Store(now)
	}
}

func (n *node) hasRecentLeadershipLoss() bool {
	lossTime := n.leadershipLossTime.Load()
	return lossTime != 0 && n.readClock()-lossTime < int64(leadershipLossTimeout)
}

// probeResult is the leader that a replica named.
type probeResult struct {
	leader    *node
	startTime time.Time
}

// setRoute ignores a route without addresses.
func (g *Group) setRoute(replicaAddresses []string, leaderAddress string) {
	next := &route{replicas: g.client.getNodes(replicaAddresses)}
	if len(next.replicas) == 0 {
		return
	}
	for _, replica := range next.replicas {
		replica.isAdvertised.Store(true)
	}
	if leaderAddress != "" {
		next.leader = g.client.getNode(leaderAddress)
		next.leaderTime = next.leader.readClock()
	}
	g.route.Store(next)
}

// setLeader records a hint. Concurrent updates may overwrite each other, which
// costs one more redirect.
func (g *Group) setLeader(leader *node) {
	current := g.route.Load()
	if current.leader == leader && !current.isLeaderStale() {
		return
	}
	next := &route{replicas: current.replicas, leader: leader, leaderTime: leader.readClock()}
	if !slices.Contains(current.replicas, leader) {
		next.replicas = append(slices.Clip(current.replicas), leader)
		g.startRefresh()
	}
	g.route.Store(next)
}

func (g *Group) clearLeader(formerLeader *node) {
	if current := g.route.Load(); current.leader == formerLeader {
		g.route.CompareAndSwap(current, &route{replicas: current.replicas})
	}
}

// checkRoute returns the error that ends a call after failure, or nil. It looks
// the route up again if the failure suggests that the replicas have moved.
func (g *Group) checkRoute(failure *api.Error, failingFor time.Duration) *api.Error {
	// The caller asked for a name, which may exist under another ID.
	if failure.Code == api.Code_CODE_GROUP_NOT_FOUND && g.isIDUnconfirmed.Load() {
		g.startRefresh()
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "group %q was opened without the meta group, and its ID %d is outdated: open it again", g.name, g.id)
	}
	if !isRoutable(failure.Code) {
		return failure
	}
	isMissing := failure.Code == api.Code_CODE_REPLICA_NOT_FOUND
	if isMissing || failingFor > refreshAfter && failure.Code != api.Code_CODE_OVERLOADED {
		g.startRefresh()
	}
	if isMissing && g.isDeleted.Load() {
		return g.checkRoute(api.Refusedf(api.Code_CODE_GROUP_NOT_FOUND, "group %q with ID %d was deleted", g.name, g.id), failingFor)
	}
	return nil
}

// startRefresh looks the route up in the background.
func (g *Group) startRefresh() {
	if !g.isRefreshing.CompareAndSwap(false, true) {
		return
	}
	lookup := g.client.resolver.enqueue([]string{g.name})
	go func() {
		defer g.isRefreshing.Store(false)
		<-lookup.done
		found := lookup.routes[g.name]
		g.isDeleted.Store(found.GroupId > g.id || found.Error.GetCode() == api.Code_CODE_GROUP_NOT_FOUND)
		if isConfirmed(found) && (found.GroupId == g.id || found.Error.GetCode() == api.Code_CODE_GROUP_NOT_FOUND) {
			g.isIDUnconfirmed.Store(false)
		}
		if found.GroupId == g.id {
			g.mergeRoute(found)
		}
		g.client.sleep(context.Background(), minRefreshInterval)
	}()
}

// mergeRoute adopts a looked-up route. It keeps the cached leader, which is
// usually more recent than the meta group's.
func (g *Group) mergeRoute(found *api.Route) {
	leaderAddress := found.Leader
	if leader := g.route.Load().leader; leader != nil && slices.Contains(found.Replicas, leader.address) {
		leaderAddress = leader.address
	}
	g.setRoute(found.Replicas, leaderAddress)
}

// startProbe asks a replica other than silent who leads, in the background.
func (g *Group) startProbe(silent *node) {
	if !g.isProbing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer g.isProbing.Store(false)
		g.client.probeSlots <- struct{}{}
		defer func() { <-g.client.probeSlots }()
		g.probe(silent)
	}()
}

func (g *Group) probe(silent *node) {
	others := slices.DeleteFunc(slices.Clone(g.route.Load().replicas), func(replica *node) bool {
		return replica == silent || !replica.checkUsable()
	})
	if len(others) == 0 {
		g.startRefresh()
		return
	}
	replica := others[rand.N(len(others))]
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(g.client.lifetime, probeTimeout)
	defer cancel()
	status, err := invoke(ctx, replica, controlConnection, api.NewLogClient, api.LogClient.GetGroup,
		&api.GetGroupRequest{Group: g.name, GroupId: g.id, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
	switch {
	case api.GetCode(err) == api.Code_CODE_REPLICA_NOT_FOUND:
		g.startRefresh()
	case err != nil:
		replica.checkLiveness()
	case status.Leader != "" && status.Term >= g.term.Load():
		storeMax(&g.term, status.Term)
		g.setRoute(status.Replicas, status.Leader)
		g.lastProbe.Store(&probeResult{leader: g.client.getNode(status.Leader), startTime: startTime})
	}
}

package server

// Any node serves any request. The entry node, which the client addressed, tries
// itself and then the nodes that may lead the group, until one does not refuse.
// A node that receives a forwarded request answers at once. It forwards it one
// more hop only if the entry node, having failed to reach a replica, allows that.
// Only a refused write is repeated, so forwarding never applies one twice.

import (
	"context"
	"errors"
	"hash/maphash"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// electionTimeout is how long a request waits for its group to have a reachable leader.
	electionTimeout    = 4 * time.Second
	minRouteRetryDelay = 25 * time.Millisecond
	maxRouteRetryDelay = 200 * time.Millisecond
	// maxCachedLeaderCount bounds router.leaders to about 3 MiB.
	maxCachedLeaderCount = 1 << 16
)

// hop is the node to which one attempt is forwarded.
type hop struct {
	link *peerLink
	// mayRelay lets that node forward the request to the leader that it knows.
	mayRelay bool
}

// routedCall is a request that only the group's leader, or only a replica, can serve.
type routedCall struct {
	group string
	// groupID is 0 until the caller or the router pins the group.
	groupID uint64
	// isPinUnconfirmed means that the router took groupID from a replica or a catalog that may be outdated.
	isPinUnconfirmed bool
	// isRead allows another attempt after one with an unknown outcome.
	isRead bool
	// isRedirected means that forward does not learn the other node's answer, so it can neither use nor correct router.leaders.
	isRedirected bool
	// actsAsEntry makes this node search for the leader even if another has forwarded the call.
	actsAsEntry bool
	// queueDuration is the part of electionTimeout that has passed before the call is routed.
	queueDuration time.Duration
	runLocally    func(groupID uint64) error
	forward       func(next hop, groupID uint64) error
}

// finalError marks a failure that the router must not retry, whatever its code.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// wrapFinal returns nil for nil.
func wrapFinal(err error) error {
	if err == nil {
		return nil
	}
	return finalError{err}
}

// isRetriable reports whether another node, or a later attempt, may succeed after err.
func (c *routedCall) isRetriable(err error) bool {
	if _, isFinal := errors.AsType[finalError](err); err == nil || isFinal {
		return false
	}
	switch failure := api.AsError(err); failure.Code {
	case api.Code_CODE_NOT_LEADER, api.Code_CODE_UNAVAILABLE, api.Code_CODE_REPLICA_NOT_FOUND:
		return c.isRead || failure.Outcome == api.Outcome_OUTCOME_REFUSED
	case api.Code_CODE_GROUP_NOT_FOUND:
		// It can come from the replica of a deleted group whose name is in use again.
		return (c.groupID == 0 || c.isPinUnconfirmed) && failure.Outcome == api.Outcome_OUTCOME_REFUSED
	default:
		return false
	}
}

// isReroutable reports whether err refuses a write that another node, or a later attempt, may serve.
func isReroutable(err error) bool { return (&routedCall{}).isRetriable(err) }

// router finds the node that serves a request.
type router struct {
	instance *instance
	links    *peerLinks
	seed     maphash.Seed

	mutex sync.RWMutex
	// leaders maps the hash of a group's name to the node that last served it. A wrong entry costs one refusal.
	leaders map[uint64]string
}

func newRouter(current *instance) *router {
	return &router{instance: current, links: newPeerLinks(current), seed: maphash.MakeSeed(), leaders: map[uint64]string{}}
}

func (r *router) getCachedLeader(group string) string {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.leaders[maphash.String(r.seed, group)]
}

func (r *router) cacheLeader(group, address string) {
	if r.getCachedLeader(group) == address {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.leaders) >= maxCachedLeaderCount {
		clear(r.leaders)
	}
	r.leaders[maphash.String(r.seed, group)] = address
}

// route runs call here, or on the node that can. The caller must have authorized it.
func (r *router) route(ctx context.Context, call *routedCall) error {
	err := call.runLocally(call.groupID)
	if !call.isRetriable(err) {
		return err
	}
	startTime := time.Now().Add(-call.queueDuration)
	if origin := getSession(ctx).origin; origin != nil && !call.actsAsEntry {
		if origin.mayRelay {
			if link := r.links.waitForLink(ctx, api.AsError(err).LeaderAddress); link != nil {
				return call.forward(hop{link: link}, call.groupID)
			}
		}
		return err
	}
	search := routeSearch{router: r, call: call}
	for delay := minRouteRetryDelay; ; delay = min(delay*3/2, maxRouteRetryDelay) {
		wasFollower := api.GetCode(err) == api.Code_CODE_NOT_LEADER
		if err = search.tryOtherNodes(ctx, err); !call.isRetriable(err) {
			return err
		}
		hasTimedOut := time.Since(startTime) >= electionTimeout
		// One attempt on a hung leader can outlast both electionTimeout and a leadership transfer to this node.
		if hasTimedOut && wasFollower && r.isLocalLeader(call.group) {
			if err = call.runLocally(call.groupID); !call.isRetriable(err) {
				return err
			}
			search.recordFailure(err)
		}
		if hasTimedOut || !search.hasNewOptions && !wakeup.Sleep(ctx, delay) {
			return search.newTimeoutError(time.Since(startTime).Round(time.Second), err)
		}
		if err = call.runLocally(call.groupID); !call.isRetriable(err) {
			return err
		}
	}
}

func (r *router) isLocalLeader(group string) bool {
	route := r.instance.node.FindRoute(group)
	return route != nil && route.Leader == r.instance.server.config.Advertise
}

// routeSearch is the entry node's state of one routedCall.
type routeSearch struct {
	*router
	call *routedCall
	// mayRelay is set once a node was unreachable.
	mayRelay bool
	// hasNewOptions means that the last round set mayRelay or pinned the group, so the next one needs no delay.
	hasNewOptions bool
	// hasSeenDeletion is set once a node has called the group deleted, so this node's replica may be outdated.
	hasSeenDeletion bool
	triedNodes      map[string]bool
	// cause is the round's first CODE_UNAVAILABLE, or nil. The refusals of the followers that are tried after it explain nothing.
	cause *api.Error
}

func (s *routeSearch) recordFailure(err error) {
	if s.cause == nil && api.GetCode(err) == api.Code_CODE_UNAVAILABLE {
		s.cause = api.AsError(err)
	}
}

func (s *routeSearch) newTimeoutError(duration time.Duration, lastError error) error {
	if s.cause != nil {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "no node has served the request for group %q in %s: %s", s.call.group, duration, s.cause.Message)
	}
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s finds no reachable leader of group %q after %s: %s",
		s.instance.server.config.Advertise, s.call.group, duration, api.AsError(lastError).Message)
}

// tryOtherNodes is one round after this node's failure localError. It tries the presumed leaders, and then every replica.
func (s *routeSearch) tryOtherNodes(ctx context.Context, localError error) error {
	s.hasNewOptions, s.triedNodes = false, map[string]bool{"": true, s.instance.server.config.Advertise: true}
	s.cause = nil
	s.recordFailure(localError)
	localFailure := api.AsError(localError)
	presumedLeaders := []string{localFailure.LeaderAddress}
	if !s.call.isRedirected {
		presumedLeaders = append(presumedLeaders, s.getCachedLeader(s.call.group))
	}
	err := s.tryNodes(ctx, localError, presumedLeaders...)
	if !s.call.isRetriable(err) {
		return err
	}
	route, resolveError := s.resolveGroup(ctx, localFailure.Code)
	if resolveError != nil {
		return resolveError
	}
	if call := s.call; call.groupID == 0 || (call.isPinUnconfirmed && route.GroupId >= call.groupID) {
		s.hasNewOptions = s.hasNewOptions || route.GroupId != call.groupID
		call.groupID, call.isPinUnconfirmed = route.GroupId, route.Stale
	}
	if api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND {
		err = api.Refusedf(api.Code_CODE_REPLICA_NOT_FOUND, "%v", err)
	}
	return s.tryNodes(ctx, err, append([]string{route.Leader}, route.Replicas...)...)
}

// tryNodes forwards the call to addresses in turn, and to each leader that a refusal names. It returns
// the result of the last attempt, or else err.
func (s *routeSearch) tryNodes(ctx context.Context, err error, addresses ...string) error {
	for len(addresses) > 0 && s.call.isRetriable(err) {
		address := addresses[0]
		if addresses = addresses[1:]; s.triedNodes[address] {
			continue
		}
		s.triedNodes[address] = true
		link := s.links.waitForLink(ctx, address)
		if link == nil {
			s.mayRelay, s.hasNewOptions = true, s.hasNewOptions || !s.mayRelay
			continue
		}
		if err = s.call.forward(hop{link, s.mayRelay}, s.call.groupID); s.call.isRetriable(err) {
			s.recordFailure(err)
			addresses = append([]string{api.AsError(err).LeaderAddress}, addresses...)
			s.hasSeenDeletion = s.hasSeenDeletion || api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND
		} else if !s.call.isRedirected {
			s.cacheLeader(s.call.group, address)
		}
	}
	return err
}

// resolveGroup asks the meta group only if this node's refusal localCode shows that it has no replica, or that replica may be outdated.
func (s *routeSearch) resolveGroup(ctx context.Context, localCode api.Code) (*api.Route, error) {
	group, groupID := s.call.group, s.call.groupID
	if !s.hasSeenDeletion && (localCode == api.Code_CODE_NOT_LEADER || localCode == api.Code_CODE_UNAVAILABLE) {
		if route := s.instance.node.FindRoute(group); route != nil && (groupID == 0 || groupID == route.GroupId) {
			route.Stale = true
			return route, nil
		}
	}
	route, err := getSingleRoute(s.instance.placement.ResolveGroups(ctx, &api.ResolveGroupsRequest{Groups: []string{group}}))
	switch {
	case err != nil:
		cause := api.AsError(err)
		refusal := api.Refusedf(cause.Code, "%s", cause.Message)
		if cause.Code == api.Code_CODE_UNAVAILABLE { // The meta group may be electing a leader.
			return nil, refusal
		}
		return nil, finalError{refusal}
	case route.Stale && route.GroupId < groupID:
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "cannot resolve group %q with ID %d: the meta group is unavailable", group, groupID)
	case groupID != 0 && groupID != route.GroupId && !s.call.isPinUnconfirmed:
		return nil, api.Refusedf(api.Code_CODE_GROUP_NOT_FOUND, "group %q with ID %d does not exist; that name has ID %d", group, groupID, route.GroupId)
	}
	return route, nil
}

// getSingleRoute unwraps the response to a request for one group.
func getSingleRoute(routes *api.Routes, err error) (*api.Route, error) {
	if err != nil {
		return nil, err
	}
	route := routes.Routes[0]
	if route.Error != nil {
		return nil, route.Error
	}
	return route, nil
}

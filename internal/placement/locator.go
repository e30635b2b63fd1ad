package placement

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// leaderTimeout is how long a request waits for a meta leader.
	leaderTimeout    = 5 * time.Second
	leaderRetryDelay = 50 * time.Millisecond
	// forwardedKey marks a forwarded request, which is not forwarded again unless the value is relayValue.
	forwardedKey = "sidelog-forwarded"
	relayValue   = "relay"
)

// leaderRoute is the way to the meta leader.
type leaderRoute struct {
	address string
	// superseded ends when another node is found to lead. It aborts the calls
	// that wait for a paused former leader.
	superseded context.Context
	supersede  context.CancelFunc
}

// locator remembers where the meta group is.
type locator struct {
	versionWarning sync.Once
	searches       singleflight.Group
	// hasFoundDownNode means that a search has failed in which an address did not answer.
	hasFoundDownNode atomic.Bool

	mu            sync.Mutex
	route         *leaderRoute
	isSuspected   bool      // the last call along route failed
	missingSince  time.Time // of the first search that failed since one succeeded
	metaAddresses []string
	// unreachable lists the addresses that did not answer the last search.
	unreachable []string
}

func (l *locator) setMetaAddresses(addresses []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(addresses) > 0 {
		l.metaAddresses = addresses
	}
}

func (l *locator) getRoute() *leaderRoute {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isSuspected {
		return nil
	}
	return l.route
}

func (l *locator) suspect(route *leaderRoute) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isSuspected = l.isSuspected || l.route == route
}

// recordSearch takes the leader's address, or "" if none was found.
func (l *locator) recordSearch(address string, unreachable []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if address == "" {
		l.unreachable = unreachable
		l.hasFoundDownNode.CompareAndSwap(false, len(unreachable) > 0)
		if l.missingSince.IsZero() {
			l.missingSince = time.Now()
		}
		return
	}
	l.isSuspected, l.missingSince = false, time.Time{}
	if l.route != nil && l.route.address == address {
		return
	}
	if l.route != nil {
		l.route.supersede()
	}
	l.route = &leaderRoute{address: address}
	l.route.superseded, l.route.supersede = context.WithCancel(context.Background())
}

// explainOutage says why the node at ownAddress found no leader.
func (l *locator) explainOutage(ownAddress string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unreachable) == 0 {
		return fmt.Sprintf("node %s finds no meta leader", ownAddress)
	}
	return fmt.Sprintf("node %s finds no meta leader, and cannot reach %s", ownAddress, strings.Join(l.unreachable, ", "))
}

// listUnreachable returns the addresses that did not answer the last failed search of the current outage.
func (l *locator) listUnreachable() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.missingSince.IsZero() {
		return nil
	}
	return l.unreachable
}

// getOutage returns for how long searches have found no leader.
func (l *locator) getOutage() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.missingSince.IsZero() {
		return 0
	}
	return time.Since(l.missingSince)
}

// listMetaAddresses returns the presumed meta replicas, the presumed leader first.
func (s *Service) listMetaAddresses(ctx context.Context) []string {
	var addresses []string
	if meta, err := s.node.GetReplica(ctx, catalog.MetaGroupID); err == nil {
		for _, storeID := range append([]uint64{meta.LeaderStoreId}, catalog.ListVoters(meta.Group)...) {
			addresses = append(addresses, s.getAddress(storeID))
		}
	}
	s.locator.mu.Lock()
	addresses = append(addresses, s.locator.metaAddresses...)
	s.locator.mu.Unlock()
	seen := map[string]bool{"": true}
	return slices.DeleteFunc(addresses, func(address string) bool {
		isDuplicate := seen[address]
		seen[address] = true
		return isDuplicate
	})
}

// findLeader returns the cached route, or searches once. Concurrent callers share a search.
func (s *Service) findLeader(ctx context.Context) (*leaderRoute, error) {
	if route := s.locator.getRoute(); route != nil {
		return route, nil
	}
	select {
	case <-s.startLeaderSearch():
	case <-ctx.Done():
	}
	if route := s.locator.getRoute(); route != nil {
		return route, nil
	}
	return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "%s", s.locator.explainOutage(s.config.Address))
}

func (s *Service) startLeaderSearch() <-chan singleflight.Result {
	return s.locator.searches.DoChan("", func() (any, error) {
		s.locator.recordSearch(s.searchLeader(s.ctx))
		return nil, nil
	})
}

// searchLeader probes the known meta replicas and follows their hints. A few
// random join addresses and persisted node addresses lead it to a meta group
// that has moved, or that this process has not seen yet.
func (s *Service) searchLeader(ctx context.Context) (leaderAddress string, unreachable []string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	type probeResult struct {
		address  string
		identity *metapb.Identity
	}
	results := make(chan probeResult)
	probed, pendingCount := map[string]bool{}, 0
	startProbes := func(addresses []string) {
		for _, address := range addresses {
			if probed[address] {
				continue
			}
			probed[address] = true
			pendingCount++
			go func() {
				identity, _ := s.probe(ctx, address, &metapb.ProbeRequest{}) // nil if unreachable
				results <- probeResult{address, identity}
			}()
		}
	}
	startProbes(s.listMetaAddresses(ctx))
	if pendingCount == 0 || s.locator.getOutage() > 0 {
		startProbes(sampleAddresses(s.listJoinAddresses(), 2))
		startProbes(sampleAddresses(slices.Collect(maps.Values(s.node.ListAddresses())), 2))
	}
	for ; pendingCount > 0; pendingCount-- {
		result := <-results
		identity := result.identity
		if identity != nil && identity.ClusterId == s.node.ClusterID() {
			if err := checkPeerVersion(identity); err != nil {
				s.locator.versionWarning.Do(func() { s.logger.Warn("a node of the cluster runs an earlier release", "error", err) })
				identity = nil
			}
		}
		if identity == nil {
			unreachable = append(unreachable, result.address)
		}
		if leaderAddress != "" || identity.GetClusterId() != s.node.ClusterID() {
			continue
		}
		s.locator.setMetaAddresses(identity.GetMetaAddresses()[:min(len(identity.GetMetaAddresses()), maxJoinProbes)])
		if identity.GetLeading() {
			leaderAddress = identity.Address
			cancel()
		} else {
			startProbes(identity.GetMetaAddresses())
		}
	}
	slices.Sort(unreachable)
	return leaderAddress, unreachable
}

// runOnLeader answers a request with local if this node runs the controller,
// and otherwise forwards it with remote. It retries across leader changes, so
// the request must be idempotent.
func runOnLeader[Request, Response any](
	ctx context.Context, s *Service, request Request,
	local func(*leader, context.Context, Request) (*Response, error),
	remote func(api.ClusterClient, context.Context, Request, ...grpc.CallOption) (*Response, error),
) (*Response, error) {
	return runOnLeaderVia(ctx, s, request, local, api.NewClusterClient, remote)
}

// runOnLeaderVia is runOnLeader for a method of any service.
func runOnLeaderVia[Stub, Request, Response any](
	ctx context.Context, s *Service, request Request, local func(*leader, context.Context, Request) (*Response, error),
	newStub func(grpc.ClientConnInterface) Stub, remote func(Stub, context.Context, Request, ...grpc.CallOption) (*Response, error),
) (*Response, error) {
	if s.node.ClusterID() == 0 {
		return nil, api.NewNotJoinedError(s.config.Address)
	}
	deadline := time.Now().Add(leaderTimeout)
	outcome := api.Outcome_OUTCOME_REFUSED
	for {
		var response *Response
		var err error
		// answer is the error that the meta leader's handler has returned, if any.
		var answer *api.Error
		forward := func(value string) func(context.Context, pooledChannel) error {
			return func(ctx context.Context, channel pooledChannel) (err error) {
				ctx = metadata.AppendToOutgoingContext(api.WithClusterID(ctx, s.node.ClusterID()), forwardedKey, value)
				response, err = remote(newStub(channel), ctx, request)
				if len(status.Convert(err).Details()) > 0 {
					answer = api.AsError(err)
				}
				return err
			}
		}
		l := s.getLeader()
		switch {
		case l != nil:
			response, err = local(l, ctx, request)
		case isForwarded(ctx) && (!isRelayed(ctx) || s.locator.getRoute() == nil):
			err = s.refuseAsFollower()
		default:
			err = s.callLeader(ctx, forward("1"))
			if !isForwarded(ctx) && api.GetCode(err) == api.Code_CODE_NOT_LEADER && api.AsError(err).Outcome == api.Outcome_OUTCOME_REFUSED {
				err = s.relayToLeader(ctx, err, forward(relayValue))
			}
		}
		if err == nil {
			return response, nil
		}
		failure := api.AsError(err).CloneVT()
		if failure.Outcome == api.Outcome_OUTCOME_UNKNOWN {
			outcome = failure.Outcome
		}
		failure.Outcome = outcome
		if failure.Code != api.Code_CODE_NOT_LEADER || isForwarded(ctx) {
			return nil, failure
		}
		if time.Now().After(deadline) || !wakeup.Sleep(ctx, leaderRetryDelay) {
			failure.Code, failure.Message = api.Code_CODE_UNAVAILABLE, "the meta group is unavailable: "+failure.Message
			if answer.GetCode() == api.Code_CODE_UNAVAILABLE {
				failure.Message = answer.Message
			}
			return nil, failure
		}
	}
}

func isForwarded(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, forwardedKey)) > 0
}

func isRelayed(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, forwardedKey), relayValue)
}

// relayToLeader makes call through a meta replica that answered the last search, because the link to the
// leader alone may be cut. If that replica reaches no leader either, the error has the message of refusal.
func (s *Service) relayToLeader(ctx context.Context, refusal error, call func(context.Context, pooledChannel) error) error {
	unreachable := s.locator.listUnreachable()
	if len(unreachable) == 0 || ctx.Err() != nil {
		return refusal
	}
	relays := slices.DeleteFunc(s.listMetaAddresses(ctx), func(address string) bool {
		return address == s.config.Address || slices.Contains(unreachable, address)
	})
	if len(relays) == 0 {
		return refusal
	}
	err := call(ctx, pooledChannel{s.connections, relays[rand.IntN(len(relays))]})
	if err != nil && isLeaderLost(api.AsError(err)) {
		return &api.Error{Code: api.Code_CODE_NOT_LEADER, Outcome: api.AsError(err).Outcome, Message: refusal.Error()}
	}
	return err
}

// isLeaderLost reports whether failure means that the called node is unreachable, or does not lead the meta group.
func isLeaderLost(failure *api.Error) bool {
	isUnreachable := failure.Outcome == api.Outcome_OUTCOME_UNKNOWN &&
		(failure.Code == api.Code_CODE_UNAVAILABLE || failure.Code == api.Code_CODE_TIMEOUT)
	return isUnreachable || failure.Code == api.Code_CODE_NOT_LEADER || failure.Code == api.Code_CODE_WRONG_CLUSTER
}

func (s *Service) refuseAsFollower() error {
	return api.Refusedf(api.Code_CODE_NOT_LEADER, "node %s does not lead the meta group", s.config.Address)
}

// callLeader makes one call to the meta leader. If the leader is unknown,
// unreachable, deposed or replaced by a node of another cluster,
// the error's code is NOT_LEADER.
func (s *Service) callLeader(ctx context.Context, call func(context.Context, pooledChannel) error) error {
	route, err := s.findLeader(ctx)
	if err != nil {
		return api.Refusedf(api.Code_CODE_NOT_LEADER, "%v", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(route.superseded, cancel)()
	failure := api.AsError(call(ctx, pooledChannel{s.connections, route.address}))
	if failure == nil {
		return nil
	}
	if isLeaderLost(failure) {
		s.locator.suspect(route)
		return &api.Error{Code: api.Code_CODE_NOT_LEADER, Outcome: failure.Outcome, Message: route.address + ": " + failure.Message}
	}
	return failure
}

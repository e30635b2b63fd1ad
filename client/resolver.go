package client

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	maxNamesPerRequest = 10000
	lookupTimeout      = 5 * time.Second
)

// resolver merges the route lookups of all callers. One round runs at a time,
// and names that arrive meanwhile share the next round.
type resolver struct {
	client *Client

	mutex     sync.Mutex
	next      *lookup
	isRunning bool
}

// lookup is one round. Once done is closed, routes has an entry for each of its
// names, which holds either a route or an error.
type lookup struct {
	done   chan struct{}
	mutex  sync.Mutex
	routes map[string]*api.Route
	// hasAnswer is set once any node has responded.
	hasAnswer bool
}

// enqueue returns a round that starts after this call and includes names.
func (r *resolver) enqueue(names []string) *lookup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.next == nil {
		r.next = &lookup{done: make(chan struct{}), routes: make(map[string]*api.Route)}
	}
	for _, name := range names {
		r.next.routes[name] = nil
	}
	if !r.isRunning {
		r.isRunning = true
		go r.run()
	}
	return r.next
}

func (r *resolver) run() {
	for {
		r.mutex.Lock()
		current := r.next
		r.next, r.isRunning = nil, current != nil
		r.mutex.Unlock()
		if current == nil {
			return
		}
		r.resolve(current)
		close(current.done)
	}
}

// resolve asks one node, which is enough if it reaches the meta group. Otherwise its
// routes are incomplete and may be outdated, so the remaining names go to every other
// configured node, twice as many nodes at a time in each step.
func (r *resolver) resolve(current *lookup) {
	seeds := r.client.seeds
	first := r.client.newAnyNodeRouter().chooseNode()
	usable := []*node{first}
	var suspected []*node
	for _, index := range rand.Perm(len(seeds)) {
		if seed := seeds[index]; seed != first && seed.checkUsable() {
			usable = append(usable, seed)
		} else if seed != first {
			suspected = append(suspected, seed)
		}
	}
	// Without any answer a caller falls back on a cached route, so an outdated suspicion must not cause that.
	if r.queryNodes(usable, current); !current.hasAnswer {
		r.queryNodes(suspected, current)
	}
}

func (r *resolver) queryNodes(nodes []*node, current *lookup) {
	names := slices.Collect(maps.Keys(current.routes))
	for nodeCount := 1; len(nodes) > 0 && len(names) > 0; nodeCount = min(2*nodeCount, len(nodes)) {
		var requests sync.WaitGroup
		for _, target := range nodes[:nodeCount] {
			requests.Go(func() {
				var err error
				for chunk := range slices.Chunk(names, maxNamesPerRequest) {
					err = r.queryNode(target, chunk, current, err)
				}
			})
		}
		requests.Wait()
		nodes = nodes[nodeCount:]
		names = slices.DeleteFunc(names, func(name string) bool { return isConfirmed(current.routes[name]) })
	}
}

// queryNode asks target, unless err, the failure of its previous request, is set. A node answers large requests
// one at a time, so concurrent ones would only use up each other's timeout.
func (r *resolver) queryNode(target *node, names []string, current *lookup, err error) error {
	ctx, cancel := context.WithTimeout(r.client.lifetime, lookupTimeout)
	defer cancel()
	var response *api.Routes
	if err == nil {
		err = runAttempt(ctx, r.client.newAnyNodeRouter(), target, func(ctx context.Context, target *node) (err error) {
			response, err = invoke(ctx, target, controlConnection, api.NewClusterClient, api.ClusterClient.ResolveGroups,
				&api.ResolveGroupsRequest{Groups: names})
			return err
		})
	}
	if err != nil {
		target.checkLiveness()
	} else if len(response.Routes) != len(names) {
		err = api.Refusedf(api.Code_CODE_INTERNAL, "node %s returned %d routes for %d names", target.address, len(response.Routes), len(names))
	}
	failed := &api.Route{Error: api.AsError(err)}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	current.hasAnswer = current.hasAnswer || err == nil
	for i, name := range names {
		route := failed
		if err == nil {
			route = response.Routes[i]
		}
		// Of two stale routes, the one with the higher ID is the later.
		if known := current.routes[name]; !isDefinite(known) || (known.Stale && (isConfirmed(route) || route.GroupId > known.GroupId)) {
			current.routes[name] = route
		}
	}
	return err
}

// findLookupRejection is findLastingRejection for lookups, which try every seed. failure is the latest one, or nil.
func (c *Client) findLookupRejection(failure *api.Error, failingFor time.Duration) *api.Error {
	if failure.GetCode() != api.Code_CODE_UNAVAILABLE {
		return nil
	}
	for _, seed := range c.seeds {
		if rejection := seed.findLastingRejection(failingFor); rejection != nil {
			return rejection
		}
	}
	return nil
}

// isDefinite reports whether route can answer a caller.
func isDefinite(route *api.Route) bool { return route != nil && !isRoutable(route.Error.GetCode()) }

// isConfirmed reports whether asking another node is unnecessary.
func isConfirmed(route *api.Route) bool { return isDefinite(route) && !route.Stale }

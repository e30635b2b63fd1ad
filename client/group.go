package client

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// Group is a handle to one log. It pins the group's ID: once the group is
// deleted, its calls fail with CODE_GROUP_NOT_FOUND even if the name is reused.
// A handle needs no closing: the client frees those that the program has dropped and not opened recently.
type Group struct {
	client *Client
	name   string
	id     uint64

	appends         pipeline
	usage           usage
	uploadProducers producerPool
	// bulkPipeline is that of blocking bulk calls, which they use once isConcurrent is set.
	bulkPipeline atomic.Pointer[pipeline]
	isConcurrent atomic.Bool
	bulkUsage    usage

	route atomic.Pointer[route]
	// replicaCount is that of the route by which the name was last opened.
	replicaCount atomic.Uint32
	// replicaSeed spreads the follower reads of different clients.
	replicaSeed int
	// term, firstOffset and nextOffset are the highest values seen in any response.
	term, firstOffset, nextOffset atomic.Uint64
	// offsetExpiryTime is when nextOffset stops being recent, in nanoseconds since clockOrigin.
	offsetExpiryTime atomic.Int64

	lastProbe    atomic.Pointer[probeResult]
	isProbing    atomic.Bool
	isRefreshing atomic.Bool
	// isDeleted is the result of the latest lookup.
	isDeleted atomic.Bool
	// isIDUnconfirmed means that the name was last opened by a stale route, so the ID may have been deleted before that.
	isIDUnconfirmed atomic.Bool
	// hasLinkTimedOut is node.hasLinkTimedOut for a replica that lags while the node's other groups are linked.
	hasLinkTimedOut atomic.Bool
}

// Name returns the group's name.
func (g *Group) Name() string { return g.name }

// ID returns the group's ID, which is never reused.
func (g *Group) ID() uint64 { return g.id }

// GetRoute returns the replicas and the leader that the client last heard of.
// It sends no request; GetStatus returns the current ones.
func (g *Group) GetRoute() *api.Route {
	route := g.route.Load()
	result := &api.Route{Group: g.name, GroupId: g.id, ReplicaCount: g.replicaCount.Load(), Stale: g.isIDUnconfirmed.Load()}
	for _, replica := range route.replicas {
		result.Replicas = append(result.Replicas, replica.address)
	}
	if route.leader != nil {
		result.Leader = route.leader.address
	}
	return result
}

// OpenGroup returns the group that currently has that name.
func (c *Client) OpenGroup(ctx context.Context, name string) (*Group, error) {
	return getFirst(c.OpenGroups(ctx, []string{name}))
}

// OpenGroups is OpenGroup for many names, in few requests. It fails if any name does.
func (c *Client) OpenGroups(ctx context.Context, names []string) ([]*Group, error) {
	return c.collectGroups(ctx, names, func(names []string) (map[string]*api.Route, error) {
		lookup := c.resolver.enqueue(names)
		select {
		case <-lookup.done:
		case <-ctx.Done():
			return nil, nil
		}
		routes := make(map[string]*api.Route, len(names))
		for _, name := range names {
			routes[name] = lookup.routes[name]
			if cached := c.groups.find(name); !isDefinite(routes[name]) && cached != nil && !cached.isDeleted.Load() {
				routes[name] = cached.GetRoute()
				routes[name].Stale = true
			}
		}
		return routes, nil
	})
}

// CreateGroup creates a group with 3 or 5 replicas; 0 means 3. If the group
// exists, CreateGroup opens it, or fails with CODE_CONFLICT if it has fewer replicas.
func (c *Client) CreateGroup(ctx context.Context, name string, replicaCount int) (*Group, error) {
	return getFirst(c.CreateGroups(ctx, []string{name}, replicaCount))
}

// CreateGroups is CreateGroup for many names, in few requests. After an error,
// some of the groups may exist.
func (c *Client) CreateGroups(ctx context.Context, names []string, replicaCount int) ([]*Group, error) {
	return c.CreateGroupsWith(ctx, names, CreateOptions{ReplicaCount: replicaCount})
}

// CreateOptions describes new groups. It changes no existing one.
type CreateOptions struct {
	// ReplicaCount is as for CreateGroup. With Like, it must be 0 or the count of that group.
	ReplicaCount int
	// Like names a group whose nodes the new groups get, as the children of a split should.
	Like string
	// Placement defaults to that of Like, or else to PLACEMENT_AUTO.
	Placement *api.Placement
}

// CreateGroupsWith is CreateGroups with further options.
func (c *Client) CreateGroupsWith(ctx context.Context, names []string, options CreateOptions) ([]*Group, error) {
	if err := api.ValidateReplicaCount(options.ReplicaCount); err != nil && options.ReplicaCount != 0 {
		return nil, err
	}
	request := &api.CreateGroupsRequest{ReplicaCount: uint32(options.ReplicaCount), Like: options.Like}
	if options.Placement != nil {
		request.Placement = *options.Placement
	} else if options.Like != "" {
		model, err := c.OpenGroup(ctx, options.Like)
		if err != nil {
			return nil, err
		}
		status, err := model.GetStatus(ctx, ReadOptions{})
		if err != nil {
			return nil, err
		}
		request.Placement = status.Placement
	}
	// A node of an earlier release would ignore both fields.
	if request.Like != "" || request.Placement != api.Placement_PLACEMENT_AUTO {
		if status, err := c.GetClusterStatus(ctx); err != nil {
			return nil, err
		} else if status.ClusterVersion < pb.ClusterVersion5 {
			return nil, api.Refusedf(api.Code_CODE_UPGRADE_REQUIRED, "a creation with like or placement needs cluster version %d, and the cluster is at version %d", pb.ClusterVersion5, status.ClusterVersion)
		}
	}
	return c.collectGroups(ctx, names, func(names []string) (map[string]*api.Route, error) { return c.sendCreations(ctx, names, request) })
}

// sendCreations sends template for names, and returns the routes by name.
func (c *Client) sendCreations(ctx context.Context, names []string, template *api.CreateGroupsRequest) (map[string]*api.Route, error) {
	routes := make(map[string]*api.Route, len(names))
	for chunk := range slices.Chunk(names, maxNamesPerRequest) {
		request := template.CloneVT()
		request.Groups = chunk
		response, err := changeCatalog(ctx, c, api.ClusterClient.CreateGroups, request)
		if err != nil {
			return nil, err
		}
		for i, route := range response.Routes[:min(len(chunk), len(response.Routes))] {
			routes[chunk[i]] = route
		}
	}
	return routes, nil
}

// ListGroups returns the groups whose name starts with prefix, ordered by name.
func (c *Client) ListGroups(ctx context.Context, prefix string) ([]*api.Route, error) {
	return c.listGroups(ctx, prefix, false)
}

// ListStaleGroups is ListGroups without a meta majority. The result may lack groups, and may have deleted ones.
func (c *Client) ListStaleGroups(ctx context.Context, prefix string) ([]*api.Route, error) {
	return c.listGroups(ctx, prefix, true)
}

func (c *Client) listGroups(ctx context.Context, prefix string, isStale bool) ([]*api.Route, error) {
	var routes []*api.Route
	router := c.newAnyNodeRouter()
	for after := ""; ; {
		page, err := callCluster(ctx, c, router, api.ClusterClient.ListGroups, &api.ListGroupsRequest{Prefix: prefix, After: after, Stale: isStale})
		if err != nil {
			return nil, err
		}
		routes = append(routes, page.Routes...)
		if after = page.NextPage; after == "" {
			return routes, nil
		}
	}
}

// collectGroups calls fetchRoutes for the names without a definite answer until none is left.
func (c *Client) collectGroups(ctx context.Context, names []string, fetchRoutes func([]string) (map[string]*api.Route, error)) ([]*Group, error) {
	for _, name := range names {
		if err := api.ValidateName("group", name); err != nil {
			return nil, err
		}
	}
	groups := make([]*Group, len(names))
	var lastFailure *api.Error
	startTime := time.Now()
	for remaining, roundCount := names, 0; len(remaining) > 0; roundCount++ {
		if roundCount > 0 {
			c.sleep(ctx, computeRetryDelay(roundCount, time.Since(startTime)))
		}
		if err := c.checkContext(ctx, lastFailure); err != nil {
			return nil, err
		}
		if rejection := c.findLookupRejection(lastFailure, time.Since(startTime)); rejection != nil {
			return nil, rejection
		}
		routes, err := fetchRoutes(remaining)
		if err != nil {
			return nil, err
		}
		remaining = nil
		for i, name := range names {
			switch route := routes[name]; {
			case groups[i] != nil:
			case !isDefinite(route):
				remaining = append(remaining, name)
				if route != nil {
					lastFailure = route.Error
				}
			case route.Error != nil:
				return nil, route.Error
			default:
				groups[i] = c.registerGroup(name, route)
			}
		}
	}
	return groups, nil
}

// registerGroup returns the one handle of a group, so that all callers share
// its route and its batches.
func (c *Client) registerGroup(name string, found *api.Route) *Group {
	group := &Group{client: c, name: name, id: found.GroupId, replicaSeed: rand.N(math.MaxInt16)}
	group.appends.initialize(group)
	if group.setRoute(found.Replicas, found.Leader); group.route.Load() == nil {
		group.route.Store(&route{replicas: c.seeds})
	}
	group.isIDUnconfirmed.Store(found.Stale)
	group.replicaCount.Store(found.ReplicaCount)

	cached := c.groups.add(group)
	if cached != nil && cached.id > group.id && found.Stale {
		return cached
	}
	if cached == nil || cached.id != group.id {
		return group
	}
	cached.isIDUnconfirmed.Store(found.Stale)
	cached.replicaCount.Store(found.ReplicaCount)
	cached.mergeRoute(found)
	return cached
}

func getFirst(groups []*Group, err error) (*Group, error) {
	if err != nil {
		return nil, err
	}
	return groups[0], nil
}

// storeMax sets maximum to value unless it is already higher.
func storeMax(maximum *atomic.Uint64, value uint64) {
	for current := maximum.Load(); value > current && !maximum.CompareAndSwap(current, value); {
		current = maximum.Load()
	}
}

// generateID returns a random nonzero producer ID or fence token.
func generateID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

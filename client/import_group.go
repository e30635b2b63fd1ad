package client

import (
	"context"
	"time"

	"github.com/milvale/sidelog/api"
)

// lookUpGroups resolves the names of all groups in one round, and creates the missing ones together.
func (p *ImportPlan) lookUpGroups(ctx context.Context) {
	groups, names := listGroupPlans(p.groups, func(g *groupPlan) bool { return g.group == nil })
	if len(groups) == 0 {
		return
	}
	lookup := p.client.resolver.enqueue(names)
	for _, g := range groups {
		g.lookup, g.lookupStartTime = lookup, time.Now()
	}
	select {
	case <-lookup.done:
	case <-ctx.Done():
		return
	}
	routes := lookup.routes
	if p.options.CreateGroups {
		// This supersedes the earlier deletions of the existing groups. One that needs its leader for that must not delay the others.
		_, names = listGroupPlans(groups, func(g *groupPlan) bool {
			route := routes[g.name]
			return isConfirmed(route) && route.Error == nil && !route.HasDeletionAttempt
		})
		routes, _ = p.client.sendCreations(ctx, names, &api.CreateGroupsRequest{ExistingOnly: true}) // resolveGroup tries the remaining groups.
	}
	for _, g := range groups {
		if route := routes[g.name]; route != nil && route.Error == nil {
			g.group = p.client.registerGroup(g.name, route)
		}
	}
	groups, names = listGroupPlans(groups, func(g *groupPlan) bool { return g.shouldCreate(lookup.routes[g.name]) })
	// After an error, resolveGroup tries each group alone.
	created, _ := p.client.CreateGroups(ctx, names, p.options.ReplicaCount)
	for index, group := range created {
		groups[index].group = group
	}
}

func listGroupPlans(all []*groupPlan, isSelected func(*groupPlan) bool) (groups []*groupPlan, names []string) {
	for _, g := range all {
		if isSelected(g) {
			groups, names = append(groups, g), append(names, g.name)
		}
	}
	return groups, names
}

func (g *groupPlan) shouldCreate(route *api.Route) bool {
	return g.options.CreateGroups && route.GetError().GetCode() == api.Code_CODE_GROUP_NOT_FOUND
}

// resolveGroup sets group and router. It does not wait for a lookup, so it fails while one is running.
func (g *groupPlan) resolveGroup(ctx context.Context) (err error) {
	if g.group == nil && isDone(g.lookup.done) {
		switch route := g.lookup.routes[g.name]; {
		case !isDefinite(route):
			g.lookup, g.lookupFailure = g.client.resolver.enqueue([]string{g.name}), route.GetError().GetMessage()
			if rejection := g.client.findLookupRejection(route.GetError(), time.Since(g.lookupStartTime)); rejection != nil {
				return rejection
			}
		case g.shouldCreate(route):
			g.group, err = g.client.CreateGroup(ctx, g.name, g.options.ReplicaCount)
		case route.Error != nil:
			err = route.Error
		case g.options.CreateGroups && !isConfirmed(route):
			// A creation would occupy one of the maxGroupChecks until its timeout, whereas lookups are batched.
			g.lookup, g.lookupFailure = g.client.resolver.enqueue([]string{g.name}), "the meta group is unavailable, which an import needs only if it may create groups"
		case g.options.CreateGroups:
			g.group, err = g.retainGroup(ctx, route)
		default:
			g.group = g.client.registerGroup(g.name, route)
		}
	}
	switch {
	case err != nil:
		return err
	case g.group == nil:
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "no node has said where group %q is: %s", g.name, g.lookupFailure)
	case g.router == nil:
		g.lookup, g.router = nil, g.group.newFailFastRouter()
	}
	return nil
}

// retainGroup supersedes the earlier deletions of the group that found describes. If one has taken effect, it creates the name again.
func (g *groupPlan) retainGroup(ctx context.Context, found *api.Route) (*Group, error) {
	var routes map[string]*api.Route
	err := g.callWithQueryTimeout(ctx, func(ctx context.Context) (err error) {
		routes, err = g.client.sendCreations(ctx, []string{g.name}, &api.CreateGroupsRequest{ExistingOnly: true})
		return err
	})
	switch route := routes[g.name]; {
	case api.GetCode(err) == api.Code_CODE_PERMISSION_DENIED:
		// The group will refuse the files too.
		return g.client.registerGroup(g.name, found), nil
	case err != nil:
		return nil, err
	case route == nil || g.shouldCreate(route):
		return g.client.CreateGroup(ctx, g.name, g.options.ReplicaCount)
	case route.Error != nil:
		return nil, route.Error
	default:
		return g.client.registerGroup(g.name, route), nil
	}
}

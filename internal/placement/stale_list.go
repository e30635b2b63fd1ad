package placement

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/parallel"
)

// listStaleGroups merges one page of the catalogs of this node and of the reachable meta replicas.
func (s *Service) listStaleGroups(ctx context.Context, request *api.ListGroupsRequest) *api.Routes {
	pages := []*api.Routes{s.listLocalGroups(ctx, request)}
	if isForwarded(ctx) {
		return pages[0]
	}
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(api.WithClusterID(ctx, s.node.ClusterID()), forwardedKey, "1"), probeTimeout)
	defer cancel()
	return mergePages(append(pages, parallel.Map(s.listMetaAddresses(ctx), maxJoinProbes, func(address string) *api.Routes {
		page, _ := api.NewClusterClient(pooledChannel{s.connections, address}).ListGroups(ctx, request) // nil if unreachable
		return page
	})...))
}

// listLocalGroups returns nil if ctx ends first.
func (s *Service) listLocalGroups(ctx context.Context, request *api.ListGroupsRequest) (page *api.Routes) {
	_ = s.catalogGate.run(ctx, true, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		names, nextPage := s.catalog.ListNames(request.Prefix, request.After, groupsPerPage)
		page = &api.Routes{NextPage: nextPage}
		for _, name := range names {
			page.Routes = append(page.Routes, s.catalog.BuildRoute(s.catalog.FindGroup(name).Config))
		}
	})
	return page
}

// mergePages ends where the first of the pages that have a successor ends.
func mergePages(pages []*api.Routes) *api.Routes {
	merged, routes := &api.Routes{}, map[string]*api.Route{}
	for _, page := range pages {
		if next := page.GetNextPage(); next != "" && (merged.NextPage == "" || next < merged.NextPage) {
			merged.NextPage = next
		}
		for _, route := range page.GetRoutes() {
			routes[route.Group] = chooseRoute(routes[route.Group], route)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(routes)) {
		if merged.NextPage == "" || name <= merged.NextPage {
			merged.Routes = append(merged.Routes, routes[name])
		}
	}
	return merged
}

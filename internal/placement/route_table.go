package placement

// The meta leader's side of package routes. The table changes under Service.mu together with the
// catalog and the controller, so it never differs from them. Reading it needs only its own lock.

import (
	"context"
	"sync/atomic"

	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/placement/routes"
)

// routePublisher keeps a routes.Table up to date.
type routePublisher struct {
	table *routes.Table
	// catalogVersion is Service.nextOffset.
	catalogVersion atomic.Uint64
}

// loadRoutes fills the table from a catalog that no controller has changed yet.
func (p *routePublisher) loadRoutes(records []*metapb.Group, catalogVersion uint64) {
	names := make([]string, len(records))
	for index, record := range records {
		names[index] = record.Config.Name
	}
	p.table = routes.NewTable(len(records))
	p.table.Update(names, func(index int) *metapb.RouteEntry {
		if record := records[index]; record.Config.GroupId != catalog.MetaGroupID {
			return routes.NewEntry(record, record.Config)
		}
		return nil
	})
	p.catalogVersion.Store(catalogVersion)
}

// buildEntry returns nil for a nil record. It needs the lock.
func (l *leader) buildEntry(record *metapb.Group) *metapb.RouteEntry {
	if record == nil {
		return nil
	}
	return l.controller.BuildRouteEntry(record)
}

// publishRoutes updates the entries of names, and whatever the controller has changed. It needs the lock.
func (l *leader) publishRoutes(names []string, hasChangedStores bool) {
	committed := l.service.catalog
	changedNames, hasCheckedLiveness := l.controller.TakeRouteChanges()
	if hasChangedStores || hasCheckedLiveness {
		l.routes.table.SetStores(committed.Stores, l.controller.ListLiveStores(), l.controller.HasFirstReports())
	}
	if names = append(names, changedNames...); len(names) > 0 {
		l.routes.table.Update(names, func(index int) *metapb.RouteEntry { return l.buildEntry(committed.FindGroup(names[index])) })
	}
	l.routes.catalogVersion.Store(l.service.nextOffset)
}

func (l *leader) fetchRoutes(ctx context.Context, request *metapb.FetchRoutesRequest) (response *metapb.FetchRoutesResponse, err error) {
	if err := l.confirm(ctx); err != nil {
		return nil, err
	}
	err = l.service.tableGate.run(ctx, len(request.Names)+len(request.Queries)*queryWeight > maxUngatedWeight, func() {
		// A version that is newer than the entries would let a change pass whose caller has not seen them.
		catalogVersion := l.routes.catalogVersion.Load()
		response = l.routes.table.Fetch(request)
		response.CatalogVersion = catalogVersion
	})
	return response, err
}

func (p *peerServer) FetchRoutes(ctx context.Context, request *metapb.FetchRoutesRequest) (*metapb.FetchRoutesResponse, error) {
	if err := p.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	return p.service.fetchRoutes(ctx, request)
}

// fetchRoutes is a routes.FetchFunc.
func (s *Service) fetchRoutes(ctx context.Context, request *metapb.FetchRoutesRequest) (*metapb.FetchRoutesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request.ClusterId = s.node.ClusterID()
	return runOnLeaderVia(ctx, s, request, (*leader).fetchRoutes, metapb.NewPeerClient, metapb.PeerClient.FetchRoutes)
}

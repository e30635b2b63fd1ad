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
	p.table.Update(names, func(index int, _ *metapb.RouteEntry) *metapb.RouteEntry {
		if record := records[index]; record.Config.GroupId != catalog.MetaGroupID {
			return routes.NewEntry(record, record.Config)
		}
		return nil
	})
	p.catalogVersion.Store(catalogVersion)
}

// publishRoutes calls control.Controller.PublishRoutes. It needs the lock.
func (l *leader) publishRoutes(names []string, hasChangedStores bool) {
	l.controller.PublishRoutes(l.routes.table, l.service.catalog, names, hasChangedStores)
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

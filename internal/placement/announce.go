package placement

import (
	"context"
	"maps"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

// probeUnknownStores probes the stores that have yet to report, until ctx ends. The probe
// announces this leader to a node whose report still waits for a paused former one, and its
// result tells a node that is slow to report from one that is down.
func (l *leader) probeUnknownStores(ctx context.Context) {
	for {
		var addresses map[uint64]string
		l.inspect(func(c *control.Controller) { addresses = c.ListUnknownStores() })
		parallel.Map(slices.Collect(maps.Keys(addresses)), storeConcurrency, func(storeID uint64) error {
			l.service.connections.reconnect(ctx, addresses[storeID])
			identity, err := l.service.probe(ctx, addresses[storeID], &metapb.ProbeRequest{})
			l.inspect(func(c *control.Controller) {
				if identity.GetStoreId() == storeID {
					c.ExtendReportWait(storeID)
				} else if api.GetCode(err) == api.Code_CODE_UNAVAILABLE {
					c.EndReportWait(storeID)
				}
			})
			return err
		})
		if !wakeup.Sleep(ctx, control.ReportInterval) {
			return
		}
	}
}

// observeLeaderClaim searches for the meta leader if the node at address claims to lead and the route
// leads elsewhere. The claim alone changes no route, because it may come from a deposed leader.
func (s *Service) observeLeaderClaim(address string) {
	if route := s.locator.getRoute(); route == nil || route.address != address {
		s.locator.suspect(route)
		s.startLeaderSearch()
		wakeup.Notify(s.wakeReporter)
	}
}

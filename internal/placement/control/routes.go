package control

import (
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/placement/routes"
)

// routeChanges holds what may have changed the routes without a mutation.
type routeChanges struct {
	// names are those of the groups with another configuration, leader, term or epoch.
	names              []string
	hasCheckedLiveness bool
}

// TakeRouteChanges returns the changes since its last call.
func (c *Controller) TakeRouteChanges() (names []string, hasCheckedLiveness bool) {
	changes := c.routeChanges
	c.routeChanges = routeChanges{}
	return changes.names, changes.hasCheckedLiveness
}

// setLeadership is the only way to change these fields of a group that the catalog has.
func (c *Controller) setLeadership(g *group, leader, term, epoch uint64) {
	if g.leader != leader || g.term != term || g.epoch != epoch {
		g.leader, g.term, g.epoch = leader, term, epoch
		c.routeChanges.names = append(c.routeChanges.names, g.config.Name)
	}
}

// BuildRouteEntry returns the route of a committed record, with what the reports add to it.
func (c *Controller) BuildRouteEntry(record *metapb.Group) *metapb.RouteEntry {
	g := c.groups[record.Config.GroupId]
	if g == nil { // Its deletion is not committed yet.
		return routes.NewEntry(record, record.Config)
	}
	entry := routes.NewEntry(record, g.config)
	entry.Name, entry.LeaderStoreId, entry.Term, entry.Epoch = record.Config.Name, g.leader, g.term, g.epoch
	return entry
}

// ListLiveStores returns the set of the live stores' IDs.
func (t *storeTable) ListLiveStores() map[uint64]bool {
	liveStores := make(map[uint64]bool, len(t.stores))
	for storeID, s := range t.stores {
		if s.live {
			liveStores[storeID] = true
		}
	}
	return liveStores
}

// HasFirstReports reports whether each store has reported all its replicas, or is down.
func (t *storeTable) HasFirstReports() bool { return t.warm && t.checkAllLivenessKnown() == nil }

package control

import (
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/placement/routes"
)

// routeChanges holds what may have changed the routes without a mutation.
type routeChanges struct {
	// groups have another configuration, leader, term or epoch.
	groups             []*group
	hasCheckedLiveness bool
}

// PublishRoutes brings table up to date with committed, in which the groups of names and, with hasChangedStores,
// the stores have changed, and with all that the controller has learned since the last call.
func (c *Controller) PublishRoutes(table *routes.Table, committed *catalog.Catalog, names []string, hasChangedStores bool) {
	changes := c.routeChanges
	c.routeChanges = routeChanges{}
	if hasChangedStores || changes.hasCheckedLiveness {
		// The first reports are complete once each store has sent all its replicas, or is down.
		table.SetStores(committed.Stores, c.listLiveStores(), c.warm && c.checkAllLivenessKnown() == nil)
	}
	recordCount := len(names)
	for _, g := range changes.groups {
		names = append(names, g.config.Name)
	}
	table.Update(names, func(index int, previous *metapb.RouteEntry) *metapb.RouteEntry {
		if index < recordCount {
			return c.BuildRouteEntry(committed.FindGroup(names[index]))
		}
		// previous stands in for the record, whose lookups would double the time of a new meta leader's first reports.
		g := changes.groups[index-recordCount]
		if previous.GetGroupId() != g.id { // The group's name is not committed yet, or no longer.
			return previous
		}
		entry := g.buildRouteEntry(nil, previous.Name)
		entry.ReplicaCount, entry.HasDeletionAttempt = previous.ReplicaCount, previous.HasDeletionAttempt
		return entry
	})
}

// setLeadership is the only way to change these fields of a group that the catalog has.
func (c *Controller) setLeadership(g *group, leader, term, epoch uint64) {
	if g.leader != leader || g.term != term || g.epoch != epoch {
		g.leader, g.term, g.epoch = leader, term, epoch
		c.routeChanges.groups = append(c.routeChanges.groups, g)
	}
}

// BuildRouteEntry returns the route of a committed record, with what the reports add to it. It returns nil for nil.
func (c *Controller) BuildRouteEntry(record *metapb.Group) *metapb.RouteEntry {
	if record == nil {
		return nil
	} else if g := c.groups[record.Config.GroupId]; g != nil {
		return g.buildRouteEntry(record, record.Config.Name)
	}
	return routes.NewEntry(record, record.Config) // Its deletion is not committed yet.
}

func (g *group) buildRouteEntry(record *metapb.Group, committedName string) *metapb.RouteEntry {
	entry := routes.NewEntry(record, g.config)
	entry.Name, entry.LeaderStoreId, entry.Term, entry.Epoch = committedName, g.leader, g.term, g.epoch
	return entry
}

func (t *storeTable) listLiveStores() map[uint64]bool {
	liveStores := make(map[uint64]bool, len(t.stores))
	for storeID, s := range t.stores {
		if s.live {
			liveStores[storeID] = true
		}
	}
	return liveStores
}

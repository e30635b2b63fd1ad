package control

import (
	"math"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/placement/routes"
)

// routeChecker publishes the routes as the meta leader does.
type routeChecker struct {
	controller *Controller
	table      *routes.Table
	// knownNames holds every name that the catalog has had.
	knownNames map[string]bool
}

// applyMutation applies a committed mutation, and publishes it if the simulation checks routes.
func (s *simulation) applyMutation(mutation *metapb.Mutation) {
	names := s.catalog.ListAffectedNames(mutation)
	s.catalog.Apply(mutation)
	if s.routes != nil {
		s.publishRoutes(names)
	}
}

func (s *simulation) publishRoutes(names []string) {
	if r := s.routes; r.controller != s.controller {
		r.controller, r.table = s.controller, routes.NewTable(0)
		names, _ = s.catalog.ListNames("", "", math.MaxInt)
	}
	for _, name := range names {
		s.routes.knownNames[name] = true
	}
	s.controller.PublishRoutes(s.routes.table, s.catalog, names, false)
}

func (s *simulation) requireRoutesMatchGroups() {
	s.publishRoutes(nil)
	for name := range s.routes.knownNames {
		expected, actual := s.controller.BuildRouteEntry(s.catalog.FindGroup(name)), s.routes.table.Fetch(&metapb.FetchRoutesRequest{Names: []string{name}}).Entries[0]
		if !expected.EqualVT(actual) && (expected != nil || actual.GroupId != 0) {
			require.Failf(s.t, "outdated route", "step %d: %v, expected %v", s.stepCount, actual, expected)
		}
	}
}

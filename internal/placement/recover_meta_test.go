package placement

import (
	"fmt"
	"testing"

	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

func TestMetaRecoveriesThatKnowDifferentStoresGetDifferentGenerations(t *testing.T) {
	// Store 1 has joined after the last report of store 3.
	first := survey{nodes: map[uint64]*metapb.Identity{2: {KnownAddresses: map[uint64]string{1: "a", 2: "b", 3: "c", 4: "d"}}}}
	second := survey{nodes: map[uint64]*metapb.Identity{3: {KnownAddresses: map[uint64]string{2: "b", 3: "c", 4: "d"}}}}
	var violation error
	if step := first.computeGenerationStep(); step == second.computeGenerationStep() {
		violation = fmt.Errorf("two catalogs issue the group IDs of generation %d", step)
	}
	knownbug.ExpectFailure(t, "Two meta recoveries that cannot reach each other can issue the same group IDs", violation)
}

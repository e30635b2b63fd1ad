package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/placement/catalog"
)

func TestRecoveredGroupAddsAStoreWithADamagedTableLast(t *testing.T) {
	for damagedID, intactID := range map[uint64]uint64{2: 3, 3: 2} {
		f := newRecoveryFixture(catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, []uint64{1, 2, 3}))
		formerID, err := f.CreateGroup("g", 3)
		require.NoError(t, err)
		f.ObserveDamagedTables(damagedID, 1)
		config, err := f.BeginRecovery(formerID, 1)
		require.NoError(t, err)
		require.NoError(t, f.FinishRecovery(formerID, config))
		g := f.groups[config.GroupId]
		g.leader = 1
		require.Equal(t, intactID, f.planStep(g).GetChange().GetStoreId())

		grown := catalog.NewDescriptor(config.GroupId, "g", []uint64{1, intactID})
		grown.Index = config.Index + 2
		f.observeConfig(g, grown)
		require.Equal(t, damagedID, f.planStep(g).GetChange().GetStoreId())
	}
}

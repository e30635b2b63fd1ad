package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

func TestSnapshotsSupersedeNoRequestWhileFewSettingsHaveChanged(t *testing.T) {
	var table changeTable
	unchanged := settingKey{groupName: "g"}
	table.recordSnapshot(10)
	table.recordSnapshot(20)
	require.NoError(t, table.checkUnchanged(unchanged, 1))

	mutation := &metapb.Mutation{}
	for storeID := range uint64(minRetainedChangeCount) {
		mutation.Stores = append(mutation.Stores, &metapb.Store{Id: storeID + 1})
	}
	table.recordMutation(catalog.New(), mutation, 21)
	table.recordSnapshot(30)
	table.recordSnapshot(40)
	require.Empty(t, table.versions)
	require.Error(t, table.checkUnchanged(settingKey{storeID: 1}, 20))
}

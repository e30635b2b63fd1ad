package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

func TestReturningReplicaIsKeptOnlyForRecordsThatItsSuccessorLacks(t *testing.T) {
	for name, test := range map[string]struct {
		storeID, lastTerm, nextOffset uint64
		isKept                        bool
	}{
		"the same log":               {3, 5, 10, false},
		"a later record":             {3, 5, 11, true},
		"a later term":               {3, 6, 8, false},
		"an overwritten record":      {3, 6, 9, true},
		"a replica that was scanned": {2, 5, 11, false},
	} {
		f := newRecoveryFixture(catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, []uint64{1, 2, 3}))
		f.activeVersion = pb.ClusterVersion4
		formerID, err := f.CreateGroup("g", 3)
		require.NoError(t, err)
		former := f.GetConfig(formerID)
		config, err := f.BeginRecovery(formerID, 1)
		require.NoError(t, err)
		require.NoError(t, f.FinishRecovery(formerID, config))
		f.KeepReplacedLogs(config.GroupId, []*metapb.ReplacedLog{{GroupId: formerID, LastTerm: 5, IntactOffset: 10, CommittedOffset: 8, MergedStoreIds: []uint64{1, 2}}})
		f.completeRemovals(formerID)

		for range 2 {
			f.changeLeader()
			f.observeReplica(f.stores[test.storeID], &pb.ReplicaSummary{Group: former, ReplicaId: test.storeID, LastTerm: test.lastTerm, LastNextOffset: test.nextOffset})
			require.Equal(t, map[uint64]bool{test.storeID: test.isKept}, f.completeRemovals(formerID), name)
			require.Empty(t, f.completeRemovals(formerID), name)
			require.Equal(t, test.isKept, f.committed.FindGroup(former.GetDisplacedName()) != nil, name)
		}
		if test.isKept {
			require.True(t, f.IsBeyondRepair(formerID), name)
			f.DeleteGroup(formerID)
			require.Equal(t, map[uint64]bool{1: false, 2: false, 3: false}, f.completeRemovals(formerID), name)
		}
	}
}

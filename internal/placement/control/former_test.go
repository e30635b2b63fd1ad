package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/placement/catalog"
)

func TestFullSuccessorDiscardsOnlyFilesOfGroupsWithAHealthyQuorum(t *testing.T) {
	s := newSimulation(t, 1, 3)
	groupIDs := s.createGroups(10)
	s.run(5 * time.Second)
	former := s.nodes[1]
	s.setUp(former, false)
	s.setUp(s.nodes[2], false)
	successor := s.startStore(1)
	successor.status.Space, successor.formerIDs = "imports-refused", []uint64{former.status.StoreId}
	s.run(20 * time.Second)
	require.Subset(t, successor.discards[0].KeepGroupIds, groupIDs, "one other copy is left")

	s.setUp(s.nodes[2], true)
	damagedID := groupIDs[0]
	s.nodes[0].replicas[damagedID].DamagedFileCount, s.nodes[0].changed[damagedID] = 1, true
	s.run(10 * time.Second)
	require.Equal(t, []uint64{damagedID}, successor.discards[0].KeepGroupIds)
}

func TestFormerStoreFilesAreKeptWhileARecoveredGroupHasOneCopy(t *testing.T) {
	s := newSimulation(t, 1, 3)
	groupID := s.createGroups(1)[0]
	s.run(10 * time.Second)
	c, storeID := s.controller, s.nodes[0].status.StoreId
	const formerID = 12345
	require.NotNil(t, c.retireFormerStore(formerID, c.stores[storeID]))
	config, err := c.BeginRecovery(groupID, storeID)
	require.NoError(t, err)
	require.NoError(t, c.FinishRecovery(groupID, config))
	require.Nil(t, c.retireFormerStore(formerID, c.stores[storeID]))
	c.stores[storeID].status.Space = "imports-refused"
	require.Nil(t, c.retireFormerStore(formerID, c.stores[storeID]))
}

func TestFullSuccessorKeepsFilesThatAnotherVoterHasDamagedUnnoticed(t *testing.T) {
	s := newSimulation(t, 1, 3)
	damagedID := s.createGroups(10)[0]
	s.run(5 * time.Second)
	s.groups[damagedID].undetectedDamage = []uint64{s.nodes[0].status.StoreId, s.nodes[2].status.StoreId}
	former := s.nodes[1]
	s.setUp(former, false)
	successor := s.startStore(1)
	successor.status.Space, successor.formerIDs = "imports-refused", []uint64{former.status.StoreId}
	s.run(20 * time.Second)
	require.Equal(t, []uint64{damagedID}, successor.discards[0].KeepGroupIds)
}

// The reachable replica may have missed the change that made the former store a voter.
func TestFormerStoreFilesAreKeptForAGroupWithoutALeader(t *testing.T) {
	f := newRecoveryFixture(catalog.NewMetaDescriptor(1, 1))
	const groupID, formerID = 5, 12345
	f.now = f.now.Add(livenessTimeout)
	f.reportReplicas(1, catalog.NewDescriptor(groupID, "g", []uint64{1, 7, 8}))
	f.getOrAddStore(formerID)
	require.Contains(t, f.retireFormerStore(formerID, f.stores[2]).KeepGroupIds, uint64(groupID))
}

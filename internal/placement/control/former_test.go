package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
}

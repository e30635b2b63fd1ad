package control

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

func TestCreationStopsAtTheGroupLimit(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0, 3)
	c := s.controller
	existing := c.groups[s.createGroups(1)[0]]
	for index := len(c.groupsByName); index < api.MaxGroupCount-1; index++ {
		c.groupsByName[strconv.Itoa(index)] = existing
	}
	lastID, err := c.CreateGroup("last", 3)
	require.NoError(t, err)
	_, err = c.CreateGroup("excess", 3)
	require.Equal(t, api.Code_CODE_CONFLICT, api.GetCode(err))
	require.ErrorContains(t, err, "limit of 1200000 groups")
	groupID, err := c.CreateGroup("last", 3)
	require.NoError(t, err)
	require.Equal(t, lastID, groupID)

	c.DeleteGroup(lastID)
	_, err = c.CreateGroup("excess", 3)
	require.NoError(t, err)
}

func TestCreationStopsWhenMostMetaVotersLackMemory(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 0, 9)
	s.run(time.Minute)
	voters := slices.Clone(s.controller.groups[catalog.MetaGroupID].target)
	for index, storeID := range voters[:len(voters)/2+1] {
		_, err := s.controller.CreateGroup(strconv.Itoa(index), 3)
		require.NoError(t, err)
		s.nodesByID[storeID].status.MemoryFull = true
		s.run(2 * time.Second)
	}
	_, err := s.controller.CreateGroup("refused", 3)
	require.Equal(t, api.Code_CODE_OVERLOADED, api.GetCode(err))
	require.ErrorContains(t, err, "no free memory for its catalog record")
}

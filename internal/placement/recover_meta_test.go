package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// newSurvey returns the survey of a store that reaches only itself.
func newSurvey(storeID uint64, knownIDs ...uint64) survey {
	identity := &metapb.Identity{KnownAddresses: map[uint64]string{}}
	for _, knownID := range knownIDs {
		identity.KnownAddresses[knownID] = fmt.Sprint("node", knownID)
	}
	return survey{nodes: map[uint64]*metapb.Identity{storeID: identity}}
}

func TestRepeatedMetaRecoveriesThatKnowTheSameStoresGetDifferentGenerations(t *testing.T) {
	random, storeIDs := rand.New(rand.NewPCG(1, 2)), []uint64{1, 2, 3, 4, 5}
	owners := map[uint64]uint64{}
	for range 100 {
		for _, storeID := range storeIDs {
			var latest uint64
			for range 20 {
				generation := newSurvey(storeID, storeIDs...).chooseGeneration(latest, random.Uint64N)
				require.Greater(t, generation, latest)
				require.Contains(t, []uint64{0, storeID}, owners[generation], "generation %d", generation)
				latest, owners[generation] = generation, storeID
			}
		}
	}
}

func TestGroupIDsStayExactInAFloatAfterManyMetaRecoveries(t *testing.T) {
	var generation uint64
	for range 50 {
		generation = newSurvey(3, 1, 2, 3).chooseGeneration(generation, func(limit uint64) uint64 { return limit - 1 })
	}
	require.Less(t, (generation+1)*catalog.GenerationStride, uint64(1<<53))
	require.EqualValues(t, 10_001, newSurvey(1, 1, 2, 3).chooseGeneration(10_000, rand.Uint64N))
}

func TestMetaRecoveriesThatKnowDifferentStoresIssueDifferentGroupIDs(t *testing.T) {
	const trialCount = 20_000
	// Store 1 has joined after the last report of store 3.
	first, second, random := newSurvey(2, 1, 2, 3, 4), newSurvey(3, 2, 3, 4), rand.New(rand.NewPCG(1, 2))
	getFirstGroupID := func(id metaRecoveryID) uint64 {
		groupID := control.New(catalog.New(), id.newMetaDescriptor(1), time.Hour, time.Time{}).GetNextGroupID()
		require.Equal(t, id.generation, catalog.GetGeneration(groupID+catalog.GenerationStride/2-1))
		require.Equal(t, id.generation, catalog.GetGeneration(groupID))
		return groupID
	}
	collisionCount := 0
	for range trialCount {
		if left, right := first.chooseRecoveryID(0, random.Uint64N), second.chooseRecoveryID(0, random.Uint64N); left.generation == right.generation {
			leftID, rightID := getFirstGroupID(left), getFirstGroupID(right)
			require.GreaterOrEqual(t, max(leftID, rightID)-min(leftID, rightID), uint64(catalog.NonceStride))
			collisionCount++
		}
	}
	require.Positive(t, collisionCount)
	require.Less(t, collisionCount, trialCount/500)
}

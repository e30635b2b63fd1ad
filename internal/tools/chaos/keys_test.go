package chaos

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestKeyedGroupsCatchUpBySnapshot(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t)
	config.Faults, config.NodeCount, config.Duration, config.CrashCount = []string{"snapshot"}, 3, 0, 2
	keys := &requireCleanRun(t, config).Keys
	require.Equal(t, 1, keys.CatchUp.Count)
	require.Positive(t, keys.RepeatedCount)
}

func TestKeyCheckRejectsAForgottenOrMovedKey(t *testing.T) {
	t.Parallel()
	connection := devtest.NewClient(t, client.Config{Addresses: devtest.StartCluster(t, devcluster.Config{}).Addresses()})
	groups, err := newKeyedGroups(t.Context(), connection, newReport(0))
	require.NoError(t, err)
	g, random := groups[0], rand.New(rand.NewPCG(1, 1))
	g.appendNewKeys(t.Context())
	require.NoError(t, g.checkKeys(t.Context(), random))
	moved, forgotten := acknowledgedKey{number: 0, offset: 1}, acknowledgedKey{number: keyBurstCount, offset: keyBurstCount}
	for _, key := range []acknowledgedKey{moved, forgotten} {
		g.acknowledged = []acknowledgedKey{key}
		require.ErrorContains(t, g.checkKeys(t.Context(), random), "its repetition returned")
	}
}

package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestDrainsKeepZonesAndLagIsReported(t *testing.T) {
	for _, name := range []string{"drain", "lag"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t)
			config.Faults, config.Duration = []string{name}, time.Second
			require.Positive(t, requireCleanRun(t, config).FaultCounts[name])
		})
	}
}

func TestZoneSpreadCheckRejectsCrowdedGroups(t *testing.T) {
	zones := map[string]string{"a1": "a", "a2": "a", "a3": "a", "b1": "b", "b2": "b", "c1": "c"}
	check := func(addresses ...string) error { return checkZoneSpread([]*api.Route{{Replicas: addresses}}, zones) }
	require.NoError(t, check("a1", "b1", "c1"))
	require.NoError(t, check("a1", "a2", "b1", "c1"))
	require.Error(t, check("a1", "a2", "b1"))
	require.Error(t, check("a1", "a2", "b1", "b2"))
	require.Error(t, check("a1", "a2", "a3", "b1", "c1"))
}

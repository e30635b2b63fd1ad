package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddressTakeovers(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"takeover-foreign", "takeover-empty"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t)
			config.Faults, config.NodeCount, config.Duration, config.CrashCount = []string{name}, 3, 0, 1
			require.Equal(t, 1, requireCleanRun(t, config).FaultCounts[name])
		})
	}
}

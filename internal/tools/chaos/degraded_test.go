package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDegradedNode(t *testing.T) {
	for _, name := range []string{"delay", "slow-link", "flap", "stall", "unwritable-side", "trickle"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t)
			config.Faults, config.NodeCount, config.Duration = []string{name}, 3, 50*time.Millisecond
			require.Positive(t, requireCleanRun(t, config).FaultCounts[name])
		})
	}
}

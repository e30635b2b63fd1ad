package placement

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeLookupDelaysOnlyOtherLargeOnes(t *testing.T) {
	gate, runCount := make(requestGate, 1), 0
	countRun := func() { runCount++ }
	cancelledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, gate.run(t.Context(), true, func() {
		require.ErrorIs(t, gate.run(cancelledCtx, true, countRun), context.Canceled)
		require.Zero(t, runCount)
		require.NoError(t, gate.run(t.Context(), false, countRun))
	}))
	require.NoError(t, gate.run(t.Context(), true, countRun))
	require.Equal(t, 2, runCount)
}

func TestProbeNeedsNoControllerLock(t *testing.T) {
	s := &Service{leader: &leader{}}
	s.mu.Lock()
	defer s.mu.Unlock()
	require.NotNil(t, s.getLeader())
	require.Zero(t, s.getGeneration())
}

package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultMaxProcsLimitsOnlyLargeMachinesWithoutASetting(t *testing.T) {
	require.Equal(t, defaultMaxProcs, chooseMaxProcs(0, "", 32))
	require.Zero(t, chooseMaxProcs(0, "", 4))
	require.Zero(t, chooseMaxProcs(0, "32", 32))
	require.Equal(t, 24, chooseMaxProcs(24, "2", 2))
}

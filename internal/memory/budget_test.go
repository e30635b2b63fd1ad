package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultBudgetFollowsMachineAndReplicas(t *testing.T) {
	for _, test := range []struct {
		machineBytes  int64
		replicaCount  int
		expectedBytes int64
	}{
		{256 << 20, 0, MinBudgetBytes},
		{2 << 30, 100_000, 1 << 30},
		{64 << 30, 0, 2<<30 + subscriptionBytes},
		{64 << 30, 100_000, 2<<30 + subscriptionBytes + 100_000*replicaBytes},
		{6 << 30, 100_000, 3 << 30},
	} {
		require.Equal(t, test.expectedBytes, newDefaultBudget(test.machineBytes).GetLimitBytes(test.replicaCount), "%+v", test)
	}
}

func TestSharesLeaveAFifthOfEveryBudget(t *testing.T) {
	for _, totalBytes := range []int64{MinBudgetBytes, 1 << 30, 2 << 30, 100 << 30} {
		budget, err := NewBudget(totalBytes)
		require.NoError(t, err)
		require.Equal(t, totalBytes, budget.GetLimitBytes(1_000_000))
		sumBytes := int64(0)
		for share := range shareCount {
			require.Positive(t, budget.GetShareBytes(share))
			sumBytes += budget.GetShareBytes(share)
		}
		require.LessOrEqual(t, sumBytes, totalBytes/5*4)
	}
}

func TestSmallBudgetIsRefused(t *testing.T) {
	_, err := NewBudget(100 << 20)
	require.EqualError(t, err, "--memory is 100 MiB, expected at least 512 MiB")
}

func TestRuntimeLimitUsesBudgetOnlyUnderLoad(t *testing.T) {
	idle := usage{liveBytes: 100 << 20, scannedBytes: 80 << 20, externalBytes: 128 << 20}
	require.EqualValues(t, idleRSSBytes, chooseRuntimeLimit(2<<30, idle)+idle.externalBytes)

	busy := idle
	busy.recentBytes = 8 << 30
	for _, budgetBytes := range []int64{MinBudgetBytes, 1 << 30, 2 << 30} {
		require.Equal(t, budgetBytes/8*7-minMarginBytes, chooseRuntimeLimit(budgetBytes, busy)+busy.externalBytes)
	}

	busy.liveBytes = 1 << 30
	require.Greater(t, chooseRuntimeLimit(1<<30, busy), busy.liveBytes, "a limit below the live heap collects continuously")
}

func TestBusyNodeLowersItsRuntimeLimitOnlyForTheBudget(t *testing.T) {
	afterBurst := usage{liveBytes: 800 << 20, scannedBytes: 800 << 20, externalBytes: 128 << 20, recentBytes: 1 << 30, limitBytes: 4 << 30}
	require.Equal(t, afterBurst.limitBytes, chooseRuntimeLimit(16<<30, afterBurst))
	require.LessOrEqual(t, chooseRuntimeLimit(4<<30, afterBurst), getAllowedBytes(4<<30, afterBurst))
	afterBurst.recentBytes = busyBytes
	require.Less(t, chooseRuntimeLimit(16<<30, afterBurst), int64(3<<30))
}

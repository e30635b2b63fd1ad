package server

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
)

func TestIdleGuardFailsTheRPCAndTheLateCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unblock, lateResult := make(chan struct{}), make(chan error)
		startTime := time.Now()
		err := runWithIdleGuard(func(guard idleGuard) error {
			// Time outside a guarded call does not count.
			time.Sleep(time.Hour)
			lateResult <- guard.call(time.Minute, func() error { <-unblock; return nil })
			return nil
		})
		requireCode(t, api.Code_CODE_TIMEOUT, err)
		require.Equal(t, time.Hour+time.Minute, time.Since(startTime))
		// A commit message that arrives after the refusal must not be acted on.
		close(unblock)
		requireCode(t, api.Code_CODE_TIMEOUT, <-lateResult)
	})
}

func TestDefaultBudgetHoldsTheDefaultSubscriptionLimit(t *testing.T) {
	budget, err := memory.NewBudget(0)
	require.NoError(t, err)
	if budget.GetLimitBytes(1_000_000) < 5<<29 {
		t.Skip("the machine has less than 5 GiB of memory")
	}
	calls, request := newCallMemory("node", budget).calls, &api.ReadRequest{Group: strings.Repeat("g", 64)}
	require.True(t, calls.TryAcquire(100*streamCallBytes, memory.PriorityBulk))
	admittedCount := 0
	for calls.TryAcquire(getSubscriptionCost(request), memory.PriorityBulk) {
		admittedCount++
	}
	require.GreaterOrEqual(t, admittedCount, DefaultMaxSubscriptions)
}

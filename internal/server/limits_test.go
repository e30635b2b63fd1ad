package server

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestIdleGuardFailsTheRPCAndTheLateCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unblock, lateResult := make(chan struct{}), make(chan error)
		startTime := time.Now()
		err := runWithIdleGuard(nil, func(guard idleGuard) error {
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
		devtest.SkipUnlessCI(t, "the machine has less than 5 GiB of memory")
	}
	pool, request := newClientMemory("node", budget).subscriptions, &api.ReadRequest{Group: strings.Repeat("g", 64)}
	require.NoError(t, pool.AcquireNow(maxStreams*streamCallBytes))
	admittedCount := 0
	for pool.AcquireNow(getSubscriptionCost(request)) == nil {
		admittedCount++
	}
	require.GreaterOrEqual(t, admittedCount, DefaultMaxSubscriptions)
}

package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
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

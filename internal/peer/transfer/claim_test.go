package transfer

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestSupersededFetchCannotClaimBeforeTheUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table claimTable
		key := payloadKey{groupID: 2}
		startUpload := func(ctx context.Context) <-chan *claim {
			result := make(chan *claim, 1)
			go func() {
				upload, _ := table.takeClaim(ctx, key) // nil after an error
				result <- upload
			}()
			synctest.Wait()
			return result
		}
		fetch := table.tryClaim(t.Context(), key)
		canceledCtx, cancel := context.WithCancel(t.Context())
		cancel()
		require.Nil(t, <-startUpload(canceledCtx))
		earlier, later := startUpload(t.Context()), startUpload(t.Context())
		require.Nil(t, <-earlier)
		require.ErrorIs(t, context.Cause(fetch.ctx), errSuperseded)

		fetch.release()
		require.Nil(t, table.tryClaim(t.Context(), key))
		(<-later).release()
		require.Empty(t, table.claims)
	})
}

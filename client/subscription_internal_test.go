package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestOnlyContinuedRefusalsEndASubscribedGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &watch{group: &Group{name: "g"}}
		refusal, outage := api.Refusedf(api.Code_CODE_OVERLOADED, "no capacity"), api.Refusedf(api.Code_CODE_UNAVAILABLE, "no connection")
		require.Nil(t, w.recordRefusal(refusal))
		require.Nil(t, w.recordRefusal(outage))
		time.Sleep(refusalTimeout)
		// One replica stays down, and the others keep refusing.
		for range refusalTimeout / maxRetryDelay {
			require.Nil(t, w.recordRefusal(refusal))
			require.Nil(t, w.recordRefusal(outage))
			time.Sleep(maxRetryDelay)
		}
		require.NotNil(t, w.recordRefusal(refusal))
	})
}

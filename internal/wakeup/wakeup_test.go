package wakeup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeriodsOfOneStoreCoincide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storeID, otherStoreID = 0xfedc_ba98_7654_3210, 0x1234_5678
		time.Sleep(GetDelay(storeID, time.Second))
		require.Equal(t, 100*time.Millisecond, GetDelay(storeID, 100*time.Millisecond))
		require.Less(t, GetDelay(otherStoreID, 100*time.Millisecond), 100*time.Millisecond)
		time.Sleep(30 * time.Millisecond)
		require.Equal(t, 970*time.Millisecond, GetDelay(storeID, time.Second))
	})
}

package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestCongestionWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := congestionWindow{unitCount: 32, fileUnits: 1, maxUnits: 32}
		unavailable := api.Refusedf(api.Code_CODE_UNAVAILABLE, "connection closed")
		runRound := func(duration time.Duration, err error) int {
			transfer := window.startTransfer(1<<20, 1)
			time.Sleep(duration)
			for range window.unitCount {
				window.finishTransfer(transfer, err)
			}
			return window.unitCount
		}
		require.Equal(t, 32, runRound(silenceTimeout, unavailable), "quick failures")
		toDeadNode := window.startTransfer(1<<20, 1)
		runRound(5*time.Second, nil)
		window.finishTransfer(toDeadNode, unavailable)
		require.Equal(t, 32, window.unitCount, "a failure beside fast files")
		for _, expected := range []int{8, 2, 1, 1} {
			require.Equal(t, expected, runRound(20*time.Second, unavailable))
		}
		for _, expected := range []int{2, 3, 4} {
			require.Equal(t, expected, runRound(time.Minute, nil))
		}
		for _, expected := range []int{8, 16, 32, 32} {
			require.Equal(t, expected, runRound(time.Second, nil))
		}
	})
}

package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/knownbug"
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

func TestCongestionWindowIgnoresFailureAfterALaterUploadIsSaved(t *testing.T) {
	for name, test := range map[string]struct {
		startDelay        time.Duration
		sizeBytes         int64
		expectedUnitCount int
	}{
		"later upload":        {importStallTime, 1 << 20, 32},
		"simultaneous upload": {time.Millisecond, 1 << 20, 8},
		"later inline file":   {importStallTime, 100, 8},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				window := congestionWindow{unitCount: 32, fileUnits: 1, maxUnits: 32}
				failed := window.startTransfer(1<<20, 1)
				time.Sleep(test.startDelay)
				saved := window.startTransfer(test.sizeBytes, 1)
				time.Sleep(20 * time.Second)
				window.finishTransfer(saved, nil)
				window.finishTransfer(failed, api.Refusedf(api.Code_CODE_UNAVAILABLE, "stalled disk"))
				require.Equal(t, test.expectedUnitCount, window.unitCount)
			})
		})
	}
}

func TestCongestionWindowIgnoresRefusalOfAStalledNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := congestionWindow{unitCount: 32, fileUnits: 1, maxUnits: 32}
		refused := window.startTransfer(1<<20, 1)
		time.Sleep(30 * time.Second)
		window.finishTransfer(refused, api.Refusedf(api.Code_CODE_UNAVAILABLE, "a write of a side file has been stalled for over 30s"))
		var violation error
		if withheldCount := window.getWithheldUnits(); withheldCount > 0 {
			violation = fmt.Errorf("a stalled disk of one group withholds %d of %d units", withheldCount, window.maxUnits)
		}
		knownbug.ExpectFailure(t, "An import can mistake unavailable groups for a slow link", violation)
	})
}

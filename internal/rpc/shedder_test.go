package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShedderNeedsACurrentAndLastingBacklog(t *testing.T) {
	var s Shedder
	now := time.Now()
	recordLateIntervals := func(count int, hasBacklog bool) {
		for range count {
			now = now.Add(shedInterval)
			s.RecordAnswers(now, hasBacklog, 1, 1)
		}
	}
	recordLateIntervals(20, false)
	require.Zero(t, s.GetLimit(now).TimePerRequest, "no backlog")
	recordLateIntervals(2, true)
	require.Zero(t, s.GetLimit(now).TimePerRequest, "one stall")
	recordLateIntervals(minShedIntervalCount, true)
	require.Positive(t, s.GetLimit(now).TimePerRequest)
	require.Zero(t, s.GetLimit(now.Add(maxShedAge+1)).TimePerRequest, "idle since")
	recordLateIntervals(20, false)
	recordLateIntervals(1, true)
	require.Zero(t, s.GetLimit(now).TimePerRequest, "a new backlog")
}

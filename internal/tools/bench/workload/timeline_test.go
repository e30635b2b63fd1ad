package workload

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedRequestsHaveInfiniteLatency(t *testing.T) {
	latencies := Latencies{AttemptCount: 1000}
	for index := range 990 {
		latencies.RecordSuccess(time.Duration(index+1) * time.Millisecond)
	}
	encoded, err := json.Marshal(latencies)
	require.NoError(t, err)
	var decoded Latencies
	require.NoError(t, json.Unmarshal(encoded, &decoded))

	for _, l := range []Latencies{latencies, decoded} {
		require.EqualValues(t, 10, l.CountFailures())
		require.InEpsilon(t, 500, float64(l.GetQuantile(0.5)), 0.01)
		require.InEpsilon(t, 990, float64(l.GetQuantile(0.99)), 0.01)
		require.Equal(t, Infinite, l.GetQuantile(0.991))
	}
	require.Equal(t, Infinite, Latencies{AttemptCount: 1}.GetQuantile(0.5))
	require.Zero(t, Latencies{}.GetQuantile(0.99))
}

func TestGoodputExcludesBytesFromOutsideTheWindow(t *testing.T) {
	timeline := Timeline{
		{SentBytes: 900 * Mebibyte},
		{SentBytes: 100 * Mebibyte, AcknowledgedBytes: 1000 * Mebibyte, ReplicatedBytes: 1000 * Mebibyte},
		{SentBytes: 500 * Mebibyte, AcknowledgedBytes: 300 * Mebibyte, ReplicatedBytes: 200 * Mebibyte},
	}
	require.Equal(t, 100.0, timeline.Summarize(Span{1, 2}).ImportMiBPerSecond, "sent before the window")
	require.Equal(t, 200.0, timeline.Summarize(Span{2, 3}).ImportMiBPerSecond, "unfinished or unreplicated at its end")
}

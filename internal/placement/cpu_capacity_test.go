package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCPUSpeedFallsWithASlowProbeAndWithStealTime(t *testing.T) {
	measureSpeed := func(sampleCount int, probeDuration time.Duration, busyCores, stolenCores float64) float64 {
		var meter capacityMeter
		for index := range sampleCount {
			seconds := 2 * float64(index)
			meter.addSample(cpuSample{time: time.Unix(int64(seconds), 0), busySeconds: busyCores * seconds, stealSeconds: stolenCores * seconds, probeDuration: probeDuration})
		}
		return meter.getSpeed()
	}
	require.InDelta(t, 1000, measureSpeed(10, time.Millisecond, 2.5, 0), 1)
	require.InDelta(t, 500, measureSpeed(10, 2*time.Millisecond, 2.5, 0), 1)
	require.InDelta(t, 500, measureSpeed(10, time.Millisecond, 2.5, 3), 1)
	require.Greater(t, measureSpeed(10, time.Millisecond, 0.05, 0.05), 900.0, "steal time on a quiet machine")
	require.Zero(t, measureSpeed(3, time.Millisecond, 2.5, 0), "too few samples")
}

func TestOnlyABusyProcessMeasuresItsCPUCapacity(t *testing.T) {
	var idleMeter, busyMeter capacityMeter
	var idleCapacity, busyCapacity uint64
	for second := range int64(15) {
		idleCapacity = idleMeter.measureCapacity(time.Unix(second, 0), float64(second)/100)
		busyCapacity = busyMeter.measureCapacity(time.Unix(second, 0), float64(second))
	}
	require.Zero(t, idleCapacity)
	require.Positive(t, busyCapacity)
}

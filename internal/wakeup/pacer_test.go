package wakeup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// countPacedWindows runs cycles whose writes per window depend on the pacing, and returns the paced windows of the last one.
func countPacedWindows(p *Pacer, cycleCount, unpacedWriteCount, pacedWriteCount int) (count int) {
	for window := range cycleCount * cycleWindowCount {
		if window%cycleWindowCount == 0 {
			count = 0
		}
		if p.AddWrites(0) {
			count++
			p.AddWrites(pacedWriteCount)
		} else {
			p.AddWrites(unpacedWriteCount)
		}
		time.Sleep(probeWindow)
	}
	return count
}

func TestPacerFollowsTheKindOfLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pacer
		time.Sleep(GetTickDelay(cycleWindowCount*probeWindow, 0) + 2*probeWindow)
		require.False(t, p.AddWrites(1000), "before the first probe")
		time.Sleep(GetTickDelay(cycleWindowCount*probeWindow, 0))
		require.Equal(t, cycleWindowCount-1, countPacedWindows(&p, 1, 1050, 1000), "open loop with noise")
		require.Equal(t, 1, countPacedWindows(&p, 2, 1300, 1000), "closed loop")
		require.Equal(t, cycleWindowCount-1, countPacedWindows(&p, 3, 1000, 1000), "open loop again")
		p.cycle += 10
		require.Equal(t, 1, countPacedWindows(&p, 1, 500, 400), "after the clock was set back")
		require.Zero(t, countPacedWindows(&p, 4, 150, 150), "low rate")
	})
}

package scheduler

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// limiterDriver feeds a rateLimiter with the intervals of a saturated disk.
type limiterDriver struct {
	rateLimiter
	now time.Time
}

// runIntervals returns the mean MiB/s and the share of late intervals. isLate gets the attempted MiB/s, of which the disk carries maxRate.
func (d *limiterDriver) runIntervals(duration time.Duration, maxRate float64, isLate func(rate float64) bool) (meanRate, lateShare float64) {
	intervalCount := int(duration / controlInterval)
	for range intervalCount {
		d.update(d.now, true)
		rate := cmp.Or(d.limit/mebibyte, 2*maxRate)
		if isLate(rate) {
			d.lateTime, lateShare = controlInterval/2, lateShare+1
		}
		d.completedBytes, meanRate = min(rate, maxRate)*mebibyte*controlInterval.Seconds(), meanRate+min(rate, maxRate)
		d.now = d.now.Add(controlInterval)
	}
	return meanRate / float64(intervalCount), lateShare / float64(intervalCount)
}

func (d *limiterDriver) runWithQuota(duration time.Duration, quota float64) (meanRate, lateShare float64) {
	return d.runIntervals(duration, quota, func(rate float64) bool { return rate > quota })
}

func TestRateLimitFollowsAChangingQuota(t *testing.T) {
	driver := limiterDriver{now: time.Unix(0, 0)}
	for _, quota := range []float64{250, 60, 500} {
		driver.runWithQuota(6*time.Minute, quota)
		meanRate, lateShare := driver.runWithQuota(time.Hour, quota)
		require.Greater(t, meanRate, 0.85*quota)
		require.Less(t, lateShare, 0.01, "under a quota of %v MiB/s", quota)
	}
}

// A slow phase of the device looks like a quota. Later stalls with other causes must not keep its limit.
func TestUnrelatedStallsDoNotKeepARateLimit(t *testing.T) {
	for _, stallShare := range []float64{0, 0.03, 0.1, 0.2, 0.4, 0.7, 1} {
		driver, random := limiterDriver{now: time.Unix(0, 0)}, rand.New(rand.NewPCG(1, 0))
		driver.runWithQuota(3*time.Second, 40)
		require.Positive(t, driver.limit)
		meanRate, _ := driver.runIntervals(2*time.Minute, 800, func(float64) bool { return random.Float64() < stallShare })
		require.Greater(t, meanRate, 0.9*800, "with stalls in a share of %v of the intervals", stallShare)
	}
}

func TestRateLimitEndsSoonAfterALongSlowPhase(t *testing.T) {
	driver := limiterDriver{now: time.Unix(0, 0)}
	driver.runWithQuota(70*time.Second, 40)
	meanRate, _ := driver.runIntervals(2*time.Minute, 800, func(float64) bool { return false })
	require.GreaterOrEqual(t, meanRate, 400.0, "in the next 2 minutes, on a disk that carries 800 MiB/s again")
}

// The stalls end with the start of the limit, so they have every sign of a quota at the offered load.
func TestStallsUnderALightLoadLeaveRoomForMore(t *testing.T) {
	driver := limiterDriver{now: time.Unix(0, 0)}
	driver.runIntervals(2500*time.Millisecond, 10, func(float64) bool { return driver.limit == 0 })
	require.Positive(t, driver.limit)
	meanRate, _ := driver.runIntervals(time.Second, 800, func(float64) bool { return false })
	require.Greater(t, meanRate, 30.0, "after stalls at an offered load of 10 MiB/s")
}

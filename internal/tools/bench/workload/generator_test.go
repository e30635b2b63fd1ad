package workload

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type fakeTarget struct {
	appendSmall func(Record, []byte, func(error))
	runImport   func(context.Context, *Import) error
}

func (t fakeTarget) AppendSmall(record Record, data []byte, done func(error)) {
	t.appendSmall(record, data, done)
}

func (t fakeTarget) Import(ctx context.Context, payload *Import) error {
	return t.runImport(ctx, payload)
}

// newTestConfig returns one second of small writes.
func newTestConfig() Config {
	config := NewConfig()
	config.GroupCount, config.SmallRate, config.ImportsInFlight = 20, 1000, 0
	config.WarmUp, config.SmallOnly, config.Ramp, config.Duration = 0, 0, 0, time.Second
	return config
}

func runGenerator(t *testing.T, config Config, target Target) Second {
	require.NoError(t, config.Validate())
	return NewGenerator(config, time.Now()).Run(t.Context(), target).Sum(config.GetWindow())
}

func TestClientsTogetherFollowTheGlobalDistribution(t *testing.T) {
	config := NewConfig()
	config.GroupCount, config.ClientCount = 100, 7
	const drawCount = 400000
	counts, inFlight := make([]float64, config.GroupCount), 0
	random := rand.New(rand.NewPCG(1, 2))
	for config.ClientIndex = range config.ClientCount {
		groups := newSmallDistribution(config)
		for range int(drawCount * groups.share) {
			group := groups.drawGroup(random)
			require.Equal(t, config.ClientIndex, group%config.ClientCount)
			counts[group]++
		}
		inFlight += newImportDistribution(config).splitCount(config.ImportsInFlight)
	}
	for _, group := range []int{1, 2, 9, 29} {
		require.InEpsilon(t, math.Pow(float64(group+1), -1.1), counts[group]/counts[0], 0.06, "group %d", group)
	}
	require.Equal(t, config.ImportsInFlight, inFlight)
}

func TestUniformDistributionHasNoHotGroup(t *testing.T) {
	config := NewConfig()
	config.GroupCount, config.IsUniform = 4, true
	require.Equal(t, []float64{1, 2, 3, 4}, newSmallDistribution(config).cumulative)
}

func TestHotGroupsGetTheirShareOfImports(t *testing.T) {
	config := NewConfig()
	config.GroupCount, config.HotImportShare = 1000, 0.5
	require.InDelta(t, 0.505, newImportDistribution(config).cumulative[HotGroupCount-1], 1e-9)
}

func TestBurstsRaiseTheRateAtTheEndOfEachPeriod(t *testing.T) {
	config := newTestConfig()
	config.SmallRate, config.BurstRate, config.BurstPeriod = 10000, 100000, 2*time.Second
	config.WarmUp, config.Duration = 2*time.Second, 4*time.Second
	writer := newSmallWriters(NewGenerator(config, time.Now()), nil)[0]
	counts := make([]float64, 6)
	for due := writer.drawArrival(0); due < 6*time.Second; due = writer.drawArrival(due) {
		counts[due/time.Second]++
	}
	require.InEpsilonSlice(t, []float64{10000, 10000, 10000, 100000, 10000, 100000}, counts, 0.04)
}

// A generator that measured from the actual send time, or skipped the writes
// that were due during a stall, would report only one slow write here.
func TestAStallDelaysEveryWriteThatWasDueInIt(t *testing.T) {
	t.Parallel()
	var stall sync.Once
	sum := runGenerator(t, newTestConfig(), fakeTarget{appendSmall: func(_ Record, _ []byte, done func(error)) {
		stall.Do(func() { time.Sleep(time.Second) })
		done(nil)
	}})
	require.InEpsilon(t, 1000, sum.GetSmall().AttemptCount, 0.1)
	require.Greater(t, sum.GetSmall().GetQuantile(0.5), Milliseconds(400))
}

func TestRefusedAndUnansweredWritesFail(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.SmallTimeout = 2 * time.Second
	var failureCount int64
	sum := runGenerator(t, config, fakeTarget{appendSmall: func(record Record, data []byte, done func(error)) {
		switch _, err := checkBytes(record, data, 0); record.Group {
		case 0:
			failureCount++
		case 1:
			failureCount++
			done(errors.New("refused"))
		default:
			done(err)
		}
	}})
	require.Positive(t, failureCount)
	require.Equal(t, failureCount, sum.GetSmall().CountFailures())
}

func TestClosedLoopStopsAtItsLimit(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.SmallInFlight, config.SmallTimeout = 5001, time.Millisecond
	sum := runGenerator(t, config, fakeTarget{appendSmall: func(Record, []byte, func(error)) {}})
	require.EqualValues(t, config.SmallInFlight, sum.GetSmall().AttemptCount)
}

func TestOnlyReplicatedImportsAreGoodput(t *testing.T) {
	synctest.Test(t, testOnlyReplicatedImportsAreGoodput)
}

func testOnlyReplicatedImportsAreGoodput(t *testing.T) {
	config := newTestConfig()
	config.SmallRate, config.Duration, config.ImportsInFlight = 0, 2*time.Second, 1
	config.MinImportBytes, config.MaxImportBytes = 1000, 1000
	sum := runGenerator(t, config, fakeTarget{runImport: func(ctx context.Context, payload *Import) error {
		payload.Begin()
		for range 2 { // A retry sends the same bytes again.
			if _, err := io.Copy(io.Discard, io.NewSectionReader(payload, 0, payload.SizeBytes)); err != nil {
				return err
			}
		}
		switch payload.ID {
		case 1:
			payload.MarkReplicated(3, time.Now())
			payload.RecordReplicaLag(time.Now(), time.Now().Add(time.Minute))
		case 2: // Acknowledged, but missing on a replica.
		case 3:
			return errors.New("refused")
		default: // Unfinished at the end.
			<-ctx.Done()
		}
		return ctx.Err()
	}})
	require.EqualValues(t, 1000, sum.GetGoodputBytes())
	require.EqualValues(t, 3000, sum.ReplicaBytes)
	require.InEpsilon(t, 60_000, float64(sum.ReplicaLags.GetQuantile(0.99)), 0.05, "a lag counts in the second of its acknowledgement")
	require.EqualValues(t, 2000, sum.AcknowledgedBytes)
	require.EqualValues(t, 3000, sum.SentBytes)
	require.EqualValues(t, 1, sum.Imports.CountFailures())
}

func TestValidateNamesEachBadParameter(t *testing.T) {
	config := NewConfig()
	config.SmallRate, config.Duration, config.ClientIndex = math.NaN(), 1500*time.Millisecond, 1
	for _, expected := range []string{"rate NaN", "1.5s", "client index 1"} {
		require.ErrorContains(t, config.Validate(), expected)
	}
}

// BenchmarkGenerator reports the generator's own limits, against a target that does nothing.
func BenchmarkGenerator(b *testing.B) {
	target := fakeTarget{appendSmall: func(_ Record, _ []byte, done func(error)) { done(nil) }}
	for _, rate := range []int{20000, 150000, 2000000} {
		b.Run(strconv.Itoa(rate), func(b *testing.B) {
			config := newTestConfig()
			config.GroupCount, config.SmallRate, config.WarmUp = 20000, float64(rate), time.Second
			for b.Loop() {
				summary := NewGenerator(config, time.Now()).Run(b.Context(), target).Summarize(config.GetWindow())
				b.ReportMetric(summary.SmallPerSecond, "writes/s")
				b.ReportMetric(float64(summary.SmallP50), "p50-ms")
				b.ReportMetric(float64(summary.SmallP99), "p99-ms")
			}
		})
	}
}

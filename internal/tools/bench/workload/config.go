// Package workload generates the benchmark's load and records what happens to
// it. It knows nothing about the system under test, so sidelog and the systems
// that it is compared with run the same code.
//
// A run has five phases, and small writes continue through all of them:
//
//	idle | warm-up | small-only | import ramp | window
//
// Every measurement is kept per second (see Timeline), so the figures of a
// phase are a sum over its seconds, and the results of several clients add up.
//
// Several clients split one workload by group: group g belongs to client
// g % ClientCount, which sends that group's share of the global distribution.
// A group's owner therefore knows all of its records and imports, which keeps
// truncation, the checks and the latency of importing groups exact.
package workload

import (
	"errors"
	"fmt"
	"time"
)

const (
	// Mebibyte is the unit of import rates.
	Mebibyte = 1 << 20
	// SmallRecordBytes is the default size of a small write.
	SmallRecordBytes = 256
	// IdleRate is the small writes per second of the idle phase.
	IdleRate = 3000
	// HotGroupCount is the number of groups that share Config.HotImportShare.
	HotGroupCount = 10

	zipfExponent = 1.1
	maxTimeout   = time.Minute
	// maxSmallBytes keeps small writes below the size of a side file.
	maxSmallBytes = 255 << 10
)

// Config describes the load of all clients together.
type Config struct {
	// Seed selects the data, the groups and the arrival times.
	Seed       uint64 `json:"seed"`
	GroupCount int    `json:"groups"`

	// IsUniform spreads small writes evenly over the groups, instead of by Zipf's law.
	IsUniform bool `json:"uniform"`
	// SmallRate is the mean of the open-loop Poisson arrivals, per second.
	SmallRate float64 `json:"small_rate"`
	// SmallInFlight, if positive, replaces SmallRate with a closed loop.
	SmallInFlight int `json:"small_in_flight"`
	// SmallBytes is the median size of a small write. If MeanSmallBytes is
	// larger, sizes are log-normal with that mean; otherwise they are equal.
	SmallBytes     int64 `json:"small_bytes"`
	MeanSmallBytes int64 `json:"mean_small_bytes"`
	// SmallTimeout is the latency above which a write counts as failed.
	SmallTimeout time.Duration `json:"small_timeout_ns"`
	// BurstRate, if positive, replaces SmallRate during the last BurstDuration
	// of each BurstPeriod of the window.
	BurstRate     float64       `json:"burst_rate"`
	BurstPeriod   time.Duration `json:"burst_period_ns"`
	BurstDuration time.Duration `json:"burst_duration_ns"`

	// ImportsInFlight limits concurrent imports. 0 disables imports.
	ImportsInFlight int `json:"imports_in_flight"`
	// ImportRateMiB, if positive, paces imports to this many MiB per second.
	ImportRateMiB  float64 `json:"import_rate_mib"`
	MinImportBytes int64   `json:"min_import_bytes"`
	MaxImportBytes int64   `json:"max_import_bytes"`
	// HotImportShare is the fraction of imports that goes to the HotGroupCount
	// hottest groups. The rest is uniform over all groups.
	HotImportShare float64 `json:"hot_import_share"`

	// IsMixed makes the sizes of small writes (64 B to 4 KiB) and of imports
	// log-uniform, and spreads imports over the groups like small writes.
	IsMixed bool `json:"mixed"`
	// MediumRate is the open-loop arrivals of records of 4 KiB to 1 MiB, per second. It needs a MixedTarget.
	MediumRate float64 `json:"medium_rate"`

	// The phases, in whole seconds.
	Idle      time.Duration `json:"idle_ns"`
	WarmUp    time.Duration `json:"warm_up_ns"`
	SmallOnly time.Duration `json:"small_only_ns"`
	Ramp      time.Duration `json:"ramp_ns"`
	Duration  time.Duration `json:"duration_ns"`

	ClientIndex int `json:"client_index"`
	ClientCount int `json:"client_count"`
}

// NewConfig returns the main job.
func NewConfig() Config {
	return Config{
		Seed: 1, GroupCount: 2000, ClientCount: 1,
		SmallRate: 20000, SmallBytes: SmallRecordBytes, SmallTimeout: 5 * time.Second,
		BurstPeriod: 5 * time.Second, BurstDuration: time.Second,
		ImportsInFlight: 200, MinImportBytes: 8 * Mebibyte, MaxImportBytes: 64 * Mebibyte, HotImportShare: 0.1,
		WarmUp: time.Second, SmallOnly: 2 * time.Second, Ramp: 2 * time.Second, Duration: 10 * time.Second,
	}
}

// Validate reports every parameter that is out of range.
func (c Config) Validate() error {
	var problems []error
	require := func(valid bool, format string, args ...any) {
		if !valid {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	require(c.ClientIndex >= 0 && c.ClientIndex < c.ClientCount, "client index %d is not in [0, client count %d)", c.ClientIndex, c.ClientCount)
	require(c.GroupCount >= max(c.ClientCount, 1), "group count %d is below the client count %d", c.GroupCount, c.ClientCount)
	for _, rate := range []float64{c.SmallRate, c.BurstRate, c.ImportRateMiB, c.MediumRate} {
		require(rate >= 0 && rate <= 1e8, "rate %g is not in [0, 1e8]", rate)
	}
	require(c.SmallInFlight >= 0 && c.ImportsInFlight >= 0, "in-flight limits must not be negative: %d small writes, %d imports", c.SmallInFlight, c.ImportsInFlight)
	require(c.SmallBytes >= idBytes && c.SmallBytes <= maxSmallBytes, "small-write size %d is not in [%d, %d]", c.SmallBytes, idBytes, maxSmallBytes)
	require(c.MeanSmallBytes == 0 || c.MeanSmallBytes >= c.SmallBytes, "mean small-write size %d is below the median %d", c.MeanSmallBytes, c.SmallBytes)
	require(c.SmallTimeout > 0 && c.SmallTimeout <= maxTimeout, "small-write timeout %v is not in (0, %v]", c.SmallTimeout, maxTimeout)
	require(c.BurstRate == 0 || c.BurstDuration > 0 && c.BurstDuration <= c.BurstPeriod, "burst duration %v is not in (0, burst period %v]", c.BurstDuration, c.BurstPeriod)
	require(c.BurstRate == 0 || c.SmallInFlight == 0, "burst rate %g needs an open loop, but %d small writes are in flight", c.BurstRate, c.SmallInFlight)
	require(c.ImportRateMiB == 0 || c.ImportsInFlight > 0, "import rate %g MiB/s needs at least 1 import in flight", c.ImportRateMiB)
	require(c.MinImportBytes >= idBytes && c.MinImportBytes <= c.MaxImportBytes, "minimum import size %d is not in [%d, maximum import size %d]", c.MinImportBytes, idBytes, c.MaxImportBytes)
	require(c.HotImportShare >= 0 && c.HotImportShare <= 1, "hot import share %g is not in [0, 1]", c.HotImportShare)
	require(c.Duration >= time.Second, "duration %v is below 1s", c.Duration)
	for _, phase := range []time.Duration{c.Idle, c.WarmUp, c.SmallOnly, c.Ramp, c.Duration} {
		require(phase >= 0 && phase%time.Second == 0, "phase duration %v is not a whole number of seconds", phase)
	}
	return errors.Join(problems...)
}

// Span is the seconds [From, To) of a run.
type Span struct{ From, To int }

// GetSeconds returns the length of the span.
func (s Span) GetSeconds() float64 { return float64(s.To - s.From) }

// GetIdleSpan returns the phase with IdleRate small writes per second and nothing else.
func (c Config) GetIdleSpan() Span { return Span{0, int(c.Idle / time.Second)} }

// GetSmallOnlySpan returns the phase without imports. A run that has no
// imports skips it and the ramp.
func (c Config) GetSmallOnlySpan() Span {
	from := int((c.Idle + c.WarmUp) / time.Second)
	if c.ImportsInFlight == 0 {
		return Span{from, from}
	}
	return Span{from, from + int(c.SmallOnly/time.Second)}
}

// GetWindow returns the measured phase, which is the last.
func (c Config) GetWindow() Span {
	from := c.GetSmallOnlySpan().To
	if c.ImportsInFlight > 0 {
		from += int(c.Ramp / time.Second)
	}
	return Span{from, from + int(c.Duration/time.Second)}
}

// ListGroups returns this client's groups, hottest first.
func (c Config) ListGroups() []int {
	var groups []int
	for group := c.ClientIndex; group < c.GroupCount; group += c.ClientCount {
		groups = append(groups, group)
	}
	return groups
}

func toDuration(second int) time.Duration { return time.Duration(second) * time.Second }

package workload

import "time"

// Second holds the measurements of one second, or their sum over several.
type Second struct {
	// The small writes that were due in this second, by the state of their group
	// at that time. Affected and Unaffected are disjoint and cover all writes
	// (see Generator.MarkAffected); Importing overlaps them.
	Unaffected Latencies `json:"unaffected,omitzero"`
	Affected   Latencies `json:"affected,omitzero"`
	Importing  Latencies `json:"importing,omitzero"`
	// SmallCount is the number of small writes acknowledged in this second.
	SmallCount int64 `json:"small_count,omitempty"`
	// SmallBytes is their data.
	SmallBytes int64 `json:"small_bytes,omitempty"`

	// Medium holds the medium records that were due in this second, and MediumBytes is the data of those acknowledged in it.
	Medium      Latencies `json:"medium,omitzero"`
	MediumBytes int64     `json:"medium_bytes,omitempty"`

	// Imports holds the imports that were acknowledged or failed in this second.
	Imports Latencies `json:"imports,omitzero"`
	// ReplicaLags holds the time from each acknowledgement in this second until the last healthy replica held the import.
	ReplicaLags Latencies `json:"replica_lags,omitzero"`
	// SentBytes is the payload first sent in this second, without that of imports that failed later.
	SentBytes int64 `json:"sent_bytes,omitempty"`
	// AcknowledgedBytes is the payload of the imports acknowledged in this second.
	AcknowledgedBytes int64 `json:"acknowledged_bytes,omitempty"`
	// ReplicatedBytes is the payload of the acknowledged imports that were found
	// on their last healthy replica in this second, and ReplicaBytes counts it
	// once for each of those replicas.
	ReplicatedBytes int64 `json:"replicated_bytes,omitempty"`
	ReplicaBytes    int64 `json:"replica_bytes,omitempty"`
	// ImportsInFlight is sampled in the middle of the second.
	ImportsInFlight int64 `json:"imports_in_flight,omitempty"`
	// UnfinishedImportAge is, in the last second, how long the oldest import in flight had taken.
	UnfinishedImportAge time.Duration `json:"unfinished_import_age_ns,omitempty"`
}

func (s *Second) add(other Second) {
	s.Unaffected.Add(other.Unaffected)
	s.Affected.Add(other.Affected)
	s.Importing.Add(other.Importing)
	s.Imports.Add(other.Imports)
	s.ReplicaLags.Add(other.ReplicaLags)
	s.Medium.Add(other.Medium)
	s.MediumBytes += other.MediumBytes
	s.UnfinishedImportAge = max(s.UnfinishedImportAge, other.UnfinishedImportAge)
	s.SmallCount += other.SmallCount
	s.SmallBytes += other.SmallBytes
	s.SentBytes += other.SentBytes
	s.AcknowledgedBytes += other.AcknowledgedBytes
	s.ReplicatedBytes += other.ReplicatedBytes
	s.ReplicaBytes += other.ReplicaBytes
	s.ImportsInFlight += other.ImportsInFlight
}

// GetSmall returns the latencies of all small writes.
func (s Second) GetSmall() Latencies {
	var all Latencies
	all.Add(s.Unaffected)
	all.Add(s.Affected)
	return all
}

// GetGoodputBytes returns the payload that counts as goodput in a span.
//
// 200 uploads in flight hold gigabytes. If they were nearly sent before a span
// began, the span acknowledges more than the system carried in it, so the
// result is capped by the bytes sent in the span. Uploads that are unfinished
// at its end never count, so the remaining error is an underestimate.
func (s Second) GetGoodputBytes() int64 { return min(s.ReplicatedBytes, s.SentBytes) }

// Timeline has one element for each second of a run.
type Timeline []Second

// Add merges other into t, second by second.
func (t *Timeline) Add(other Timeline) {
	for index, second := range other {
		if index == len(*t) {
			*t = append(*t, Second{})
		}
		(*t)[index].add(second)
	}
}

// Sum adds up the seconds of span.
func (t Timeline) Sum(span Span) Second {
	var sum Second
	for index := max(span.From, 0); index < min(span.To, len(t)); index++ {
		sum.add(t[index])
	}
	return sum
}

// Summary holds the figures of one span that apply to any system.
type Summary struct {
	ImportMiBPerSecond       float64      `json:"import_mib_per_s"`
	AcknowledgedMiBPerSecond float64      `json:"import_acknowledged_mib_per_s"`
	SentMiBPerSecond         float64      `json:"import_sent_mib_per_s"`
	ImportCount              int64        `json:"import_count"`
	ImportErrorCount         int64        `json:"import_error_count"`
	ImportP50                Milliseconds `json:"import_p50_ms"`
	ImportP99                Milliseconds `json:"import_p99_ms"`
	ImportMax                Milliseconds `json:"import_max_ms"`
	ReplicaLagP99            Milliseconds `json:"replica_lag_p99_ms"`
	UnfinishedImportMax      Milliseconds `json:"import_unfinished_max_ms"`
	MeanImportsInFlight      float64      `json:"imports_in_flight_mean"`
	SmallPerSecond           float64      `json:"small_per_s"`
	SmallErrorCount          int64        `json:"small_error_count"`
	SmallP50                 Milliseconds `json:"small_p50_ms"`
	SmallP99                 Milliseconds `json:"small_p99_ms"`
	SmallP999                Milliseconds `json:"small_p999_ms"`
	SmallMax                 Milliseconds `json:"small_max_ms"`
	ImportingP99             Milliseconds `json:"small_p99_importing_groups_ms"`
	MediumMiBPerSecond       float64      `json:"medium_mib_per_s"`
	MediumErrorCount         int64        `json:"medium_error_count"`
	MediumP50                Milliseconds `json:"medium_p50_ms"`
	MediumP99                Milliseconds `json:"medium_p99_ms"`
	MediumMax                Milliseconds `json:"medium_max_ms"`
}

// Summarize computes the figures of span.
func (t Timeline) Summarize(span Span) Summary {
	if span.To <= span.From {
		return Summary{}
	}
	sum, seconds := t.Sum(span), span.GetSeconds()
	small := sum.GetSmall()
	return Summary{
		ImportMiBPerSecond:       float64(sum.GetGoodputBytes()) / Mebibyte / seconds,
		AcknowledgedMiBPerSecond: float64(sum.AcknowledgedBytes) / Mebibyte / seconds,
		SentMiBPerSecond:         float64(sum.SentBytes) / Mebibyte / seconds,
		ImportCount:              sum.Imports.AttemptCount - sum.Imports.CountFailures(),
		ImportErrorCount:         sum.Imports.CountFailures(),
		ImportP50:                sum.Imports.GetQuantile(0.5),
		ImportP99:                sum.Imports.GetQuantile(0.99),
		ImportMax:                sum.Imports.GetQuantile(1),
		ReplicaLagP99:            sum.ReplicaLags.GetQuantile(0.99),
		UnfinishedImportMax:      Milliseconds(sum.UnfinishedImportAge.Milliseconds()),
		MeanImportsInFlight:      float64(sum.ImportsInFlight) / seconds,
		SmallPerSecond:           float64(sum.SmallCount) / seconds,
		SmallErrorCount:          small.CountFailures(),
		SmallP50:                 small.GetQuantile(0.5),
		SmallP99:                 small.GetQuantile(0.99),
		SmallP999:                small.GetQuantile(0.999),
		SmallMax:                 small.GetQuantile(1),
		ImportingP99:             sum.Importing.GetQuantile(0.99),
		MediumMiBPerSecond:       float64(sum.MediumBytes) / Mebibyte / seconds,
		MediumErrorCount:         sum.Medium.CountFailures(),
		MediumP50:                sum.Medium.GetQuantile(0.5),
		MediumP99:                sum.Medium.GetQuantile(0.99),
		MediumMax:                sum.Medium.GetQuantile(1),
	}
}

// CountFailures returns the number of failed appends of all sizes.
func (s Summary) CountFailures() int64 {
	return s.SmallErrorCount + s.MediumErrorCount + s.ImportErrorCount
}

// MeetsLatencyBound reports whether small writes had p99 <= 25 ms, p99 <= 50 ms
// on importing groups and p99.9 <= 250 ms.
func (s Summary) MeetsLatencyBound() bool { return s.MeetsP99Bound(defaultP99Bound) }

// MeetsP99Bound is MeetsLatencyBound with each limit raised to at least bound.
func (s Summary) MeetsP99Bound(bound Milliseconds) bool {
	return s.SmallP99 <= bound && s.ImportingP99 <= max(50, bound) && s.SmallP999 <= max(250, bound)
}

const defaultP99Bound Milliseconds = 25

// ComputeP99Bound returns 25 ms, or 1.5 times idleP99 on a machine that exceeds 25 ms when nearly idle.
func ComputeP99Bound(idleP99 Milliseconds) Milliseconds {
	// A p99 above maxTimeout stands for failed writes.
	if idleP99 <= defaultP99Bound || idleP99 > Milliseconds(maxTimeout.Milliseconds()) {
		return defaultP99Bound
	}
	return 1.5 * idleP99
}

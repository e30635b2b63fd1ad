package overview

import (
	"cmp"
	"slices"

	"github.com/milvale/sidelog/api"
)

// LatencyBuckets are upper bounds in seconds. They include the latency bound's 25, 50 and 250 ms.
var LatencyBuckets = []float64{.0005, .001, .002, .003, .005, .0075, .01, .015, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 30, 60}

// subtractTraffic turns the failures and latencies of totals into those since an earlier reading.
func subtractTraffic(totals, earlier *api.Traffic) {
	addRequests(totals, earlier, -1)
	totals.FailedWrites = slices.DeleteFunc(totals.FailedWrites, func(failure *api.FailureCount) bool { return failure.Count == 0 })
}

func addTraffic(total, part *api.Traffic) {
	total.RecordsPerSecond += part.GetRecordsPerSecond()
	total.BytesPerSecond += part.GetBytesPerSecond()
	total.ImportedBytes += part.GetImportedBytes()
	total.ImportedRecordCount += part.GetImportedRecordCount()
	addRequests(total, part, 1)
}

// addRequests relies on unsigned wrap-around to subtract.
func addRequests(total, part *api.Traffic, factor int64) {
	for _, failure := range part.GetFailedWrites() {
		hasCode := func(other *api.FailureCount) bool { return other.Code == failure.Code }
		findOrAppend(&total.FailedWrites, hasCode, &api.FailureCount{Code: failure.Code}).Count += uint64(factor) * failure.Count
	}
	for _, latency := range part.GetLatencies() {
		hasOperation := func(other *api.Latency) bool { return other.Operation == latency.Operation }
		sum := findOrAppend(&total.Latencies, hasOperation, &api.Latency{Operation: latency.Operation, BucketCounts: make([]uint64, len(LatencyBuckets))})
		sum.SampleCount += uint64(factor) * latency.SampleCount
		for i := range min(len(sum.BucketCounts), len(latency.BucketCounts)) {
			sum.BucketCounts[i] += uint64(factor) * latency.BucketCounts[i]
		}
	}
}

// finishTraffic orders the failures and computes the quantiles.
func finishTraffic(traffic *api.Traffic) {
	slices.SortFunc(traffic.FailedWrites, func(a, b *api.FailureCount) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Code, b.Code))
	})
	for _, latency := range traffic.Latencies {
		if latency.SampleCount > 0 {
			latency.P50Seconds, latency.P99Seconds, latency.P999Seconds = computeQuantile(latency, 0.5), computeQuantile(latency, 0.99), computeQuantile(latency, 0.999)
		}
	}
}

func computeQuantile(latency *api.Latency, fraction float64) float64 {
	for i, count := range latency.BucketCounts {
		if float64(count) >= fraction*float64(latency.SampleCount) {
			return LatencyBuckets[i]
		}
	}
	return LatencyBuckets[len(LatencyBuckets)-1]
}

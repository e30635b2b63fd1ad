package degradation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/pb"
)

// A value is an outlier if it reaches its margin plus referenceFactor times the reference.
const (
	referenceFactor       = 3
	sustainedMarginMicros = 25_000
	spikeCountMargin      = 5
	outageCountMargin     = 2
	slowUploadCountMargin = 3
	eventWindow           = time.Minute
	// minPeerCount keeps one faulty peer from deciding alone.
	minPeerCount = 2
)

func isOutlier(value, reference, margin uint32) bool {
	return uint64(value) >= uint64(margin)+referenceFactor*uint64(reference)
}

// getToleratedCount returns how many of otherCount other nodes may be impaired
// before the cause is taken to be the cluster's load: an eighth, rounded.
func getToleratedCount(otherCount int) int { return (otherCount + 4) / 8 }

// selectReference returns the highest value after those of the tolerated nodes. others must not be empty.
func selectReference[T any](others []T, getValue func(T) uint32) uint32 {
	values := make([]uint32, 0, 32)
	for _, other := range others {
		values = append(values, getValue(other))
	}
	slices.Sort(values)
	return values[len(values)-1-getToleratedCount(len(values))]
}

func selectLatencyReference[T any](others []T, getSummary func(T) *pb.LatencySummary) *pb.LatencySummary {
	return &pb.LatencySummary{
		MedianMicros: selectReference(others, func(other T) uint32 { return getSummary(other).GetMedianMicros() }),
		SpikeCount:   selectReference(others, func(other T) uint32 { return getSummary(other).GetSpikeCount() }),
	}
}

// describeLatency returns "" unless summary is an outlier. When all nodes slow down together, the
// reference's median rises two samples before the sustained latency, which covers the age of a report.
func describeLatency(cause Cause, subject string, summary, reference *pb.LatencySummary) string {
	switch {
	case isOutlier(summary.GetSustainedMicros(), reference.GetMedianMicros(), sustainedMarginMicros):
		return cause.FormatReason("%s of %d ms (other nodes: %d ms)", subject, summary.GetSustainedMicros()/1000, reference.GetMedianMicros()/1000)
	case isOutlier(summary.GetSpikeCount(), reference.GetSpikeCount(), spikeCountMargin):
		return cause.FormatReason("%s above %v, %d times in %v (other nodes: %d)", subject, spikeLatency, summary.GetSpikeCount(), seriesWindow, reference.GetSpikeCount())
	}
	return ""
}

// describeObservation returns "" unless observation is an outlier.
func describeObservation(observation, reference *pb.PeerObservation) string {
	description := describeLatency(CauseDelay, "added ping delay", observation.GetRoundTrips(), reference.GetRoundTrips())
	switch {
	case isOutlier(observation.GetOutageCount(), reference.GetOutageCount(), outageCountMargin):
		return CauseFlapping.FormatReason("%d outages in %.0fs (other nodes: %d)", observation.GetOutageCount(), eventWindow.Seconds(), reference.GetOutageCount())
	case isOutlier(observation.GetSlowUploadCount(), reference.GetSlowUploadCount(), slowUploadCountMargin):
		return cmp.Or(description, CauseUploads.FormatReason("fell behind uploads %d times in %.0fs (other nodes: %d)",
			observation.GetSlowUploadCount(), eventWindow.Seconds(), reference.GetSlowUploadCount()))
	}
	return description
}

// findPeerEvidence returns "" unless most of the peers that observe this node find it an outlier.
func findPeerEvidence(reports []*pb.PeerReport, describe func(observation, reference *pb.PeerObservation) string) string {
	var descriptions []string
	observerCount := 0
	for _, report := range reports {
		if comparison := report.Comparison; comparison != nil {
			observerCount++
			if description := describe(comparison.Receiver, comparison.Reference); description != "" {
				descriptions = append(descriptions, description)
			}
		}
	}
	if len(descriptions) < max(minPeerCount, observerCount/2+1) {
		return ""
	}
	return fmt.Sprintf("%s, observed by %d of %d peers", slices.Min(descriptions), len(descriptions), observerCount)
}

// findDiskEvidence leaves idle peers out of the reference, since their disks may be as slow.
func findDiskEvidence(commits *pb.LatencySummary, reports []*pb.PeerReport) string {
	reports = slices.DeleteFunc(slices.Clone(reports), func(report *pb.PeerReport) bool { return report.Commits == nil })
	if len(reports) < minPeerCount {
		return ""
	}
	return describeLatency(CauseDisk, "commit latency", commits, selectLatencyReference(reports, (*pb.PeerReport).GetCommits))
}

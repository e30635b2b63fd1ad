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
	outageWindow          = time.Minute
	// minPeerCount keeps one faulty peer from deciding alone.
	minPeerCount = 2
)

func isOutlier(value, reference, margin uint32) bool {
	return uint64(value) >= uint64(margin)+referenceFactor*uint64(reference)
}

// getToleratedCount returns how many of otherCount other nodes may be impaired
// before the cause is taken to be the cluster's load.
func getToleratedCount(otherCount int) int { return otherCount / 4 }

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
		SustainedMicros: selectReference(others, func(other T) uint32 { return getSummary(other).GetSustainedMicros() }),
		SpikeCount:      selectReference(others, func(other T) uint32 { return getSummary(other).GetSpikeCount() }),
	}
}

// describeLatency returns "" unless summary is an outlier.
func describeLatency(subject string, summary, reference *pb.LatencySummary) string {
	switch {
	case isOutlier(summary.GetSustainedMicros(), reference.GetSustainedMicros(), sustainedMarginMicros):
		return fmt.Sprintf("%s of %d ms (other nodes: %d ms)", subject, summary.GetSustainedMicros()/1000, reference.GetSustainedMicros()/1000)
	case isOutlier(summary.GetSpikeCount(), reference.GetSpikeCount(), spikeCountMargin):
		return fmt.Sprintf("%s above %v, %d times in %v (other nodes: %d)", subject, spikeLatency, summary.GetSpikeCount(), seriesWindow, reference.GetSpikeCount())
	}
	return ""
}

// describeObservation returns "" unless observation is an outlier.
func describeObservation(observation, reference *pb.PeerObservation) string {
	description := describeLatency("an added ping delay", observation.GetRoundTrips(), reference.GetRoundTrips())
	switch {
	case isOutlier(observation.GetOutageCount(), reference.GetOutageCount(), outageCountMargin):
		return fmt.Sprintf("%d outages in %.0fs (other nodes: %d)", observation.GetOutageCount(), outageWindow.Seconds(), reference.GetOutageCount())
	case observation.GetIsUploadSlow() && !reference.GetIsUploadSlow():
		return cmp.Or(description, "uploads far slower than to other nodes")
	}
	return description
}

// findPeerEvidence returns "" unless most of the peers that observe this node find it an outlier.
func findPeerEvidence(reports []*pb.PeerReport) string {
	var descriptions []string
	observerCount := 0
	for _, report := range reports {
		if comparison := report.Comparison; comparison != nil {
			observerCount++
			if description := describeObservation(comparison.Receiver, comparison.Reference); description != "" {
				descriptions = append(descriptions, description)
			}
		}
	}
	if len(descriptions) < max(minPeerCount, observerCount/2+1) {
		return ""
	}
	return fmt.Sprintf("%d of %d peers observe %s", len(descriptions), observerCount, slices.Min(descriptions))
}

func findDiskEvidence(commits *pb.LatencySummary, reports []*pb.PeerReport) string {
	return describeLatency("a disk commit latency", commits, selectLatencyReference(reports, (*pb.PeerReport).GetCommits))
}

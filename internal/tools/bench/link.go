package bench

import (
	"cmp"

	"github.com/milvale/sidelog/internal/tools/bench/workload"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// HasEmulatedLinks reports whether Run must be called under devcluster.RunIsolated.
func (c Config) HasEmulatedLinks() bool { return c.Link.RateMbit > 0 }

// getClientLink defaults to the rate at which the nodes together can receive 3 copies.
func (c Config) getClientLink() devcluster.Link {
	link := c.Link
	link.RateMbit = cmp.Or(c.ClientLinkRateMbit, link.RateMbit*float64(c.NodeCount)/3)
	return link
}

// computeLinkFigures derives the goodput that plain TCP would allow with evenly
// spread traffic, after the data of the small writes. Their framing, their
// acknowledgements and all reads but the consumers' count against the efficiency.
func (r *Report) computeLinkFigures(window workload.Span) {
	config := r.Config
	if config.LinkBandwidthMiB == 0 {
		return
	}
	smallMiB := float64(r.Seconds.Sum(window).SmallBytes) / workload.Mebibyte / window.GetSeconds()
	replicaCount, consumerCount := 3+2*config.FiveReplicaShare, float64(config.ConsumerCount)
	nodesMiB := config.LinkBandwidthMiB * float64(len(r.Nodes))
	receiveLimit := nodesMiB/replicaCount - smallMiB
	sendLimit := (nodesMiB - (replicaCount-1)*smallMiB) / (replicaCount - 1 + consumerCount)
	roofline := min(receiveLimit, sendLimit)
	if clientsMiB := config.ClientBandwidthMiB; clientsMiB > 0 {
		roofline = min(roofline, clientsMiB-smallMiB, clientsMiB/max(consumerCount, 1))
	}
	if roofline > 0 {
		r.LinkRooflineMiBPerSecond, r.LinkEfficiency = &roofline, new(r.ImportMiBPerSecond/roofline)
	}
}

package degradation

import "github.com/milvale/sidelog/internal/pb"

// peerCounts counts a node's peers that send reports.
type peerCounts struct{ peerCount, symptomCount, degradedCount uint32 }

func (c *peerCounts) add(other peerCounts) {
	c.peerCount += other.peerCount
	c.symptomCount += other.symptomCount
	c.degradedCount += other.degradedCount
}

func countPeer(reply PingReply) (counts peerCounts) {
	if reply.Report != nil {
		counts.peerCount = 1
	}
	if reply.Report.GetHasSymptom() {
		counts.symptomCount = 1
	}
	if reply.IsDegraded {
		counts.degradedCount = 1
	}
	return counts
}

// addToReport leaves out receiver, the counts of the peer that gets report.
func (c peerCounts) addToReport(report *pb.PeerReport, receiver peerCounts) {
	report.OtherPeerCount = c.peerCount - receiver.peerCount
	report.OtherSymptomCount = c.symptomCount - receiver.symptomCount
	report.OtherDegradedCount = c.degradedCount - receiver.degradedCount
}

// clusterDegradationCounts tells faults of single nodes from an overload of the cluster.
type clusterDegradationCounts struct {
	// direct counts this node's peers, and indirect their other peers, each once for every path.
	direct, indirect peerCounts
}

func countClusterDegradation(peers []*peerState) (p clusterDegradationCounts) {
	for _, peer := range peers {
		peer.counts = countPeer(peer.lastReply)
		p.direct.add(peer.counts)
		report := peer.lastReply.Report
		p.indirect.add(peerCounts{report.GetOtherPeerCount(), report.GetOtherSymptomCount(), report.GetOtherDegradedCount()})
	}
	return p
}

func (p clusterDegradationCounts) areSymptomsWidespread() bool {
	return p.isWidespread(p.direct.symptomCount, p.indirect.symptomCount)
}

func (p clusterDegradationCounts) isDegradationWidespread() bool {
	return p.isWidespread(p.direct.degradedCount, p.indirect.degradedCount)
}

// isWidespread reports whether more than an eighth of the nodes are affected. The peers are a small sample
// of a large cluster, so up to a third of them may be affected by chance, and the peers' peers then decide.
func (p clusterDegradationCounts) isWidespread(directCount, indirectCount uint32) bool {
	if int(directCount) <= getToleratedCount(int(p.direct.peerCount)) {
		return false
	}
	return 3*directCount >= p.direct.peerCount || 8*indirectCount >= p.indirect.peerCount
}

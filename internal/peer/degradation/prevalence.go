package degradation

import "github.com/milvale/sidelog/internal/pb"

// peerCensus counts a node's peers that send reports.
type peerCensus struct{ peerCount, symptomCount, degradedCount uint32 }

func (c *peerCensus) add(other peerCensus) {
	c.peerCount += other.peerCount
	c.symptomCount += other.symptomCount
	c.degradedCount += other.degradedCount
}

func countPeer(reply PingReply) (census peerCensus) {
	if reply.Report != nil {
		census.peerCount = 1
	}
	if reply.Report.GetHasSymptom() {
		census.symptomCount = 1
	}
	if reply.IsDegraded {
		census.degradedCount = 1
	}
	return census
}

// addToReport leaves out receiver, the census of the peer that gets report.
func (c peerCensus) addToReport(report *pb.PeerReport, receiver peerCensus) {
	report.OtherPeerCount = c.peerCount - receiver.peerCount
	report.OtherSymptomCount = c.symptomCount - receiver.symptomCount
	report.OtherDegradedCount = c.degradedCount - receiver.degradedCount
}

// prevalence tells faults of single nodes from an overload of the cluster.
type prevalence struct {
	// direct counts this node's peers, and indirect their other peers, each once for every path.
	direct, indirect peerCensus
}

func measurePrevalence(peers []*peerState) (p prevalence) {
	for _, peer := range peers {
		peer.census = countPeer(peer.lastReply)
		p.direct.add(peer.census)
		report := peer.lastReply.Report
		p.indirect.add(peerCensus{report.GetOtherPeerCount(), report.GetOtherSymptomCount(), report.GetOtherDegradedCount()})
	}
	return p
}

func (p prevalence) areSymptomsWidespread() bool {
	return p.isWidespread(p.direct.symptomCount, p.indirect.symptomCount)
}

func (p prevalence) isDegradationWidespread() bool {
	return p.isWidespread(p.direct.degradedCount, p.indirect.degradedCount)
}

// isWidespread reports whether more than an eighth of the nodes are affected. The peers are a small sample
// of a large cluster, so up to a third of them may be affected by chance, and the peers' peers then decide.
func (p prevalence) isWidespread(directCount, indirectCount uint32) bool {
	if int(directCount) <= getToleratedCount(int(p.direct.peerCount)) {
		return false
	}
	return 3*directCount >= p.direct.peerCount || 8*indirectCount >= p.indirect.peerCount
}

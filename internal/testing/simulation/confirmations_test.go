package simulation

import "github.com/milvale/sidelog/internal/replica"

// peerConfirmations implements replica.PeerConfirmations. No peer remembers a sync position, so only its reports expose an old copy.
type peerConfirmations struct {
	unprovenStartID uint64
	// evidenceID is the unprovenStartID of the last start that has found evidence of lost writes, or 0.
	evidenceID uint64
}

func (p *peerConfirmations) GetUnprovenStartID() uint64 { return p.unprovenStartID }
func (p *peerConfirmations) IsValidUnprovenStartID(unprovenStartID uint64) bool {
	return unprovenStartID == p.unprovenStartID
}
func (p *peerConfirmations) HasEvidenceSince(unprovenStartID uint64) bool {
	return unprovenStartID < p.evidenceID
}
func (*peerConfirmations) IsNewGroup(uint64) bool { return false }

func (n *node) getConfirmations() replica.PeerConfirmations {
	if n.confirmations == nil {
		return nil
	}
	return n.confirmations
}

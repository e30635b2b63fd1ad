package simulation

import "github.com/milvale/sidelog/internal/replica"

// peerConfirmations implements replica.PeerConfirmations. No peer remembers a sync position, so only its reports expose an old copy.
type peerConfirmations struct {
	copyID uint64
	// evidenceID is the copyID of the last start that has found evidence of lost writes, or 0.
	evidenceID uint64
}

func (p *peerConfirmations) GetCopyID() uint64                   { return p.copyID }
func (p *peerConfirmations) IsValidCopyID(copyID uint64) bool    { return copyID == p.copyID }
func (p *peerConfirmations) HasEvidenceSince(copyID uint64) bool { return copyID < p.evidenceID }
func (*peerConfirmations) IsNewGroup(uint64) bool                { return false }

func (n *node) getConfirmations() replica.PeerConfirmations {
	if n.confirmations == nil {
		return nil
	}
	return n.confirmations
}

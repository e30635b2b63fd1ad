package simulation

import "github.com/milvale/sidelog/internal/replica"

// peerConfirmations implements replica.PeerConfirmations. No peer remembers a sync position, so only its reports expose an old copy.
type peerConfirmations struct{ copyID uint64 }

func (p *peerConfirmations) GetCopyID() uint64                { return p.copyID }
func (p *peerConfirmations) IsValidCopyID(copyID uint64) bool { return copyID == p.copyID }
func (*peerConfirmations) IsNewGroup(uint64) bool             { return false }

func (n *node) getConfirmations() replica.PeerConfirmations {
	if n.confirmations == nil {
		return nil
	}
	return n.confirmations
}

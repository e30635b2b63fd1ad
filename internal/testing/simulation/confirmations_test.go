package simulation

import "github.com/milvale/sidelog/internal/replica"

// peerConfirmations implements replica.PeerConfirmations. No peer remembers a sync position, so only its reports expose an old copy.
// A copyID of 0 models a cluster version below 4, in which every handshake has taken place.
type peerConfirmations struct{ copyID uint64 }

func (p *peerConfirmations) GetCopyID() uint64         { return p.copyID }
func (p *peerConfirmations) IsConfirmedBy(uint64) bool { return p.copyID == 0 }
func (*peerConfirmations) IsNewGroup(uint64) bool      { return false }

func (*peerConfirmations) HasCaughtUpSinceHandshake(uint64) bool { return false }

func (n *node) getConfirmations() replica.PeerConfirmations {
	if n.confirmations == nil {
		return nil
	}
	return n.confirmations
}

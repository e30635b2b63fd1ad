package simulation

import "github.com/milvale/sidelog/internal/replica"

// peerConfirmations implements replica.PeerConfirmations. It outlives the node's processes.
type peerConfirmations struct {
	copyID      uint64
	maxGroupIDs map[uint64]uint64
}

func (p *peerConfirmations) GetCopyID() uint64 { return p.copyID }

func (p *peerConfirmations) GetMaxGroupID(storeID uint64) (maxGroupID uint64, hasConnected bool) {
	maxGroupID, hasConnected = p.maxGroupIDs[storeID]
	return maxGroupID, hasConnected
}

// addPeer models a handshake in which the peer remembers no sync position, so that only its reports expose an old copy.
func (p *peerConfirmations) addPeer(peer *node) {
	if p == nil || p.maxGroupIDs[peer.id] != 0 {
		return
	}
	p.maxGroupIDs[peer.id] = replica.MetaGroupID
	for _, g := range peer.c.groups {
		if g.knownStores[peer.id] {
			p.maxGroupIDs[peer.id] = max(p.maxGroupIDs[peer.id], g.id)
		}
	}
}

func (n *node) getConfirmations() replica.PeerConfirmations {
	if n.confirmations == nil {
		return nil
	}
	return n.confirmations
}

package node

import (
	"fmt"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
)

const revocationsValueName = "revoked_certificates"

// revocations is the node's copy of the cluster's list. It is persisted, so that it holds while the meta group is down.
type revocations struct {
	mutex sync.Mutex
	list  security.RevocationList
}

func (n *Node) loadRevokedCertificates() error {
	stored := &api.RevokedCertificates{}
	data, err := n.store.GetValue(revocationsValueName)
	if err == nil {
		err = stored.UnmarshalVT(data)
	}
	if err != nil {
		return fmt.Errorf("load revoked certificates: %w", err)
	}
	n.setRevokedCertificates(stored.Certificates)
	return nil
}

func (n *Node) setRevokedCertificates(list security.RevocationList) {
	n.revocations.list = list
	if n.config.OnRevocation != nil {
		n.config.OnRevocation(list)
	}
}

// ListRevokedCertificates returns the certificates that this node refuses.
func (n *Node) ListRevokedCertificates() security.RevocationList {
	n.revocations.mutex.Lock()
	defer n.revocations.mutex.Unlock()
	return n.revocations.list
}

// AddRevokedCertificates makes this node refuse certificates from now on.
func (n *Node) AddRevokedCertificates(certificates []*api.RevokedCertificate) error {
	n.revocations.mutex.Lock()
	defer n.revocations.mutex.Unlock()
	merged := n.revocations.list.Merge(certificates)
	if len(merged) == len(n.revocations.list) {
		return nil
	}
	n.setRevokedCertificates(merged)
	data, err := (&api.RevokedCertificates{Certificates: merged}).MarshalVT()
	if err != nil {
		return err
	}
	return n.saveValue(revocationsValueName, data)
}

package node

import (
	"fmt"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const revocationsValueName = "revoked_certificates"

// revocations is the node's copy of the cluster's list. It is persisted, so that it holds while the meta group is down.
type revocations struct {
	values *valueWriter
	// onChange is Config.OnRevocation.
	onChange func([]*api.RevokedCertificate)

	mutex sync.Mutex
	list  security.RevocationList
}

func (r *revocations) load(store *logstore.Store) error {
	stored := &api.RevokedCertificates{}
	if err := loadMessage(store, revocationsValueName, stored); err != nil {
		return fmt.Errorf("load revoked certificates: %w", err)
	}
	r.setList(stored.Certificates)
	return nil
}

func (r *revocations) setList(list security.RevocationList) {
	r.list = list
	if r.onChange != nil {
		r.onChange(list)
	}
}

// ListRevokedCertificates returns the certificates that this node refuses.
func (r *revocations) ListRevokedCertificates() security.RevocationList {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.list
}

// AddRevokedCertificates makes this node refuse certificates from now on.
func (r *revocations) AddRevokedCertificates(certificates []*api.RevokedCertificate) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	merged := r.list.Merge(certificates)
	if len(merged) == len(r.list) {
		return nil
	}
	r.setList(merged)
	return r.values.saveMessage(revocationsValueName, &api.RevokedCertificates{Certificates: merged})
}

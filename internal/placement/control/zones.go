package control

import (
	"cmp"
	"net"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/allocator"
)

// getCandidate describes a store to the allocator.
func (t *storeTable) getCandidate(s *store) allocator.Candidate {
	candidate := allocator.Candidate{ID: s.record.Id, Zone: s.record.Zone, Host: s.getHost()}
	switch {
	case !s.isInService():
		candidate.State = allocator.Retired
	case s.isPreferred() && s.status.GetMemoryFull():
		candidate.State = allocator.Avoided
	case s.isPreferred() && s.disk.isFilling():
		candidate.State = allocator.Filling
	case s.isPreferred():
		candidate.State = allocator.Available
	case t.isDead(s):
		candidate.State = allocator.Dead
	case !t.isReporting(s):
		candidate.State = allocator.Suspected
	case !s.hasSpace():
		candidate.State = allocator.Full
	default:
		candidate.State = allocator.Avoided
	}
	return candidate
}

// CheckZoneRemains refuses the decommissioning of the node at address if no other
// node of its zone could take its replicas.
func (t *storeTable) CheckZoneRemains(address string) error {
	storeID, err := t.FindStore(address)
	if err != nil {
		return err
	}
	leaving := t.stores[storeID]
	if leaving.record.Zone == "" || !leaving.isInService() {
		return nil
	}
	hasOtherZone := false
	for _, s := range t.stores {
		if s == leaving || !s.isInService() {
			continue
		}
		if s.record.Zone == leaving.record.Zone && (!t.isDead(s) || t.isDead(leaving)) {
			return nil
		}
		hasOtherZone = hasOtherZone || s.record.Zone != leaving.record.Zone
	}
	if !hasOtherZone {
		return nil
	}
	return api.Refusedf(api.Code_CODE_CONFLICT,
		"node %s is the last one of zone %.200q, so groups may no longer survive the loss of a zone: add a node to that zone first, or confirm with --remove-zone",
		address, leaving.record.Zone)
}

// getHost returns the store's --host, or else the host part of its address.
func (s *store) getHost() string {
	host, _, _ := net.SplitHostPort(s.record.Address) // It is empty for a store that has never reported.
	return cmp.Or(s.record.Host, host)
}

package placement

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const (
	// A reporter's address is probed again after addressProbeInterval. A failed
	// probe counts after addressValidity, so one slow answer does not end a session.
	addressProbeInterval = 5 * control.ReportInterval / 2
	addressValidity      = 2 * addressProbeInterval
)

// reachedProcess is the last successful probe of one store.
type reachedProcess struct {
	address    string
	instanceID uint64
	time       time.Time
}

// reachability holds a meta leader's reachedProcess by store ID.
type reachability struct{ processes sync.Map }

// probeReporter returns an error unless the process that sent request answers at the address that it advertises (I11).
func (l *leader) probeReporter(ctx context.Context, request *metapb.ReportRequest) error {
	status, age := request.Status, addressValidity
	if value, ok := l.reachability.processes.Load(status.StoreId); ok {
		if last := value.(reachedProcess); last.address == status.Address && last.instanceID == request.InstanceId {
			age = time.Since(last.time)
		}
	}
	if age < addressProbeInterval {
		return nil
	}
	l.service.connections.reconnect(ctx, status.Address)
	var remote peer.Peer
	identity, err := l.service.probe(ctx, status.Address, &metapb.ProbeRequest{}, grpc.Peer(&remote))
	if err == nil && identity.InstanceId != request.InstanceId {
		// The connection may lead to a former holder of the name that still advertises it.
		recheckConnection(remote, false)
	}
	switch {
	case err != nil && age < addressValidity:
		return nil
	case err != nil:
		return fmt.Errorf("its advertised address %s does not answer: %w", status.Address, api.AsError(err))
	case identity.ClusterId != status.ClusterId && identity.ClusterId != 0:
		return fmt.Errorf("its advertised address %s leads to a node of cluster %016x", status.Address, identity.ClusterId)
	case identity.StoreId != status.StoreId:
		return fmt.Errorf("its advertised address %s leads to another node, store %016x", status.Address, identity.StoreId)
	case identity.InstanceId != request.InstanceId:
		return fmt.Errorf("its advertised address %s leads to another process with the same store; one directory is a copy of the other", status.Address)
	}
	l.reachability.processes.Store(status.StoreId, reachedProcess{address: status.Address, instanceID: request.InstanceId, time: time.Now()})
	return nil
}

// observeProber takes in what a probe says about its sender. While the meta group
// is lost, nothing else tells the surviving nodes of a new node, which may come to lead it.
func (s *Service) observeProber(ctx context.Context, request *metapb.ProbeRequest) error {
	mayLead := request.MetaGeneration > s.getGeneration() || (request.Leading && request.MetaGeneration == s.getGeneration())
	if err := s.observeGeneration(ctx, request.ClusterId, metaRecoveryID{request.MetaGeneration, request.RecoveryNonce}); err != nil {
		return err
	}
	if request.ClusterId == 0 || request.ClusterId != s.node.ClusterID() || request.Address == "" {
		return nil
	}
	if mayLead && s.locator.getRoute() == nil {
		s.locator.setMetaAddresses([]string{request.Address})
	}
	if mayLead && request.Leading {
		s.observeLeaderClaim(request.Address)
	}
	return s.acceptAddress(request.StoreId, request.Address)
}

// suspectIfUnreachable spares an operator who has just stopped the node at address the wait for its timeout.
func (l *leader) suspectIfUnreachable(ctx context.Context, address string) {
	var storeID uint64
	l.inspect(func(c *control.Controller) { storeID, _ = c.FindStoreForState(address, api.NodeState_NODE_STATE_LOST) }) // 0 for an unknown address
	if storeID == 0 {
		return
	}
	l.service.connections.reconnect(ctx, address)
	if identity, _ := l.service.probe(ctx, address, &metapb.ProbeRequest{}); identity.GetStoreId() != storeID {
		l.inspect(func(c *control.Controller) { c.SuspectStores([]uint64{storeID}) })
	}
}

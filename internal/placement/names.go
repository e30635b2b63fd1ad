package placement

// Replicas that were unreachable while their group lost its name can return as
// a majority. Three rules keep them from serving under that name (I11): the
// response to a report revokes it, the node passes that on to the group's other
// members, and a starting node holds client requests until it has reported.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// nameCheckTimeout is how long a starting node waits for a meta leader before it serves without one.
	nameCheckTimeout      = 3 * time.Second
	nameCheckPollInterval = 5 * time.Millisecond
	// maxReportedDeletions keeps a report below the message size limit.
	maxReportedDeletions = 100_000
)

// WaitForNameCheck blocks a client's request until the meta leader has checked
// the names of this node's groups, or for nameCheckTimeout after the start.
func (s *Service) WaitForNameCheck() { <-s.namesChecked }

func (s *Service) runNameCheck() {
	defer close(s.namesChecked)
	if s.node.GetStatus().ReplicaCount == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, nameCheckTimeout)
	defer cancel()
	// The returning nodes may be a majority of a former meta group, and all that --join names.
	s.probeAll(ctx, sampleAddresses(slices.Collect(maps.Values(s.node.ListAddresses())), maxJoinProbes))
	for {
		if offset := s.reportedOffset.Load(); offset != nil && catalog.GetGeneration(*offset) >= s.getGeneration() {
			return
		}
		if !wakeup.Sleep(ctx, nameCheckPollInterval) {
			return
		}
	}
}

// listInheritedDeletions returns the latest deleted, or else replaced, groups from before the meta group's last recovery.
func (s *Service) listInheritedDeletions(ctx context.Context, isReplaced bool) ([]uint64, error) {
	generation := s.getGeneration()
	if generation == 0 {
		return nil, nil
	}
	groupIDs, err := s.node.ListDeletedGroupIDs(ctx, isReplaced)
	count, _ := slices.BinarySearch(groupIDs, generation*catalog.GenerationStride)
	return groupIDs[max(0, count-maxReportedDeletions):count], err
}

// revokeNames applies the revocations that answer request.
func (s *Service) revokeNames(ctx context.Context, request *metapb.ReportRequest, groupIDs []uint64) error {
	if len(groupIDs) == 0 {
		return nil
	}
	if err := s.node.RevokeNames(ctx, groupIDs); err != nil {
		return err
	}
	addresses := map[uint64]string{}
	for _, report := range request.Replicas {
		if config := report.Replica.Group; slices.Contains(groupIDs, config.GroupId) {
			for _, member := range config.Members {
				addresses[member.StoreId] = s.getAddress(member.StoreId)
			}
		}
	}
	delete(addresses, s.node.StoreID())
	s.background.Go(func() { s.relayRevocations(addresses, groupIDs) })
	return nil
}

// revokeRefusedNames revokes the lost names on a node whose release is too old to report, because it keeps serving its groups.
// Its refused report has only the first page of its replicas. It repeats that report, so a failure needs no retry.
func (l *leader) revokeRefusedNames(ctx context.Context, status *api.NodeStatus) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout/2) // The node must still receive the refusal.
	defer cancel()
	peer, recipient := l.service.connections.getPeer(status.Address), l.service.buildRecipient(status.StoreId)
	response, _ := peer.ListReplicas(ctx, &metapb.ListReplicasRequest{Recipient: recipient}) // nil if unreachable
	var groupIDs []uint64
	var round uint64
	l.inspect(func(c *control.Controller) {
		groupIDs, round = c.ListLostNames(response.GetReplicas()), l.plannedRound+1
	})
	if len(groupIDs) > 0 && l.waitForRound(ctx, round) == nil {
		_, _ = peer.RevokeNames(ctx, &metapb.RevokeNamesRequest{Recipient: recipient, GroupIds: groupIDs})
	}
}

// relayRevocations repeats until each store has answered or counts as dead.
func (s *Service) relayRevocations(addresses map[uint64]string, groupIDs []uint64) {
	ctx, cancel := context.WithTimeout(s.ctx, s.config.DeadAfter)
	defer cancel()
	for {
		_, failures := callStores(s, addresses, func(peer metapb.PeerClient, recipient *metapb.Recipient) (*metapb.RevokeNamesResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, actionTimeout)
			defer cancel()
			return peer.RevokeNames(ctx, &metapb.RevokeNamesRequest{Recipient: recipient, GroupIds: groupIDs})
		})
		maps.DeleteFunc(addresses, func(storeID uint64, _ string) bool { return failures[storeID] == nil })
		if len(addresses) == 0 || !wakeup.Sleep(ctx, control.ReportInterval) {
			return
		}
	}
}

func (p *peerServer) RevokeNames(ctx context.Context, request *metapb.RevokeNamesRequest) (*metapb.RevokeNamesResponse, error) {
	if err := p.checkRecipient(request.Recipient); err != nil {
		return nil, err
	}
	if err := p.service.node.RevokeNames(ctx, request.GroupIds); err != nil {
		return nil, api.AsError(err)
	}
	return &metapb.RevokeNamesResponse{}, nil
}

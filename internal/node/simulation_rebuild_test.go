package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/wakeup"
)

// This file stands in for placement, which replaces the replicas of a lost store.

func (h *simulatedHost) replaceDisk() {
	h.stopProcess()
	h.simulation.recordEvent("replaced disk", "node", h.options.Address)
	h.baseFS, h.Node = vfs.NewMem(), nil
	h.faults = faultfs.New(h.baseFS, h.random.Uint64())
	h.startProcess()
	require.NoError(h.cluster.t, h.SetClusterID(testClusterID))
	require.NoError(h.cluster.t, h.RaiseClusterVersion(0, pb.MaxClusterVersion))
}

// announceStores gives each running node the addresses of the stores that it does not know.
func (s *simulation) announceStores() {
	for _, h := range s.hosts {
		for _, peer := range s.hosts {
			if n, storeID := h.Node, peer.StoreID(); h.listener != nil && n.GetAddress(storeID) == "" {
				// If the store fails, its next start gets the address.
				n.background.Go(func() { _ = n.SetAddresses(map[uint64]string{storeID: peer.options.Address}) })
			}
		}
	}
}

func (s *simulation) startRebuilds() {
	var rebuilds sync.WaitGroup
	s.t.Cleanup(rebuilds.Wait)
	for _, g := range s.groups {
		rebuilds.Go(func() {
			for wakeup.Sleep(s.t.Context(), 200*time.Millisecond) {
				g.advanceRebuild(s.t.Context())
			}
		})
	}
}

// advanceRebuild proposes the next membership change, or reports that the voters are the current stores.
func (g *simulatedGroup) advanceRebuild(ctx context.Context) (isComplete bool) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	leader := g.findLeaderProcess(ctx)
	summary, err := leader.GetReplica(ctx, g.id)
	if err != nil || summary.GetGroup() == nil {
		return false
	}
	change := g.findMembershipChange(slices.Clone(summary.Group.Members))
	if change != nil {
		change.DescriptorIndex = summary.Group.Index
		if _, err := leader.ChangeMembership(ctx, g.id, change); err == nil {
			g.simulation.recordEvent(change.Kind.String(), "group", g.id)
		}
	}
	return change == nil
}

func (g *simulatedGroup) findMembershipChange(members []*pb.Member) *pb.MembershipChange {
	for _, h := range g.simulation.hosts {
		storeID := h.process.Load().StoreID()
		index := slices.IndexFunc(members, func(member *pb.Member) bool { return member.StoreId == storeID })
		if index < 0 {
			return &pb.MembershipChange{Kind: pb.MembershipChange_KIND_ADD_LEARNER, StoreId: storeID}
		} else if members[index].Learner {
			return &pb.MembershipChange{Kind: pb.MembershipChange_KIND_PROMOTE, StoreId: storeID}
		}
		members = slices.Delete(members, index, index+1)
	}
	if len(members) > 0 {
		return &pb.MembershipChange{Kind: pb.MembershipChange_KIND_REMOVE, StoreId: members[0].StoreId}
	}
	return nil
}

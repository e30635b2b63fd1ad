package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/milvale/sidelog/internal/pb"
)

// ProposeMembership proposes next, which must differ from the applied configuration in the member
// replicaID alone. It fails as Propose does. The owner must have applied every earlier change and an
// entry of the current term, because the library otherwise proposes an empty entry and reports success.
func (g *Group) ProposeMembership(next *pb.Descriptor, replicaID uint64) error {
	changeType := raftpb.ConfChangeAddNode
	if member := next.FindReplica(replicaID); member == nil {
		changeType = raftpb.ConfChangeRemoveNode
	} else if member.Learner {
		changeType = raftpb.ConfChangeAddLearnerNode
	}
	context, err := next.MarshalVT()
	g.owner.CheckStorage(err)
	return g.node.ProposeConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &replicaID, Context: context})
}

// ApplyMembership makes a committed entry of type EntryConfChange take effect, and returns its configuration.
func (g *Group) ApplyMembership(entry *raftpb.Entry) *pb.Descriptor {
	change, descriptor := &raftpb.ConfChange{}, &pb.Descriptor{}
	g.owner.CheckStorage(proto.Unmarshal(entry.Data, change))
	g.owner.CheckStorage(descriptor.UnmarshalVT(change.Context))
	g.node.ApplyConfChange(change)
	g.followers = slices.DeleteFunc(g.followers, func(f follower) bool { return descriptor.FindReplica(f.id) == nil })
	return descriptor
}

// makeConfState converts a descriptor for the library. A replica that the group adds
// later lists itself as a learner, since the library ignores a snapshot that lacks its
// receiver. A learner counts in no quorum, and adding it again changes nothing.
func makeConfState(descriptor *pb.Descriptor, ownID uint64) *raftpb.ConfState {
	confState := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range descriptor.Members {
		if member.Learner {
			confState.Learners = append(confState.Learners, member.ReplicaId)
		} else {
			confState.Voters = append(confState.Voters, member.ReplicaId)
		}
	}
	if ownID >= descriptor.NextReplicaId && descriptor.FindReplica(ownID) == nil {
		confState.Learners = append(confState.Learners, ownID)
	}
	return confState
}

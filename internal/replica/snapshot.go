package replica

import (
	"slices"

	"github.com/milvale/sidelog/internal/logstore"
	"github.com/milvale/sidelog/internal/pb"
)

// A snapshot brings a replica to the truncation point, and the retained
// entries follow as ordinary appends.
//
// Its configuration is the one at its own index: replaying membership changes
// on a later configuration can fork the log. Its GroupState is the sender's
// current one, which is safe because that state is a function of committed
// entries only, and the receiver skips the entries that it already reflects.

const (
	// A snapshot with more than largeSnapshotKeyCount keys is built at most once in largeSnapshotTicks.
	largeSnapshotKeyCount = 4096
	largeSnapshotTicks    = 10
)

// makeSnapshot returns nil if the previous large snapshot is too recent.
func (r *replica) makeSnapshot() []byte {
	if r.set.tickCount < r.nextSnapshotTick {
		return nil
	}
	keys, err := r.log.ListKeys()
	checkStorage(err)
	if len(keys) > largeSnapshotKeyCount {
		r.nextSnapshotTick = r.set.tickCount + largeSnapshotTicks
	}
	base := r.log.GetBase()
	data, err := (&pb.Snapshot{Base: base.ToProto(), Group: r.descriptors[0], State: r.state, Keys: keys}).MarshalVT()
	checkStorage(err)
	return data
}

// decodeSnapshot returns the snapshot of a KindSnapshot, or nil if it is malformed.
func (s *Set) decodeSnapshot(envelope *Envelope) *pb.Snapshot {
	snapshot := &pb.Snapshot{}
	err := snapshot.UnmarshalVT(envelope.Snapshot)
	hasMalformedKey := slices.ContainsFunc(snapshot.Keys, func(key *pb.KeyRecord) bool { return len(key.KeyHash) != len(logstore.KeyHash{}) })
	if err != nil || hasMalformedKey || snapshot.Base.GetIndex() == 0 || snapshot.State == nil ||
		snapshot.Group.GetGroupId() != envelope.GroupID || snapshot.Group.CountVoters() == 0 {
		s.Logger.Error("dropped a malformed snapshot", "group_id", envelope.GroupID, "error", err)
		return nil
	}
	return snapshot
}

func (r *replica) receiveSnapshot(envelope *Envelope) {
	if snapshot := r.set.decodeSnapshot(envelope); snapshot != nil {
		r.raft.ReceiveSnapshot(envelope, snapshot.Base, snapshot.Group)
	}
}

func restoreLog(log *logstore.Log, snapshot *pb.Snapshot) *pb.Checkpoint {
	checkpoint := &pb.Checkpoint{AppliedIndex: snapshot.Base.Index, State: snapshot.State, Descriptors: []*pb.Descriptor{snapshot.Group}}
	log.Restore(logstore.NewPosition(snapshot.Base), checkpoint, snapshot.Keys)
	return checkpoint
}

func (s *Set) createFromSnapshot(groupID, replicaID uint64, snapshot *pb.Snapshot) *replica {
	log := s.Store.NewLog(groupID, replicaID)
	checkpoint := restoreLog(log, snapshot)
	log.SetHardState(snapshot.Base.Term, 0, snapshot.Base.Index)
	r := s.addReplica(log, checkpoint)
	r.scheduleCampaign(creationDelayTicks)
	return r
}

// restoreSnapshot replaces the log with a snapshot that Raft has accepted.
func (r *replica) restoreSnapshot(data []byte) {
	snapshot := &pb.Snapshot{}
	checkStorage(snapshot.UnmarshalVT(data))
	r.loadCheckpoint(restoreLog(r.log, snapshot))
	r.failProposed("a snapshot replaced the log")
	r.notifyWatchers(nil)
}

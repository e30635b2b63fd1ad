package replica

import (
	"fmt"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// maxBarrierCount bounds the linearizable reads that wait in one group (I8).
const maxBarrierCount = 16384

// View is a replica's state at one moment. Any goroutine may use it to read
// the entries in (Base.Index, Applied.Index], which are committed.
type View struct {
	Descriptor    *pb.Descriptor
	LeaderStore   uint64
	Term          uint64
	Base, Applied logstore.Position
	// Recent holds the last few applied entries of a group that is being followed, or none.
	Recent []*logstore.Entry
	// FirstOffset exceeds Applied.NextOffset while a replica catches up after a snapshot.
	FirstOffset uint64
	// IsStateOutdated means that a heartbeat has truncated a follower's log, and the fields from Epoch on precede that truncation.
	IsStateOutdated bool
	// StateNextOffset is the end of the log that the fields from Epoch on belong to. It exceeds Applied.NextOffset while a replica catches up after a snapshot.
	StateNextOffset uint64
	// Size covers exactly the records from FirstOffset through Applied. UncommittedSize is the rest of the stored log.
	Size, UncommittedSize logstore.Size
	Epoch                 uint64
	Sealed                bool
	Cursors               []*api.Cursor
	Snapshot              *api.Snapshot
	Restore               *api.RestoreStatus
	// Retention is the one in effect, or nil to keep everything.
	Retention            *api.Retention
	UsesDefaultRetention bool
	IsRetentionSuspended bool
	// HasRetentionSuspension is IsRetentionSuspended, but also set if Retention would truncate nothing.
	HasRetentionSuspension bool
	SettingVersion         uint64
	KeyCount               uint64
	Placement              api.Placement
	// These are as in api.ListKeysResponse.
	OriginalGroupID uint64
	KeptLogs        []*api.KeptLog
	LeaderHistory   *api.LeaderHistory
	// TimeUnixMs is the time of the latest append.
	TimeUnixMs int64
	// Now is the current time, as far as a majority of the voters agrees on it (I9).
	Now clock.Bounds
}

func (r *replica) makeView() *View {
	state := &r.state
	size, uncommittedSize := r.splitSize()
	return &View{
		Descriptor: r.getDescriptor(), LeaderStore: r.leaderStore, Term: r.raft.GetTerm(),
		Base: r.log.GetBase(), Applied: r.applied, FirstOffset: max(state.FirstOffset, r.log.GetFirstOffset()),
		IsStateOutdated: r.leader == nil && state.FirstOffset < r.log.GetFirstOffset(), Size: size, UncommittedSize: uncommittedSize,
		Epoch: state.Epoch, Sealed: r.isSealed(), Cursors: state.Cursors, Snapshot: state.Snapshot, Restore: state.Restore,
		Retention: r.getRetention(state), UsesDefaultRetention: state.Retention == nil, OriginalGroupID: state.OriginalGroupId,
		KeptLogs: state.ListKeptLogs(), StateNextOffset: state.NextOffset, IsRetentionSuspended: r.isRetentionSuspended(), LeaderHistory: state.LeaderHistory,
		SettingVersion: ComputeVersionBase(r.log.GroupID()) + getSettingVersion(state), HasRetentionSuspension: state.RetentionSuspensionIndex != 0,
		Placement: r.getDescriptor().GetPlacement(state.Placement),
		KeyCount:  state.KeyCount, TimeUnixMs: state.TimeUnixMs, Now: r.members.computeTimeBounds(r.set.Host), Recent: r.set.recent.findEntries(r),
	}
}

// GetUsableSnapshot returns Snapshot unless the log lacks records after it. A
// heartbeat can truncate the log before the state has applied that truncation.
func (v *View) GetUsableSnapshot() *api.Snapshot {
	if v.Snapshot.GetCoversBefore() < v.FirstOffset {
		return nil
	}
	return v.Snapshot
}

// CheckState refuses an answer that would combine FirstOffset with an earlier snapshot or cursor, as the group never did.
func (v *View) CheckState() error {
	if v.IsStateOutdated {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "this replica of group %q is catching up on the truncation before offset %d", v.Descriptor.Name, v.FirstOffset)
	}
	return nil
}

// isSealed reports whether the applied records are all that there will ever be.
func (r *replica) isSealed() bool {
	return r.state.Sealed && r.applied.NextOffset == r.state.NextOffset
}

func (r *replica) getRetention(state *groupState) *api.Retention {
	if isRestoring(state) {
		return nil
	}
	if state.Retention != nil || r.log.GroupID() == MetaGroupID {
		return state.Retention
	}
	return r.set.Host.GetDefaultRetention()
}

// NewTruncatedError tells a consumer that is behind the truncation point where it can resume.
func NewTruncatedError(name string, offset, firstOffset, nextOffset uint64, snapshot *api.Snapshot) *api.Error {
	err := api.Refusedf(api.Code_CODE_TRUNCATED, "offset %d of group %q was truncated: the first offset is %d", offset, name, firstOffset)
	if snapshot != nil {
		err.Message += fmt.Sprintf(", and the latest snapshot, at offset %d, covers the offsets below %d", snapshot.Offset, snapshot.CoversBefore)
	} else {
		err.Message += ", and there is no snapshot"
	}
	err.FirstOffset, err.NextOffset, err.Snapshot = firstOffset, nextOffset, snapshot
	return err
}

// read calls done with the replica once its state satisfies consistency.
func (s *Set) read(target Target, consistency api.Consistency, done func(*replica, *api.Error)) {
	find := s.findLeader
	if consistency == api.Consistency_CONSISTENCY_FOLLOWER {
		find = s.findReplica
	}
	r, err := find(target)
	finish := func(err *api.Error) {
		if err == nil && r.state.Deleted {
			err = newDeletedError(target)
		}
		done(r, err)
	}
	switch {
	case err != nil:
		finish(err)
	case consistency == api.Consistency_CONSISTENCY_FOLLOWER:
		r.recordFollowerRead()
		finish(nil)
	case r.leader.waitingReadCount >= maxBarrierCount:
		finish(api.Refusedf(api.Code_CODE_OVERLOADED, "group %s has %d reads waiting", target, maxBarrierCount))
	default:
		r.leader.addBarrier(0, finish)
	}
}

// GetView passes done a view of the group.
func (s *Set) GetView(target Target, consistency api.Consistency, done func(*View, *api.Error)) {
	s.read(target, consistency, func(r *replica, err *api.Error) {
		if err != nil {
			done(nil, err)
		} else {
			done(r.makeView(), nil)
		}
	})
}

// AddRetentionPage lists the views of the groups that this set leads and whose retention may drop a record.
func (s *Set) AddRetentionPage(listing *Listing[*View]) (isComplete bool) {
	if s.totals.retentionCount == 0 && !s.Host.GetDefaultRetention().IsTruncating() {
		return true
	}
	return listing.addPage(s, func(r *replica) (*View, bool) {
		if r.leader == nil || r.state.FirstOffset == r.state.NextOffset || !r.getRetention(&r.state).IsTruncating() || r.isRetentionSuspended() {
			return nil, false
		}
		return r.makeView(), true
	})
}

// AddKeyedPage lists the views of the groups that have used idempotency keys.
func (s *Set) AddKeyedPage(listing *Listing[*View]) (isComplete bool) {
	return listing.addPage(s, func(r *replica) (*View, bool) {
		if r.state.KeyCount == 0 || r.halt != nil {
			return nil, false
		}
		return r.makeView(), true
	})
}

// Watcher waits for a record. Notify runs once and must not block: with nil when
// the offset is applied or never will be, or with an error when this replica
// cannot follow the group.
type Watcher struct {
	Target Target
	Offset uint64
	Notify func(error)
}

// Watch adds a watcher.
func (s *Set) Watch(watcher *Watcher) {
	r, err := s.findReplica(watcher.Target)
	switch {
	case err != nil:
		watcher.Notify(err)
	case r.isSatisfied(watcher):
		watcher.Notify(nil)
	case r.halt != nil:
		watcher.Notify(r.newHaltedError())
	default:
		r.recordFollowerRead()
		r.watchers = append(r.watchers, watcher)
		r.gate.stall.observeWatcher(r)
	}
}

// Unwatch removes a watcher that may not have been notified.
func (s *Set) Unwatch(watcher *Watcher) {
	if r := s.replicas[watcher.Target.GroupID]; r != nil {
		r.watchers = slices.DeleteFunc(r.watchers, func(other *Watcher) bool { return other == watcher })
	}
}

func (r *replica) isSatisfied(watcher *Watcher) bool {
	return r.applied.NextOffset > watcher.Offset || r.isSealed()
}

// notifyWatchers notifies the satisfied watchers, or all of them if err is set.
func (r *replica) notifyWatchers(err *api.Error) {
	r.watchers = slices.DeleteFunc(r.watchers, func(watcher *Watcher) bool {
		switch {
		case err != nil:
			watcher.Notify(err)
		case r.isSatisfied(watcher):
			watcher.Notify(nil)
		default:
			return false
		}
		return true
	})
}

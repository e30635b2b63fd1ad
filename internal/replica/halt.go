package replica

import (
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// A fault in one replica halts that replica, not its Set (I14). A halted replica applies nothing,
// skips only what its group has truncated, and neither leads nor campaigns.
// It still votes, because its log may hold a majority's copy of a committed entry.
//
// If the next entry cannot be applied, nothing has changed yet, so Raft keeps running
// and storing entries: see haltApply. After a panic nothing in memory can be trusted. The
// replica then restarts from its durable state, as after a crash, and only votes: see haltOnPanic.

// HaltMessage is logged as an error when a replica halts.
const HaltMessage = "halted a replica (I14)"

const (
	// haltRetryTicks is the interval at which a halted replica tries to resume, since its fault may be transient.
	haltRetryTicks = 600
	// resumeEntryCount is the number of entries that a resuming replica applies in one turn.
	resumeEntryCount = 256
)

// haltState exists while a replica is halted.
type haltState struct {
	cause error
	// committedIndex is the last entry that Raft has passed to applyEntries.
	committedIndex uint64
	// retryTick is 0 if only resumeApply, a snapshot or a restart ends the halt.
	retryTick uint64
	// isVoteOnly is set after a panic, which any other message might repeat, and by haltIfDiverged.
	isVoteOnly bool
	// isRetired makes the halt permanent. The replica is closed: see Set.Retire.
	isRetired bool
}

// HaltReplica halts the group's replica, until the node restarts, for a reader that cannot apply one of its records.
func (s *Set) HaltReplica(groupID uint64, cause error) {
	s.runOnReplica(groupID, func(r *replica) {
		r.haltApply(cause)
		r.halt.retryTick = 0
	})
}

// haltApply stops applying before the entry at r.applied.Index+1.
func (r *replica) haltApply(cause error) {
	r.recordHalt(cause)
	r.finishDecidedProposals()
	r.failProposed("the replica halted")
	r.notifyWatchers(r.newHaltedError())
	if r.leader != nil {
		r.raft.StepDown()
	}
}

// haltIfDiverged reports whether a leader's append contradicts a committed entry, which Raft would acknowledge without a comparison.
// The group has then lost that entry, as when the only other voter that had it was restored from an image.
func (r *replica) haltIfDiverged(envelope *Envelope) bool {
	commit := r.raft.GetCommit()
	if envelope.Index >= commit || envelope.Term < r.raft.GetTerm() {
		return false
	}
	sent := entryID{envelope.Index, envelope.LogTerm}
	if count := min(commit-envelope.Index, uint64(len(envelope.Entries))); count > 0 {
		sent = entryID{envelope.Index + count, envelope.Entries[count-1].Term}
	}
	// A truncated entry has term 0.
	if ownTerm := r.getEntryID(sent.index).term; sent.term == ownTerm || (ownTerm == 0 && sent.term <= r.getEntryID(commit).term) {
		return false
	}
	r.haltApply(fmt.Errorf("the leader has replaced the committed entry %d by one of term %d, so the group has lost records that this replica holds", sent.index, sent.term))
	r.halt.retryTick, r.halt.isVoteOnly = 0, true
	return true
}

func (r *replica) recordHalt(cause error, logAttributes ...any) {
	if r.halt == nil || r.halt.cause.Error() != cause.Error() {
		r.set.Logger.Error(HaltMessage, append([]any{"group", r.name, "group_id", r.log.GroupID(), "applied_index", r.applied.Index, "error", cause}, logAttributes...)...)
	}
	if r.halt == nil {
		r.halt = &haltState{committedIndex: r.applied.Index}
		r.set.totals.HealthChangeCount++
	}
	r.halt.cause, r.halt.retryTick = cause, r.set.tickCount+haltRetryTicks
	r.markDirty()
}

func (r *replica) endHalt() {
	if r.halt != nil {
		r.set.Logger.Info("resumed a halted replica", "group", r.name, "group_id", r.log.GroupID(), "applied_index", r.applied.Index)
		r.halt = nil
		r.set.totals.HealthChangeCount++
		r.markDirty()
		r.activate()
	}
}

// resumeApply applies the entries that committed during the halt, over several turns.
// The halt ends after the last one, and stays if one of them cannot be applied.
func (r *replica) resumeApply() {
	halt := r.halt
	if halt == nil || (r.getRare().damage.lacksAppliedTotals && !r.loadAppliedPosition(r.applied.Index)) {
		return
	}
	r.markDirty()
	if last := min(halt.committedIndex, r.applied.Index+resumeEntryCount); last > r.applied.Index && !r.applyThrough(last) {
		return
	}
	if r.applied.Index >= halt.committedIndex {
		r.endHalt()
		return
	}
	r.set.submit(logstore.NewBarrier(r.log.GroupID()), writeCallback(func() { r.runIsolated(r.resumeApply) }))
}

// retryHalted runs in each sweep.
func (r *replica) retryHalted() {
	if r.halt == nil {
		return
	}
	r.dropBlockedEntriesAfterClose()
	// The replica stores the leader's entries and cannot truncate them. Its log matches, so the leader sends no snapshot.
	if r.leaderStore != 0 && !r.halt.isVoteOnly {
		r.set.Host.ReportHaltedEntry(r.log.GroupID(), r.applied.Index+1)
	}
	if r.halt.retryTick == 0 || r.set.tickCount < r.halt.retryTick {
		return
	}
	r.halt.retryTick = r.set.tickCount + haltRetryTicks
	if r.isClosed {
		r.scheduleReload()
	} else {
		r.runIsolated(r.resumeApply)
	}
}

// isRefusedByHalt reports whether a halt keeps the envelope from the replica.
func (r *replica) isRefusedByHalt(envelope *Envelope) bool {
	return r.halt != nil && r.halt.isVoteOnly && envelope.Kind != raftgroup.KindPreVote && envelope.Kind != raftgroup.KindVote
}

// newHaltedError names the leader if there is one, so that the client goes there.
func (r *replica) newHaltedError() *api.Error {
	if r.halt.isRetired {
		return r.set.newReplacedError(r.getTarget())
	}
	err := api.Refusedf(api.Code_CODE_UNAVAILABLE, "the replica of group %s on %s is halted: %v", r.getTarget(), r.set.getOwnAddress(), r.halt.cause)
	if r.leaderStore != 0 && r.leaderStore != r.set.StoreID {
		err.Code, err.LeaderAddress = api.Code_CODE_NOT_LEADER, r.set.Host.GetAddress(r.leaderStore)
	}
	return err
}

// runOnReplica is runIsolated for the group's replica, if there is one.
func (s *Set) runOnReplica(groupID uint64, run func(*replica)) {
	if r := s.replicas[groupID]; r != nil {
		r.runIsolated(func() { run(r) })
	}
}

// runIsolated calls run unless the replica is closed. A panic in run halts the replica.
func (r *replica) runIsolated(run func()) {
	if !r.isClosed {
		defer r.haltOnPanic()
		run()
	}
}

// haltOnPanic must be deferred. It passes on only the loss of the whole store.
func (r *replica) haltOnPanic() {
	switch value := recover().(type) {
	case nil:
		return
	case StorageError:
		if errors.Is(value.Err, logstore.ErrDamaged) {
			panic(value)
		}
		r.recordHalt(value.Err)
	default:
		r.recordHalt(fmt.Errorf("panic: %v", value), "stack", string(debug.Stack()))
	}
	r.abandonProposals()
	r.leaderStore = 0
	r.close(r.newHaltedError())
	r.set.endSnapshotFetch(r.log.GroupID())
	if !r.halt.isVoteOnly {
		r.scheduleReload()
	}
}

// abandonProposals fails every proposal that may be in an entry as unknown. A panic may have left one in the sequencer.
func (r *replica) abandonProposals() {
	r.failProposed("the replica halted")
	if s := &r.set.sequencer; s.replica == r {
		for _, p := range s.taken {
			r.finishProposal(p, r.newUnknownError("the replica halted"))
		}
		*s = sequencer{}
	}
}

// scheduleReload replaces a closed replica with its durable state, once its submitted writes are part of that.
func (r *replica) scheduleReload() {
	s, groupID := r.set, r.log.GroupID()
	r.waitForLastWrite(func() {
		if s.replicas[groupID] != r {
			return
		}
		stored, err := r.log.Reload()
		if err != nil {
			s.Logger.Error("cannot reload a halted replica", "group_id", groupID, "error", err)
			return
		}
		next := &replica{set: s, id: r.id, log: *stored.Log, position: r.position, counted: r.counted}
		next.published = r.published
		next.halt = &haltState{cause: r.halt.cause, retryTick: r.halt.retryTick, isVoteOnly: true}
		s.replicas[groupID], s.ordered[r.position] = next, next
		next.start(stored.Checkpoint)
		next.runIsolated(func() {
			next.scheduleCampaign(restartDelayTicks)
			for _, member := range r.members {
				next.raft.SendSignal(raftgroup.KindStepDown, member.replicaID)
			}
		})
	})
}

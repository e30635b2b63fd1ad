package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// Applying an entry writes only its idempotency keys, if any. A checkpoint is saved after this
// many entries or bytes, and a restart applies the later entries again.
const (
	checkpointEntryCount = 256
	checkpointBytes      = 4 << 20
)

// checkpointPosition is the part of a logstore.Position that decides when the next checkpoint is due.
type checkpointPosition struct{ index, inlineBytes uint64 }

func (r *replica) loadCheckpoint(checkpoint *pb.Checkpoint) {
	r.state.load(checkpoint.State)
	r.latestDescriptor = checkpoint.LatestGroup
	r.producers.updateResultCount(&r.state)
	r.setDescriptors(checkpoint.Descriptors)
	r.publishDescriptor()
	r.hasCheckpointedTotals = checkpoint.Applied != nil || checkpoint.AppliedIndex == r.log.GetBase().Index
	r.loadAppliedPosition(checkpoint.AppliedIndex)
	if checkpoint.IsRetired {
		r.closeAsRetired()
	}
}

// takeCheckpoint returns a checkpoint that the caller must save at once.
func (r *replica) takeCheckpoint() *pb.Checkpoint {
	r.checkpointed = checkpointPosition{r.applied.Index, r.applied.InlineBytes}
	r.producers.updateResultCount(&r.state)
	checkpoint := &pb.Checkpoint{AppliedIndex: r.applied.Index, State: r.state.toProto(), Descriptors: r.descriptors, LatestGroup: r.latestDescriptor}
	// With the applied position, a start does not depend on the applied entry, which may have no intact copy.
	if r.hasCheckpointedTotals = !r.getRare().damage.lacksAppliedTotals; r.hasCheckpointedTotals {
		checkpoint.Applied = r.applied.ToProto()
	}
	return checkpoint
}

func (r *replica) publishDescriptor() {
	if r.state.Deleted {
		r.publish(nil)
	} else {
		r.publish(r.getDescriptor())
	}
}

func (r *replica) publish(descriptor *pb.Descriptor) {
	if descriptor != r.published {
		r.set.Host.ReplicaChanged(r.published, descriptor)
		r.published = descriptor
	}
}

// applyEntries applies entries that are committed, and durable on this node.
// A halted replica leaves them in the store for resumeApply.
func (r *replica) applyEntries(last uint64) {
	if r.halt == nil && r.applyThrough(last) {
		return
	}
	r.halt.committedIndex = last
	r.log.Evict(last)
	if r.leader != nil {
		r.raft.StepDown() // A campaign from before the halt may have succeeded.
	}
}

// applyThrough reports whether it applied every entry through last. If not, the replica has halted.
func (r *replica) applyThrough(last uint64) bool {
	sizeBytes := 0
	var truncation *pb.Truncation
	var entryErr error
	readErr := r.log.VisitEntries(r.applied.Index+1, last, func(entry *logstore.Entry) bool {
		if entryErr = entry.Body.CheckApplicable(); entryErr != nil {
			return false
		}
		sizeBytes += getEntryBytes(entry)
		truncation = cmp.Or(entry.Body.Command.GetTruncate(), truncation)
		r.applyEntry(entry)
		r.set.recent.add(r, entry)
		return true
	})
	if errors.Is(readErr, logstore.ErrDamaged) || logstore.AsDamagedEntry(readErr) != nil {
		r.checkRead(readErr)
	}
	if r.state.FirstOffset > r.log.GetFirstOffset() || r.state.TruncatedIndex > r.log.GetBase().Index {
		// Only the truncation command of an entry carries the totals, which avoid a read of the store.
		if truncation == nil || truncation.BeforeOffset != r.state.FirstOffset || truncation.ThroughIndex != r.state.TruncatedIndex {
			truncation = &pb.Truncation{BeforeOffset: r.state.FirstOffset, ThroughIndex: r.state.TruncatedIndex}
		}
		r.truncate(truncation)
	}
	if r.applied.Index-r.checkpointed.index >= checkpointEntryCount || r.applied.InlineBytes-r.checkpointed.inlineBytes >= checkpointBytes {
		r.log.SaveCheckpoint(r.takeCheckpoint())
	}
	r.evictApplied(sizeBytes)
	r.publishDescriptor()
	r.finishDecidedProposals()
	r.notifyWatchers(nil)
	err := cmp.Or(entryErr, readErr)
	if err != nil {
		r.haltApply(fmt.Errorf("apply entry %d: %w", r.applied.Index+1, err))
	}
	return err == nil
}

func (r *replica) applyEntry(entry *logstore.Entry) {
	r.applied = entry.Position
	if entry.IsMembershipChange() {
		r.applyMembershipChange(entry)
	}
	if entry.Index > r.state.Index {
		r.state.Index = entry.Index
		if token := entry.Body.LeaderToken; token != 0 {
			applyLeaderToken(&r.state, token)
		}
		for _, batch := range entry.Body.Batches {
			r.storeKeys(applyBatch(&r.state, batch, entry.Index, entry.Term, getEntryTime(&entry.Body)))
		}
		if step := entry.Body.Command.GetRestore(); step != nil {
			r.storeKeys(applyRestore(&r.state, step, entry.Index, entry.Term))
		} else if added := entry.Body.Command.GetAddImportId(); added != nil {
			r.storeKeys(applyKeyRecords(&r.state, added.Keys, entry.Index, entry.Term))
		} else if entry.Body.Command != nil {
			// The clone does not keep the entry's memory alive.
			applyCommand(&r.state, entry.Body.Command.CloneVT(), entry.Index)
			if command := entry.Body.Command; r.leader != nil && (command.GetFence() != nil || command.SettingChange.GetCursor() == placementSetting) {
				r.set.totals.HealthChangeCount++ // It makes the node report the new value.
			}
		}
	}
	r.decideProposals(entry)
	if r.leader != nil && r.leader.tail == nil && entry.Term == r.raft.GetTerm() {
		r.leader.startSequencing()
	}
}

// truncate applies a committed truncation, unless this replica has yet to apply
// the records that it names. The state keeps the truncation for that case.
func (r *replica) truncate(truncation *pb.Truncation) {
	if truncation.ThroughIndex > r.applied.Index || truncation.BeforeOffset > r.applied.NextOffset {
		return
	}
	checkpointed := r.checkpointed
	checkpoint := r.takeCheckpoint()
	for len(checkpoint.Descriptors) > 1 && checkpoint.Descriptors[1].Index <= truncation.ThroughIndex {
		checkpoint.Descriptors = checkpoint.Descriptors[1:]
	}
	if r.checkRead(r.log.Truncate(truncation, checkpoint)) {
		r.setDescriptors(checkpoint.Descriptors)
	} else {
		// Nothing was saved. The next entry or heartbeat repeats the truncation.
		r.checkpointed, r.hasCheckpointedTotals = checkpointed, false
	}
}

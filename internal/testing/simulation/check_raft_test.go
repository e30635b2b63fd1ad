package simulation

import (
	"context"
	"log/slog"
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// violationHandler fails the run when the product drops an envelope that violates Raft's rules.
type violationHandler struct {
	slog.Handler
	n *node
}

func (violationHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelError
}

func (h violationHandler) Handle(_ context.Context, record slog.Record) error {
	var attributes []string
	record.Attrs(func(attribute slog.Attr) bool {
		attributes = append(attributes, attribute.String())
		return true
	})
	h.n.c.check(record.Message != raftgroup.ViolationMessage, "messages obey Raft's rules (I10)", "store %d: %s", h.n.id, attributes)
	h.n.c.check(record.Message != replica.HaltMessage || h.n.c.allowsHalts, "every replica can apply every entry (I14)", "store %d: %s", h.n.id, attributes)
	return nil
}

type acknowledgementKey struct {
	replicaKey
	term uint64
}

// checkCommitIndex checks a commit index that names no entry against the acknowledgements
// that the harness has seen, and so does not depend on the product's own check (I10).
func (n *node) checkCommitIndex(e *replica.Envelope) {
	switch e.Kind {
	case raftgroup.KindAppendResponse:
		if key := (acknowledgementKey{replicaKey{e.GroupID, e.From}, e.Term}); !e.Reject {
			n.c.acknowledgedIndexes[key] = max(n.c.acknowledgedIndexes[key], e.Index)
		}
	case raftgroup.KindHeartbeat, raftgroup.KindKeepalive, raftgroup.KindCommit:
		index := n.c.acknowledgedIndexes[acknowledgementKey{replicaKey{e.GroupID, e.To}, e.Term}]
		n.c.check(e.Commit <= index, "commit index is acknowledged (I10)", "store %d sent %s, and the follower acknowledged index %d", n.id, describeEnvelope(e), index)
	}
}

// checkAcknowledgementIsDurable checks after a restart that no acknowledgement of the recovered term preceded its write (I5).
func (n *node) checkAcknowledgementIsDurable(log *logstore.Log) {
	term, _, _ := log.GetHardState()
	key := acknowledgementKey{replicaKey{log.GroupID(), log.ReplicaID()}, term}
	index := n.c.acknowledgedIndexes[key]
	n.c.check(index <= log.GetLast().Index || index == n.indexesAtRollback[key], "acknowledgements are durable (I5)",
		"store %d, group %d: recovered last index %d after acknowledging %d in term %d", n.id, log.GroupID(), log.GetLast().Index, index, term)
}

type termKey struct{ groupID, term uint64 }

// leadership is what the harness has seen of the leader of one term.
type leadership struct {
	storeID uint64
	// sentCommit is the highest commit index in its envelopes. checkedCommit starts at that of the first one, which earlier terms committed.
	sentCommit, checkedCommit uint64
	// descriptors holds its configurations since it may have committed an index above checkedCommit.
	descriptors []*pb.Descriptor
}

func (n *node) recordLeaderEnvelope(e *replica.Envelope) {
	key, commit := termKey{e.GroupID, e.Term}, max(e.Commit, e.SenderCommit)
	if n.c.leaderships[key] == nil {
		n.c.leaderships[key] = &leadership{storeID: n.id, checkedCommit: commit}
	}
	n.c.leaderships[key].sentCommit = max(n.c.leaderships[key].sentCommit, commit)
}

// checkLeaderOfTerm fails if a replica has taken an envelope of another term for one of its own.
func (n *node) checkLeaderOfTerm(g *group, summary *pb.ReplicaSummary) {
	if storeID := summary.LeaderStoreId; storeID != 0 && storeID != n.id {
		l := n.c.leaderships[termKey{g.id, summary.Term}]
		n.c.check(l != nil && l.storeID == storeID, "a follower's leader leads its term", "store %d, group %d: follows store %d in term %d", n.id, g.id, storeID, summary.Term)
	}
}

// checkCommitHasQuorum checks each index that a leader commits against the acknowledgements of
// its term and against its own store. It needs no crash to find a commit without a durable majority (I5).
func (n *node) checkCommitHasQuorum(g *group, summary *pb.ReplicaSummary) {
	l := n.c.leaderships[termKey{g.id, summary.Term}]
	if l == nil || summary.LeaderStoreId != n.id {
		return
	}
	if !slices.ContainsFunc(l.descriptors, summary.Group.EqualVT) {
		l.descriptors = append(l.descriptors, summary.Group)
	}
	commit := max(l.sentCommit, summary.AppliedIndex)
	if commit <= l.checkedCommit {
		return
	}
	isStored := false
	// A missing entry is not stored.
	_ = n.store.VisitEntries(g.id, commit, commit, func(entry *logstore.Entry) bool {
		isStored = entry.Term == summary.Term
		return false
	})
	hasQuorum := func(descriptor *pb.Descriptor) bool {
		count := 0
		for _, member := range descriptor.Members {
			index := n.c.acknowledgedIndexes[acknowledgementKey{replicaKey{g.id, member.ReplicaId}, summary.Term}]
			if !member.Learner && (index >= commit || (member.StoreId == n.id && isStored)) {
				count++
			}
		}
		return count >= descriptor.GetQuorum()
	}
	n.c.check(slices.ContainsFunc(l.descriptors, hasQuorum), "a committed entry is durable on a majority (I5)",
		"store %d, group %d: committed index %d in term %d, stored by the leader: %t", n.id, g.id, commit, summary.Term, isStored)
	// The leader may have committed more than it has sent or applied, in any of its configurations.
	if l.checkedCommit = commit; commit >= summary.LastIndex {
		l.descriptors = l.descriptors[len(l.descriptors)-1:]
	}
}

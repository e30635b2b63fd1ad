package simulation

import (
	"context"
	"log/slog"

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

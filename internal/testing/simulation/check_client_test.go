package simulation

import (
	"bytes"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// This file holds the checkers of what clients are promised.

// checkCommittedAppend checks a batch against state, the state just before it.
func (g *group) checkCommittedAppend(state *committedEntry, a *attempt, batch *pb.Batch, payloadInfo *pb.PayloadInfo) {
	c, o := g.c, a.operation
	check := func(holds bool, property string) {
		c.check(holds, property, "group %d, index %d, offset %d: operation %d, attempt %d", g.id, state.Index, state.NextOffset, o.id, a.id)
	}
	check(!a.isRefused, "refused is never applied")
	check(!a.isCommitted, "no duplicate")
	check(o.committed == nil || (o.key == nil && o.producer == nil), "no duplicate")
	check(o.key == nil || g.keys[*o.key] == nil, "no duplicate")
	check(batch.EqualVT(a.makeBatch()) && (payloadInfo != nil) == o.isSideloaded, "records are unchanged")
	check(payloadInfo == nil || bytes.Equal(payloadInfo.Digest, api.ComputeDigest(makePayload(makeUploadID(o.id)))), "records are unchanged")
	check(!state.isSealed, "no append after a seal")
	check(o.epoch == state.epoch, "no append from a fenced writer")
	check(o.expectedOffset == nil || *o.expectedOffset == state.NextOffset, "expected_offset holds")
	check(o.previous == nil || o.previous.isResolved || o.previous.committed != nil, "producer order")
}

func (g *group) checkCommittedCommand(state *committedEntry, command *pb.Command) {
	check := func(holds bool, property string) {
		g.c.check(holds, property, "group %d, index %d: %v in state %+v", g.id, state.Index, command, state.modelState)
	}
	check(!state.isDeleted, "no command after deletion")
	switch kind := command.Kind.(type) {
	case *pb.Command_Truncate:
		before := kind.Truncate.BeforeOffset
		if kind.Truncate.ThroughIndex == state.Index {
			check(state.firstOffset == state.NextOffset && state.NextOffset < before && !state.isSealed, "only an empty, unsealed log skips")
		} else {
			check(state.firstOffset < before && before <= state.NextOffset && g.getEntry(kind.Truncate.ThroughIndex).NextOffset <= before, "truncation stays within the log")
		}
		if through := kind.Truncate.Through; through != nil {
			check(logstore.NewPosition(through) == g.getEntry(kind.Truncate.ThroughIndex).Position &&
				kind.Truncate.SkippedBytes == g.sumRecordSizes(through.NextOffset, before).InlineBytes, "a truncation carries the log's totals")
		}
		for _, offset := range state.cursors {
			check(g.usesForce || before <= offset, "truncation past a cursor needs force")
		}
		check(g.usesForce || state.snapshot == nil || before <= state.snapshot.CoversBefore, "truncation past the snapshot needs force")
	case *pb.Command_SetCursor:
		// A command that only raises the version restates the offset, which a forced truncation may have passed.
		offset, exists := state.cursors[kind.SetCursor.Name]
		isUnchanged := exists && offset == kind.SetCursor.Offset
		check((isUnchanged || state.firstOffset <= kind.SetCursor.Offset) && kind.SetCursor.Offset <= state.NextOffset, "cursors stay within the log")
	case *pb.Command_Fence:
		_, isKnown := g.fenceTokens[kind.Fence.Token]
		check(!isKnown, "refused is never applied")
		check(kind.Fence.Epoch > state.epoch, "epochs increase")
	}
}

// checkAcknowledgement checks that the answer locates the committed records.
// "same entry at each index" and convergence then show that they are never lost.
func (g *group) checkAcknowledgement(a *attempt, answer *replica.Append) {
	o := a.operation
	original := o
	if answer.Duplicate && o.key != nil && g.keys[*o.key] != nil {
		original = g.keys[*o.key]
	}
	result := &pb.AppendResult{Offset: answer.Result.Offset, Index: answer.Result.Index, Term: answer.Result.Term}
	g.c.check(result.EqualVT(original.committed) && bytes.Equal(original.digest, o.digest) && a.isCommitted != answer.Duplicate, "acknowledged is committed",
		"group %d, operation %d, attempt %d: answer %v, duplicate %t, committed %v", g.id, o.id, a.id, result, answer.Duplicate, original.committed)
}

// checkRefusal checks that the attempt is absent, and that a failed condition
// did fail in a committed state between the request and its answer.
func (g *group) checkRefusal(a *attempt, refusal *api.Error) {
	o := a.operation
	a.isRefused = true
	g.c.check(!a.isCommitted, "refused is never applied", "group %d, attempt %d: %v", g.id, a.id, refusal)
	g.c.check(g.hasStateSince(a.startIndex, func(e *committedEntry) bool {
		switch refusal.Code {
		case api.Code_CODE_OFFSET_MISMATCH:
			return e.NextOffset >= refusal.NextOffset && refusal.NextOffset >= g.getEntry(a.startIndex).NextOffset && refusal.NextOffset != *o.expectedOffset
		case api.Code_CODE_FENCED:
			return e.epoch != o.epoch
		case api.Code_CODE_SEALED:
			return e.isSealed
		case api.Code_CODE_GROUP_NOT_FOUND:
			return e.isDeleted
		case api.Code_CODE_KEY_CONFLICT:
			return g.keys[*o.key] != nil && !bytes.Equal(g.keys[*o.key].digest, o.digest)
		default:
			return true
		}
	}), "refusals rest on committed state", "group %d, attempt %d: %v", g.id, a.id, refusal)
}

// checkLinearizable checks a leader's answer to a request that began when startIndex was committed.
func (g *group) checkLinearizable(n *node, startIndex, answerIndex uint64) {
	g.c.check(answerIndex >= startIndex, "linearizable leader reads", "store %d, group %d: answered at index %d, expected at least %d", n.id, g.id, answerIndex, startIndex)
}

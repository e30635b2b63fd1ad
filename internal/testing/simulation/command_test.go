package simulation

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// This file sends reads, commands and membership changes.

// listLeaders returns the nodes that act as leader, deposed ones included.
func (g *group) listLeaders() (leaders []*node) {
	for _, n := range g.c.nodes {
		if n.getSummary(g).GetLeaderStoreId() == n.id {
			leaders = append(leaders, n)
		}
	}
	return leaders
}

func (g *group) updateLeaderHint() {
	if leaders := g.listLeaders(); len(leaders) > 0 {
		g.leaderHint = drawElement(g.c, leaders...).id
	}
}

func (g *group) chooseNode() *node {
	if g.c.drawBool(0.3) {
		g.updateLeaderHint()
	}
	return g.c.getNode(g.leaderHint)
}

// read checks the view that n returns, and passes the answer to done.
func (g *group) read(n *node, consistency api.Consistency, done func(*replica.View, *api.Error)) {
	startIndex := g.getLast().Index
	call(n, func(answer func(*replica.View, *api.Error)) { n.set.GetView(g.getTarget(), consistency, answer) }, func(view *replica.View, err *api.Error) {
		if err == nil {
			g.c.record("read", "store %d, group %d, %s, index %d", n.id, g.id, consistency, view.Applied.Index)
			n.checkViewIsCommitted(g, view)
			if consistency == api.Consistency_CONSISTENCY_LEADER {
				g.checkLinearizable(n, startIndex, view.Applied.Index)
			}
		}
		done(view, err)
	})
}

func ignoreAnswer[T any](T, *api.Error) {}

func (g *group) lookUpKey(n *node, key logstore.KeyHash) {
	wasCommitted := g.keys[key] != nil
	call(n, func(answer func(*pb.KeyRecord, *api.Error)) { n.set.LookupKey(g.getTarget(), key, answer) }, func(record *pb.KeyRecord, err *api.Error) {
		isCorrect := err != nil || !wasCommitted
		if record != nil {
			isCorrect = g.keys[key] != nil && record.Result.Offset == g.keys[key].committed.Offset
		}
		g.c.check(isCorrect, "linearizable leader reads", "store %d, group %d: key %x has record %v", n.id, g.id, key, record)
	})
}

// execute runs a command on n, and checks that a success is visible in the committed state.
func (g *group) execute(n *node, command *replica.Command, done func(*replica.View, *api.Error)) {
	startIndex, request := g.getLast().Index, command.Request
	call(n, func(answer func(*replica.View, *api.Error)) {
		command.Target, command.Done = g.getTarget(), answer
		n.set.Execute(command)
	}, func(view *replica.View, err *api.Error) {
		g.c.record("command", "store %d, group %d, code %d", n.id, g.id, err.GetCode())
		if fence := request.GetFence(); fence != nil && err.GetOutcome() == api.Outcome_OUTCOME_REFUSED {
			g.c.check(!g.fenceTokens[fence.Token], "refused is never applied", "group %d: %v", g.id, fence)
			g.fenceTokens[fence.Token] = false
		}
		if err == nil {
			g.c.countCommandType(request)
			g.checkLinearizable(n, startIndex, view.Applied.Index)
			g.c.check(g.hasStateSince(startIndex, func(e *committedEntry) bool { return g.hasEffect(e, command) }),
				"acknowledged is committed", "store %d, group %d: command %v", n.id, g.id, request)
		}
		done(view, err)
	})
}

// countCommandType counts the type of an api.CommandRequest or a pb.Command.
func (c *cluster) countCommandType(command proto.Message) {
	message := command.ProtoReflect()
	if field := message.WhichOneof(message.Descriptor().Oneofs().Get(0)); field != nil {
		c.counts[string(field.FullName())]++
	}
}

// listCommandTypes returns all that countCommandType can count. It follows the
// descriptors, so checkCoverage fails until the workload issues a new type.
func listCommandTypes() (names []string) {
	for _, command := range []proto.Message{&api.CommandRequest{}, &pb.Command{}} {
		fields := command.ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
		for index := range fields.Len() {
			names = append(names, string(fields.Get(index).FullName()))
		}
	}
	return names
}

func (g *group) hasEffect(state *committedEntry, command *replica.Command) bool {
	switch kind := command.Request.GetCommand().(type) {
	case *api.CommandRequest_Truncate:
		return state.firstOffset >= kind.Truncate.BeforeOffset
	case *api.CommandRequest_Skip:
		return state.firstOffset >= kind.Skip.ToOffset
	case *api.CommandRequest_SetCursor:
		offset, exists := state.cursors[kind.SetCursor.Name]
		return exists && (offset == kind.SetCursor.Offset || (offset > kind.SetCursor.Offset && !kind.SetCursor.Rewind))
	case *api.CommandRequest_DeleteCursor:
		_, exists := state.cursors[kind.DeleteCursor.Name]
		return !exists
	case *api.CommandRequest_Fence:
		return g.fenceTokens[kind.Fence.Token]
	case *api.CommandRequest_SetRetention:
		return state.retention.EqualVT(kind.SetRetention)
	case *api.CommandRequest_SetPlacement:
		return state.placement == kind.SetPlacement
	case *api.CommandRequest_Restore:
		return slices.Equal(state.restore.GetId(), kind.Restore.Id)
	case *api.CommandRequest_Seal:
		return state.isSealed
	default:
		if command.SupersedeDeletions {
			return state.minDeletionVersion >= command.CatalogVersion
		}
		return state.isDeleted
	}
}

// truncate drops the records below beforeOffset, which is committed, in the same steps as the node package.
func (g *group) truncate(n *node, beforeOffset uint64, done func(*replica.View, *api.Error)) {
	g.read(n, api.Consistency_CONSISTENCY_LEADER, func(view *replica.View, refusal *api.Error) {
		if refusal != nil {
			done(nil, refusal)
			return
		}
		truncation, err := n.store.PlanTruncation(g.id, view.Base, view.Applied, max(beforeOffset, view.FirstOffset))
		g.c.checkNoError(err, "plan truncation")
		request := &api.CommandRequest{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: beforeOffset, Force: g.usesForce}}}
		n.schedule(g.c.drawRequestDelay(), func() { g.execute(n, &replica.Command{Request: request, Truncation: truncation}, done) })
	})
}

func (g *group) changeMembership(n *node, kind pb.MembershipChange_Kind, storeID uint64, done func(*pb.Descriptor, *api.Error)) {
	change := &pb.MembershipChange{Kind: kind, StoreId: storeID, DescriptorIndex: g.descriptor.Index}
	for _, member := range g.descriptor.Members {
		if !member.Learner && g.c.getNode(member.StoreId).isLost {
			change.ReplacedStoreId = member.StoreId
		}
	}
	call(n, func(answer func(*pb.Descriptor, *api.Error)) { n.set.ChangeMembership(g.id, change, answer) }, done)
}

// planMembershipChange returns the next step towards voterCount voters on stores that are not lost, or store ID 0.
func (g *group) planMembershipChange() (kind pb.MembershipChange_Kind, storeID uint64) {
	var voters, lost []uint64
	for _, member := range g.descriptor.Members {
		switch {
		case g.c.getNode(member.StoreId).isLost:
			lost = append(lost, member.StoreId)
		case member.Learner:
			return pb.MembershipChange_KIND_PROMOTE, member.StoreId
		default:
			voters = append(voters, member.StoreId)
		}
	}
	switch {
	case len(voters) < g.voterCount:
		return pb.MembershipChange_KIND_ADD_LEARNER, g.chooseNonMemberStore()
	case len(lost) > 0:
		return pb.MembershipChange_KIND_REMOVE, lost[0]
	case len(voters) > g.voterCount:
		return pb.MembershipChange_KIND_REMOVE, drawElement(g.c, voters...)
	default:
		return 0, 0
	}
}

// chooseNonMemberStore returns a store that is not a member, or 0.
func (g *group) chooseNonMemberStore() uint64 {
	nonMembers := slices.DeleteFunc(slices.Clone(g.c.nodes), func(n *node) bool { return n.isLost || g.descriptor.FindStore(n.id) != nil })
	if len(nonMembers) == 0 {
		return 0
	}
	return drawElement(g.c, nonMembers...).id
}

// runController stands in for placement: it advances membership changes,
// repeats a creation that a member missed, and removes former replicas.
func (c *cluster) runController() bool {
	for _, g := range c.groups {
		isLive := !g.getLast().isDeleted
		if kind, storeID := g.planMembershipChange(); isLive && storeID != 0 {
			g.updateLeaderHint()
			g.changeMembership(g.chooseNode(), kind, storeID, ignoreAnswer)
		}
		for _, n := range c.nodes {
			// A founder that has left the group gets the creation too, as it could from a delayed request.
			if descriptor := g.getInitialDescriptor(); isLive && n.getSummary(g) == nil && descriptor.FindStore(n.id) != nil && c.drawBool(0.1) {
				n.post(func() { n.set.Create(descriptor.CloneVT(), func() {}) })
			}
			if replicaID := g.findFormerReplica(n); replicaID != 0 && c.drawBool(0.3) {
				n.post(func() {
					n.set.Remove(g.id, replicaID, func() { c.record("removed replica", "store %d, group %d", n.id, g.id) })
				})
			}
		}
	}
	return true
}

// findFormerReplica returns the replica ID to remove from n, or 0.
func (g *group) findFormerReplica(n *node) uint64 {
	summary := n.getSummary(g)
	switch {
	case summary == nil:
		return 0
	case g.getLast().isDeleted:
		return math.MaxUint64
	case g.descriptor.FindReplica(summary.ReplicaId) == nil:
		return summary.ReplicaId
	default:
		return 0
	}
}

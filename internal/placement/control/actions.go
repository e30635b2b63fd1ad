package control

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const maxBatchActions = 1000

// Batch is a list of actions of one kind for one store.
type Batch struct {
	StoreID uint64
	Address string
	Actions []*metapb.Action
	// Addresses holds the stores that the actions name. The recipient may not
	// have received them with a report yet.
	Addresses map[uint64]string
}

type batchKey struct {
	storeID uint64
	kind    metapb.Action_Kind
}

// actionQueue holds the actions of the next Plan.
type actionQueue map[batchKey][]*metapb.Action

func (q actionQueue) send(storeID uint64, action *metapb.Action) {
	key := batchKey{storeID, action.Kind}
	q[key] = append(q[key], action)
}

// sendToLeader sends the group's one action in flight.
func (q actionQueue) sendToLeader(g *group, action *metapb.Action) {
	g.busy, action.GroupId = true, g.id
	q.send(g.leader, action)
}

func (q actionQueue) sendRemovals(table *storeTable, buildRemoval func(s *store, groupID uint64) *metapb.Action) {
	for storeID, s := range table.stores {
		if !s.live || s.removing || table.now.Before(s.nextRemoval) {
			continue
		}
		count := 0
		for groupID := range s.removals {
			action := buildRemoval(s, groupID)
			if action == nil {
				continue
			}
			s.removing = true
			q.send(storeID, action)
			if count++; count == maxBatchActions {
				break
			}
		}
	}
}

func (q actionQueue) takeBatches(table *storeTable) (batches []*Batch) {
	for key, all := range q {
		for actions := range slices.Chunk(all, maxBatchActions) {
			batch := &Batch{StoreID: key.storeID, Address: table.GetAddress(key.storeID), Actions: actions, Addresses: map[uint64]string{}}
			for _, action := range actions {
				for _, member := range action.Config.GetMembers() {
					batch.Addresses[member.StoreId] = table.GetAddress(member.StoreId)
				}
				if change := action.Change; change != nil {
					batch.Addresses[change.StoreId] = table.GetAddress(change.StoreId)
				}
			}
			batches = append(batches, batch)
		}
	}
	clear(q)
	return batches
}

// Complete takes in one result for each action of batch.
func (c *Controller) Complete(batch *Batch, results []*metapb.ActionResult, now time.Time) {
	c.advanceTime(now)
	s := c.getOrAddStore(batch.StoreID)
	for i, action := range batch.Actions {
		result := results[i]
		if action.Kind == metapb.Action_KIND_REMOVE {
			c.completeRemoval(s, action, result)
			continue
		}
		if result.Replica != nil && !c.mayPrecedeElection(result.Replica) {
			c.observeReplica(s, result.Replica)
		}
		if g := c.groups[action.GroupId]; g != nil {
			c.completeGroupAction(s, g, action, result)
		}
	}
}

// mayPrecedeElection reports whether replica, from an action's result, may be older than the known leader of its term.
// Results are not ordered with reports, and a leader reports its election once, so only a report shows a step-down within a term.
func (c *Controller) mayPrecedeElection(replica *pb.ReplicaSummary) bool {
	g := c.groups[replica.Group.GetGroupId()]
	return g != nil && replica.LeaderStoreId == 0 && replica.Term == g.term
}

func (c *Controller) completeRemoval(s *store, action *metapb.Action, result *metapb.ActionResult) {
	s.removing = false
	if result.Error != nil {
		s.nextRemoval = c.now.Add(sweepInterval)
	} else if action.KeepsLog {
		s.retiredGroupIDs[action.GroupId] = true
		c.completeRetirement(s, action.GroupId, result.Replica)
	} else if action.ReplicaId >= min(s.removals[action.GroupId], pb.ReplacedTombstone) {
		delete(s.removals, action.GroupId)
		delete(s.retiredGroupIDs, action.GroupId)
		c.groups[action.GroupId].dropUnlistedHolder(s.record.Id)
	}
}

func (c *Controller) completeGroupAction(s *store, g *group, action *metapb.Action, result *metapb.ActionResult) {
	failure := result.Error
	c.detach(g)
	switch action.Kind {
	case metapb.Action_KIND_CREATE:
		bit := g.getMemberBit(s.record.Id)
		g.creating &^= bit
		g.completeFounderCreation(s.record.Id, failure == nil)
		if failure == nil {
			g.holders |= bit
		}
		if result.IsRemoved {
			g.removedFounders |= bit
		}
	case metapb.Action_KIND_CAMPAIGN:
		// After a failed campaign the group elects a leader by timeout.
		g.busy, g.campaignDeadline = false, time.Time{}
		c.health.awaitFirstLeader(g)
	case metapb.Action_KIND_TRANSFER_LEADER:
		if g.busy = false; failure != nil {
			g.nextTransferTime = c.now.Add(transferRetryDelay)
		}
	case metapb.Action_KIND_CHECK:
		if needsResend := g.removalCheck.recordResult(s.record.Id, action, failure, c.now); needsResend {
			c.actions.send(s.record.Id, action)
		}
	default:
		g.busy = false
	}
	if failure == nil {
		c.queue.enqueue(g)
		return
	}
	// CONFLICT means that the learner is still catching up. After any other
	// failure the group may be stuck, and must not block other groups' copies.
	if failure.Code != api.Code_CODE_CONFLICT || c.isCopyBlocked(g) {
		g.releaseCopy()
	}
	c.queue.delay(g)
}

package control

// A store that a recovery took for lost may return with acknowledged records that the recovery has not kept. Their group is then
// listed again under its displaced name, with retired replicas, until an operator recovers or deletes it (I13).

import (
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// ListReplacedLogs returns what the group, which may not exist, has kept of the groups that it has replaced.
func (t *groupTable) ListReplacedLogs(groupID uint64) []*metapb.ReplacedLog {
	if g := t.groups[groupID]; g != nil {
		return g.replacedLogs
	}
	return nil
}

// KeepReplacedLogs records what groupID has kept of the groups that it has replaced. It follows FinishRecovery.
func (c *Controller) KeepReplacedLogs(groupID uint64, logs []*metapb.ReplacedLog) {
	if c.activeVersion >= pb.ClusterVersion4 {
		c.setReplacedLogs(c.groups[groupID], logs)
	}
}

func (t *groupTable) setReplacedLogs(g *group, logs []*metapb.ReplacedLog) {
	g.replacedLogs = logs
	for _, log := range logs {
		t.successors[log.GroupId] = g
	}
}

// observeReplacedReplica takes in a replica of a deleted group on s, and reports whether it must stay.
func (c *Controller) observeReplacedReplica(s *store, replica *pb.ReplicaSummary) (isNeeded bool) {
	config := replica.Group
	successor := c.successors[config.GroupId]
	if successor == nil || successor.isDeleted || replica.Deleted {
		return false
	}
	index := slices.IndexFunc(successor.replacedLogs, func(log *metapb.ReplacedLog) bool { return log.GroupId == config.GroupId })
	log := successor.replacedLogs[index]
	// A later leader may have overwritten the records that were kept without being known as committed.
	isNeeded = replica.LastNextOffset > log.IntactOffset || (replica.LastTerm > log.LastTerm && replica.LastNextOffset > log.CommittedOffset)
	if !isNeeded || slices.Contains(log.MergedStoreIds, s.record.Id) {
		return false
	}
	if config = config.WithName(config.GetDisplacedName()); c.groupsByName[config.Name] == nil {
		delete(c.successors, config.GroupId)
		successor.replacedLogs, c.dirtyGroups[successor.id] = slices.Delete(slices.Clone(successor.replacedLogs), index, index+1), successor
		target := c.chooseAdoptedTarget(config)
		g := c.addGroup(config, target)
		g.isRetired = true
		c.setTarget(g, target)
	}
	return true
}

// keepsLog reports whether a removal on s only retires the group's replica.
func (c *Controller) keepsLog(groupID uint64, s *store) bool {
	return c.isRetired(groupID) || c.predecessors[groupID].isNeededOn(s)
}

func (t *groupTable) isRetired(groupID uint64) bool {
	g := t.groups[groupID]
	return g != nil && g.isRetired
}

package control

import (
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

// groupTable holds the groups that exist, and knows which IDs belong to deleted ones.
type groupTable struct {
	groups       map[uint64]*group
	groupsByName map[string]*group // user groups only
	cohortTable

	nextGroupID uint64
	// reservedIDs holds the IDs of the groups that a running recovery is building.
	reservedIDs         map[uint64]bool
	deletedInheritedIDs map[uint64]bool
	// replacedInheritedIDs holds the groups that a recovery of an earlier generation has replaced. Each report session repeats them.
	replacedInheritedIDs map[uint64]bool
	// successors holds, by the ID of a replaced group, the group whose replacedLogs describe it.
	successors map[uint64]*group
}

// findGroup returns the named user group, whose ID must equal expectedID unless that is 0.
func (t *groupTable) findGroup(name string, expectedID uint64) (*group, error) {
	g := t.groupsByName[name]
	if g == nil || (expectedID != 0 && expectedID != g.id) {
		return nil, NewGroupNotFoundError(name)
	}
	return g, nil
}

// GetConfig returns the newest known configuration of a group, or nil.
func (t *groupTable) GetConfig(groupID uint64) *pb.Descriptor {
	if g := t.groups[groupID]; g != nil {
		return g.config
	}
	return nil
}

// ListConfigs returns the newest known configuration of every group, the meta group included.
func (t *groupTable) ListConfigs() []*pb.Descriptor {
	configs := make([]*pb.Descriptor, 0, len(t.groups))
	for _, g := range t.groups {
		configs = append(configs, g.config)
	}
	return configs
}

// GetReplicaCount returns the number of voters that a group should have, or 0 if it does not exist.
func (t *groupTable) GetReplicaCount(groupID uint64) int {
	if g := t.groups[groupID]; g != nil {
		return len(g.target)
	}
	return 0
}

// IsCreated reports whether a majority has created the group's replica and the
// first campaign is over, or the group was deleted since.
func (t *groupTable) IsCreated(groupID uint64) bool {
	g := t.groups[groupID]
	return g == nil || (g.hasMajorityOfHolders() && g.campaignDeadline.IsZero())
}

// GetNextGroupID returns an ID above that of every group which this generation or an earlier one has created.
func (t *groupTable) GetNextGroupID() uint64 { return t.nextGroupID }

// IsDeleted reports whether the group existed and was deleted.
func (t *groupTable) IsDeleted(groupID uint64) bool {
	if catalog.IsInherited(groupID, t.nextGroupID) {
		return t.deletedInheritedIDs[groupID] && t.groups[groupID] == nil
	}
	return groupID > catalog.MetaGroupID && groupID < t.nextGroupID && t.groups[groupID] == nil && !t.reservedIDs[groupID]
}

// ListLostNames returns the groups of the replicas that answer to a name that they have lost. It is for a store
// whose reports are refused, so that adoptGroup has not seen the replicas.
func (t *groupTable) ListLostNames(replicas []*pb.ReplicaSummary) (groupIDs []uint64) {
	for _, replica := range replicas {
		if t.hasLostName(replica) || t.isDisplacedOnAdoption(replica) {
			groupIDs = append(groupIDs, replica.Group.GetGroupId())
		}
	}
	return groupIDs
}

// isDisplacedOnAdoption reports whether the replica's group is inherited and unlisted, and would be listed under a displaced name.
func (t *groupTable) isDisplacedOnAdoption(replica *pb.ReplicaSummary) bool {
	config := replica.GetGroup()
	groupID := config.GetGroupId()
	if !catalog.IsInherited(groupID, t.nextGroupID) || t.groups[groupID] != nil || replica.Deleted || config.Name == config.GetDisplacedName() {
		return false
	}
	return t.replacedInheritedIDs[groupID] || t.groupsByName[config.Name] != nil
}

// hasLostName reports whether the replica answers to a name that the catalog
// does not give to its group (I11). A replica that has applied its deletion answers to none.
func (t *groupTable) hasLostName(replica *pb.ReplicaSummary) bool {
	config := replica.GetGroup()
	if g := t.groups[config.GetGroupId()]; g != nil {
		return pb.ParseDisplacedName(g.config.Name) == g.id && config.Name != config.GetDisplacedName()
	}
	return t.IsDeleted(config.GetGroupId()) && !replica.Deleted && config.Name != config.GetDisplacedName()
}

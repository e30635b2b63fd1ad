package control

import (
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

// hasLostName reports whether the replica answers to a name that the catalog
// does not give to its group (I11). A replica that has applied its deletion answers to none.
func (c *Controller) hasLostName(replica *pb.ReplicaSummary) bool {
	config := replica.GetGroup()
	if g := c.groups[config.GetGroupId()]; g != nil {
		return g.config.Name != config.Name && g.config.Name == config.GetDisplacedName()
	}
	return c.IsDeleted(config.GetGroupId()) && !replica.Deleted && config.Name != config.GetDisplacedName()
}

// observeDeletion takes in a store's evidence that a group was deleted. Only a
// recovered catalog needs it, since that knows nothing of earlier deletions.
func (c *Controller) observeDeletion(groupID uint64) {
	if !catalog.IsInherited(groupID, c.nextGroupID) || c.deletedInheritedIDs[groupID] {
		return
	}
	if c.groups[groupID] != nil {
		c.DeleteGroup(groupID)
		return
	}
	c.deletedInheritedIDs[groupID] = true
	c.mutation.DeletedGroupIds = append(c.mutation.DeletedGroupIds, groupID)
}

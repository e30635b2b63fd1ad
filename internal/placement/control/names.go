package control

import (
	"github.com/milvale/sidelog/internal/placement/catalog"
)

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

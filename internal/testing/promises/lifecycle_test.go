package promises

import (
	"bytes"
	"context"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/history"
)

// archiveLog tails a group to its seal, which yields the final log. Its cursor keeps truncation behind it.
func (c *testClient) archiveLog(ctx context.Context, group *client.Group) {
	// The cursor lags, so that some side files are left for the final check.
	const cursorInterval, cursorLag = 16, 40
	log := []history.Record{}
	for record, err := range group.Tail(ctx, 0) {
		var data bytes.Buffer
		if err == nil {
			err = group.WriteData(ctx, record, &data)
		}
		if err != nil || record.Offset != uint64(len(log)) {
			c.t.Errorf("tail of group %d at offset %d returned offset %d and error %v", group.ID(), len(log), record.GetOffset(), err)
			return
		}
		log = append(log, history.Record{Content: identifyRecord(data.Bytes()).getContent(), Offset: record.Offset})
		if record.Offset%cursorInterval == 0 && record.Offset > cursorLag {
			seen := c.beginOperation(history.KindGetStatus)
			status, err := group.SetCursor(ctx, cursorName, record.Offset-cursorLag)
			c.recordStatus("cursor", seen, status, err)
		}
	}
	c.updateGroup(group.ID(), func(g *groupHistory) { g.Log = log })
}

// recreateGroups creates, fills and deletes one name until loadContext ends, and keeps using the deleted group's handle.
func (c *testClient) recreateGroups(ctx, loadContext context.Context) {
	var deleted *client.Group
	for loadContext.Err() == nil {
		group, err := c.client.CreateGroup(ctx, "recreated", 3)
		if c.countResult("create", err); err != nil {
			time.Sleep(pollInterval)
			continue
		}
		if deleted != nil && group.ID() <= deleted.ID() {
			c.t.Errorf("group ID %d follows the deleted ID %d", group.ID(), deleted.ID())
		}
		c.useGroupOnce(ctx, group, deleted)
		for ctx.Err() == nil {
			if err = group.Delete(ctx, true); err == nil || api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND {
				break
			}
			time.Sleep(pollInterval)
		}
		c.countResult("delete", err)
		c.updateGroup(group.ID(), func(g *groupHistory) { g.DeletionTime = c.advanceClock() })
		deleted = group
	}
}

func (c *testClient) useGroupOnce(ctx context.Context, group, deleted *client.Group) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	c.readByHTTP(ctx, group)
	c.postRecord(ctx, group)
	if deleted != nil {
		_ = c.sendRecord(ctx, "append after deletion", deleted, c.beginAppend(c.allocateAnyRecord()))
	}
	c.appendPipeline(ctx, group)
	if c.random.IntN(2) == 0 {
		c.sealGroup(ctx, group)
		_ = c.sendRecord(ctx, "append after seal", group, c.beginAppend(c.allocateAnyRecord()))
	}
	c.readPage(ctx, group)
	if status, err := group.SetCursor(ctx, cursorName, 0); err == nil && status.NextOffset > 0 && group.Delete(ctx, false) == nil {
		c.t.Errorf("group %d was deleted without force while its cursor had %d unread records", group.ID(), status.NextOffset)
	}
}

// sealGroup returns nil if the group may not be sealed.
func (c *testClient) sealGroup(ctx context.Context, group *client.Group) *api.GroupStatus {
	epoch := c.getStatus(ctx, group).GetEpoch()
	seen := c.beginOperation(history.KindGetStatus)
	status, err := group.Seal(ctx, epoch)
	c.recordStatus("seal", seen, status, err)
	return status
}

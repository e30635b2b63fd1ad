package bench

import (
	"context"
	"errors"

	"github.com/milvale/sidelog/client"
)

// tailSubscriptionCount spreads the tailed groups over goroutines.
const tailSubscriptionCount = 4

type tailedGroup struct {
	*group
	nextOffset uint64
	// hold keeps truncation behind the reader.
	hold *uint64
}

// startTails follows this client's part of the hottest groups until ctx ends.
func (d *driver) startTails(ctx context.Context) {
	shards := map[int]map[uint64]*tailedGroup{}
	for index, g := range d.groups {
		if g.number >= d.config.TailGroupCount {
			break
		}
		shard := index % tailSubscriptionCount
		if shards[shard] == nil {
			shards[shard] = map[uint64]*tailedGroup{}
		}
		shards[shard][g.ID()] = &tailedGroup{group: g, hold: g.addHold()}
	}
	for _, groups := range shards {
		d.tasks.Go(func() { d.tailGroups(ctx, groups) })
	}
}

// tailGroups checks every inline record. Imports are sampled by followImport.
func (d *driver) tailGroups(ctx context.Context, groups map[uint64]*tailedGroup) {
	subscription := d.client.Subscribe()
	defer subscription.Close()
	for _, g := range groups {
		subscription.Add(g.Group, 0)
	}
	for {
		event, err := subscription.Receive(ctx)
		if err != nil {
			if ctx.Err() == nil {
				d.checks.recordError(nil, errors.Join(errors.New("tail stopped"), err))
			}
			return
		}
		d.checkEvent(ctx, groups[event.Group.ID()], event)
	}
}

func (d *driver) checkEvent(ctx context.Context, g *tailedGroup, event client.Event) {
	if event.Err != nil {
		// The client retries whatever is temporary, so this group's tail has ended.
		d.checks.recordError(g.group, event.Err)
		g.removeHold(g.hold)
		return
	}
	d.checks.recordReadError(g.group, d.checkPage(ctx, g.group, g.nextOffset, event.Page.Records, readInlineOnly))
	g.nextOffset += uint64(len(event.Page.Records))
	g.moveHold(g.hold, g.nextOffset)
}

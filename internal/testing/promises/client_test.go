package promises

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/history"
)

const cursorName = "archive"

// testClient is one sequential client. Its methods that take a context and a group are the operations of the load.
type testClient struct {
	*run
	random *rand.Rand
	// epoch is the writer epoch that this client last obtained.
	epoch uint64
}

type operation func(*testClient, context.Context, *client.Group)

// repeatOperations runs until ctx ends. A fifth of the timeouts are so short that the call is abandoned in flight.
func (c *testClient) repeatOperations(ctx context.Context, groups []*client.Group, operations ...operation) {
	for ctx.Err() == nil {
		timeout := 4 * time.Second
		if c.random.IntN(5) == 0 {
			timeout = c.chooseDuration(10 * time.Millisecond)
		}
		callContext, cancel := context.WithTimeout(ctx, timeout)
		operations[c.random.IntN(len(operations))](c, callContext, groups[c.random.IntN(len(groups))])
		cancel()
		time.Sleep(c.chooseDuration(30 * time.Millisecond))
	}
}

func (c *testClient) chooseDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func (c *testClient) chooseAddress() string { return c.addresses[c.random.IntN(len(c.addresses))] }

func (c *testClient) allocateSmallRecord() recordID {
	return c.allocateRecord(recordHeaderBytes + c.random.IntN(600))
}

// allocateAnyRecord favors the sizes around the sideload threshold and the chunk size.
func (c *testClient) allocateAnyRecord() recordID {
	if c.random.IntN(4) > 0 {
		return c.allocateSmallRecord()
	}
	boundaries := []int{api.SideloadThresholdBytes, api.SideloadThresholdBytes, api.MaxChunkBytes}
	return c.allocateRecord(boundaries[c.random.IntN(len(boundaries))] - 1 + c.random.IntN(3))
}

func (c *testClient) sendRecord(ctx context.Context, kind string, group *client.Group, call appendCall, options ...client.AppendOption) error {
	call.CallTime, call.Epoch = c.advanceClock(), c.epoch
	result, err := group.Append(ctx, call.records[0].generateData(), append(options, client.WithEpoch(c.epoch))...)
	c.recordAppend(kind, group.ID(), call, result, err)
	return err
}

func (c *testClient) appendRecord(ctx context.Context, group *client.Group) {
	_ = c.sendRecord(ctx, "append", group, c.beginAppend(c.allocateAnyRecord()))
}

// appendWithKey repeats a key, and then tries it with other bytes.
func (c *testClient) appendWithKey(ctx context.Context, group *client.Group) {
	call := c.beginAppend(c.allocateAnyRecord())
	key := client.WithKey(call.records[0].String())
	_ = c.sendRecord(ctx, "keyed append", group, call, key)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 4*time.Second)
	defer cancel()
	if c.sendRecord(ctx, "keyed append", group, call, key) == nil &&
		c.sendRecord(ctx, "conflicting key", group, c.beginAppend(c.allocateAnyRecord()), key) == nil {
		c.t.Errorf("group %d accepted the key of record %v with other bytes", group.ID(), call.records[0])
	}
}

func (c *testClient) appendAtOffset(ctx context.Context, group *client.Group) {
	if status := c.getStatus(ctx, group); status != nil {
		call := c.beginAppend(c.allocateAnyRecord())
		call.ExpectedOffset = &status.NextOffset
		_ = c.sendRecord(ctx, "conditional append", group, call, client.WithExpectedOffset(status.NextOffset))
	}
}

func (c *testClient) appendBatch(ctx context.Context, group *client.Group) {
	call := c.beginAppend()
	var records []*api.NewRecord
	for range 2 + c.random.IntN(6) {
		id := c.allocateSmallRecord()
		call.records, records = append(call.records, id), append(records, &api.NewRecord{Data: id.generateData()})
	}
	result, err := group.AppendBatch(ctx, records)
	c.recordAppend("batch", group.ID(), call, result, err)
}

func (c *testClient) appendPipeline(ctx context.Context, group *client.Group) {
	var pending sync.WaitGroup
	var previous recordID
	for range 6 {
		id := c.allocateAnyRecord()
		call := c.beginAppend(id)
		call.Previous = previous.getContent()
		pending.Add(1)
		group.AppendAsync(ctx, id.generateData(), func(result client.AppendResult, err error) {
			c.recordAppend("pipelined append", group.ID(), call, result, err)
			pending.Done()
		})
		previous = id
	}
	pending.Wait()
}

// importFiles runs an import twice, as an operator does after an interruption.
func (c *testClient) importFiles(ctx context.Context, group *client.Group) {
	var calls []appendCall
	var files []client.ImportFile
	var previous recordID
	for range 4 {
		id := c.allocateRecord(recordHeaderBytes + c.random.IntN(3*api.SideloadThresholdBytes))
		call := c.beginAppend(id)
		call.MetadataBytes, call.Previous, call.NeedsPrevious = uint64(len(id.String())), previous.getContent(), previous != 0
		calls = append(calls, call)
		files = append(files, client.ImportFile{Group: group, Name: id.String(), Source: bytes.NewReader(id.generateData()), SizeBytes: int64(id.getSizeBytes())})
		previous = id
	}
	rerunContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), 8*time.Second)
	defer cancel()
	for _, ctx := range []context.Context{ctx, rerunContext} {
		callTime := c.advanceClock()
		results, _ := c.client.Import(ctx, files, client.ImportOptions{})
		for index, result := range results {
			calls[index].CallTime = callTime
			c.recordAppend("import", group.ID(), calls[index], result.AppendResult, result.Err)
		}
	}
}

// fenceAndAppend competes with other clients for the group.
func (c *testClient) fenceAndAppend(ctx context.Context, group *client.Group) {
	if c.random.IntN(3) == 0 {
		seen := c.beginOperation(history.KindFence)
		status, err := group.Fence(ctx, 0)
		c.recordStatus("fence", seen, status, err)
		c.epoch = max(c.epoch, status.GetEpoch())
	}
	_ = c.sendRecord(ctx, "append with epoch", group, c.beginAppend(c.allocateAnyRecord()))
}

func (c *testClient) getStatus(ctx context.Context, group *client.Group) *api.GroupStatus {
	seen := c.beginOperation(history.KindGetStatus)
	status, err := group.GetStatus(ctx, client.ReadOptions{})
	c.recordStatus("status", seen, status, err)
	return status
}

// readPage reads the end of one node's replica. A node that only believes that it leads must refuse the leader read.
func (c *testClient) readPage(ctx context.Context, group *client.Group) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	options := client.ReadOptions{Follower: true, Address: c.chooseAddress()}
	seen := c.beginOperation(history.KindFollowerStatus)
	status, err := group.GetStatus(ctx, options)
	if c.recordStatus("follower status", seen, status, err); err != nil {
		return
	}
	kind, seen := "follower read", c.beginOperation(history.KindFollowerOffsets)
	if options.Address == status.Leader {
		kind, seen.Kind, options.Follower = "leader read", history.KindLeaderOffsets, false
	}
	page, err := group.Read(ctx, max(status.FirstOffset+8, status.NextOffset)-8, options)
	if c.countResult(kind, err); err != nil {
		return
	}
	seen.FirstOffset, seen.NextOffset, seen.IsSealed = page.FirstOffset, page.NextOffset, page.Sealed
	c.endOperation(group.ID(), seen, nil)
	for _, record := range page.Records {
		data := bytes.NewBuffer(record.Data)
		if record.Sideloaded {
			_, err = group.ReadRecord(ctx, record.Offset, data, options)
		}
		if err == nil {
			c.recordRead(group.ID(), record.Offset, data.Bytes())
			c.updateGroup(group.ID(), func(g *groupHistory) {
				g.RecordTimes[record.Offset] = time.UnixMilli(record.TimeUnixMs).Sub(c.startTime)
			})
		}
	}
}

// truncateLog aims at the cursor, and in a third of the calls past it.
func (c *testClient) truncateLog(ctx context.Context, group *client.Group) {
	status := c.getStatus(ctx, group)
	if status == nil || len(status.Cursors) == 0 {
		return
	}
	c.sendTruncation(ctx, group, max(status.Cursors[0].Offset+c.random.Uint64N(30), 20)-20)
}

func (c *testClient) sendTruncation(ctx context.Context, group *client.Group, beforeOffset uint64) {
	call := history.Operation{Kind: history.KindTruncate, CallTime: c.advanceClock(), Offset: beforeOffset}
	_, err := group.Truncate(ctx, beforeOffset, false)
	c.endOperation(group.ID(), call, err)
	c.countResult("truncate", err)
}

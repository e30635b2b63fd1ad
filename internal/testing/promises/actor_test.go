package promises

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/history"
)

const cursorName = "archive"

// actor is one sequential client. Its methods that take a context and a group are the operations of the load.
type actor struct {
	*run
	random *rand.Rand
	// epoch is the writer epoch that this actor last obtained.
	epoch uint64
}

type operation func(*actor, context.Context, *client.Group)

// repeatOperations runs until ctx ends. A fifth of the timeouts are so short that the call is abandoned in flight.
func (a *actor) repeatOperations(ctx context.Context, groups []*client.Group, operations ...operation) {
	for ctx.Err() == nil {
		timeout := 4 * time.Second
		if a.random.IntN(5) == 0 {
			timeout = a.chooseDuration(10 * time.Millisecond)
		}
		callContext, cancel := context.WithTimeout(ctx, timeout)
		operations[a.random.IntN(len(operations))](a, callContext, groups[a.random.IntN(len(groups))])
		cancel()
		time.Sleep(a.chooseDuration(30 * time.Millisecond))
	}
}

func (a *actor) chooseDuration(limit time.Duration) time.Duration {
	return time.Duration(a.random.Int64N(int64(limit)))
}

func (a *actor) chooseAddress() string { return a.addresses[a.random.IntN(len(a.addresses))] }

func (a *actor) allocateSmallRecord() recordID {
	return a.allocateRecord(recordHeaderBytes + a.random.IntN(600))
}

// allocateAnyRecord favors the sizes around the sideload threshold and the chunk size.
func (a *actor) allocateAnyRecord() recordID {
	if a.random.IntN(4) > 0 {
		return a.allocateSmallRecord()
	}
	boundaries := []int{api.SideloadThresholdBytes, api.SideloadThresholdBytes, api.MaxChunkBytes}
	return a.allocateRecord(boundaries[a.random.IntN(len(boundaries))] - 1 + a.random.IntN(3))
}

func (a *actor) sendRecord(ctx context.Context, kind string, group *client.Group, call appendCall, options ...client.AppendOption) error {
	call.CallTime, call.Epoch = a.advanceClock(), a.epoch
	result, err := group.Append(ctx, call.records[0].generateData(), append(options, client.WithEpoch(a.epoch))...)
	a.recordAppend(kind, group.ID(), call, result, err)
	return err
}

func (a *actor) appendRecord(ctx context.Context, group *client.Group) {
	_ = a.sendRecord(ctx, "append", group, a.beginAppend(a.allocateAnyRecord()))
}

// appendWithKey repeats a key, and then tries it with other bytes.
func (a *actor) appendWithKey(ctx context.Context, group *client.Group) {
	call := a.beginAppend(a.allocateAnyRecord())
	key := client.WithKey(call.records[0].String())
	_ = a.sendRecord(ctx, "keyed append", group, call, key)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 4*time.Second)
	defer cancel()
	if a.sendRecord(ctx, "keyed append", group, call, key) == nil &&
		a.sendRecord(ctx, "conflicting key", group, a.beginAppend(a.allocateAnyRecord()), key) == nil {
		a.t.Errorf("group %d accepted the key of record %v with other bytes", group.ID(), call.records[0])
	}
}

func (a *actor) appendAtOffset(ctx context.Context, group *client.Group) {
	if status := a.getStatus(ctx, group); status != nil {
		call := a.beginAppend(a.allocateAnyRecord())
		call.ExpectedOffset = &status.NextOffset
		_ = a.sendRecord(ctx, "conditional append", group, call, client.WithExpectedOffset(status.NextOffset))
	}
}

func (a *actor) appendBatch(ctx context.Context, group *client.Group) {
	call := a.beginAppend()
	var records []*api.NewRecord
	for range 2 + a.random.IntN(6) {
		id := a.allocateSmallRecord()
		call.records, records = append(call.records, id), append(records, &api.NewRecord{Data: id.generateData()})
	}
	result, err := group.AppendBatch(ctx, records)
	a.recordAppend("batch", group.ID(), call, result, err)
}

func (a *actor) appendPipeline(ctx context.Context, group *client.Group) {
	var pending sync.WaitGroup
	var previous recordID
	for range 6 {
		id := a.allocateAnyRecord()
		call := a.beginAppend(id)
		call.Previous = previous.getContent()
		pending.Add(1)
		group.AppendAsync(ctx, id.generateData(), func(result client.AppendResult, err error) {
			a.recordAppend("pipelined append", group.ID(), call, result, err)
			pending.Done()
		})
		previous = id
	}
	pending.Wait()
}

// importFiles runs an import twice, as an operator does after an interruption.
func (a *actor) importFiles(ctx context.Context, group *client.Group) {
	var calls []appendCall
	var files []client.ImportFile
	var previous recordID
	for range 4 {
		id := a.allocateRecord(recordHeaderBytes + a.random.IntN(3*api.SideloadThresholdBytes))
		call := a.beginAppend(id)
		call.MetadataBytes, call.Previous, call.NeedsPrevious = uint64(len(id.String())), previous.getContent(), previous != 0
		calls = append(calls, call)
		files = append(files, client.ImportFile{Group: group, Name: id.String(), Source: bytes.NewReader(id.generateData()), SizeBytes: int64(id.getSizeBytes())})
		previous = id
	}
	rerunContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), 8*time.Second)
	defer cancel()
	for _, ctx := range []context.Context{ctx, rerunContext} {
		callTime := a.advanceClock()
		results, _ := a.client.Import(ctx, files, client.ImportOptions{})
		for index, result := range results {
			calls[index].CallTime = callTime
			a.recordAppend("import", group.ID(), calls[index], result.AppendResult, result.Err)
		}
	}
}

// fenceAndAppend competes with other actors for the group.
func (a *actor) fenceAndAppend(ctx context.Context, group *client.Group) {
	if a.random.IntN(3) == 0 {
		seen := a.beginOperation(history.KindFence)
		status, err := group.Fence(ctx, 0)
		a.recordStatus("fence", seen, status, err)
		a.epoch = max(a.epoch, status.GetEpoch())
	}
	_ = a.sendRecord(ctx, "append with epoch", group, a.beginAppend(a.allocateAnyRecord()))
}

func (a *actor) getStatus(ctx context.Context, group *client.Group) *api.GroupStatus {
	seen := a.beginOperation(history.KindGetStatus)
	status, err := group.GetStatus(ctx, client.ReadOptions{})
	a.recordStatus("status", seen, status, err)
	return status
}

// readPage reads the end of one node's replica. A node that only believes that it leads must refuse the leader read.
func (a *actor) readPage(ctx context.Context, group *client.Group) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	options := client.ReadOptions{Follower: true, Address: a.chooseAddress()}
	seen := a.beginOperation(history.KindFollowerStatus)
	status, err := group.GetStatus(ctx, options)
	if a.recordStatus("follower status", seen, status, err); err != nil {
		return
	}
	kind, seen := "follower read", a.beginOperation(history.KindFollowerOffsets)
	if options.Address == status.Leader {
		kind, seen.Kind, options.Follower = "leader read", history.KindLeaderOffsets, false
	}
	page, err := group.Read(ctx, max(status.FirstOffset+8, status.NextOffset)-8, options)
	if a.countResult(kind, err); err != nil {
		return
	}
	seen.FirstOffset, seen.NextOffset, seen.IsSealed = page.FirstOffset, page.NextOffset, page.Sealed
	a.endOperation(group.ID(), seen, nil)
	for _, record := range page.Records {
		data := bytes.NewBuffer(record.Data)
		if record.Sideloaded {
			_, err = group.ReadRecord(ctx, record.Offset, data, options)
		}
		if err == nil {
			a.recordRead(group.ID(), record.Offset, data.Bytes())
			a.updateGroup(group.ID(), func(g *groupHistory) {
				g.RecordTimes[record.Offset] = time.UnixMilli(record.TimeUnixMs).Sub(a.startTime)
			})
		}
	}
}

// truncateLog aims at the cursor, and in a third of the calls past it.
func (a *actor) truncateLog(ctx context.Context, group *client.Group) {
	status := a.getStatus(ctx, group)
	if status == nil || len(status.Cursors) == 0 {
		return
	}
	a.sendTruncation(ctx, group, max(status.Cursors[0].Offset+a.random.Uint64N(30), 20)-20)
}

func (a *actor) sendTruncation(ctx context.Context, group *client.Group, beforeOffset uint64) {
	call := history.Operation{Kind: history.KindTruncate, CallTime: a.advanceClock(), Offset: beforeOffset}
	_, err := group.Truncate(ctx, beforeOffset, false)
	a.endOperation(group.ID(), call, err)
	a.countResult("truncate", err)
}

package promises

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/history"
)

func (c *testClient) chooseStub() api.LogClient { return c.stubs[c.random.IntN(len(c.stubs))] }

func newAppendRequest(group *client.Group, call appendCall, key string) *api.AppendRequest {
	request := &api.AppendRequest{Group: group.Name(), Options: &api.AppendOptions{IdempotencyKey: key, ExpectedOffset: call.ExpectedOffset}}
	for _, id := range call.records {
		request.Records = append(request.Records, &api.NewRecord{Data: id.generateData()})
	}
	return request
}

func (c *testClient) recordResponse(kind string, group *client.Group, call appendCall, response *api.AppendResponse, err error) {
	c.recordAppend(kind, group.ID(), call, client.AppendResult{Offset: response.GetOffset(), Duplicate: response.GetDuplicate()}, err)
}

// appendByStub sends one record or a batch, in a third of the calls with a condition.
func (c *testClient) appendByStub(ctx context.Context, group *client.Group) {
	call := c.beginAppend(c.allocateAnyRecord())
	if c.random.IntN(2) == 0 {
		call.records = []recordID{c.allocateSmallRecord(), c.allocateSmallRecord(), c.allocateSmallRecord()}
	}
	if c.random.IntN(3) == 0 {
		call.ExpectedOffset = new(c.getStatusByStub(ctx, group).GetNextOffset())
		call.CallTime = c.advanceClock()
	}
	response, err := c.chooseStub().Append(ctx, newAppendRequest(group, call, ""))
	c.recordResponse("stub append", group, call, response, err)
}

// appendWithKeyByStub repeats a key, looks it up, and tries it with other bytes, each time through another random node.
func (c *testClient) appendWithKeyByStub(ctx context.Context, group *client.Group) {
	id := c.allocateAnyRecord()
	send := func(ctx context.Context, kind string, record recordID) (*api.AppendResponse, error) {
		call := c.beginAppend(record)
		response, err := c.chooseStub().Append(ctx, newAppendRequest(group, call, id.String()))
		c.recordResponse(kind, group, call, response, err)
		return response, err
	}
	_, firstError := send(ctx, "stub keyed append", id)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 4*time.Second)
	defer cancel()
	response, err := send(ctx, "stub keyed append", id)
	if err != nil {
		return
	}
	if firstError == nil && !response.Duplicate || api.AsError(firstError).GetOutcome() == api.Outcome_OUTCOME_REFUSED && response.Duplicate {
		c.t.Errorf("the repeat of key %v returned %v, after a first attempt with error %v", id, response, firstError)
	}
	found, err := c.chooseStub().LookupKey(ctx, &api.LookupKeyRequest{Group: group.Name(), IdempotencyKey: id.String()})
	if c.countResult("stub key lookup", err); err == nil && (found.Result == nil || found.Result.Offset != response.Offset) {
		c.t.Errorf("the lookup of key %v returned %v, expected offset %d", id, found, response.Offset)
	}
	if _, err := send(ctx, "stub conflicting key", c.allocateAnyRecord()); err == nil {
		c.t.Errorf("group %d accepted the key of record %v with other bytes", group.ID(), id)
	}
}

// uploadAndReadParts uploads up to 5 MiB, which covers side files with and without the page cache. Half of the uploads repeat a key.
func (c *testClient) uploadAndReadParts(ctx context.Context, group *client.Group) {
	sizeBytes := []int{api.SideloadThresholdBytes / 2, api.SideloadThresholdBytes, api.MaxChunkBytes, 4 << 20}[c.random.IntN(4)]
	id, key, attemptCount := c.allocateRecord(sizeBytes-1+c.random.IntN(2)*c.random.IntN(sizeBytes/4)+c.random.IntN(3)), "", 1
	if c.random.IntN(2) == 0 {
		key, attemptCount = id.String(), 2
	}
	for range attemptCount {
		call := c.beginAppend(id)
		response, err := c.uploadByStub(ctx, &api.UploadHeader{Group: group.Name(), Options: &api.AppendOptions{IdempotencyKey: key}}, id.generateData())
		if c.recordResponse("stub upload", group, call, response, err); err == nil {
			c.readParts(ctx, group, response.Offset, id)
		}
	}
	time.Sleep(c.chooseDuration(200 * time.Millisecond))
}

func (c *testClient) uploadByStub(ctx context.Context, header *api.UploadHeader, data []byte) (*api.AppendResponse, error) {
	if c.random.IntN(2) == 0 {
		header.SizeBytes, header.Digest = new(uint64(len(data))), api.ComputeDigest(data)
	}
	stream, err := c.chooseStub().Upload(ctx)
	if err != nil {
		return nil, err
	}
	// Recv reports the cause of a failed Send.
	_ = stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Header{Header: header}})
	response, err := stream.Recv()
	if response.GetReady() != nil {
		for chunk := range slices.Chunk(data, api.MaxChunkBytes>>c.random.IntN(4)) {
			_ = stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Data{Data: chunk}})
		}
		_ = stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Finish{Finish: &api.UploadFinish{}}})
		_ = stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Commit{Commit: &api.UploadCommit{}}})
	}
	for err == nil && response.GetResult() == nil {
		response, err = stream.Recv()
	}
	return response.GetResult(), err
}

// streamAppends keeps an AppendStream to a random node busy until ctx ends. A stream outlives its failed appends.
func (c *testClient) streamAppends(ctx context.Context, group *client.Group) {
	for ctx.Err() == nil {
		streamContext, cancel := context.WithTimeout(ctx, c.chooseDuration(20*time.Second))
		calls := c.runAppendStream(streamContext, group)
		cancel()
		// An append with an unknown outcome may be absent, so it is also compared with the next acknowledged one.
		var previous history.Content
		for index, call := range calls {
			if call.Outcome == history.OutcomeRefused {
				continue
			}
			call.Previous, previous = previous, call.Sent[0]
			c.updateGroup(group.ID(), func(g *groupHistory) { g.AddOperation(call) })
			if distance := slices.IndexFunc(calls[index:], func(o history.Operation) bool { return o.Outcome == history.OutcomeOK }); distance > 1 {
				later := calls[index+distance]
				later.Previous = call.Sent[0]
				c.updateGroup(group.ID(), func(g *groupHistory) { g.AddOperation(later) })
			}
		}
		time.Sleep(pollInterval)
	}
}

// runAppendStream returns the calls in the order sent. A record that none of them may have appended violates "only sent records".
func (c *testClient) runAppendStream(ctx context.Context, group *client.Group) (calls []history.Operation) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.chooseStub().AppendStream(ctx)
	if err != nil {
		return nil
	}
	var mutex sync.Mutex
	var sender sync.WaitGroup
	sender.Go(func() {
		for ctx.Err() == nil {
			id := c.allocateSmallRecord()
			call := c.beginAppend(id)
			request := newAppendRequest(group, call, "")
			call.Sent = []history.Content{id.getContent()}
			mutex.Lock()
			request.RequestId, calls = uint64(len(calls)), append(calls, call.Operation)
			mutex.Unlock()
			_ = stream.Send(&api.AppendRequests{Requests: []*api.AppendRequest{request}}) // Recv reports the cause of a failure.
			time.Sleep(c.chooseDuration(20 * time.Millisecond))
		}
	})
	endCall := func(call *history.Operation, response *api.AppendResponse, err error) {
		if call.Outcome != "" {
			c.t.Errorf("%v got a second response: %v", call, response)
		}
		call.ReturnTime = c.advanceClock()
		call.SetOutcome(err)
		if c.countResult("stream append", err); err == nil {
			call.Offset, call.NextOffset = response.Offset, response.Offset+1
		}
	}
	for err == nil {
		var message *api.AppendResponses
		message, err = stream.Recv()
		mutex.Lock()
		for _, response := range message.GetResponses() {
			endCall(&calls[response.RequestId], response, convertFailure(response.Error))
		}
		mutex.Unlock()
	}
	cancel()
	sender.Wait()
	for index := range calls {
		if calls[index].Outcome == "" {
			endCall(&calls[index], nil, errors.Join(io.ErrUnexpectedEOF, ctx.Err()))
		}
	}
	return calls
}

// convertFailure returns a nil error for a nil failure.
func convertFailure(failure *api.Error) error {
	if failure == nil {
		return nil
	}
	return failure
}

func (c *testClient) truncateByStub(ctx context.Context, group *client.Group) {
	status := c.getStatusByStub(ctx, group)
	if len(status.GetCursors()) == 0 {
		return
	}
	// The lag leaves records for searches and for tails that resume.
	const lagCount = 500
	call := c.beginOperation(history.KindTruncate)
	call.Offset = max(status.Cursors[0].Offset, lagCount) - lagCount
	_, err := c.chooseStub().Execute(ctx, &api.CommandRequest{Group: group.Name(), Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: call.Offset}}})
	c.endOperation(group.ID(), call, err)
	c.countResult("stub truncate", err)
}

package promises

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/history"
)

// countRead rejects the errors that a client without routing cannot get from a read of an existing group and offset.
func (c *testClient) countRead(kind string, err error) {
	c.countResult(kind, err)
	codes := []api.Code{
		api.Code_CODE_NOT_LEADER, api.Code_CODE_REPLICA_NOT_FOUND, api.Code_CODE_GROUP_NOT_FOUND, api.Code_CODE_NOT_WRITTEN, api.Code_CODE_INVALID_ARGUMENT, api.Code_CODE_DAMAGED,
	}
	if slices.Contains(codes, api.GetCode(err)) {
		c.t.Errorf("%s at %d ns: %v", kind, c.advanceClock(), err)
	}
}

func (c *testClient) getStatusByStub(ctx context.Context, group *client.Group) *api.GroupStatus {
	seen := c.beginOperation(history.KindGetStatus)
	status, err := c.chooseStub().GetGroup(ctx, &api.GetGroupRequest{Group: group.Name()})
	if c.countRead("stub status", err); err == nil {
		seen.SetStatus(status)
		c.endOperation(group.ID(), seen, nil)
	}
	return status
}

// recordPage takes the response to a read from seen.Offset. It identifies a sideloaded record by its digest.
func (c *testClient) recordPage(group *client.Group, seen history.Operation, page *api.ReadResponse) {
	seen.FirstOffset, seen.NextOffset, seen.IsSealed = page.FirstOffset, page.NextOffset, page.Sealed
	for _, record := range page.Records {
		id := identifyRecord(record.Data)
		if known, isKnown := c.sideloadedRecords.Load(string(record.Digest)); isKnown && record.Sideloaded {
			id = known.(recordID)
		}
		if record.SizeBytes != id.getSizeBytes() {
			id = 0
		}
		seen.Records = append(seen.Records, history.Record{Content: id.getContent(), Offset: record.Offset})
		recordTime := time.UnixMilli(record.TimeUnixMs).Sub(c.startTime)
		c.updateGroup(group.ID(), func(g *groupHistory) {
			if known, isKnown := g.RecordTimes[record.Offset]; isKnown && known != recordTime {
				c.t.Errorf("offset %d of group %d has times %v and %v", record.Offset, group.ID(), known, recordTime)
			}
			g.RecordTimes[record.Offset] = recordTime
		})
	}
	c.endOperation(group.ID(), seen, nil)
}

// beginPageRead chooses the consistency of a read of the last records. A follower must have them.
func (c *testClient) beginPageRead(ctx context.Context, group *client.Group) (seen history.Operation, isValid bool) {
	status := c.getStatusByStub(ctx, group)
	seen = c.beginOperation(history.KindLeaderRead)
	seen.Offset = max(status.GetNextOffset(), 8) - 8
	if c.random.IntN(2) == 0 {
		seen.Kind, seen.MinOffset = history.KindFollowerRead, status.GetNextOffset()
	}
	return seen, status != nil
}

func (c *testClient) readByStub(ctx context.Context, group *client.Group) {
	seen, isValid := c.beginPageRead(ctx, group)
	if !isValid {
		return
	}
	request := &api.ReadRequest{Group: group.Name(), FromOffset: seen.Offset, MinOffset: seen.MinOffset, MaxRecords: 16}
	if seen.Kind == history.KindFollowerRead {
		request.Consistency = api.Consistency_CONSISTENCY_FOLLOWER
	}
	page, err := c.chooseStub().Read(ctx, request)
	if c.countRead("stub read", err); err == nil {
		c.recordPage(group, seen, page)
	}
}

// httpPage is a page, or one line of a tail.
type httpPage struct {
	GroupID     uint64 `json:"group_id"`
	FirstOffset uint64 `json:"first_offset"`
	NextOffset  uint64 `json:"next_offset"`
	NextFrom    uint64 `json:"next_from"`
	Sealed      bool
	Records     []struct {
		Offset     uint64
		TimeUnixMs int64  `json:"time_unix_ms"`
		SizeBytes  uint64 `json:"size_bytes"`
		Digest     string
		Sideloaded bool
		Data       []byte
	}
	Error *httpFailure
}

func (p *httpPage) toResponse() *api.ReadResponse {
	page := &api.ReadResponse{FirstOffset: p.FirstOffset, NextOffset: p.NextOffset, Sealed: p.Sealed}
	for _, r := range p.Records {
		digest, _ := hex.DecodeString(r.Digest) // An invalid digest identifies no record.
		page.Records = append(page.Records, &api.Record{Offset: r.Offset, TimeUnixMs: r.TimeUnixMs, SizeBytes: r.SizeBytes, Digest: digest, Sideloaded: r.Sideloaded, Data: r.Data})
	}
	return page
}

// getHTTPPage returns nil after a failure, and otherwise the offset at which next_from says that the page starts.
func (c *testClient) getHTTPPage(ctx context.Context, kind string, group *client.Group, query string) (_ *api.ReadResponse, fromOffset uint64) {
	data, err := c.sendHTTP(ctx, http.MethodGet, group.Name()+"/records?max_records=16&"+query, "", nil)
	if c.countRead(kind, err); err != nil {
		return nil, 0
	}
	var page httpPage
	if err := json.Unmarshal(data, &page); err != nil {
		c.t.Errorf("decode the complete response to %q: %v", query, err)
		return nil, 0
	}
	return page.toResponse(), page.NextFrom - uint64(len(page.Records))
}

func (c *testClient) readPageByHTTP(ctx context.Context, group *client.Group) {
	seen, isValid := c.beginPageRead(ctx, group)
	if !isValid {
		return
	}
	query := fmt.Sprint("from=", seen.Offset)
	if seen.Kind == history.KindFollowerRead {
		query += fmt.Sprint("&consistency=follower&min_offset=", seen.MinOffset)
	}
	if page, fromOffset := c.getHTTPPage(ctx, "HTTP page", group, query); page != nil {
		if c.recordPage(group, seen, page); fromOffset != seen.Offset {
			c.t.Errorf("the next_from of %q implies a start at offset %d", query, fromOffset)
		}
	}
}

// searchTime asks for a time in the last 3 s, by gRPC and by HTTP. The tails record the times of the records.
func (c *testClient) searchTime(ctx context.Context, group *client.Group) {
	request := &api.FindOffsetRequest{Group: group.Name(), TimeUnixMs: time.Now().Add(-c.chooseDuration(3 * time.Second)).UnixMilli()}
	query, seen := fmt.Sprint("from_time=", request.TimeUnixMs), c.beginOperation(history.KindLeaderSearch)
	if c.random.IntN(2) == 0 {
		query, seen.Kind, request.Consistency = query+"&consistency=follower", history.KindFollowerSearch, api.Consistency_CONSISTENCY_FOLLOWER
	}
	seen.SearchTime = time.UnixMilli(request.TimeUnixMs).Sub(c.startTime)
	found, err := c.chooseStub().FindOffset(ctx, request)
	if c.countRead("stub search", err); err == nil {
		seen.Offset, seen.FirstOffset, seen.NextOffset = found.Offset, found.FirstOffset, found.NextOffset
		c.endOperation(group.ID(), seen, nil)
	}
	seen.CallTime = c.advanceClock()
	if page, fromOffset := c.getHTTPPage(ctx, "HTTP search", group, query); page != nil {
		seen.Offset = fromOffset
		c.recordPage(group, seen, page)
	}
}

// readParts reads an acknowledged record from a random byte on by gRPC, and a random range of it by HTTP.
// The bytes of an interrupted response must be right too.
func (c *testClient) readParts(ctx context.Context, group *client.Group, offset uint64, id recordID) {
	data := id.generateData()
	start := c.random.IntN(len(data))
	end := start + 1 + c.random.IntN(len(data)-start)
	compare := func(kind string, expected, actual []byte, err error) {
		if c.countRead(kind, err); !bytes.HasPrefix(expected, actual) || err == nil && len(actual) != len(expected) {
			c.t.Errorf("%s of record %v from byte %d returned %d bytes that differ from the expected %d, error: %v", kind, id, start, len(actual), len(expected), err)
		}
	}

	var received []byte
	stream, err := c.chooseStub().ReadRecord(ctx, &api.ReadRecordRequest{Group: group.Name(), Offset: offset, SkipBytes: uint64(start)})
	for err == nil {
		var response *api.ReadRecordResponse
		response, err = stream.Recv()
		received = append(received, response.GetData()...)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	compare("resumed read", data[start:], received, err)

	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/v1/groups/%s/records/%d", c.chooseAddress(), group.Name(), offset), nil)
	if received = nil; err == nil {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", start, end-1))
		request.Header.Set("If-Range", fmt.Sprintf(`"%x"`, api.ComputeDigest(data)))
		received, err = sendRequest(httpClient, request)
	}
	compare("HTTP range", data[start:end], received, err)
}

// tailFunc passes the pages from fromOffset on to deliver. It returns nil once deliver has reported the last one.
type tailFunc func(ctx context.Context, group *client.Group, fromOffset uint64, deliver func(*api.ReadResponse) (isLast bool)) error

// followToSeal resumes on a random node after each failure, and every few seconds.
func (c *testClient) followToSeal(ctx context.Context, group *client.Group, kind string, tail tailFunc) {
	var nextOffset uint64
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		callContext, cancel := context.WithTimeout(ctx, c.chooseDuration(10*time.Second))
		err := tail(callContext, group, nextOffset, func(page *api.ReadResponse) bool {
			seen := c.beginOperation(history.KindTail)
			seen.Offset, nextOffset = nextOffset, nextOffset+uint64(len(page.Records))
			c.recordPage(group, seen, page)
			c.countResult(kind+" page", nil)
			return page.Sealed && nextOffset >= page.NextOffset
		})
		cancel()
		if c.countRead(kind, err); err == nil {
			return
		}
		if failure := api.AsError(err); failure.Code == api.Code_CODE_TRUNCATED {
			if failure.FirstOffset <= nextOffset {
				c.t.Errorf("%s from offset %d failed with first offset %d: %v", kind, nextOffset, failure.FirstOffset, err)
			}
			nextOffset = failure.FirstOffset
		}
	}
	if !c.t.Failed() {
		c.t.Errorf("the %s of group %d stopped at offset %d, before the seal", kind, group.ID(), nextOffset)
	}
}

func (c *testClient) subscribeByStub(ctx context.Context, group *client.Group, fromOffset uint64, deliver func(*api.ReadResponse) bool) error {
	stream, err := c.chooseStub().Subscribe(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(&api.SubscribeRequest{Add: []*api.ReadRequest{{Group: group.Name(), FromOffset: fromOffset}}}) // Recv reports the cause of a failure.
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, event := range message.Events {
			if event.Error != nil || deliver(event.Page) {
				return convertFailure(event.Error)
			}
		}
	}
}

func (c *testClient) tailByHTTP(ctx context.Context, group *client.Group, fromOffset uint64, deliver func(*api.ReadResponse) bool) error {
	consistency := strings.Repeat("&consistency=follower", c.random.IntN(2))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/v1/groups/%s/records?follow&from=%d%s", c.chooseAddress(), group.Name(), fromOffset, consistency), nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); ; {
		var page httpPage
		var line any = &page
		if response.StatusCode != http.StatusOK {
			line = &page.Error
		}
		switch err := lines.Decode(line); {
		case errors.Is(err, io.EOF) && ctx.Err() == nil:
			c.t.Errorf("the HTTP tail of group %d ended with neither a seal nor an error", group.ID())
			return err
		case err != nil:
			return err
		case page.Error != nil:
			return page.Error.toError()
		case page.GroupID != 0 && deliver(page.toResponse()): // A heartbeat has no group ID.
			return nil
		}
	}
}

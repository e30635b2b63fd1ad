package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/history"
)

// httpClient keeps no connection, because net/http repeats a keyed request by itself if a kept one breaks.
var httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// sendHTTP returns the body of a successful response from a random node.
func (c *testClient) sendHTTP(ctx context.Context, method, path, key string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.chooseAddress()+"/v1/groups/"+path, body)
	if err != nil {
		return nil, err
	}
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	if c.clusterID != "" {
		request.Header.Set("Sidelog-Cluster-Id", c.clusterID)
	}
	return sendRequest(httpClient, request)
}

func sendRequest(sender *http.Client, request *http.Request) ([]byte, error) {
	response, err := sender.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return data, err
	}
	var failure httpFailure
	if err := json.Unmarshal(data, &failure); err != nil {
		return nil, fmt.Errorf("decode response %s: %w", response.Status, err)
	}
	return nil, failure.toError()
}

type httpFailure struct {
	Code, Message, Outcome string
	FirstOffset            uint64 `json:"first_offset"`
}

func (f *httpFailure) toError() *api.Error {
	return &api.Error{
		Code: api.Code(api.Code_value["CODE_"+strings.ToUpper(f.Code)]), Message: f.Message, FirstOffset: f.FirstOffset,
		Outcome: api.Outcome(api.Outcome_value["OUTCOME_"+strings.ToUpper(f.Outcome)]),
	}
}

// postRecord sends a record by HTTP. With a key it repeats the request, whatever the first result.
func (c *testClient) postRecord(ctx context.Context, group *client.Group) {
	id, key, attemptCount := c.allocateAnyRecord(), "", 1
	if c.random.IntN(2) == 0 {
		key, attemptCount = id.String(), 2
	}
	for range attemptCount {
		var body io.Reader = bytes.NewReader(id.generateData())
		if c.random.IntN(3) == 0 {
			body = io.MultiReader(body) // An unknown length makes the request chunked.
		}
		call := c.beginAppend(id)
		var result client.AppendResult
		data, err := c.sendHTTP(ctx, http.MethodPost, group.Name()+"/records", key, body)
		if err == nil {
			err = json.Unmarshal(data, &result)
		}
		c.recordAppend("HTTP append", group.ID(), call, result, err)
	}
}

// getLastRecord reads the status of whichever group has the name, and then its last record.
func (c *testClient) getLastRecord(ctx context.Context, name string) error {
	seen := c.beginOperation(history.KindLeaderOffsets)
	var status struct {
		GroupID     uint64 `json:"group_id"`
		FirstOffset uint64 `json:"first_offset"`
		NextOffset  uint64 `json:"next_offset"`
		Sealed      bool
	}
	data, err := c.sendHTTP(ctx, http.MethodGet, name, "", nil)
	if err == nil {
		err = json.Unmarshal(data, &status)
	}
	if c.countResult("HTTP status", err); err != nil {
		return err
	}
	seen.FirstOffset, seen.NextOffset, seen.IsSealed = status.FirstOffset, status.NextOffset, status.Sealed
	c.endOperation(status.GroupID, seen, nil)
	if status.NextOffset == 0 {
		return nil
	}
	path := fmt.Sprintf("%s/records/%d?group_id=%d", name, status.NextOffset-1, status.GroupID)
	if c.random.IntN(2) == 0 {
		path += fmt.Sprintf("&consistency=follower&min_offset=%d", status.NextOffset)
	}
	data, err = c.sendHTTP(ctx, http.MethodGet, path, "", nil)
	if c.countResult("HTTP read", err); err == nil {
		c.recordRead(status.GroupID, status.NextOffset-1, data)
	} else if api.GetCode(err) == api.Code_CODE_NOT_WRITTEN {
		c.t.Errorf("GET %s after next_offset %d: %v", path, status.NextOffset, err)
	}
	return err
}

func (c *testClient) readByHTTP(ctx context.Context, group *client.Group) {
	if err := c.getLastRecord(ctx, group.Name()); api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND {
		c.t.Errorf("existing group %s: %v", group.Name(), err)
	}
}

package server

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

// jsonPage is a page, or one line of a tail.
type jsonPage struct {
	NextOffset uint64 `json:"next_offset"`
	NextFrom   uint64 `json:"next_from"`
	Sealed     bool
	Records    []struct {
		Offset         uint64
		TimeUnixMs     int64  `json:"time_unix_ms"`
		SizeBytes      int    `json:"size_bytes"`
		JobID          string `json:"job_id"`
		Digest         string
		Sideloaded     bool
		Data, Metadata []byte
	}
	Error object
}

func (c testCaller) readPage(address, query string) (page jsonPage) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal(c.send("GET", address, "/v1/groups/g/records?"+query, nil).requireStatus(http.StatusOK).body, &page))
	return page
}

func (c testCaller) startTail(address, query string) *json.Decoder {
	response, err := c.newHTTPClient().Get(c.getURL(address, "/v1/groups/g/records?follow&"+query)) //nolint:bodyclose // The cleanup closes it.
	require.NoError(c.t, err)
	c.t.Cleanup(func() { response.Body.Close() })
	require.Equal(c.t, http.StatusOK, response.StatusCode)
	return json.NewDecoder(response.Body)
}

func decodeLine(t *testing.T, tail *json.Decoder) (page jsonPage) {
	require.NoError(t, tail.Decode(&page))
	return page
}

func TestHTTPPagesHoldEveryRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, follower := c.createGroup(c.addresses[0], "g")
	require.Empty(t, c.readPage(follower, "").Records)
	const jobID, metadata = "job \"<é>\"\n", "\xff\x00"
	expected := [][]byte{{}, []byte("small"), generateBytes(1, 1<<20), generateBytes(2, 200<<10)}
	for _, data := range expected {
		c.send("POST", leader, "/v1/groups/g/records", bytes.NewReader(data), jobIDHeader, url.PathEscape(jobID), metadataHeader, url.PathEscape(metadata)).requireStatus(http.StatusOK)
		time.Sleep(2 * time.Millisecond) // Gives each record its own time.
	}
	inline := generateBytes(3, 1500<<10+1)
	_, err := api.NewLogClient(c.dial(leader)).Append(t.Context(), &api.AppendRequest{Group: "g", Records: []*api.NewRecord{{Data: inline}, {Data: inline}}})
	require.NoError(t, err)
	expected = append(expected, inline, inline)

	for _, limit := range []string{"", "max_records=1", "max_bytes=1", "max_bytes=99999999999", "consistency=follower&min_offset=6"} {
		for offset := uint64(0); offset < uint64(len(expected)); {
			page := c.readPage(follower, fmt.Sprintf("from=%d&%s", offset, limit))
			require.NotEmpty(t, page.Records)
			require.True(t, len(page.Records) == 1 || !strings.HasSuffix(limit, "=1"))
			for _, record := range page.Records {
				data := expected[offset]
				require.Equal(t, []any{offset, len(data), hex.EncodeToString(api.ComputeDigest(data)), offset == 2}, []any{record.Offset, record.SizeBytes, record.Digest, record.Sideloaded})
				require.True(t, record.Sideloaded && record.Data == nil || bytes.Equal(data, record.Data))
				require.True(t, offset >= 4 || record.JobID == jobID && string(record.Metadata) == metadata)
				offset++
			}
			require.Equal(t, offset, page.NextFrom)
		}
	}

	start := time.UnixMilli(c.readPage(leader, "from=2").Records[0].TimeUnixMs)
	for _, text := range []string{fmt.Sprint(start.UnixMilli()), start.Format(time.RFC3339Nano)} {
		require.EqualValues(t, 2, c.readPage(follower, "from_time="+url.QueryEscape(text)).Records[0].Offset)
	}
	found, err := api.NewLogClient(c.dial(follower)).FindOffset(t.Context(), &api.FindOffsetRequest{Group: "g", TimeUnixMs: start.UnixMilli()})
	require.NoError(t, err)
	require.EqualValues(t, 2, found.Offset)
	require.EqualValues(t, 6, c.readPage(follower, "from_time=2999-01-01T00:00:00Z").NextFrom)
	c.send("POST", leader, "/v1/groups/g/truncate?before=3", nil).requireStatus(http.StatusOK)
	for _, query := range []string{"", "from_time=0"} {
		require.EqualValues(t, 3, c.readPage(follower, query).Records[0].Offset)
	}
	for _, path := range []string{"/v1/groups/g/records?", "/v1/groups/g/records?follow&"} {
		c.send("GET", follower, path+"from=2", nil).requireRefusal(http.StatusGone, "truncated")
		c.send("GET", follower, path+"from=7", nil).requireRefusal(http.StatusNotFound, "not_written")
		for _, query := range []string{"from=3&from_time=0", "from_time=today", "from=-1", "form=3"} {
			c.send("GET", follower, path+query, nil).requireRefusal(http.StatusBadRequest, "invalid_argument")
		}
	}
}

func TestHTTPTailEndsWithTheSealOrAnError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{MaxSubscriptions: 1})
	leader, follower := c.createGroup(c.addresses[0], "g")
	c.appendRecord(leader, "g", []byte("0"))
	tails := []*json.Decoder{c.startTail(follower, ""), c.startTail(follower, "from=0&consistency=follower")}
	c.send("GET", leader, "/v1/groups/g/records?follow", nil).requireRefusal(http.StatusTooManyRequests, "overloaded")
	for offset := 1; offset < 50; offset++ {
		c.appendRecord(leader, "g", fmt.Append(nil, offset))
	}
	for _, tail := range tails {
		for offset := 0; offset < 50; {
			for _, record := range decodeLine(t, tail).Records {
				require.Equal(t, fmt.Sprint(offset), string(record.Data))
				offset++
			}
		}
	}
	c.send("POST", leader, "/v1/groups/g/seal", nil).requireStatus(http.StatusOK)
	for _, tail := range tails {
		for !decodeLine(t, tail).Sealed {
		}
		require.ErrorIs(t, tail.Decode(new(any)), io.EOF)
	}

	c.send("DELETE", leader, "/v1/groups/g", nil).requireStatus(http.StatusOK)
	leader, _ = c.createGroup(leader, "g")
	tail := c.startTail(leader, "")
	c.send("DELETE", leader, "/v1/groups/g", nil).requireStatus(http.StatusOK)
	for decodeLine(t, tail).Error == nil {
	}
	require.ErrorIs(t, tail.Decode(new(any)), io.EOF)
	waitUntil(t, func(check *assert.CollectT) {
		require.Contains(check, string(c.send("GET", leader, "/metrics", nil).body), `sidelog_limit_used{resource="subscriptions"} 0`)
	})
}

func TestPageFromATimeHoldsNoEarlierRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, _ := c.createGroup(c.addresses[0], "g")
	log := api.NewLogClient(c.dial(leader))
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = log.Append(ctx, newRecordAppend(nil))
			}
		})
	}
	var page jsonPage
	for count := 0; count < 100 || page.NextOffset == 0; count++ {
		page = c.readPage(leader, "from_time=2999-01-01T00:00:00Z")
		require.Empty(t, page.Records)
		require.Equal(t, page.NextOffset, page.NextFrom)
	}
}

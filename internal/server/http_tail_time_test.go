package server

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTailThatSkipsEarlierRecordsIsNotSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, _ := c.createGroup(c.addresses[0], "g")
	tail := c.startTail(leader, fmt.Sprint("from_time=", time.Now().Add(time.Hour).UnixMilli()))
	require.Zero(t, decodeLine(t, tail).NextFrom)
	c.appendRecord(leader, "g", nil)
	// A skipped record suppresses a heartbeat, so its page must take that place.
	for lineCount := 0; ; lineCount++ {
		page := decodeLine(t, tail)
		require.Empty(t, page.Records)
		if page.NextFrom == 1 {
			break
		}
		require.Less(t, lineCount, 10, "only heartbeats followed the skipped record")
	}
}

func TestTailFromAFutureTimeStartsAtThatTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, _ := c.createGroup(c.addresses[0], "g")
	startUnixMs := time.Now().Add(3 * time.Second).UnixMilli()
	tail := c.startTail(leader, fmt.Sprint("from_time=", startUnixMs))
	var expectedOffsets, offsets []uint64
	for offset := uint64(0); len(expectedOffsets) < 2; offset++ {
		c.appendRecord(leader, "g", nil)
		if c.readPage(leader, fmt.Sprint("from=", offset)).Records[0].TimeUnixMs >= startUnixMs {
			expectedOffsets = append(expectedOffsets, offset)
		}
		time.Sleep(pollInterval)
	}
	c.send("POST", leader, "/v1/groups/g/seal", nil).requireStatus(http.StatusOK)
	var page jsonPage
	for tail.More() {
		page = decodeLine(t, tail)
		for _, record := range page.Records {
			offsets = append(offsets, record.Offset)
		}
	}
	require.Equal(t, expectedOffsets, offsets)
	require.Equal(t, expectedOffsets[1]+1, page.NextFrom)
}

package node

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestFindOffsetMatchesALinearSearch(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		findOffset := func(timeUnixMs int64) uint64 {
			response, err := g.getLeader().FindOffset(t.Context(), &api.FindOffsetRequest{GroupId: g.id, TimeUnixMs: timeUnixMs})
			require.NoError(t, err)
			return response.Offset
		}
		require.Zero(t, findOffset(math.MaxInt64))
		for round := range 40 {
			request, done := &api.AppendRequest{GroupId: g.id}, make(chan *api.AppendResponse, 1)
			for range 1 + round%4 {
				request.Records = append(request.Records, &api.NewRecord{Data: []byte("x")})
			}
			g.getLeader().Append(request, func(response *api.AppendResponse) { done <- response })
			require.Nil(t, (<-done).Error)
			if round%10 == 0 {
				g.appendRecords(generateData(1, api.SideloadThresholdBytes))
				g.setCursor("entry-without-records", 50*uint64(round/30))
			}
			time.Sleep(time.Duration(round%3) * time.Second)
		}
		// Offset 3 is inside a batch.
		for _, firstOffset := range []uint64{0, 3, 50} {
			g.truncateBefore(firstOffset)
			page, err := g.getLeader().Read(t.Context(), &api.ReadRequest{GroupId: g.id, FromOffset: firstOffset})
			require.NoError(t, err)
			require.EqualValues(t, 104-firstOffset, len(page.Records))
			times := []int64{math.MinInt64, math.MaxInt64}
			for _, record := range page.Records {
				times = append(times, record.TimeUnixMs-1, record.TimeUnixMs, record.TimeUnixMs+1)
			}
			for _, timeUnixMs := range times {
				index := slices.IndexFunc(page.Records, func(record *api.Record) bool { return record.TimeUnixMs >= timeUnixMs })
				if index < 0 {
					index = len(page.Records)
				}
				require.Equal(t, firstOffset+uint64(index), findOffset(timeUnixMs), "time %d", timeUnixMs)
			}
		}
	})
}

package client_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// appendCoalesced queues all records at once, so that the client coalesces them. It
// requires consecutive offsets, and returns the refusal code of each index that failed.
func (f *fixture) appendCoalesced(group *client.Group, records []string) map[int]api.Code {
	results, failures := make([]client.AppendResult, len(records)), make([]error, len(records))
	var pending sync.WaitGroup
	pending.Add(len(records))
	for index, data := range records {
		group.AppendAsync(f.ctx, []byte(data), func(result client.AppendResult, err error) {
			results[index], failures[index] = result, err
			pending.Done()
		})
	}
	pending.Wait()
	codes := map[int]api.Code{}
	for index, err := range failures {
		if err != nil {
			require.Equal(f.t, api.Outcome_OUTCOME_REFUSED, api.AsError(err).Outcome)
			codes[index] = api.GetCode(err)
		} else {
			require.EqualValues(f.t, index-len(codes), results[index].Offset)
		}
	}
	require.EqualValues(f.t, len(records)-len(codes), f.getStatus(group).NextOffset)
	return codes
}

func TestCoalescingNeverCausesRefusal(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{NodeCount: 3, ExtraArgs: []string{"--max-record", "1KiB"}})
	lines := make([]string, 10_000)
	for index := range lines {
		lines[index] = fmt.Sprintf("%099d", index)
	}
	createGroup := func(f *fixture, retention *api.Retention) *client.Group {
		group := f.createGroup()
		_, err := group.SetRetention(f.ctx, retention)
		require.NoError(f.t, err)
		return group
	}
	f.run("drop_oldest", func(t *testing.T, f *fixture) {
		require.Zero(t, len(f.appendCoalesced(createGroup(f, &api.Retention{MaxBytes: 64 << 10, DropOldest: true}), lines)))
	})
	f.run("max_bytes", func(t *testing.T, f *fixture) {
		const fittingCount = 2000
		group, records := createGroup(f, &api.Retention{MaxBytes: fittingCount*99 + 5}), slices.Clone(lines)
		records[7000] = "short"
		codes := f.appendCoalesced(group, records)
		require.Equal(t, len(records)-fittingCount-1, len(codes))
		require.Equal(t, api.Code_CODE_RETENTION_LIMIT, codes[fittingCount])
		require.Equal(t, append(records[:fittingCount], "short"), f.readAll(group))
	})
	f.run("max_record", func(t *testing.T, f *fixture) {
		group, records := f.createGroup(), slices.Clone(lines)
		records[3000] = strings.Repeat("x", 2000)
		codes := f.appendCoalesced(group, records)
		require.Equal(t, 1, len(codes))
		require.Equal(t, api.Code_CODE_TOO_LARGE, codes[3000])
		require.Equal(t, slices.Delete(records, 3000, 3001), f.readAll(group))
	})
}

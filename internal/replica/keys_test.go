package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestPinnedKeysAreLimitedForTheirLifetime(t *testing.T) {
	const startDay = 20_000
	state := &groupState{GroupState: pb.GroupState{TimeUnixMs: (startDay + 1) * day.Milliseconds(), PinnedCounts: []*pb.DailyCount{{Day: startDay, Count: maxPinnedCount - 2}}}}
	for _, batch := range []*pb.Batch{
		{RecordCount: 1},
		{RecordCount: 1, ImportFile: &api.ImportFile{}},
		{RecordCount: 2, StreamRun: &api.StreamRun{EndPosition: 2}},
		{RecordCount: 1, StreamRun: &api.StreamRun{EndPosition: 3}},
	} {
		batch.KeyHash = HashKey("key")
		applyKey(state, batch, 0, 1, 1)
	}
	for dayCount, expected := range map[int64]uint64{1: 0, pinnedDayCount: 0, pinnedDayCount + 1: maxPinnedCount - 2, pinnedDayCount + 2: maxPinnedCount} {
		require.Equal(t, expected, countPinnableKeys(state, (startDay+dayCount)*day.Milliseconds()), "after %d days", dayCount)
	}
}

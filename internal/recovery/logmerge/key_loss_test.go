package logmerge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

func TestOldGapIsReportedIfItMayHoldPinnedKeysThatTheStateDoesNotCount(t *testing.T) {
	const gapCount = 300
	for name, test := range map[string]struct {
		restore       *api.RestoreStatus
		run           *api.StreamRun
		expectedCount uint64
	}{
		"ordinary keys": {},
		"restored":      {restore: &api.RestoreStatus{Finished: true}, expectedCount: gapCount},
		"stream":        {run: &api.StreamRun{}, expectedCount: gapCount},
	} {
		state := &pb.GroupState{KeyCount: gapCount + replica.MaxKeyCount, FirstOffset: gapCount, Restore: test.restore}
		m := &merger{log: &pb.SourceLog{State: state}, Result: Result{Report: &api.RecoverGroupResponse{}}}
		counter, next := m.newKeyLossCounter(), &pb.KeyRecord{Result: &pb.AppendResult{Offset: gapCount}, StreamRun: test.run}
		counter.observeGap(0, gapCount, next)
		counter.observeRecord(next)
		missingCount, _ := counter.countLosses()
		require.Equal(t, test.expectedCount, missingCount, name)
	}
}

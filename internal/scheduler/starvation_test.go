package scheduler

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The clients of group 1 time out and retry, several times for each grant. Those of group 2 wait.
func TestWithdrawnRequestsCostTheirGroupNothing(t *testing.T) {
	const grantCount, retriesPerGrant = 200, 3
	queue := New(0).NewQueue(Resource{MinBytes: mebibyte, InitialBytes: mebibyte, MaxBytes: mebibyte})
	var permits []*Permit
	for _, groupID := range slices.Repeat([]uint64{1, 2}, 10) {
		permits = append(permits, queue.Submit(Request{GroupID: groupID, CostBytes: mebibyte}))
	}
	resubmitOldest := func(isSelected func(*Permit) bool) (groupID uint64) {
		index := slices.IndexFunc(permits, isSelected)
		permit := permits[index]
		permit.Release()
		permits = append(slices.Delete(permits, index, index+1), queue.Submit(permit.request))
		return permit.request.GroupID
	}
	grantCounts := map[uint64]int{}
	for range grantCount {
		for range retriesPerGrant {
			resubmitOldest(func(p *Permit) bool { return p.request.GroupID == 1 && !isGranted(p) })
		}
		grantCounts[resubmitOldest(isGranted)]++
	}
	require.InDelta(t, grantCount/2, grantCounts[1], 2)
}

func TestQuorumRequestPassesThePauseThatItStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(0).NewQueue(Resource{MinBytes: 1, InitialBytes: mebibyte, MaxBytes: mebibyte})
		queue.Scheduler.RecordActivity(time.Now())
		queue.probeEndTime = time.Now().Add(probePeriod)
		require.True(t, isGranted(queue.Submit(Request{Class: ClassQuorum})))
		require.False(t, isGranted(queue.Submit(Request{Class: ClassImport})))
	})
}

package bench

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

// acknowledgeRecords appends count records whose ID is their offset plus 1.
func acknowledgeRecords(t *testing.T, l *ledger, count int) {
	for range count {
		offset := uint64(l.possibleCount.Add(1) - 1)
		require.NoError(t, l.recordAppend(offset, offset+1, nil))
	}
}

func TestLedgerDetectsLostChangedAndDuplicatedRecords(t *testing.T) {
	var l ledger
	acknowledgeRecords(t, &l, 10)
	l.possibleCount.Add(2)
	require.NoError(t, l.recordAppend(0, 11, api.Unknownf(api.Code_CODE_TIMEOUT, "timeout")))
	require.NoError(t, l.recordAppend(0, 12, api.Refusedf(api.Code_CODE_DISK_FULL, "full")))

	for nextOffset, isValid := range map[uint64]bool{9: false, 10: true, 11: true, 12: false} {
		err := l.checkBounds(&api.GroupStatus{NextOffset: nextOffset}, l.getMinLength())
		require.Equal(t, isValid, err == nil, "next offset %d: %v", nextOffset, err)
	}
	require.ErrorContains(t, l.checkBounds(&api.GroupStatus{FirstOffset: 1, NextOffset: 10}, 10), "first offset is 1")
	require.NoError(t, l.recordRead(4, 5))
	require.ErrorContains(t, l.recordRead(4, 6), "offset 4 holds both")
	require.ErrorContains(t, l.recordAppend(4, 11, nil), "offset 4 holds both")
	require.ErrorContains(t, l.recordRead(11, 12), "after only 11 appends")
}

func TestTruncationWaitsForHoldsAndReleasesSpace(t *testing.T) {
	var l ledger
	acknowledgeRecords(t, &l, 5)
	hold, releaseCount := l.addHold(), 0
	acknowledgeRecords(t, &l, 5)
	l.addImport(7, func() { releaseCount++ })
	_, isDue := l.beginTruncation()
	require.False(t, isDue, "the import is held")

	l.removeHold(hold)
	for _, err := range []error{errors.New("timeout"), nil} {
		require.Zero(t, releaseCount)
		offset, isDue := l.beginTruncation()
		require.True(t, isDue)
		require.EqualValues(t, 10, offset)
		_, isDue = l.beginTruncation()
		require.False(t, isDue, "a truncation is running")
		l.endTruncation(offset, err)
	}
	require.Equal(t, 1, releaseCount)
	require.NoError(t, l.checkBounds(&api.GroupStatus{FirstOffset: 10, NextOffset: 10}, l.getMinLength()))
}

func TestDiskBudgetIsPerHostAndPerClient(t *testing.T) {
	config := NewConfig()
	config.ClientCount = 2
	var nodes []*api.NodeStatus
	for _, address := range []string{"a:1", "a:2", "b:1"} {
		nodes = append(nodes, &api.NodeStatus{Address: address, Live: true, DiskAvailableBytes: 400})
	}
	budget := newDiskBudget(config, nodes, false)
	release, err := budget.reserve(t.Context(), []string{"a:1", "a:2", "b:1"}, 50)
	require.NoError(t, err)
	require.False(t, budget.hosts["a"].free.TryAcquire(1))

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = budget.reserve(canceled, []string{"a:1"}, 1)
	require.ErrorIs(t, err, context.Canceled)

	release()
	_, err = budget.reserve(t.Context(), []string{"a:1", "b:1"}, 1000)
	require.NoError(t, err, "an import above the budget runs alone")
	require.False(t, budget.hosts["b"].free.TryAcquire(1))
}

func TestFootprintCountsOnlySentBytes(t *testing.T) {
	var f footprint
	first, second := f.addImport(3), f.addImport(5)
	first(10)
	first(30)
	second(2)
	first(0)
	second(10)
	require.EqualValues(t, 100, f.peakBytes)
	require.EqualValues(t, 50, f.currentBytes)
}

package segmentlog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const sortedEntryCount = 100

func (l *testLog) commitSmallEntries() {
	for range sortedEntryCount {
		for groupID := range uint64(200) {
			l.addEntries(1+groupID, 1, 256)
		}
		l.commit()
	}
}

// countSpans returns the number of reads that one group of commitSmallEntries needs.
func (l *testLog) countSpans() (readCount int) {
	iterator, err := l.newRowIterator()
	require.NoError(l.t, err)
	var locations []location
	require.NoError(l.t, visitRows(iterator, 77, indexRange{0, 1000}, func(row run) (bool, error) {
		locations = append(locations, row.locations...)
		return true, nil
	}))
	require.NoError(l.t, iterator.Close())
	require.Len(l.t, locations, sortedEntryCount)
	for ; len(locations) > 0; readCount++ {
		count, _, _ := findSpan(locations)
		locations = locations[count:]
	}
	return readCount
}

func TestKeptSmallEntriesAreSortedByGroupOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, writtenBytes := startMaintainedLog(t)
		l.commitSmallEntries()
		committedBytes := writtenBytes.Load()
		time.Sleep(5 * sortAge)
		require.Less(t, writtenBytes.Load(), committedBytes*21/10)

		require.Less(t, l.countSpans(), sortedEntryCount/5)
		l.requireConsistent()
		l.requireNoLeak()
	})
}

func TestYoungEntriesAreSortedOnlyOnceReplayed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, _ := startMaintainedLog(t)
		l.commitSmallEntries()
		time.Sleep(3 * roundInterval)
		require.Equal(t, sortedEntryCount, l.countSpans())
		for groupID := range uint64(10) {
			require.NoError(t, l.compareGroup(1+groupID, 0))
		}
		time.Sleep(quietDuration)
		require.Less(t, l.countSpans(), sortedEntryCount/5)
		l.requireConsistent()
		l.requireNoLeak()
	})
}

func TestLargeEntriesAreNotSorted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, writtenBytes := startMaintainedLog(t)
		for commit := range uint64(200) {
			l.addEntries(1+commit%20, 1, 32_000)
			l.commit()
		}
		committedBytes := writtenBytes.Load()
		time.Sleep(3 * sortAge)
		require.Less(t, writtenBytes.Load(), committedBytes*11/10)
	})
}

// Each rewrite of the sort takes a second, during which entries are dropped and power fails.
func TestSortSurvivesDropsAndCrashes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, writtenBytes := startMaintainedLog(t)
		l.commitSmallEntries()
		rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, PathPattern: "*" + survivorSuffix, Delay: time.Second}
		require.NoError(t, l.fs.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}}))
		time.Sleep(sortAge / 2)
		for committedBytes, endTime := writtenBytes.Load(), time.Now().Add(sortAge); writtenBytes.Load() == committedBytes; time.Sleep(300 * time.Millisecond) {
			require.True(t, time.Now().Before(endTime), "no sort has started")
		}
		for step := range uint64(10) {
			l.dropPrefix(1+20*step, 30)
			l.dropSuffix(2+20*step, 30)
			l.commit()
			image := l.loadCrashImage(step)
			require.NoError(t, image.open())
			image.requireConsistent()
			time.Sleep(time.Second)
		}
		time.Sleep(sortAge)
		l.requireConsistent()
		l.requireNoLeak()
	})
}

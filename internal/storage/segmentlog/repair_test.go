package segmentlog

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// listDamaged requires that the group has exactly the model's indexes, and that all entries but the returned ones equal the model's.
func (l *testLog) listDamaged(groupID uint64) (indexes []uint64) {
	view, err := l.OpenView(groupID, 0)
	require.NoError(l.t, err)
	defer view.Close()
	group := l.groups[groupID]
	next := group.first
	view.OnDamage = func(damage *DamagedEntryError) bool {
		require.Equal(l.t, next, damage.Index)
		indexes, next = append(indexes, next), next+1
		return true
	}
	require.NoError(l.t, view.Visit(0, math.MaxUint64, func(index uint64, value []byte) (bool, error) {
		if next++; index != next-1 || string(value) != string(group.entries[index-group.first].makeValue()) {
			return false, fmt.Errorf("found entry %d with value %.20q, expected entry %d", index, value, next-1)
		}
		return true, nil
	}))
	require.Equal(l.t, group.getNext(), next, "the end of group %d", groupID)
	return indexes
}

func (g modelGroup) makeValues() map[uint64][]byte {
	values := map[uint64][]byte{}
	for i, entry := range g.entries {
		values[g.first+uint64(i)] = entry.makeValue()
	}
	return values
}

func (l *testLog) tryRepair(groupID uint64) (repairedCount int, err error) {
	return l.Repair(l.t.Context(), []uint64{groupID}, func(uint64, pebble.Reader) (map[uint64][]byte, error) { return l.groups[groupID].makeValues(), nil })
}

func (l *testLog) repairGroup(groupID uint64) {
	damagedCount := len(l.listDamaged(groupID))
	repairedCount, err := l.tryRepair(groupID)
	require.NoError(l.t, err)
	require.Equal(l.t, damagedCount, repairedCount)
}

// damageEntry flips a bit in the last byte of an entry.
func (l *testLog) damageEntry(groupID, index uint64) {
	entries := l.active.getChanges(groupID).added
	if !entries.contains(index) {
		iterator, err := l.newRowIterator()
		require.NoError(l.t, err)
		defer iterator.Close()
		require.NoError(l.t, visitRows(iterator, groupID, indexRange{index, index}, func(row run) (bool, error) { entries = row; return false, nil }))
	}
	stored := entries.locations[index-entries.first]
	l.flipBit(l.segments[stored.segment].path, int64(stored.offset+stored.sizeBytes-1))
}

func (l *testLog) failReads(filePath string) {
	rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: path.Base(filePath), Error: faultfs.EIO}
	require.NoError(l.t, l.fs.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}}))
}

func TestDamageToDroppedBytesHasNoEffect(t *testing.T) {
	for _, offset := range []int64{0, 33, 500, 2000} {
		l := startTestLog(t)
		l.commitTransactions(3)
		l.addEntries(2, 3, 100)
		l.dropPrefix(1, 1)
		l.commit()
		victim := l.listSegmentPaths()[0]
		l.flipBit(victim, offset)
		l.compact()
		require.NotContains(t, l.listSegmentPaths(), victim)
		l.requireConsistent()
	}
}

func TestUnreadableSegmentKeepsItsEntriesAndBlocksNoOtherRewrite(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(3 * transactionsPerSegment)
	paths := l.listSegmentPaths()
	l.failReads(paths[0])
	l.compact()
	require.Len(t, l.listDamaged(1), transactionsPerSegment)
	require.NotContains(t, l.listSegmentPaths(), paths[1])
	require.False(t, l.segments[0].canRewrite())
	require.NoError(t, l.fs.SetFaults(faultfs.Faults{}))
	l.requireConsistent()
}

func TestRepairsShareOneSegment(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(8)
	for index := range uint64(8) {
		l.damageEntry(1, 1+index)
		l.repairGroup(1)
	}
	require.Len(t, l.listSegmentPaths(), 2)
	l.requireConsistent()
	l.requireNoLeak()
}

func TestFailedRepairCanBeRepeated(t *testing.T) {
	for _, operation := range []faultfs.Operation{faultfs.OperationCreate, faultfs.OperationWrite, faultfs.OperationSync} {
		l := startTestLog(t)
		l.commitTransactions(3)
		l.damageEntry(1, 2)
		l.injectError(operation, "*.data")
		_, err := l.tryRepair(1)
		require.Error(t, err)
		l.repairGroup(1)
		image := l.loadCrashImage(1)
		require.NoError(t, image.open())
		image.requireConsistent()
		l.requireNoLeak()
	}
}

// Each repair has a commit between its snapshot and its write, and a power loss at each of its syncs.
func TestRepairBesideCommitsAndPowerLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			l, random := startTestLog(t), rand.New(rand.NewPCG(seed, 1))
			for range 10 {
				l.addEntries(1, 6, 100)
				l.commit()
				if random.IntN(2) == 0 {
					l.writeCheckpoint()
				}
				l.damageEntry(1, l.groups[1].getNext()-1-random.Uint64N(3))
				l.damageEntry(1, l.groups[1].first+random.Uint64N(3))
				if random.IntN(3) == 0 {
					l.compact()
				}
				for _, image := range l.repairBesideCommit(random) {
					require.NoError(t, image.open())
					image.repairGroup(1)
					image.requireConsistent()
					image.requireNoLeak()
					image.close()
				}
				l.requireConsistent()
				image := l.loadCrashImage(seed)
				require.NoError(t, image.open())
				image.requireConsistent()
				image.close()
			}
			l.requireNoLeak()
		})
	}
}

func (l *testLog) repairBesideCommit(random *rand.Rand) (images []*testLog) {
	var mutex sync.Mutex
	defer l.fs.SetObserver(nil)
	_, err := l.Repair(l.t.Context(), []uint64{1}, func(uint64, pebble.Reader) (map[uint64][]byte, error) {
		values := l.groups[1].makeValues()
		l.dropPrefix(1, random.IntN(3))
		l.dropSuffix(1, random.IntN(4))
		l.addEntries(1, random.IntN(4), 100)
		l.commit()
		l.fs.SetObserver(func(event faultfs.Event) {
			mutex.Lock()
			defer mutex.Unlock()
			if event.Operation == faultfs.OperationSync {
				images = append(images, l.loadCrashImage(random.Uint64()))
			}
		})
		return values, nil
	})
	require.NoError(l.t, err)
	return images
}

func TestRepairWaitsForOnlyOneRewriteOfASeries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startTestLog(t)
		l.commitTransactions(12 * transactionsPerSegment)
		var rewriteCount, precedingCount int
		repairResult := make(chan error, 1)
		l.fs.SetObserver(func(event faultfs.Event) {
			if event.Operation != faultfs.OperationCreate || path.Ext(event.Path) != survivorSuffix {
				return
			}
			if rewriteCount++; rewriteCount == 1 {
				go func() {
					_, err := l.Repair(t.Context(), []uint64{1}, func(uint64, pebble.Reader) (map[uint64][]byte, error) {
						precedingCount = rewriteCount
						return map[uint64][]byte{}, nil
					})
					repairResult <- err
				}()
				synctest.Wait()
			}
		})
		l.compact()
		require.NoError(t, <-repairResult)
		require.Greater(t, rewriteCount, 2)
		require.Equal(t, 1, precedingCount)
	})
}

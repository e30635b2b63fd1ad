package segmentlog

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

var seedCount = flag.Int("seed-count", 8, "number of random histories to compare with the model")

func (l *testLog) changeRandomGroup(random *rand.Rand) {
	groupID := 1 + random.Uint64N(4)
	entryCount := len(l.groups[groupID].entries)
	switch choice := random.IntN(40); {
	case choice == 0:
		l.addEntries(groupID, 2*maxRowEntryCount, 3)
	case choice == 1:
		l.dropPrefix(groupID, entryCount)
		// A snapshot may move the log to any index.
		l.groups[groupID] = modelGroup{first: 1 + random.Uint64N(l.groups[groupID].first+100)}
	case choice < 7:
		l.dropPrefix(groupID, random.IntN(entryCount+1))
	case choice < 13:
		l.dropSuffix(groupID, random.IntN(min(entryCount, 1<<random.IntN(10))+1))
	default:
		l.addEntries(groupID, 1+random.IntN(4), random.IntN(1<<random.IntN(15)))
	}
}

func (l *testLog) commitRandomTransaction(random *rand.Rand) {
	for range 1 + random.IntN(4) {
		l.changeRandomGroup(random)
	}
	l.commit()
}

func TestRandomHistoriesMatchModel(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			l, random := startTestLog(t), rand.New(rand.NewPCG(seed, 0))
			for range 300 {
				switch choice := random.IntN(100); {
				case choice < 12:
					l.writeCheckpoint()
				case choice < 15:
					l.compact()
				case choice < 17:
					l.space.Store(&Space{AvailableBytes: testSegmentBytes << random.IntN(3) / 2})
				case choice < 20:
					restarted := l.loadCrashImage(random.Uint64())
					l.close()
					l, restarted.version = restarted, l.version
					require.NoError(t, l.open())
				default:
					l.commitRandomTransaction(random)
				}
				l.requireConsistent()
				groupID := 1 + random.Uint64N(4)
				require.NoError(t, l.compareGroup(groupID, 1+random.Uint64N(l.groups[groupID].getNext()+1)))
			}
			l.requireNoLeak()
		})
	}
}

// Each view must stay as it was opened, while its entries are dropped, overwritten and moved, and its segments reused.
func TestViewsAreStableDuringCommitsAndMaintenance(t *testing.T) {
	t.Parallel()
	l := startTestLog(t)
	var modelMutex sync.Mutex
	var isDone atomic.Bool
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for count := 0; !isDone.Load(); count++ {
			assert.NoError(t, l.Checkpoint(t.Context()))
			if count%4 == 0 {
				assert.NoError(t, l.Compact(t.Context()))
			}
		}
	})
	for groupID := range uint64(3) {
		goroutines.Go(func() {
			for !isDone.Load() {
				modelMutex.Lock()
				expected := l.groups[1+groupID]
				view, err := l.OpenView(1+groupID, 0)
				modelMutex.Unlock()
				assert.NoError(t, err)
				assert.NoError(t, compareView(&view, 0, expected))
				view.Close()
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		modelMutex.Lock()
		l.commitRandomTransaction(random)
		modelMutex.Unlock()
	}
	isDone.Store(true)
	goroutines.Wait()
	l.requireNoLeak()
}

func TestOpenViewKeepsItsSegments(t *testing.T) {
	l := startTestLog(t)
	l.addEntries(1, 10, 5000)
	l.commit()
	l.writeCheckpoint()
	expected := l.groups[1]
	view, err := l.OpenView(1, 0)
	require.NoError(t, err)
	for range 3 {
		l.dropPrefix(1, 10)
		l.addEntries(1, 10, 5000)
		l.commit()
		l.compact()
	}
	require.NoError(t, compareView(&view, 0, expected))
	view.Close()
	l.requireNoLeak()
}

// With this many groups a checkpoint and a rewrite take several batches, of which a crash keeps any prefix.
func TestPowerLossInsideCheckpointAndRewrite(t *testing.T) {
	t.Parallel()
	const groupCount = 4 * maxRowBatchCount
	l := newTestLog(t, vfs.NewMem())
	l.config.SegmentBytes = 1 << 20
	require.NoError(t, l.open())
	for round := range 2 {
		l.writeCheckpoint()
		for groupID := range uint64(groupCount) {
			l.dropPrefix(1+groupID, round*int(groupID%3))
			l.dropSuffix(1+groupID, round*int(groupID%2))
			l.addEntries(1+groupID, 20, 1)
		}
		l.commit()
	}
	var mutex sync.Mutex
	var images []*vfs.MemFS
	l.fs.SetObserver(func(event faultfs.Event) {
		mutex.Lock()
		defer mutex.Unlock()
		if event.Operation == faultfs.OperationSync || event.Operation == faultfs.OperationRemove {
			for range 6 {
				image, err := l.fs.CrashImage(uint64(len(images)))
				assert.NoError(t, err)
				images = append(images, image)
			}
		}
	})
	l.compact()
	l.fs.SetObserver(nil)
	require.NotEmpty(t, images)
	for _, image := range images {
		restarted := newTestLog(t, image)
		restarted.groups, restarted.config.SegmentBytes = maps.Clone(l.groups), l.config.SegmentBytes
		require.NoError(t, restarted.open())
		restarted.requireConsistent()
		restarted.requireNoLeak()
		restarted.close()
	}
}

func TestDropOfManyRowsKeepsTheRest(t *testing.T) {
	l := startTestLog(t)
	l.addEntries(1, 3*maxPointDeletes*maxRowEntryCount, 1)
	l.addEntries(2, 1, 1)
	l.commit()
	l.writeCheckpoint()
	l.dropPrefix(1, (maxPointDeletes+2)*maxRowEntryCount+7)
	l.dropSuffix(1, (maxPointDeletes+2)*maxRowEntryCount+7)
	l.commit()
	l.writeCheckpoint()
	l.requireConsistent()
	l.requireNoLeak()
}

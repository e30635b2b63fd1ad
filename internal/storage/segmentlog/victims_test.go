package segmentlog

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// commitInterleaved commits one entry of 7,900 bytes to each group, commitCount times.
func (l *testLog) commitInterleaved(groupCount uint64, commitCount int) {
	for range commitCount {
		for groupID := range groupCount {
			l.addEntries(1+groupID, 1, 7900)
		}
		l.commit()
	}
}

// The checkpoints drop and overwrite some of the entries that the rewrite has copied.
func TestCheckpointsDoNotWaitForTheSyncOfARewrite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			l, _ := startMaintainedLog(t)
			l.commitInterleaved(16, 30)
			for groupID := range uint64(13) {
				l.dropPrefix(4+groupID, 30)
			}
			l.commit()
			rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, PathPattern: "*" + survivorSuffix, Stall: true}
			require.NoError(t, l.fs.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}}))
			endStall := func() { require.NoError(t, l.fs.SetFaults(faultfs.Faults{})) }
			defer endStall()
			time.Sleep(30 * time.Second)

			random := rand.New(rand.NewPCG(seed, 0))
			for groupID := range uint64(3) {
				l.dropPrefix(1+groupID, random.IntN(10))
				l.dropSuffix(1+groupID, random.IntN(21))
			}
			for range 100 {
				l.commitInterleaved(16, 1)
				synctest.Wait()
			}
			image := l.loadCrashImage(seed)
			require.NoError(t, image.open())
			require.LessOrEqual(t, image.active.transactionBytes, checkpointSegmentCount*l.config.SegmentBytes)
			image.requireConsistent()

			endStall()
			synctest.Wait()
			l.requireConsistent()
			l.requireNoLeak()
		})
	}
}

// Only the copy of the sparsest segment has a transaction of the size that fails.
func TestFailingVictimDelaysNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const failingBytes = 400_000
		l, _ := startMaintainedLog(t)
		var failureCount atomic.Int64
		l.fs.SetObserver(func(event faultfs.Event) {
			if event.Operation == faultfs.OperationWrite && strings.HasSuffix(event.Path, survivorSuffix) && event.SizeBytes >= failingBytes {
				failureCount.Add(1)
				l.injectError(faultfs.OperationWrite, "*"+survivorSuffix)
			}
		})
		l.addEntries(3, 1, failingBytes)
		l.addEntries(4, 3, failingBytes)
		l.commit()
		l.commitInterleaved(2, 500)
		l.dropPrefix(2, 500)
		l.dropPrefix(4, 3)
		l.commit()
		time.Sleep(time.Minute)
		require.Less(t, l.GetSizeBytes()-l.sumLiveBytes(), int64(6*failingBytes))
		require.InDelta(t, 5, failureCount.Load(), 4)
		l.requireConsistent()
	})
}

// Random truncations spread the garbage evenly, which makes rewrites costly.
func TestRewritesAmplifyLittleWhileImportsAreRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const groupCount, stepCount = 64, 150
		l, writtenBytes := startMaintainedLog(t)
		l.space.Store(&Space{AvailableBytes: 1 << 30, IsShort: true})
		random := rand.New(rand.NewPCG(1, 0))
		for range stepCount {
			l.commitInterleaved(groupCount, 1)
			for range 2 {
				groupID := 1 + random.Uint64N(groupCount)
				l.dropPrefix(groupID, len(l.groups[groupID].entries))
			}
			l.commit()
			time.Sleep(time.Second)
		}
		amplification := float64(writtenBytes.Load()) / (groupCount * stepCount * 7900)
		t.Logf("write amplification: %.1f", amplification)
		require.Less(t, amplification, 4.5)
		time.Sleep(30 * time.Second)
		require.Less(t, l.GetSizeBytes()-l.sumLiveBytes(), l.sumLiveBytes()/16+l.config.SegmentBytes)
	})
}

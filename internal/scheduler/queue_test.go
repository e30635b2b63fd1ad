package scheduler

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var testResource = Resource{MinBytes: 8 << 10, InitialBytes: 2 * mebibyte, MaxBytes: 16 * mebibyte}

func isGranted(p *Permit) bool {
	select {
	case <-p.Granted():
		return true
	default:
		return false
	}
}

// listGrants queues requests that each fill the bound, and returns the first grantCount that are granted.
func listGrants(requests []Request, grantCount int) (granted []Request) {
	queue := New(0).NewQueue(Resource{MinBytes: mebibyte, InitialBytes: mebibyte, MaxBytes: mebibyte})
	running := queue.Submit(Request{Class: ClassRead, CostBytes: mebibyte})
	var permits []*Permit
	for _, request := range requests {
		request.CostBytes = mebibyte
		permits = append(permits, queue.Submit(request))
	}
	for range grantCount {
		running.Release()
		index := slices.IndexFunc(permits, isGranted)
		running = permits[index]
		granted, permits = append(granted, running.request), slices.Delete(permits, index, index+1)
	}
	return granted
}

func TestClassesShareByWeight(t *testing.T) {
	grantCounts := map[Class]int{}
	for _, request := range listGrants(slices.Repeat([]Request{{Class: ClassScrub}, {Class: ClassCatchUp}, {Class: ClassImport}, {Class: ClassMaintenance}}, 100), 96) {
		grantCounts[request.Class]++
	}
	require.Equal(t, map[Class]int{ClassMaintenance: 64, ClassCatchUp: 16, ClassImport: 8, ClassScrub: 8}, grantCounts)
}

func TestQuorumAndQuietGroupsPassABacklog(t *testing.T) {
	backlog := slices.Repeat([]Request{{Class: ClassImport, GroupID: 1}}, 100)
	granted := listGrants(append(backlog, Request{Class: ClassImport, GroupID: 2}, Request{Class: ClassQuorum, GroupID: 3}), 3)
	require.Equal(t, []uint64{3, 1, 2}, []uint64{granted[0].GroupID, granted[1].GroupID, granted[2].GroupID})
}

func TestGroupsShareByBytes(t *testing.T) {
	m := newDiskModel(1, 100)
	useCommitPath(&m)
	m.writers = slices.Concat(slices.Repeat([]Request{{GroupID: 1, CostBytes: 128 << 10}}, 100),
		slices.Repeat([]Request{{GroupID: 2, CostBytes: 32 << 10}}, 40), slices.Repeat([]Request{{GroupID: 3, CostBytes: 250 << 10}}, 8))
	shares := m.run(t).groupMiB
	require.InEpsilon(t, shares[1], shares[2], 0.15)
	require.InEpsilon(t, shares[1], shares[3], 0.15)
}

func TestGroupThatDoesNotCommitLeavesHalfOfTheCommitPath(t *testing.T) {
	queue := New(0).NewQueue(Resource{MinBytes: mebibyte, InitialBytes: mebibyte, MaxBytes: mebibyte, IsCommitPath: true})
	for range 100 {
		queue.Submit(Request{GroupID: 1, CostBytes: 64 << 10})
	}
	require.True(t, isGranted(queue.Submit(Request{GroupID: 2, CostBytes: mebibyte / 2})))
}

func TestFewTinyRequestsPassARunningLargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(0).NewQueue(testResource)
		queue.Submit(Request{Class: ClassImport, CostBytes: testResource.InitialBytes})
		grantedCount := 0
		for isGranted(queue.Submit(Request{Class: ClassCatchUp, CostBytes: 4 << 10})) {
			grantedCount++
		}
		require.Equal(t, 16, grantedCount)
	})
}

func TestQuorumNeitherCausesNorAwaitsIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startTime := New(0).NewQueue(Resource{MinBytes: 8 << 10, InitialBytes: 8 << 10, MaxBytes: mebibyte}), time.Now()
		queue.Scheduler.RecordActivity(startTime)
		for _, class := range []Class{ClassQuorum, ClassImport, ClassQuorum, ClassQuorum} {
			require.NoError(t, queue.Run(t.Context(), Request{Class: class, CostBytes: mebibyte}, func() error { time.Sleep(ms); return nil }))
		}
		require.Equal(t, 4*ms, time.Since(startTime))
		require.False(t, isGranted(queue.Submit(Request{Class: ClassImport, CostBytes: mebibyte})))
	})
}

func TestCancelledAndFinishedRequestsLeaveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, random := New(0).NewQueue(testResource), rand.New(rand.NewPCG(1, 1))
		queue.Scheduler.RecordActivity(time.Now())
		var requests sync.WaitGroup
		for range 2000 {
			request := Request{Class: Class(random.IntN(int(ClassCount))), GroupID: random.Uint64N(20), CostBytes: 1 << random.IntN(24)}
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(500))*ms)
			requests.Go(func() {
				defer cancel()
				_ = queue.Run(ctx, request, func() error { time.Sleep(ms); return nil })
			})
		}
		requests.Wait()
		time.Sleep(time.Second)
		require.Zero(t, queue.GetStats().InFlightBytes)
		require.False(t, queue.hasPartialPermit)
		for _, class := range queue.classes {
			require.Empty(t, class.waiting)
			require.Empty(t, class.groups)
		}
	})
}

func TestSamplingFollowsTheWriteRate(t *testing.T) {
	s, now := New(0), time.Now()
	countSamples := func(writeCount int) (sampleCount int) {
		for range writeCount {
			if now = now.Add(time.Second / time.Duration(writeCount)); s.ShouldSampleWrite() {
				s.RecordWrite(now, now)
				sampleCount++
			}
		}
		return sampleCount
	}
	require.Less(t, countSamples(100_000), 20_000)
	countSamples(1000)
	require.Equal(t, 1000, countSamples(1000))
}

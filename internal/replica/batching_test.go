package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

// batchingFixture has a leader whose first append is an uncommitted entry.
type batchingFixture struct {
	now              time.Time
	leader, follower *benchmarkHost
	replica          *replica
	// results holds the answered appends, and refusals the errors of the others.
	results  []pb.AppendResult
	refusals []api.Code
	// firstIndex is that of the first append.
	firstIndex uint64
}

func startBatchingFixture(t *testing.T, turnCount int) *batchingFixture {
	const groupID = benchmarkStoreCount
	hosts := startBenchmarkHosts(t, groupID)
	f := &batchingFixture{leader: &hosts[0], follower: &hosts[1], replica: hosts[0].set.replicas[groupID]}
	f.leader.set.turn.environment = virtualClock{f.leader, &f.now}
	f.leader.set.Tick()
	for range turnCount {
		f.leader.runTurn()
	}
	f.leader.set.Tick()
	f.appendRecord(1)
	f.firstIndex = f.replica.log.GetLast().Index
	return f
}

func (f *batchingFixture) appendRecord(sizeBytes int) {
	batch := &pb.Batch{RecordCount: 1, InlineBytes: uint64(sizeBytes), Frames: pb.AppendRecordFrame(nil, nil, make([]byte, sizeBytes))}
	f.leader.set.Append(&Append{Target: f.replica.getTarget(), Batch: batch, Done: func(a *Append, err *api.Error) {
		if err != nil {
			f.refusals = append(f.refusals, err.Code)
		} else {
			f.results = append(f.results, pb.AppendResult{Offset: a.Result.Offset, Index: a.Result.Index})
		}
	}})
	f.leader.runTurn()
}

func (f *batchingFixture) countLaterEntries() int {
	return int(f.replica.log.GetLast().Index - f.firstIndex)
}

func (f *batchingFixture) exchangeMessages() {
	for range 10 {
		f.follower.runTurn()
		f.leader.runTurn()
	}
}

func TestSmallWritesToHotGroupShareAnEntryAfterTheInterval(t *testing.T) {
	t.Parallel()
	f := startBatchingFixture(t, busyTurnCount)
	f.appendRecord(1)
	f.now = f.now.Add(minEntryInterval - time.Nanosecond)
	f.appendRecord(1)
	require.Zero(t, f.countLaterEntries())

	f.now = f.now.Add(time.Nanosecond)
	f.leader.set.Process() // No input concerns the group.
	require.Equal(t, 1, f.countLaterEntries())
	require.Empty(t, f.leader.set.batcher.delayed)

	f.exchangeMessages()
	require.Len(t, f.results, 3)
	for i := range f.results {
		require.EqualValues(t, i, f.results[i].Offset)
		require.Equal(t, f.firstIndex+uint64(min(i, 1)), f.results[i].Index)
	}
}

func TestDelayEndsWhenThePreviousEntryIsAnswered(t *testing.T) {
	t.Parallel()
	f := startBatchingFixture(t, busyTurnCount)
	f.appendRecord(1)
	f.exchangeMessages()
	require.Len(t, f.results, 2)

	f.appendRecord(1)
	require.Equal(t, 2, f.countLaterEntries(), "a caller that waits for each answer must not be delayed")
}

func TestLargeWriteAndQuietSetAreNotDelayed(t *testing.T) {
	t.Parallel()
	busy, quiet := startBatchingFixture(t, busyTurnCount), startBatchingFixture(t, busyTurnCount-1)
	busy.appendRecord(maxDelayedBytes)
	require.Equal(t, 1, busy.countLaterEntries())
	quiet.appendRecord(1)
	require.Equal(t, 1, quiet.countLaterEntries())
}

func TestDelayedWriteIsRefusedWhenTheLeadershipEnds(t *testing.T) {
	t.Parallel()
	f := startBatchingFixture(t, busyTurnCount)
	f.appendRecord(1)
	f.replica.raft.StepDown()
	f.leader.runTurn()
	f.leader.runTurn()
	require.Equal(t, []api.Code{api.Code_CODE_NOT_LEADER}, f.refusals)
	require.Empty(t, f.leader.set.batcher.delayed)
}

// virtualClock is a host's Environment, except for now.
type virtualClock struct {
	Environment
	now *time.Time
}

func (c virtualClock) Now() time.Time { return *c.now }

// BenchmarkSkewedAppend sends 150,000 writes per virtual second to 20,000 groups, by Zipf(1.1). Each hop and sync takes one step.
func BenchmarkSkewedAppend(b *testing.B) {
	const groupCount, step, stepWriteCount = 20_000, 400 * time.Microsecond, 60
	hosts, zipf := startBenchmarkHosts(b, groupCount), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, groupCount-1)
	var now time.Time
	for index := range hosts {
		hosts[index].set.turn.environment = virtualClock{&hosts[index], &now}
		clear(hosts[index].sentCounts[:])
	}
	frames := pb.AppendRecordFrame(nil, nil, make([]byte, 256))
	done := func(_ *Append, err *api.Error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportAllocs()
	for sequence := uint64(1); b.Loop(); sequence++ {
		groupID := MetaGroupID + 1 + zipf.Uint64()
		batch := &pb.Batch{RecordCount: 1, InlineBytes: 256, Frames: frames, ProducerId: 1, Sequence: sequence, MinSequence: sequence}
		hosts[groupID%benchmarkStoreCount].postTask(benchmarkTask{append: &Append{Target: Target{GroupID: groupID}, Batch: batch, Done: done}})
		if sequence%stepWriteCount != 0 {
			continue
		}
		now = now.Add(step)
		for index := range hosts {
			if hosts[index].runTurn(); now.Sub(time.Time{})%TickInterval == 0 {
				hosts[index].set.Tick()
			}
		}
	}
	appendCount := 0
	for index := range hosts {
		appendCount += hosts[index].sentCounts[raftgroup.KindAppend]
	}
	b.ReportMetric(float64(appendCount)/(benchmarkStoreCount-1)/float64(b.N), "entries/op")
}

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// ledGroupCount is the number of groups that each host leads.
const ledGroupCount = 20 * promptHeartbeatCount

// runTicks lets the hosts exchange all their envelopes before each tick.
func runTicks(tickCount int, hosts ...*benchmarkHost) {
	for range tickCount {
		for range 10 {
			for _, h := range hosts {
				h.runTurn()
			}
		}
		for _, h := range hosts {
			h.set.Tick()
			for h.set.Process(); h.set.HasPendingScan(); {
				h.set.Process()
			}
		}
	}
}

// startAppends queues one append for each group of the first host.
func startAppends(t *testing.T) (leader, follower, lateFollower *benchmarkHost) {
	hosts := startBenchmarkHosts(t, benchmarkStoreCount*ledGroupCount)
	leader, follower, lateFollower = &hosts[0], &hosts[1], &hosts[2]
	runTicks(2, leader, follower, lateFollower)
	for _, r := range leader.set.ordered {
		if r.leader != nil {
			batch := &pb.Batch{RecordCount: 1, Records: pb.AppendRecord(nil, nil, nil)}
			leader.set.Append(&Append{Target: r.getTarget(), Batch: batch, Done: func(*Append, *api.Error) {}})
		}
	}
	clear(leader.sentCounts[:])
	return leader, follower, lateFollower
}

func TestHeartbeatsAreLimitedOnlyUntilTheStoreIsSilent(t *testing.T) {
	t.Parallel()
	const followerCount = benchmarkStoreCount - 1
	leader, follower, _ := startAppends(t)
	runTicks(maxDeferredTicks/2, leader, follower)
	require.Positive(t, leader.sentCounts[raftgroup.KindHeartbeat])
	require.LessOrEqual(t, leader.sentCounts[raftgroup.KindHeartbeat], maxDeferredTicks/2*promptHeartbeatCount*followerCount)

	runTicks(maxDeferredTicks, leader, follower)
	clear(leader.sentCounts[:])
	runTicks(2, leader, follower)
	require.Equal(t, 2*ledGroupCount*followerCount, leader.sentCounts[raftgroup.KindHeartbeat])
}

func TestGroupsThatWaitForAPieceAreNotTicked(t *testing.T) {
	t.Parallel()
	leader, follower, lateFollower := startAppends(t)
	runTicks(1, leader, follower)
	lateFollower.inbox = nil
	runTicks(2*maxDeferredTicks, leader, follower, lateFollower)
	require.Len(t, leader.pieces, ledGroupCount, "deferred heartbeats must find every lost append")

	runTicks(int(maxLagTicks), leader, follower, lateFollower)
	clear(leader.sentCounts[:])
	runTicks(sweepTicks, leader, follower, lateFollower)
	require.Zero(t, leader.sentCounts[raftgroup.KindHeartbeat])
	activeCount := len(leader.set.active)
	require.Zero(t, activeCount)
}

func TestReconnectWakesIdleLeadersGradually(t *testing.T) {
	t.Parallel()
	leader, follower, lateFollower := startAppends(t)
	runTicks(3, leader, follower, lateFollower)
	clear(lateFollower.sentCounts[:])
	leader.set.HandleStoreEvent(lateFollower.set.StoreID, StoreReconnected)
	runTicks(2, leader, follower, lateFollower)
	require.Equal(t, 2*maxWakesPerTick, lateFollower.sentCounts[raftgroup.KindHeartbeatResponse])
	runTicks(ledGroupCount/maxWakesPerTick, leader, follower, lateFollower)
	require.Equal(t, ledGroupCount, lateFollower.sentCounts[raftgroup.KindHeartbeatResponse])
}

func TestSweepOfABusySetIsSpreadOverAllTicks(t *testing.T) {
	t.Parallel()
	const keepaliveCount = (benchmarkStoreCount - 1) * ledGroupCount
	leader, follower, lateFollower := startAppends(t)
	runTicks(sweepStepTicks-1-int(leader.set.tickCount), leader, follower, lateFollower)
	for range sweepTicks {
		previousCount := leader.sentCounts[raftgroup.KindKeepalive]
		leader.set.ordered[0].activate()
		runTicks(1, leader, follower, lateFollower)
		require.LessOrEqual(t, leader.sentCounts[raftgroup.KindKeepalive]-previousCount, 2*keepaliveCount/sweepTicks)
	}
	require.Equal(t, keepaliveCount, leader.sentCounts[raftgroup.KindKeepalive])
}

func (h *benchmarkHost) restartSet() {
	former, config := h.set, h.set.Config
	config.Host = h
	h.set = NewSet(config)
	for _, r := range former.ordered {
		h.set.LoadReplica(logstore.StoredReplica{Log: &r.log, Checkpoint: r.takeCheckpoint()})
	}
	clear(h.sentCounts[:])
}

func TestWakesOfOtherGroupsDoNotDelayTheMetaGroupsCampaign(t *testing.T) {
	t.Parallel()
	restarted := &startBenchmarkHosts(t, 1)[0]
	restarted.set.Create(&pb.Descriptor{GroupId: MetaGroupID, Index: 1, Members: restarted.set.ordered[0].getDescriptor().Members}, func() {})
	runTicks(1, restarted)
	restarted.restartSet()
	for range restartDelayTicks + benchmarkStoreCount*rankDelayTicks {
		restarted.set.wakes.recordReceived(restarted.set.tickCount)
		runTicks(1, restarted)
	}
	require.Positive(t, restarted.sentCounts[raftgroup.KindPreVote])
}

func TestRestartedReplicasCampaignOnlyWhenNoFurtherWakesArrive(t *testing.T) {
	t.Parallel()
	const wakeTickCount = 2 * restartDelayTicks
	hosts := startBenchmarkHosts(t, benchmarkStoreCount*maxWakesPerTick*wakeTickCount)
	first, second, restarted := &hosts[0], &hosts[1], &hosts[2]
	runTicks(2, first, second, restarted)
	restarted.restartSet()
	first.set.HandleStoreEvent(restarted.set.StoreID, StoreReconnected)
	second.set.HandleStoreEvent(restarted.set.StoreID, StoreReconnected)
	runTicks(wakeTickCount, first, second, restarted)
	require.Zero(t, restarted.sentCounts[raftgroup.KindPreVote])
	// Nothing wakes the groups that it led.
	runTicks(wakeGapTicks+restartDelayTicks, first, second, restarted)
	require.Positive(t, restarted.sentCounts[raftgroup.KindPreVote])
}

func TestRestartedReplicasCampaignFasterOnlyIfTheyWin(t *testing.T) {
	t.Parallel()
	const groupCount, tickCount = 40 * maxWakesPerTick, restartDelayTicks + 2
	hosts := startBenchmarkHosts(t, groupCount)
	first, second, restarted := &hosts[0], &hosts[1], &hosts[2]
	runTicks(2, first, second, restarted)
	restarted.restartSet()
	runTicks(tickCount, restarted)
	campaignCount := restarted.sentCounts[raftgroup.KindPreVote] / (benchmarkStoreCount - 1)
	require.Positive(t, campaignCount)
	require.LessOrEqual(t, campaignCount, (tickCount-restartDelayTicks+1)*maxWakesPerTick)

	for _, h := range []*benchmarkHost{first, second, restarted} {
		h.restartSet()
	}
	// At maxWakesPerTick on each host, the elections would take 13 ticks.
	runTicks(restartDelayTicks+8, first, second, restarted)
	for _, r := range restarted.set.ordered {
		require.NotZero(t, r.raft.GetLeaderID(), "group %d", r.log.GroupID())
	}
}

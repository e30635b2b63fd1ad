package degradation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var delayFault = conditions{delay: 100 * time.Millisecond}

var faultCases = map[string]struct {
	fault          conditions
	timeout        time.Duration
	expectedReason string
}{
	"delay":       {delayFault, 3 * time.Second, "added ping delay of"},
	"loss":        {conditions{lossShare: 0.1}, 30 * time.Second, "added ping delay above 150ms"},
	"long stalls": {conditions{pause: 700 * time.Millisecond, pausePeriod: 750 * time.Millisecond}, 3 * time.Second, "added ping delay of"},
	"rare stalls": {conditions{pause: 500 * time.Millisecond, pausePeriod: 3 * time.Second}, 16 * time.Second, "added ping delay above 150ms"},
	"thin link":   {conditions{isUploadSlow: true}, 20 * time.Second, "fell behind uploads"},
	"slow disk":   {conditions{commitLatency: 100 * time.Millisecond}, 3 * time.Second, "slow-disk: commit latency of 101 ms (other nodes: 1 ms)"},
	"full disk":   {conditions{payloadFailure: "no space"}, time.Second, "no space"},
}

func TestOnlyTheFaultyNodeIsDegraded(t *testing.T) {
	for name, test := range faultCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, nodeCount := range []int{3, 6, 20} {
				m := newModel(nodeCount)
				m.runFor(3 * time.Second)
				m.injectFault(test.fault, test.timeout, 1)
				require.Contains(t, m.nodes[1].GetStatus().Reason, test.expectedReason, "%d nodes", nodeCount)
				m.runFor(3 * time.Second)
				require.Equal(t, []int{1}, m.listEverDegraded(), "%d nodes", nodeCount)
			}
		})
	}
}

func TestSeveralFaultsInALargeCluster(t *testing.T) {
	m := newModel(300)
	m.runFor(3 * time.Second)
	m.nodes[2].commitLatency, m.nodes[3].isUnreachable = time.Second, true
	m.injectFault(delayFault, 3*time.Second, 0, 1, 100, 200)
	require.Equal(t, []int{0, 1, 2, 100, 200}, m.listEverDegraded())
}

func TestMinorityOfPeersCannotDegradeANode(t *testing.T) {
	for nodeCount, slowLinks := range map[int]map[[2]int]bool{3: {{0, 1}: true}, 6: {{0, 1}: true, {0, 2}: true}} {
		m := newModel(nodeCount)
		m.runFor(3 * time.Second)
		m.slowLinks = slowLinks
		m.runFor(time.Minute)
		require.Empty(t, m.listEverDegraded(), "%d nodes", nodeCount)
	}
}

func TestOverloadOfManyNodesDegradesNone(t *testing.T) {
	for _, name := range []string{"delay", "long stalls", "thin link", "slow disk"} {
		for nodeCount, indexes := range map[int][]int{3: {0, 1}, 4: {0, 1, 2, 3}, 6: {0, 2, 4}, 30: {0, 3, 6, 9, 12, 15, 18, 21, 24, 27, 1, 11}} {
			m := newModel(nodeCount)
			m.runFor(3 * time.Second)
			m.injectFault(faultCases[name].fault, 20*time.Second, indexes...)
			require.Empty(t, m.listEverDegraded(), "%s on %d nodes", name, nodeCount)
		}
	}
}

// A commit yields at most maxSamplesPerCommit samples, so the fastest of the slow disks fills its series first.
func TestDisksThatBecomeSlowTogetherAreNoOutliers(t *testing.T) {
	m := newModel(3)
	m.runFor(3 * time.Second)
	for index, duration := range []time.Duration{800 * time.Millisecond, 2 * time.Second, 2 * time.Second} {
		m.nodes[index].commitDuration = duration
	}
	m.runFor(time.Minute)
	require.Empty(t, m.listEverDegraded())
	m.nodes[0].commitDuration, m.nodes[1].commitDuration = 0, 0
	m.runFor(4 * time.Second)
	require.Equal(t, []int{2}, m.listEverDegraded(), "only node 2 is still slow")
}

// Each node runs for 30 of every 100 ms, and node 0 does so while the others are stopped.
func TestNodesThatAreThrottledAlikeAreNoOutliers(t *testing.T) {
	throttled := conditions{ownPause: 60 * time.Millisecond}
	for _, slowLinks := range []map[[2]int]bool{{{0, 1}: true, {0, 2}: true}, {{0, 1}: true, {0, 2}: true, {0, 3}: true, {0, 4}: true}} {
		m := newModel(len(slowLinks) + 1)
		m.runFor(3 * time.Second)
		m.slowLinks = slowLinks
		m.injectFault(throttled, time.Minute, m.random.Perm(len(m.nodes))...)
		require.Empty(t, m.listEverDegraded())
		for _, n := range m.nodes[1:] {
			n.ownPause = 0
		}
		m.runFor(4 * time.Second)
		require.Equal(t, []int{0}, m.listEverDegraded(), "only node 0 is still throttled")
	}
}

func TestSecondFaultOnThreeNodesDegradesNoSecondNode(t *testing.T) {
	m := newModel(3)
	m.runFor(3 * time.Second)
	m.injectFault(delayFault, 3*time.Second, 0)
	m.injectFault(faultCases["slow disk"].fault, 10*time.Second, 1)
	require.Equal(t, []int{0}, m.listEverDegraded())

	m.injectFault(conditions{}, 3*time.Second, 0)
	require.True(t, m.nodes[1].GetStatus().IsDegraded())
	require.False(t, m.nodes[0].GetStatus().IsDegraded(), "the hold time must yield to a present fault")
}

func TestDistanceAndSlowerHardwareAreNoFault(t *testing.T) {
	m := newModel(3)
	for index, n := range m.nodes {
		n.commitLatency = time.Duration(1+index/2) * 30 * time.Millisecond
	}
	m.nodes[0].delay = 80 * time.Millisecond
	m.runFor(time.Minute)
	require.Empty(t, m.listEverDegraded())

	m.injectFault(conditions{delay: 180 * time.Millisecond}, 3*time.Second, 0)
	require.Equal(t, []int{0}, m.listEverDegraded())
}

func TestIdleDisksAreNoReference(t *testing.T) {
	m := newModel(17)
	for _, n := range m.nodes {
		n.isIdle = true
	}
	m.injectFault(conditions{commitLatency: 40 * time.Millisecond}, time.Minute, 0, 1, 2)
	require.Empty(t, m.listEverDegraded())
}

func TestNodesThatFillTogetherDoNotStayDegraded(t *testing.T) {
	m := newModel(3)
	m.runFor(3 * time.Second)
	for _, n := range m.nodes {
		require.True(t, n.UpdateStatus(m.now, LocalState{Failure: "no space"}).IsDegraded())
	}
	m.injectFault(faultCases["full disk"].fault, time.Second, 0, 1, 2)
	require.False(t, m.nodes[0].GetStatus().IsDegraded() || m.nodes[1].GetStatus().IsDegraded())
}

func TestOneSlowUploadFromEveryPeerIsNoFault(t *testing.T) {
	m := newModel(6)
	m.runFor(3 * time.Second)
	m.injectFault(conditions{isUploadSlow: true}, 5*time.Second, 0)
	require.Empty(t, m.listEverDegraded())
}

func TestPacedLinkIsThinOnlyWithALowRateAndAQueue(t *testing.T) {
	const fullRate, queueDelay = 200 << 20, 20 * time.Millisecond
	m := newModel(6)
	m.injectFault(conditions{bulkRate: fullRate}, 3*time.Second, 0)
	m.injectFault(conditions{bulkRate: fullRate / 20}, 20*time.Second, 0)
	m.injectFault(conditions{bulkRate: fullRate / 2, delay: queueDelay}, 20*time.Second, 0)
	require.Empty(t, m.listEverDegraded())
	m.injectFault(conditions{bulkRate: fullRate / 20, delay: queueDelay}, 3*time.Second, 0)
	require.Contains(t, m.nodes[0].GetStatus().Reason, "slow-link: saturated at 10 MiB/s (earlier: 200 MiB/s)")
}

func TestFlappingIsAFaultButOneOutageOrARestartIsNot(t *testing.T) {
	m := newModel(3)
	m.runFor(3 * time.Second)
	interrupt := func(index int, isRestart bool) {
		m.injectFault(conditions{isUnreachable: true}, 4*time.Second, index)
		if isRestart {
			m.nodes[index].Detector, m.nodes[index].bootID = NewDetector(), m.nodes[index].bootID+1
		}
		m.injectFault(conditions{}, 4*time.Second, index)
	}
	for range 3 {
		interrupt(1, true)
	}
	interrupt(0, false)
	require.Empty(t, m.listEverDegraded())
	interrupt(0, false)
	require.Equal(t, []int{0}, m.listEverDegraded())
	require.Equal(t, "flapping: 2 outages in 60s (other nodes: 0), observed by 2 of 2 peers", m.nodes[0].GetStatus().Reason)
}

func TestSaturationByLedGroupsIsNoFault(t *testing.T) {
	const hotLoad = 400 << 20
	m := newModel(3)
	m.injectFault(conditions{leaderLoad: hotLoad / 10}, 10*time.Second, 0, 1, 2)
	m.injectFault(conditions{leaderLoad: hotLoad, delay: delayFault.delay}, time.Minute, 0)
	m.injectFault(conditions{}, 10*time.Second, 0)
	require.Empty(t, m.listEverDegraded())

	// A load that the node has carried without a symptom explains none.
	m.injectFault(conditions{leaderLoad: hotLoad}, 10*time.Second, 0)
	m.injectFault(conditions{leaderLoad: hotLoad, delay: delayFault.delay}, 3*time.Second, 0)
	require.Equal(t, []int{0}, m.listEverDegraded())
}

func TestHoldTimeGrowsWithRecurrences(t *testing.T) {
	m := newModel(3)
	m.runFor(3 * time.Second)
	requireHoldTime := func(expected time.Duration) {
		m.injectFault(delayFault, 3*time.Second, 0)
		require.InDelta(t, expected, m.timeReturn(), float64(3*time.Second))
	}
	for _, expected := range []time.Duration{30 * time.Second, 2 * time.Minute, 8 * time.Minute, 32 * time.Minute, 32 * time.Minute} {
		requireHoldTime(expected)
	}
	m.runFor(recurrenceWindow)
	requireHoldTime(30 * time.Second)
}

func TestSharedSymptomIsNoRecurrence(t *testing.T) {
	m, fault := newModel(3), conditions{payloadFailure: "the disk is full"}
	m.runFor(time.Minute)
	// Each node decides before it has heard of the others' symptoms.
	for _, n := range m.nodes {
		require.True(t, n.UpdateStatus(m.now, LocalState{Failure: fault.payloadFailure}).IsDegraded())
	}
	m.injectFault(fault, 10*time.Second, 0, 1, 2)
	require.False(t, m.nodes[0].GetStatus().IsDegraded())
	m.injectFault(conditions{}, 2*minHoldTime, 1, 2)
	require.True(t, m.nodes[0].GetStatus().IsDegraded())
	require.InDelta(t, minHoldTime, m.timeReturn(), float64(time.Second))
}

func TestNodeStaysDegradedUntilItHasCaughtUp(t *testing.T) {
	m := newModel(3)
	m.injectFault(conditions{isCatchingUp: true}, time.Minute, 0)
	require.Empty(t, m.listEverDegraded())
	m.injectFault(delayFault, 3*time.Second, 0)
	m.injectFault(conditions{isCatchingUp: true}, time.Minute, 0)
	require.Equal(t, time.Second, m.timeReturn())
}

func TestReasonSaysWhenTheNodeReturns(t *testing.T) {
	const evidence = "full-disk: no space"
	m := newModel(3)
	m.runFor(3 * time.Second)
	m.injectFault(conditions{payloadFailure: evidence}, 10*time.Second, 0)
	require.Equal(t, evidence, m.nodes[0].GetStatus().Reason)
	m.injectFault(conditions{}, 10*time.Second, 0)
	require.Equal(t, evidence+"; last observed 10s ago, and the node returns in 20s", m.nodes[0].GetStatus().Reason)
	m.injectFault(conditions{isCatchingUp: true}, 30*time.Second, 0)
	require.Equal(t, evidence+"; last observed 40s ago, and the node returns after its overdue payload fetches", m.nodes[0].GetStatus().Reason)
	require.Equal(t, CauseFull, GetCause(m.nodes[0].GetStatus().Reason))
}

func TestOneStalledCommitIsNoSustainedLatency(t *testing.T) {
	d := NewDetector()
	now := time.Unix(1e9, 0)
	for commitCount := range uint64(3) {
		require.Zero(t, d.BuildReport(1, 1).Commits.GetSustainedMicros(), "after %d commits", commitCount)
		for latency := Interval; latency < 5*time.Second; latency += Interval {
			now = now.Add(Interval)
			d.UpdateStatus(now, LocalState{CommitCount: commitCount, LastCommitLatency: 5 * time.Second, RunningCommitLatency: latency})
		}
	}
	require.Positive(t, d.BuildReport(1, 1).Commits.GetSustainedMicros())
}

func TestFrequentPingsDoNotShortenTheWindow(t *testing.T) {
	d, now := NewDetector(), time.Unix(1e9, 0)
	measureDelay := func(roundTrip, duration time.Duration) uint32 {
		for end := now.Add(duration); now.Before(end); now = now.Add(Interval / 10) {
			d.RecordPingReply(now, PingReply{StoreID: 1, RoundTrip: roundTrip})
			d.RecordPingReply(now, PingReply{StoreID: 2})
		}
		d.UpdateStatus(now, LocalState{})
		return d.BuildReport(1, 0).Comparison.Receiver.RoundTrips.SustainedMicros
	}
	measureDelay(0, 3*time.Second)
	require.Zero(t, measureDelay(50*time.Millisecond, 1400*time.Millisecond))
	require.EqualValues(t, 50_000, measureDelay(50*time.Millisecond, time.Second))
}

func TestThrottlingOfUploadsIsAFaultOnlyWhileOtherDisksAreNotSaturated(t *testing.T) {
	t.Parallel()
	m := newModel(3)
	m.injectFault(conditions{isThrottling: true}, 3*time.Second, 0, 1, 2)
	m.injectFault(conditions{isThrottling: true, isUploadSlow: true}, 30*time.Minute, 0)
	require.Empty(t, m.listEverDegraded())

	m.injectFault(conditions{}, 30*time.Second, 1, 2)
	require.Equal(t, []int{0}, m.listEverDegraded())
}

func TestBusyNodeThatThrottlesItsLinkHasNoThinLink(t *testing.T) {
	const fullRate, busyDelay = 200 << 20, 15 * time.Millisecond
	m := newModel(6)
	m.injectFault(conditions{bulkRate: fullRate}, 3*time.Second, 0)
	m.injectFault(conditions{delay: busyDelay}, 15*time.Second, 0)
	m.injectFault(conditions{delay: busyDelay, bulkRate: fullRate / 20}, time.Minute, 0)
	require.Empty(t, m.listEverDegraded())
}

// Imports fill the space that each truncation frees, so the disks of a full cluster cross the limit many times.
func TestDisksThatAlternateAtTheLimitDoNotFlap(t *testing.T) {
	for _, nodeCount := range []int{3, 6, 20} {
		m, random := newModel(nodeCount), rand.New(rand.NewPCG(1, 2))
		m.runFor(3 * time.Second)
		for range 1500 {
			for _, n := range m.nodes {
				n.payloadFailure = []string{"", CauseFull.FormatReason("no space")}[random.IntN(2)]
			}
			m.runFor(200 * time.Millisecond)
		}
		for _, n := range m.nodes {
			require.LessOrEqual(t, n.GetStatus().DegradationCount, uint64(1), "%d nodes", nodeCount)
		}
	}
}

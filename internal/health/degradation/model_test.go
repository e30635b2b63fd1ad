package degradation

import (
	"math/rand/v2"
	"slices"
	"time"
)

// conditions are what one node of the model suffers from. The zero value is a healthy node.
type conditions struct {
	delay, commitLatency time.Duration
	lossShare            float64
	// commitDuration makes each commit span several Intervals.
	commitDuration time.Duration
	// The node is stopped for pause at the start of each pausePeriod.
	pause, pausePeriod time.Duration
	// ownPause is what the node measures of its throttling.
	ownPause             time.Duration
	isUnreachable        bool
	isUploadSlow         bool
	bulkRate             uint64
	isIdle, isThrottling bool
	isCatchingUp         bool
	payloadFailure       string
	leaderLoad           uint64
}

type modelNode struct {
	*Detector
	conditions
	bootID, commitCount, leaderCostBytes uint64
	wasUnreachable                       bool
	peerIndexes                          []int
	diskLimitedTime                      time.Duration
	// runningCommitTime and lastCommitDuration follow commitDuration.
	runningCommitTime, lastCommitDuration time.Duration
	// lagTimes and timelyTimes hold the outcomes of sparse uploads by store ID.
	lagTimes, timelyTimes map[uint64]time.Time
}

// model is a cluster of detectors in virtual time.
type model struct {
	nodes  []*modelNode
	now    time.Time
	random *rand.Rand
	// slowLinks holds the pairs of node indexes, lower first, between which delayFault applies.
	slowLinks map[[2]int]bool
	// uploadPeriod is the mean time between two uploads from one node to one peer, or 0 if they are continuous.
	// Each falls behind with a probability of lagShare without any fault.
	uploadPeriod time.Duration
	lagShare     float64
}

func newUnconnectedModel(nodeCount int, seed uint64) *model {
	m := &model{now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(seed, 2))}
	for range nodeCount {
		m.nodes = append(m.nodes, &modelNode{Detector: NewDetector(), bootID: 1, lagTimes: map[uint64]time.Time{}, timelyTimes: map[uint64]time.Time{}})
	}
	return m
}

// newModel returns a ring in which each node has up to 16 peers.
func newModel(nodeCount int) *model {
	m := newUnconnectedModel(nodeCount, 1)
	for index, n := range m.nodes {
		for distance := 1; distance < nodeCount; distance++ {
			if min(distance, nodeCount-distance) <= 8 {
				n.peerIndexes = append(n.peerIndexes, (index+distance)%nodeCount)
			}
		}
	}
	return m
}

// newCopysetModel puts each node into random copysets, as the allocator does, and sends one upload a minute
// between two peers. That is 1,060 MiB/s on 300 nodes. nodeCount must be a multiple of 15.
func newCopysetModel(nodeCount int, seed uint64) *model {
	m := newUnconnectedModel(nodeCount, seed)
	m.uploadPeriod = time.Minute
	for _, size := range []int{3, 3, 3, 3, 3, 5, 5} {
		for copyset := range slices.Chunk(m.random.Perm(nodeCount), size) {
			for _, index := range copyset {
				for _, peerIndex := range copyset {
					if n := m.nodes[index]; peerIndex != index && !slices.Contains(n.peerIndexes, peerIndex) {
						n.peerIndexes = append(n.peerIndexes, peerIndex)
					}
				}
			}
		}
	}
	return m
}

// stepUploads leaves a slow peer out for 5 s.
func (m *model) stepUploads(n, peer *modelNode, storeID uint64) FollowerUploads {
	isSlow := n.isUploadSlow || peer.isUploadSlow
	switch {
	case m.uploadPeriod == 0 && isSlow:
		return FollowerUploads{IsSlow: m.now.Unix()%6 != 0, TimelyTime: n.timelyTimes[storeID]}
	case m.uploadPeriod == 0:
		n.timelyTimes[storeID] = m.now
	case m.random.Int64N(int64(m.uploadPeriod/Interval)) > 0:
	case isSlow || m.random.Float64() < m.lagShare:
		n.lagTimes[storeID] = m.now
	default:
		n.timelyTimes[storeID] = m.now
	}
	return FollowerUploads{IsSlow: m.now.Sub(n.lagTimes[storeID]) < 5*time.Second, TimelyTime: n.timelyTimes[storeID]}
}

func (m *model) drawDelay(n *modelNode) time.Duration {
	delay := n.delay + time.Duration(m.random.ExpFloat64()*float64(2*time.Millisecond))
	if m.random.Float64() < n.lossShare {
		delay += 200 * time.Millisecond
	}
	if n.pause > 0 {
		delay += max(0, n.pause-time.Duration(m.now.UnixNano())%n.pausePeriod)
	}
	return delay
}

func (m *model) stepNode(index int) {
	n := m.nodes[index]
	if n.runningCommitTime += Interval; n.runningCommitTime >= n.commitDuration {
		if n.runningCommitTime, n.lastCommitDuration = 0, n.commitDuration; !n.isIdle {
			n.commitCount++
		}
	}
	local := LocalState{CommitCount: n.commitCount, Failure: n.payloadFailure, IsCatchingUp: n.isCatchingUp}
	local.LastCommitLatency, local.RunningCommitLatency = n.commitLatency+n.lastCommitDuration+time.Millisecond, n.runningCommitTime
	local.BulkRate, local.IsLinkSaturated = n.bulkRate, true
	if n.isThrottling {
		n.diskLimitedTime += Interval
	}
	local.DiskLimitedTime, local.IsDiskDelayed, local.Uploads = n.diskLimitedTime, n.isThrottling, make(map[uint64]FollowerUploads, len(n.peerIndexes))
	for _, peerIndex := range n.peerIndexes {
		peer, storeID := m.nodes[peerIndex], uint64(peerIndex)
		if !n.isUnreachable && !peer.isUnreachable {
			roundTrip := m.drawDelay(n) + m.drawDelay(peer)
			if m.slowLinks[[2]int{min(index, peerIndex), max(index, peerIndex)}] {
				roundTrip += delayFault.delay
			}
			n.RecordPingReply(m.now.Add(roundTrip), PingReply{
				StoreID: storeID, BootID: peer.bootID, RoundTrip: roundTrip,
				IsDegraded: peer.GetStatus().IsDegraded(), Report: peer.BuildReport(uint64(index), n.bootID),
			})
		} else if !n.wasUnreachable && !peer.wasUnreachable {
			n.RecordOutage(m.now, storeID)
		}
		local.Uploads[storeID] = m.stepUploads(n, peer, storeID)
	}
	if n.ownPause > 0 {
		n.recordPause(m.now, n.ownPause)
	}
	if m.now.Nanosecond() == 0 {
		n.leaderCostBytes += n.leaderLoad
		n.RecordLeaderCost(m.now, n.leaderCostBytes)
	}
	n.UpdateStatus(m.now, local)
}

func (m *model) runFor(duration time.Duration) {
	for range duration / Interval {
		m.now = m.now.Add(Interval)
		for index := range m.nodes {
			m.stepNode(index)
		}
		for _, n := range m.nodes {
			n.wasUnreachable = n.isUnreachable
		}
	}
}

// injectFault runs the model for duration with the fault on some nodes, and leaves the fault on.
func (m *model) injectFault(fault conditions, duration time.Duration, indexes ...int) {
	for _, index := range indexes {
		m.nodes[index].conditions = fault
	}
	m.runFor(duration)
}

func (m *model) listEverDegraded() (indexes []int) {
	for index, n := range m.nodes {
		if n.GetStatus().DegradationCount > 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// timeReturn ends the fault on node 0, and returns the time until it is healthy.
func (m *model) timeReturn() time.Duration {
	start := m.now
	for m.nodes[0].GetStatus().IsDegraded() && m.now.Sub(start) < time.Hour {
		m.injectFault(conditions{}, time.Second, 0)
	}
	return m.now.Sub(start)
}

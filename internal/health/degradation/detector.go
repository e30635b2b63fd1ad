// Package degradation decides whether a node is degraded: alive, but much slower
// than the other nodes, or unable to store payloads while they can.
//
// Each node compares every peer with its other peers, and returns the comparison
// in its ping replies. A node whose own link or process is slow finds all peers
// equally slow, so it finds no outlier. Each node decides about itself alone, from
// a majority of those comparisons and from its own disk, and publishes the result
// in its pings. The meta leader takes no part, because it may be the degraded node
// or have no quorum. No safety property depends on the result (I9).
package degradation

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// Interval is the period at which Detector.UpdateStatus must be called.
	Interval = 200 * time.Millisecond
	// replyTimeout is the silence after which a peer is neither an observer nor a reference.
	replyTimeout = 3 * time.Second
	// maxSamplesPerCommit keeps one stalled commit from looking like sustained latency.
	maxSamplesPerCommit = 4
)

// PingReply is one completed round trip to a peer.
type PingReply struct {
	StoreID, BootID uint64
	RoundTrip       time.Duration
	IsDegraded      bool
	// Report is nil until the first reply.
	Report *pb.PeerReport
}

// LocalState is what a node knows without its peers.
type LocalState struct {
	// CommitCount grows with each commit of the main store, and LastCommitLatency belongs to the last one.
	CommitCount       uint64
	LastCommitLatency time.Duration
	// RunningCommitLatency is how long the running commit has taken so far, or 0.
	RunningCommitLatency time.Duration
	// BulkRate is the bytes per second in the link's busier direction.
	BulkRate        uint64
	IsLinkSaturated bool
	// Failure is the Status.Reason for which the node cannot serve some requests, or "".
	Failure string
	// IsCatchingUp keeps a degraded node degraded.
	IsCatchingUp bool
	// DiskLimitedTime is the total time in which the disk scheduler has held bulk traffic back.
	// IsDiskDelayed says that bulk traffic on this disk delays small writes.
	DiskLimitedTime time.Duration
	IsDiskDelayed   bool
	// Uploads is indexed by store ID.
	Uploads map[uint64]FollowerUploads
}

type peerState struct {
	lastReply  PingReply
	replyTime  time.Time
	baseline   baseline
	roundTrips latencySeries
	outages    eventTimes
	uploads    uploadHistory
	// counts is the peer's part of Detector.counts.
	counts peerCounts
	// comparison is the result of the last comparePeers, and is never modified.
	comparison *pb.PeerComparison
}

// Detector is one node's part of the detection. It is safe for concurrent use.
type Detector struct {
	status    atomic.Pointer[Status]
	updateDue chan struct{}
	// pauseDue signals a delayed ping, whose cause may be a pause of this process.
	pauseDue chan struct{}

	mutex       sync.Mutex
	peers       map[uint64]*peerState
	commits     latencySeries
	commitCount uint64
	// commitSampleCount is the number of samples since commitCount changed.
	commitSampleCount                            int
	commitSummary                                *pb.LatencySummary
	load                                         leaderLoad
	link                                         linkRate
	disk                                         diskSaturation
	counts                                       peerCounts
	pauses                                       ownPauses
	uploadStreak                                 slowUploadStreak
	hasPeerEvidence, hasSymptom, isDiskSaturated bool
	state                                        state
	// fullDiskTime is the last time at which a full disk was the evidence.
	fullDiskTime time.Time
}

// NewDetector returns the detector of a healthy node.
func NewDetector() *Detector {
	return &Detector{updateDue: make(chan struct{}, 1), pauseDue: make(chan struct{}, 1), peers: map[uint64]*peerState{}}
}

// UpdateDue signals that UpdateStatus should be called early. A process that stalls may not run at the next Interval.
func (d *Detector) UpdateDue() <-chan struct{} { return d.updateDue }

// GetStatus returns the result of the last UpdateStatus without blocking.
func (d *Detector) GetStatus() Status {
	if status := d.status.Load(); status != nil {
		return *status
	}
	return Status{}
}

// RecordPingReply takes in a round trip and the peer's report.
func (d *Detector) RecordPingReply(now time.Time, reply PingReply) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.peers[reply.StoreID] == nil {
		d.peers[reply.StoreID] = &peerState{}
	}
	peer := d.peers[reply.StoreID]
	if peer.lastReply.BootID != reply.BootID {
		*peer = peerState{baseline: peer.baseline, counts: peer.counts}
	}
	d.uploadStreak.recordReply(now, peer.lastReply.Report, reply)
	peer.lastReply, peer.replyTime = reply, now
	if delay := peer.baseline.addSample(now, reply.RoundTrip); peer.roundTrips.admitSample(now.Add(-reply.RoundTrip)) {
		if peer.roundTrips.addSample(now, delay); delay.Microseconds() >= sustainedMarginMicros {
			wakeup.Notify(d.pauseDue)
		}
	}
	if comparison := reply.Report.GetComparison(); !d.hasPeerEvidence && describeObservation(comparison.GetReceiver(), comparison.GetReference()) != "" {
		wakeup.Notify(d.updateDue)
	}
}

// RecordOutage notes that a peer has become unreachable.
func (d *Detector) RecordOutage(now time.Time, storeID uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if peer := d.peers[storeID]; peer != nil {
		peer.outages = append(peer.outages, now)
	}
}

// RecordLeaderCost takes in the cost of all writes that the node has led since it started.
func (d *Detector) RecordLeaderCost(now time.Time, totalCostBytes uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.load.addSample(now, totalCostBytes, d.hasPeerEvidence)
}

// BuildReport returns the report for the reply to a peer's ping.
func (d *Detector) BuildReport(storeID, bootID uint64) *pb.PeerReport {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	report := &pb.PeerReport{Commits: d.commitSummary, LeaderLoad: d.load.getMeanRate(), HasSymptom: d.hasSymptom, IsDiskSaturated: d.isDiskSaturated}
	if peer := d.peers[storeID]; peer != nil && peer.lastReply.BootID == bootID {
		report.Comparison = peer.comparison
		d.counts.addToReport(report, peer.counts)
	}
	return report
}

// UpdateStatus compares the peers with each other, and decides whether this node is degraded.
func (d *Detector) UpdateStatus(now time.Time, local LocalState) Status {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.peers, func(_ uint64, peer *peerState) bool { return now.Sub(peer.replyTime) > baselinePeriod })
	d.disk.addSample(now, local.DiskLimitedTime, local.IsDiskDelayed)
	d.isDiskSaturated = d.disk.isSaturated(now)
	var peers []*peerState
	for storeID, peer := range d.peers {
		peer.comparison, peer.counts = nil, peerCounts{}
		peer.outages.dropBefore(now.Add(-eventWindow))
		peer.uploads.update(now, local.Uploads[storeID], d.isDiskSaturated && peer.lastReply.Report.GetIsDiskSaturated())
		if now.Sub(peer.replyTime) <= replyTimeout {
			peers = append(peers, peer)
		}
	}
	comparePeers(now, peers, d.pauses.getReferenceMicros(now))
	d.sampleCommits(now, local)
	d.updateState(now, peers, local)
	status := d.state.buildStatus(now)
	d.status.Store(&status)
	return status
}

func (d *Detector) sampleCommits(now time.Time, local LocalState) {
	if !d.commits.admitSample(now) {
		return
	}
	if local.CommitCount != d.commitCount {
		d.commitCount, d.commitSampleCount = local.CommitCount, 1
		d.commits.addSample(now, local.LastCommitLatency)
	} else if local.RunningCommitLatency > 0 && d.commitSampleCount < maxSamplesPerCommit {
		d.commitSampleCount++
		d.commits.addSample(now, max(local.RunningCommitLatency, local.LastCommitLatency))
	}
	// MedianMicros is the peers' reference. Longer commits yield fewer samples, so when all disks
	// become slow together, it would otherwise rise only after the fastest one has become an outlier.
	if d.commitSummary = d.commits.buildSummary(now); d.commitSummary != nil {
		d.commitSummary.MedianMicros = max(d.commitSummary.MedianMicros, convertToMicros(d.commits.latencies[d.commits.lastIndex]))
	}
}

// comparePeers takes the lowest reference for their delay.
func comparePeers(now time.Time, peers []*peerState, minReferenceMicros uint32) {
	if len(peers) < minPeerCount {
		return
	}
	observations := make([]*pb.PeerObservation, len(peers))
	for i, peer := range peers {
		observations[i] = &pb.PeerObservation{
			RoundTrips: peer.roundTrips.buildSummary(now), OutageCount: uint32(len(peer.outages)),
			SlowUploadCount: uint32(len(peer.uploads.slowTimes)), TimelyUploadCount: peer.uploads.timelyCount,
		}
	}
	for i, peer := range peers {
		peer.comparison = &pb.PeerComparison{Receiver: observations[i]}
		peer.comparison.HasOtherSlowUpload = len(peer.uploads.slowTimes) > 0 && slices.ContainsFunc(peers, func(other *peerState) bool {
			return other != peer && len(other.uploads.slowTimes) > 0 && !other.lastReply.IsDegraded
		})
		// An observation within the margins is no outlier for any reference.
		if describeObservation(observations[i], nil) == "" && !hasQueue(observations[i], 0) {
			continue
		}
		others := slices.Concat(observations[:i], observations[i+1:])
		peer.comparison.Reference = &pb.PeerObservation{
			RoundTrips:      selectLatencyReference(others, (*pb.PeerObservation).GetRoundTrips),
			OutageCount:     selectReference(others, (*pb.PeerObservation).GetOutageCount),
			SlowUploadCount: selectReference(others, (*pb.PeerObservation).GetSlowUploadCount),
		}
		peer.comparison.Reference.RoundTrips.MedianMicros = max(peer.comparison.Reference.RoundTrips.MedianMicros, minReferenceMicros)
	}
}

func (d *Detector) updateState(now time.Time, peers []*peerState, local LocalState) {
	var reports []*pb.PeerReport
	for _, peer := range peers {
		if peer.lastReply.Report != nil {
			reports = append(reports, peer.lastReply.Report)
		}
	}
	d.link.addSample(now, local.BulkRate, local.IsLinkSaturated, reports)
	evidence := cmp.Or(findPeerEvidence(reports, describeObservation), d.link.findEvidence(now, reports), d.uploadStreak.findEvidence())
	if d.hasPeerEvidence = evidence != ""; d.load.exceedsPeerAndProvenRates(reports) {
		evidence = ""
	}
	if len(reports) >= minPeerCount {
		evidence = cmp.Or(local.Failure, evidence, findDiskEvidence(d.commitSummary, reports))
	}
	if GetCause(evidence) == CauseFull {
		d.fullDiskTime = now
	}
	// Imports soon fill what a truncation frees. Without this hysteresis, each node of a full cluster would often seem the only full one.
	d.hasSymptom = evidence != "" || now.Sub(d.fullDiskTime) < minHoldTime
	clusterCounts := countClusterDegradation(peers)
	d.counts = clusterCounts.direct
	switch {
	case evidence != "" && !clusterCounts.areSymptomsWidespread():
		d.state.markDegraded(now, evidence)
	case clusterCounts.isDegradationWidespread():
		d.state.retractDegradation()
	case evidence != "" && d.state.IsDegraded():
		// Symptoms on many nodes move nothing, so they do not bring this node's leaderships back either.
		d.state.markDegraded(now, evidence)
	case d.state.hasHoldExpired(now) && !local.IsCatchingUp:
		d.state.markHealthy(now)
	}
}

package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

const (
	catchUpPollInterval = 200 * time.Millisecond
	// rebuildTimeout replaces requestTimeout for a group that must copy a whole replica.
	rebuildTimeout = 10 * time.Minute
)

// groupBaseline is the state of a group just before a fault.
type groupBaseline struct {
	*group
	status *api.GroupStatus
}

func (d *driver) readBaselines(ctx context.Context) ([]*groupBaseline, error) {
	var baselines []*groupBaseline
	for _, g := range d.groups {
		baselines = append(baselines, &groupBaseline{group: g})
	}
	return baselines, visitAll(ctx, baselines, func(ctx context.Context, b *groupBaseline) (err error) {
		b.status, err = b.GetStatus(ctx, client.ReadOptions{Follower: true, Address: b.GetRoute().GetLeader()})
		if api.GetCode(err) == api.Code_CODE_REPLICA_NOT_FOUND {
			// The replica has moved since the last write to this group.
			b.status, err = b.GetStatus(ctx, client.ReadOptions{})
		}
		return err
	})
}

// waitForCatchUp waits until each group has all its replicas and they reach the
// offsets that are acknowledged now. It adds the groups' changes to report.
func (d *driver) waitForCatchUp(ctx context.Context, baselines []*groupBaseline, report *FaultReport) error {
	nextOffsets := map[*group]uint64{}
	for _, b := range baselines {
		nextOffsets[b.group] = b.getMinLength()
	}
	timeout := requestTimeout
	if report.Kind == FaultDestroy {
		timeout = rebuildTimeout
	}
	var mutex sync.Mutex
	peers := map[string]bool{}
	return visitAllWithin(ctx, timeout, baselines, func(ctx context.Context, b *groupBaseline) error {
		status, err := b.checkReplicas(ctx, nextOffsets[b.group])
		for ; err != nil; status, err = b.checkReplicas(ctx, nextOffsets[b.group]) {
			if !workload.SleepUntil(ctx, time.Now().Add(catchUpPollInterval)) {
				return fmt.Errorf("group %s did not catch up within %v: %w", b.Name(), timeout, err)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		report.MaxLeadershipMoves = max(report.MaxLeadershipMoves, int(status.Term)-int(b.status.Term))
		for _, address := range report.Nodes {
			if report.Kind == FaultDestroy && slices.Contains(b.status.Replicas, address) {
				// What was truncated in the meantime may not have been copied.
				report.RebuiltBytes += min(b.status.LogSizeBytes, status.LogSizeBytes)
				for _, peer := range b.status.Replicas {
					if !slices.Contains(report.Nodes, peer) {
						peers[peer] = true
					}
				}
				report.RebuildPeerCount = len(peers)
			}
		}
		return nil
	})
}

// checkReplicas returns the leader's status if the group has as many voters as before, no learner, and nextOffset on each.
func (b *groupBaseline) checkReplicas(ctx context.Context, nextOffset uint64) (*api.GroupStatus, error) {
	// The client retries a node without the replica, which may have left the group by then.
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status, err := b.GetStatus(ctx, client.ReadOptions{})
	if err != nil {
		return nil, err
	}
	// An even count is a change of membership in progress, with one voter too many.
	if expectedCount := (len(b.status.Replicas) - 1) | 1; len(status.Replicas) != expectedCount || len(status.Learners) > 0 {
		return nil, fmt.Errorf("it has voters %v and learners %v, expected %d voters", status.Replicas, status.Learners, expectedCount)
	}
	for _, address := range status.Replicas {
		replica, err := b.GetStatus(ctx, client.ReadOptions{Follower: true, Address: address})
		if err != nil {
			return nil, fmt.Errorf("replica on %s: %w", address, err)
		}
		if replica.NextOffset < nextOffset {
			return nil, fmt.Errorf("replica on %s is at offset %d, expected %d", address, replica.NextOffset, nextOffset)
		}
	}
	return status, nil
}

// failoverSeconds is the time after a fault that the figures of a rebuild leave to the elections.
const failoverSeconds = 2

// RebuildReport describes the catch-up after FaultDestroy.
type RebuildReport struct {
	// Summary covers the seconds from the restart until the end of the catch-up.
	workload.Summary
	WithinLatencyBound bool `json:"within_latency_bound"`
	// SpareMiBPerSecond is what the load before the fault left for the rebuild, on the link into
	// each destroyed node or on the shared disk, whichever is less. It is 0 if neither was measured.
	SpareMiBPerSecond float64 `json:"spare_mib_per_s"`
	// Efficiency is FaultReport.RebuildMiBPerSecond over SpareMiBPerSecond.
	Efficiency float64 `json:"efficiency"`
}

func (r *Report) computeRebuildFigures(window workload.Span) {
	fault := r.Fault
	if fault == nil || fault.Kind != FaultDestroy {
		return
	}
	span := workload.Span{
		From: int(math.Round(max(fault.RestartAtSeconds, fault.AtSeconds+failoverSeconds))),
		To:   min(int(math.Ceil(fault.RestartAtSeconds+fault.CatchUpSeconds)), window.To),
	}
	rebuild := &RebuildReport{Summary: r.Seconds.Summarize(span)}
	rebuild.WithinLatencyBound = span.From < span.To && rebuild.MeetsP99Bound(r.P99Bound)

	smallMiB := float64(r.Seconds.Sum(window).SmallBytes) / workload.Mebibyte / window.GetSeconds()
	replicatedMiB := (fault.Before.SentMiBPerSecond + smallMiB) * (3 + 2*r.Config.FiveReplicaShare)
	spareMiB := math.Inf(1)
	if linkMiB := r.Config.LinkBandwidthMiB; linkMiB > 0 {
		spareMiB = (linkMiB - replicatedMiB/float64(len(r.Nodes))) * float64(len(fault.Nodes))
	}
	if r.DiskMiBPerSecond != nil {
		// The sources read each byte from the disk that it is written to.
		spareMiB = min(spareMiB, (*r.DiskMiBPerSecond-replicatedMiB)/2)
	}
	if spareMiB > 0 && !math.IsInf(spareMiB, 1) {
		rebuild.SpareMiBPerSecond, rebuild.Efficiency = spareMiB, fault.RebuildMiBPerSecond/spareMiB
	}
	fault.Rebuild = rebuild
}

package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/bench/workload"
	"github.com/milvale/sidelog/internal/devcluster"
)

// affectedLeadTime is how long before a fault its groups are marked, so that
// the writes in flight at the fault are classified correctly.
const affectedLeadTime = 500 * time.Millisecond

// FaultReport describes a scheduled outage and the recovery from it.
type FaultReport struct {
	Kind  string   `json:"kind"`
	Nodes []string `json:"nodes"`
	// AtSeconds and RestartAtSeconds are positions in the timeline.
	AtSeconds        float64 `json:"at_s"`
	RestartAtSeconds float64 `json:"restart_at_s"`
	// ReadySeconds is the time from the restart until the nodes were ready, and
	// CatchUpSeconds until they also held everything acknowledged by then.
	ReadySeconds   float64 `json:"ready_s"`
	CatchUpSeconds float64 `json:"catch_up_s"`
	// CaughtUpUnderLoad is false if the window ended first.
	CaughtUpUnderLoad bool `json:"caught_up_under_load"`
	// LedGroupCount is the number of groups that the failed nodes led.
	LedGroupCount int `json:"led_group_count"`
	// WriteGap is the longest that a write to one of those groups waited in the outage.
	WriteGap workload.Milliseconds `json:"write_gap_ms"`
	// OtherGroupsP99 covers the remaining groups, from the fault until the catch-up ended.
	OtherGroupsP99 workload.Milliseconds `json:"other_groups_p99_ms"`
	// OutageImportMiBPerSecond is the goodput between the fault and the restart.
	OutageImportMiBPerSecond float64 `json:"outage_import_mib_per_s"`
}

// summarize fills in the fields that derive from the timeline.
func (r *FaultReport) summarize(timeline workload.Timeline) {
	firstSecond := int(r.AtSeconds - affectedLeadTime.Seconds())
	outage := workload.Span{From: int(math.Round(r.AtSeconds)), To: int(math.Round(r.RestartAtSeconds))}
	r.WriteGap = timeline.Sum(workload.Span{From: firstSecond, To: outage.To + 1}).Affected.GetQuantile(1)
	recovery := workload.Span{From: outage.From, To: int(math.Ceil(r.RestartAtSeconds + r.CatchUpSeconds))}
	r.OtherGroupsP99 = timeline.Sum(recovery).Unaffected.GetQuantile(0.99)
	r.OutageImportMiBPerSecond = timeline.Summarize(outage).ImportMiBPerSecond
}

// runFault stops the configured nodes, restarts them and waits until they have caught up.
func (d *driver) runFault(ctx context.Context, cluster *devcluster.Cluster, generator *workload.Generator, start time.Time) (*FaultReport, error) {
	fault, window := d.config.Fault, d.config.GetWindow()
	faultTime := start.Add(time.Duration(window.From)*time.Second + fault.At)
	workload.SleepUntil(ctx, faultTime.Add(-affectedLeadTime))
	report := &FaultReport{Kind: fault.Kind}
	var nodes []*devcluster.Node
	for _, node := range cluster.Nodes {
		if slices.Contains(fault.NodeIndexes, node.Index) || len(fault.NodeIndexes) == 0 && node.Advertise == d.groups[0].GetRoute().GetLeader() {
			nodes, report.Nodes = append(nodes, node), append(report.Nodes, node.Advertise)
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("select a node to fail: group %s has no known leader", d.groups[0].Name())
	}
	for _, g := range d.groups {
		if slices.Contains(report.Nodes, g.GetRoute().GetLeader()) {
			generator.MarkAffected(g.number)
			report.LedGroupCount++
		}
	}

	if !workload.SleepUntil(ctx, faultTime) {
		return nil, ctx.Err()
	}
	report.AtSeconds = time.Since(start).Seconds()
	d.config.logProgress("%s of %v", fault.Kind, report.Nodes)
	if err := visitAll(ctx, nodes, fault.stopNode); err != nil {
		return nil, fmt.Errorf("%s: %w", fault.Kind, err)
	}

	if !workload.SleepUntil(ctx, faultTime.Add(fault.Duration)) {
		return nil, ctx.Err()
	}
	restartTime := time.Now()
	report.RestartAtSeconds = restartTime.Sub(start).Seconds()
	d.config.logProgress("restarting %v", report.Nodes)
	if err := visitAll(ctx, nodes, func(ctx context.Context, node *devcluster.Node) error { return node.Restart(ctx) }); err != nil {
		return nil, fmt.Errorf("restart after %s: %w", fault.Kind, err)
	}
	report.ReadySeconds = time.Since(restartTime).Seconds()
	d.checks.recordError(nil, d.waitForCatchUp(ctx, report.Nodes))
	report.CatchUpSeconds = time.Since(restartTime).Seconds()
	report.CaughtUpUnderLoad = time.Since(start).Seconds() < float64(window.To)
	return report, nil
}

func (f FaultConfig) stopNode(ctx context.Context, node *devcluster.Node) error {
	if f.Kind == FaultPowerLoss {
		return node.PowerLoss(ctx)
	}
	return node.Kill()
}

// waitForCatchUp waits until the nodes' replicas reach the offsets that are acknowledged now.
func (d *driver) waitForCatchUp(ctx context.Context, addresses []string) error {
	type target struct {
		group      *group
		address    string
		nextOffset uint64
	}
	var targets []target
	for _, g := range d.groups {
		for _, address := range g.GetRoute().GetReplicas() {
			if slices.Contains(addresses, address) {
				targets = append(targets, target{g, address, g.getMinLength()})
			}
		}
	}
	return visitAll(ctx, targets, func(ctx context.Context, t target) error {
		for {
			status, err := t.group.GetStatus(ctx, client.ReadOptions{Follower: true, Address: t.address})
			if err == nil && status.NextOffset >= t.nextOffset {
				return nil
			}
			if !workload.SleepUntil(ctx, time.Now().Add(50*time.Millisecond)) {
				return fmt.Errorf("replica of group %s on %s is at offset %d, expected %d: %w",
					t.group.Name(), t.address, status.GetNextOffset(), t.nextOffset, ctx.Err())
			}
		}
	})
}

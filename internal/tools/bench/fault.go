package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/tools/bench/workload"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// affectedLeadTime is how long before a fault its groups are marked, so that
// the writes in flight at the fault are classified correctly.
const affectedLeadTime = 500 * time.Millisecond

// reactionSeconds is the time that a cluster has to adapt to a fault.
const reactionSeconds = 5

// FaultReport describes a scheduled fault and the recovery from it.
type FaultReport struct {
	Kind  string   `json:"kind"`
	Nodes []string `json:"nodes"`
	// AtSeconds and RestartAtSeconds are the start and the end of the fault in the timeline.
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
	// Before covers the window until the second in which readBaselines runs. After starts
	// reactionSeconds after the fault, and ends with an ongoing fault, or else with the catch-up.
	Before workload.Summary `json:"before"`
	After  workload.Summary `json:"after"`
	// FinalLedGroupCount is LedGroupCount at the end of the fault, as far as the client knew.
	FinalLedGroupCount int `json:"final_led_group_count"`
	// MaxLeadershipMoves is the largest growth of a group's term until the end of the catch-up.
	MaxLeadershipMoves int `json:"max_leadership_moves"`
	// MaxUnwritable is the longest that a small write to any group waited, from the fault on.
	MaxUnwritable workload.Milliseconds `json:"max_unwritable_ms"`
	// RebuiltBytes is the records of the destroyed replicas, and RebuildMiBPerSecond their rate over CatchUpSeconds.
	RebuiltBytes        uint64  `json:"rebuilt_bytes,omitempty"`
	RebuildMiBPerSecond float64 `json:"rebuild_mib_per_s,omitempty"`
	// RebuildPeerCount is the number of nodes that held the other copies.
	RebuildPeerCount int            `json:"rebuild_peer_count,omitempty"`
	Rebuild          *RebuildReport `json:"rebuild,omitempty"`
	Zone             *ZoneReport    `json:"zone,omitempty"`
}

// summarize fills in the fields that derive from the timeline.
func (r *FaultReport) summarize(timeline workload.Timeline, window workload.Span) {
	firstSecond := int(r.AtSeconds - affectedLeadTime.Seconds())
	outage := workload.Span{From: int(math.Round(r.AtSeconds)), To: int(math.Round(r.RestartAtSeconds))}
	r.WriteGap = timeline.Sum(workload.Span{From: firstSecond, To: outage.To + 1}).Affected.GetQuantile(1)
	recovery := workload.Span{From: outage.From, To: int(math.Ceil(r.RestartAtSeconds + r.CatchUpSeconds))}
	r.OtherGroupsP99 = timeline.Sum(recovery).Unaffected.GetQuantile(0.99)
	r.OutageImportMiBPerSecond = timeline.Summarize(outage).ImportMiBPerSecond

	after := workload.Span{From: outage.From + reactionSeconds, To: min(recovery.To, window.To)}
	if faultKinds[r.Kind].IsOngoing {
		after.To = min(outage.To, window.To)
	}
	r.Before, r.After = timeline.Summarize(workload.Span{From: window.From, To: firstSecond}), timeline.Summarize(after)
	r.MaxUnwritable = timeline.Summarize(workload.Span{From: firstSecond, To: window.To}).SmallMax
	if r.RebuiltBytes > 0 {
		r.RebuildMiBPerSecond = float64(r.RebuiltBytes) / workload.Mebibyte / r.CatchUpSeconds
	}
}

// runFault injects the fault, undoes it and waits until all replicas have caught up.
func (d *driver) runFault(ctx context.Context, cluster *devcluster.Cluster, generator *workload.Generator, start time.Time) (*FaultReport, error) {
	fault, window := d.config.Fault, d.config.GetWindow()
	faultTime := start.Add(time.Duration(window.From)*time.Second + fault.At)
	workload.SleepUntil(ctx, faultTime.Add(-affectedLeadTime))
	report := &FaultReport{Kind: fault.Kind}
	var nodes []*devcluster.Node
	hottestLeader := d.groups[0].GetRoute().GetLeader()
	for _, node := range cluster.Nodes {
		isSelected := func(node *devcluster.Node) bool {
			return slices.Contains(fault.NodeIndexes, node.Index) || len(fault.NodeIndexes) == 0 && node.Advertise == hottestLeader
		}
		if isSelected(node) || fault.Kind == FaultZoneKill && slices.ContainsFunc(cluster.ListZone(node.Index), isSelected) {
			nodes, report.Nodes = append(nodes, node), append(report.Nodes, node.Advertise)
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("select a node to fail: group %s has no known leader", d.groups[0].Name())
	}
	for _, g := range d.listLedGroups(report.Nodes) {
		generator.MarkAffected(g.number)
		report.LedGroupCount++
	}
	baselines, err := d.readBaselines(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the groups' status before the fault: %w", err)
	}

	if !workload.SleepUntil(ctx, faultTime) {
		return nil, ctx.Err()
	}
	report.AtSeconds = time.Since(start).Seconds()
	d.config.logProgress("injecting %s on %v", fault.Kind, report.Nodes)
	if fault.GetTraits().IsOngoing && !fault.GetTraits().ChoosesNodes {
		d.monitor.setDegradedNodes(report.Nodes)
		defer d.monitor.setDegradedNodes(nil)
	}
	if err := d.holdFault(ctx, cluster, nodes, report); err != nil {
		return nil, fmt.Errorf("%s: %w", fault.Kind, err)
	}

	restartTime := time.Now()
	report.RestartAtSeconds, report.FinalLedGroupCount = restartTime.Sub(start).Seconds(), len(d.listLedGroups(report.Nodes))
	d.config.logProgress("ending %s", fault.Kind)
	restoreNode := (*devcluster.Node).Restart
	if fault.GetTraits().IsOngoing {
		nodes, restoreNode = cluster.Nodes, (*devcluster.Node).WaitUntilReady
	}
	if err := visitAll(ctx, nodes, func(ctx context.Context, node *devcluster.Node) error { return restoreNode(node, ctx) }); err != nil {
		return nil, fmt.Errorf("recover from %s: %w", fault.Kind, err)
	}
	report.ReadySeconds = time.Since(restartTime).Seconds()
	d.checks.recordError(nil, d.waitForCatchUp(ctx, baselines, report))
	report.CatchUpSeconds = time.Since(restartTime).Seconds()
	report.CaughtUpUnderLoad = time.Since(start).Seconds() < float64(window.To)
	return report, nil
}

// holdFault returns after the fault's duration.
func (d *driver) holdFault(ctx context.Context, cluster *devcluster.Cluster, nodes []*devcluster.Node, report *FaultReport) error {
	hold, cancel := context.WithTimeout(ctx, d.config.Fault.Duration)
	defer cancel()
	injections, hold := errgroup.WithContext(hold)
	for _, node := range nodes {
		injections.Go(func() error { return d.config.Fault.GetTraits().inject(injection{d, cluster, node, report, ctx}, hold) })
	}
	<-hold.Done()
	return errors.Join(injections.Wait(), ctx.Err())
}

// listLedGroups returns the groups whose last known leader is one of addresses.
func (d *driver) listLedGroups(addresses []string) []*group {
	return slices.DeleteFunc(slices.Clone(d.groups), func(g *group) bool { return !slices.Contains(addresses, g.GetRoute().GetLeader()) })
}

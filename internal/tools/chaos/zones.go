package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/wakeup"
)

// configureNode gives a local node its proxy and its zone. The default of five nodes makes the zones uneven.
func (r *runner) configureNode(index int, listenAddress string) (devcluster.NodeOptions, error) {
	options, err := r.network.AddProxy(index, listenAddress)
	options.ExtraArgs = append(options.ExtraArgs, "--zone", devcluster.GetZone(index))
	return options, err
}

// checkZoneSpread fails if a group lacks a zone, or has a majority in one.
// A group with an even number of voters is in the middle of a move.
func checkZoneSpread(routes []*api.Route, zones map[string]string) error {
	for _, route := range routes {
		counts := map[string]int{}
		for _, address := range route.Replicas {
			counts[zones[address]]++
		}
		voterCount := len(route.Replicas)
		if len(counts) < devcluster.ZoneCount || voterCount%2 == 1 && slices.Max(slices.Collect(maps.Values(counts))) > voterCount/2 {
			return fmt.Errorf("group %s has these voters by zone: %v", route.Group, counts)
		}
	}
	return nil
}

func (r *runner) listZones() map[string]string {
	zones := map[string]string{}
	for _, m := range r.members {
		zones[m.Advertise] = devcluster.GetZone(m.Index)
	}
	return zones
}

// waitUntilSpread waits until every group spans the zones and the status agrees. A
// replica may leave its zone for a while, when all of that zone's disks are full.
func (r *runner) waitUntilSpread(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	return retryUntilSuccess(ctx, func() error {
		routes, err := r.workload.client.ListGroups(ctx, "")
		if err != nil {
			return err
		}
		status, err := r.workload.client.GetClusterStatus(ctx)
		if err == nil && status.ZoneViolationGroupCount > 0 {
			err = fmt.Errorf("the status reports %d zone violations", status.ZoneViolationGroupCount)
		}
		return errors.Join(checkZoneSpread(routes, r.listZones()), err)
	})
}

// injectDrain drains the target's zone, and sometimes a node of another zone, and
// resizes groups meanwhile. No group may lose its spread at any moment.
func (i *faultInjection) injectDrain(ctx context.Context) error {
	if err := runSteps(func() error { return i.waitUntilVerified(ctx, false) }, func() error { return i.waitUntilSpread(ctx) }); err != nil {
		return err
	}
	drained := slices.DeleteFunc(slices.Clone(i.members), func(m *member) bool {
		return devcluster.GetZone(m.Index) != devcluster.GetZone(i.target.Index) && (m != i.others[0] || i.random.IntN(2) == 0)
	})
	return runSteps(
		func() error { return i.setNodeStates(ctx, drained, api.NodeState_NODE_STATE_DRAINING) },
		func() error { return i.injectResize(ctx) },
		func() error { return i.watchZoneSpread(ctx, chooseDuration(i.random, 2*time.Second, maxFaultDuration)) },
		func() error { return i.setNodeStates(ctx, drained, api.NodeState_NODE_STATE_ACTIVE) },
	)
}

// listZone returns the members in the zone of nodeIndex, and their nodes.
func (r *runner) listZone(nodeIndex int) (members []*member, nodes []*devcluster.Node) {
	for _, m := range r.members {
		if devcluster.GetZone(m.Index) == devcluster.GetZone(nodeIndex) {
			members, nodes = append(members, m), append(nodes, m.Node)
		}
	}
	return members, nodes
}

// injectZoneReboots reboots every zone in turn under maintenance. Each hot group must take a write while a zone is down.
func (i *faultInjection) injectZoneReboots(ctx context.Context) error {
	i.ledGroups = i.workload.getHotGroups()
	for offset := range devcluster.ZoneCount {
		_, nodes := i.listZone(i.target.Index + offset)
		if err := devcluster.RebootNodes(ctx, i.workload.client, nodes, func() error { return i.holdFault(ctx, maxDowntime) }, nil); err != nil {
			return err
		}
	}
	return nil
}

// injectKillDuringZoneReboot kills the target while another zone is down, and restarts it after that zone.
func (i *faultInjection) injectKillDuringZoneReboot(ctx context.Context) error {
	_, nodes := i.listZone(i.target.Index + 1)
	return devcluster.RebootNodes(ctx, i.workload.client, nodes, i.target.kill, func() error {
		return runSteps(func() error { return i.holdFault(ctx, maxFaultDuration) }, func() error { return i.target.restart(ctx) })
	})
}

// injectZoneKill kills the target's zone, whose nodes start as after a reboot.
func (i *faultInjection) injectZoneKill(ctx context.Context) error {
	members, _ := i.listZone(i.target.Index)
	return i.runOnEach(members, func(own *faultInjection) error {
		own.target.SimulateReboot()
		return own.injectKill(ctx)
	})
}

func (i *faultInjection) setNodeStates(ctx context.Context, members []*member, state api.NodeState) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	for _, m := range members {
		if _, err := i.workload.client.SetNodeState(ctx, m.Advertise, state); err != nil {
			return fmt.Errorf("set node %d to %s: %w", m.Index, state, err)
		}
	}
	return nil
}

func (i *faultInjection) watchZoneSpread(ctx context.Context, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline) && wakeup.Sleep(ctx, 100*time.Millisecond); {
		routes, err := i.workload.client.ListGroups(ctx, "")
		if err := errors.Join(err, checkZoneSpread(routes, i.listZones())); err != nil {
			return fmt.Errorf("during a drain: %w", err)
		}
	}
	return nil
}

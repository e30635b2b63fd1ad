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

// With three zones, the default of five nodes makes them uneven.
const zoneCount = 3

func getZone(nodeIndex int) string { return fmt.Sprint("zone", nodeIndex%zoneCount) }

// configureNode gives a local node its proxy and its zone.
func (r *runner) configureNode(index int, listenAddress string) (devcluster.NodeOptions, error) {
	options, err := r.network.AddProxy(index, listenAddress)
	options.ExtraArgs = append(options.ExtraArgs, "--zone", getZone(index))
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
		if len(counts) < zoneCount || voterCount%2 == 1 && slices.Max(slices.Collect(maps.Values(counts))) > voterCount/2 {
			return fmt.Errorf("group %s has these voters by zone: %v", route.Group, counts)
		}
	}
	return nil
}

func (r *runner) listZones() map[string]string {
	zones := map[string]string{}
	for _, m := range r.members {
		zones[m.Advertise] = getZone(m.Index)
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
		return getZone(m.Index) != getZone(i.target.Index) && (m != i.others[0] || i.random.IntN(2) == 0)
	})
	return runSteps(
		func() error { return i.setNodeStates(ctx, drained, api.NodeState_NODE_STATE_DRAINING) },
		func() error { return i.injectResize(ctx) },
		func() error { return i.watchZoneSpread(ctx, chooseDuration(i.random, 2*time.Second, maxFaultDuration)) },
		func() error { return i.setNodeStates(ctx, drained, api.NodeState_NODE_STATE_ACTIVE) },
	)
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

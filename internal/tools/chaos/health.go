package chaos

// These checks compare the reported health with what the replicas themselves serve (I12).

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// listVotersBehind returns the voters that have not applied all that an earlier leader status showed.
func listVotersBehind(ctx context.Context, g *client.Group, earlier *api.GroupStatus) (addresses []string, err error) {
	current, err := g.GetStatus(ctx, client.ReadOptions{})
	if err != nil {
		return nil, err
	}
	for _, address := range current.Replicas {
		// A voter that joined or left in the meantime was not part of the verdict.
		if !slices.Contains(earlier.Replicas, address) {
			continue
		}
		// GetStatus would wait until the replica has caught up.
		replica, err := g.Read(ctx, math.MaxUint64, client.ReadOptions{Follower: true, Address: address})
		if err != nil {
			return nil, err
		}
		if replica.NextOffset < earlier.NextOffset {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

// waitUntilHealthy is waitUntilVerified, with a check that the clean verification
// meant that every voter had the records that were committed before it.
func (r *runner) waitUntilHealthy(ctx context.Context) error {
	readContext, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	g := r.workload.getHotGroups()[0]
	earlier, err := r.workload.getStatus(readContext, g)
	if err != nil {
		return fmt.Errorf("group %s has no leader after %v without faults: %w", g.Name(), livenessTimeout, err)
	}
	if err := r.waitUntilVerified(ctx, false); err != nil {
		return err
	}
	readContext, cancel = context.WithTimeout(ctx, livenessTimeout/4)
	defer cancel()
	// A read fails if a move has just removed its replica, which proves nothing.
	if behind, _ := listVotersBehind(readContext, g.Group, earlier); len(behind) > 0 {
		return fmt.Errorf("verify passed, but group %s lacks offsets below %d on %v", g.Name(), earlier.NextOffset, behind)
	}
	return r.waitUntilSpread(ctx)
}

// injectLag fills the target's disk until a replica there lacks an acknowledged
// record. The status and safe-to-stop must then say so, although the node is live.
func (i *faultInjection) injectLag(ctx context.Context) error {
	if err := i.waitUntilVerified(ctx, false); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	routes, err := i.workload.client.ListGroups(ctx, "")
	if err != nil {
		return err
	}
	index := slices.IndexFunc(i.workload.groups, func(g *group) bool {
		return slices.ContainsFunc(routes, func(route *api.Route) bool {
			return route.GroupId == g.ID() && slices.Contains(route.Replicas, i.target.Advertise)
		})
	})
	if index < 0 {
		return nil
	}
	g := i.workload.groups[index]
	if err := i.target.SetDiskFaults(ctx, faultfs.Faults{FreeBytes: new(int64(0))}); err != nil {
		return err
	}
	var violation error
	err = retryUntilSuccess(ctx, func() (err error) {
		violation, err = i.checkLagIsReported(ctx, g)
		return err
	})
	return errors.Join(violation, err, i.target.SetDiskFaults(ctx, faultfs.Faults{}))
}

// checkLagIsReported returns an error until the target lacks a record of g and the status has said so.
func (i *faultInjection) checkLagIsReported(ctx context.Context, g *group) (violation, err error) {
	if _, err := i.workload.appendBatch(ctx, g, i.workload.newSmallBatch(i.random)); err != nil {
		return nil, err
	}
	earlier, err := i.workload.getStatus(ctx, g)
	if err != nil || !slices.Contains(earlier.Replicas, i.target.Advertise) {
		return nil, err // The replica may have moved away.
	}
	peer := earlier.Replicas[(slices.Index(earlier.Replicas, i.target.Advertise)+1)%len(earlier.Replicas)]
	verdict, err := i.workload.client.CheckSafeToStop(ctx, peer)
	if err != nil {
		return nil, err
	}
	behind, err := listVotersBehind(ctx, g.Group, earlier)
	if err != nil || !slices.Contains(behind, i.target.Advertise) {
		return nil, errors.Join(err, fmt.Errorf("node %d still stores the records of group %s on a full disk", i.target.Index, g.Name()))
	}
	later, err := i.workload.getStatus(ctx, g)
	if err != nil {
		return nil, err
	}
	if verdict.Safe && len(earlier.Replicas) == 3 && len(later.Replicas) == 3 {
		return fmt.Errorf("%s is safe to stop, but group %s lacks offsets below %d on node %d", peer, g.Name(), earlier.NextOffset, i.target.Index), nil
	}
	status, err := i.workload.client.GetClusterStatus(ctx)
	namesTarget := func(group *api.GroupHealth) bool { return strings.Contains(group.Reason, i.target.Advertise+" ") }
	if err == nil && !slices.ContainsFunc(status.UnhealthyGroups, namesTarget) {
		err = fmt.Errorf("group %s lacks records on node %d, but the status names that node for no group", g.Name(), i.target.Index)
	}
	return nil, err
}

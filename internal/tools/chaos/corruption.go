package chaos

// These faults flip bits and make blocks unreadable on all nodes at once (I13).

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/tools/diskdamage"
	"github.com/milvale/sidelog/internal/tools/history"
	"github.com/milvale/sidelog/internal/wakeup"
)

// finalFaultName is the fault that the cluster need not survive. It follows the final checks.
const finalFaultName = "file-damage-all"

// damageDisks makes damageCount attempts on each of members, and pauses the running ones meanwhile.
// Only the voters of routes count as holders of an intact copy.
func (r *runner) damageDisks(ctx context.Context, injector *diskdamage.Injector, random *rand.Rand, members []*member, damageCount int, routes []*api.Route) (err error) {
	disks := make([]diskdamage.Disk, len(members))
	for index, m := range members {
		disks[index] = diskdamage.Disk{
			Name: fmt.Sprintf("store %016x", m.storeID), FS: vfs.Default, Directory: m.Directory, SideDirectory: m.SideDirectory, IsRunning: m.IsRunning(), DamageCount: damageCount,
			HasReplica: func(groupID uint64) bool {
				return len(r.members) == 3 || slices.ContainsFunc(routes, func(route *api.Route) bool {
					return route.GroupId == groupID && slices.Contains(route.Replicas, m.Advertise)
				})
			},
		}
		if disks[index].IsRunning {
			err = errors.Join(err, m.Pause())
		}
	}
	damages, injectError := injector.Inject(random, disks)
	for index, m := range members {
		if disks[index].IsRunning {
			err = errors.Join(err, m.Resume())
		}
	}
	for index, own := range damages {
		err = errors.Join(err, r.applyDamage(ctx, members[index], disks[index].IsRunning, own))
	}
	return errors.Join(err, injectError)
}

// applyDamage counts damages, and passes the bad blocks to the node or keeps them for its start.
func (r *runner) applyDamage(ctx context.Context, m *member, isRunning bool, damages []diskdamage.Damage) error {
	// A running node may have written to an unused tail by now.
	damages = slices.DeleteFunc(damages, func(d diskdamage.Damage) bool {
		return isRunning && d.IsUnreadable && d.Kind == diskdamage.KindUnusedTail
	})
	for _, damage := range damages {
		r.logEvent("  %v", damage)
		r.report.update(func() { r.report.DamageCounts[damage.GetLabel()]++ })
	}
	if isRunning {
		return m.GetFaultControl().AddBadBlocks(ctx, diskdamage.ListBadBlocks(damages))
	}
	m.BadBlocks = diskdamage.ListBadBlocks(damages)
	return nil
}

func (i *faultInjection) injectRecordDamage(ctx context.Context) error {
	return i.damageRecords(ctx, false)
}

func (i *faultInjection) injectRecordDamageDuringRebuild(ctx context.Context) error {
	return i.damageRecords(ctx, true)
}

// damageRecords sets isDamaged on no node that keeps its disk, so each of them must keep its store and its process.
func (i *faultInjection) damageRecords(ctx context.Context, wipesTarget bool) error {
	// The hot groups shrink right after the damage, which nothing may have detected by then.
	if err := i.resizeHotGroups(ctx, 5); err != nil {
		return err
	}
	routes, err := i.listSettledRoutes(ctx)
	if err != nil {
		return err
	}
	members := append([]*member{i.target}, i.others...)
	stoppedCount, damaged := chooseOne(i.random, 0, 1, 2, len(members)), members
	if wipesTarget {
		stoppedCount, damaged = max(stoppedCount, 1), i.others
	}
	return runSteps(
		func() error {
			return i.runOnEach(members[:stoppedCount], func(own *faultInjection) error { return runSteps(own.target.kill, own.target.checkCrashImage) })
		},
		func() error {
			if !wipesTarget {
				return nil
			}
			i.target.isDamaged = true
			return i.target.Wipe()
		},
		func() error {
			return i.damageDisks(ctx, i.recordInjector, forkRandom(i.random), damaged, chooseOne(i.random, 16, 80), routes)
		},
		func() error {
			return i.runOnEach(members[:stoppedCount], func(own *faultInjection) error { return own.target.start(ctx) })
		},
		func() error { return i.resizeHotGroups(ctx, 3) },
		func() error {
			return errors.Join(i.checkRecordsAreReadable(ctx), i.checkAllRunning(), i.checkStoreIDs(ctx))
		},
	)
}

// resizeHotGroups returns once each hot group has replicaCount voters. It does nothing with fewer than 5 nodes.
func (r *runner) resizeHotGroups(ctx context.Context, replicaCount int) error {
	if len(r.members) < 5 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	return parallel.ForEach(r.workload.getHotGroups(), parallel.NoLimit, func(g *group) error {
		return retryUntilSuccess(ctx, func() error {
			route, err := g.SetReplicaCount(ctx, replicaCount)
			if err == nil && len(route.Replicas) != replicaCount {
				return fmt.Errorf("group %s has %d voters, expected %d", g.Name(), len(route.Replicas), replicaCount)
			}
			return err
		})
	})
}

// listSettledRoutes omits the groups in the middle of a move, whose leaving voter may be gone before the damage.
func (r *runner) listSettledRoutes(ctx context.Context) ([]*api.Route, error) {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	routes, err := r.workload.client.ListGroups(ctx, "")
	return slices.DeleteFunc(routes, func(route *api.Route) bool {
		return len(route.Replicas) != 3 && len(route.Replicas) != 5
	}), err
}

// checkRecordsAreReadable precedes any verification, so the reads themselves must find the intact copies.
func (r *runner) checkRecordsAreReadable(ctx context.Context) error {
	return r.workload.visitGroups(ctx, func(ctx context.Context, g *group) error {
		if err := retryUntilSuccess(ctx, func() error { return r.workload.readRetainedRecords(ctx, g, client.ReadOptions{}) }); err != nil {
			return fmt.Errorf("I13: a record with an intact copy is unreadable for %v: %w", livenessTimeout, err)
		}
		return nil
	})
}

// readRetainedRecords adds every byte that the group now retains to the history, unless it is truncated meanwhile.
func (w *workload) readRetainedRecords(ctx context.Context, g *group, options client.ReadOptions) error {
	status, err := g.GetStatus(ctx, options)
	for offset := status.GetFirstOffset(); err == nil && offset < status.NextOffset; {
		var records []history.Record
		records, err = w.readPageWithPayloads(ctx, g, offset, options)
		if offset += uint64(len(records)); api.GetCode(err) == api.Code_CODE_TRUNCATED {
			offset, err = max(offset+1, api.AsError(err).FirstOffset), nil
		}
	}
	return err
}

// injectLastTransactionDamage damages the target's last transaction while the other nodes that have its entries are down.
// If the start took that transaction for a torn write, the target and the lagging nodes would elect a log without them (I7).
func (i *faultInjection) injectLastTransactionDamage(ctx context.Context) error {
	laggingCount := (len(i.members) - 1) / 2
	lagging, holders := i.others[:laggingCount], i.others[laggingCount:]
	kill := func(own *faultInjection) error { return own.target.kill() }
	restart := func(own *faultInjection) error { return own.target.restart(ctx) }
	i.target.isDamaged = true
	return runSteps(
		func() error { return i.runOnEach(lagging, kill) },
		func() error { wakeup.Sleep(ctx, maxFaultDuration); return nil },
		func() error { return i.runOnEach(append([]*member{i.target}, holders...), kill) },
		i.target.checkCrashImage,
		func() error {
			return i.damageDisks(ctx, diskdamage.NewInjector(diskdamage.ScopeLastTransaction), forkRandom(i.random), []*member{i.target}, 4, nil)
		},
		func() error { return i.runOnEach(append([]*member{i.target}, lagging...), restart) },
		func() error { wakeup.Sleep(ctx, 2*maxFaultDuration); return nil },
		func() error { return i.runOnEach(holders, restart) },
	)
}

// runFinalFault starts the stopped nodes, and damages files of every kind under the load of
// new groups. Nodes may exit and stores may be lost. No answer may contradict another.
func (r *runner) runFinalFault(ctx context.Context) error {
	i := &faultInjection{runner: r, random: rand.New(rand.NewPCG(r.config.Seed, 3))}
	if err := i.runOnEach(r.members, func(own *faultInjection) error { return own.target.start(ctx) }); err != nil {
		return err
	}
	w, err := newWorkload(ctx, r.workload.client, min(r.config.GroupCount, hotGroupCount))
	if err != nil {
		return fmt.Errorf("create the groups of %s: %w", finalFaultName, err)
	}
	r.logEvent(finalFaultName)
	r.report.FaultCounts[finalFaultName]++
	stopClients, injector := w.startClients(ctx, r.config.Seed), diskdamage.NewInjector(diskdamage.ScopeAllFiles)
	wakeup.Sleep(ctx, time.Second)
	for _, damageCount := range []int{1, 2, 8} {
		for _, m := range r.members {
			if i.random.IntN(2) == 0 {
				err = errors.Join(err, m.Kill())
			}
		}
		// A node may exit at any step of this.
		if err := r.damageDisks(ctx, injector, forkRandom(i.random), r.members, damageCount, nil); err != nil {
			r.logEvent("  %v", err)
		}
		for _, m := range r.members {
			if !m.IsRunning() {
				err = errors.Join(err, m.StartProcess())
			}
		}
		r.readFromAllNodes(ctx, w)
	}
	stopClients()
	for _, g := range w.groups {
		r.report.addViolations(g.history.CheckWithoutFinalLog()...)
	}
	r.finalGroups = w.groups
	return err
}

// readFromAllNodes verifies the cluster and reads all records from every node, for a fixed time. It ignores errors.
func (r *runner) readFromAllNodes(ctx context.Context, current *workload) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	var reads sync.WaitGroup
	reads.Go(func() { _ = retryUntilSuccess(ctx, func() error { _, err := r.verify(ctx); return err }) })
	for _, w := range []*workload{r.workload, current} {
		for _, g := range w.getHotGroups() {
			for _, m := range r.members {
				options := client.ReadOptions{Follower: true, Address: m.Advertise}
				reads.Go(func() { _ = retryUntilSuccess(ctx, func() error { return w.readRetainedRecords(ctx, g, options) }) })
			}
		}
	}
	<-ctx.Done()
	reads.Wait()
}

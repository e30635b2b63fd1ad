package chaos

// The schedule is a sequence of injections. Each injects one fault, holds it
// and undoes it, sometimes beside a second fault on another node. The next
// injection does not wait for replicas to catch up, unless it damages a disk: at
// most one store is lost at a time, which every group survives.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// livenessTimeout turns a lack of progress in a cluster that should make some into a violation.
	livenessTimeout = time.Minute
	// verifyPeriod is the number of injections between verifications.
	verifyPeriod = 8
	// One fault in longFaultPeriod lasts long enough to exhaust the nodes' timeouts and reserves.
	longFaultPeriod = 24
)

type fault struct {
	name string
	// weight is the relative frequency.
	weight int
	inject func(*faultInjection, context.Context) error
	// isCrash marks a fault that counts towards Config.CrashCount.
	isCrash bool
	// isLocal marks a fault that acts on the target only and loses no disk, so that it can accompany another.
	isLocal bool
	// isExclusive marks a fault that no other accompanies.
	isExclusive bool
	// isDamaging marks a fault that destroys synced data on the target.
	isDamaging bool
}

var faults = []fault{
	{name: "kill", weight: 4, inject: (*faultInjection).injectKill, isCrash: true, isLocal: true},
	{name: "stop", weight: 1, inject: (*faultInjection).injectStop, isLocal: true},
	{name: "pause", weight: 2, inject: (*faultInjection).injectPause, isLocal: true},
	{name: "power-loss", weight: 6, inject: (*faultInjection).injectPowerLoss, isCrash: true, isLocal: true},
	{name: "power-loss-majority", weight: 3, inject: (*faultInjection).injectMajorityPowerLoss, isCrash: true, isExclusive: true},
	{name: "power-loss-all", weight: 3, inject: (*faultInjection).injectTotalPowerLoss, isCrash: true, isExclusive: true},
	{name: "partition", weight: 3, inject: (*faultInjection).injectPartition, isLocal: true},
	{name: "partition-one-way", weight: 2, inject: (*faultInjection).injectOneWayPartition, isLocal: true},
	{name: "disk-full", weight: 2, inject: (*faultInjection).injectFullDisk, isLocal: true},
	{name: "disk-full-all", weight: 1, inject: (*faultInjection).injectAllFullDisks, isExclusive: true},
	{name: "disk-slow", weight: 1, inject: (*faultInjection).injectSlowDisk, isLocal: true},
	{name: "disk-stall", weight: 1, inject: (*faultInjection).injectStalledDisk, isLocal: true},
	{name: "fsync-error", weight: 2, inject: (*faultInjection).injectSyncError, isLocal: true},
	{name: "delay", weight: 1, inject: (*faultInjection).injectDelay, isLocal: true},
	{name: "slow-link", weight: 1, inject: (*faultInjection).injectSlowLink, isLocal: true},
	{name: "flap", weight: 1, inject: (*faultInjection).injectFlappingLinks, isLocal: true},
	{name: "stall", weight: 1, inject: (*faultInjection).injectStalls, isLocal: true},
	{name: "unwritable-side", weight: 1, inject: (*faultInjection).injectUnwritableSide, isLocal: true},
	{name: "trickle", weight: 1, inject: (*faultInjection).injectTricklingUploads, isLocal: true},
	{name: "resize", weight: 3, inject: (*faultInjection).injectResize, isLocal: true},
	{name: "drain", weight: 1, inject: (*faultInjection).injectDrain, isExclusive: true},
	{name: "zone-reboots", weight: 1, inject: (*faultInjection).injectZoneReboots, isExclusive: true},
	{name: "zone-reboot-kill", weight: 1, inject: (*faultInjection).injectKillDuringZoneReboot, isCrash: true, isExclusive: true},
	{name: "zone-kill", weight: 1, inject: (*faultInjection).injectZoneKill, isCrash: true, isExclusive: true},
	{name: "lag", weight: 1, inject: (*faultInjection).injectLag, isExclusive: true},
	{name: "snapshot", weight: 2, inject: (*faultInjection).injectSnapshot, isCrash: true, isExclusive: true},
	{name: "link-crash", weight: 1, inject: (*faultInjection).injectLinkCrash, isCrash: true},
	{name: "job-stop", weight: 1, inject: (*faultInjection).injectJobStop, isExclusive: true},
	{name: "takeover-foreign", weight: 1, inject: (*faultInjection).injectForeignTakeover, isCrash: true},
	{name: "takeover-empty", weight: 1, inject: (*faultInjection).injectEmptyTakeover, isCrash: true, isDamaging: true},
	{name: "clock-jump", weight: 2, inject: (*faultInjection).injectClockJump, isExclusive: true},
	{name: "wipe", weight: 1, inject: (*faultInjection).injectWipe, isCrash: true, isDamaging: true},
	{name: "restore", weight: 1, inject: (*faultInjection).injectRestore, isCrash: true, isDamaging: true},
	{name: "restore-in-place", weight: 1, inject: (*faultInjection).injectRestoreInPlace, isCrash: true, isDamaging: true},
	{name: "restore-beside-lagging", weight: 1, inject: (*faultInjection).injectRestoreBesideLaggingNodes, isCrash: true, isDamaging: true, isExclusive: true},
	{name: "directory-removal", weight: 1, inject: (*faultInjection).injectDirectoryRemoval, isDamaging: true},
	{name: "rollback", weight: 1, inject: (*faultInjection).injectRollback, isCrash: true, isDamaging: true},
	{name: "rollback-beside-lagging", weight: 1, inject: (*faultInjection).injectRollbackBesideLaggingNodes, isCrash: true, isDamaging: true, isExclusive: true},
	{name: "rollback-clean-stop", weight: 1, inject: (*faultInjection).injectRollbackToCleanStop, isCrash: true, isDamaging: true, isExclusive: true},
	{name: "side-file-damage", weight: 1, inject: (*faultInjection).injectSideFileDamage, isDamaging: true},
	{name: "main-store-damage", weight: 1, inject: (*faultInjection).injectMainStoreDamage, isCrash: true, isDamaging: true, isExclusive: true},
	{name: "last-frame-damage", weight: 1, inject: (*faultInjection).injectLastTransactionDamage, isCrash: true, isDamaging: true, isExclusive: true},
	{name: "record-damage", weight: 2, inject: (*faultInjection).injectRecordDamage, isDamaging: true, isExclusive: true},
	{name: "record-damage-rebuild", weight: 1, inject: (*faultInjection).injectRecordDamageDuringRebuild, isCrash: true, isDamaging: true, isExclusive: true},
	{name: finalFaultName},
}

// ListFaults returns the names that Config.Faults accepts.
func ListFaults() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

// selectFaults returns the named faults, or all, each repeated by its weight.
func selectFaults(names []string) (selected []fault) {
	for _, f := range faults {
		if len(names) == 0 || slices.Contains(names, f.name) {
			selected = append(selected, slices.Repeat([]fault{f}, f.weight)...)
		}
	}
	return selected
}

// faultInjection is one fault on one target, from its start until it is undone.
type faultInjection struct {
	*runner
	name   string
	random *rand.Rand
	target *member
	// others holds the remaining nodes in random order.
	others []*member
	// ledGroups is empty unless the injection measures the write gap of the groups that target leads.
	ledGroups []*group
}

func (r *runner) runSchedule(ctx context.Context) error {
	random := rand.New(rand.NewPCG(r.config.Seed, 2))
	// Drawing without replacement lets a short run reach every fault.
	var remaining []fault
	deadline := time.Now().Add(r.config.Duration)
	for index := 1; time.Now().Before(deadline) || r.report.CrashCount < r.config.CrashCount; index++ {
		if len(remaining) == 0 {
			remaining = selectFaults(r.config.Faults)
			random.Shuffle(len(remaining), func(i, j int) { remaining[i], remaining[j] = remaining[j], remaining[i] })
		}
		f := remaining[0]
		remaining = remaining[1:]
		if index%verifyPeriod == 0 || f.isDamaging {
			if err := r.checkCluster(ctx, forkRandom(random)); err != nil {
				return fmt.Errorf("before injection %d: %w", index, err)
			}
		}
		if err := r.runInjection(ctx, f, forkRandom(random)); err != nil {
			return fmt.Errorf("injection %d (%s): %w", index, f.name, err)
		}
	}
	return r.checkCluster(ctx, random)
}

func (r *runner) checkCluster(ctx context.Context, random *rand.Rand) error {
	r.logEvent("verify")
	if err := r.waitUntilHealthy(ctx); err != nil {
		return err
	}
	// This precedes every fault that replaces a disk, which would erase the evidence.
	for _, m := range r.members {
		if err := m.waitUntilLostStoreRemoved(ctx); err != nil {
			return err
		}
	}
	return r.measureFileRemoval(ctx, random, r.workload.groups[0])
}

func (r *runner) runInjection(ctx context.Context, f fault, random *rand.Rand) error {
	if !wakeup.Sleep(ctx, chooseDuration(random, 50*time.Millisecond, 600*time.Millisecond)) {
		return ctx.Err()
	}
	members := slices.Clone(r.members)
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	main := &faultInjection{runner: r, name: f.name, random: forkRandom(random), target: members[0], others: members[1:]}
	var injections errgroup.Group
	localFaults := slices.DeleteFunc(selectFaults(r.config.Faults), func(f fault) bool { return !f.isLocal })
	if mode := random.IntN(3); mode == 0 && !f.isExclusive && len(localFaults) > 0 {
		second, delay := chooseOne(random, localFaults...), chooseDuration(random, 0, time.Second)
		concurrent := &faultInjection{runner: r, name: second.name, random: random, target: members[1], others: slices.Delete(slices.Clone(members), 1, 2)}
		injections.Go(func() error {
			wakeup.Sleep(ctx, delay)
			return concurrent.run(ctx, second)
		})
	} else if mode == 1 && f.isLocal {
		if err := main.findLedGroups(ctx); err != nil {
			return err
		}
	}
	injections.Go(func() error { return main.run(ctx, f) })
	if err := injections.Wait(); err != nil {
		return err
	}
	if f.isDamaging {
		return main.waitForRebuild(ctx)
	}
	return r.checkStoreIDs(ctx)
}

func (i *faultInjection) run(ctx context.Context, f fault) error {
	i.report.update(func() { i.report.FaultCounts[f.name]++ })
	i.logEvent("%s, node %d", f.name, i.target.Index)
	return f.inject(i, ctx)
}

func (i *faultInjection) waitForRebuild(ctx context.Context) error {
	startTime := time.Now()
	if err := i.waitUntilVerified(ctx, true); err != nil {
		return err
	}
	i.report.Rebuild.addSample(time.Since(startTime))
	err := i.checkStoreIDs(ctx)
	i.target.isDamaged = false
	// Waiting shows that the removal needs no restart. Otherwise the next faults strike during it.
	if err == nil && i.random.IntN(2) == 0 {
		return i.target.waitUntilLostStoreRemoved(ctx)
	}
	return err
}

func (i *faultInjection) findLedGroups(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	const maxProbedGroups = 64
	for _, g := range i.workload.groups[:min(len(i.workload.groups), maxProbedGroups)] {
		status, err := i.workload.getStatus(ctx, g)
		if err != nil {
			return fmt.Errorf("group %s has no leader after %v without faults: %w", g.Name(), livenessTimeout, err)
		}
		if status.Leader == i.target.Advertise {
			i.ledGroups = append(i.ledGroups, g)
		}
	}
	return nil
}

// holdFault keeps a fault that has just begun for a random time, usually up to
// maxDuration, and until each of ledGroups has acknowledged an append.
func (i *faultInjection) holdFault(ctx context.Context, maxDuration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	startTime, duration := time.Now(), chooseDuration(i.random, 0, maxDuration)
	if i.random.IntN(longFaultPeriod) == 0 {
		duration += 4 * maxDuration
	}
	var probes errgroup.Group
	for _, g := range i.ledGroups {
		random := rand.New(rand.NewPCG(i.config.Seed, g.ID()))
		probes.Go(func() error {
			err := retryUntilSuccess(ctx, func() error {
				_, err := i.workload.appendBatch(ctx, g, i.workload.newSmallBatch(random))
				return err
			})
			if err != nil {
				return fmt.Errorf("group %s took no write for %v after its leader, node %d, failed: %w", g.Name(), livenessTimeout, i.target.Index, err)
			}
			gap := time.Since(startTime)
			i.report.addWriteGap(i.name, gap)
			i.logEvent("  group %s took a write after %v", g.Name(), gap.Round(time.Millisecond))
			return nil
		})
	}
	wakeup.Sleep(ctx, duration)
	return probes.Wait()
}

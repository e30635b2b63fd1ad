package chaos

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/faultnet"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	maxDowntime = 1500 * time.Millisecond
	// maxFaultDuration outlasts the failure detector and an election.
	maxFaultDuration = 4 * time.Second
)

// runSteps stops at the first error.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (i *faultInjection) holdAndRestart(ctx context.Context) error {
	if err := i.holdFault(ctx, maxDowntime); err != nil {
		return err
	}
	if i.random.IntN(4) == 0 {
		if err := i.interruptRecovery(ctx); err != nil {
			return err
		}
	}
	return i.target.restart(ctx)
}

// interruptRecovery starts the target, and cuts its power soon after it begins to listen.
func (i *faultInjection) interruptRecovery(ctx context.Context) error {
	delay := chooseDuration(i.random, 0, 30*time.Millisecond)
	if err := runSteps(i.target.checkCrashImage, i.target.StartProcess); err != nil {
		return err
	}
	for i.target.IsRunning() && wakeup.Sleep(ctx, time.Millisecond) {
		if conn, err := net.Dial("tcp", i.target.Address); err == nil {
			_ = conn.Close()
			break
		}
	}
	wakeup.Sleep(ctx, delay)
	return i.target.cutPower(ctx)
}

func (i *faultInjection) injectKill(ctx context.Context) error {
	return runSteps(i.target.kill, func() error { return i.holdAndRestart(ctx) })
}

func (i *faultInjection) injectStop(ctx context.Context) error {
	return runSteps(i.target.CheckRunning, i.target.Stop, func() error { return i.holdAndRestart(ctx) })
}

func (i *faultInjection) injectPause(ctx context.Context) error {
	if err := i.target.Pause(); err != nil {
		return err
	}
	return errors.Join(i.holdFault(ctx, maxFaultDuration), i.target.Resume())
}

func (i *faultInjection) injectPowerLoss(ctx context.Context) error { return i.cutPowerOf(ctx, 0) }

func (i *faultInjection) injectMajorityPowerLoss(ctx context.Context) error {
	return i.cutPowerOf(ctx, len(i.members)/2)
}

func (i *faultInjection) injectTotalPowerLoss(ctx context.Context) error {
	for _, m := range i.members {
		m.SimulateReboot()
	}
	return i.cutPowerOf(ctx, len(i.others))
}

// cutPowerOf cuts the power of the target and otherCount more nodes at once. Slow
// syncs come first: on a fast disk, hardly anything is unsynced at a random moment.
func (i *faultInjection) cutPowerOf(ctx context.Context, otherCount int) error {
	members := append([]*member{i.target}, i.others[:otherCount]...)
	for _, m := range members {
		var rules []faultfs.Rule
		for _, operation := range append([]faultfs.Operation{faultfs.OperationRemove}, devcluster.SyncOperations...) {
			delay := chooseDuration(i.random, time.Microsecond, chooseOne(i.random, time.Millisecond, 60*time.Millisecond))
			rules = append(rules, faultfs.Rule{Operations: []faultfs.Operation{operation}, Delay: delay})
		}
		if err := m.SetDiskFaults(ctx, faultfs.Faults{Rules: rules}); err != nil {
			return err
		}
	}
	wakeup.Sleep(ctx, chooseDuration(i.random, 100*time.Millisecond, 400*time.Millisecond))
	if err := i.runOnEach(members, func(own *faultInjection) error { return own.target.cutPower(ctx) }); err != nil {
		return err
	}
	return i.runOnEach(members, func(own *faultInjection) error { return own.holdAndRestart(ctx) })
}

// runOnEach runs step concurrently, with a copy of the injection that targets each of members.
func (i *faultInjection) runOnEach(members []*member, step func(*faultInjection) error) error {
	var steps errgroup.Group
	for _, m := range members {
		own := *i
		own.target, own.random = m, forkRandom(i.random)
		steps.Go(func() error { return step(&own) })
	}
	return steps.Wait()
}

// injectResize starts membership changes, which the following faults interrupt.
func (i *faultInjection) injectResize(ctx context.Context) error {
	if len(i.members) < 5 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	for _, g := range i.workload.getHotGroups() {
		replicaCount := chooseOne(i.random, 3, 5)
		// A concurrent fault may leave too few live nodes for a while.
		err := retryUntilSuccess(ctx, func() error {
			_, err := g.SetReplicaCount(ctx, replicaCount)
			return err
		})
		if err != nil {
			return fmt.Errorf("set the replica count of group %s to %d: %w", g.Name(), replicaCount, err)
		}
	}
	return nil
}

// chooseLinks returns the links from one side of a partition to the other: the
// target against all, a minority against the rest, or the target against some.
// Only the first kind leaves every group a majority for measuring the write gap.
func (i *faultInjection) chooseLinks() (links []faultnet.Link) {
	inside, outside := []*member{i.target}, i.others
	kind, split := i.random.IntN(3), (len(i.others)-1)/2
	if kind == 1 && len(i.ledGroups) == 0 {
		inside, outside = append(inside, i.others[:split]...), i.others[split:]
	} else if kind == 2 && len(i.ledGroups) == 0 {
		outside = i.others[:split+1]
	}
	for _, from := range inside {
		for _, to := range outside {
			links = append(links, faultnet.Link{From: from.Index, To: to.Index})
		}
	}
	return links
}

func reverseLinks(links []faultnet.Link) (reversed []faultnet.Link) {
	for _, l := range links {
		reversed = append(reversed, faultnet.Link{From: l.To, To: l.From})
	}
	return reversed
}

func (i *faultInjection) injectPartition(ctx context.Context) error {
	links := i.chooseLinks()
	defer i.network.BlockLinks(append(links, reverseLinks(links)...))()
	return i.holdFault(ctx, maxFaultDuration)
}

func (i *faultInjection) injectOneWayPartition(ctx context.Context) error {
	links := i.chooseLinks()
	defer i.network.BlockLinks(chooseOne(i.random, links, reverseLinks(links)))()
	return i.holdFault(ctx, maxFaultDuration)
}

// holdDiskFaults injects faults that the node must outlive.
func (i *faultInjection) holdDiskFaults(ctx context.Context, faults faultfs.Faults) error {
	return runSteps(
		func() error { return i.target.SetDiskFaults(ctx, faults) },
		func() error { return i.holdFault(ctx, maxFaultDuration) },
		func() error { return i.target.SetDiskFaults(ctx, faultfs.Faults{}) },
	)
}

func (i *faultInjection) injectFullDisk(ctx context.Context) error {
	return i.holdDiskFaults(ctx, faultfs.Faults{FreeBytes: new(chooseOne[int64](i.random, 0, 64<<10, 4<<20, 64<<20))})
}

func (i *faultInjection) injectAllFullDisks(ctx context.Context) error {
	return i.runOnEach(i.members, func(own *faultInjection) error { return own.injectFullDisk(ctx) })
}

func (i *faultInjection) injectSlowDisk(ctx context.Context) error {
	return i.holdDiskFaults(ctx, faultfs.Faults{Rules: []faultfs.Rule{
		{Operations: devcluster.SyncOperations, Delay: chooseDuration(i.random, 10*time.Millisecond, 300*time.Millisecond)},
		{Operations: []faultfs.Operation{faultfs.OperationWrite, faultfs.OperationRead}, Delay: 5 * time.Millisecond},
	}})
}

func (i *faultInjection) injectStalledDisk(ctx context.Context) error {
	rule := faultfs.Rule{Operations: devcluster.SyncOperations, PathPattern: chooseOne(i.random, "", "*.log", "*.staged", "side"), Stall: true}
	return i.holdDiskFaults(ctx, faultfs.Faults{Rules: []faultfs.Rule{rule}})
}

// injectSyncError lets the node exit, as it must after a failed sync of the WAL
// or a directory. If it continues, a power loss drops the bytes that failed.
func (i *faultInjection) injectSyncError(ctx context.Context) error {
	rule := faultfs.Rule{Operations: devcluster.SyncOperations, PathPattern: chooseOne(i.random, "*.log", "*.sst", "MANIFEST-*", "*.staged", "side"), Error: faultfs.EIO, Count: 1 + i.random.IntN(3)}
	i.ledGroups = nil // The moment of the failure is unknown.
	if err := i.target.SetDiskFaults(ctx, faultfs.Faults{Rules: []faultfs.Rule{rule}}); err != nil {
		return err
	}
	wakeup.Sleep(ctx, time.Second)
	if err := i.target.cutPower(ctx); err != nil {
		if i.target.WaitForExit(ctx, livenessTimeout) != nil {
			return err
		}
		if rule.PathPattern == "*.staged" { // Costs only that upload.
			return i.target.CheckRunning()
		}
	}
	return i.holdAndRestart(ctx)
}

const (
	day = 24 * time.Hour
	// maxRecordAge is the groups' max_age. No run reaches it, so any expiry is a violation.
	maxRecordAge = 7 * day
)

// injectClockJump makes the target's clock the only wrong one (I9). It stays wrong
// during the following injections, until the next jump or the target's restart.
func (i *faultInjection) injectClockJump(ctx context.Context) error {
	offset := chooseOne(i.random, maxRecordAge+day, 100*365*day, -maxRecordAge-day, -40*365*day)
	i.logEvent("  the clock is off by %v", offset)
	for _, m := range i.others {
		if err := m.setClockOffset(ctx, 0); err != nil {
			return err
		}
	}
	if err := i.target.setClockOffset(ctx, offset); err != nil {
		return err
	}
	return i.holdFault(ctx, maxFaultDuration)
}

func (m *member) setClockOffset(ctx context.Context, offset time.Duration) error {
	if err := m.GetFaultControl().SetClockOffset(ctx, offset); err != nil {
		return fmt.Errorf("set the clock offset of node %d to %v: %w", m.Index, offset, err)
	}
	return nil
}

// The following faults leave the target alive but degraded.

// holdRunningFault runs inject, which keeps a fault until its context ends, for as long as holdFault.
func (i *faultInjection) holdRunningFault(ctx context.Context, inject func(context.Context) error) error {
	hold, cancel := context.WithCancel(ctx)
	result := make(chan error)
	go func() { result <- inject(hold) }()
	err := i.holdFault(ctx, maxDegradedDuration)
	cancel()
	return errors.Join(err, <-result)
}

// maxDegradedDuration outlasts the detection of a degraded node and the transfer of its leaderships.
const maxDegradedDuration = 2 * maxFaultDuration

func (i *faultInjection) injectStalls(ctx context.Context) error {
	return i.holdRunningFault(ctx, i.target.StallRepeatedly)
}

func (i *faultInjection) injectFlappingLinks(ctx context.Context) error {
	links := i.chooseLinks()
	links = append(links, reverseLinks(links)...)
	interval := chooseDuration(i.random, 100*time.Millisecond, maxFaultDuration/2)
	return i.holdRunningFault(ctx, func(hold context.Context) error {
		var unblock func()
		return devcluster.RepeatFault(hold, interval, interval,
			func() error { unblock = i.network.BlockLinks(links); return nil },
			func() error { unblock(); return nil })
	})
}

func (i *faultInjection) injectDelay(ctx context.Context) error {
	return i.holdSlowLink(ctx, &faultnet.SlowLink{Delay: chooseDuration(i.random, 20*time.Millisecond, 200*time.Millisecond), LossPeriod: 50})
}

func (i *faultInjection) injectSlowLink(ctx context.Context) error {
	return i.holdSlowLink(ctx, &faultnet.SlowLink{TimePerByte: time.Second / chooseOne[time.Duration](i.random, 1<<20, 12<<20)})
}

func (i *faultInjection) holdSlowLink(ctx context.Context, slow *faultnet.SlowLink) error {
	defer i.network.SetSlowLink(i.target.Index, slow)()
	return i.holdFault(ctx, maxDegradedDuration)
}

func (i *faultInjection) injectUnwritableSide(ctx context.Context) error {
	return i.holdDiskFaults(ctx, devcluster.NewUnwritableSideFaults())
}

func (i *faultInjection) injectTricklingUploads(ctx context.Context) error {
	groups := i.workload.getHotGroups()
	return i.holdRunningFault(ctx, func(hold context.Context) error {
		_, err := i.target.TrickleUploads(hold, func(index int) *api.Route { return groups[index%len(groups)].GetRoute() })
		return err
	})
}

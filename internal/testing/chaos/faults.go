package chaos

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/faultfs"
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

func (e *episode) holdAndRestart(ctx context.Context) error {
	if err := e.holdFault(ctx, maxDowntime); err != nil {
		return err
	}
	if e.random.IntN(4) == 0 {
		if err := e.interruptRecovery(ctx); err != nil {
			return err
		}
	}
	return e.target.restart(ctx)
}

// interruptRecovery starts the target, and cuts its power soon after it begins to listen.
func (e *episode) interruptRecovery(ctx context.Context) error {
	delay := chooseDuration(e.random, 0, 30*time.Millisecond)
	if err := runSteps(e.target.checkCrashImage, e.target.StartProcess); err != nil {
		return err
	}
	for e.target.IsRunning() && wakeup.Sleep(ctx, time.Millisecond) {
		if conn, err := net.Dial("tcp", e.target.Address); err == nil {
			_ = conn.Close()
			break
		}
	}
	wakeup.Sleep(ctx, delay)
	return e.target.cutPower(ctx)
}

func (e *episode) injectKill(ctx context.Context) error {
	return runSteps(e.target.kill, func() error { return e.holdAndRestart(ctx) })
}

func (e *episode) injectStop(ctx context.Context) error {
	return runSteps(e.target.CheckRunning, e.target.Stop, func() error { return e.holdAndRestart(ctx) })
}

func (e *episode) injectPause(ctx context.Context) error {
	if err := e.target.Pause(); err != nil {
		return err
	}
	return errors.Join(e.holdFault(ctx, maxFaultDuration), e.target.Resume())
}

func (e *episode) injectPowerLoss(ctx context.Context) error { return e.cutPowerOf(ctx, 0) }

func (e *episode) injectMajorityPowerLoss(ctx context.Context) error {
	return e.cutPowerOf(ctx, len(e.members)/2)
}

func (e *episode) injectTotalPowerLoss(ctx context.Context) error {
	return e.cutPowerOf(ctx, len(e.others))
}

// cutPowerOf cuts the power of the target and otherCount more nodes at once. Slow
// syncs come first: on a fast disk, hardly anything is unsynced at a random moment.
func (e *episode) cutPowerOf(ctx context.Context, otherCount int) error {
	members := append([]*member{e.target}, e.others[:otherCount]...)
	for _, m := range members {
		var rules []faultfs.Rule
		for _, operation := range append([]faultfs.Operation{faultfs.OperationRemove}, devcluster.SyncOperations...) {
			delay := chooseDuration(e.random, time.Microsecond, chooseOne(e.random, time.Millisecond, 60*time.Millisecond))
			rules = append(rules, faultfs.Rule{Operations: []faultfs.Operation{operation}, Delay: delay})
		}
		if err := m.SetDiskFaults(ctx, faultfs.Faults{Rules: rules}); err != nil {
			return err
		}
	}
	wakeup.Sleep(ctx, chooseDuration(e.random, 100*time.Millisecond, 400*time.Millisecond))
	if err := e.runOnEach(members, func(own *episode) error { return own.target.cutPower(ctx) }); err != nil {
		return err
	}
	return e.runOnEach(members, func(own *episode) error { return own.holdAndRestart(ctx) })
}

// runOnEach runs step concurrently, with a copy of the episode that targets each of members.
func (e *episode) runOnEach(members []*member, step func(*episode) error) error {
	var steps errgroup.Group
	for _, m := range members {
		own := *e
		own.target, own.random = m, forkRandom(e.random)
		steps.Go(func() error { return step(&own) })
	}
	return steps.Wait()
}

// injectResize starts membership changes, which the following faults interrupt.
func (e *episode) injectResize(ctx context.Context) error {
	if len(e.members) < 5 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	for _, g := range e.workload.getHotGroups() {
		replicaCount := chooseOne(e.random, 3, 5)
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
func (e *episode) chooseLinks() (links []link) {
	inside, outside := []*member{e.target}, e.others
	kind, split := e.random.IntN(3), (len(e.others)-1)/2
	if kind == 1 && len(e.ledGroups) == 0 {
		inside, outside = append(inside, e.others[:split]...), e.others[split:]
	} else if kind == 2 && len(e.ledGroups) == 0 {
		outside = e.others[:split+1]
	}
	for _, from := range inside {
		for _, to := range outside {
			links = append(links, link{from.Index, to.Index})
		}
	}
	return links
}

func reverseLinks(links []link) (reversed []link) {
	for _, l := range links {
		reversed = append(reversed, link{l.to, l.from})
	}
	return reversed
}

func (e *episode) injectPartition(ctx context.Context) error {
	links := e.chooseLinks()
	defer e.network.blockLinks(append(links, reverseLinks(links)...))()
	return e.holdFault(ctx, maxFaultDuration)
}

func (e *episode) injectOneWayPartition(ctx context.Context) error {
	links := e.chooseLinks()
	defer e.network.blockLinks(chooseOne(e.random, links, reverseLinks(links)))()
	return e.holdFault(ctx, maxFaultDuration)
}

// holdDiskFaults injects faults that the node must outlive.
func (e *episode) holdDiskFaults(ctx context.Context, faults faultfs.Faults) error {
	return runSteps(
		func() error { return e.target.SetDiskFaults(ctx, faults) },
		func() error { return e.holdFault(ctx, maxFaultDuration) },
		func() error { return e.target.SetDiskFaults(ctx, faultfs.Faults{}) },
	)
}

func (e *episode) injectFullDisk(ctx context.Context) error {
	return e.holdDiskFaults(ctx, faultfs.Faults{FreeBytes: new(chooseOne[int64](e.random, 0, 64<<10, 4<<20, 64<<20))})
}

func (e *episode) injectAllFullDisks(ctx context.Context) error {
	return e.runOnEach(e.members, func(own *episode) error { return own.injectFullDisk(ctx) })
}

func (e *episode) injectSlowDisk(ctx context.Context) error {
	return e.holdDiskFaults(ctx, faultfs.Faults{Rules: []faultfs.Rule{
		{Operations: devcluster.SyncOperations, Delay: chooseDuration(e.random, 10*time.Millisecond, 300*time.Millisecond)},
		{Operations: []faultfs.Operation{faultfs.OperationWrite, faultfs.OperationRead}, Delay: 5 * time.Millisecond},
	}})
}

func (e *episode) injectStalledDisk(ctx context.Context) error {
	rule := faultfs.Rule{Operations: devcluster.SyncOperations, PathPattern: chooseOne(e.random, "", "*.log", "*.staged", "side"), Stall: true}
	return e.holdDiskFaults(ctx, faultfs.Faults{Rules: []faultfs.Rule{rule}})
}

// injectSyncError lets the node exit, as it must after a failed sync of the WAL
// or a directory. If it continues, a power loss drops the bytes that failed.
func (e *episode) injectSyncError(ctx context.Context) error {
	rule := faultfs.Rule{Operations: devcluster.SyncOperations, PathPattern: chooseOne(e.random, "*.log", "*.sst", "MANIFEST-*", "*.staged", "side"), Error: faultfs.EIO, Count: 1 + e.random.IntN(3)}
	e.ledGroups = nil // The moment of the failure is unknown.
	if err := e.target.SetDiskFaults(ctx, faultfs.Faults{Rules: []faultfs.Rule{rule}}); err != nil {
		return err
	}
	wakeup.Sleep(ctx, time.Second)
	if err := e.target.cutPower(ctx); err != nil {
		if e.target.WaitForExit(ctx, livenessTimeout) != nil {
			return err
		}
		if rule.PathPattern == "*.staged" { // Costs only that upload.
			return e.target.CheckRunning()
		}
	}
	return e.holdAndRestart(ctx)
}

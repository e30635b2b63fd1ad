package chaos

// Faults that leave the target alive but degraded. faults.go has its slow and full disks.

import (
	"context"
	"errors"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/faultnet"
)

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

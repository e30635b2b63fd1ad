package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// Values of FaultConfig.Kind. ListFaults has all of them.
const (
	FaultKill        = "kill"
	FaultPowerLoss   = "power-loss"
	FaultDestroy     = "destroy"
	FaultLeaderKills = "leader-kills"
	FaultZoneKill    = "zone-kill"
)

const (
	leaderKillPeriod   = 10 * time.Second
	leaderKillDowntime = 3 * time.Second
	flapPeriod         = 8 * time.Second
)

// FaultTraits says what a kind of fault needs and does.
type FaultTraits struct {
	// IsOngoing marks a fault that is measured while it lasts, so it may last until the window ends.
	IsOngoing bool
	// NeedsLinks marks a fault that needs Config.Link.
	NeedsLinks bool
	// NeedsFaultLayer marks a fault for which all nodes run on the slower fault layer.
	NeedsFaultLayer bool
	// NeedsZones marks a fault for which the nodes have the zones of devcluster.GetZone.
	NeedsZones bool
	// ChoosesNodes marks an ongoing fault that begins at one node, and stops and starts nodes by itself.
	ChoosesNodes bool
	// inject keeps the fault on one node until hold ends. The caller restarts the nodes that it leaves stopped.
	inject func(injection injection, hold context.Context) error
}

var faultKinds = map[string]FaultTraits{
	FaultKill:          {inject: injection.killNode},
	FaultPowerLoss:     {inject: injection.cutPower, NeedsFaultLayer: true},
	FaultDestroy:       {inject: injection.destroyNode},
	FaultLeaderKills:   {inject: injection.killLeaders, IsOngoing: true, ChoosesNodes: true},
	FaultZoneKill:      {inject: injection.killForReboot, NeedsZones: true},
	"zone-reboots":     {inject: injection.rebootZones, IsOngoing: true, NeedsZones: true, ChoosesNodes: true},
	"zone-reboot-kill": {inject: injection.killDuringReboot, IsOngoing: true, NeedsZones: true, ChoosesNodes: true},
	"delay":            {inject: injection.delayLink, IsOngoing: true, NeedsLinks: true},
	"slow-link":        {inject: injection.throttleLink, IsOngoing: true, NeedsLinks: true},
	"flap":             {inject: injection.flapLink, IsOngoing: true, NeedsLinks: true},
	"stall":            {inject: injection.stallNode, IsOngoing: true},
	"trickle":          {inject: injection.trickleUploads, IsOngoing: true},
	"slow-disk":        {inject: injection.slowDisk, IsOngoing: true, NeedsFaultLayer: true},
	"full-disk":        {inject: injection.fillDisk, IsOngoing: true, NeedsFaultLayer: true},
	"unwritable-side":  {inject: injection.failSideWrites, IsOngoing: true, NeedsFaultLayer: true},
}

// ListFaults returns the values of FaultConfig.Kind.
func ListFaults() []string { return slices.Sorted(maps.Keys(faultKinds)) }

// GetTraits returns the zero value for no fault or an unknown one.
func (f FaultConfig) GetTraits() FaultTraits { return faultKinds[f.Kind] }

// injection is one fault on one node.
type injection struct {
	*driver
	cluster *devcluster.Cluster
	node    *devcluster.Node
	report  *FaultReport
	// runContext ends only if the run is interrupted.
	runContext context.Context
}

func (i injection) killNode(context.Context) error { return i.node.Kill() }

func (i injection) cutPower(hold context.Context) error { return runDetached(hold, i.node.PowerLoss) }

func (i injection) destroyNode(context.Context) error { return i.node.Wipe() }

// killLeaders kills the node, and then the hottest group's current leader once per leaderKillPeriod.
func (i injection) killLeaders(hold context.Context) error {
	var victim *devcluster.Node
	return devcluster.RepeatFault(hold, leaderKillDowntime, leaderKillPeriod-leaderKillDowntime, func() error {
		if victim != nil {
			victim = i.cluster.FindNode(i.groups[0].GetRoute().GetLeader())
		}
		victim = cmp.Or(victim, i.node)
		return victim.Kill()
	}, func() error { return victim.StartProcess() })
}

func (i injection) stallNode(hold context.Context) error { return i.node.StallRepeatedly(hold) }

func (i injection) trickleUploads(hold context.Context) error {
	admittedCount, err := i.node.TrickleUploads(hold, func(uploadIndex int) *api.Route {
		groups := i.listLedGroups([]string{i.node.Advertise})
		if len(groups) == 0 {
			groups = i.groups
		}
		return groups[uploadIndex%len(groups)].GetRoute()
	})
	i.config.logProgress("node %s admitted %d trickling uploads", i.node.Advertise, admittedCount)
	return err
}

func (i injection) delayLink(hold context.Context) error {
	link := i.config.Link
	link.Delay, link.LossShare = link.Delay+50*time.Millisecond, 0.02
	return i.alternateLink(hold, link, i.config.Duration)
}

func (i injection) throttleLink(hold context.Context) error {
	link := i.config.Link
	link.RateMbit = min(100, link.RateMbit/10)
	return i.alternateLink(hold, link, i.config.Duration)
}

func (i injection) flapLink(hold context.Context) error {
	link := i.config.Link
	link.LossShare = 1
	return i.alternateLink(hold, link, flapPeriod/2)
}

// alternateLink switches between link and the configured one after every interval.
func (i injection) alternateLink(hold context.Context, link devcluster.Link, interval time.Duration) error {
	return devcluster.RepeatFault(hold, interval, interval,
		func() error { return i.node.SetLink(link) }, func() error { return i.node.SetLink(i.config.Link) })
}

func (i injection) slowDisk(hold context.Context) error {
	return i.holdDiskFaults(hold, faultfs.Faults{Rules: []faultfs.Rule{
		{Operations: devcluster.SyncOperations, Delay: 200 * time.Millisecond},
		{Operations: []faultfs.Operation{faultfs.OperationWrite}, Delay: 20 * time.Millisecond},
	}})
}

// fillDisk shrinks the disk until a tenth is free, at which the node refuses side files but not small writes.
func (i injection) fillDisk(hold context.Context) error {
	status, err := i.client.GetNodeStatus(hold, i.node.Advertise)
	if err != nil {
		return err
	}
	return i.holdDiskFaults(hold, faultfs.Faults{CapacityBytes: int64(status.DiskUsedBytes) * 10 / 9, CapacityDirectory: i.node.Directory})
}

func (i injection) failSideWrites(hold context.Context) error {
	return i.holdDiskFaults(hold, devcluster.NewUnwritableSideFaults())
}

func (i injection) holdDiskFaults(hold context.Context, faults faultfs.Faults) error {
	if err := runDetached(hold, func(ctx context.Context) error { return i.node.SetDiskFaults(ctx, faults) }); err != nil {
		return err
	}
	<-hold.Done()
	return runDetached(hold, func(ctx context.Context) error { return i.node.SetDiskFaults(ctx, faultfs.Faults{}) })
}

// runDetached gives request requestTimeout, whether or not ctx has ended.
func runDetached(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	return request(ctx)
}

// zoneDowntime is how long the nodes of a zone stay down in a reboot. It outlasts the failure detectors.
const zoneDowntime = 5 * time.Second

// ZoneReport describes the reboots of a zone fault.
type ZoneReport struct {
	// RebootSeconds has, for each reboot, the time from the first request for its reservation until that has ended.
	RebootSeconds []float64 `json:"reboot_s"`
	// ServingSeconds is the time from the start of the zone's processes, while a node is dead, until every group had answered a linearizable read.
	ServingSeconds float64 `json:"serving_s,omitempty"`
}

// killForReboot runs for each node of a zone.
func (i injection) killForReboot(context.Context) error {
	i.node.SimulateReboot()
	return i.node.Kill()
}

// rebootZones reboots the zones in turn, beginning with that of the node, until hold ends. It finishes a reboot that has begun.
func (i injection) rebootZones(hold context.Context) error {
	for index := i.node.Index; hold.Err() == nil; index++ {
		if err := i.rebootZone(index, func() error { time.Sleep(zoneDowntime); return nil }, nil); err != nil {
			return err
		}
	}
	return nil
}

// killDuringReboot kills the node while another zone is down for its reboot, and starts it again when hold ends.
func (i injection) killDuringReboot(hold context.Context) error {
	err := i.rebootZone(i.node.Index+1, func() error {
		time.Sleep(zoneDowntime - time.Second)
		defer time.Sleep(time.Second)
		return i.node.Kill()
	}, func() error {
		startTime := time.Now()
		defer func() { i.report.Zone.ServingSeconds = time.Since(startTime).Seconds() }()
		return visitAll(i.runContext, i.groups, func(ctx context.Context, g *group) error {
			if _, err := g.GetStatus(ctx, client.ReadOptions{}); err != nil {
				return fmt.Errorf("group %s does not serve without node %s: %w", g.Name(), i.node.Advertise, err)
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	<-hold.Done()
	return i.node.StartProcess()
}

func (i injection) rebootZone(nodeIndex int, whileDown, whileStarting func() error) error {
	if i.report.Zone == nil {
		i.report.Zone = &ZoneReport{}
	}
	i.config.logProgress("rebooting %s", devcluster.GetZone(nodeIndex))
	startTime := time.Now()
	err := devcluster.RebootNodes(i.runContext, i.client, i.cluster.ListZone(nodeIndex), whileDown, whileStarting)
	i.report.Zone.RebootSeconds = append(i.report.Zone.RebootSeconds, time.Since(startTime).Seconds())
	return err
}

package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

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

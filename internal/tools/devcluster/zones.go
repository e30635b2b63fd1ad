package devcluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/wakeup"
)

// ZoneCount is the number of zones that GetZone assigns in turn.
const ZoneCount = 3

// GetZone returns the --zone for a node of a cluster with zones.
func GetZone(nodeIndex int) string { return fmt.Sprint("zone", nodeIndex%ZoneCount) }

// ListZone returns the nodes that GetZone puts into the zone of nodeIndex.
func (c *Cluster) ListZone(nodeIndex int) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Index%ZoneCount != nodeIndex%ZoneCount })
}

// SimulateReboot gives the node's next start another mount ID, as a reboot of its machine does.
func (n *Node) SimulateReboot() {
	n.Command = append(n.Command, fmt.Sprint("--fault-mount-id=", len(n.Command)))
}

// RebootNodes reserves nodes once that is safe, stops them together, runs whileDown, and starts them as after
// a reboot. It then runs whileStarting, and ends the reservation once they have caught up. whileStarting may be nil.
func RebootNodes(ctx context.Context, c *client.Client, nodes []*Node, whileDown, whileStarting func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var set client.NodeSet
	for _, node := range nodes {
		set.Addresses = append(set.Addresses, node.Advertise)
	}
	reserved, err := c.BeginMaintenance(ctx, set, startTimeout)
	for api.GetCode(err) == api.Code_CODE_CONFLICT && wakeup.Sleep(ctx, pollInterval) {
		reserved, err = c.BeginMaintenance(ctx, set, startTimeout)
	}
	if err == nil {
		_, err = c.WaitForHandover(ctx, reserved)
	}
	if err != nil {
		return fmt.Errorf("reserve nodes %v: %w", set.Addresses, err)
	}
	onEach := func(step func(*Node) error) func() error {
		return func() error { return parallel.ForEach(nodes, parallel.NoLimit, step) }
	}
	for _, step := range []func() error{
		onEach((*Node).CheckRunning), onEach((*Node).Stop), whileDown,
		onEach(func(node *Node) error { node.SimulateReboot(); return node.StartProcess() }), whileStarting,
		onEach(func(node *Node) error { return node.WaitUntilCaughtUp(ctx) }),
		func() error { _, err := c.EndMaintenance(ctx, set); return err },
	} {
		if step == nil {
			continue
		}
		if err := step(); err != nil {
			return fmt.Errorf("reboot nodes %v: %w", set.Addresses, err)
		}
	}
	return nil
}

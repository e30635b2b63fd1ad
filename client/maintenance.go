package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/wakeup"
)

// NodeSet names nodes either by Addresses, or by Zone, Host or both.
type NodeSet struct {
	Addresses  []string
	Zone, Host string
}

// BeginMaintenance reserves nodes for a stop until ttl has passed, or extends their reservation. Meanwhile they lead no group, and their
// replicas are not rebuilt elsewhere. It fails with CODE_CONFLICT unless every group keeps a healthy majority without all reserved nodes.
// The leaderships move within about a second after it returns; WaitForHandover waits for that.
func (c *Client) BeginMaintenance(ctx context.Context, nodes NodeSet, ttl time.Duration) ([]*api.NodeStatus, error) {
	if ttl < time.Second {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the TTL is %v, expected at least 1s", ttl)
	}
	return c.setMaintenance(ctx, nodes, ttl)
}

// EndMaintenance ends the reservation of nodes, if they have one.
func (c *Client) EndMaintenance(ctx context.Context, nodes NodeSet) ([]*api.NodeStatus, error) {
	return c.setMaintenance(ctx, nodes, 0)
}

func (c *Client) setMaintenance(ctx context.Context, nodes NodeSet, ttl time.Duration) ([]*api.NodeStatus, error) {
	request := &api.SetMaintenanceRequest{Addresses: nodes.Addresses, Zone: nodes.Zone, Host: nodes.Host, TtlMs: uint64(ttl.Milliseconds())}
	if err := request.Validate(); err != nil {
		return nil, err
	}
	response, err := changeCatalog(ctx, c, api.ClusterClient.SetMaintenance, request)
	return response.GetNodes(), err
}

// WaitForHandover takes the result of BeginMaintenance, and returns the nodes' status once each is down or leads no group.
// It fails with CODE_CONFLICT if a reservation ends first.
func (c *Client) WaitForHandover(ctx context.Context, reserved []*api.NodeStatus) ([]*api.NodeStatus, error) {
	const pollInterval = 100 * time.Millisecond
	for {
		status, err := c.GetClusterStatus(ctx)
		if err != nil {
			return nil, err
		}
		var nodes []*api.NodeStatus
		for _, former := range reserved {
			// A refused copy of the store may follow the first match.
			index := slices.IndexFunc(status.Nodes, func(node *api.NodeStatus) bool { return node.StoreId == former.StoreId })
			if index < 0 || !status.Nodes[index].IsUnderMaintenance() {
				return nil, api.Refusedf(api.Code_CODE_CONFLICT, "the maintenance of node %s has ended before it had handed over its leaderships", former.Address)
			}
			nodes = append(nodes, status.Nodes[index])
		}
		index := slices.IndexFunc(nodes, func(node *api.NodeStatus) bool {
			return node.LivenessUnknown || (node.Live && (node.DrainPending || node.LeaderCount > 0))
		})
		if index < 0 {
			return nodes, nil
		}
		if !wakeup.Sleep(ctx, pollInterval) {
			return nil, fmt.Errorf("node %s is reserved, but may still lead %d groups: %w", nodes[index].Address, nodes[index].LeaderCount, context.Cause(ctx))
		}
	}
}

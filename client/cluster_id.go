package client

// A client talks to one cluster for its whole life (I11). Every call names that
// cluster, and a node of another one, which may have taken over an address, is
// treated as unreachable.

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
)

// After its first answer, discovery waits for a silent node that might name
// another cluster: briefly if most nodes have answered, and otherwise longer.
const (
	majorityDiscoveryDelay = 100 * time.Millisecond
	minorityDiscoveryDelay = time.Second
)

// clusterlessMethods are also meant for a node without a cluster, so they do not wait for discovery.
var clusterlessMethods = map[string]bool{
	api.Cluster_Init_FullMethodName:            true,
	api.Cluster_GetNodeStatus_FullMethodName:   true,
	grpc_health_v1.Health_Check_FullMethodName: true,
}

// ClusterID returns the ID of the client's cluster: Config.ClusterID, or the one
// that the configured nodes named at first contact. It is 0 until then, and never
// changes afterwards. It is nonzero once the client has returned a Group.
func (c *Client) ClusterID() uint64 { return c.clusterID.Load() }

// GetClusterID is ClusterID that makes the first contact if necessary.
func (c *Client) GetClusterID(ctx context.Context) (uint64, error) {
	if c.ClusterID() != 0 {
		return c.ClusterID(), nil
	}
	err := c.retry(ctx, c.newAnyNodeRouter(), func(ctx context.Context, _ *node) error { return c.waitForDiscovery(ctx) })
	return c.ClusterID(), err
}

// waitForDiscovery returns nil only if the cluster's ID is known. Concurrent callers share one attempt.
func (c *Client) waitForDiscovery(ctx context.Context) error {
	if c.ClusterID() != 0 {
		return nil
	}
	select {
	case result := <-c.discovery.DoChan("", func() (any, error) { return nil, c.discoverCluster() }):
		return result.Err
	case <-ctx.Done():
		return api.Refusedf(api.Code_CODE_TIMEOUT, "no configured node has named its cluster: %v", ctx.Err())
	}
}

// discoveryAnswer is a configured node's cluster, or the reason why it named none.
type discoveryAnswer struct {
	address   string
	clusterID uint64
	err       error
	// isReachable is also true for a node that has no cluster or refuses the caller.
	isReachable bool
}

// discoverCluster asks every configured node for its cluster, and adopts the one that they agree on.
func (c *Client) discoverCluster() error {
	ctx, cancel := context.WithTimeout(c.lifetime, lookupTimeout)
	defer cancel()
	answers := make(chan discoveryAnswer, len(c.seeds))
	for _, seed := range c.seeds {
		go func() { answers <- seed.queryClusterID(ctx) }()
	}
	var best discoveryAnswer
	for answerCount := 1; answerCount <= len(c.seeds); answerCount++ {
		answer := <-answers
		if answer.clusterID != 0 && best.clusterID != 0 && answer.clusterID != best.clusterID {
			return api.Refusedf(api.Code_CODE_WRONG_CLUSTER,
				"the configured addresses belong to different clusters: %s to %016x, %s to %016x; correct them, or give the cluster ID (--cluster-id)",
				best.address, best.clusterID, answer.address, answer.clusterID)
		}
		if answerCount == 1 || answer.clusterID != 0 || (answer.isReachable && !best.isReachable) {
			best = answer
		}
		if best.clusterID != 0 && 2*answerCount > len(c.seeds) {
			defer time.AfterFunc(majorityDiscoveryDelay, cancel).Stop()
		} else if best.isReachable {
			defer time.AfterFunc(minorityDiscoveryDelay, cancel).Stop()
		}
	}
	c.clusterID.CompareAndSwap(0, best.clusterID)
	return best.err
}

func (n *node) queryClusterID(ctx context.Context) discoveryAnswer {
	status, err := invoke(ctx, n, controlConnection, api.NewClusterClient, api.ClusterClient.GetNodeStatus, &api.GetNodeStatusRequest{})
	answer := discoveryAnswer{address: n.address, clusterID: status.GetClusterId(), isReachable: !isTransient(api.GetCode(err))}
	switch {
	case api.GetCode(err) == api.Code_CODE_TIMEOUT:
		// The calls that follow should not wait for this node again.
		n.failedPingCount.Add(1)
		answer.err = withOutcome(newNoAnswerError(n), false)
	case err != nil:
		answer.err = withOutcome(err, false)
	case answer.clusterID == 0:
		answer.err = api.NewNotJoinedError(n.address)
	}
	return answer
}

// nameCluster returns the context of a call to method, which also asks for leader hints instead of forwarding.
func (c *Client) nameCluster(ctx context.Context, method string) (context.Context, error) {
	if !clusterlessMethods[method] {
		if err := c.waitForDiscovery(ctx); err != nil {
			return nil, err
		}
	}
	return metadata.AppendToOutgoingContext(api.WithClusterID(ctx, c.ClusterID()), api.RoutingKey, api.RoutingDirect), nil
}

// interceptCall is a grpc.UnaryClientInterceptor.
func (n *node) interceptCall(ctx context.Context, method string, request, response any,
	connection *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	ctx, err := n.client.nameCluster(ctx, method)
	if err != nil {
		return err
	}
	return n.checkCluster(call(ctx, method, request, response, connection, options...))
}

// interceptStream is the innermost grpc.StreamClientInterceptor.
func (n *node) interceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
	method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	ctx, err := n.client.nameCluster(ctx, method)
	if err != nil {
		return nil, err
	}
	stream, err := n.openStream(ctx, method, func(ctx context.Context) (grpc.ClientStream, error) {
		return open(ctx, description, connection, method, options...)
	})
	if err != nil {
		return nil, err
	}
	return clusterStream{stream, n}, nil
}

// clusterStream applies checkCluster to the error that ends a stream.
type clusterStream struct {
	grpc.ClientStream
	node *node
}

func (s clusterStream) RecvMsg(message any) error {
	return s.node.checkCluster(s.ClientStream.RecvMsg(message))
}

// foreignNodeError is the refusal of a node of another cluster, which has read none of the call's messages.
type foreignNodeError struct{ refusal *api.Error }

func (e foreignNodeError) Error() string { return e.refusal.Message }
func (e foreignNodeError) Unwrap() error { return e.refusal }

func isFromForeignNode(err error) bool {
	_, isForeign := errors.AsType[foreignNodeError](err)
	return isForeign
}

// checkCluster makes the refusal of a foreign node a reason to try another
// node, unless every node that the client knows is foreign.
func (n *node) checkCluster(err error) error {
	if err == nil || api.GetCode(err) != api.Code_CODE_WRONG_CLUSTER {
		return err
	}
	refusal := api.AsError(err)
	n.foreignRefusal.Store(refusal)
	n.failedPingCount.Add(1)
	n.recheckConnections()
	if slices.ContainsFunc(n.client.listNodes(), func(other *node) bool { return !other.isForeign() }) {
		refusal = api.Refusedf(api.Code_CODE_UNAVAILABLE, "%s", refusal.Message)
	}
	return foreignNodeError{refusal}
}

// findForeignRefusal returns the refusal of any node that is foreign at present, or nil.
func (c *Client) findForeignRefusal() *api.Error {
	for _, n := range c.listNodes() {
		if refusal := n.foreignRefusal.Load(); refusal != nil {
			return refusal
		}
	}
	return nil
}

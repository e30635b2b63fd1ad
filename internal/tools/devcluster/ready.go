package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	pollInterval   = 50 * time.Millisecond
	attemptTimeout = 10 * time.Second
)

// WaitUntilReady waits until the node takes requests. Its replicas may still lag, so that a test's next fault can meet them.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	return n.waitForPath(ctx, "/readyz?serving")
}

// WaitUntilCaughtUp waits until the node's /readyz says that another node may stop.
func (n *Node) WaitUntilCaughtUp(ctx context.Context) error { return n.waitForPath(ctx, "/readyz") }

func (n *Node) waitForPath(ctx context.Context, path string) error {
	return waitUntil(ctx, []*Node{n}, fmt.Sprintf("wait for %s of node %d", path, n.Index), func(ctx context.Context) error { return n.checkPath(ctx, path) })
}

func (n *Node) checkPath(ctx context.Context, path string) error {
	scheme := "http"
	if n.config.TLS != nil {
		scheme = "https"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+n.Address+path, nil)
	if err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: n.config.TLS, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s returned %s", request.URL, response.Status)
	}
	return nil
}

func (n *Node) openConnection() (*grpc.ClientConn, error) {
	transportCredentials := insecure.NewCredentials()
	if n.config.TLS != nil {
		transportCredentials = credentials.NewTLS(n.config.TLS)
	}
	return grpc.NewClient("passthrough:///"+n.Address, grpc.WithTransportCredentials(transportCredentials), grpc.WithNoProxy())
}

// callCluster runs call on a new connection, which has no reconnect backoff.
func (n *Node) callCluster(call func(api.ClusterClient) error) error {
	connection, err := n.openConnection()
	if err != nil {
		return err
	}
	defer connection.Close()
	return call(api.NewClusterClient(connection))
}

// initCluster calls Init, which changes nothing in an existing cluster.
func initCluster(ctx context.Context, nodes []*Node) error {
	return waitUntil(ctx, nodes, "initialize the cluster", func(ctx context.Context) error {
		return nodes[0].callCluster(func(cluster api.ClusterClient) error {
			_, err := cluster.Init(ctx, &api.InitRequest{})
			return err
		})
	})
}

// waitUntilRegistered waits until nodes are ready and the meta group's leader
// sees them as live, so that it places new groups on them.
func waitUntilRegistered(ctx context.Context, nodes []*Node) error {
	for _, node := range nodes {
		if err := node.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return waitUntil(ctx, nodes, "wait for the nodes to register", func(ctx context.Context) error {
		return nodes[0].callCluster(func(cluster api.ClusterClient) error {
			status, err := cluster.GetClusterStatus(ctx, &api.GetClusterStatusRequest{})
			if err != nil {
				return err
			}
			return checkRegistered(status, nodes)
		})
	})
}

func checkRegistered(status *api.ClusterStatus, nodes []*Node) error {
	if status.GetMetaLeader() == "" {
		return errors.New("the meta group has no leader")
	}
	for _, node := range nodes {
		isRegistered := slices.ContainsFunc(status.GetNodes(), func(member *api.NodeStatus) bool {
			return member.GetAddress() == node.Advertise &&
				(member.GetLive() || member.GetState() == api.NodeState_NODE_STATE_DECOMMISSIONED)
		})
		if !isRegistered {
			return fmt.Errorf("node %d (%s) is not a live member", node.Index, node.Advertise)
		}
	}
	return nil
}

// waitUntil repeats attempt until it succeeds, one of nodes exits, ctx ends or
// startTimeout passes.
func waitUntil(ctx context.Context, nodes []*Node, step string, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		attemptContext, cancelAttempt := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptContext)
		cancelAttempt()
		for _, node := range nodes {
			if !node.IsRunning() {
				return fmt.Errorf("%s: %w", step, node.describeExit())
			}
		}
		if err == nil {
			return nil
		}
		if !wakeup.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%s: %w; last attempt: %w", step, ctx.Err(), err)
		}
	}
}

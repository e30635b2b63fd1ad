package fuzz

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/server"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const (
	nodeCount    = 3
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
	// callTimeout ends the generated calls that wait, such as a read beyond the log's end.
	callTimeout = 100 * time.Millisecond
	// callsPerInput keeps one input far below the fuzzing engine's limit of 10 s.
	callsPerInput = 24
	// inputsPerCluster bounds what one cluster accumulates.
	inputsPerCluster = 1000
)

// cluster outlives a testing.T, because a fuzz target shares it among its inputs.
type cluster struct {
	directory    string
	reservations []*devcluster.PortReservation
	addresses    []string
	conns        map[string]*grpc.ClientConn
	storeIDs     map[string]uint64
	id           uint64
	inputCount   int

	cancel  context.CancelFunc
	running sync.WaitGroup
}

func startCluster(t *testing.T) *cluster {
	directory, err := os.MkdirTemp("", "sidelog-fuzz-")
	require.NoError(t, err)
	c := &cluster{directory: directory, conns: map[string]*grpc.ClientConn{}, storeIDs: map[string]uint64{}}
	options := append(codec.DialOptions(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: pollInterval, MaxDelay: pollInterval}, MinConnectTimeout: waitTimeout}))
	for range nodeCount {
		reservation, err := devcluster.ReservePort(0)
		require.NoError(t, err)
		c.reservations, c.addresses = append(c.reservations, reservation), append(c.addresses, reservation.Address)
		c.conns[reservation.Address], err = grpc.NewClient(reservation.Address, options...)
		require.NoError(t, err)
	}
	c.startNodes()
	return c
}

func (c *cluster) startNodes() {
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	for index, address := range c.addresses {
		config := server.Config{Directory: filepath.Join(c.directory, fmt.Sprint(index)), Listen: address, Join: c.addresses, Logger: slog.New(slog.DiscardHandler)}
		c.running.Go(func() {
			if err := server.Run(ctx, config); err != nil {
				slog.Error("node stopped", "address", address, "error", err)
			}
		})
	}
}

func (c *cluster) stopNodes() {
	c.cancel()
	c.running.Wait()
}

func (c *cluster) close() {
	for _, conn := range c.conns {
		_ = conn.Close()
	}
	c.stopNodes()
	for _, reservation := range c.reservations {
		reservation.Release()
	}
	_ = os.RemoveAll(c.directory)
}

func (c *cluster) getClient() api.ClusterClient { return api.NewClusterClient(c.conns[c.addresses[0]]) }

func waitUntil(t *testing.T, condition func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, condition, waitTimeout, pollInterval)
}

func (c *cluster) initialize(t *testing.T) {
	waitUntil(t, func(check *assert.CollectT) {
		_, err := c.getClient().Init(t.Context(), &api.InitRequest{})
		require.NoError(check, err)
		status, err := c.getClient().GetClusterStatus(t.Context(), &api.GetClusterStatusRequest{})
		require.NoError(check, err)
		require.Len(check, status.Nodes, nodeCount)
		for _, node := range status.Nodes {
			require.True(check, node.Live)
			c.id, c.storeIDs[node.Address] = status.ClusterId, node.StoreId
		}
	})
}

// createGroup gives each input a group of its own, so that its result depends little on earlier inputs.
func (c *cluster) createGroup(ctx context.Context) (*api.Route, error) {
	c.inputCount++
	routes, err := c.getClient().CreateGroups(ctx, &api.CreateGroupsRequest{Groups: []string{fmt.Sprint("group-", c.inputCount)}})
	if err != nil {
		return nil, err
	}
	if failure := routes.Routes[0].Error; failure != nil {
		return nil, failure
	}
	return routes.Routes[0], nil
}

// prepareInput undoes the drains of earlier inputs, and requires that the meta group still commits.
func (c *cluster) prepareInput(t *testing.T, input []byte) *generator {
	g := &generator{cluster: c, input: input}
	waitUntil(t, func(check *assert.CollectT) {
		var err error
		for _, address := range c.addresses {
			_, err = c.getClient().SetNodeState(t.Context(), &api.SetNodeStateRequest{Address: address, State: api.NodeState_NODE_STATE_ACTIVE})
			require.NoError(check, err)
		}
		g.route, err = c.createGroup(t.Context())
		require.NoError(check, err)
	})
	return g
}

func (c *cluster) requireNoHaltedReplica(t *testing.T) {
	for address, conn := range c.conns {
		status, err := api.NewClusterClient(conn).GetNodeStatus(t.Context(), &api.GetNodeStatusRequest{})
		require.NoError(t, err)
		require.Zero(t, status.HaltedReplicaCount, "halted replicas on %s", address)
	}
}

// inputRunner sends the requests that input describes. It reports whether the cluster can take another input.
type inputRunner func(t *testing.T, c *cluster, input []byte) bool

func generateInput(seed byte) []byte {
	input := make([]byte, 1024)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(input)
	return input
}

func fuzzCluster(f *testing.F, seedCount byte, runInput inputRunner) {
	for seed := range seedCount {
		f.Add(generateInput(seed))
	}
	var current *cluster
	var closing sync.WaitGroup
	closeCurrent := func() {
		if current != nil {
			closing.Go(current.close)
			current = nil
		}
	}
	f.Cleanup(closing.Wait)
	f.Cleanup(closeCurrent)
	f.Fuzz(func(t *testing.T, input []byte) {
		if current == nil {
			current = startCluster(t)
			current.initialize(t)
		}
		if !runInput(t, current, input) || current.inputCount >= inputsPerCluster {
			closeCurrent()
		}
	})
}

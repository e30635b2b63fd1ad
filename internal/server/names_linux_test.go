package server

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/security"
)

// namedCluster runs three nodes that advertise names, on one port of different loopback addresses.
type namedCluster struct {
	testCluster
	port string
	// records maps each host name to its IP addresses.
	records sync.Map
}

func formatHost(index int) string       { return fmt.Sprintf("node%d.test", index) }
func formatLoopbackIP(index int) string { return fmt.Sprintf("127.0.0.%d", 11+index) }

func newNamedCluster(t *testing.T) *namedCluster {
	c := &namedCluster{testCluster: testCluster{testCaller: testCaller{t: t}}}
	_, c.port, _ = net.SplitHostPort(reserveAddress(t))
	for index := range 3 {
		c.addresses = append(c.addresses, net.JoinHostPort(formatHost(index), c.port))
		c.nodes = append(c.nodes, &testNode{config: Config{Directory: t.TempDir(), Advertise: c.addresses[index], Insecure: true, lookupHost: c.lookupHost}})
	}
	t.Cleanup(c.stopNodes)
	return c
}

func (c *namedCluster) lookupHost(_ context.Context, host string) ([]string, error) {
	if ips, ok := c.records.Load(host); ok {
		return ips.([]string), nil
	}
	return nil, &net.DNSError{Name: host, Err: "no such host", IsNotFound: true}
}

func (c *namedCluster) setRecord(host string, ipIndexes ...int) {
	var ips []string
	for _, index := range ipIndexes {
		ips = append(ips, formatLoopbackIP(index))
	}
	c.records.Store(host, ips)
}

// startNodes starts node i at IP address i+shift, modulo 3.
func (c *namedCluster) startNodes(shift int) {
	for index, node := range c.nodes {
		node.config.Listen, node.config.Join = net.JoinHostPort(formatLoopbackIP((index+shift)%3), c.port), c.addresses
		c.nodes[index] = startNode(c.t, node.config)
	}
	for _, node := range c.nodes {
		c.waitUntilReady(node.config.Listen)
	}
}

func (c *namedCluster) stopNodes() {
	var stops sync.WaitGroup
	for _, node := range c.nodes {
		stops.Go(func() { assert.NoError(c.t, node.stop()) })
	}
	stops.Wait()
}

// initCluster returns a client, and enough groups for every node to lead one.
func (c *namedCluster) initCluster() (context.Context, *client.Client, []*client.Group) {
	ctx, admin := newGoClient(c.t, client.Config{Addresses: c.addresses, LookupHost: c.lookupHost})
	_, err := admin.Init(ctx)
	require.NoError(c.t, err)
	waitUntilSafeToStop(ctx, c.t, admin, c.addresses)
	groups, err := admin.CreateGroups(ctx, []string{"a", "b", "c"}, 3)
	require.NoError(c.t, err)
	return ctx, admin, groups
}

// requireRoundTrips uses the connections of small appends, bulk appends and reads.
func requireRoundTrips(ctx context.Context, t *testing.T, groups []*client.Group) {
	for _, group := range groups {
		for _, data := range [][]byte{[]byte("small"), generateBytes(1, 64<<10)} {
			result, err := group.Append(ctx, data)
			require.NoError(t, err)
			page, err := group.Read(ctx, result.Offset, client.ReadOptions{})
			require.NoError(t, err)
			require.Equal(t, data, page.Records[0].Data)
		}
	}
}

func TestNamesFollowNodesThatExchangeTheirIPAddresses(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t)
	setRecords := func(shift int) {
		for index := range c.nodes {
			c.setRecord(formatHost(index), (index+shift)%3)
		}
	}
	setRecords(0)
	c.startNodes(0)
	ctx, admin, groups := c.initCluster()
	requireRoundTrips(ctx, t, groups)

	c.stopNodes()
	c.startNodes(1)
	// The client and the nodes connect to the wrong nodes until the names follow.
	defer time.AfterFunc(2*time.Second, func() { setRecords(1) }).Stop()
	requireRoundTrips(ctx, t, groups)
	waitUntilSafeToStop(ctx, t, admin, c.addresses)
}

func TestNamesAlsoResolveToDeadAndWrongNodes(t *testing.T) {
	t.Parallel()
	c := newNamedCluster(t)
	const deadIndex, foreignIndex = 3, 4
	for index := range c.nodes {
		c.setRecord(formatHost(index), deadIndex, (index+1)%3, (index+2)%3, index)
	}
	c.startNodes(0)
	ctx, admin, groups := c.initCluster()
	requireRoundTrips(ctx, t, groups)

	unjoined := startNode(t, Config{Directory: t.TempDir(), Listen: net.JoinHostPort(formatLoopbackIP(foreignIndex), c.port)})
	defer func() { assert.NoError(t, unjoined.stop()) }()
	c.waitUntilReady(unjoined.config.Listen)
	c.setRecord("cluster.test", foreignIndex, deadIndex, 0)
	_, seeded := newGoClient(t, client.Config{Addresses: []string{net.JoinHostPort("cluster.test", c.port)}, LookupHost: c.lookupHost})
	clusterID, err := seeded.GetClusterID(ctx)
	require.NoError(t, err)
	require.Equal(t, admin.ClusterID(), clusterID)
}

func TestRoutingProbeLeavesTheWrongNode(t *testing.T) {
	t.Parallel()
	c := &namedCluster{}
	_, c.port, _ = net.SplitHostPort(reserveAddress(t))
	for index := range 2 {
		listener, err := net.Listen("tcp", net.JoinHostPort(formatLoopbackIP(index), c.port))
		require.NoError(t, err)
		mock := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ctx := context.WithValue(r.Context(), sessionKey{}, &session{identity: security.NewUnrestrictedIdentity()})
			(&server{config: Config{Advertise: net.JoinHostPort(formatHost(index), c.port)}}).handleLiveness(w, r.WithContext(ctx))
		})}}
		mock.Start()
		t.Cleanup(mock.Close)
	}
	s := &server{}
	s.dialer.LookupHost, s.peerHTTP = c.lookupHost, s.newPeerHTTPTransport()
	address := net.JoinHostPort(formatHost(1), c.port)
	// With both IP addresses in the record, the second wins whenever the first is slow to connect.
	c.setRecord(formatHost(1), 0)
	require.False(t, s.probeNode(t.Context(), address, 1))
	c.setRecord(formatHost(1), 0, 1)
	waitUntil(t, func(check *assert.CollectT) { require.True(check, s.probeNode(t.Context(), address, 1)) })
}

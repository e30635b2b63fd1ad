package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) { devtest.Main(m) }

// testNode is a node that runs in the test process, under the race detector.
type testNode struct {
	config Config
	// stop ends Run and returns its result.
	stop func() error
}

// testCaller sends requests with one set of credentials. Its gRPC connections use
// the default codec and windows, like a client generated in another language.
type testCaller struct {
	t   *testing.T
	tls *tls.Config
}

type testCluster struct {
	testCaller
	nodes     []*testNode
	addresses []string
}

func reserveAddress(t *testing.T) string {
	reservation, err := devcluster.ReservePort(0)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	return reservation.Address
}

func startNode(t *testing.T, config Config) *testNode {
	if config.Logger == nil {
		config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	}
	config.sharesProcess = config.MemoryBytes == 0 // A test of the budget runs alone.
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, config) }()
	return &testNode{config: config, stop: sync.OnceValue(func() error {
		cancel()
		defer waitUntilListenerCloses(t, config.Listen)
		return <-result
	})}
}

// waitUntilListenerCloses allows a restart. A child that another test is starting holds each listener of this process until its exec.
func waitUntilListenerCloses(t *testing.T, address string) {
	assert.Eventually(t, func() bool {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
		}
		return err != nil
	}, waitTimeout, pollInterval, "%s still accepts connections", address)
}

// startCluster starts and initializes three nodes. With a CertDirectory, the
// cluster's own caller uses the client certificate "admin".
func startCluster(t *testing.T, config Config) *testCluster {
	c := &testCluster{testCaller: testCaller{t: t}, addresses: []string{reserveAddress(t), reserveAddress(t), reserveAddress(t)}}
	if config.CertDirectory != "" {
		c.testCaller = newTLSCaller(t, config.CertDirectory, "admin")
	}
	for _, address := range c.addresses {
		config.Directory, config.Listen, config.Join = t.TempDir(), address, c.addresses
		c.nodes = append(c.nodes, startNode(t, config))
	}
	t.Cleanup(func() {
		var stops sync.WaitGroup
		for _, node := range c.nodes {
			stops.Go(func() { assert.NoError(t, node.stop()) })
		}
		stops.Wait()
	})
	for _, address := range c.addresses {
		c.waitUntilReady(address)
	}
	cluster := api.NewClusterClient(c.dial(c.addresses[0]))
	waitUntil(t, func(check *assert.CollectT) {
		_, err := cluster.Init(t.Context(), &api.InitRequest{})
		require.NoError(check, err)
		status, err := cluster.GetClusterStatus(t.Context(), &api.GetClusterStatusRequest{})
		require.NoError(check, err)
		require.Len(check, slices.DeleteFunc(status.Nodes, func(node *api.NodeStatus) bool { return !node.Live }), len(c.nodes))
	})
	return c
}

func newTLSCaller(t *testing.T, certDirectory, name string) testCaller {
	config, err := security.LoadClientTLS(certDirectory, name)
	require.NoError(t, err)
	return testCaller{t: t, tls: config}
}

func waitUntil(t *testing.T, condition func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, condition, waitTimeout, pollInterval)
}

func (c testCaller) waitUntilReady(address string) { c.waitForStatusOK(address, "/readyz?serving") }

func (c testCaller) waitForStatusOK(address, path string) {
	waitUntil(c.t, func(check *assert.CollectT) {
		response, err := c.newHTTPClient().Get(c.getURL(address, path))
		require.NoError(check, err)
		defer response.Body.Close()
		require.Equal(check, http.StatusOK, response.StatusCode)
	})
}

func (c testCaller) dial(address string) *grpc.ClientConn {
	transport := insecure.NewCredentials()
	if c.tls != nil {
		transport = credentials.NewTLS(c.tls)
	}
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(transport))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

func (c testCaller) getURL(address, path string) string {
	if c.tls != nil {
		return "https://" + address + path
	}
	return "http://" + address + path
}

// newHTTPClient returns a client that, like curl, offers both h2 and HTTP/1.1.
func (c testCaller) newHTTPClient() *http.Client {
	transport := &http.Transport{TLSClientConfig: c.tls.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true}
	return &http.Client{Transport: transport, Timeout: waitTimeout}
}

type httpResult struct {
	t *testing.T
	*http.Response
	body []byte
}

// send makes one request and follows redirects. headers alternates names and values.
func (c testCaller) send(method, address, path string, body io.Reader, headers ...string) httpResult {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.getURL(address, path), body)
	require.NoError(c.t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := c.newHTTPClient().Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return httpResult{t: c.t, Response: response, body: content}
}

func (r httpResult) requireStatus(status int) httpResult {
	r.t.Helper()
	require.Equal(r.t, status, r.StatusCode, "%.500s", r.body)
	return r
}

func (r httpResult) requireJSON(status int) (body object) {
	r.t.Helper()
	require.NoError(r.t, json.Unmarshal(r.requireStatus(status).body, &body))
	return body
}

func (r httpResult) requireRefusal(status int, code string) object {
	r.t.Helper()
	body := r.requireJSON(status)
	require.Equal(r.t, []any{code, "refused"}, []any{body["code"], body["outcome"]}, body["message"])
	return body
}

// createGroup returns the address of the new group's leader and of one follower.
func (c testCaller) createGroup(address, name string) (leader, follower string) {
	c.t.Helper()
	c.send("PUT", address, "/v1/groups/"+name+"?replicas=3", nil).requireStatus(http.StatusOK)
	status := c.send("GET", address, "/v1/groups/"+name, nil).requireJSON(http.StatusOK)
	for _, replica := range status["replicas"].([]any) {
		if replica != status["leader"] {
			follower = replica.(string)
		}
	}
	return status["leader"].(string), follower
}

func (c testCaller) createGroupLedBy(address, name string) {
	c.createGroup(address, name)
	c.moveLeader(address, name)
}

func (c testCaller) moveLeader(address, name string) {
	cluster := api.NewClusterClient(c.dial(address))
	waitUntil(c.t, func(check *assert.CollectT) {
		_, err := cluster.MoveLeader(c.t.Context(), &api.MoveLeaderRequest{Group: name, ToAddress: address})
		require.NoError(check, err)
	})
}

func (c testCaller) appendRecord(address, group string, data []byte) {
	c.t.Helper()
	c.send("POST", address, "/v1/groups/"+group+"/records", bytes.NewReader(data)).requireStatus(http.StatusOK)
}

func (c *testCluster) findNode(address string) *testNode {
	return c.nodes[slices.Index(c.addresses, address)]
}

func generateBytes(seed byte, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// newChunkedBody hides the length of data, and cannot be rewound.
func newChunkedBody(data []byte) io.Reader { return io.MultiReader(bytes.NewReader(data)) }

func requireCode(t require.TestingT, expected api.Code, err error) {
	require.Equal(t, expected, api.GetCode(err), "error: %v", err)
}

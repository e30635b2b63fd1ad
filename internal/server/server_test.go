package server

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestRunRejectsBadConfigurationAndCreatesNothing(t *testing.T) {
	occupied, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer occupied.Close()
	for expected, config := range map[string]Config{
		"address already in use": {Listen: occupied.Addr().String()},
		"is not loopback":        {Listen: "0.0.0.0:0"},
		"pass --advertise":       {Listen: "0.0.0.0:0", Insecure: true},
		"invalid --listen":       {Listen: "127.0.0.1"},
		"invalid --join":         {Listen: "127.0.0.1:0", Join: []string{"127.0.0.1"}},
		"ca.crt":                 {Listen: "127.0.0.1:0", CertDirectory: t.TempDir()},
	} {
		config.Directory = filepath.Join(t.TempDir(), "data")
		require.ErrorContains(t, Run(t.Context(), config), expected)
		require.NoDirExists(t, config.Directory)
	}
}

func TestOnePortServesEveryProtocol(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	address := c.addresses[0]

	t.Run("directory is locked", func(t *testing.T) {
		err := Run(t.Context(), Config{Directory: c.nodes[0].config.Directory, Listen: "127.0.0.1:0"})
		require.ErrorContains(t, err, "lock")
	})
	t.Run("malformed connections are closed", func(t *testing.T) {
		for _, prefix := range []string{transport.Magic, "PRI * HTTP/2.0", "\x16\x03\x01", "\xff\xfe"} {
			conn, err := net.Dial("tcp", address)
			require.NoError(t, err)
			_, err = conn.Write(append([]byte(prefix), bytes.Repeat([]byte("\xff\n"), 500)...))
			require.NoError(t, err)
			// This returns, with a reset or with EOF, only if the server closes.
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
	})
	t.Run("first bytes arrive one at a time", func(t *testing.T) {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer conn.Close()
		for _, character := range []byte("GET /healthz HTTP/1.0\r\n\r\n") {
			_, err = conn.Write([]byte{character})
			require.NoError(t, err)
		}
		line, err := bufio.NewReader(conn).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, "200 OK")
	})
	t.Run("gRPC health", func(t *testing.T) {
		response, err := grpc_health_v1.NewHealthClient(c.dial(address)).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, response.Status)
	})
	t.Run("fault controls do not exist", func(*testing.T) {
		c.send("POST", address, faultfs.ControlPath+"power-loss", nil).requireRefusal(http.StatusNotFound, "not_found")
	})
	t.Run("web pages cannot use the API", func(*testing.T) {
		c.send("PUT", address, "/v1/groups/g", nil, "Sec-Fetch-Site", "cross-site").requireRefusal(http.StatusForbidden, "permission_denied")
		c.send("GET", address, "/v1/groups", nil, "Host", "rebound.test").requireRefusal(http.StatusForbidden, "permission_denied")
	})
	t.Run("metrics cover the alert rules and name no group", func(t *testing.T) {
		leader, _ := c.createGroup(address, "secret-name")
		c.appendRecord(leader, "secret-name", []byte("x"))
		// The cluster's counts arrive with the response to a periodic report, after every node has reported once.
		waitUntil(t, func(check *assert.CollectT) {
			require.Contains(check, string(c.send("GET", leader, "/metrics", nil).body), "\nsidelog_unavailable_groups ")
		})
		exposition := string(c.send("GET", leader, "/metrics", nil).requireStatus(http.StatusOK).body)
		require.NotContains(t, exposition, "secret-name")
		require.Contains(t, exposition, `sidelog_request_duration_seconds_count{operation="append"} 1`)
		rules, err := os.ReadFile("../../deploy/alerts.yml")
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`sidelog_\w+`).FindAllString(string(rules), -1) {
			if name != "sidelog_certificate_expiry_timestamp_seconds" && name != "sidelog_verification_errors" {
				require.Contains(t, exposition, "\n"+name)
			}
		}
	})
}

func TestNodeIsHealthyButNotReadyDuringRecovery(t *testing.T) {
	config := Config{Directory: t.TempDir(), Listen: "127.0.0.1:0"}
	config.applyDefaults()
	listener, err := config.bindListener()
	require.NoError(t, err)
	defer listener.Close()
	s, err := newServer(config)
	require.NoError(t, err)
	defer s.stopHTTP()
	go s.acceptConnections(t.Context(), listener)
	go func() { _ = s.httpServer.Serve(s.httpListener) }()

	c := testCaller{t: t}
	c.send("GET", config.Advertise, "/healthz", nil).requireStatus(http.StatusOK)
	c.send("GET", config.Advertise, "/readyz", nil).requireRefusal(http.StatusServiceUnavailable, "unavailable")
	c.send("GET", config.Advertise, "/v1/groups/g", nil).requireRefusal(http.StatusServiceUnavailable, "unavailable")
	require.Contains(t, string(c.send("GET", config.Advertise, "/metrics", nil).body), "sidelog_ready 0")
	page := c.send("GET", config.Advertise, "/", nil).requireStatus(http.StatusServiceUnavailable)
	require.Regexp(t, `(?s)^<!doctype html>.*is recovering`, string(page.body))
	// The script replaces <main> once the node is ready.
	require.Regexp(t, `(?s)<main>.*is recovering.*</main>`, string(page.body))
	require.Contains(t, string(page.body), statusPageScript)
}

func TestGracefulStopTransfersLeadershipAndAnswersAcceptedAppends(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, follower := c.createGroup(c.addresses[0], "g")
	stream, err := api.NewLogClient(c.dial(leader)).AppendStream(t.Context())
	require.NoError(t, err)
	stopped := make(chan error, 1)
	savedCount := 0
	for index := 0; err == nil; index++ {
		if index == 10 {
			go func() { stopped <- c.findNode(leader).stop() }()
		}
		// A failed send is reported by the receive.
		_ = stream.Send(&api.AppendRequests{Requests: []*api.AppendRequest{newAppendRequest("g", uint64(index))}})
		var message *api.AppendResponses
		if message, err = stream.Recv(); err == nil {
			if failure := message.Responses[0].Error; failure == nil {
				savedCount++
			} else {
				require.Equal(t, api.Outcome_OUTCOME_REFUSED, failure.Outcome, failure.Message)
			}
		}
	}
	requireCode(t, api.Code_CODE_UNAVAILABLE, err)
	require.NoError(t, <-stopped)

	status := c.send("GET", follower, "/v1/groups/g", nil).requireJSON(http.StatusOK)
	require.EqualValues(t, savedCount, status["next_offset"])
	newLeader, err := api.NewClusterClient(c.dial(status["leader"].(string))).GetNodeStatus(t.Context(), &api.GetNodeStatusRequest{})
	require.NoError(t, err)
	require.NotZero(t, newLeader.TransferCount)
}

func TestConnectionLimitRefusesOnlyRecordsWithACause(t *testing.T) {
	t.Parallel()
	const limit = 20
	c := startCluster(t, Config{MaxConnections: limit})
	leader, _ := c.createGroup(c.addresses[0], "g")
	c.appendRecord(leader, "g", []byte("first"))
	c.appendRecord(leader, "g", []byte("second"))
	var closers []func() error
	servedCount := 0
	waitUntil(t, func(check *assert.CollectT) {
		conn := c.dial(leader)
		closers = append(closers, conn.Close)
		_, err := api.NewLogClient(conn).Read(t.Context(), &api.ReadRequest{Group: "g"})
		if err == nil {
			servedCount++
		}
		requireCode(check, api.Code_CODE_OVERLOADED, err)
	})
	require.LessOrEqual(t, servedCount, limit)
	require.GreaterOrEqual(t, servedCount, limit-2*len(c.addresses), "only the nodes and the test's HTTP client hold other connections")
	body := c.send("GET", leader, "/v1/groups/g/records/1", nil).requireRefusal(http.StatusTooManyRequests, "overloaded")
	require.Contains(t, body["message"], "limit of "+strconv.Itoa(limit)+" connections")

	for _, path := range []string{"/healthz", "/metrics", "/", "/v1/groups/g"} {
		c.send("GET", leader, path, nil).requireStatus(http.StatusOK)
	}
	c.send("POST", leader, "/v1/groups/g/truncate?before=1", nil).requireStatus(http.StatusOK)
	for _, arguments := range [][]string{{"status"}, {"truncate", "g", "--before", "1"}} {
		output, err := exec.CommandContext(t.Context(), devtest.GetBinary(t), append(arguments, "--addr", leader)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}

	for _, closeConn := range closers {
		require.NoError(t, closeConn())
	}
	waitUntil(t, func(check *assert.CollectT) {
		require.Equal(check, "second", string(c.send("GET", leader, "/v1/groups/g/records/1", nil).body))
	})
}

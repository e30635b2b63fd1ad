package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/rpc"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// payloadDialer counts the bytes of a Go client's payload connections, and can fail them.
type payloadDialer struct {
	sentBytes, receivedBytes, dialCount atomic.Int64
	// isBreaking closes each connection that has moved 1 MiB, and isRefusing each before its handshake.
	isBreaking, isRefusing bool
	conns                  sync.Map
}

type observedConn struct {
	net.Conn
	dialer         *payloadDialer
	hasWritten     bool
	isPayload      atomic.Bool
	connMovedBytes atomic.Int64
}

func (d *payloadDialer) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return &observedConn{Conn: conn, dialer: d}, err
}

func (c *observedConn) Write(data []byte) (int, error) {
	// A TLS client names its protocols in plaintext.
	if !c.hasWritten && (bytes.HasPrefix(data, []byte(rpc.PayloadMagic)) || bytes.Contains(data, []byte(rpc.PayloadProtocol))) {
		c.isPayload.Store(true)
		c.dialer.conns.Store(c, nil)
		if c.dialer.dialCount.Add(1); c.dialer.isRefusing {
			c.Close()
		}
	}
	c.hasWritten = true
	sizeBytes, err := c.Conn.Write(data)
	c.recordBytes(&c.dialer.sentBytes, sizeBytes)
	return sizeBytes, err
}

func (c *observedConn) Read(buffer []byte) (int, error) {
	sizeBytes, err := c.Conn.Read(buffer)
	c.recordBytes(&c.dialer.receivedBytes, sizeBytes)
	return sizeBytes, err
}

func (c *observedConn) recordBytes(total *atomic.Int64, sizeBytes int) {
	if c.isPayload.Load() {
		total.Add(int64(sizeBytes))
		if c.connMovedBytes.Add(int64(sizeBytes)) > 1<<20 && c.dialer.isBreaking {
			c.Close()
		}
	}
}

func (c *testCluster) openGoGroup(t *testing.T, name string, config client.Config) (context.Context, *client.Group) {
	config.Addresses, config.TLS = c.addresses, c.tls
	ctx, goClient := newGoClient(t, config)
	groups, err := goClient.CreateGroups(ctx, []string{name}, 3)
	require.NoError(t, err)
	return ctx, groups[0]
}

func uploadAndDownload(ctx context.Context, group *client.Group, data []byte) error {
	result, err := group.Upload(ctx, bytes.NewReader(data), int64(len(data)))
	if err == nil {
		// The client compares the bytes with the record's digest.
		var record *api.Record
		if record, err = group.ReadRecord(ctx, result.Offset, io.Discard, client.ReadOptions{}); err == nil && !bytes.Equal(record.Digest, api.ComputeDigest(data)) {
			err = assert.AnError
		}
	}
	return err
}

func (c *testCluster) waitForPayloadConnections(expectedCount string, addresses ...string) {
	for _, address := range addresses {
		waitUntil(c.t, func(check *assert.CollectT) {
			require.Contains(check, string(c.send("GET", address, "/metrics", nil).body), `sidelog_limit_used{resource="payload connections"} `+expectedCount+"\n")
		})
	}
}

func TestGoClientMovesDataOnPayloadConnections(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	data := generateBytes(1, 9<<20+5)
	for name, config := range map[string]Config{"Plaintext": {}, "TLS": {CertDirectory: createCertificates(t).OutputDirectory}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, config)
			t.Run("BothDirections", func(t *testing.T) {
				var dialer payloadDialer
				ctx, group := c.openGoGroup(t, "both", client.Config{Dial: dialer.dial})
				var transfers errgroup.Group
				for _, sizeBytes := range []int{0, 100 << 10, api.SideloadThresholdBytes, 1 << 20, len(data), len(data)} {
					transfers.Go(func() error { return uploadAndDownload(ctx, group, data[:sizeBytes]) })
				}
				require.NoError(t, transfers.Wait())
				require.Greater(t, dialer.sentBytes.Load(), int64(len(data)))
				require.Greater(t, dialer.receivedBytes.Load(), int64(2*len(data)))
				result, err := group.UploadStream(ctx, newChunkedBody(data))
				require.NoError(t, err)

				var reader payloadDialer
				ctx, group = c.openGoGroup(t, "both", client.Config{Dial: reader.dial})
				for range 3 {
					var downloaded bytes.Buffer
					_, err = group.ReadRecord(ctx, result.Offset, &downloaded, client.ReadOptions{Address: c.addresses[0], Follower: true, MinOffset: result.Offset + 1})
					require.NoError(t, err)
					require.True(t, bytes.Equal(data, downloaded.Bytes()))
				}
				require.Greater(t, reader.receivedBytes.Load(), int64(3*len(data)))
				require.EqualValues(t, 1, reader.dialCount.Load())
			})
			c.waitForPayloadConnections("0", c.addresses...)

			t.Run("BrokenConnectionIsRetriedWithDataMessages", func(t *testing.T) {
				dialer := &payloadDialer{isBreaking: true}
				ctx, group := c.openGoGroup(t, "broken", client.Config{Dial: dialer.dial})
				require.NoError(t, uploadAndDownload(ctx, group, data))
				require.Positive(t, dialer.dialCount.Load())
				dialer = &payloadDialer{isBreaking: true}
				ctx, group = c.openGoGroup(t, "broken", client.Config{Dial: dialer.dial})
				var downloaded bytes.Buffer
				_, err := group.ReadRecord(ctx, 0, &downloaded, client.ReadOptions{})
				require.NoError(t, err)
				require.True(t, bytes.Equal(data, downloaded.Bytes()))
				require.Positive(t, dialer.dialCount.Load())
				// An attempt that ends before the record's description, as after an election, dials without receiving data.
				require.Less(t, dialer.receivedBytes.Load(), int64(1536<<10), "the download has resumed on another replica's payload connection")
				status, err := group.GetStatus(ctx, client.ReadOptions{})
				require.NoError(t, err)
				require.EqualValues(t, 1, status.NextOffset)
			})
			t.Run("ClosedIdleConnectionFailsNoStream", func(t *testing.T) {
				var dialer payloadDialer
				ctx, group := c.openGoGroup(t, "idle", client.Config{Dial: dialer.dial})
				require.NoError(t, uploadAndDownload(ctx, group, data))
				for conn := range dialer.conns.Range {
					conn.(*observedConn).Close()
				}
				_, err := group.UploadStream(ctx, newChunkedBody(data))
				require.NoError(t, err)
			})
			t.Run("RefusedConnectionLeavesDataMessages", func(t *testing.T) {
				dialer := &payloadDialer{isRefusing: true}
				ctx, group := c.openGoGroup(t, "refused", client.Config{Dial: dialer.dial})
				require.NoError(t, uploadAndDownload(ctx, group, data))
				require.Positive(t, dialer.dialCount.Load())
				require.Zero(t, dialer.sentBytes.Load())
			})
			t.Run("DialerOfDialOptionsIsNotBypassed", func(t *testing.T) {
				var bypass, tunnel payloadDialer
				ctx, group := c.openGoGroup(t, "tunnel", client.Config{Dial: bypass.dial, DialOptions: []grpc.DialOption{grpc.WithContextDialer(tunnel.dial)}})
				require.NoError(t, uploadAndDownload(ctx, group, data))
				require.Zero(t, bypass.dialCount.Load())
			})
			c.waitForPayloadConnections("0", c.addresses...)
		})
	}
}

func TestUploadsContinueAfterGetTLSNamesAnotherCertificate(t *testing.T) {
	t.Parallel()
	directory := createCertificates(t).OutputDirectory
	c := startCluster(t, Config{CertDirectory: directory})
	c.createGroup(c.addresses[0], "team.a")
	var config atomic.Pointer[tls.Config]
	config.Store(c.tls)
	ctx, goClient := newGoClient(t, client.Config{Addresses: c.addresses, GetTLS: config.Load})
	group, err := goClient.OpenGroup(ctx, "team.a")
	require.NoError(t, err)
	data := generateBytes(1, 2<<20)
	// This opens the gRPC connection, and is too small for a payload connection.
	require.NoError(t, uploadAndDownload(ctx, group, data[:1000]))

	config.Store(newTLSCaller(t, directory, "writer").tls)
	_, err = group.UploadStream(ctx, bytes.NewReader(data))
	require.NoError(t, err)
	require.NoError(t, uploadAndDownload(ctx, group, data))
}

func TestEvictionOfADownloadClosesOnlyItsPayloadConnection(t *testing.T) {
	t.Parallel()
	budget, err := memory.NewBudget(memory.MinBudgetBytes)
	require.NoError(t, err)
	m := newClientMemory("node", budget)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	// Nobody accepts or reads the connections.
	openSession := func() *session {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return &session{Conn: conn, socket: conn.(*net.TCPConn)}
	}
	caller := openSession()
	m.addSession(caller)
	call := &grpcCall{activeCall: m.newCall(context.WithValue(t.Context(), sessionKey{}, caller))}
	require.NoError(t, call.begin())
	borrowed := &borrowedConnection{payloadConnection: &payloadConnection{session: openSession(), close: func() {}}, call: call}
	var download errgroup.Group
	download.Go(func() (err error) {
		for data := make([]byte, progressStepBytes); err == nil; {
			err = borrowed.writeDownload(data)
		}
		return err
	})

	waitUntil(t, func(check *assert.CollectT) {
		call.update(func() { call.sendDeadline = time.Time{} })
		m.coverShortages(map[*memory.Pool]memory.Shortage{m.responses: {SizeBytes: 1}})
		require.Positive(check, m.evictionCount.Load())
	})
	_, err = caller.Write([]byte{0})
	require.NoError(t, err, "the gRPC connection carries the client's other transfers")
	require.Equal(t, api.Code_CODE_UNAVAILABLE, api.GetCode(download.Wait()))
	require.Zero(t, call.getUnsentBytes())
}

// openPayloadConnection returns an error if the node refuses the connection.
func (c testCaller) openPayloadConnection(address string, endpointID uint64) (net.Conn, uint64, error) {
	conn, err := net.Dial("tcp", address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	require.NoError(c.t, conn.SetDeadline(time.Now().Add(2*waitTimeout)))
	if config := c.tls.Clone(); config != nil {
		config.NextProtos, config.ServerName = []string{rpc.PayloadProtocol}, getHost(address)
		conn = tls.Client(conn, config)
	}
	id, err := rpc.OpenPayloadConnection(conn, endpointID)
	return conn, id, err
}

// directLog is a stub whose calls no node forwards.
type directLog struct{ api.LogClient }

func (l directLog) Upload(ctx context.Context, options ...grpc.CallOption) (api.Log_UploadClient, error) {
	return l.LogClient.Upload(metadata.AppendToOutgoingContext(ctx, api.RoutingKey, api.RoutingDirect), options...)
}

func (u testUpload) sendConnectionID(id uint64) {
	u.send(&api.UploadRequest{Step: &api.UploadRequest_PayloadConnectionId{PayloadConnectionId: id}})
}

func TestPayloadConnectionRefusals(t *testing.T) {
	t.Parallel()
	directory := createCertificates(t).OutputDirectory
	c := startCluster(t, Config{CertDirectory: directory, MaxConnections: 64})
	writer, data := newTLSCaller(t, directory, "writer"), generateBytes(1, 1<<20)
	leader, follower := c.createGroup(c.addresses[0], "team.a")
	log := directLog{api.NewLogClient(writer.dial(leader))}
	begin := func(log api.LogClient) (testUpload, uint64) {
		upload := beginUpload(t, log, &api.UploadHeader{Group: "team.a", SizeBytes: new(uint64(len(data)))})
		return upload, upload.receive().GetReady().PayloadEndpointId
	}
	requireRefusal := func(upload testUpload, code api.Code) {
		t.Helper()
		failure := api.AsError(upload.receiveError())
		require.Equal(t, []any{code, api.Outcome_OUTCOME_REFUSED}, []any{failure.Code, failure.Outcome}, failure.Message)
	}

	upload, endpointID := begin(api.NewLogClient(writer.dial(follower)))
	require.Zero(t, endpointID, "a forwarded upload")
	upload.cancel()
	upload, endpointID = begin(log)
	for name, caller := range map[string]testCaller{"anonymous": {t: t, tls: &tls.Config{RootCAs: c.tls.RootCAs}}, "plaintext": {t: t}} {
		_, _, err := caller.openPayloadConnection(leader, endpointID)
		require.Error(t, err, name)
	}
	_, _, err := writer.openPayloadConnection(follower, endpointID)
	require.Error(t, err, "another node")
	_, _, err = c.openPayloadConnection(leader, endpointID)
	require.Error(t, err, "another certificate")
	adminUpload, adminEndpointID := begin(directLog{api.NewLogClient(c.dial(leader))})
	adminUpload.cancel()
	conn, id, err := c.openPayloadConnection(leader, adminEndpointID)
	require.NoError(t, err)
	upload.sendConnectionID(id) // It belongs to another certificate.
	requireRefusal(upload, api.Code_CODE_UNAVAILABLE)
	conn.Close()

	for name, test := range map[string]struct {
		frames [][]byte
		code   api.Code
	}{
		"no frame":     {nil, api.Code_CODE_UNAVAILABLE},
		"no end frame": {[][]byte{data}, api.Code_CODE_UNAVAILABLE},
		"too long":     {[][]byte{data, {1}, nil}, api.Code_CODE_INVALID_ARGUMENT},
		"too short":    {[][]byte{data[1:], nil}, api.Code_CODE_INVALID_ARGUMENT},
		"other bytes":  {[][]byte{data[1:], data[:1], nil}, api.Code_CODE_DIGEST_MISMATCH},
	} {
		t.Log(name)
		upload, _ = begin(log)
		conn, id, err = writer.openPayloadConnection(leader, endpointID)
		require.NoError(t, err)
		upload.sendConnectionID(id)
		for _, frame := range test.frames {
			_ = rpc.WriteFrame(conn, frame) // The node may have refused the upload already.
		}
		if test.code == api.Code_CODE_UNAVAILABLE {
			conn.Close()
		}
		upload.finish(api.ComputeDigest(data))
		upload.commit()
		requireRefusal(upload, test.code)
		conn.Close()
	}
	require.EqualValues(t, 0, c.send("GET", leader, "/v1/groups/team.a", nil).requireJSON(http.StatusOK)["next_offset"])

	// This upload is refused before the node learns of its connection.
	upload, _ = begin(log)
	conn, _, err = writer.openPayloadConnection(leader, endpointID)
	require.NoError(t, err)
	require.NoError(t, rpc.WriteFrame(conn, data[:1000]))
	upload.commit()
	requireRefusal(upload, api.Code_CODE_INVALID_ARGUMENT)

	c.waitForPayloadConnections("0", leader)
	for index := range 64/8 + 1 {
		_, _, err := writer.openPayloadConnection(leader, endpointID)
		require.Equal(t, index == 64/8, err != nil, "connection %d: %v", index, err)
	}
}

func TestFramesWaitForAnUploadThatIsNotAdmitted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var wire bytes.Buffer
		require.NoError(t, rpc.WriteFrame(&wire, []byte("data")))
		c := &payloadConnection{reader: rpc.FrameReader{Source: &wire}, hasFrames: make(chan struct{}), uploadEnded: make(chan struct{})}
		var endpoint payloadEndpoint
		endpoint.offers.Store("queued", time.Now())
		time.AfterFunc(5*transferIdleTimeout, func() { c.uploadEnded <- <-c.hasFrames })
		require.True(t, c.passNextUpload(t.Context(), &endpoint))
		require.NoError(t, rpc.WriteFrame(&wire, []byte("data")))
		require.False(t, c.passNextUpload(t.Context(), &endpoint), "no upload takes these frames")

		startTime := time.Now()
		time.AfterFunc(transferIdleTimeout, func() {
			endpoint.offers.Store("later", time.Now())
			endpoint.offers.Delete("queued")
		})
		require.False(t, c.passNextUpload(t.Context(), &endpoint))
		require.InDelta(t, transferIdleTimeout, time.Since(startTime), float64(offerPollInterval), "a later upload cannot have sent them")
	})
}

func TestUploadReadTimesOutUnlessItIsBetweenFrames(t *testing.T) {
	t.Parallel()
	var frame bytes.Buffer
	require.NoError(t, rpc.WriteFrame(&frame, []byte("data")))
	for _, sentBytes := range []int{0, frame.Len() - 1, frame.Len()} {
		synctest.Test(t, func(t *testing.T) {
			const closeDelay = 2 * frameIdleTimeout
			conn, clientConn := net.Pipe()
			c := &payloadConnection{session: &session{Conn: conn}, reader: rpc.FrameReader{Source: conn}, hasFrames: make(chan struct{})}
			var tasks sync.WaitGroup
			defer tasks.Wait()
			tasks.Go(func() {
				if sentBytes > 0 {
					_, _ = clientConn.Write(frame.Bytes()[:sentBytes]) // The reads report a failure.
				}
				time.Sleep(closeDelay)
				clientConn.Close()
			})
			tasks.Go(func() {
				if _, err := c.reader.WaitForFrame(); err == nil {
					c.hasFrames <- struct{}{}
				}
			})
			borrowed, startTime := &borrowedConnection{payloadConnection: c, call: &grpcCall{activeCall: &activeCall{}}}, time.Now()
			var err error
			for err == nil {
				_, err = borrowed.readUpload(make([]byte, frame.Len()))
			}
			require.Equal(t, api.Code_CODE_UNAVAILABLE, api.GetCode(err))
			expectedDuration := frameIdleTimeout
			if sentBytes == frame.Len() {
				expectedDuration = closeDelay // The client's source may pause between frames.
			}
			require.Equal(t, expectedDuration, time.Since(startTime), "after %d bytes", sentBytes)
		})
	}
}

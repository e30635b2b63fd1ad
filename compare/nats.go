package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

// Chunks go to a few streams of their own, as with the Object Store. Their
// account has its own routes and Raft traffic, so small writes never queue
// behind a chunk.
const (
	smallAccount = "small"
	chunkAccount = "chunks"
	natsPassword = "compare"

	chunkStreamCount = 6
	// Streams truncate themselves at these sizes.
	smallStreamBytes = 32 * workload.Mebibyte
	chunkStreamBytes = 256 * workload.Mebibyte
	// natsConnectionCount is per account and node.
	natsConnectionCount = 4
)

func formatNATSConfig(c nodeConfig) string {
	var text strings.Builder
	fmt.Fprintf(&text, "server_name: node%d\nlisten: %q\n", c.Index, c.ClientAddresses[c.Index])
	text.WriteString("max_payload: 8MB\nmax_pending: 1GB\nwrite_deadline: \"1m\"\n")
	text.WriteString("jetstream {sync_interval: always, store_dir: data, max_buffered_msgs: 1000000, max_buffered_size: 1GB}\n")
	text.WriteString("accounts {\n")
	for _, account := range []string{smallAccount, chunkAccount} {
		fmt.Fprintf(&text, "%s {users: [{user: %[1]s, password: %s}], jetstream {cluster_traffic: owner}}\n", account, natsPassword)
	}
	fmt.Fprintf(&text, "}\ncluster {name: compare, compression: off, listen: %q, accounts: [%s, %s], routes: [\"nats://%s\"]}\n",
		c.PeerAddresses[c.Index], smallAccount, chunkAccount, strings.Join(c.PeerAddresses, `", "nats://`))
	return text.String()
}

func runNATSNode(ctx context.Context, c nodeConfig, parent channel) error {
	options := &server.Options{NoSigs: true}
	if err := options.ProcessConfigString(formatNATSConfig(c)); err != nil {
		return fmt.Errorf("configure NATS: %w", err)
	}
	node, err := server.NewServer(options)
	if err != nil {
		return fmt.Errorf("create the NATS server: %w", err)
	}
	node.ConfigureLogger()
	node.Start()
	for !node.JetStreamIsCurrent() {
		if !workload.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
			return ctx.Err()
		}
	}
	return parent.Encode(true)
}

func newNATSRunner(chunkBytes int) runner {
	return func(ctx context.Context, load workload.Config, directory string) (result, error) {
		config := nodeConfig{System: "nats", Workload: load, ChunkBytes: chunkBytes}
		return runPeerCluster(ctx, config, directory, func(cluster *peerCluster) (result, error) {
			log := &natsLog{ctx: ctx}
			defer log.close()
			var err error
			if log.groups, err = log.createStreams(cluster, smallAccount, load.GroupCount, smallStreamBytes); err != nil {
				return result{}, err
			}
			if log.buckets, err = log.createStreams(cluster, chunkAccount, chunkStreamCount, chunkStreamBytes); err != nil {
				return result{}, err
			}
			return summarizeLoad(load, runLoad(ctx, config, log, time.Now(), &log.electionCount)), nil
		})
	}
}

// natsLog is a client of all streams.
type natsLog struct {
	ctx             context.Context
	connections     []*nats.Conn
	groups, buckets []natsStream
	chunkCount      atomic.Int64
	electionCount   atomic.Int64
}

// natsStream publishes on a connection to the stream's first leader.
type natsStream struct {
	subject string
	leader  jetstream.JetStream
}

// connect returns the account's connections by server name.
func (l *natsLog) connect(cluster *peerCluster, account string) (map[string][]jetstream.JetStream, error) {
	clients := map[string][]jetstream.JetStream{}
	for _, address := range cluster.config.ClientAddresses {
		for range natsConnectionCount {
			connection, err := nats.Connect(address, nats.UserInfo(account, natsPassword), nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {}))
			if err != nil {
				return nil, fmt.Errorf("connect to NATS at %s: %w", address, err)
			}
			l.connections = append(l.connections, connection)
			client, err := jetstream.New(connection)
			if err != nil {
				return nil, err
			}
			clients[connection.ConnectedServerName()] = append(clients[connection.ConnectedServerName()], client)
		}
	}
	return clients, nil
}

func (l *natsLog) createStreams(cluster *peerCluster, account string, streamCount int, maxBytes int64) ([]natsStream, error) {
	clients, err := l.connect(cluster, account)
	if err != nil {
		return nil, err
	}
	admin := clients["node0"][0]
	ctx, cancel := context.WithTimeout(l.ctx, setUpTimeout)
	defer cancel()
	streams := make([]natsStream, streamCount)
	var creations errgroup.Group
	creations.SetLimit(32)
	for index := range streams {
		creations.Go(func() error {
			config := jetstream.StreamConfig{Name: fmt.Sprintf("%s-%d", account, index), Replicas: nodeCount, MaxBytes: maxBytes}
			leader, err := createStream(ctx, admin, config)
			if err == nil {
				streams[index] = natsStream{config.Name, clients[leader][index%natsConnectionCount]}
			}
			return err
		})
	}
	if err := creations.Wait(); err != nil {
		return nil, err
	}
	_, err = admin.Conn().Subscribe(server.JSAdvisoryStreamLeaderElectedPre+".*", func(*nats.Msg) { l.electionCount.Add(1) })
	return streams, err
}

// createStream retries while the cluster forms, and returns the name of the stream's leader.
func createStream(ctx context.Context, admin jetstream.JetStream, config jetstream.StreamConfig) (string, error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, 5*time.Second)
		stream, err := admin.CreateStream(attemptContext, config)
		cancel()
		if err == nil {
			if cluster := stream.CachedInfo().Cluster; cluster != nil && cluster.Leader != "" {
				return cluster.Leader, nil
			}
		}
		if !workload.SleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
			return "", fmt.Errorf("create stream %s: %w", config.Name, errors.Join(err, ctx.Err()))
		}
	}
}

func (l *natsLog) publish(stream natsStream, data []byte, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(l.ctx, timeout)
	defer cancel()
	_, err := stream.leader.Publish(ctx, stream.subject, data)
	return err
}

func (l *natsLog) appendSmall(group int, data []byte, timeout time.Duration) error {
	return l.publish(l.groups[group], data, timeout)
}

// appendChunk uses the chunk streams in turn, so that they share the load evenly.
func (l *natsLog) appendChunk(_ int, data []byte, timeout time.Duration) error {
	return l.publish(l.buckets[l.chunkCount.Add(1)%chunkStreamCount], data, timeout)
}

func (l *natsLog) close() {
	for _, connection := range l.connections {
		connection.Close()
	}
}

package client

import (
	"context"
	"net"
	"slices"

	"google.golang.org/grpc/connectivity"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/dial"
)

// dialSocket opens the socket of the connection with that index.
func (n *node) dialSocket(ctx context.Context, index int) (net.Conn, error) {
	conn, err := n.client.config.Dial(ctx, n.address)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sockets[index], n.remotes[index] = conn, conn.RemoteAddr()
	if index == transferConnection {
		// This limits the queue that downloads build in the network. Nodes do the same for uploads.
		conn = n.client.link.NewFlow(conn).PaceReads(conn)
	}
	// gRPC gives an unwrapped socket a TCP_USER_TIMEOUT of 10 s, which retransmissions on a slow link exceed.
	if index != controlConnection {
		conn = countingConn{conn, &n.receivedBytes[index]}
	}
	return conn, nil
}

// listRemotes returns the remote address of each connection, or nil for one that is not open.
func (n *node) listRemotes() []net.Addr {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	remotes := make([]net.Addr, connectionCount)
	for index, connection := range n.connections {
		if connection != nil && connection.GetState() == connectivity.Ready {
			remotes[index] = n.remotes[index]
		}
	}
	return remotes
}

// recheckConnections follows a failure that a connection to the wrong node would
// explain. It closes such connections in the background, and gRPC dials again.
func (n *node) recheckConnections() {
	for index, remote := range n.listRemotes() {
		dial.Recheck(remote, func(ctx context.Context) bool { return n.reachesWrongNode(ctx, index) })
	}
}

// reachesWrongNode reports whether a connection leads to a node that is unavailable, silent, outside the
// cluster, or not the one that advertises the address. A name for several nodes thus moves on to the next of them.
func (n *node) reachesWrongNode(ctx context.Context, index int) bool {
	startTime := n.readClock()
	status, err := invoke(ctx, n, index, api.NewClusterClient, api.ClusterClient.GetNodeStatus, &api.GetNodeStatusRequest{})
	switch {
	case err == nil:
		return status.ClusterId == 0 || (n.isAdvertised.Load() && status.Address != n.address)
	case api.GetCode(err) == api.Code_CODE_TIMEOUT:
		// The probe may wait behind payloads, whereas a ping has its own connection.
		return n.isSuspected() && n.answerTime.Load() < startTime
	}
	return isFromForeignNode(err) || api.GetCode(err) == api.Code_CODE_UNAVAILABLE
}

// isForeign reports whether the address leads to another cluster, and none of its IP addresses remains to be tried.
func (n *node) isForeign() bool {
	if n.foreignRefusal.Load() == nil {
		return false
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return !slices.ContainsFunc(n.remotes[:], dial.HasUntriedIP)
}

package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/dial"
)

// rejectionTimeout is how long a call retries while no node is usable and its target rejects TLS.
const rejectionTimeout = 3 * time.Second

// nodeCredentials takes a new TLS configuration for each connection to a node,
// and records a rejected certificate, which gRPC reports like any failed connection.
type nodeCredentials struct {
	credentials.TransportCredentials
	node *node
}

// getTLS returns the configuration of a new connection, or nil for plain TCP.
func (c *Config) getTLS() *tls.Config {
	if c.GetTLS != nil {
		return c.GetTLS()
	}
	return c.TLS
}

func (n *node) newCredentials() credentials.TransportCredentials {
	config := &n.client.config
	if config.GetTLS == nil && config.TLS == nil {
		return insecure.NewCredentials()
	}
	return nodeCredentials{credentials.NewTLS(config.getTLS()), n}
}

func (c nodeCredentials) Clone() credentials.TransportCredentials { return c }

func (c nodeCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := credentials.NewTLS(c.node.client.config.getTLS()).ClientHandshake(ctx, authority, raw)
	if err != nil {
		dial.Demote(raw.RemoteAddr())
		c.node.recordHandshake(err)
		return nil, nil, err
	}
	return &firstReadConn{Conn: conn, report: c.node.recordHandshake}, info, nil
}

// firstReadConn reports its first read, at which a TLS 1.3 client learns whether the server accepted its certificate.
type firstReadConn struct {
	net.Conn
	report func(error)
}

func (c *firstReadConn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	if c.report != nil {
		c.report(err)
		c.report = nil
	}
	return count, err
}

func (n *node) recordHandshake(err error) {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	// crypto/tls reports an alert from the other end as this operation.
	operation, _ := errors.AsType[*net.OpError](err)
	_, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	switch {
	case isPlaintext:
		n.rejection.Store(api.Refusedf(api.Code_CODE_PERMISSION_DENIED, "node %s does not use TLS", n.address))
	case isUntrusted || (operation != nil && operation.Op == "remote error"):
		n.rejection.Store(api.Refusedf(api.Code_CODE_PERMISSION_DENIED, "TLS handshake with node %s: %v", n.address, err))
	case err == nil:
		n.rejection.Store(nil)
	}
}

// findLastingRejection returns the error that ends a call whose attempts on n
// have failed for failingFor, if waiting cannot help it.
func (n *node) findLastingRejection(failingFor time.Duration) *api.Error {
	rejection := n.rejection.Load()
	if rejection == nil || slices.ContainsFunc(n.client.listNodes(), (*node).checkLiveness) || failingFor < rejectionTimeout {
		return nil
	}
	return rejection
}

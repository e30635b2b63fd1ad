package dial

import (
	"context"
	"crypto/tls"
	"net"
)

// NewTLSHandshake returns a Handshake that verifies the host of address, and yields a *tls.Conn.
func NewTLSHandshake(address string, config *tls.Config) Handshake {
	config = config.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address) // Dial refuses an invalid address.
	return func(ctx context.Context, conn net.Conn) (net.Conn, error) {
		secured := tls.Client(conn, config)
		return secured, secured.HandshakeContext(ctx)
	}
}

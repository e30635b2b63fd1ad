package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"time"
	"weak"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/wakeup"
)

// sweepInterval bounds how long a connection outlives a certificate. A timer
// for each connection would miss a step of the wall clock and a change of ca.crt.
const sweepInterval = 500 * time.Millisecond

// guardedConnection holds the certificates that one connection relies on.
type guardedConnection struct {
	serial, issuer string
	// chains are the remote end's verified chains.
	chains [][]*x509.Certificate
	// expiry is the earliest expiry in the chains of both ends.
	expiry time.Time
}

// ConnectionGuard refuses revoked certificates. It closes a connection once a
// certificate of either end expires, or the remote end's is revoked or loses its
// CA, so that the caller dials again with current ones. The zero value is ready.
type ConnectionGuard struct {
	mutex   sync.Mutex
	revoked RevocationList
	// Weak pointers spare each protocol a wrapper with a Close hook.
	connections map[weak.Pointer[tls.Conn]]guardedConnection
}

// AdmitConnection fails if the certificate of conn's remote end is revoked.
// localExpiry is Credentials.GetExpiry from before the handshake.
func (g *ConnectionGuard) AdmitConnection(conn *tls.Conn, localExpiry time.Time) error {
	state := conn.ConnectionState()
	identity := GetIdentity(state)
	if identity.Serial == "" {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.checkRevocationLocked(identity); err != nil {
		return err
	}
	if g.connections == nil {
		g.connections = map[weak.Pointer[tls.Conn]]guardedConnection{}
	}
	guarded := guardedConnection{serial: identity.Serial, issuer: identity.Issuer, chains: state.VerifiedChains, expiry: identity.NotAfter}
	if localExpiry.Before(guarded.expiry) {
		guarded.expiry = localExpiry
	}
	g.connections[weak.Make(conn)] = guarded
	runtime.AddCleanup(conn, g.forgetConnection, weak.Make(conn))
	return nil
}

// CheckRevocation fails if the certificate of identity is revoked.
func (g *ConnectionGuard) CheckRevocation(identity *Identity) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.checkRevocationLocked(identity)
}

func (g *ConnectionGuard) checkRevocationLocked(identity *Identity) error {
	if !g.revoked.Covers(identity.Serial, identity.Issuer) {
		return nil
	}
	code := api.Code_CODE_PERMISSION_DENIED
	if identity.IsNode() {
		code = api.Code_CODE_UNAVAILABLE // A client whose request was being forwarded can try another node.
	}
	return api.Refusedf(code, "certificate %q"+revocationSuffixFormat, identity.Name, identity.Serial)
}

// revocationSuffixFormat ends the refusal of a revoked certificate in every release.
const revocationSuffixFormat = " with serial %s is revoked"

// IsRevocationError reports whether err refuses a client because its certificate with serial is revoked.
func IsRevocationError(err error, serial string) bool {
	return api.GetCode(err) == api.Code_CODE_PERMISSION_DENIED && strings.HasSuffix(api.AsError(err).Message, fmt.Sprintf(revocationSuffixFormat, serial))
}

func (g *ConnectionGuard) forgetConnection(pointer weak.Pointer[tls.Conn]) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.connections, pointer)
}

// Revoke adds certificates, and closes their connections.
func (g *ConnectionGuard) Revoke(certificates []*api.RevokedCertificate) {
	g.mutex.Lock()
	g.revoked = g.revoked.Merge(certificates)
	g.mutex.Unlock()
	g.closeConnections(func(guarded guardedConnection) bool { return g.revoked.Covers(guarded.serial, guarded.issuer) })
}

// SweepConnections closes the connections with an expired certificate, or whose
// CA credentials no longer trusts, until ctx ends.
func (g *ConnectionGuard) SweepConnections(ctx context.Context, credentials *Credentials) {
	for wakeup.Sleep(ctx, sweepInterval) {
		material, now := credentials.getMaterial(), time.Now()
		g.closeConnections(func(guarded guardedConnection) bool {
			return now.After(guarded.expiry) || !material.trustsAnyChain(guarded.chains)
		})
	}
}

// closeConnections calls isInvalid under the mutex.
func (g *ConnectionGuard) closeConnections(isInvalid func(guardedConnection) bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for pointer, guarded := range g.connections {
		if !isInvalid(guarded) {
			continue
		}
		delete(g.connections, pointer)
		if conn := pointer.Value(); conn != nil {
			_ = conn.NetConn().Close() // Closing conn itself could wait for the remote end.
		}
	}
}

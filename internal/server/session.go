package server

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/tcpwindow"
)

// unadmittedLifetime is how long a connection without a slot stays open: long
// enough to receive its refusal or a health check's response.
const unadmittedLifetime = 2 * time.Second

// session is one gRPC or HTTP connection and its caller.
type session struct {
	net.Conn
	// socket is the connection below TLS.
	socket *net.TCPConn
	// window is adjusted while an upload is read from the connection.
	window   *tcpwindow.Limiter
	identity *security.Identity
	// refusal answers every request if the certificate is not admitted or the connection limit was reached.
	refusal     error
	isOverLimit bool
	// slot is the limit that counts the connection. Without one it stays in server.pending until removePending.
	slot          *slotLimit
	removePending func()

	mutex sync.Mutex
	// calls is nil once the connection has ended.
	calls map[*activeCall]struct{}
}

type sessionKey struct{}

// getSession returns the session of a gRPC or HTTP request.
func getSession(ctx context.Context) *session { return ctx.Value(sessionKey{}).(*session) }

// beginSession counts the connection against its limit and returns the context
// for its requests. Anonymous callers take no slot, so they cannot lock out
// clients, and nodes have their own, so clients cannot lock out placement.
func (s *server) beginSession(ctx context.Context, caller *session) context.Context {
	limit := s.limits.connections
	if s.credentials != nil && caller.identity.IsNode() {
		limit = s.limits.peerConnections
	}
	if !caller.identity.IsAnonymous() {
		caller.refusal = limit.acquire()
		if caller.isOverLimit = caller.refusal != nil; !caller.isOverLimit {
			caller.slot = limit
			caller.removePending()
		}
	}
	if caller.slot == nil {
		time.AfterFunc(unadmittedLifetime, func() { caller.Close() })
	}
	s.callMemory.addSession(caller)
	return context.WithValue(ctx, sessionKey{}, caller)
}

func (s *server) endSession(caller *session) {
	s.callMemory.removeSession(caller)
	caller.removePending()
	if caller.slot != nil {
		caller.slot.release()
	}
}

// authorizeGroup checks that name is a user group, which excludes the meta
// group, and that the caller has role on it. The node in turn checks the name
// against a pinned group ID, so an ID cannot bypass this check.
func (c *session) authorizeGroup(role security.Role, name string) error {
	if err := api.ValidateName("group", name); err != nil {
		return err
	}
	return c.identity.Authorize(role, name)
}

// AuthType makes a session a credentials.AuthInfo.
func (c *session) AuthType() string { return "sidelog" }

// CloseWrite lets the HTTP server send its last response before a reset can discard it.
func (c *session) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

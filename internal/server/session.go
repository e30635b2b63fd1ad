package server

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/security"
)

// session is one gRPC or HTTP connection and its caller.
type session struct {
	net.Conn
	// socket is the connection below TLS.
	socket *net.TCPConn
	// flow paces the uploads and downloads on the connection.
	flow     *pacing.Flow
	identity *security.Identity
	isGRPC   bool
	// fastRate is that of the latest fast readSample of any call, or nil.
	fastRate atomic.Pointer[fastRate]
	// hadFastUpload is set by a fast upload, and cleared by the next one that gets a large window for it.
	hadFastUpload atomic.Bool
	// origin is set in the session of one forwarded request, which has the original caller's identity and no calls.
	origin        *origin
	encodeOnce    sync.Once
	encodedOrigin string
	// refusal answers every request if the certificate is not admitted, and all but control requests if isOverLimit.
	refusal     error
	isOverLimit bool
	// overflow is nil if the connection is admitted. Otherwise that stays in server.pending until removePending.
	overflow      *overflowConnection
	removePending func()
	// release returns what the connection holds of the limits.
	release func()

	mutex sync.Mutex
	// calls is nil once the connection has ended.
	calls map[*activeCall]struct{}
}

type sessionKey struct{}

// getSession returns the session of a gRPC or HTTP request.
func getSession(ctx context.Context) *session { return ctx.Value(sessionKey{}).(*session) }

// beginSession returns the context for the requests of a new connection.
func (s *server) beginSession(ctx context.Context, caller *session) context.Context {
	s.clientMemory.addSession(caller)
	s.admitConnection(caller)
	return context.WithValue(ctx, sessionKey{}, caller)
}

func (s *server) endSession(caller *session) {
	s.clientMemory.removeSession(caller)
	caller.removePending()
	caller.release()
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

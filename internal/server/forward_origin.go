package server

// A forwarded request names its original caller. The receiver accepts that from a
// node certificate only, and then applies that caller's roles and revocation instead
// of the node's. The entry node also authorizes
// every request, and every message of a stream, before it forwards them.

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
)

const (
	// originKey is the gRPC metadata key and the HTTP header of an origin. It is a hop-by-hop header,
	// so that no node relays a client's value under its own certificate.
	originKey = "proxy-authorization"
	// The schemes precede the encoded origin. relayScheme sets origin.mayRelay.
	forwardScheme = "Sidelog-Forward"
	relayScheme   = "Sidelog-Relay"
	// maxOriginBytes keeps the headers of a forwarded call below maxGRPCHeaderBytes.
	maxOriginBytes = maxGRPCHeaderBytes - 1<<10
)

// origin is the original caller of a forwarded request.
type origin struct {
	Identity security.Identity
	Address  string
	mayRelay bool
}

// encodeOrigin returns the value of originKey for a request of this session.
func (c *session) encodeOrigin(mayRelay bool) string {
	c.encodeOnce.Do(func() {
		caller := origin{Identity: *c.identity, Address: c.getCallerAddress()}
		encode := func() string {
			encoded, _ := json.Marshal(caller) // It holds only strings, numbers and a time.
			return base64.StdEncoding.EncodeToString(encoded)
		}
		if c.encodedOrigin = encode(); len(c.encodedOrigin) > maxOriginBytes {
			// Only this node checks the roles of a certificate with about 150 or more.
			caller.Identity.Grants = []security.Grant{{Role: security.RoleAdmin}}
			c.encodedOrigin = encode()
		}
	})
	if mayRelay {
		return relayScheme + " " + c.encodedOrigin
	}
	return forwardScheme + " " + c.encodedOrigin
}

// getCallerAddress returns the address of the original caller.
func (c *session) getCallerAddress() string {
	if c.origin != nil {
		return c.origin.Address
	}
	return c.RemoteAddr().String()
}

// parseOrigin takes the values of originKey. scheme is empty if there are none, or they are a client's credentials for some proxy.
func parseOrigin(values []string) (scheme, text string) {
	if len(values) > 0 {
		if scheme, text, _ = strings.Cut(values[0], " "); scheme == forwardScheme || scheme == relayScheme {
			return scheme, text
		}
	}
	return "", ""
}

// adoptOrigin takes the values of originKey of the registered call. If they name an
// origin, it returns a context whose session has that caller's identity.
func (s *server) adoptOrigin(ctx context.Context, call *activeCall, values []string) (context.Context, error) {
	scheme, text := parseOrigin(values)
	if scheme == "" {
		return ctx, nil
	}
	sender := call.caller
	if err := sender.identity.Authorize(security.RoleNode, ""); err != nil {
		if sender.refusal != nil {
			return nil, sender.refusal
		}
		return nil, api.Refusedf(api.GetCode(err), "only a node may name another caller: %v", err)
	}
	caller := &origin{mayRelay: scheme == relayScheme}
	encoded, err := base64.StdEncoding.DecodeString(text)
	if err == nil {
		err = json.Unmarshal(encoded, caller)
	}
	if err != nil {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid %s: %v", originKey, err)
	}
	caller.Identity.Grants = slices.DeleteFunc(caller.Identity.Grants, func(grant security.Grant) bool {
		return grant.Role < security.RoleRead || grant.Role > security.RoleNode
	})
	call.update(func() {
		call.origin = caller
		pools := call.memory.forwarded
		if caller.mayRelay {
			pools, call.routedAppends = call.memory.relayed, call.memory.relayedAppends
		}
		call.responses, call.response = pools.responses, pools.responses.NewCharge()
		switch call.uploadPrefixes = pools.uploadPrefixes; call.requests.small {
		case call.memory.ordinary.small:
			call.requests.small, call.requests.bulk = pools.requests, pools.largeRequests
		case call.memory.uploads.small:
			call.requests.small, call.requests.bulk = pools.uploads, pools.newUploads
		}
	})
	if err := s.tlsGuard.CheckRevocation(&caller.Identity); err != nil {
		return nil, err
	}
	return context.WithValue(ctx, sessionKey{}, &session{
		Conn: sender.Conn, socket: sender.socket, flow: sender.flow, refusal: sender.refusal, isOverLimit: sender.isOverLimit,
		identity: &caller.Identity, origin: caller,
	}), nil
}

// revokeCertificates also ends the forwarded calls of certificates, whose entry node may not know of the revocation.
func (s *server) revokeCertificates(certificates []*api.RevokedCertificate) {
	s.tlsGuard.Revoke(certificates)
	for _, call := range s.clientMemory.listCalls() {
		call.mutex.Lock()
		caller, abort := call.origin, call.abort
		call.mutex.Unlock()
		if caller == nil || abort == nil {
			continue
		}
		if err := s.tlsGuard.CheckRevocation(&caller.Identity); err != nil {
			abort(api.Unknownf(api.GetCode(err), "%v", err))
		}
	}
}

// attachAdminOrigin is a grpc.UnaryClientInterceptor. It names the caller of an audited request that placement forwards to the meta leader.
func attachAdminOrigin(ctx context.Context, method string, request, response any, channel *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if caller, ok := ctx.Value(sessionKey{}).(*session); ok && strings.HasPrefix(method, clusterMethodPrefix) && isDestructive(request) {
		ctx = metadata.AppendToOutgoingContext(ctx, originKey, caller.encodeOrigin(false))
	}
	return invoke(ctx, method, request, response, channel, options...)
}

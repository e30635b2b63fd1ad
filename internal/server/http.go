package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"path"
	"strings"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const (
	httpIdleTimeout = 2 * time.Minute
	maxHeaderBytes  = 64 << 10
	appendPattern   = "POST /v1/groups/{name}/records"
)

// errorHandler is a handler whose error becomes the JSON error response.
type errorHandler func(http.ResponseWriter, *http.Request) error

// apiHandler is an errorHandler that needs an open store.
type apiHandler func(*call) error

func (s *server) newHTTPServer() *http.Server {
	return &http.Server{
		Handler:           s.guardHTTPCluster(s.newRouter()),
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return s.beginSession(ctx, conn.(*session))
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				s.endSession(conn.(*session))
			}
		},
	}
}

func (s *server) newRouter() http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, handler errorHandler) { mux.Handle(pattern, s.guardRequests(handler)) }
	for pattern, handler := range map[string]apiHandler{
		"GET /v1/groups":                            handleListGroups,
		"PUT /v1/groups/{name}":                     handleCreateGroup,
		"GET /v1/groups/{name}":                     handleGetGroup,
		"DELETE /v1/groups/{name}":                  handleDeleteGroup,
		appendPattern:                               handleAppendRecord,
		"GET /v1/groups/{name}/records":             handleReadPage,
		"GET /v1/groups/{name}/records/{offset}":    handleGetRecord,
		"POST /v1/groups/{name}/truncate":           handleTruncate,
		"PUT /v1/groups/{name}/cursors/{cursor}":    handleSetCursor,
		"DELETE /v1/groups/{name}/cursors/{cursor}": handleDeleteCursor,
		"POST /v1/groups/{name}/fence":              handleFence,
		"POST /v1/groups/{name}/seal":               handleSeal,
		"PUT /v1/groups/{name}/placement":           handleSetPlacement,
		"PUT /v1/groups/{name}/retention":           handleSetRetention,
	} {
		handle(pattern, s.bindInstance(handler))
	}
	mux.Handle("GET /{$}", s.newStatusPageHandler())
	// Health checks bypass the limits and need no credentials.
	mux.HandleFunc("GET /healthz", s.handleLiveness)
	mux.HandleFunc("GET /readyz", s.handleReadiness)

	handle("GET /metrics", s.restrictHandler(requireAnywhere(security.RoleRead), s.metrics.newHandler()))
	adminOnly := requireOnCluster(security.RoleAdmin)
	handle("GET /debug/pprof/", s.restrictHandler(adminOnly, http.HandlerFunc(pprof.Index)))
	handle("GET /debug/pprof/profile", s.restrictHandler(adminOnly, http.HandlerFunc(pprof.Profile)))
	handle("GET /debug/pprof/trace", s.restrictHandler(adminOnly, http.HandlerFunc(pprof.Trace)))
	if s.faultControls != nil {
		handle(faultfs.ControlPath, s.restrictHandler(adminOnly, s.faultControls))
	}
	handle("/", refuseUnknownRoute)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// ServeMux redirects to the cleaned path, which turns the deletion of the cursor ".." into that of its group.
		if escaped := r.URL.EscapedPath(); r.Method != http.MethodGet && r.Method != http.MethodHead && path.Clean(escaped) != escaped {
			s.guardRequests(refuseUnknownRoute)(w, r)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func refuseUnknownRoute(_ http.ResponseWriter, r *http.Request) error {
	return api.Refusedf(api.Code_CODE_NOT_FOUND, "no route for %s %.200q", r.Method, r.URL.Path)
}

// handleReadiness reports whether another node may stop. With the parameter "serving", it reports only whether this one takes requests.
func (s *server) handleReadiness(w http.ResponseWriter, r *http.Request) {
	current, err := s.getInstance()
	if err == nil && s.draining.Load() {
		err = api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s is stopping", s.config.Advertise)
	}
	if err == nil && !r.URL.Query().Has("serving") {
		err = cmp.Or(current.node.CheckCaughtUp(), current.placement.CheckReplicasComplete())
	}
	if err != nil {
		writeError(w, api.AsError(err))
		return
	}
	fmt.Fprintln(w, "ready")
}

// guardRequests applies the checks that all routes share, and reports errors.
func (s *server) guardRequests(handler errorHandler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		// Without this, writing an early response would first wait for the body.
		_ = http.NewResponseController(w).EnableFullDuplex()
		err := s.admitRequest(r)
		if err == nil {
			err = s.runHTTPCall(handler, w, r)
		}
		if err != nil && r.Pattern == appendPattern {
			s.metrics.countFailedRequest(err, r.Header.Values(originKey))
		}
		if _, isWritten := errors.AsType[relayedError](err); err != nil && !isWritten {
			failure := api.AsError(s.metrics.countError(err))
			if r.Method == http.MethodGet {
				failure = failure.CloneVT()
				failure.Outcome = api.Outcome_OUTCOME_REFUSED
			}
			writeError(w, failure)
		}
		discardBody(w, r)
	}
}

// admitRequest enforces the connection limit, and keeps web pages from using a
// browser's client certificate or its access to loopback.
func (s *server) admitRequest(r *http.Request) error {
	switch caller := getSession(r.Context()); {
	case caller.refusal == nil || caller.isOverLimit && isControlRoute(r.Pattern):
	case !caller.isOverLimit && r.Method != http.MethodGet && strings.Contains(r.Pattern, " /v1/groups/"):
		// call.authorize returns the refusal once the request is parsed, so that the audit log names it.
	default:
		return caller.refusal
	}
	if err := new(http.CrossOriginProtection).Check(r); err != nil {
		return api.Refusedf(api.Code_CODE_PERMISSION_DENIED, "%v", err)
	}
	// DNS rebinding makes a page same-origin with a node that relies on loopback alone.
	host := strings.Trim(getHost(r.Host), "[]")
	isOwnHost := host == "" || host == "localhost" || host == getHost(s.config.Advertise) || net.ParseIP(host) != nil
	if s.credentials == nil && !s.config.Insecure && !isOwnHost {
		return api.Refusedf(api.Code_CODE_PERMISSION_DENIED, "unexpected Host %.200q: use %s, or start the node with --insecure", r.Host, s.config.Advertise)
	}
	return nil
}

func (s *server) restrictHandler(check rule, handler http.Handler) errorHandler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := check(getSession(r.Context()), nil); err != nil {
			return err
		}
		// The store holds the revoked certificates.
		if _, err := s.getInstance(); err != nil && s.credentials != nil {
			return err
		}
		if err := reserveReport(r, pageBytes, memory.PrioritySmall); err != nil {
			return err
		}
		handler.ServeHTTP(w, r)
		return nil
	}
}

func (s *server) bindInstance(handler apiHandler) errorHandler {
	return func(w http.ResponseWriter, r *http.Request) error {
		current, err := s.getInstance()
		if err != nil {
			return err
		}
		c, err := newCall(current, w, r)
		if err != nil {
			return err
		}
		// The target of a redirect logs the request.
		if err = handler(c); w.Header().Get("Location") == "" {
			s.auditRequest(r.Context(), c.method, c.message, err)
		}
		return err
	}
}

package server

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/dial"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// requestTimeout bounds one step of an HTTP request that transfers no payload.
	requestTimeout = 8 * time.Second

	// hopParameter counts redirects. Nodes can briefly disagree about the leader,
	// so later hops are delayed, and the request fails before a client's own limit does.
	hopParameter = "hops"
	maxHopCount  = 8
	hopDelay     = 100 * time.Millisecond

	maxIdleConnectionsPerNode = 64
)

// routedOperation is an HTTP request that only the group's leader, or only a replica, can serve.
type routedOperation struct {
	// attempt runs it on this node and writes the response if it succeeds.
	attempt func(groupID uint64) error
	// At most one of these is set. They are the body that is forwarded.
	bufferedBody []byte
	streamedBody io.Reader
	// isTail means that the response never finishes by itself, so a node that stops does not wait for it.
	isTail bool
	// isResent means that only this node has the body, so neither the client nor the entry node can try another.
	isResent bool
}

// route runs operation here, or passes it to the node that can.
func (c *call) route(operation routedOperation) error {
	mayProxy, err := parseRouting(cmp.Or(c.request.Header.Get(api.RoutingKey), api.RoutingForward))
	if err != nil {
		return err
	}
	c.placement.WaitForNameCheck()
	routed := &routedCall{
		group: c.group, groupID: c.groupID, runLocally: operation.attempt,
		isRead: c.request.Method == http.MethodGet || c.request.Method == http.MethodHead,
		// The source of a chunked body is usually a pipe, which the client cannot rewind to follow a redirect.
		isRedirected: !mayProxy && c.request.ContentLength >= 0 && !operation.isResent,
		actsAsEntry:  operation.isResent,
	}
	routed.forward = func(next hop, _ uint64) error {
		switch {
		case c.hopCount >= maxHopCount:
			return api.Refusedf(api.Code_CODE_UNAVAILABLE, "the request has passed %d nodes", c.hopCount)
		case !routed.isRedirected:
			return c.proxy(routed, next, operation)
		default:
			wakeup.Sleep(c.request.Context(), time.Duration(max(c.hopCount, 1)-1)*hopDelay)
			return c.redirect(next.link.address)
		}
	}
	return c.router.route(c.request.Context(), routed)
}

// getForwardURL returns this request's URL on another node of this cluster.
func (c *call) getForwardURL(address string) *url.URL {
	query := c.request.URL.Query()
	query.Set(hopParameter, strconv.FormatUint(c.hopCount+1, 10))
	query.Set(clusterIDParameter, api.FormatID(c.node.ClusterID()))
	return &url.URL{Scheme: c.server.getScheme(), Host: address, Path: c.request.URL.Path, RawPath: c.request.URL.RawPath, RawQuery: query.Encode()}
}

func (c *call) redirect(address string) error {
	c.writer.Header().Set("Location", c.getForwardURL(address).String())
	failure := api.Refusedf(api.Code_CODE_NOT_LEADER, "node %s serves group %q; follow the redirect (curl -L)", address, c.group)
	writeJSON(c.writer, http.StatusTemporaryRedirect, encodeError(failure))
	return nil
}

func (s *server) getScheme() string {
	if s.credentials != nil {
		return "https"
	}
	return "http"
}

func (s *server) newPeerHTTPTransport() *http.Transport {
	dialHTTP := func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := s.dialNode(ctx, address, protocolHTTP)
		if err == nil {
			// The link's probes use other connections, so they miss the loss of this one.
			dial.SetSilenceTimeout(conn, requestTimeout)
		}
		return conn, err
	}
	return &http.Transport{
		DialContext: dialHTTP, DialTLSContext: dialHTTP,
		MaxIdleConnsPerHost: maxIdleConnectionsPerNode, IdleConnTimeout: httpIdleTimeout / 4, DisableCompression: true,
		// A leader asks for the body of an upload only when it admits that.
		ExpectContinueTimeout: commitIdleTimeout,
	}
}

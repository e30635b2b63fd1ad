package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/dial"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// requestTimeout bounds one step of an HTTP request that transfers no payload.
	requestTimeout = 8 * time.Second
	// electionTimeout is how long a request waits for its group to have a reachable leader.
	electionTimeout  = 4 * time.Second
	routeRetryDelay  = 25 * time.Millisecond
	nodeProbeTimeout = 500 * time.Millisecond

	// nodeAddressHeader names the advertised address of the node that answers another node's probe.
	nodeAddressHeader = "Sidelog-Node-Address"

	// hopParameter counts redirects. Nodes can briefly disagree about the leader,
	// so later hops are delayed, and the request fails before a client's own limit does.
	hopParameter = "hops"
	maxHopCount  = 8
	hopDelay     = 100 * time.Millisecond
)

// routedOperation is a request that only the group's leader, or only a replica, can serve.
type routedOperation struct {
	// attempt runs it on this node and writes the response if it succeeds.
	attempt func(groupID uint64) error
	// forward passes it to another node. The default is a redirect.
	forward func(address string) error
}

// finalError marks a failure that route must not retry, whatever its code.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// route runs operation here, or passes it to the node that can. While the group
// has no reachable leader it retries, for up to electionTimeout. Only refused
// attempts are repeated or passed on, so a write is never applied twice.
func (c *call) route(operation routedOperation) error {
	if operation.forward == nil {
		operation.forward = c.redirect
	}
	c.placement.WaitForNameCheck()
	ctx, cancel := context.WithTimeout(c.request.Context(), electionTimeout)
	defer cancel()
	for {
		err := operation.attempt(c.groupID)
		if _, isFinal := errors.AsType[finalError](err); err == nil || isFinal {
			return err
		}
		failure := api.AsError(err)
		if failure.Outcome != api.Outcome_OUTCOME_REFUSED && c.request.Method != http.MethodGet {
			return failure
		}
		candidates, err := c.findCandidates(ctx, failure)
		if api.GetCode(err) == api.Code_CODE_UNAVAILABLE { // The meta group may be electing a leader.
			failure = api.AsError(err)
		} else if err != nil {
			return err
		}
		for _, address := range candidates {
			if c.hopCount < maxHopCount && c.isOtherLiveNode(ctx, address) {
				wakeup.Sleep(ctx, time.Duration(max(c.hopCount, 1)-1)*hopDelay)
				return operation.forward(address)
			}
		}
		if !wakeup.Sleep(ctx, routeRetryDelay) {
			return api.Refusedf(api.Code_CODE_UNAVAILABLE, "group %q has had no reachable leader with a majority for %s: %s", c.group, electionTimeout, failure.Message)
		}
	}
}

// findCandidates returns the nodes that may succeed where this one failed, best
// first. No candidate means "retry here"; an error other than UNAVAILABLE ends the request.
func (c *call) findCandidates(ctx context.Context, failure *api.Error) ([]string, error) {
	switch failure.Code {
	case api.Code_CODE_NOT_LEADER, api.Code_CODE_UNAVAILABLE:
		return []string{failure.LeaderAddress}, nil
	case api.Code_CODE_REPLICA_NOT_FOUND, api.Code_CODE_GROUP_NOT_FOUND:
	default:
		return nil, failure
	}
	// GROUP_NOT_FOUND can come from the replica of a deleted group whose name is in use again.
	route, err := getSingleRoute(c.placement.ResolveGroups(ctx, &api.ResolveGroupsRequest{Groups: []string{c.group}}))
	switch {
	case err != nil:
		cause := api.AsError(err)
		return nil, api.Refusedf(cause.Code, "%s", cause.Message)
	case c.groupID != 0 && c.groupID != route.GroupId:
		return nil, api.Refusedf(api.Code_CODE_GROUP_NOT_FOUND, "group %q with ID %d does not exist; that name has ID %d", c.group, c.groupID, route.GroupId)
	case c.groupID != 0 && failure.Code == api.Code_CODE_GROUP_NOT_FOUND:
		return nil, failure
	case c.groupID == 0 && slices.Contains(route.Replicas, c.server.config.Advertise):
		c.groupID = route.GroupId
		return nil, nil
	}
	return append([]string{route.Leader}, route.Replicas...), nil
}

// getSingleRoute unwraps the response to a request for one group.
func getSingleRoute(routes *api.Routes, err error) (*api.Route, error) {
	if err != nil {
		return nil, err
	}
	route := routes.Routes[0]
	if route.Error != nil {
		return nil, route.Error
	}
	return route, nil
}

// isOtherLiveNode probes address, because a follower still names a leader that
// has just died, and a client cannot recover from a redirect to it.
func (c *call) isOtherLiveNode(ctx context.Context, address string) bool {
	return address != "" && address != c.server.config.Advertise && c.server.probeNode(ctx, address, c.node.ClusterID())
}

// probeNode reports whether the node of clusterID that advertises address answers there.
func (s *server) probeNode(ctx context.Context, address string, clusterID uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, nodeProbeTimeout)
	defer cancel()
	var conn net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn = info.Conn }})
	target := url.URL{Scheme: s.getScheme(), Host: address, Path: "/healthz"}
	probe, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return false
	}
	probe.Header.Set(api.ClusterIDKey, api.FormatID(clusterID))
	response, err := s.peerHTTP.RoundTrip(probe)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	// Forwarded requests share these connections, so one to the wrong node must not return to the pool.
	if response.StatusCode != http.StatusOK || cmp.Or(response.Header.Get(nodeAddressHeader), address) != address {
		dial.Demote(conn.RemoteAddr())
		conn.Close()
		return false
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil
}

func (s *server) handleLiveness(w http.ResponseWriter, r *http.Request) {
	if getSession(r.Context()).identity.IsNode() {
		w.Header().Set(nodeAddressHeader, s.config.Advertise)
	}
	fmt.Fprintln(w, "ok")
}

// getForwardURL returns this request's URL on another node of this cluster.
func (c *call) getForwardURL(address string) *url.URL {
	query := c.request.URL.Query()
	query.Set(hopParameter, strconv.FormatUint(c.hopCount+1, 10))
	query.Set(clusterIDParameter, api.FormatID(c.node.ClusterID()))
	return &url.URL{Scheme: c.server.getScheme(), Host: address, Path: c.request.URL.Path, RawQuery: query.Encode()}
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
		return s.dialNode(ctx, address, protocolHTTP)
	}
	return &http.Transport{
		DialContext: dialHTTP, DialTLSContext: dialHTTP,
		MaxIdleConnsPerHost: 8, IdleConnTimeout: httpIdleTimeout / 4, DisableCompression: true,
	}
}

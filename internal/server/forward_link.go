package server

// A follower still names a leader that has just died, and a write that is sent to
// it has an unknown outcome. A request is therefore forwarded only to a node that
// has just answered a probe. While calls are open the probes continue, and one that
// fails closes the link and ends those calls.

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
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/keepalive"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/dial"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// A link in use is probed every probeInterval, and is live for probeValidity after an answer.
	probeInterval = 400 * time.Millisecond
	probeValidity = 2 * probeInterval
	// probeTimeout includes a new connection. A request waits only for the probe's first probeWaitTimeout, and tries other nodes meanwhile.
	probeTimeout     = 3 * time.Second
	probeWaitTimeout = 250 * time.Millisecond
	linkIdleTimeout  = time.Minute

	// nodeAddressHeader names the advertised address of the node that answers another node's probe.
	nodeAddressHeader = "Sidelog-Node-Address"
)

var errNoAnswer = errors.New("it does not answer a health check")

// trafficClass selects one of a link's gRPC connections. Small writes never queue behind
// payloads, and the eviction of a stalled reader, which closes its connection, ends no write.
type trafficClass int

const (
	trafficSmall trafficClass = iota
	trafficBulk
	trafficPages
	trafficDownloads
	trafficClassCount
)

// getWindowBytes returns what a stream of this class buffers ahead of its reader.
func (c trafficClass) getWindowBytes() int32 {
	if c == trafficDownloads {
		return api.MaxChunkBytes
	}
	return initialWindowBytes
}

// peerLinks holds the links to the nodes to which this one forwards.
type peerLinks struct {
	instance *instance
	ctx      context.Context
	closeAll context.CancelFunc

	mutex sync.Mutex
	links map[string]*peerLink
}

func newPeerLinks(current *instance) *peerLinks {
	ctx, cancel := context.WithCancel(context.Background())
	return &peerLinks{instance: current, ctx: ctx, closeAll: cancel, links: map[string]*peerLink{}}
}

// getLink returns nil if address is empty or this node's own.
func (p *peerLinks) getLink(address string) *peerLink {
	if address == "" || address == p.instance.server.config.Advertise {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	link := p.links[address]
	if link == nil || link.ctx.Err() != nil {
		link = &peerLink{instance: p.instance, address: address, useTime: time.Now(), pendingDownloads: make(chan struct{}, p.instance.server.clientMemory.getPendingDownloadsPerLink())}
		link.ctx, link.close = context.WithCancel(p.ctx)
		p.links[address] = link
		go link.monitor()
	}
	return link
}

// waitForLink returns nil unless another node is live at address.
func (p *peerLinks) waitForLink(ctx context.Context, address string) *peerLink {
	link := p.getLink(address)
	if link == nil || link.useIfLive() {
		return link
	}
	if probe := link.startProbe(); !link.waitForProbe(ctx, probe, probe.startTime.Add(probeWaitTimeout)) {
		return nil
	}
	return link
}

// peerLink holds the connections to one node, until that fails a probe or is idle.
type peerLink struct {
	instance *instance
	address  string
	ctx      context.Context
	close    context.CancelFunc
	// pendingDownloads has a token for each download that awaits its first response.
	pendingDownloads chan struct{}

	mutex               sync.Mutex
	answerTime, useTime time.Time
	callCount           int
	// probe is nil unless one is running.
	probe    *linkProbe
	channels [trafficClassCount]*grpc.ClientConn
}

type linkProbe struct {
	startTime time.Time
	done      chan struct{}
}

// useIfLive reports whether the node has just answered, and keeps the probes running.
func (l *peerLink) useIfLive() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.useTime = time.Now()
	return l.useTime.Sub(l.answerTime) < probeValidity && l.ctx.Err() == nil
}

// confirmLiveness waits for another probe, but not beyond the validity of the last answer.
func (l *peerLink) confirmLiveness(ctx context.Context) bool {
	probe := l.startProbe()
	l.mutex.Lock()
	expiryTime := l.answerTime.Add(probeValidity)
	l.mutex.Unlock()
	return l.waitForProbe(ctx, probe, expiryTime)
}

func (l *peerLink) waitForProbe(ctx context.Context, probe *linkProbe, deadline time.Time) (isLive bool) {
	select {
	case <-probe.done:
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return l.useIfLive()
}

// startProbe returns the running probe, or starts one.
func (l *peerLink) startProbe() *linkProbe {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.probe == nil {
		l.probe = &linkProbe{startTime: time.Now(), done: make(chan struct{})}
		go l.runProbe()
	}
	return l.probe
}

func (l *peerLink) runProbe() {
	if !l.instance.server.probeNode(l.ctx, l.address, l.instance.node.ClusterID()) {
		l.close()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	close(l.probe.done)
	l.answerTime, l.probe = time.Now(), nil
}

// monitor probes the node while the link is in use, and closes the connections when the link ends.
func (l *peerLink) monitor() {
	for wakeup.Sleep(l.ctx, probeInterval) {
		l.mutex.Lock()
		idleDuration, hasCalls := time.Since(l.useTime), l.callCount > 0
		l.mutex.Unlock()
		if hasCalls || idleDuration < probeValidity {
			<-l.startProbe().done
		} else if idleDuration > linkIdleTimeout {
			l.close()
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, channel := range l.channels {
		if channel != nil {
			_ = channel.Close() // It fails only if the channel is already closed.
		}
	}
}

// beginCall returns a context that also ends with the link. The caller must call endCall.
func (l *peerLink) beginCall(ctx context.Context) (_ context.Context, endCall func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(l.ctx, cancel)
	l.addCalls(1)
	return ctx, sync.OnceFunc(func() {
		stop()
		cancel()
		l.addCalls(-1)
	})
}

func (l *peerLink) addCalls(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callCount += count
}

func (l *peerLink) getChannel(class trafficClass) (_ *grpc.ClientConn, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err = l.ctx.Err(); err == nil && l.channels[class] == nil {
		bufferBytes := writeBufferBytes
		if class == trafficBulk || class == trafficDownloads {
			bufferBytes = readBufferBytes
		}
		l.channels[class], err = grpc.NewClient("passthrough:///"+l.address, append(l.instance.server.getGRPCDialOptions(),
			grpc.WithNoProxy(), grpc.WithDisableRetry(), grpc.WithIdleTimeout(linkIdleTimeout),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)),
			grpc.WithStaticStreamWindowSize(class.getWindowBytes()), grpc.WithStaticConnWindowSize(connectionWindowBytes),
			grpc.WithReadBufferSize(bufferBytes), grpc.WithWriteBufferSize(bufferBytes),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: minRouteRetryDelay, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxRouteRetryDelay},
				MinConnectTimeout: probeTimeout,
			}))...)
	}
	return l.channels[class], err
}

// newConnectionError returns the failure of an attempt that the node did not answer.
func (l *peerLink) newConnectionError(wasSent bool, cause error) *api.Error {
	if l.ctx.Err() != nil {
		cause = errNoAnswer
	}
	failure := api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s cannot forward the request to node %s: %v", l.instance.server.config.Advertise, l.address, cause)
	if wasSent {
		failure.Outcome = api.Outcome_OUTCOME_UNKNOWN
	}
	return failure
}

// probeNode reports whether the node of clusterID that advertises address answers there.
func (s *server) probeNode(ctx context.Context, address string, clusterID uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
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

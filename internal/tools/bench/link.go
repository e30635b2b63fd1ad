package bench

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/tools/bench/workload"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// HasEmulatedLinks reports whether Run must be called under devcluster.RunIsolated.
func (c Config) HasEmulatedLinks() bool { return c.Link.RateMbit > 0 }

// getClientLink defaults to the rate at which the nodes together can receive 3 copies.
func (c Config) getClientLink() devcluster.Link {
	link := c.Link
	link.RateMbit = cmp.Or(c.ClientLinkRateMbit, link.RateMbit*float64(c.NodeCount)/3)
	return link
}

// computeLinkFigures derives the goodput that plain TCP would allow with evenly
// spread traffic, after the data of the small writes. Their framing, their
// acknowledgements and all reads but the consumers' count against the efficiency.
func (r *Report) computeLinkFigures(window workload.Span) {
	config := r.Config
	if config.LinkBandwidthMiB == 0 {
		return
	}
	smallMiB := float64(r.Seconds.Sum(window).SmallBytes) / workload.Mebibyte / window.GetSeconds()
	replicaCount, consumerCount := 3+2*config.FiveReplicaShare, float64(config.ConsumerCount)
	nodesMiB := config.LinkBandwidthMiB * float64(len(r.Nodes))
	receiveLimit := nodesMiB/replicaCount - smallMiB
	sendLimit := (nodesMiB - (replicaCount-1)*smallMiB) / (replicaCount - 1 + consumerCount)
	roofline := min(receiveLimit, sendLimit)
	if clientsMiB := config.ClientBandwidthMiB; clientsMiB > 0 {
		roofline = min(roofline, clientsMiB-smallMiB, clientsMiB/max(consumerCount, 1))
	}
	if roofline > 0 {
		r.LinkRooflineMiBPerSecond, r.LinkEfficiency = &roofline, new(r.ImportMiBPerSecond/roofline)
	}
}

const (
	// minProbeStreamCount keeps one core or one TCP window from limiting a probe with few peers.
	minProbeStreamCount = 8
	probeBufferBytes    = 256 << 10
)

// LinkProbe measures plain TCP in both directions at once. Each of Peers runs a
// probe with the same StartAt and Duration, and with Own among its peers.
type LinkProbe struct {
	Own netip.AddrPort
	// Peers may include Own, which is skipped.
	Peers    []netip.AddrPort
	StartAt  time.Time
	Duration time.Duration
}

// LinkResult holds one machine's rates.
type LinkResult struct {
	SentMiBPerSecond     float64 `json:"sent_mib_per_s"`
	ReceivedMiBPerSecond float64 `json:"received_mib_per_s"`
}

// Run fails if a peer does not accept a connection.
func (p LinkProbe) Run(ctx context.Context) (LinkResult, error) {
	p.Peers = slices.DeleteFunc(slices.Clone(p.Peers), func(peer netip.AddrPort) bool { return peer == p.Own })
	if len(p.Peers) == 0 || p.Duration < time.Second || time.Until(p.StartAt) <= 0 {
		return LinkResult{}, fmt.Errorf("expected a peer, a duration of at least 1s and a start time in the future, not %d peers, %v and %s",
			len(p.Peers), p.Duration, p.StartAt.Format(time.RFC3339))
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(p.Own))
	if err != nil {
		return LinkResult{}, err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer listener.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var sentBytes, receivedBytes atomic.Int64
	tasks.Go(func() { p.receiveStreams(ctx, listener, &receivedBytes) })

	workload.SleepUntil(ctx, p.StartAt)
	for _, peer := range slices.Repeat(p.Peers, (minProbeStreamCount-1)/len(p.Peers)+1) {
		tasks.Go(func() {
			if err := p.sendStream(ctx, peer, &sentBytes); err != nil {
				cancel(err)
			}
		})
	}
	workload.SleepUntil(ctx, p.StartAt.Add(p.Duration/10))
	sentBytes.Store(0)
	receivedBytes.Store(0)
	if !workload.SleepUntil(ctx, time.Now().Add(p.Duration)) {
		return LinkResult{}, context.Cause(ctx)
	}
	scale := 1 / p.Duration.Seconds() / workload.Mebibyte
	return LinkResult{float64(sentBytes.Load()) * scale, float64(receivedBytes.Load()) * scale}, nil
}

func (p LinkProbe) sendStream(ctx context.Context, peer netip.AddrPort, sentBytes *atomic.Int64) error {
	dialer := net.Dialer{Timeout: p.Duration / 2}
	conn, err := dialer.DialTCP(ctx, "tcp", netip.AddrPortFrom(p.Own.Addr(), 0), peer)
	if err == nil {
		countTransfers(ctx, conn, conn.Write, sentBytes)
	}
	return err
}

// receiveStreams returns once listener is closed and ctx has ended.
func (p LinkProbe) receiveStreams(ctx context.Context, listener net.Listener, receivedBytes *atomic.Int64) {
	var streams sync.WaitGroup
	defer streams.Wait()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		remote := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
		if slices.ContainsFunc(p.Peers, func(peer netip.AddrPort) bool { return peer.Addr() == remote }) {
			streams.Go(func() { countTransfers(ctx, conn, conn.Read, receivedBytes) })
		} else {
			_ = conn.Close()
		}
	}
}

// countTransfers repeats transfer, a method of conn, until either end stops, and closes conn.
func countTransfers(ctx context.Context, conn net.Conn, transfer func([]byte) (int, error), totalBytes *atomic.Int64) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	buffer := make([]byte, probeBufferBytes)
	workload.Record{ID: 1}.Fill(buffer, 0)
	for {
		sizeBytes, err := transfer(buffer)
		if totalBytes.Add(int64(sizeBytes)); err != nil {
			return
		}
	}
}

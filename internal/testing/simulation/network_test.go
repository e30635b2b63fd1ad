package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/replica"
)

const (
	detectorInterval = 200 * time.Millisecond
	suspectTimeout   = time.Second
	maxStaleDelay    = 5 * time.Second
)

type link struct{ from, to uint64 }

type network struct {
	maxDelay time.Duration
	// staleProbability is the chance that an envelope is delayed by up to maxStaleDelay.
	lossProbability, duplicateProbability, staleProbability float64
	// lieProbability is the chance that one detector inverts one verdict for one interval.
	lieProbability float64
	// raceProbability is the chance that an input of a Set changes after one call of its Host.
	raceProbability float64
	// reportsLoss says that a loss causes a StoreReconnected event, as it does over TCP.
	reportsLoss bool
	// reachesSuspects delivers envelopes to a suspected peer, which the transport drops.
	reachesSuspects bool
	cutLinks        []link
	// shouldDrop, if set, sees every envelope that is sent.
	shouldDrop func(from, to *node, envelope *replica.Envelope) bool
}

// peerView is what a node's failure detector knows about one peer.
type peerView struct {
	status          replica.StoreStatus
	bootID          uint64
	silentTime      time.Duration
	hasLostEnvelope bool
	// isFrozen keeps the detector from changing status.
	isFrozen bool
	// afterRead, if set, runs after each time that the Set reads status, as another goroutine could.
	afterRead func()
}

func (n *node) getPeer(storeID uint64) *peerView {
	if n.peers[storeID] == nil {
		n.peers[storeID] = &peerView{status: replica.StoreStatus{Live: true}}
	}
	return n.peers[storeID]
}

func (n *node) GetStore(storeID uint64) replica.StoreStatus {
	if storeID == n.id {
		isStalled := n.isCommitting && n.c.now-n.commitStart > stallThreshold
		return replica.StoreStatus{Live: true, Stalled: isStalled, Draining: n.isDraining, Degraded: n.isDegraded, Space: n.files.GetSpaceLevel()}
	}
	return n.getPeer(storeID).status
}

func (c *cluster) isCut(from, to *node) bool {
	return slices.Contains(c.network.cutLinks, link{from.id, to.id})
}

// areConnected reports whether a round trip between the nodes can complete.
func (c *cluster) areConnected(a, b *node) bool {
	return a.isUp() && b.isUp() && !a.isPaused && !b.isPaused && !c.isCut(a, b) && !c.isCut(b, a)
}

// isolate cuts every link between side and the other nodes.
func (c *cluster) isolate(side ...*node) {
	for _, inside := range side {
		for _, outside := range c.nodes {
			if !slices.Contains(side, outside) {
				c.network.cutLinks = append(c.network.cutLinks, link{inside.id, outside.id}, link{outside.id, inside.id})
			}
		}
	}
}

func (c *cluster) healPartitions() { c.network.cutLinks = nil }

func (n *node) Send(storeID uint64, envelope *replica.Envelope) {
	c, to, frame := n.c, n.c.getNode(storeID), envelope.AppendTo(nil)
	n.checkEnvelope(to, envelope)
	c.hashEvent(frame)
	isDropped := c.network.shouldDrop != nil && c.network.shouldDrop(n, to, envelope)
	isDropped = isDropped || !to.isUp() || c.isCut(n, to) || c.drawBool(c.network.lossProbability)
	isDropped = isDropped || (!c.network.reachesSuspects && !n.GetStore(storeID).Live)
	if *printsTrace {
		fmt.Printf("%12v send %d->%d %s dropped=%t\n", c.now, n.id, storeID, describeEnvelope(envelope), isDropped)
	}
	if isDropped {
		n.getPeer(storeID).hasLostEnvelope = c.network.reportsLoss
		return
	}
	c.deliverFrame(n, to, frame)
	if c.drawBool(c.network.duplicateProbability) {
		c.deliverFrame(n, to, slices.Clone(frame))
	}
}

// deliverFrame delivers to whichever process the node runs by then, even a later one.
func (c *cluster) deliverFrame(from, to *node, frame []byte) {
	delay := c.drawDelay(c.network.maxDelay)
	if c.drawBool(c.network.staleProbability) {
		delay = c.drawDelay(maxStaleDelay)
	}
	c.schedule(delay, func() {
		to.post(func() {
			envelope, rest, err := to.decoder.Decode(frame)
			c.checkNoError(err, "decode envelope")
			c.check(len(rest) == 0, "codec", "%d bytes follow the envelope", len(rest))
			to.set.Receive(from.id, envelope)
		})
	})
}

func describeEnvelope(e *replica.Envelope) string {
	return fmt.Sprintf("group=%d %s from=%d to=%d term=%d index=%d log_term=%d entries=%d commit=%d/%d reject=%t blocked=%t",
		e.GroupID, e.Kind, e.From, e.To, e.Term, e.Index, e.LogTerm, len(e.Entries), e.Commit, e.SenderCommit, e.Reject, e.Blocked)
}

func (c *cluster) runDetectors() bool {
	for _, n := range c.nodes {
		for _, peer := range c.nodes {
			if n.isUp() && !n.isPaused && peer != n && !n.getPeer(peer.id).isFrozen {
				n.pingPeer(peer)
				n.observeClock(peer)
			} else if n.isUp() && !n.isPaused && peer == n {
				n.observeClock(n)
			}
		}
	}
	return true
}

// pingPeer updates the node's view of peer and posts the events that the transport would.
func (n *node) pingPeer(peer *node) {
	view := n.getPeer(peer.id)
	previous := view.status
	postEvent := func(event replica.StoreEvent) { n.post(func() { n.set.HandleStoreEvent(peer.id, event) }) }
	if view.silentTime += detectorInterval; n.c.areConnected(n, peer) {
		view.status, view.silentTime = peer.GetStore(peer.id), 0
		if view.bootID != 0 && view.bootID != peer.bootID {
			postEvent(replica.StoreRestarted)
		}
		if view.bootID != peer.bootID || !previous.Live || view.hasLostEnvelope {
			postEvent(replica.StoreReconnected)
		}
		view.bootID, view.hasLostEnvelope = peer.bootID, false
	}
	view.status.Live = (view.silentTime <= suspectTimeout) != (n.c.network.lieProbability > 0 && n.c.drawBool(n.c.network.lieProbability))
	if view.status != previous {
		postEvent(replica.StoreChanged)
	}
}

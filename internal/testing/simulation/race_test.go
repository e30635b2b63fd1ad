package simulation

import (
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// racingHost is the Host that a Set sees. After any of its calls, it may change any input that
// another goroutine of a real node can change. The harness itself calls the node's methods.
type racingHost struct{ *node }

// racingDefaultRetention has a limit that is never reached, so it changes no answer.
var racingDefaultRetention = &api.Retention{MaxBytes: 1 << 40}

// raceState holds the inputs of a node that only racingHost changes.
type raceState struct {
	// ownStatus replaces the node's own status, and isBacklogInverted its backlog, until raceEnd.
	ownStatus         replica.StoreStatus
	isBacklogInverted bool
	raceEnd           time.Duration
	defaultRetention  *api.Retention
	// hasFormerVersion means that the node has not heard of the active cluster version.
	hasFormerVersion bool
	// These name the payload that the node staged last.
	stagedGroupID     uint64
	stagedPayloadInfo *pb.PayloadInfo
}

func (h racingHost) isRacing() bool { return h.c.network.raceProbability > 0 }

func (h racingHost) GetStore(storeID uint64) replica.StoreStatus {
	defer h.changeInput(storeID)
	if storeID == h.id && h.c.now < h.race.raceEnd {
		return h.race.ownStatus
	}
	if view := h.peers[storeID]; view != nil && view.afterRead != nil {
		defer view.afterRead()
	}
	return h.node.GetStore(storeID)
}

func (h racingHost) IsBacklogged() bool {
	defer h.changeInput(h.id)
	return h.node.IsBacklogged() != (h.race.isBacklogInverted && h.c.now < h.race.raceEnd)
}

func (h racingHost) GetDefaultRetention() *api.Retention {
	defer h.changeInput(h.id)
	if h.race.defaultRetention != nil {
		return h.race.defaultRetention
	}
	return h.node.GetDefaultRetention()
}

func (h racingHost) GetClusterVersion() uint32 {
	defer h.changeInput(h.id)
	if h.race.hasFormerVersion && h.isRacing() {
		return 1
	}
	return h.node.GetClusterVersion()
}

func (h racingHost) GetClock(storeID uint64) *clock.Observation {
	defer h.changeInput(storeID)
	return h.node.GetClock(storeID)
}

func (h racingHost) Now() time.Time {
	defer h.changeInput(h.id)
	return h.node.Now()
}

func (h racingHost) Submit(write *logstore.Write) {
	defer h.changeInput(h.id)
	h.node.Submit(write)
}

func (h racingHost) Send(storeID uint64, e *replica.Envelope) {
	defer h.changeInput(storeID)
	h.node.Send(storeID, e)
	isFromLeader := e.Kind == raftgroup.KindAppend || e.Kind == raftgroup.KindHeartbeat
	if isFromLeader && h.isRacing() && h.c.drawBool(h.c.network.raceProbability) {
		h.sendUnlimitedKeepalive(h.c.getNode(storeID), e)
	}
}

// sendUnlimitedKeepalive sends what a leader of wire version 1 can: a keepalive whose
// commit index ignores the follower's match index. e is any envelope of that leader.
func (n *node) sendUnlimitedKeepalive(to *node, e *replica.Envelope) {
	n.c.record("unlimited keepalive", "store %d to %d, commit %d", n.id, to.id, e.SenderCommit)
	keepalive := replica.Envelope{GroupID: e.GroupID, Kind: raftgroup.KindKeepalive, From: e.From, To: e.To, Term: e.Term, Commit: e.SenderCommit}
	n.c.deliverFrame(n, to, keepalive.AppendTo(nil))
}

// changeInput prefers the store that the last call named, since that is the likeliest to be read again.
func (h racingHost) changeInput(storeID uint64) {
	c := h.c
	if !h.isRacing() || !c.drawBool(c.network.raceProbability) {
		return
	}
	c.counts["race"]++
	switch c.random.IntN(10) {
	case 0:
		h.wall.move(c.drawDelay(maxTurnDelay))
		h.observeClock(h.node)
		h.observeClock(c.drawNode())
	case 1:
		h.race.defaultRetention = drawElement(c, nil, racingDefaultRetention)
		h.race.hasFormerVersion = h.race.hasFormerVersion && c.drawBool(0.8)
	case 2:
		h.changeStore(c.drawNode().id)
	case 3:
		h.expireStagedPayload()
	default:
		h.changeStore(storeID)
	}
}

// expireStagedPayload ends a grace period early. Only a pin or a reference then keeps the file (I4).
func (h racingHost) expireStagedPayload() {
	if h.race.stagedPayloadInfo == nil {
		return
	}
	if payload := h.files.Acquire(h.race.stagedGroupID, h.race.stagedPayloadInfo); payload != nil {
		payload.Discard()
	}
	h.race.stagedPayloadInfo = nil
}

// changeStore changes a store's status until the next ping at the latest. As in a real node, the event follows in a later turn.
func (h racingHost) changeStore(storeID uint64) {
	n, c := h.node, h.c
	postEvent := func(event replica.StoreEvent) { n.post(func() { n.set.HandleStoreEvent(storeID, event) }) }
	if storeID == n.id {
		// A change must not follow from each event, or the turns would never end.
		if c.now >= n.race.raceEnd+detectorInterval {
			delay := c.drawDelay(detectorInterval)
			n.race.ownStatus, n.race.isBacklogInverted, n.race.raceEnd = c.drawHealth(n.GetStore(n.id)), c.drawBool(0.3), c.now+delay
			postEvent(replica.StoreChanged)
			n.schedule(delay, func() { postEvent(replica.StoreChanged) })
		}
		return
	}
	if storeID == 0 {
		return
	}
	view := n.getPeer(storeID)
	if view.status.Live && c.drawBool(0.5) {
		view.status = c.drawHealth(view.status)
	} else if view.status.Live = !view.status.Live; view.status.Live {
		postEvent(replica.StoreReconnected)
	}
	postEvent(replica.StoreChanged)
}

func (c *cluster) drawHealth(status replica.StoreStatus) replica.StoreStatus {
	status.Stalled, status.Draining = c.drawBool(0.2), c.drawBool(0.2)
	if c.drawBool(0.3) {
		status.Space = drawElement(c, disk.SpaceImportsRefused, disk.SpaceWritesRefused, disk.SpaceExhausted)
	}
	return status
}

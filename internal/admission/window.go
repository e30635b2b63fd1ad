// Package admission paces the bulk inline appends that a node proposes.
//
// An inline append shares its worker's inbox, the Raft connections and the
// followers' inboxes with small writes, and all of those are FIFO queues. A
// Window keeps them short by bounding the bulk bytes between proposal and
// commit. The rest waits here, or in its client.
package admission

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Window bounds the bytes of uncommitted bulk appends. Groups share it by
// self-clocked fair queueing, and one group holds at most half of it, plus one
// append.
type Window struct {
	mutex         sync.Mutex
	controller    windowController
	inFlightBytes int64
	// waiting is sorted by finishTag.
	waiting []*Permit
	// virtualTime is the highest finishTag that was granted.
	virtualTime int64
	// groups holds the groups that have a permit or wait for one.
	groups map[uint64]*groupShare
}

// NewWindow returns a window that grows to at most maxBytes.
func NewWindow(maxBytes int64) *Window {
	return &Window{groups: map[uint64]*groupShare{}, controller: windowController{limitBytes: initialWindowBytes, maxBytes: maxBytes}}
}

type groupShare struct {
	id            uint64
	permitCount   int
	inFlightBytes int64
	lastFinishTag int64
}

// Permit is one append's part of a Window.
type Permit struct {
	window    *Window
	group     *groupShare
	sizeBytes int64
	finishTag int64
	granted   chan struct{}
	grantTime time.Time
	// expiration returns the bytes of a group that does not commit, which must not stop the others.
	expiration *time.Timer
	isReleased bool
}

// Acquire waits until an append of sizeBytes to the group may be proposed. One
// append may exceed the window, so none is too large.
func (w *Window) Acquire(ctx context.Context, groupID uint64, sizeBytes int) (*Permit, error) {
	permit := w.enqueue(groupID, int64(sizeBytes))
	select {
	case <-permit.granted:
		return permit, nil
	case <-ctx.Done():
		permit.Release(false)
		return nil, context.Cause(ctx)
	}
}

func (w *Window) enqueue(groupID uint64, sizeBytes int64) *Permit {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	group := w.groups[groupID]
	if group == nil {
		group = &groupShare{id: groupID}
		w.groups[groupID] = group
	}
	group.permitCount++
	group.lastFinishTag = max(group.lastFinishTag, w.virtualTime) + sizeBytes
	permit := &Permit{window: w, group: group, sizeBytes: sizeBytes, finishTag: group.lastFinishTag, granted: make(chan struct{})}
	index := len(w.waiting)
	for index > 0 && w.waiting[index-1].finishTag > permit.finishTag {
		index--
	}
	w.waiting = slices.Insert(w.waiting, index, permit)
	w.dispatchLocked(time.Now())
	return permit
}

func (w *Window) dispatchLocked(now time.Time) {
	for index := 0; index < len(w.waiting); {
		if !w.controller.hasRoom(now, w.inFlightBytes) {
			return
		}
		permit := w.waiting[index]
		if permit.group.inFlightBytes >= w.controller.limitBytes/2 {
			w.controller.wasLimited = true
			index++
			continue
		}
		w.waiting = slices.Delete(w.waiting, index, index+1)
		w.virtualTime = max(w.virtualTime, permit.finishTag)
		w.inFlightBytes += permit.sizeBytes
		permit.group.inFlightBytes += permit.sizeBytes
		permit.grantTime = now
		permit.expiration = time.AfterFunc(w.controller.getPermitTimeout(), permit.expire)
		close(permit.granted)
	}
}

// Release ends the permit. isCommitted says that the append was replicated, so
// that its latency is a sample. Release ignores a nil permit.
func (p *Permit) Release(isCommitted bool) {
	if p == nil {
		return
	}
	w, now := p.window, time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isCommitted {
		w.controller.recordCommit(now, now.Sub(p.grantTime))
	}
	p.releaseLocked(now)
}

func (p *Permit) expire() {
	p.window.mutex.Lock()
	defer p.window.mutex.Unlock()
	p.releaseLocked(time.Now())
}

func (p *Permit) releaseLocked(now time.Time) {
	if p.isReleased {
		return
	}
	p.isReleased = true
	w := p.window
	if p.expiration == nil {
		w.waiting = slices.DeleteFunc(w.waiting, func(other *Permit) bool { return other == p })
	} else {
		p.expiration.Stop()
		w.inFlightBytes -= p.sizeBytes
		p.group.inFlightBytes -= p.sizeBytes
	}
	if p.group.permitCount--; p.group.permitCount == 0 {
		delete(w.groups, p.group.id)
	}
	w.dispatchLocked(now)
}

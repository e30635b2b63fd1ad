package scheduler

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// minBytesPerSecond is the floor of bulk traffic: a Queue never idles its resource for longer than this rate allows.
	minBytesPerSecond = 8 << 20
	// A few requests of at most tinyRequestBytes may exceed the bound, since each would otherwise wait for a whole large one.
	tinyRequestBytes = 16 << 10
)

// Request describes one operation.
type Request struct {
	Class Class
	// GroupID is 0 for work that belongs to no group.
	GroupID   uint64
	CostBytes int64
	// ShareBytes, if set, replaces CostBytes in the division of a class among its groups.
	ShareBytes int64
	// MaxHoldTime, if set, releases the permit that long after its grant, for a holder that may stall.
	MaxHoldTime time.Duration
	// IsCommit says that a commit writes the bytes, so a Disk neither counts them against its bound nor delays the commit for them.
	IsCommit bool
	// OnGrant, if set, is called on a new goroutine if the permit is granted after Submit has returned.
	OnGrant func()
}

// Queue bounds the bulk bytes in flight on one resource. Classes share the bound by
// weight, and the groups of a class equally, both by self-clocked fair queueing.
// The requests of one group and class are granted in order.
//
// One permit at a time may be partial: it holds fewer bytes than it costs, for
// proportionally longer than its operation takes. So no request is too large, and
// the mean bytes in flight follow a bound that is no multiple of the requests' size.
// Below one request that is a duty cycle.
type Queue struct {
	*Controller
	// disk, if set, admits the requests instead of the Controller.
	disk *Disk

	mutex   sync.Mutex
	classes [ClassCount]classQueue
	// virtualTime is the highest classQueue.virtualTime at which a request was granted.
	virtualTime      float64
	heldBytes        int64
	hasPartialPermit bool
	// pauseTimer is nil until the first pause.
	pauseTimer *time.Timer
}

type classQueue struct {
	// virtualTime advances by the granted bytes divided by the class's weight.
	virtualTime float64
	// waiting is sorted by finishTag. grantedTag is the highest one that was granted.
	waiting      []*Permit
	grantedTag   int64
	runningCount int
	// groups holds the groups that have a permit or wait for one.
	groups map[uint64]*groupShare
	// meanDuration is a moving average over the operations, without their stalls.
	meanDuration time.Duration
	stats        ClassStats
}

type groupShare struct {
	permitCount              int
	heldBytes, lastFinishTag int64
}

// Permit is a request's position in a Queue, and then its part of the bound. Its
// holder must not wait for another permit of the same Queue.
type Permit struct {
	queue     *Queue
	request   Request
	group     *groupShare
	finishTag int64
	granted   chan struct{}
	// startTime is the time of Submit, and then that of the grant.
	startTime  time.Time
	expiration *time.Timer
	// heldBytes is 0 until the grant.
	heldBytes             int64
	isReleased, hadToWait bool
}

// NewQueue returns the Queue of a resource, with its Controller.
func (s *Scheduler) NewQueue(resource Resource) *Queue {
	q := &Queue{Controller: s.NewController(resource)}
	for class := range q.classes {
		q.classes[class].groups = map[uint64]*groupShare{}
	}
	s.AddResource(resource.Name, q.GetStats)
	return q
}

// Acquire waits for a permit. It fails only with the cause of ctx.
func (q *Queue) Acquire(ctx context.Context, request Request) (*Permit, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	permit := q.Submit(request)
	select {
	case <-permit.granted:
		return permit, nil
	case <-ctx.Done():
		permit.Release()
		return nil, context.Cause(ctx)
	}
}

// Run runs operation under a permit.
func (q *Queue) Run(ctx context.Context, request Request, operation func() error) error {
	permit, err := q.Acquire(ctx, request)
	if err != nil {
		return err
	}
	defer permit.Release()
	return operation()
}

// Submit queues a request without waiting. The caller releases the permit, granted or not.
func (q *Queue) Submit(request Request) *Permit {
	request.CostBytes = max(request.CostBytes, 1)
	request.ShareBytes = cmp.Or(request.ShareBytes, request.CostBytes)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	class := &q.classes[request.Class]
	group := class.groups[request.GroupID]
	if group == nil {
		group = &groupShare{}
		class.groups[request.GroupID] = group
	}
	group.permitCount++
	group.lastFinishTag = max(group.lastFinishTag, class.grantedTag) + request.ShareBytes
	permit := &Permit{queue: q, request: request, group: group, finishTag: group.lastFinishTag, granted: make(chan struct{}), startTime: time.Now()}
	index := sort.Search(len(class.waiting), func(i int) bool { return class.waiting[i].finishTag > permit.finishTag })
	class.waiting = slices.Insert(class.waiting, index, permit)
	class.virtualTime = max(class.virtualTime, q.virtualTime)
	q.dispatchLocked(permit.startTime)
	permit.hadToWait = permit.heldBytes == 0
	return permit
}

// GetStats returns the resource's statistics.
func (q *Queue) GetStats() Stats {
	stats := q.Controller.GetStats()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	stats.InFlightBytes = q.heldBytes
	for index := range q.classes {
		stats.Classes[index] = q.classes[index].stats
		stats.Classes[index].WaitingCount = int64(len(q.classes[index].waiting))
	}
	return stats
}

func (q *Queue) dispatchLocked(now time.Time) {
	for class := q.selectClassLocked(); class != nil; class = q.selectClassLocked() {
		index, heldBytes, pause := q.selectRequestLocked(now, class)
		if heldBytes > 0 {
			q.grantLocked(now, class.removeWaiting(index), heldBytes)
			continue
		}
		if pause > 0 && q.pauseTimer == nil {
			q.pauseTimer = q.dispatchAfter(pause, func() {})
		} else if pause > 0 {
			q.pauseTimer.Reset(pause)
		}
		// Small writes wait for these requests, so no pause protects them. One at a time passes the bound.
		if quorum := &q.classes[ClassQuorum]; len(quorum.waiting) > 0 && quorum.runningCount == 0 && (pause > 0 || q.hasPartialPermit) {
			permit := quorum.removeWaiting(0)
			q.grantLocked(now, permit, permit.request.CostBytes)
		}
		return
	}
}

// selectRequestLocked returns the next request of class and the part of the bound that it gets now, or 0. A pause needs a timer.
func (q *Queue) selectRequestLocked(now time.Time, class *classQueue) (index int, heldBytes int64, pause time.Duration) {
	if q.disk != nil {
		heldBytes, pause = q.disk.admitLocked(now, class.waiting[0].request)
		return 0, heldBytes, pause
	}
	limitBytes, pause := q.GetLimit(now)
	if pause > 0 {
		return 0, 0, pause
	}
	if index = slices.IndexFunc(class.waiting, func(p *Permit) bool { return !q.resource.IsCommitPath || 2*p.group.heldBytes < limitBytes }); index >= 0 {
		heldBytes = q.computeHeldBytesLocked(class.waiting[index].request.CostBytes, limitBytes)
	}
	q.RecordUse(now, heldBytes == 0)
	return index, heldBytes, 0
}

// dispatchAfter runs update with q.mutex held after delay, and grants what that permits.
func (q *Queue) dispatchAfter(delay time.Duration, update func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		update()
		q.dispatchLocked(time.Now())
	})
}

// selectClassLocked returns the backlogged class with the lowest virtual time, or nil.
func (q *Queue) selectClassLocked() (selected *classQueue) {
	for index := range q.classes {
		if class := &q.classes[index]; len(class.waiting) > 0 && (selected == nil || class.virtualTime < selected.virtualTime) {
			selected = class
		}
	}
	return selected
}

// computeHeldBytesLocked returns the part of the bound that a request gets now, or 0.
// It grants no partial permit for a small remainder of the bound, which would be held for long.
func (q *Queue) computeHeldBytesLocked(costBytes, limitBytes int64) int64 {
	switch freeBytes := limitBytes - q.heldBytes; {
	case costBytes <= freeBytes || q.resource.isFixed() && q.heldBytes == 0:
		return costBytes
	case q.resource.isFixed():
		return 0
	case costBytes <= tinyRequestBytes && freeBytes > -4*tinyRequestBytes:
		return costBytes
	case q.heldBytes == 0 || !q.hasPartialPermit && costBytes <= 4*freeBytes:
		return freeBytes
	default:
		return 0
	}
}

func (q *Queue) grantLocked(now time.Time, p *Permit, heldBytes int64) {
	class, costBytes := &q.classes[p.request.Class], p.request.CostBytes
	p.heldBytes = heldBytes
	p.group.heldBytes += p.heldBytes
	q.heldBytes += p.heldBytes
	q.hasPartialPermit = q.hasPartialPermit || p.heldBytes < costBytes
	q.virtualTime = class.virtualTime
	class.virtualTime += float64(costBytes) / classes[p.request.Class].weight
	class.grantedTag = max(class.grantedTag, p.finishTag)
	if q.disk != nil {
		q.disk.recordGrantLocked(p)
	}
	class.runningCount++
	class.stats.GrantedCount++
	class.stats.GrantedBytes += costBytes
	class.stats.WaitTime += now.Sub(p.startTime)
	p.startTime = now
	if p.request.MaxHoldTime > 0 {
		p.expiration = time.AfterFunc(p.request.MaxHoldTime, p.Release)
	}
	close(p.granted)
	if p.hadToWait && p.request.OnGrant != nil {
		go p.request.OnGrant()
	}
}

func (c *classQueue) removeWaiting(index int) *Permit {
	permit := c.waiting[index]
	copy(c.waiting[1:], c.waiting[:index])
	c.waiting[0], c.waiting = nil, c.waiting[1:]
	return permit
}

// withdrawPermit removes a waiting permit and refunds its cost. Otherwise the tags of a
// group whose clients time out and retry would outrun grantedTag, and the group would get nothing.
func (c *classQueue) withdrawPermit(p *Permit) {
	firstIndex := slices.Index(c.waiting, p)
	c.removeWaiting(firstIndex)
	p.group.lastFinishTag -= p.request.ShareBytes
	for offset, later := range c.waiting[firstIndex:] {
		if later.group != p.group {
			continue
		}
		later.finishTag -= p.request.ShareBytes
		for index := firstIndex + offset; index > 0 && c.waiting[index-1].finishTag > later.finishTag; index-- {
			c.waiting[index-1], c.waiting[index] = later, c.waiting[index-1]
		}
	}
}

// Granted is closed once the operation may start.
func (p *Permit) Granted() <-chan struct{} { return p.granted }

// Release ends the operation or withdraws the request. It ignores a nil or released permit.
func (p *Permit) Release() {
	if p == nil {
		return
	}
	q := p.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if p.isReleased {
		return
	}
	p.isReleased = true
	if p.expiration != nil {
		p.expiration.Stop()
	}
	class, now := &q.classes[p.request.Class], time.Now()
	p.group.heldBytes -= p.heldBytes
	if p.group.permitCount--; p.group.permitCount == 0 {
		delete(class.groups, p.request.GroupID)
	}
	if p.heldBytes == 0 {
		class.withdrawPermit(p)
	} else {
		p.finishLocked(now, class)
	}
	q.dispatchLocked(now)
}

func (p *Permit) finishLocked(now time.Time, class *classQueue) {
	q, costBytes, duration := p.queue, float64(p.request.CostBytes), now.Sub(p.startTime)
	if class.meanDuration > 0 {
		// A stall of the resource is not the operation's cost.
		duration = min(duration, 2*class.meanDuration)
	}
	if q.disk != nil {
		q.disk.recordReleaseLocked(now, p)
	}
	class.runningCount--
	class.meanDuration += (duration - class.meanDuration) / 4
	idleSeconds := min(duration.Seconds()*(costBytes/float64(p.heldBytes)-1), costBytes/minBytesPerSecond)
	free := func() {
		q.heldBytes, q.hasPartialPermit = q.heldBytes-p.heldBytes, q.hasPartialPermit && p.heldBytes == p.request.CostBytes
	}
	// Small writes wait for the requests of ClassQuorum, so idling after those would not protect them.
	if idleSeconds > 0 && !q.resource.IsCommitPath && p.request.Class != ClassQuorum && q.Scheduler.hasSmallWrites(now) {
		q.dispatchAfter(time.Duration(idleSeconds*float64(time.Second)), free)
	} else {
		free()
	}
}

package memory

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/wakeup"
)

// StarvationTimeout is the wait after which a caller counts as a Shortage. A shorter one is ordinary backpressure.
const StarvationTimeout = time.Second

// Priority selects how much of a Pool and of its Ledger a caller may fill.
type Priority int

const (
	// PriorityBulk may fill PoolConfig.MaxBulkBytes, and three quarters of the Ledger's unreserved bytes.
	PriorityBulk Priority = iota
	// PrioritySmall may fill PoolConfig.MaxBytes and all unreserved bytes, and does not queue behind PriorityBulk.
	PrioritySmall
	priorityCount
)

// Ledger divides one share among pools. Each pool has a reserve, so that it makes
// progress whatever the others hold, and borrows beyond that from the unreserved bytes.
type Ledger struct {
	shortageSignal chan struct{}

	// mutex guards the ledger and its pools.
	mutex sync.Mutex
	pools []*Pool
	// borrowedBytes is the sum of what the pools use beyond their reserves.
	unreservedBytes, borrowedBytes int64
	waiterCount                    int
}

// PoolConfig describes a Pool.
type PoolConfig struct {
	// Name is the pool's label in metrics and errors.
	Name                                  string
	ReservedBytes, MaxBulkBytes, MaxBytes int64
	// HeadroomBytes is the part of the Ledger's unreserved bytes that the pool leaves free, because its holders can be idle for ever.
	HeadroomBytes int64
}

// reserve holds the sums of ReservedBytes and usedBytes over the pools that share it.
type reserve struct{ capacityBytes, usedBytes int64 }

// Pool counts the bytes of one kind of buffer.
type Pool struct {
	PoolConfig
	ledger    *Ledger
	reserve   *reserve
	usedBytes int64
	// refusedBytes is the largest refusal since TakeShortage.
	refusedBytes  int64
	waiters       [priorityCount]list.List
	lastGrantTime time.Time
	// isNewestNext alternates with every grant to a waiter.
	isNewestNext bool
}

type waiter struct {
	sizeBytes int64
	startTime time.Time
	granted   chan struct{}
}

// Shortage is the demand that a Pool does not meet.
type Shortage struct {
	// SizeBytes is what was refused, or has been awaited for StarvationTimeout.
	SizeBytes int64
	// IsBlocked means that no waiter was granted during that time either.
	IsBlocked bool
}

// NewLedger returns a ledger of capacityBytes without pools.
func NewLedger(capacityBytes int64) *Ledger {
	return &Ledger{unreservedBytes: capacityBytes, shortageSignal: make(chan struct{}, 1)}
}

// NewPool adds a pool. All pools must be added before any is used.
func (l *Ledger) NewPool(config PoolConfig) *Pool {
	pool := &Pool{PoolConfig: config, ledger: l, reserve: &reserve{capacityBytes: config.ReservedBytes}}
	l.pools = append(l.pools, pool)
	l.unreservedBytes -= config.ReservedBytes
	return pool
}

// ShareReserves merges the reserves of pools, which must be unused. While the others
// hold that reserve and the ledger is full, each pool still serves one caller at a time.
func (l *Ledger) ShareReserves(pools ...*Pool) {
	shared := &reserve{}
	for _, p := range pools {
		shared.capacityBytes += p.ReservedBytes
		p.reserve = shared
	}
}

// ListPools returns the pools.
func (l *Ledger) ListPools() []*Pool { return l.pools }

// GetShortageSignal returns a channel that is notified when a caller is refused or starts to wait.
func (l *Ledger) GetShortageSignal() <-chan struct{} { return l.shortageSignal }

// TakeShortages returns the pools that are short, and forgets their refusals.
func (l *Ledger) TakeShortages() (shortages map[*Pool]Shortage, hasWaiters bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	shortages, starvationTime := map[*Pool]Shortage{}, time.Now().Add(-StarvationTimeout)
	for _, p := range l.pools {
		shortage := Shortage{SizeBytes: p.refusedBytes, IsBlocked: !p.lastGrantTime.After(starvationTime)}
		p.refusedBytes = 0
		for priority := range priorityCount {
			for element := p.waiters[priority].Front(); element != nil; element = element.Next() {
				if w := element.Value.(*waiter); !w.startTime.After(starvationTime) {
					shortage.SizeBytes += w.sizeBytes
				}
			}
		}
		if shortage.SizeBytes > 0 {
			shortages[p] = shortage
		}
	}
	return shortages, l.waiterCount > 0
}

// GetUsedBytes returns the bytes that are acquired.
func (p *Pool) GetUsedBytes() int64 {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	return p.usedBytes
}

// HasWaiters reports whether a caller of Acquire waits for this pool.
func (p *Pool) HasWaiters() bool {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	return p.waiters[PrioritySmall].Len()+p.waiters[PriorityBulk].Len() > 0
}

// getLoanLocked returns how the pool's borrowed bytes change if its use changes by deltaBytes.
func (p *Pool) getLoanLocked(deltaBytes int64) int64 {
	r := p.reserve
	return max(r.usedBytes+deltaBytes, r.capacityBytes) - max(r.usedBytes, r.capacityBytes)
}

func (p *Pool) addLocked(deltaBytes int64) {
	p.ledger.borrowedBytes += p.getLoanLocked(deltaBytes)
	p.usedBytes += deltaBytes
	p.reserve.usedBytes += deltaBytes
}

// hasRoomLocked accepts any size while the pool is almost unused, so that no size waits forever.
func (p *Pool) hasRoomLocked(sizeBytes int64, priority Priority) bool {
	limitBytes, lendableBytes, loanBytes := p.MaxBytes, p.ledger.unreservedBytes-p.HeadroomBytes, p.getLoanLocked(sizeBytes)
	if priority == PriorityBulk {
		limitBytes, lendableBytes = p.MaxBulkBytes, lendableBytes/4*3
	}
	return p.usedBytes <= p.ReservedBytes/8 ||
		p.usedBytes+sizeBytes <= limitBytes && (loanBytes == 0 || p.ledger.borrowedBytes+loanBytes <= lendableBytes)
}

func (p *Pool) tryAcquireLocked(sizeBytes int64, priority Priority) bool {
	isGranted := p.waiters[PrioritySmall].Len()+p.waiters[priority].Len() == 0 && p.hasRoomLocked(sizeBytes, priority)
	if isGranted {
		p.addLocked(sizeBytes)
	}
	return isGranted
}

// TryAcquire takes sizeBytes if they are free and no earlier caller waits. It is for a caller that can do without them.
func (p *Pool) TryAcquire(sizeBytes int64, priority Priority) bool {
	p.ledger.mutex.Lock()
	isGranted := p.tryAcquireLocked(sizeBytes, priority)
	p.ledger.mutex.Unlock()
	if isGranted && sizeBytes > MaxSmallBytes {
		WaitForCollector()
	}
	return isGranted
}

// AcquireNow takes sizeBytes for a caller that cannot wait, or records a Shortage and returns a ShortageError.
func (p *Pool) AcquireNow(sizeBytes int64) error { return p.acquireIfRoom(sizeBytes, sizeBytes) }

// CheckRoom fails like AcquireNow, but takes nothing.
func (p *Pool) CheckRoom(sizeBytes int64) error { return p.acquireIfRoom(0, sizeBytes) }

func (p *Pool) acquireIfRoom(sizeBytes, roomBytes int64) error {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	if !p.hasRoomLocked(roomBytes, PrioritySmall) {
		p.refusedBytes = max(p.refusedBytes, roomBytes)
		wakeup.Notify(p.ledger.shortageSignal)
		return ShortageError{p.Name, roomBytes}
	}
	p.addLocked(sizeBytes)
	return nil
}

// Acquire waits for sizeBytes, or returns a ShortageError when ctx ends. The caller must hold nothing of this pool.
func (p *Pool) Acquire(ctx context.Context, sizeBytes int64, priority Priority) error {
	if sizeBytes > MaxSmallBytes {
		defer WaitForCollector()
	}
	l := p.ledger
	l.mutex.Lock()
	if p.tryAcquireLocked(sizeBytes, priority) {
		l.mutex.Unlock()
		return nil
	}
	w := &waiter{sizeBytes: sizeBytes, startTime: time.Now(), granted: make(chan struct{})}
	element := p.waiters[priority].PushBack(w)
	l.waiterCount++
	l.mutex.Unlock()
	wakeup.Notify(l.shortageSignal)
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-w.granted:
		p.addLocked(-sizeBytes)
	default:
		p.waiters[priority].Remove(element)
		l.waiterCount--
	}
	l.grantWaitersLocked()
	return ShortageError{p.Name, sizeBytes}
}

// Overdraw takes sizeBytes even beyond the limits. The caller needs another bound on them.
func (p *Pool) Overdraw(sizeBytes int64) {
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	p.addLocked(sizeBytes)
}

// Release returns sizeBytes.
func (p *Pool) Release(sizeBytes int64) {
	if sizeBytes == 0 {
		return
	}
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	p.addLocked(-sizeBytes)
	p.ledger.grantWaitersLocked()
}

func (l *Ledger) grantWaitersLocked() {
	if l.waiterCount == 0 {
		return
	}
	now := time.Now()
	for _, p := range l.pools {
		p.grantWaitersLocked(now)
	}
}

// grantWaitersLocked serves a queue in FIFO order until its oldest waiter starves, and then
// from both ends in turn. A new caller thus need not wait until each of
// hundreds of stalled clients ahead of it has been granted and has timed out.
func (p *Pool) grantWaitersLocked(now time.Time) {
	for priority := PrioritySmall; priority >= PriorityBulk; priority-- {
		for queue := &p.waiters[priority]; queue.Len() > 0; {
			element := queue.Front()
			if p.isNewestNext && now.Sub(element.Value.(*waiter).startTime) >= StarvationTimeout {
				element = queue.Back()
			}
			w := element.Value.(*waiter)
			if !p.hasRoomLocked(w.sizeBytes, priority) {
				return
			}
			p.addLocked(w.sizeBytes)
			p.lastGrantTime, p.isNewestNext = now, !p.isNewestNext
			queue.Remove(element)
			p.ledger.waiterCount--
			close(w.granted)
		}
	}
}

package job

// A job's rate holds across all leaders, because they draw from one Bucket on the meta leader. A node reserves bytes
// there, waits until they are due, and adds them to the job's balance, from which its requests pay in order of arrival.
// A payload pays for all its bytes before its admission, so it then runs at full speed, and holds no buffer while it waits.

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// maxBurstDuration is the unused time that a Bucket keeps, so that an importer with one file in flight reaches the rate.
	maxBurstDuration = time.Second
	// A node reserves at least 1/reservationsPerSecond of the rate, up to maxAdvanceBytes, so that small files share a call.
	reservationsPerSecond = 10
	maxAdvanceBytes       = 4 << 20
	// maxWaiterCount leaves most of a node's uploads to the jobs without a limit (I8). Each job may have one waiter beyond it.
	maxWaiterCount = 128
)

// Bucket spaces the reservations of one job. The zero value is full.
type Bucket struct{ dueTime time.Time }

// Reserve returns the delay after which sizeBytes may be sent.
func (b *Bucket) Reserve(sizeBytes, bytesPerSecond uint64, now time.Time) time.Duration {
	if earliest := now.Add(-maxBurstDuration); b.dueTime.Before(earliest) {
		b.dueTime = earliest
	}
	b.dueTime = b.dueTime.Add(time.Duration(min(float64(sizeBytes)/float64(bytesPerSecond)*float64(time.Second), math.MaxInt64/2)))
	return max(b.dueTime.Sub(now), 0)
}

// IsFull reports whether the bucket acts like a new one.
func (b *Bucket) IsFull(now time.Time) bool { return now.Sub(b.dueTime) >= maxBurstDuration }

// Reserver reserves bytes of the job that setting describes, and returns the delay after which they are due.
type Reserver func(ctx context.Context, setting *api.Job, sizeBytes uint64) time.Duration

// SetReserver must precede the first request.
func (t *Table) SetReserver(reserve Reserver) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reserve = reserve
}

// balance is a node's part of one job's rate.
type balance struct {
	// availableBytes are due and unspent. prepaidBytes are those that PrepayInline has set aside for Admit.
	availableBytes, prepaidBytes uint64
	waiters                      []*waiter
	// cancelReservation is nil unless a reservation is under way. It outlives the request that caused it, whose retry can use it.
	cancelReservation context.CancelFunc
}

type waiter struct {
	sizeBytes uint64
	paid      chan struct{}
}

func (t *Table) getRate(jobID string) uint64 { return t.settingsByID[jobID].GetMaxBytesPerSecond() }

func (t *Table) newRateError(jobID string) *api.Error {
	refusal := api.Refusedf(api.Code_CODE_OVERLOADED, "job %.140q is at its limit of %d bytes per second", jobID, t.getRate(jobID))
	refusal.JobRateLimited = true
	return refusal
}

// WaitForRate returns once the job has paid for sizeBytes. Its error is an *api.Error.
func (t *Table) WaitForRate(ctx context.Context, jobID string, sizeBytes uint64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.waitForRate(ctx, jobID, sizeBytes)
}

// PrepayInline is WaitForRate for a caller that passes inline records to Admit next, and can wait instead of being refused.
func (t *Table) PrepayInline(ctx context.Context, jobID string, sizeBytes uint64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	err := t.waitForRate(ctx, jobID, sizeBytes)
	if err == nil && t.getRate(jobID) > 0 && t.checkState(jobID) == nil {
		t.getOrAddJob(jobID).prepaidBytes += sizeBytes
	}
	return err
}

// waitForRate releases the mutex while it waits. A paused or cancelled job does not wait for its refusal.
func (t *Table) waitForRate(ctx context.Context, jobID string, sizeBytes uint64) error {
	if t.getRate(jobID) == 0 || t.checkState(jobID) != nil {
		return nil
	}
	j, w := t.getOrAddJob(jobID), &waiter{sizeBytes: sizeBytes, paid: make(chan struct{})}
	if len(j.waiters) > 0 && t.waiterCount >= maxWaiterCount {
		return t.newRateError(jobID)
	}
	j.waiters = append(j.waiters, w)
	t.waiterCount++
	t.addBalance(j, 0)
	t.mutex.Unlock()
	select {
	case <-w.paid:
	case <-ctx.Done():
	}
	t.mutex.Lock()
	t.waiterCount--
	if index := slices.Index(j.waiters, w); index >= 0 {
		j.waiters = slices.Delete(j.waiters, index, index+1)
		t.addBalance(j, 0)
		refusal, isRefusal := errors.AsType[*api.Error](context.Cause(ctx))
		if !isRefusal {
			refusal = t.newRateError(jobID)
		}
		return refusal
	}
	return nil
}

// tryCharge pays for sizeBytes if that needs no wait. Otherwise it starts a reservation for the caller's retry.
func (t *Table) tryCharge(j *job, sizeBytes uint64) bool {
	switch {
	case t.getRate(j.id) == 0:
	case j.prepaidBytes >= sizeBytes:
		j.prepaidBytes -= sizeBytes
	case j.availableBytes >= sizeBytes && len(j.waiters) == 0:
		j.availableBytes -= sizeBytes
	default:
		t.startReservation(j, sizeBytes)
		return false
	}
	return true
}

// addBalance pays for the waiters that it can, in order, and starts a reservation for the next.
func (t *Table) addBalance(j *job, sizeBytes uint64) {
	isLimited := t.getRate(j.id) > 0 && t.checkState(j.id) == nil
	for j.availableBytes += sizeBytes; len(j.waiters) > 0; j.waiters = j.waiters[1:] {
		first := j.waiters[0]
		if isLimited && first.sizeBytes > j.availableBytes {
			t.startReservation(j, first.sizeBytes)
			return
		}
		j.availableBytes -= min(first.sizeBytes, j.availableBytes)
		close(first.paid)
	}
}

// startReservation raises the balance to at least neededBytes, unless a reservation is under way.
func (t *Table) startReservation(j *job, neededBytes uint64) {
	if j.cancelReservation != nil {
		return
	}
	setting, reserve := t.settingsByID[j.id], t.reserve
	sizeBytes := max(neededBytes-min(neededBytes, j.availableBytes), min(setting.MaxBytesPerSecond/reservationsPerSecond, maxAdvanceBytes))
	ctx, cancel := context.WithCancel(context.Background())
	j.cancelReservation = cancel
	go func() {
		defer cancel()
		wakeup.Sleep(ctx, reserve(ctx, setting, sizeBytes))
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if ctx.Err() == nil {
			j.cancelReservation = nil
			t.addBalance(j, sizeBytes)
		}
	}()
}

// resetBalance follows a change of the job's settings, with which the meta leader starts a new Bucket.
func (t *Table) resetBalance(j *job) {
	if j.cancelReservation != nil {
		j.cancelReservation()
	}
	j.balance = balance{waiters: j.waiters}
	t.addBalance(j, 0)
}

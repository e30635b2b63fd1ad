package server

import (
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/node"
	"github.com/milvale/sidelog/internal/rpc"
)

// The memory of an append in flight beyond its data: the decoded request, the
// pending proposal and the response.
const (
	requestOverheadBytes = 512
	recordOverheadBytes  = 128
	// maxImportFileBytes is about the most that a valid job ID and api.ImportFile hold.
	maxImportFileBytes = api.MaxJobIDBytes + (2+api.MaxImportAliases)*api.MaxImportNameBytes
	// maxAppendCostBytes is the largest result of measureAppend.
	maxAppendCostBytes = requestOverheadBytes + api.MaxKeyBytes + maxImportFileBytes + api.MaxBatchRecords*recordOverheadBytes + api.MaxBatchBytes
)

// measureAppend checks the batch limits and returns the memory that request
// occupies while in flight, which is below maxStreamAppendBytes.
func measureAppend(request *api.AppendRequest) (costBytes int64, err error) {
	sizeBytes := node.GetInlineBytes(request.Records)
	if sizeBytes > api.MaxBatchBytes || len(request.Records) > api.MaxBatchRecords {
		return 0, api.Refusedf(api.Code_CODE_TOO_LARGE, "batch of %d records and %d bytes exceeds the limit of %d records and %d bytes; send a larger record with Upload",
			len(request.Records), sizeBytes, api.MaxBatchRecords, api.MaxBatchBytes)
	}
	keyBytes := min(len(request.Options.GetIdempotencyKey()), api.MaxKeyBytes)
	keyBytes += min(len(request.Options.GetJobId())+request.Options.GetImportFile().SizeVT(), maxImportFileBytes)
	return int64(requestOverheadBytes + keyBytes + len(request.Records)*recordOverheadBytes + sizeBytes), nil
}

// appendQueue is the small or the bulk appends between their arrival and their answer. An append counts once for each requestOverheadBytes of its cost.
type appendQueue struct {
	shedder rpc.Shedder
	// answeredCount has the answers that shedder has not seen. Only an append with a deadline pays for reporting them.
	pendingCount, answeredCount atomic.Int64
	// shedEndTimes has, for each timeout class, the Unix nanoseconds until which its appends may be refused. Only a late answer
	// in that class sets it, because a slow disk that exceeds the timeout of one client is no reason to refuse the others.
	shedEndTimes [64]atomic.Int64
}

// appendDeadline is when the caller of an append stops waiting. The zero value is a caller that waits without a limit.
type appendDeadline struct {
	time time.Time
	// isAssumed means that the caller has not said, and shows that an answer is late only by ending the call.
	isAssumed bool
	// timeoutClass is the bit length of a stated timeout, so the timeouts of one class differ by less than a factor of 2.
	timeoutClass int
}

// newAppendDeadline returns the deadline of a caller that waits for timeout.
func newAppendDeadline(timeout time.Duration) appendDeadline {
	return appendDeadline{time: time.Now().Add(timeout), timeoutClass: bits.Len64(uint64(max(timeout, 1)))}
}

// appendAdmission is what an append holds until it is answered.
type appendAdmission struct {
	ctx      context.Context
	deadline appendDeadline
	queue    *appendQueue
	permit   node.AppendPermit
	// These are its parts of queue.pendingCount, limits.appendBytes and limits.sideloadedBytes.
	pendingCount, costBytes, sideloadedBytes int64
}

func (l *logService) getAppendQueue(request *api.AppendRequest) *appendQueue {
	if api.IsBulk(node.GetInlineBytes(request.Records), len(request.Records)) {
		return &l.bulkAppends
	}
	return &l.smallAppends
}

// minShedCallBytes is the size from which appends that are calls of their own can saturate a disk. Smaller
// ones saturate the CPU, and a refusal takes over half of their CPU time (journal/design/overload.md).
const minShedCallBytes = 4 << 10

// selectCallDeadline returns the deadline by which to shed an append that is a call of its own, or none below minShedCallBytes.
func selectCallDeadline(request *api.AppendRequest, deadline appendDeadline) appendDeadline {
	if node.GetInlineBytes(request.Records) < minShedCallBytes {
		return appendDeadline{}
	}
	return deadline
}

// isTooLate reports whether request would miss deadline. Under an overload most appends
// end here, so the callers ask before they spend anything else on them.
func (l *logService) isTooLate(request *api.AppendRequest, deadline appendDeadline) bool {
	queue, now := l.getAppendQueue(request), time.Now()
	return now.UnixNano() < queue.shedEndTimes[deadline.timeoutClass].Load() &&
		queue.shedder.GetLimit(now).IsTooLate(deadline.time, int(queue.pendingCount.Load()))
}

// admitAppend acquires costBytes of limits.appendBytes. A bulk append first waits for its
// scheduler permit, and a sideloaded one for limits.sideloadedBytes, so that it holds none of those bytes, which small appends need too, while it waits.
func (l *logService) admitAppend(ctx context.Context, request *api.AppendRequest, costBytes int64, deadline appendDeadline) (a appendAdmission, err error) {
	a = appendAdmission{ctx: ctx, deadline: deadline, queue: l.getAppendQueue(request), pendingCount: costBytes / requestOverheadBytes}
	a.queue.pendingCount.Add(a.pendingCount)
	if isSideloaded(request) {
		a.sideloadedBytes, err = l.acquireAppendBytes(ctx, l.limits.sideloadedBytes, min(costBytes, l.limits.maxSideloadedBytes))
	} else {
		a.permit, err = l.node.AdmitAppend(ctx, request)
	}
	if err == nil {
		a.costBytes, err = l.acquireAppendBytes(ctx, l.limits.appendBytes, costBytes)
	}
	if err != nil {
		l.releaseAppend(a)
	}
	return a, err
}

func (l *logService) acquireAppendBytes(ctx context.Context, limit *semaphore.Weighted, sizeBytes int64) (acquiredBytes int64, _ error) {
	if err := limit.Acquire(ctx, sizeBytes); err != nil {
		return 0, api.Refusedf(api.Code_CODE_OVERLOADED, "node %s has too many bytes of appends in flight: %v", l.address, err)
	}
	return sizeBytes, nil
}

// releaseAppend releases what admitAppend acquired.
func (l *logService) releaseAppend(a appendAdmission) {
	l.limits.appendBytes.Release(a.costBytes)
	if a.sideloadedBytes > 0 {
		l.limits.sideloadedBytes.Release(a.sideloadedBytes)
	}
	a.permit.Release()
	if a.costBytes > 0 {
		a.queue.answeredCount.Add(a.pendingCount)
	}
	if pendingCount := a.queue.pendingCount.Add(-a.pendingCount); !a.deadline.time.IsZero() {
		now, lateCount := time.Now(), 0
		if a.ctx.Err() != nil || !a.deadline.isAssumed && now.After(a.deadline.time) {
			lateCount = int(a.pendingCount)
			a.queue.shedEndTimes[a.deadline.timeoutClass].Store(now.Add(rpc.MaxShedDuration).UnixNano())
		}
		a.queue.shedder.RecordAnswers(now, pendingCount >= rpc.MinBacklogCount, int(a.queue.answeredCount.Swap(0)), lateCount)
	}
}

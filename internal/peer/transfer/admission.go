package transfer

import (
	"context"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// The limits on payload bytes in memory (I8).
const (
	// windowChunks is how far an upload's source may run ahead of a disk or a follower.
	windowChunks = 6
	windowBytes  = windowChunks * sidestore.ChunkBytes
	// The number of large payloads that transfer chunks concurrently, in each queue.
	uploadWindowCount = 5
	fetchWindowCount  = 8
	// The minimum costs limit the number of tiny payloads, each of which also takes connections and a file.
	minUploadCostBytes = 256 << 10
	minFetchCostBytes  = 512 << 10
	// startedWeight multiplies the weight of an upload that asks for its admission again.
	startedWeight = 8
	// streamCostBytes is the nominal cost of a snapshot or entry stream, which holds one message.
	streamCostBytes      = 1 << 20
	maxStreamCount       = 4
	maxSnapshotSendCount = 16
)

// queues bound the memory of a node's transfers. A transfer costs the bytes that it
// can have in flight. Running a few to completion has the throughput of running all
// at once, with half their mean latency and a fraction of their memory.
//
// Only a much heavier job preempts a running transfer, so those that must never wait for a large
// import or for catch-up have queues of their own: small uploads, and fetches for a quorum.
type queues struct {
	uploads, smallUploads         *scheduler.Queue
	catchUpFetches, quorumFetches *scheduler.Queue
	// receivedChunks orders the access to the receive pool. A permit lasts until its chunk is written.
	receivedChunks                 *scheduler.Queue
	snapshotFetches, snapshotSends *scheduler.Queue
	entryFetches, entrySends       *scheduler.Queue
	// heavyWaiters holds each *admission that waits in uploads with a weight above startedWeight.
	heavyWaiters sync.Map
}

func newQueues(owner *scheduler.Scheduler, uploadBytes, receiveBytes int64) *queues {
	newQueue := func(name string, limitBytes int64) *scheduler.Queue {
		return owner.NewQueue(scheduler.Resource{Name: name, MinBytes: limitBytes, InitialBytes: limitBytes, MaxBytes: limitBytes})
	}
	return &queues{
		uploads:         newQueue("uploads", uploadBytes),
		smallUploads:    newQueue("small_uploads", uploadBytes),
		catchUpFetches:  newQueue("catch_up_fetches", fetchWindowCount*windowBytes),
		quorumFetches:   newQueue("quorum_fetches", fetchWindowCount*windowBytes),
		receivedChunks:  newQueue("received_chunks", receiveBytes),
		snapshotFetches: newQueue("snapshot_fetches", maxStreamCount*streamCostBytes),
		snapshotSends:   newQueue("snapshot_sends", maxSnapshotSendCount*streamCostBytes),
		entryFetches:    newQueue("entry_fetches", maxStreamCount*streamCostBytes),
		entrySends:      newQueue("entry_sends", maxStreamCount*streamCostBytes),
	}
}

// isSmallUpload reports whether a payload is smaller than a window. sizeBytes is -1 if it is unknown.
func isSmallUpload(sizeBytes int64) bool { return sizeBytes >= 0 && sizeBytes < windowBytes }

func getUploadClass(sizeBytes int64) scheduler.Class {
	if sizeBytes >= 0 && sizeBytes <= sidestore.ChunkBytes {
		return scheduler.ClassAppend
	}
	return scheduler.ClassImport
}

func getFetchClass(isUrgent bool) scheduler.Class {
	if isUrgent {
		return scheduler.ClassQuorum
	}
	return scheduler.ClassCatchUp
}

// admitFetch waits for a permit of the fetch's queue. Groups share a queue equally.
func (q *queues) admitFetch(ctx context.Context, request fetchRequest) (*scheduler.Permit, error) {
	queue := q.catchUpFetches
	if request.class == scheduler.ClassQuorum {
		queue = q.quorumFetches
	}
	costBytes := min(max(int64(request.payloadInfo.SizeBytes), minFetchCostBytes), windowBytes)
	return queue.Acquire(ctx, scheduler.Request{Class: request.class, GroupID: request.groupID, CostBytes: costBytes})
}

// admission is an upload's permit, which it releases while its client is slow.
type admission struct {
	queues  *queues
	queue   *scheduler.Queue
	request scheduler.Request
	weight  int64
	// permit is nil unless the admission is held.
	permit                   *scheduler.Permit
	hasStarted, wasPreempted bool
}

// newAdmission returns an admission that is not held. Jobs share the queue by weight, and within a job the oldest upload goes
// first. With shares for groups, the uploads to a hot group would wait for those of all others until they time out.
func (q *queues) newAdmission(upload StageRequest) *admission {
	a := &admission{queues: q, queue: q.uploads, weight: int64(max(upload.JobWeight, 1))}
	a.request = scheduler.Request{Class: scheduler.ClassImport, GroupID: xxh3.HashString(upload.JobID), CostBytes: windowBytes}
	if isSmallUpload(upload.SizeBytes) {
		a.queue, a.request.CostBytes = q.smallUploads, max(upload.SizeBytes, minUploadCostBytes)
	}
	a.request.ShareBytes = max(upload.SizeBytes, a.request.CostBytes) / a.weight
	return a
}

// acquire waits until the admission is held.
func (a *admission) acquire(ctx context.Context) (err error) {
	if a.permit == nil {
		request := a.request
		// An upload that holds files and connections passes those of its own job that have not started, but not those of a much heavier one.
		if a.hasStarted {
			request.GroupID, request.ShareBytes = ^request.GroupID, request.ShareBytes/startedWeight
		}
		if a.weight > startedWeight && a.queue == a.queues.uploads {
			a.queues.heavyWaiters.Store(a, nil)
			defer a.queues.heavyWaiters.Delete(a)
		}
		a.permit, err = a.queue.Acquire(ctx, request)
		a.hasStarted = true
	}
	return err
}

// checkPreemption reports whether the upload should queue again, because one waits that would then pass it.
// It does so once at most, so a light job keeps its share, and its started uploads do not accumulate.
func (a *admission) checkPreemption() bool {
	for waiter := range a.queues.heavyWaiters.Range {
		if !a.wasPreempted && a.queue == a.queues.uploads && waiter.(*admission).weight > startedWeight*a.weight {
			a.wasPreempted = true
			return true
		}
	}
	return false
}

// release does nothing if the admission is not held.
func (a *admission) release() {
	a.permit.Release()
	a.permit = nil
}

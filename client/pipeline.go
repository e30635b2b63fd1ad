package client

import (
	"bytes"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/rpc"
)

const (
	// maxPipelineDepth bounds the sequences in flight to one group. Appends that
	// cannot share a batch use the whole api.MaxProducerWindow instead.
	maxPipelineDepth = 32
	// Appends that a retry finds by their keys may exceed that window, up to the bytes of a
	// pipeline of plain batches. Each counts keyedOverheadBytes, which bounds them to 4,096.
	maxPipelineBytes   = maxPipelineDepth * maxCoalescedBytes
	keyedOverheadBytes = 1 << 10
	// With more than backlogCallCount appends pending in the client, they wait in
	// queues rather than for the disk, and fewer, larger requests finish sooner. A
	// batch that can still grow is then held back until its group has nothing in flight.
	backlogCallCount = 4096
)

// pipeline is one group's queue of pending batches, and its api.Producer.
//
// A pipeline with something to send schedules itself on its leader's
// appendStream, whose sender then collects the requests. Appends that arrive in
// between, or while the window is full, join the last batch.
//
// All attempts in flight go to one node, and each names its predecessor, so the
// server refuses whatever follows a gap. After a failure the pipeline waits for
// the other attempts to end and then resends from the head, with the same
// sequences, one batch at a time until one succeeds.
type pipeline struct {
	group      *Group
	producerID uint64
	// stopsAtFailure makes one batch's failure fail all later ones. The server
	// refuses those in flight, whose predecessor is not in the log.
	stopsAtFailure bool
	// ordersDuplicates accepts the duplicate of an older key only once all earlier
	// batches have succeeded. The server answers one without checking its predecessor.
	ordersDuplicates bool

	mutex      sync.Mutex
	head, tail *batch
	// unsent is the first batch that was not sent since the last rewind.
	unsent        *batch
	lastSequence  uint64
	inFlightCount int
	// abandonedSequence is the highest sequence that left the queue with an unknown outcome.
	abandonedSequence uint64
	// unkeyedSequence is the highest sequence whose result only the group's producer table holds.
	unkeyedSequence uint64
	// successCount counts the batches that have succeeded since the last rewind.
	successCount uint64
	isStopped    bool

	lastPosition uint64
	barriers     []barrier

	// target and its stream have the scheduled and in-flight attempts.
	target       *node
	stream       *appendStream
	sendProgress sendProgress
	isScheduled  bool
	isUploading  bool
	// probeRequestID is nonzero while an offset probe is in flight, which is then the only attempt.
	probeRequestID uint64
	// needsRewind is set while a failed batch waits for the other attempts to end.
	needsRewind bool
	// splitSequence, if nonzero, is the batch to split at that rewind.
	splitSequence uint64
	// isRecovering is set from a failure until the next success.
	isRecovering bool
	router       leaderRouter
	retrier      retrier
	// retryTime is zero unless the pipeline is backing off.
	retryTime time.Time

	// isSwept is set while the sweeper has the pipeline on its list.
	isSwept bool
	// hasProgress is set by a first attempt or a response, and cleared by the sweeper.
	hasProgress bool
	stall       stall
	// hasTimedOut tells whether the call that the sweeper expired last had reached its deadline, or was cancelled.
	hasTimedOut bool
}

func (p *pipeline) initialize(group *Group) {
	p.group, p.producerID, p.router = group, generateID(), *group.newLeaderRouter()
}

func (p *pipeline) enqueueRecord(call call, data []byte, settings *appendSettings) {
	// A node sideloads only a record that is alone in its batch.
	isPlain := settings.isPlain() && len(data) < api.SideloadThresholdBytes
	p.mutex.Lock()
	defer p.mutex.Unlock()
	b := p.tail
	if !isPlain || b == nil || !b.canJoin(settings) || b.isSkipped != p.isStopped {
		b = newBatch(settings)
		p.push(b)
	}
	call.encodedBytes = b.addRecord(&api.NewRecord{Data: data, Metadata: settings.metadata, Digest: settings.digest})
	call.recordBytes = len(data) + len(settings.metadata)
	b.calls = append(b.calls, call)
	b.isOpen = isPlain && len(*b.records) < maxCoalescedBytes && len(b.calls) < api.MaxBatchRecords
	p.schedule()
}

func (p *pipeline) enqueueBatch(call call, records []*api.NewRecord, settings *appendSettings) {
	b := newBatch(settings)
	for _, record := range records {
		call.encodedBytes += b.addRecord(record)
	}
	p.enqueue(b, call)
}

// enqueueUpload adds a batch that is uploaded once it is the head. Later batches wait for it.
func (p *pipeline) enqueueUpload(call call, data []byte, settings *appendSettings) {
	b := newBatch(settings)
	b.uploadData = data
	p.enqueue(b, call)
}

func (p *pipeline) enqueue(b *batch, call call) {
	b.calls = append(b.calls, call)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.push(b)
	p.schedule()
}

func (p *pipeline) push(b *batch) {
	if p.tail == nil {
		p.head = b
	} else {
		p.tail.next = b
	}
	p.lastPosition++
	b.previous, b.isSkipped, b.position, p.tail = p.tail, p.isStopped, p.lastPosition, b
	if p.unsent == nil {
		p.unsent = b
	}
	if !p.isSwept {
		p.isSwept = true
		p.group.client.sweeper.add(p)
	}
}

// stopAfter skips the batches after b, and those of future calls.
func (p *pipeline) stopAfter(b *batch) {
	p.isStopped = true
	for later := b.next; later != nil && !later.isSkipped; later = later.next {
		later.isSkipped = true
	}
}

// remove unlinks and recycles b.
func (p *pipeline) remove(b *batch) {
	if p.stopsAtFailure && !b.isSaved {
		p.stopAfter(b)
	}
	if b == p.head {
		p.head = b.next
	} else {
		b.previous.next = b.next
	}
	if b == p.tail {
		p.tail = b.previous
	} else {
		b.next.previous = b.previous
	}
	if p.unsent == b {
		p.unsent = b.next
	}
	if b.mayBeInLog() {
		if p.abandonedSequence == 0 {
			p.group.client.groups.pin(p.group)
		}
		p.abandonedSequence = max(p.abandonedSequence, b.sequence)
	}
	if b.requestID != 0 {
		p.inFlightCount--
	}
	b.recycle()
	p.releaseBarriers()
}

// canSend reports whether p.unsent, or the offset probe that it needs, may be sent now.
func (p *pipeline) canSend() bool {
	b := p.unsent
	if b == nil || b.isSkipped || b.uploadData != nil || p.needsRewind || p.isUploading || p.probeRequestID != 0 || !p.retryTime.IsZero() {
		return false
	}
	if b == p.head {
		return true
	}
	if (b.isOpen && p.group.client.budget.callCount.Load() > backlogCallCount) || (p.inFlightCount > 0 && p.needsOffset(b)) {
		return false
	}
	sequence := b.sequence
	if sequence == 0 {
		sequence = p.lastSequence + 1
	}
	maxDepth := uint64(maxPipelineDepth)
	if p.isFoundByKey(b) && p.hasOnlyKeyedAttempts() {
		// A rewind resends everything in flight, so the depth grows only with successes.
		maxDepth = max(api.MaxProducerWindow, min(api.MaxProducerWindow+p.successCount, uint64(maxPipelineBytes/(len(*b.records)+keyedOverheadBytes))))
	} else if p.isOutdated(b.previous) {
		maxDepth = math.MaxUint64 // The group keeps no result of a refused append.
	} else if !b.settings.isPlain() {
		maxDepth = api.MaxProducerWindow
	}
	// Until min_sequence passes an abandoned sequence, a delayed attempt of it
	// could still enter the log behind b.
	return !p.isRecovering && p.head.sequence > p.abandonedSequence && sequence-p.head.sequence < maxDepth
}

// isFoundByKey reports whether a retry of b finds its earlier attempt without the producer table.
func (p *pipeline) isFoundByKey(b *batch) bool {
	return b.settings.key != "" && b.settings.stream == nil && b.settings.importFile == nil && !p.stopsAtFailure
}

func (p *pipeline) hasOnlyKeyedAttempts() bool { return p.head.sequence > p.unkeyedSequence }

// isOutdated reports whether the log has passed the expected offset of b. No attempt of b can enter
// it any more, so b orders nothing, and competing writers need not wait for each other's refusals.
// A batch of several calls stays a predecessor, on which splitHead relies.
func (p *pipeline) isOutdated(b *batch) bool {
	expected := b.settings.expectedOffset
	return expected != nil && *expected < p.group.nextOffset.Load() && len(b.calls) == 1 && b.settings.isPlain() && !p.stopsAtFailure
}

// getPreviousSequence returns the previous_sequence of an attempt of b.
func (p *pipeline) getPreviousSequence(b *batch) uint64 {
	for previous := b.previous; previous != nil && !p.isOutdated(b); previous = previous.previous {
		if !p.isOutdated(previous) {
			return previous.sequence
		}
	}
	return 0
}

// getMinSequence returns the min_sequence of an attempt of b. Beyond api.MaxProducerWindow it passes pending batches,
// if all of them have keys. That takes effect only if b enters the log, and so after they have: their retries find their keys.
func (p *pipeline) getMinSequence(b *batch) uint64 {
	if b.sequence-p.head.sequence >= api.MaxProducerWindow && p.hasOnlyKeyedAttempts() {
		return b.previousSequence
	}
	return p.head.sequence
}

// schedule starts whatever can start. Every change of state ends with it.
func (p *pipeline) schedule() {
	if p.needsRewind && p.inFlightCount == 0 {
		if b := p.head; b != nil && p.splitSequence != 0 && b.sequence == p.splitSequence && len(b.calls) > 1 {
			p.splitHead()
		}
		p.needsRewind, p.splitSequence, p.unsent, p.successCount = false, 0, p.head, 0
	}
	switch {
	case p.head != nil && p.head.uploadData != nil && !p.isUploading:
		p.isUploading = true
		p.lastSequence++
		p.head.sequence = p.lastSequence
		go p.uploadHead(p.head)
	case !p.isScheduled && p.canSend() && (p.inFlightCount == 0 || p.fitsStream()):
		if p.inFlightCount == 0 {
			p.target, p.hasProgress = p.router.chooseNode(), true
			p.stream = p.chooseStream()
		}
		p.isScheduled = true
		p.stream.enqueue(p)
	}
}

// uploadHead uses the pipeline's producer, so that no delayed attempt of b or of an earlier batch enters the log out of order.
func (p *pipeline) uploadHead(b *batch) {
	u := p.group.newUpload(b.settings)
	u.header.Options.Producer = &api.Producer{Id: p.producerID, Sequence: b.sequence, MinSequence: b.sequence}
	result, err := u.runFrom(b.calls[0].ctx, bytes.NewReader(b.uploadData), int64(len(b.uploadData)))
	var due completions
	p.mutex.Lock()
	b.isUnknown = err != nil && u.isUnknown
	b.complete(result, err, &due)
	p.remove(b)
	p.isUploading = false
	p.schedule()
	p.mutex.Unlock()
	due.run(p.group.client.budget)
}

// collect adds the batches that can be sent to message, until that is full.
func (p *pipeline) collect(stream *appendStream, message *outgoingMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isScheduled || p.stream != stream {
		return // The pipeline was rerouted while it waited.
	}
	p.isScheduled = false
	for p.canSend() && p.fitsStream() && !message.isFull() {
		b := p.unsent
		if p.inFlightCount == 0 && p.needsOffset(b) {
			p.probeRequestID, p.inFlightCount = message.addProbe(p), 1
			break
		}
		if b.sequence == 0 {
			if !p.shedCalls(b, message) {
				p.remove(b)
				continue
			}
			p.lastSequence++
			b.sequence, b.isOpen = p.lastSequence, false
			if !p.isFoundByKey(b) {
				p.unkeyedSequence = b.sequence
			}
		}
		if !b.isUnknown {
			b.bound = newAttemptBound(p.group.nextOffset.Load())
		}
		b.previousSequence = p.getPreviousSequence(b)
		b.requestID = message.add(p, b)
		p.inFlightCount++
		p.unsent = b.next
	}
	p.schedule()
}

// shedCalls refuses the calls of b, which was never sent, whose answer would be late. It reports whether any call remains.
func (p *pipeline) shedCalls(b *batch, message *outgoingMessage) (hasCalls bool) {
	if message.limit.TimePerRequest == 0 {
		return true
	}
	return p.expireBatch(b, func(ctx context.Context) error {
		if deadline, _ := ctx.Deadline(); message.limit.IsTooLate(deadline, message.inFlightCount) {
			return rpc.NewShedError(p.target.address)
		}
		return nil
	}, &message.refusals)
}

// handleResponse ends one attempt, and reports whether its oldest call had timed out. It ignores an attempt that was abandoned.
func (p *pipeline) handleResponse(source *node, response *api.AppendResponse, due *completions) (isLate bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if response.RequestId == p.probeRequestID && source == p.target {
		p.handleProbeResponse(response)
		return false
	}
	b := p.head
	for b != p.unsent && b.requestID != response.RequestId {
		b = b.next
	}
	if b == p.unsent || source != p.target {
		return p.hasTimedOut
	}
	b.requestID, isLate = 0, errors.Is(b.calls[0].ctx.Err(), context.DeadlineExceeded)
	p.inFlightCount--
	p.hasProgress = true
	if p.ordersDuplicates && response.Duplicate && !response.OwnAttempt && b.settings.key != "" && (b != p.head || b.isSkipped) {
		p.isRecovering, p.needsRewind = true, true // b is resent or skipped, as after CODE_OUT_OF_ORDER.
	} else if response.Error == nil {
		b.isUnknown = false
		p.successCount++
		b.complete(p.group.newAppendResult(response, b.settings.isKeyed()), nil, due)
		p.endRecovery(b)
		p.remove(b)
	} else if final := p.recordFailure(b, response.Error); final != nil {
		b.complete(AppendResult{}, withOutcome(final, b.isUnknown), due)
		p.remove(b)
	}
	p.schedule()
	return isLate
}

// endRecovery follows an answer to b that does not stop its successors.
func (p *pipeline) endRecovery(b *batch) {
	if p.isRecovering && !p.needsRewind {
		// After a split the next batch is probably too large as well, and whatever follows it would be sent in vain.
		p.isRecovering, p.retrier = b.isSplit, retrier{}
	}
}

// recordFailure returns the error that ends b, or nil if b will be resent.
func (p *pipeline) recordFailure(b *batch, failure *api.Error) *api.Error {
	b.isUnknown = b.isUnknown || failure.Outcome == api.Outcome_OUTCOME_UNKNOWN
	if failure.Code == api.Code_CODE_OFFSET_MISMATCH {
		if storeMax(&p.group.nextOffset, failure.NextOffset); p.isOutdated(b) {
			p.endRecovery(b)
			return failure
		}
	}
	p.isRecovering = true
	switch {
	case failure.Code == api.Code_CODE_OUT_OF_ORDER && b.previousSequence != 0:
		// The predecessor failed, or was a duplicate of an older key.
	case failure.Code == api.Code_CODE_OFFSET_MISMATCH && p.stopsAtFailure && (b != p.head || b.isSkipped):
		// The server has not checked the predecessor, whose failure takes precedence.
	case b.shouldSplit(failure):
		// Any other batch is sent again, and split once it is refused as the head.
		if b == p.head {
			p.splitSequence = b.sequence
		}
	case failure.Code == api.Code_CODE_PRODUCER_EXPIRED:
		storeMax(&p.group.nextOffset, failure.NextOffset)
		if !b.bound.advance(failure.NextOffset, b.isUnknown, &b.settings) {
			return failure
		}
	case p.needsRewind && isRoutable(failure.Code):
		// The attempts of one round count as one failure.
	default:
		if final := p.backOff(failure); final != nil {
			return final
		}
	}
	p.needsRewind = true
	return nil
}

// backOff records a failure on the target and delays the next attempt, or
// returns the error that ends the batch.
func (p *pipeline) backOff(failure *api.Error) *api.Error {
	delay, final := p.retrier.recordFailure(&p.router, p.target, failure)
	// The next attempt may go to another node.
	p.isScheduled = false
	if final != nil {
		p.retrier = retrier{}
	} else if delay > 0 {
		p.retryTime = time.Now().Add(delay)
	}
	return final
}

// handleOpenFailure reroutes a scheduled pipeline whose node has no stream.
func (p *pipeline) handleOpenFailure(source *appendStream, failure *api.Error, due *completions) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isScheduled || p.stream != source {
		return
	}
	p.isScheduled = false
	if p.inFlightCount > 0 {
		return // The end of the previous stream fails those attempts, which reschedules.
	}
	if p.canSend() {
		if final := p.backOff(failure); final != nil {
			p.head.complete(AppendResult{}, withOutcome(final, p.head.isUnknown), due)
			p.remove(p.head)
		}
	}
	p.schedule()
}

package simulation

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	requestTimeout  = 1500 * time.Millisecond
	maxAttemptCount = 8
	lagTimeout      = 5 * time.Second
	attemptIDBytes  = 8
)

type producer struct {
	id, lastSequence uint64
	// unresolved holds the operations that may still be sent, in order.
	unresolved []*operation
}

// operation is one append with all its attempts.
type operation struct {
	g            *group
	id           uint64
	recordCount  int
	isSideloaded bool
	key          *logstore.KeyHash
	digest       []byte
	epoch        uint64

	expectedOffset, snapshotCoversBefore *uint64

	producer            *producer
	sequence, minOffset uint64
	previous            *operation

	attemptCount int
	// isUnknown means that an attempt had an unknown outcome.
	isUnknown, isResolved, isAcknowledged bool
	committed                             *pb.AppendResult
	// hasAddedID means that a committed command has added an import ID to the record.
	hasAddedID bool
}

// attempt is one request. Its ID is the metadata of its records.
type attempt struct {
	*operation
	id, minSequence uint64
	// startIndex is the committed index when the attempt began.
	startIndex uint64
	// stageOn lists the followers that get the payload; nil means all reachable ones.
	stageOn []*node

	isAnswered, isRefused, isCommitted bool
	sendTime                           time.Time
	answer                             *replica.Append
	err                                *api.Error
}

func (g *group) newOperation() *operation {
	return &operation{g: g, id: g.c.allocateID(), recordCount: 1, epoch: g.getLast().epoch, minOffset: g.getLast().NextOffset}
}

func (o *operation) setKey(key, digest byte) {
	o.key, o.digest = &logstore.KeyHash{key}, []byte{digest}
}

func (o *operation) setProducer(p *producer) {
	p.lastSequence++
	o.producer, o.sequence = p, p.lastSequence
	if len(p.unresolved) > 0 {
		o.previous = p.unresolved[len(p.unresolved)-1]
	}
	p.unresolved = append(p.unresolved, o)
}

func (o *operation) resolve() {
	o.isResolved = true
	if o.producer != nil {
		o.producer.unresolved = slices.DeleteFunc(o.producer.unresolved, func(other *operation) bool { return other == o })
	}
}

func (o *operation) newAttempt() *attempt {
	a := &attempt{operation: o, id: o.g.c.allocateID(), startIndex: o.g.getLast().Index, sendTime: o.g.c.getTrueTime()}
	if o.producer != nil {
		a.minSequence = o.producer.unresolved[0].sequence
	}
	o.g.attempts[a.id] = a
	o.attemptCount++
	return a
}

// run sends attempts, as the client library would, until the operation is resolved.
func (o *operation) run() {
	c, a, isOver := o.g.c, o.newAttempt(), false
	finish := func(err *api.Error) {
		if isOver {
			return
		}
		isOver = true
		o.isUnknown = o.isUnknown || (err != nil && err.Outcome == api.Outcome_OUTCOME_UNKNOWN)
		if err != nil && o.prepareRetry(err) {
			c.schedule(c.drawDelay(400*time.Millisecond), o.run)
		} else {
			o.resolve()
		}
	}
	n := o.g.chooseNode()
	c.schedule(c.drawRequestDelay(), func() { a.send(n, finish) })
	c.schedule(requestTimeout, func() { finish(api.Unknownf(api.Code_CODE_TIMEOUT, "attempt %d timed out", a.id)) })
}

func (o *operation) prepareRetry(err *api.Error) bool {
	if o.attemptCount >= maxAttemptCount || (o.isUnknown && o.producer == nil && o.key == nil) {
		return false
	}
	switch err.Code {
	case api.Code_CODE_PRODUCER_EXPIRED:
		if !o.isUnknown {
			o.minOffset = err.NextOffset
		}
		return !o.isUnknown
	case api.Code_CODE_NOT_LEADER, api.Code_CODE_UNAVAILABLE, api.Code_CODE_REPLICA_NOT_FOUND, api.Code_CODE_TIMEOUT:
		o.g.updateLeaderHint()
		return true
	default:
		return err.Code == api.Code_CODE_OUT_OF_ORDER || err.Code == api.Code_CODE_OVERLOADED || err.Code == api.Code_CODE_DISK_FULL
	}
}

func (o *operation) makeData(recordIndex int) []byte {
	if o.isSideloaded {
		return makePayload(makeUploadID(o.id))
	}
	return binary.AppendUvarint(make([]byte, recordIndex), o.id)
}

func (a *attempt) makeBatch() *pb.Batch {
	batch := &pb.Batch{RecordCount: uint32(a.recordCount), SnapshotCoversBefore: a.snapshotCoversBefore}
	for i := range a.recordCount {
		var data []byte
		if !a.isSideloaded {
			data = a.makeData(i)
		}
		batch.Records = pb.AppendRecord(batch.Records, binary.BigEndian.AppendUint64(nil, a.id), data)
		batch.InlineBytes += uint64(attemptIDBytes + len(data))
	}
	if a.key != nil {
		batch.KeyHash, batch.Digest = a.key[:], a.digest
	}
	if a.producer != nil {
		batch.ProducerId, batch.Sequence, batch.MinSequence = a.producer.id, a.sequence, a.minSequence
	}
	return batch
}

func (a *attempt) makeRequest() *replica.Append {
	options := &api.AppendOptions{Epoch: a.epoch, ExpectedOffset: a.expectedOffset}
	if a.producer != nil {
		options.Producer = &api.Producer{MinOffset: a.minOffset}
	}
	if a.previous != nil {
		options.Producer.PreviousSequence = a.previous.sequence
	}
	return &replica.Append{Target: a.g.getTarget(), Batch: a.makeBatch(), Options: options}
}

func (n *node) submitAppend(request *replica.Append, done func(*replica.Append, *api.Error)) {
	call(n, func(answer func(*replica.Append, *api.Error)) {
		request.Done = answer
		n.set.Append(request)
	}, done)
}

// send runs the attempt on n, checks its answer and then calls done.
func (a *attempt) send(n *node, done func(*api.Error)) {
	finish := func(answer *replica.Append, err *api.Error) {
		a.isAnswered, a.answer, a.err = true, answer, err
		kind := "acknowledged"
		switch {
		case err == nil:
			a.g.checkAcknowledgement(a, answer)
			if a.isAcknowledged = true; answer.Duplicate {
				kind = "duplicate"
			}
		case err.Outcome == api.Outcome_OUTCOME_REFUSED:
			a.g.checkRefusal(a, err)
			kind = err.Code.Label()
		default:
			kind = "unknown"
		}
		n.c.record(kind, "store %d, group %d, operation %d, attempt %d", n.id, a.g.id, a.operation.id, a.id)
		done(err)
	}
	request := a.makeRequest()
	if !a.isSideloaded {
		n.submitAppend(request, finish)
		return
	}
	request.CheckOnly, request.Payload = true, &pb.PayloadInfo{SizeBytes: uint64(len(a.makeData(0)))}
	n.submitAppend(request, func(answer *replica.Append, err *api.Error) {
		if err != nil || answer.Duplicate {
			finish(answer, err)
		} else {
			n.schedule(n.c.drawDelay(n.c.network.maxDelay), func() { a.upload(n, answer.Descriptor, finish) })
		}
	})
}

// upload stages the payload on n and its followers, and proposes it once a quorum has it.
// The followers hold no pin, so their copies expire after the grace period.
func (a *attempt) upload(n *node, descriptor *pb.Descriptor, finish func(*replica.Append, *api.Error)) {
	c, uploadID := n.c, makeUploadID(a.operation.id)
	payload, err := n.stagePayload(a.g.id, uploadID, makePayload(uploadID), nil, scheduler.ClassImport)
	if err != nil {
		finish(nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "stage on store %d: %v", n.id, err))
		return
	}
	var stagedStores []uint64
	voterCount := 1
	for _, member := range descriptor.Members {
		follower := c.getNode(member.StoreId)
		isSkipped := c.drawBool(2*c.network.lossProbability) || (a.stageOn != nil && !slices.Contains(a.stageOn, follower))
		if follower != n && !isSkipped && follower.copyPayload(a.g.id, payload.PayloadInfo(), []uint64{n.id}) == nil {
			stagedStores = append(stagedStores, follower.id)
			if !member.Learner {
				voterCount++
			}
		}
	}
	release := func(answer *replica.Append, err *api.Error) {
		payload.Unpin()
		finish(answer, err)
	}
	if voterCount < descriptor.GetQuorum() {
		release(nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "only %d voters staged the payload", voterCount))
		return
	}
	deadline := c.now + lagTimeout
	var propose func()
	propose = func() {
		request := a.makeRequest()
		request.Payload, request.StagedStores, request.IgnoreLag = payload.PayloadInfo(), stagedStores, c.now > deadline
		n.submitAppend(request, func(answer *replica.Append, err *api.Error) {
			if err == replica.ErrReplicasLagging {
				c.counts["replicas lagging"]++
				n.schedule(2*replica.TickInterval, propose)
			} else {
				release(answer, err)
			}
		})
	}
	n.schedule(c.drawRequestDelay(), propose)
}

func (c *cluster) drawRequestDelay() time.Duration {
	if c.drawBool(c.network.staleProbability) {
		return c.drawDelay(maxStaleDelay)
	}
	return c.drawDelay(c.network.maxDelay)
}

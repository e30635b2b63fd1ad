package promises

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/history"
)

// A record's bytes start with its ID, from which the rest follows. The ID's low half is the size.
const recordHeaderBytes = 8

type recordID uint64

func (id recordID) getSizeBytes() uint64 { return uint64(uint32(id)) }

func (id recordID) String() string { return fmt.Sprintf("%d/%d", id>>32, id.getSizeBytes()) }

func (id recordID) generateData() []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(id))
	data := make([]byte, id.getSizeBytes())
	_, _ = rand.NewChaCha8(seed).Read(data)
	copy(data, seed[:recordHeaderBytes])
	return data
}

// identifyRecord returns 0 for bytes that no client generated.
func identifyRecord(data []byte) recordID {
	if len(data) < recordHeaderBytes {
		return 0
	}
	id := recordID(binary.BigEndian.Uint64(data))
	if id.getSizeBytes() != uint64(len(data)) || !bytes.Equal(data, id.generateData()) {
		return 0
	}
	return id
}

func (id recordID) getContent() history.Content {
	return history.Content{AppendID: uint64(id >> 32), SizeBytes: id.getSizeBytes()}
}

// appendCall is one call. The calls that repeat an idempotency key have the same records.
type appendCall struct {
	history.Operation
	records []recordID
	hasKey  bool
}

// groupHistory is everything that clients saw of one group ID.
type groupHistory struct {
	history.Group
	// keys holds, for each append call, the record whose ID was its key, or 0.
	keys []recordID
}

type recorder struct {
	startTime   time.Time
	recordCount atomic.Int64

	// sideloadedRecords, if set, maps the digest of each sideloaded record to its recordID.
	sideloadedRecords *sync.Map

	clockMutex sync.Mutex
	clock      time.Duration

	mutex  sync.Mutex
	groups map[uint64]*groupHistory
	// outages are the intervals in which at most one node ran.
	outages []history.Interval
	// resultCounts is indexed by the kind of call and its result.
	resultCounts map[string]int
}

func newRecorder() *recorder {
	return &recorder{startTime: time.Now(), groups: map[uint64]*groupHistory{}, resultCounts: map[string]int{}}
}

// advanceClock returns the time since the start. No two calls return the same time.
func (h *recorder) advanceClock() time.Duration {
	h.clockMutex.Lock()
	defer h.clockMutex.Unlock()
	h.clock = max(h.clock+1, time.Since(h.startTime))
	return h.clock
}

func (h *recorder) endInterval(start time.Duration) history.Interval {
	return history.Interval{Start: start, End: h.advanceClock()}
}

func (h *recorder) beginOperation(kind history.Kind) history.Operation {
	return history.Operation{Kind: kind, CallTime: h.advanceClock()}
}

func (h *recorder) beginAppend(records ...recordID) appendCall {
	return appendCall{Operation: h.beginOperation(history.KindAppend), records: records}
}

func (h *recorder) allocateRecord(sizeBytes int) recordID {
	id := recordID(h.recordCount.Add(1)<<32 | int64(sizeBytes))
	if h.sideloadedRecords != nil && sizeBytes >= api.SideloadThresholdBytes {
		h.sideloadedRecords.Store(string(api.ComputeDigest(id.generateData())), id)
	}
	return id
}

func (h *recorder) updateGroup(groupID uint64, update func(*groupHistory)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.groups[groupID] == nil {
		h.groups[groupID] = &groupHistory{Group: history.Group{Name: fmt.Sprint(groupID), RecordTimes: map[uint64]time.Duration{}}}
	}
	update(h.groups[groupID])
}

func (h *recorder) countResult(kind string, err error) {
	result := "ok"
	if failure := api.AsError(err); failure != nil {
		result = failure.Outcome.Label() + " " + failure.Code.Label()
	}
	h.countEvent(kind + ": " + result)
}

func (h *recorder) countEvent(description string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.resultCounts[description]++
}

func (h *recorder) endOperation(groupID uint64, operation history.Operation, err error) {
	operation.ReturnTime = h.advanceClock()
	operation.SetOutcome(err)
	h.updateGroup(groupID, func(g *groupHistory) { g.AddOperation(operation) })
}

func (h *recorder) recordAppend(kind string, groupID uint64, call appendCall, result client.AppendResult, err error) {
	var key recordID
	for _, id := range call.records {
		if call.Sent = append(call.Sent, id.getContent()); call.hasKey {
			key = id
		}
	}
	if err == nil {
		call.Offset, call.NextOffset, call.IsDuplicate = result.Offset, result.Offset+uint64(len(call.Sent)), result.Duplicate
	}
	h.endOperation(groupID, call.Operation, err)
	h.updateGroup(groupID, func(g *groupHistory) { g.keys = append(g.keys, key) })
	h.countResult(kind, err)
}

func (h *recorder) recordStatus(kind string, operation history.Operation, status *api.GroupStatus, err error) {
	if h.countResult(kind, err); err == nil {
		operation.SetStatus(status)
		h.endOperation(status.GroupId, operation, nil)
	}
}

// recordRead returns the ID of data, which a read of offset returned.
func (h *recorder) recordRead(groupID, offset uint64, data []byte) recordID {
	id, operation := identifyRecord(data), h.beginOperation(history.KindPayloadRead)
	operation.Offset, operation.Records = offset, []history.Record{{Content: id.getContent(), Offset: offset}}
	h.endOperation(groupID, operation, nil)
	return id
}

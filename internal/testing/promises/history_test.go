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

// interval holds the Unix times of a call in nanoseconds. No two events have the same time.
type interval struct{ start, end int64 }

// appendCall is one call. The calls that repeat an idempotency key have the same records.
type appendCall struct {
	interval
	records        []recordID
	epoch          uint64
	expectedOffset *uint64
	hasKey         bool
	isSnapshot     bool
	// metadataBytes is set for a call with one record.
	metadataBytes uint64
	// predecessor, if it is in the log, must come first. With needsPredecessor it must be there.
	predecessor      recordID
	needsPredecessor bool
	offset           uint64
	err              *api.Error
}

// state holds the values of a group that never decrease. 0 also stands for a value that a response lacks.
type state struct{ firstOffset, nextOffset, epoch, cursor, sealCount uint64 }

// view is the state that one response reported.
type view struct {
	interval
	state
	isLinearizable bool
	// hasCommandState is set if the response has epoch and cursor.
	hasCommandState bool
	isFence         bool
	// size and storedBytes are set with hasCommandState. storedBytes includes uncommitted entries.
	size        size
	storedBytes uint64
	snapshot    *api.Snapshot
}

type size struct{ inlineBytes, sideBytes, sideFileCount, totalBytes uint64 }

type truncation struct {
	interval
	beforeOffset uint64
	// isSkip marks a Skip, which may pass cursors and must drop no record.
	isSkip bool
	err    *api.Error
}

// sighting is a record that a read returned.
type sighting struct {
	offset uint64
	record recordID
}

// groupHistory is everything that clients saw of one group ID.
type groupHistory struct {
	retention   *api.Retention
	appends     []appendCall
	views       []view
	truncations []truncation
	sightings   []sighting
	// recordTimes holds, by offset, the Unix times in nanoseconds that reads returned.
	recordTimes map[uint64]int64
	// steadyIntervals are those in which every voter ran, and at most one had a wrong clock.
	steadyIntervals []interval
	// finalLog is the whole log as one tail delivered it, or nil if the group had no tail.
	finalLog []recordID
	// deletionTime is when a deletion was acknowledged, or 0.
	deletionTime int64
}

type history struct {
	startTime   time.Time
	recordCount atomic.Int64

	clockMutex sync.Mutex
	clock      int64

	mutex  sync.Mutex
	groups map[uint64]*groupHistory
	// outages are the intervals in which at most one node ran.
	outages []interval
	// resultCounts is indexed by the kind of call and its result.
	resultCounts map[string]int
}

func newHistory() *history {
	return &history{startTime: time.Now(), groups: map[uint64]*groupHistory{}, resultCounts: map[string]int{}}
}

func (h *history) advanceClock() int64 {
	h.clockMutex.Lock()
	defer h.clockMutex.Unlock()
	h.clock = max(h.clock+1, h.startTime.UnixNano()+int64(time.Since(h.startTime)))
	return h.clock
}

func (h *history) endInterval(start int64) interval { return interval{start, h.advanceClock()} }

func (h *history) allocateRecord(sizeBytes int) recordID {
	return recordID(h.recordCount.Add(1)<<32 | int64(sizeBytes))
}

func (h *history) updateGroup(groupID uint64, update func(*groupHistory)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.groups[groupID] == nil {
		h.groups[groupID] = &groupHistory{recordTimes: map[uint64]int64{}}
	}
	update(h.groups[groupID])
}

func (h *history) countResult(kind string, err error) {
	result := "ok"
	if failure := api.AsError(err); failure != nil {
		result = failure.Outcome.Label() + " " + failure.Code.Label()
	}
	h.countEvent(kind + ": " + result)
}

func (h *history) countEvent(description string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.resultCounts[description]++
}

// recordAppend completes call, whose start is set.
func (h *history) recordAppend(kind string, groupID uint64, call appendCall, offset uint64, err error) {
	call.interval, call.offset, call.err = h.endInterval(call.start), offset, api.AsError(err)
	h.updateGroup(groupID, func(g *groupHistory) { g.appends = append(g.appends, call) })
	h.countResult(kind, err)
}

func (h *history) recordView(groupID uint64, seen view) {
	seen.interval = h.endInterval(seen.start)
	h.updateGroup(groupID, func(g *groupHistory) { g.views = append(g.views, seen) })
}

func (h *history) recordStatus(kind string, seen view, status *api.GroupStatus, err error) {
	if h.countResult(kind, err); err != nil {
		return
	}
	seen.state = state{firstOffset: status.FirstOffset, nextOffset: status.NextOffset, epoch: status.Epoch, sealCount: countSeals(status.Sealed)}
	seen.hasCommandState, seen.storedBytes = true, status.LogSizeBytes+status.UncommittedLogSizeBytes
	seen.snapshot = status.Snapshot
	seen.size = size{status.InlineBytes, status.SideBytes, status.SideFileCount, status.LogSizeBytes}
	for _, cursor := range status.Cursors {
		seen.cursor = cursor.Offset
	}
	h.recordView(status.GroupId, seen)
}

func (h *history) recordSighting(groupID, offset uint64, data []byte) recordID {
	id := identifyRecord(data)
	h.updateGroup(groupID, func(g *groupHistory) { g.sightings = append(g.sightings, sighting{offset, id}) })
	return id
}

func countSeals(isSealed bool) uint64 {
	if isSealed {
		return 1
	}
	return 0
}

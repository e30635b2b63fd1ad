package promises

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/milvale/sidelog/api"
)

// violations holds one line for each broken promise, which starts with the promise's name.
type violations []string

func (v *violations) require(holds bool, promise, format string, args ...any) {
	if !holds {
		*v = append(*v, promise+": "+fmt.Sprintf(format, args...))
	}
}

// checker compares one group's history with the promises. Every checked value
// only grows, so linearizability needs no search: a linearizable call must
// reflect everything that any response had shown before the call started.
type checker struct {
	*groupHistory
	violations
	outages []interval
	// origins holds, for each record, the first call that may have appended it.
	origins map[recordID]appendCall
	// recordAt and offsetOf combine all acknowledgements and reads.
	recordAt map[uint64]recordID
	offsetOf map[recordID]uint64
	// shown is ordered by end, and each element includes the state of the earlier ones.
	shown []view
}

func checkGroup(g *groupHistory, outages []interval) violations {
	c := &checker{groupHistory: g, outages: outages, recordAt: map[uint64]recordID{}, offsetOf: map[recordID]uint64{}}
	c.mergeRecords()
	c.mergeViews()
	c.checkOrigins()
	for _, call := range g.appends {
		c.checkAppend(call)
	}
	for _, seen := range g.views {
		c.checkView(seen)
	}
	c.checkSizes()
	c.checkFences()
	c.checkSkips()
	c.checkRetention()
	return c.violations
}

func (c *checker) addRecord(offset uint64, id recordID) {
	c.require(id != 0, "unaltered", "offset %d has bytes that no client sent", offset)
	known, isKnown := c.recordAt[offset]
	c.require(!isKnown || known == id, "one log", "offset %d holds %v and %v", offset, known, id)
	knownOffset, isKnown := c.offsetOf[id]
	c.require(!isKnown || knownOffset == offset, "exactly once", "record %v is at offsets %d and %d", id, knownOffset, offset)
	c.require(c.finalLog == nil || offset < uint64(len(c.finalLog)), "durable", "offset %d is beyond the final log of %d records", offset, len(c.finalLog))
	c.recordAt[offset], c.offsetOf[id] = id, offset
}

func (c *checker) mergeRecords() {
	for offset, id := range c.finalLog {
		c.addRecord(uint64(offset), id)
	}
	for _, seen := range c.sightings {
		c.addRecord(seen.offset, seen.record)
	}
	for _, call := range c.appends {
		for index, id := range call.records {
			if call.err == nil {
				c.addRecord(call.offset+uint64(index), id)
			}
		}
	}
}

func (c *checker) mergeViews() {
	c.shown = slices.Clone(c.views)
	for _, call := range c.appends {
		if call.err == nil {
			c.shown = append(c.shown, view{interval: call.interval, state: state{nextOffset: call.offset + uint64(len(call.records)), epoch: call.epoch}})
		}
	}
	for _, call := range c.truncations {
		if call.err == nil {
			c.shown = append(c.shown, view{interval: call.interval, state: state{firstOffset: call.beforeOffset}})
		}
	}
	slices.SortFunc(c.shown, func(a, b view) int { return cmp.Compare(a.end, b.end) })
	for index := 1; index < len(c.shown); index++ {
		c.shown[index].state = mergeStates(c.shown[index-1].state, c.shown[index].state)
	}
}

func mergeStates(a, b state) state {
	return state{max(a.firstOffset, b.firstOffset), max(a.nextOffset, b.nextOffset), max(a.epoch, b.epoch), max(a.cursor, b.cursor), max(a.sealCount, b.sealCount)}
}

func (c *checker) findStateBefore(time int64) state {
	if count := sort.Search(len(c.shown), func(index int) bool { return c.shown[index].end > time }); count > 0 {
		return c.shown[count-1].state
	}
	return state{}
}

func isRefused(err *api.Error) bool { return err != nil && err.Outcome == api.Outcome_OUTCOME_REFUSED }

func (c *checker) checkOrigins() {
	c.origins = map[recordID]appendCall{}
	for _, call := range c.appends {
		for _, id := range call.records {
			if known, isKnown := c.origins[id]; !isRefused(call.err) && (!isKnown || call.start < known.start) {
				c.origins[id] = call
			}
		}
	}
	for id, offset := range c.offsetOf {
		call, isKnown := c.origins[id]
		c.require(isKnown, "refused is not applied", "record %v at offset %d was refused, or never sent to this group", id, offset)
		before := c.findStateBefore(call.start)
		c.require(offset >= before.nextOffset, "real-time order", "record %v is at offset %d, and was sent after next_offset %d was shown", id, offset, before.nextOffset)
		c.require(call.epoch >= before.epoch, "fence", "record %v of epoch %d was sent after epoch %d was shown", id, call.epoch, before.epoch)
		c.require(before.sealCount == 0, "seal", "record %v was sent after the seal", id)
	}
}

func (c *checker) checkAppend(call appendCall) {
	if call.err == nil {
		c.checkAvailability(call.interval)
	}
	offset, isInLog := c.offsetOf[call.records[0]]
	for index, id := range call.records {
		actual, hasRecord := c.offsetOf[id]
		isConsistent := hasRecord == isInLog && (!isInLog || actual == offset+uint64(index))
		c.require(isConsistent || c.finalLog == nil, "atomic batch", "batch %v is split at record %d", call.records, index)
	}
	if !isInLog {
		return
	}
	c.require(call.expectedOffset == nil || *call.expectedOffset == offset, "expected offset", "record %v is at offset %d", call.records[0], offset)
	previousOffset, hasPredecessor := c.offsetOf[call.predecessor]
	isOrdered := (hasPredecessor && previousOffset < offset) || (!hasPredecessor && !call.needsPredecessor)
	// An asynchronous append with an unknown outcome may enter behind a later one, if either is sideloaded.
	isSideloaded := max(call.records[0].getSizeBytes(), call.predecessor.getSizeBytes()) >= api.SideloadThresholdBytes
	mayOvertake := !call.needsPredecessor && isSideloaded && c.origins[call.predecessor].err != nil
	c.require(isOrdered || mayOvertake, "call order", "record %v at offset %d does not follow record %v, which is at offset %d and had error %v",
		call.records[0], offset, call.predecessor, previousOffset, c.origins[call.predecessor].err)
}

// checkAvailability takes a successful call that needs a majority.
func (c *checker) checkAvailability(call interval) {
	c.require(c.deletionTime == 0 || call.start < c.deletionTime, "deletion", "call %v succeeded after the deletion at %d", call, c.deletionTime)
	for _, outage := range c.outages {
		c.require(call.start < outage.start || call.end > outage.end, "majority", "call %v succeeded inside outage %v", call, outage)
	}
}

func (c *checker) checkView(seen view) {
	if c.finalLog != nil {
		finalOffset := uint64(len(c.finalLog))
		c.require(seen.nextOffset <= finalOffset, "durable", "view %+v is beyond the final log of %d records", seen, finalOffset)
		c.require(seen.sealCount == 0 || seen.nextOffset == finalOffset, "seal", "sealed view %+v differs from the final log of %d records", seen, finalOffset)
	}
	passesCursors := c.retention.GetDropOldest() || c.retention.GetMaxAgeMs() > 0
	if !c.retention.GetTruncateConsumed() && !passesCursors {
		isRequested := seen.firstOffset == 0 || slices.ContainsFunc(c.truncations, func(call truncation) bool {
			return call.beforeOffset >= seen.firstOffset && call.start < seen.end && !isRefused(call.err)
		})
		c.require(isRequested, "truncation on request", "nobody asked for the first_offset of view %+v", seen)
	}
	if !seen.isLinearizable {
		return
	}
	c.checkAvailability(seen.interval)
	before := c.findStateBefore(seen.start)
	if !seen.hasCommandState {
		before.epoch, before.cursor = 0, 0
	} else if !passesCursors {
		isSkipped := slices.ContainsFunc(c.truncations, func(call truncation) bool {
			return call.isSkip && call.beforeOffset == seen.firstOffset && !isRefused(call.err)
		})
		c.require(seen.firstOffset <= seen.cursor || isSkipped, "cursor", "view %+v is truncated past its cursor", seen)
		limitBytes := c.retention.GetMaxBytes()
		c.require(limitBytes == 0 || seen.storedBytes <= limitBytes, "byte limit", "view %+v exceeds %d bytes", seen, limitBytes)
	}
	c.require(mergeStates(before, seen.state) == seen.state, "linearizable read", "view %+v started after %+v was shown", seen, before)
}

// checkSizes compares each status with the records at its offsets, if clients saw all of them.
func (c *checker) checkSizes() {
	metadataBytes := map[recordID]uint64{}
	for _, call := range c.appends {
		metadataBytes[call.records[0]] = call.metadataBytes
	}
	for _, seen := range c.views {
		var expected size
		isKnown := seen.hasCommandState
		for offset := seen.firstOffset; isKnown && offset < seen.nextOffset; offset++ {
			var id recordID
			id, isKnown = c.recordAt[offset]
			if expected.inlineBytes += metadataBytes[id]; id.getSizeBytes() < api.SideloadThresholdBytes {
				expected.inlineBytes += id.getSizeBytes()
			} else {
				expected.sideBytes += id.getSizeBytes()
				expected.sideFileCount++
			}
		}
		expected.totalBytes = expected.inlineBytes + expected.sideBytes
		c.require(!isKnown || seen.size == expected, "exact size", "view %+v has records of size %+v", seen, expected)
	}
}

// checkSkips requires that a truncation had dropped every record below an acknowledged skip.
func (c *checker) checkSkips() {
	for _, skip := range c.truncations {
		if !skip.isSkip || skip.err != nil {
			continue
		}
		var truncatedOffset uint64
		for _, call := range c.truncations {
			if !call.isSkip && call.start < skip.end && !isRefused(call.err) {
				truncatedOffset = max(truncatedOffset, call.beforeOffset)
			}
		}
		for offset := truncatedOffset; offset < skip.beforeOffset; offset++ {
			_, hasRecord := c.recordAt[offset]
			c.require(!hasRecord, "skip", "skip %+v dropped the record at offset %d", skip, offset)
		}
	}
}

func (c *checker) checkFences() {
	// endOffsets holds the offset after the last record of each epoch.
	endOffsets := map[uint64]uint64{}
	for _, call := range c.appends {
		if offset, isInLog := c.offsetOf[call.records[0]]; isInLog {
			endOffsets[call.epoch] = max(endOffsets[call.epoch], offset+uint64(len(call.records)))
		}
	}
	isGranted := map[uint64]bool{}
	for _, fence := range c.views {
		if !fence.isFence {
			continue
		}
		c.require(!isGranted[fence.epoch], "fence", "epoch %d was granted twice", fence.epoch)
		isGranted[fence.epoch] = true
		for epoch, endOffset := range endOffsets {
			c.require(epoch >= fence.epoch || endOffset <= fence.nextOffset, "fence", "epoch %d ends at offset %d, after fence %+v", epoch, endOffset, fence)
		}
	}
}

package history

import (
	"slices"
	"sort"
	"time"
)

const (
	// timeTolerance covers rounding to milliseconds. Clients and nodes read the same machine's clock.
	timeTolerance = 10 * time.Millisecond
	// SkewLimit is the error beyond which a clock counts as wrong.
	SkewLimit = 5 * time.Second
)

// checkFirstOffset takes any successful call, and requires a cause for the truncation that it shows.
func (c *checker) checkFirstOffset(o *Operation) {
	passesCursors := c.Retention.GetDropOldest() || c.Retention.GetMaxAgeMs() > 0
	if !c.Retention.GetTruncateConsumed() && !passesCursors && o.FirstOffset > 0 {
		isRequested := slices.ContainsFunc(c.truncations, func(call *Operation) bool { return call.Offset >= o.FirstOffset && call.CallTime < o.ReturnTime })
		c.require(isRequested, "truncation on request", "nobody requested the first offset of %v", o)
	}
	if o.isLeaderStatus() && !passesCursors {
		isSkipped := slices.ContainsFunc(c.truncations, func(call *Operation) bool { return call.Kind == KindSkip && call.Offset == o.FirstOffset })
		c.require(o.FirstOffset <= o.CursorOffset || isSkipped, "cursor", "%v is truncated past its cursor", o)
		limitBytes := c.Retention.GetMaxBytes()
		c.require(limitBytes == 0 || o.StoredBytes <= limitBytes, "byte limit", "%v exceeds %d bytes", o, limitBytes)
	}
	// A follower that got a Raft snapshot starts at the leader's first offset, and may still lack the records that caused the drop.
	if c.Retention.GetDropOldest() && o.isLinearizableRead() && o.FirstOffset > 0 {
		c.require(c.mayExceedLimit(o.FirstOffset-1, o.NextOffset), "drop oldest", "%v lacks a record that fits", o)
	}
	c.require(o.Snapshot == nil || o.FirstOffset <= o.Snapshot.CoversBefore, "snapshot", "%v lacks records that its snapshot does not cover", o)
}

// checkSearch takes any successful call. A search must return the first retained record whose time is at least SearchTime.
func (c *checker) checkSearch(o *Operation) {
	if o.Kind != KindLeaderSearch && o.Kind != KindFollowerSearch {
		return
	}
	c.require(o.FirstOffset <= o.Offset && o.Offset <= o.NextOffset, "start time", "%v is outside its offsets", o)
	for offset := o.FirstOffset; offset <= o.Offset && offset < o.NextOffset; offset++ {
		recordTime, isKnown := c.RecordTimes[offset]
		c.require(!isKnown || (recordTime >= o.SearchTime) == (offset == o.Offset), "start time", "offset %d has time %d ns, unlike the result of %v", offset, recordTime, o)
	}
}

// checkSkips requires that a truncation had dropped every record below an acknowledged skip.
func (c *checker) checkSkips() {
	for _, skip := range c.truncations {
		if skip.Kind != KindSkip || skip.Outcome != OutcomeOK {
			continue
		}
		var truncatedOffset uint64
		for _, call := range c.truncations {
			if call.Kind == KindTruncate && call.CallTime < skip.ReturnTime {
				truncatedOffset = max(truncatedOffset, call.Offset)
			}
		}
		index, _ := slices.BinarySearch(c.offsets, truncatedOffset)
		c.require(index == len(c.offsets) || c.offsets[index] >= skip.Offset, "skip", "%v dropped a record from offset %d on", skip, truncatedOffset)
	}
}

func (c *checker) checkRetention() {
	for content, offset := range c.offsetOf {
		if origin := c.origins[content]; origin != nil {
			c.checkTimes(origin, offset)
		}
	}
	for _, call := range c.appends {
		if !call.IsSnapshot || call.Outcome != OutcomeOK {
			continue
		}
		for index := range c.Operations {
			o := &c.Operations[index]
			if o.isLeaderStatus() && o.Outcome == OutcomeOK && call.ReturnTime < o.CallTime && (o.Snapshot == nil || o.Snapshot.Offset < call.Offset) {
				mayBeDropped := c.isExpired(call, o.ReturnTime) || c.Retention.GetDropOldest() && c.mayExceedLimit(call.Offset+1, o.NextOffset)
				c.require(mayBeDropped, "snapshot", "%v lacks the snapshot at offset %d", o, call.Offset)
			}
		}
	}
}

func (c *checker) isExpired(origin *Operation, now time.Duration) bool {
	maxAge := time.Duration(c.Retention.GetMaxAgeMs()) * time.Millisecond
	return maxAge > 0 && now+timeTolerance >= origin.CallTime+maxAge
}

func (c *checker) checkTimes(origin *Operation, offset uint64) {
	index := sort.Search(len(c.shown), func(index int) bool { return c.shown[index].firstOffset > offset })
	if c.Retention.GetMaxAgeMs() > 0 && index < len(c.shown) {
		dropTime := c.shown[index].time
		c.require(c.isExpired(origin, dropTime), "max age", "offset %d was gone %v after it was sent", offset, dropTime-origin.CallTime)
	}
	recordTime, isKnown := c.RecordTimes[offset]
	if !isKnown {
		return
	}
	c.require(recordTime+timeTolerance >= origin.CallTime, "record time", "the time of offset %d is %v before its call", offset, origin.CallTime-recordTime)
	for _, steady := range c.SteadyIntervals {
		if origin.Outcome == OutcomeOK && steady.Start < origin.CallTime && origin.ReturnTime < steady.End {
			c.require(recordTime <= origin.ReturnTime+SkewLimit, "record time", "the time of offset %d is %v after its call", offset, recordTime-origin.ReturnTime)
		}
	}
}

// mayExceedLimit is also true if no client saw one of the records.
func (c *checker) mayExceedLimit(firstOffset, nextOffset uint64) bool {
	size, isKnown := c.sumSizes(firstOffset, nextOffset)
	return !isKnown || size.LogSizeBytes > c.Retention.GetMaxBytes()
}

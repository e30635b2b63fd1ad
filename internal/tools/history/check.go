package history

// The rules in this file need no search, because every value that they check only
// grows: a linearizable call must reflect all that any response had shown before it.

import (
	"maps"
	"slices"

	"github.com/milvale/sidelog/api"
)

// rule reports violations through checker.require.
type rule func(*checker)

// CheckAnswers returns one error for each violated property. It accepts any history, with or without a final log.
func (g *Group) CheckAnswers() []error { return g.runRules(g.Log != nil) }

// CheckWithoutFinalLog adds that no error is implausible. It is for a group that damage may have made unreadable (I13).
func (g *Group) CheckWithoutFinalLog() []error { return g.runRules(false, (*checker).checkErrorCodes) }

// Check adds the rules that need Log, Replicas, and every call that changed the group.
func (g *Group) Check() []error {
	return g.runRules(true, (*checker).checkErrorCodes, (*checker).checkReplicas, (*checker).checkLinearizability)
}

func (g *Group) runRules(hasFinalLog bool, extraRules ...rule) (violations []error) {
	c := newChecker(g, hasFinalLog)
	rules := []rule{(*checker).checkOrigins, (*checker).checkAppends, (*checker).checkResponses, (*checker).checkFences, (*checker).checkSkips, (*checker).checkRetention}
	for _, check := range append(rules, extraRules...) {
		check(c)
	}
	for _, property := range slices.Sorted(maps.Keys(c.violations)) {
		violations = append(violations, c.violations[property])
	}
	return violations
}

func (c *checker) checkOrigins() {
	for content, offset := range c.offsetOf {
		origin := c.origins[content]
		if origin == nil {
			c.require(false, "only sent records", "%+v at offset %d was refused, altered or never sent", content, offset)
			continue
		}
		before := c.findStateBefore(origin)
		c.require(offset >= before.nextOffset, "real-time order", "%v is at offset %d, and was sent after next offset %d was shown", origin, offset, before.nextOffset)
		c.require(origin.Epoch >= before.epoch, "fence", "%v was sent after epoch %d was shown", origin, before.epoch)
		c.require(!before.isSealed, "seal", "%v was sent after the seal", origin)
		endsBatch := offset < uint64(len(c.Log)) && c.Log[offset].BatchEnd
		c.require(!endsBatch || content == origin.Sent[len(origin.Sent)-1], "atomic batch", "offset %d ends a batch inside %v", offset, origin)
	}
}

func (c *checker) checkAppends() {
	for _, o := range c.appends {
		offset, isInLog := c.offsetOf[o.Sent[0]]
		for index, content := range o.Sent {
			actual, hasRecord := c.offsetOf[content]
			isConsistent := hasRecord == isInLog && (!isInLog || actual == offset+uint64(index))
			c.require(isConsistent || !c.hasFinalLog, "atomic batch", "%v is split at record %d", o, index)
		}
		if !isInLog {
			continue
		}
		c.require(o.ExpectedOffset == nil || *o.ExpectedOffset == offset, "expected offset", "%v is at offset %d", o, offset)
		previousOffset, hasPrevious := c.offsetOf[o.Previous]
		isOrdered := hasPrevious && previousOffset < offset || !hasPrevious && !o.NeedsPrevious
		c.require(isOrdered, "call order", "%v at offset %d does not follow %v at offset %d", o, offset, c.origins[o.Previous], previousOffset)
	}
}

func (c *checker) checkResponses() {
	for index := range c.Operations {
		o := &c.Operations[index]
		if o.Outcome == OutcomeOK {
			c.checkOffsets(o)
			c.checkFirstOffset(o)
			c.checkSearch(o)
		}
		if o.Outcome == OutcomeOK && (o.Kind == KindAppend || o.isLinearizableRead()) {
			c.checkMajority(o)
		}
		if (o.Outcome == OutcomeOK || o.Code == api.Code_CODE_NOT_WRITTEN) && (o.isLinearizableRead() || o.Kind == KindAppend && !o.IsDuplicate) {
			c.checkRecency(o)
		}
	}
}

// checkOffsets takes any successful call.
func (c *checker) checkOffsets(o *Operation) {
	if finalOffset := uint64(len(c.Log)); c.hasFinalLog {
		c.require(o.NextOffset <= finalOffset, "durable", "%v is beyond the final log of %d records", o, finalOffset)
		c.require(!o.IsSealed || o.NextOffset == finalOffset, "seal", "%v differs from the final log of %d records", o, finalOffset)
	}
	c.require(o.NextOffset >= o.MinOffset, "min offset", "%v ends below its min_offset", o)
	isPage := o.Kind == KindLeaderRead || o.Kind == KindFollowerRead
	c.require(!isPage || len(o.Records) > 0 || o.Offset >= o.NextOffset, "consecutive offsets", "%v has no records", o)
	if o.isLeaderStatus() || o.Kind == KindFollowerStatus {
		expected, isKnown := c.sumSizes(o.FirstOffset, o.NextOffset)
		c.require(!isKnown || o.Size == expected, "exact size", "%v has records of size %+v", o, expected)
	}
}

// checkMajority takes a successful call that needs a majority.
func (c *checker) checkMajority(o *Operation) {
	c.require(c.DeletionTime == 0 || o.CallTime < c.DeletionTime, "deletion", "%v succeeded after the deletion at %v", o, c.DeletionTime)
	for _, outage := range c.Outages {
		c.require(o.CallTime < outage.Start || o.ReturnTime > outage.End, "majority", "%v succeeded inside outage %v", o, outage)
	}
}

// checkRecency takes a leader's response, and compares only the values that it has.
func (c *checker) checkRecency(o *Operation) {
	before := c.findStateBefore(o)
	if o.Outcome != OutcomeOK || o.Kind == KindAppend {
		before = state{nextOffset: before.nextOffset}
	} else if !o.isLeaderStatus() {
		before.epoch, before.cursorOffset = 0, 0
	}
	c.require(mergeStates(before, o.getState()) == o.getState(), "no stale response", "%v was called after %+v was shown", o, before)
}

func (c *checker) checkFences() {
	endOffsets := map[uint64]uint64{} // The offset after the last record of each epoch.
	for _, o := range c.appends {
		if offset, isInLog := c.offsetOf[o.Sent[0]]; isInLog {
			endOffsets[o.Epoch] = max(endOffsets[o.Epoch], offset+uint64(len(o.Sent)))
		}
	}
	isGranted := map[uint64]bool{}
	for _, fence := range c.Operations {
		if fence.Kind != KindFence || fence.Outcome != OutcomeOK {
			continue
		}
		c.require(!isGranted[fence.Epoch], "fence", "epoch %d was granted twice", fence.Epoch)
		isGranted[fence.Epoch] = true
		for epoch, endOffset := range endOffsets {
			c.require(epoch >= fence.Epoch || endOffset <= fence.NextOffset, "fence", "epoch %d ends at offset %d, after %v", epoch, endOffset, fence)
		}
	}
}

func (c *checker) checkReplicas() {
	firstOffset, finalOffset := c.FirstOffset, uint64(len(c.Log))
	c.require(len(c.Replicas) >= 3 && firstOffset <= finalOffset, "equal replicas", "%d replicas were read, with offsets [%d, %d)", len(c.Replicas), firstOffset, finalOffset)
	expected, _ := c.sumSizes(firstOffset, finalOffset)
	for _, replica := range c.Replicas {
		c.require(replica.FirstOffset == firstOffset && slices.Equal(replica.Records, c.Log[min(firstOffset, finalOffset):]), "equal replicas",
			"the %d records from offset %d on %s differ from the final log's offsets [%d, %d)", len(replica.Records), replica.FirstOffset, replica.Address, firstOffset, finalOffset)
		c.require(replica.Size == expected, "exact size", "%s reports %+v, expected %+v", replica.Address, replica.Size, expected)
	}
	for _, record := range c.Log {
		c.require(record.Sideloaded == record.isSideloaded(), "exact size", "%+v is on the wrong side of the sideload threshold", record)
	}
}

// implausibleCodes are the errors that neither the workload of package chaos nor a fault justifies.
// CODE_DIGEST_MISMATCH on a read means that damaged bytes left a node.
var implausibleCodes = []api.Code{
	api.Code_CODE_INVALID_ARGUMENT, api.Code_CODE_GROUP_NOT_FOUND, api.Code_CODE_TOO_LARGE, api.Code_CODE_KEY_CONFLICT,
	api.Code_CODE_DIGEST_MISMATCH, api.Code_CODE_FENCED, api.Code_CODE_SEALED, api.Code_CODE_RETENTION_LIMIT, api.Code_CODE_CONFLICT,
}

func (c *checker) checkErrorCodes() {
	for index, o := range c.Operations {
		c.require(!slices.Contains(implausibleCodes, o.Code), "plausible errors", "%v failed with %s", &c.Operations[index], o.Code.Label())
	}
}

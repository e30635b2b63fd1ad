package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/milvale/sidelog/api"
)

// checker indexes one group's history, and collects its violations.
type checker struct {
	*Group
	hasFinalLog bool
	// violations holds the first violation of each property.
	violations map[string]error

	// truncations holds the truncations and skips that were not refused.
	appends, truncations []*Operation
	// origins holds, for each record, the first call that may have appended it.
	origins map[Content]*Operation
	// contentAt and offsetOf combine the final log, the acknowledgements and the reads.
	contentAt map[uint64]Content
	offsetOf  map[Content]uint64
	// offsets holds the sorted keys of contentAt, and totals[i] the size of the records at offsets[:i].
	offsets []uint64
	totals  []Size
	// shown is ordered by time, and each element includes the state of the earlier ones.
	shown []shownState
}

// state holds the values of a group that never decrease.
type state struct {
	firstOffset, nextOffset, epoch, cursorOffset uint64
	isSealed                                     bool
}

type shownState struct {
	state
	time time.Duration
}

func mergeStates(a, b state) state {
	return state{
		max(a.firstOffset, b.firstOffset), max(a.nextOffset, b.nextOffset), max(a.epoch, b.epoch), max(a.cursorOffset, b.cursorOffset), a.isSealed || b.isSealed,
	}
}

// getState returns the state that the group had certainly reached when o returned.
func (o *Operation) getState() state {
	switch {
	case o.Outcome != OutcomeOK:
		return state{nextOffset: o.NextOffset}
	case o.Kind == KindTruncate || o.Kind == KindSkip:
		return state{firstOffset: o.Offset}
	default:
		return state{o.FirstOffset, o.NextOffset, o.Epoch, o.CursorOffset, o.IsSealed}
	}
}

func newChecker(g *Group, hasFinalLog bool) *checker {
	c := &checker{
		Group: g, hasFinalLog: hasFinalLog, violations: map[string]error{},
		origins: map[Content]*Operation{}, contentAt: map[uint64]Content{}, offsetOf: map[Content]uint64{},
	}
	for offset, record := range g.Log {
		c.addRecord(uint64(offset), record)
	}
	for index := range g.Operations {
		c.addOperation(&g.Operations[index])
	}
	slices.SortFunc(c.shown, func(a, b shownState) int { return cmp.Compare(a.time, b.time) })
	for index := 1; index < len(c.shown); index++ {
		c.shown[index].state = mergeStates(c.shown[index-1].state, c.shown[index].state)
	}
	c.indexSizes()
	return c
}

func (c *checker) require(holds bool, property, format string, args ...any) {
	if !holds && c.violations[property] == nil {
		c.violations[property] = fmt.Errorf("group %s violates %q: %s", c.Name, property, fmt.Sprintf(format, args...))
	}
}

func (c *checker) addOperation(o *Operation) {
	c.shown = append(c.shown, shownState{o.getState(), o.ReturnTime})
	if o.Kind == KindAppend {
		c.appends = append(c.appends, o)
	} else if (o.Kind == KindTruncate || o.Kind == KindSkip) && o.Outcome != OutcomeRefused {
		c.truncations = append(c.truncations, o)
	}
	for index, content := range o.Sent {
		if known := c.origins[content]; o.Outcome != OutcomeRefused && (known == nil || o.CallTime < known.CallTime) {
			c.origins[content] = o
		}
		if o.Outcome == OutcomeOK {
			c.addContent(o.Offset+uint64(index), content)
		}
	}
	for index, record := range o.Records {
		c.addRecord(o.Offset+uint64(index), record)
	}
}

func (c *checker) addRecord(offset uint64, record Record) {
	c.require(record.Offset == offset, "consecutive offsets", "a read returned %+v, expected offset %d", record, offset)
	c.require(offset >= uint64(len(c.Log)) || record == c.Log[offset], "one log", "a read returned %+v, which is not in the final log", record)
	c.addContent(offset, record.Content)
}

func (c *checker) addContent(offset uint64, content Content) {
	known, isKnown := c.contentAt[offset]
	c.require(!isKnown || known == content, "one log", "offset %d holds %+v and %+v", offset, known, content)
	knownOffset, isKnown := c.offsetOf[content]
	c.require(!isKnown || knownOffset == offset, "exactly once", "%+v is at offsets %d and %d", content, knownOffset, offset)
	c.require(!c.hasFinalLog || offset < uint64(len(c.Log)), "durable", "%+v at offset %d is beyond the final log of %d records", content, offset, len(c.Log))
	c.contentAt[offset], c.offsetOf[content] = content, offset
}

// indexSizes uses the records that clients saw, so it shares no code with the server's recount.
func (c *checker) indexSizes() {
	var total Size
	c.offsets, c.totals = slices.Sorted(maps.Keys(c.contentAt)), []Size{total}
	for _, offset := range c.offsets {
		content := c.contentAt[offset]
		if origin := c.origins[content]; origin != nil {
			total.InlineBytes += origin.MetadataBytes
		}
		if content.isSideloaded() {
			total.SideBytes += content.SizeBytes
			total.SideFileCount++
		} else {
			total.InlineBytes += content.SizeBytes
		}
		c.totals = append(c.totals, total)
	}
}

func (c Content) isSideloaded() bool { return c.SizeBytes >= api.SideloadThresholdBytes }

// sumSizes returns the size of the offsets [firstOffset, nextOffset), and whether clients saw all of them.
func (c *checker) sumSizes(firstOffset, nextOffset uint64) (size Size, isKnown bool) {
	firstOffset = min(firstOffset, nextOffset)
	first, _ := slices.BinarySearch(c.offsets, firstOffset)
	next, _ := slices.BinarySearch(c.offsets, nextOffset)
	before, after := c.totals[first], c.totals[next]
	size = Size{InlineBytes: after.InlineBytes - before.InlineBytes, SideBytes: after.SideBytes - before.SideBytes, SideFileCount: after.SideFileCount - before.SideFileCount}
	size.LogSizeBytes = size.InlineBytes + size.SideBytes
	return size, uint64(next-first) == nextOffset-firstOffset
}

// findStateBefore returns the state that responses had shown before o was called.
func (c *checker) findStateBefore(o *Operation) state {
	if count := sort.Search(len(c.shown), func(index int) bool { return c.shown[index].time >= o.CallTime }); count > 0 {
		return c.shown[count-1].state
	}
	return state{}
}

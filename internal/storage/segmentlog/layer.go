package segmentlog

import (
	"fmt"
	"slices"
)

// indexRange holds the indexes from first through last. No entry has index 0.
type indexRange struct{ first, last uint64 }

func (r indexRange) contains(index uint64) bool { return r.first <= index && index <= r.last }

// location says where an entry is stored.
type location struct {
	segment           uint64
	offset, sizeBytes uint32
}

// run holds the locations of consecutive entries of one group.
type run struct {
	first     uint64
	locations []location
}

func (r run) getLast() uint64 { return r.first + uint64(len(r.locations)) - 1 }

func (r run) contains(index uint64) bool {
	return index >= r.first && index-r.first < uint64(len(r.locations))
}

// clip returns the part of the run from first through last.
func (r run) clip(first, last uint64) run {
	first, last = max(first, r.first), min(last, r.getLast())
	if len(r.locations) == 0 || first > last {
		return run{}
	}
	return run{first, slices.Clip(r.locations[first-r.first : last-r.first+1])}
}

// appendRemainders appends the nonempty parts of the run that lie outside of ranges, which are sorted.
func (r run) appendRemainders(runs []run, ranges []indexRange) []run {
	for _, excluded := range ranges {
		if before := r.clip(0, excluded.first-1); len(before.locations) > 0 {
			runs = append(runs, before)
		}
		if excluded.last >= r.getLast() {
			return runs
		}
		r = r.clip(excluded.last+1, r.getLast())
	}
	if len(r.locations) > 0 {
		runs = append(runs, r)
	}
	return runs
}

// groupChanges is what one layer changes in a group. No element of its slices is ever
// overwritten, so a copy of the struct is a snapshot.
type groupChanges struct {
	// added ends at the group's last entry.
	added run
	// dropped is sorted and disjoint. It hides entries of the older layers and of the rows.
	dropped []indexRange
}

func (c *groupChanges) hide(hidden indexRange) {
	var before, after []indexRange
	for _, r := range c.dropped {
		switch {
		case r.last < hidden.first-1:
			before = append(before, r)
		case r.first-1 > hidden.last:
			after = append(after, r)
		default:
			hidden = indexRange{min(r.first, hidden.first), max(r.last, hidden.last)}
		}
	}
	c.dropped = append(append(before, hidden), after...)
}

func (c *groupChanges) drop(dropped indexRange) error {
	c.hide(dropped)
	var buffer [2]run
	switch remainders := c.added.appendRemainders(buffer[:0], []indexRange{dropped}); len(remainders) {
	case 0:
		c.added = run{}
	case 1:
		c.added = remainders[0]
	default:
		return fmt.Errorf("drop [%d, %d] from the middle of [%d, %d]", dropped.first, dropped.last, c.added.first, c.added.getLast())
	}
	return nil
}

func (c *groupChanges) add(index uint64, l location) error {
	if len(c.added.locations) == 0 {
		c.added.first = index
	} else if index != c.added.getLast()+1 {
		return fmt.Errorf("add index %d, expected %d", index, c.added.getLast()+1)
	}
	c.added.locations = append(c.added.locations, l)
	return nil
}

// layer indexes the transactions between two checkpoints.
type layer struct {
	groups           map[uint64]*groupChanges
	transactionBytes int64
	entryCount       int
	hasDrops         bool
}

func newLayer(groupCount int) *layer {
	return &layer{groups: make(map[uint64]*groupChanges, groupCount)}
}

func (y *layer) applyTransaction(operations []operation, segment uint64, transactionOffset, transactionBytes int64) (err error) {
	y.transactionBytes += transactionBytes
	for _, op := range operations {
		changes := y.groups[op.groupID]
		if changes == nil {
			changes = &groupChanges{}
			y.groups[op.groupID] = changes
		}
		if op.sizeBytes == 0 {
			y.hasDrops, err = true, changes.drop(op.indexRange)
		} else {
			y.entryCount++
			err = changes.add(op.first, location{segment, uint32(transactionOffset) + op.offset, op.sizeBytes})
		}
		if err != nil {
			return fmt.Errorf("group %d: %w", op.groupID, err)
		}
	}
	return nil
}

// getChanges accepts a nil layer.
func (y *layer) getChanges(groupID uint64) groupChanges {
	if y != nil {
		if changes := y.groups[groupID]; changes != nil {
			return *changes
		}
	}
	return groupChanges{}
}

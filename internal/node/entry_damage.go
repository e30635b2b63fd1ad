package node

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/wakeup"
)

// The delay between the attempts to repair one group doubles from minRepairDelay to maxRepairDelay.
const (
	minRepairDelay = 250 * time.Millisecond
	maxRepairDelay = 8 * time.Second
	// From overdueRepairDelay on, a halted or leaderless replica asks every known store.
	overdueRepairDelay = 2 * time.Second
)

// After damageLogBurstCount groups, new damage is logged once a second.
const damageLogBurstCount = 100

// entryDamage lists the stored entries that await repair (I13). Only the groups' IDs are
// durable (persisted_damage.go). Ranges keep it small for a large damaged extent.
type entryDamage struct {
	// signal is notified when a repair becomes due.
	signal chan struct{}
	logger *slog.Logger
	// logLimit keeps a segment with entries of every group from logging a line for each.
	logLimit *rate.Limiter

	memory persistedDamagedGroups

	mutex  sync.Mutex
	groups map[uint64]*groupDamage
	// uncheckedIDs lists the groups that had damage before the start, and were not read since.
	uncheckedIDs []uint64
}

// groupDamage holds results of mergeRanges, which are immutable.
type groupDamage struct {
	// known includes reported, which holds the reports since the last attempt started.
	known, reported []*pb.EntryRange
	// haltedIndex is 0, or the entry before which the replica has halted, whether or not it is damaged.
	haltedIndex uint64
	dueTime     time.Time
	retryDelay  time.Duration
	// isTransient means that known holds only entries whose reads lacked resources. They are read again, but not counted.
	isTransient bool
}

func newEntryDamage(logger *slog.Logger) *entryDamage {
	return &entryDamage{logger: logger, signal: make(chan struct{}, 1), logLimit: rate.NewLimiter(1, damageLogBurstCount), groups: map[uint64]*groupDamage{}}
}

// mergeRanges returns the union as ascending ranges that are not adjacent.
func mergeRanges(lists ...[]*pb.EntryRange) (merged []*pb.EntryRange) {
	ranges := slices.Concat(lists...)
	slices.SortFunc(ranges, func(a, b *pb.EntryRange) int { return cmp.Compare(a.First, b.First) })
	for _, next := range ranges {
		if count := len(merged); count > 0 && next.First <= merged[count-1].Last+1 {
			merged[count-1].Last = max(merged[count-1].Last, next.Last)
		} else {
			merged = append(merged, next.CloneVT())
		}
	}
	return merged
}

func countEntries(ranges []*pb.EntryRange) (entryCount uint64) {
	for _, entries := range ranges {
		entryCount += entries.Last - entries.First + 1
	}
	return entryCount
}

// addRanges reports whether ranges are the group's first damage. Entries that are not listed yet make its repair due.
func (d *entryDamage) addRanges(groupID uint64, ranges []*pb.EntryRange) (isFirst bool) {
	if len(ranges) == 0 {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.addRangesLocked(groupID, ranges, false)
}

func (d *entryDamage) addRangesLocked(groupID uint64, ranges []*pb.EntryRange, isTransient bool) (isFirst bool) {
	group := cmp.Or(d.groups[groupID], &groupDamage{})
	isFirst = len(group.known) == 0 || group.isTransient
	if known := mergeRanges(group.known, ranges); countEntries(known) > countEntries(group.known) {
		group = &groupDamage{known: known, reported: mergeRanges(group.reported, ranges)}
		d.groups[groupID] = group
		wakeup.Notify(d.signal)
	}
	group.isTransient = isTransient && isFirst
	return isFirst
}

// addTransientEntry makes the repairer read the entry until that succeeds, which lets its replica continue.
func (d *entryDamage) addTransientEntry(groupID, index uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addRangesLocked(groupID, []*pb.EntryRange{{First: index, Last: index}}, true)
}

// confirmDamage makes the group's entries count as damaged. It must precede finishAttempt.
func (d *entryDamage) confirmDamage(groupID uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if group := d.groups[groupID]; group != nil {
		group.isTransient = false
	}
}

// addHaltedEntry makes the group's next attempt ask for a snapshot that covers index.
func (d *entryDamage) addHaltedEntry(groupID, index uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.groups[groupID] = cmp.Or(d.groups[groupID], &groupDamage{})
	d.groups[groupID].haltedIndex = index
	wakeup.Notify(d.signal)
}

// startAttempts returns the repairs that are due, in the order of their groups. finishAttempt must follow for each.
func (d *entryDamage) startAttempts() (due []*groupRepair) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	for groupID, group := range d.groups {
		if !group.dueTime.After(now) {
			due = append(due, &groupRepair{groupID: groupID, damaged: group.known, haltedIndex: group.haltedIndex, isOverdue: group.retryDelay >= overdueRepairDelay})
			group.reported, group.haltedIndex = nil, 0
		}
	}
	slices.SortFunc(due, func(a, b *groupRepair) int { return cmp.Compare(a.groupID, b.groupID) })
	return due
}

// finishAttempt returns the group's damage: remaining, and what was reported during the attempt.
func (d *entryDamage) finishAttempt(groupID uint64, remaining []*pb.EntryRange) []*pb.EntryRange {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	group := d.groups[groupID]
	if group.known = mergeRanges(remaining, group.reported); len(group.known) == 0 {
		delete(d.groups, groupID)
	} else if len(group.reported) == 0 {
		group.retryDelay = min(max(2*group.retryDelay, minRepairDelay), maxRepairDelay)
		group.dueTime = time.Now().Add(group.retryDelay)
	}
	return group.known
}

func (d *entryDamage) isEmpty() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.groups) == 0
}

// countByGroup returns the number of damaged entries by group ID, and their sum. An unchecked group has at least 1.
func (d *entryDamage) countByGroup() (counts map[uint64]uint64, totalCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	counts = make(map[uint64]uint64, len(d.groups))
	for groupID, group := range d.groups {
		if group.isTransient {
			continue
		}
		counts[groupID] = countEntries(group.known)
		totalCount += counts[groupID]
	}
	for _, groupID := range d.uncheckedIDs {
		if counts[groupID] == 0 {
			counts[groupID], totalCount = 1, totalCount+1
		}
	}
	return counts, totalCount
}

func (d *entryDamage) reportEntry(damage *logstore.DamagedEntryError) {
	if damage.IsTransient() {
		if d.logLimit.Allow() {
			d.logger.Warn("cannot read an entry", "error", damage)
		}
		return
	}
	d.reportRanges(damage.GroupID, []*pb.EntryRange{{First: damage.Index, Last: damage.Index}}, "error", damage)
}

func (d *entryDamage) reportRanges(groupID uint64, ranges []*pb.EntryRange, logAttributes ...any) {
	if d.addRanges(groupID, ranges) && d.logLimit.Allow() {
		d.logger.Error("found damaged entries", append([]any{"group_id", groupID, "first_index", ranges[0].First, "entries", countEntries(ranges)}, logAttributes...)...)
	}
}

func (h workerHost) ReportDamagedEntry(damage *logstore.DamagedEntryError) {
	h.node.damagedEntries.reportEntry(damage)
	if damage.IsTransient() {
		h.node.damagedEntries.addTransientEntry(damage.GroupID, damage.Index)
	}
}

func (h workerHost) ReportHaltedEntry(groupID, index uint64) {
	h.node.damagedEntries.addHaltedEntry(groupID, index)
}

package routes

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const (
	// maxRemovalCount is the number of removals that a compaction keeps. A reader that needs an older one is reset.
	maxRemovalCount = 1 << 16
	// maxChangedNameCount is the number of changes from which a cache is reset instead.
	maxChangedNameCount = 10_000
	// A page ends after maxPageEntryCount entries or maxPageScanCount changes.
	maxPageEntryCount = 256
	maxPageScanCount  = 20_000
)

// missingEntry answers a name that does not exist.
var missingEntry = &metapb.RouteEntry{}

// slot holds the entry of a name, or is a removal: it records that the group of entry has lost its name or one of its stores.
type slot struct {
	// entry is immutable. version is that of the slot's last change, or 0 once the name is deleted.
	entry     *metapb.RouteEntry
	version   uint64
	isRemoval bool
}

// getEntry returns nil for a nil slot.
func (s *slot) getEntry() *metapb.RouteEntry {
	if s == nil {
		return nil
	}
	return s.entry
}

type change struct {
	version uint64
	slot    *slot
}

// getEntry returns nil once a later change has replaced this one, which never happens to a removal.
func (c change) getEntry() *metapb.RouteEntry {
	if c.slot.version != c.version {
		return nil
	}
	return c.slot.entry
}

// Table holds the routes of one meta leader. It keeps only the last change of each name, so the changes
// after version 0 are a listing of all routes, and a reader needs no separate snapshot. It is safe for concurrent use.
type Table struct {
	mu sync.RWMutex
	// id tells this table's versions from those of another.
	id, version uint64
	// forgottenVersion is that of the last removal that changes lacks.
	forgottenVersion uint64
	changes          []change // by version
	slots            map[string]*slot
	// compactionLength is the length of changes from which it is compacted.
	compactionLength int
	directory        *metapb.RouteDirectory // immutable
	// isComplete is set once the leaders, terms and epochs are known. Watchers would see them go back before that.
	isComplete bool
}

// NewTable returns an empty table with room for groupCount routes.
func NewTable(groupCount int) *Table {
	return &Table{
		id: generateID(), changes: make([]change, 0, groupCount), slots: make(map[string]*slot, groupCount),
		compactionLength: 2 * (groupCount + maxRemovalCount), directory: &metapb.RouteDirectory{Id: generateID()},
	}
}

func generateID() uint64 { return rand.Uint64() | 1 }

// Update gives each of names the entry that buildEntry returns for its index and its previous entry. nil stands
// for a name that does not exist. Readers see all or none of that.
func (t *Table) Update(names []string, buildEntry func(index int, previous *metapb.RouteEntry) *metapb.RouteEntry) {
	if len(names) == 0 {
		return // The caller must not wait for readers.
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for index, name := range names {
		current := t.slots[name]
		previous := current.getEntry()
		entry := buildEntry(index, previous)
		if previous.EqualVT(entry) {
			continue
		}
		hasLeft := func(storeID uint64) bool { return !slices.Contains(entry.StoreIds, storeID) }
		if previous == nil {
			current = &slot{}
			t.slots[name] = current
		} else if previous.GroupId != entry.GetGroupId() || slices.ContainsFunc(previous.StoreIds, hasLeft) {
			t.appendChange(&slot{isRemoval: true}, previous)
		}
		if entry == nil {
			*current = slot{}
			delete(t.slots, name)
		} else {
			t.appendChange(current, entry)
		}
	}
	t.compactIfLong()
}

func (t *Table) appendChange(changed *slot, entry *metapb.RouteEntry) {
	t.version++
	changed.entry, changed.version = entry, t.version
	t.changes = append(t.changes, change{t.version, changed})
}

// compactIfLong drops the replaced changes, and the oldest removals.
func (t *Table) compactIfLong() {
	if len(t.changes) < t.compactionLength {
		return
	}
	t.changes = slices.DeleteFunc(t.changes, func(c change) bool { return c.getEntry() == nil })
	excessCount := len(t.changes) - len(t.slots) - maxRemovalCount
	t.changes = slices.DeleteFunc(t.changes, func(c change) bool {
		if !c.slot.isRemoval || excessCount <= 0 {
			return false
		}
		excessCount, t.forgottenVersion = excessCount-1, c.version
		return true
	})
	t.compactionLength = 2 * (len(t.slots) + maxRemovalCount)
}

// SetStores copies stores, and keeps liveStores. isComplete says that the first reports of all nodes have arrived.
func (t *Table) SetStores(stores map[uint64]*metapb.Store, liveStores map[uint64]bool, isComplete bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	wasComplete := t.isComplete
	t.isComplete = wasComplete || isComplete
	if maps.Equal(stores, t.directory.Stores) && maps.Equal(liveStores, t.directory.LiveStores) {
		return
	}
	for storeID, previous := range t.directory.Stores {
		// This changes the routes of all the store's groups, and which of them a node address selects.
		if stores[storeID].GetAddress() != previous.Address {
			t.id = generateID()
		}
	}
	if wasComplete && !maps.Equal(liveStores, t.directory.LiveStores) {
		t.repeatEntries(func(leaderID uint64) bool { return liveStores[leaderID] != t.directory.LiveStores[leaderID] })
	}
	t.directory = &metapb.RouteDirectory{Id: generateID(), Stores: maps.Clone(stores), LiveStores: liveStores}
}

// repeatEntries records a change of each entry whose leader's liveness has changed. A route names only a live
// leader, and a group without a majority reports no other.
func (t *Table) repeatEntries(hasChanged func(leaderID uint64) bool) {
	for _, c := range t.changes {
		if entry := c.getEntry(); entry != nil && !c.slot.isRemoval && hasChanged(entry.LeaderStoreId) {
			t.appendChange(c.slot, entry)
		}
	}
	t.compactIfLong()
}

// Fetch answers request. The response shares the table's entries and directory, so it must not be modified.
func (t *Table) Fetch(request *metapb.FetchRoutesRequest) *metapb.FetchRoutesResponse {
	t.mu.RLock()
	defer t.mu.RUnlock()
	response := &metapb.FetchRoutesResponse{Cursor: &metapb.RouteCursor{TableId: t.id, Version: t.version}}
	if request.DirectoryId != t.directory.Id {
		response.Directory = t.directory
	}
	changes, isValid := t.listChangesAfter(request.Cursor)
	if response.IsReset = !isValid || len(changes) >= maxChangedNameCount; !response.IsReset {
		for _, c := range changes {
			if entry := c.getEntry(); entry != nil {
				response.ChangedNames = append(response.ChangedNames, entry.Name)
			}
		}
	}
	response.Entries = make([]*metapb.RouteEntry, len(request.Names))
	for index, name := range request.Names {
		response.Entries[index] = cmp.Or(t.slots[name].getEntry(), missingEntry)
	}
	for _, query := range request.Queries {
		response.Pages = append(response.Pages, t.readPage(query))
	}
	return response
}

// listChangesAfter returns all changes and false if the table cannot continue from cursor.
func (t *Table) listChangesAfter(cursor *metapb.RouteCursor) (changes []change, isValid bool) {
	if version := max(cursor.GetVersion(), cursor.GetStartVersion()); cursor.GetTableId() != t.id || version < t.forgottenVersion || version > t.version {
		return t.changes, false
	}
	index, _ := slices.BinarySearchFunc(t.changes, cursor.Version+1, func(c change, version uint64) int { return cmp.Compare(c.version, version) })
	return t.changes[index:], true
}

func (t *Table) readPage(query *metapb.RouteQuery) *metapb.RoutePage {
	if !t.isComplete {
		return &metapb.RoutePage{}
	}
	changes, isValid := t.listChangesAfter(query.Cursor)
	page := &metapb.RoutePage{IsReset: !isValid, Cursor: &metapb.RouteCursor{TableId: t.id, StartVersion: t.version}}
	if isValid {
		page.Cursor.StartVersion = query.Cursor.StartVersion
	}
	storeIDs := listStoresAt(t.directory, query.NodeAddress)
	isOnNode := func(storeID uint64) bool { return slices.Contains(storeIDs, storeID) }
	isSelected := func(entry *metapb.RouteEntry) bool {
		return entry != nil && pb.HasNamePrefix(entry.Name, query.Prefix) && (query.NodeAddress == "" || slices.ContainsFunc(entry.StoreIds, isOnNode))
	}
	for index, c := range changes {
		if index == maxPageScanCount || len(page.Entries)+len(page.Removed) == maxPageEntryCount {
			page.Cursor.Version = c.version - 1
			return page
		}
		switch entry := c.getEntry(); {
		case !isSelected(entry):
		case !c.slot.isRemoval:
			page.Entries = append(page.Entries, entry)
		case c.version > page.Cursor.StartVersion:
			// A group that is still selected has a later change.
			if current := t.slots[entry.Name].getEntry(); current.GetGroupId() != entry.GroupId || !isSelected(current) {
				page.Removed = append(page.Removed, entry)
			}
		}
	}
	page.Cursor.Version, page.Cursor.StartVersion, page.IsCurrent = t.version, 0, true
	return page
}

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

// change gives a name its entry, or is a removal: it records that the group of entry has lost its name or one of its stores.
type change struct {
	version uint64
	// entry is immutable. It is nil once a later change has replaced this one, which never happens to a removal.
	entry     *metapb.RouteEntry
	isRemoval bool
}

// Table holds the routes of one meta leader. It keeps only the last change of each name, so the changes
// after version 0 are a listing of all routes, and a reader needs no separate snapshot. It is safe for concurrent use.
type Table struct {
	mu sync.RWMutex
	// id tells this table's versions from those of another.
	id, version uint64
	// forgottenVersion is that of the last removal that changes lacks.
	forgottenVersion uint64
	changes          []*change // by version
	changesByName    map[string]*change
	// compactionLength is the length of changes from which Update compacts it.
	compactionLength int
	directory        *metapb.RouteDirectory // immutable
	// isComplete is set once the leaders, terms and epochs are known. Watchers would see them go back before that.
	isComplete bool
}

// NewTable returns an empty table with room for groupCount routes.
func NewTable(groupCount int) *Table {
	return &Table{
		id: generateID(), changes: make([]*change, 0, groupCount), changesByName: make(map[string]*change, groupCount),
		compactionLength: 2 * (groupCount + maxRemovalCount), directory: &metapb.RouteDirectory{Id: generateID()},
	}
}

func generateID() uint64 { return rand.Uint64() | 1 }

// Update gives each of names the entry that buildEntry returns for its index, or none for nil. Readers see all or none of that.
func (t *Table) Update(names []string, buildEntry func(index int) *metapb.RouteEntry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for index, name := range names {
		t.setEntry(name, buildEntry(index))
	}
	if len(t.changes) >= t.compactionLength {
		t.compact()
	}
}

func (t *Table) setEntry(name string, entry *metapb.RouteEntry) {
	if previous := t.changesByName[name]; previous != nil {
		if previous.entry.EqualVT(entry) {
			return
		}
		hasLeft := func(storeID uint64) bool { return !slices.Contains(entry.StoreIds, storeID) }
		if previous.entry.GroupId != entry.GetGroupId() || slices.ContainsFunc(previous.entry.StoreIds, hasLeft) {
			t.appendChange(previous.entry).isRemoval = true
		}
		previous.entry = nil
	}
	if entry == nil {
		delete(t.changesByName, name)
	} else {
		t.changesByName[name] = t.appendChange(entry)
	}
}

func (t *Table) appendChange(entry *metapb.RouteEntry) *change {
	t.version++
	t.changes = append(t.changes, &change{version: t.version, entry: entry})
	return t.changes[len(t.changes)-1]
}

// compact drops the replaced changes, and the oldest removals.
func (t *Table) compact() {
	t.changes = slices.DeleteFunc(t.changes, func(c *change) bool { return c.entry == nil })
	excessCount := len(t.changes) - len(t.changesByName) - maxRemovalCount
	t.changes = slices.DeleteFunc(t.changes, func(c *change) bool {
		if !c.isRemoval || excessCount <= 0 {
			return false
		}
		excessCount, t.forgottenVersion = excessCount-1, c.version
		return true
	})
	t.compactionLength = 2 * (len(t.changesByName) + maxRemovalCount)
}

// SetStores copies stores, and keeps liveStores. isComplete says that the first reports of all nodes have arrived.
func (t *Table) SetStores(stores map[uint64]*metapb.Store, liveStores map[uint64]bool, isComplete bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isComplete = t.isComplete || isComplete
	if maps.Equal(stores, t.directory.Stores) && maps.Equal(liveStores, t.directory.LiveStores) {
		return
	}
	for storeID, previous := range t.directory.Stores {
		// This changes the routes of all the store's groups, and which of them a node address selects.
		if stores[storeID].GetAddress() != previous.Address {
			t.id = generateID()
		}
	}
	t.directory = &metapb.RouteDirectory{Id: generateID(), Stores: maps.Clone(stores), LiveStores: liveStores}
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
			if c.entry != nil {
				response.ChangedNames = append(response.ChangedNames, c.entry.Name)
			}
		}
	}
	response.Entries = make([]*metapb.RouteEntry, len(request.Names))
	for index, name := range request.Names {
		response.Entries[index] = cmp.Or(t.findEntry(name), missingEntry)
	}
	for _, query := range request.Queries {
		response.Pages = append(response.Pages, t.readPage(query))
	}
	return response
}

func (t *Table) findEntry(name string) *metapb.RouteEntry {
	if c := t.changesByName[name]; c != nil {
		return c.entry
	}
	return nil
}

// listChangesAfter returns all changes and false if the table cannot continue from cursor.
func (t *Table) listChangesAfter(cursor *metapb.RouteCursor) (changes []*change, isValid bool) {
	if version := max(cursor.GetVersion(), cursor.GetStartVersion()); cursor.GetTableId() != t.id || version < t.forgottenVersion || version > t.version {
		return t.changes, false
	}
	index, _ := slices.BinarySearchFunc(t.changes, cursor.Version+1, func(c *change, version uint64) int { return cmp.Compare(c.version, version) })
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
		switch {
		case !isSelected(c.entry):
		case !c.isRemoval:
			page.Entries = append(page.Entries, c.entry)
		case c.version > page.Cursor.StartVersion:
			// A group that is still selected has a later change.
			if current := t.findEntry(c.entry.Name); current.GetGroupId() != c.entry.GroupId || !isSelected(current) {
				page.Removed = append(page.Removed, c.entry)
			}
		}
	}
	page.Cursor.Version, page.Cursor.StartVersion, page.IsCurrent = t.version, 0, true
	return page
}

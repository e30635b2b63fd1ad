package routes

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const storeCount = 5

func buildStores() map[uint64]*metapb.Store {
	stores := map[uint64]*metapb.Store{}
	for storeID := uint64(1); storeID <= storeCount; storeID++ {
		stores[storeID] = &metapb.Store{Id: storeID, Address: fmt.Sprint("node", storeID)}
	}
	return stores
}

// model is a Table with the entries that it should have.
type model struct {
	table       *Table
	entries     map[string]*metapb.RouteEntry
	random      *rand.Rand
	lastGroupID uint64
}

func newModel(seed uint64) *model {
	m := &model{entries: map[string]*metapb.RouteEntry{}, random: rand.New(rand.NewPCG(seed, 0))}
	m.replaceTable()
	return m
}

// replaceTable does what a new meta leader does.
func (m *model) replaceTable() {
	m.table = NewTable(0)
	m.table.SetStores(buildStores(), map[uint64]bool{1: true}, true)
	for name, entry := range m.entries {
		m.setEntry(name, entry)
	}
}

func (m *model) setEntry(name string, entry *metapb.RouteEntry) {
	m.table.Update([]string{name}, func(int, *metapb.RouteEntry) *metapb.RouteEntry { return entry })
	if m.entries[name] = entry; entry == nil {
		delete(m.entries, name)
	}
}

func (m *model) createGroup(name string) {
	m.lastGroupID++
	m.setEntry(name, &metapb.RouteEntry{Name: name, GroupId: m.lastGroupID, StoreIds: m.chooseStores(), VoterCount: 2})
}

func (m *model) chooseStores() (storeIDs []uint64) {
	for _, index := range m.random.Perm(storeCount)[:2+m.random.IntN(2)] {
		storeIDs = append(storeIDs, uint64(index+1))
	}
	return storeIDs
}

func (m *model) chooseName(nameCount int) string {
	return fmt.Sprintf("%c%d", 'a'+m.random.IntN(2), m.random.IntN(nameCount))
}

// changeRandomly creates, replaces, deletes or moves a group, or raises its term.
func (m *model) changeRandomly(nameCount int) {
	name := m.chooseName(nameCount)
	switch entry, kind := m.entries[name].CloneVT(), m.random.IntN(4); {
	case entry == nil || kind == 0:
		m.createGroup(name)
	case kind == 1:
		m.setEntry(name, nil)
	case kind == 2:
		entry.StoreIds = m.chooseStores()
		m.setEntry(name, entry)
	default:
		entry.Term++
		m.setEntry(name, entry)
	}
}

// reader is a watcher's copy of the selected entries.
type reader struct {
	query      *metapb.RouteQuery
	entries    map[string]*metapb.RouteEntry
	resetCount int
}

func (r *reader) readPage(table *Table) *metapb.RoutePage {
	page := table.Fetch(&metapb.FetchRoutesRequest{Queries: []*metapb.RouteQuery{r.query}}).Pages[0]
	if r.query.Cursor = page.Cursor; page.IsReset {
		r.entries, r.resetCount = map[string]*metapb.RouteEntry{}, r.resetCount+1
	}
	for _, entry := range page.Removed {
		delete(r.entries, entry.Name)
	}
	for _, entry := range page.Entries {
		r.entries[entry.Name] = entry
	}
	return page
}

func (r *reader) catchUp(table *Table) {
	for isCurrent := false; !isCurrent; {
		isCurrent = r.readPage(table).IsCurrent
	}
}

func TestCurrentReaderHasExactlyTheSelectedEntries(t *testing.T) {
	for seed := range uint64(4) {
		m := newModel(seed)
		readers := []*reader{{query: &metapb.RouteQuery{}}, {query: &metapb.RouteQuery{Prefix: "a"}}, {query: &metapb.RouteQuery{Prefix: "b", NodeAddress: "node2"}}}
		checkCount := 0
		for step := range 400 {
			for range m.random.IntN(200) {
				m.changeRandomly(800)
			}
			if step == 200 {
				m.replaceTable()
			} else if step%7 == 0 {
				m.table.compactionLength = 0
				m.table.compactIfLong()
			}
			r := readers[m.random.IntN(len(readers))]
			// A reader that stops after one page meets changes in the middle of a listing.
			for isCurrent := false; !isCurrent && m.random.IntN(4) > 0; {
				if isCurrent = r.readPage(m.table).IsCurrent; !isCurrent {
					continue
				}
				checkCount++
				selectedCount := 0
				for name, entry := range m.entries {
					if strings.HasPrefix(name, r.query.Prefix) && (r.query.NodeAddress == "" || slices.Contains(entry.StoreIds, 2)) {
						selectedCount++
						require.True(t, entry.EqualVT(r.entries[name]), "seed %d, step %d, name %s", seed, step, name)
					}
				}
				require.Len(t, r.entries, selectedCount, "seed %d, step %d", seed, step)
			}
		}
		require.Greater(t, checkCount, 100)
		for _, r := range readers {
			require.Equal(t, 2, r.resetCount)
		}
	}
}

func TestReaderIsResetOnlyAfterItsRemovalsAreForgotten(t *testing.T) {
	m := newModel(0)
	m.createGroup("deleted")
	slow, fast := &reader{query: &metapb.RouteQuery{}}, &reader{query: &metapb.RouteQuery{}}
	slow.catchUp(m.table)
	m.setEntry("deleted", nil)
	for index := range 3 * maxRemovalCount {
		if m.createGroup("replaced"); index%1000 == 0 {
			fast.catchUp(m.table)
		}
	}
	require.LessOrEqual(t, len(m.table.changes), 2*(maxRemovalCount+1))
	slow.catchUp(m.table)
	fast.catchUp(m.table)
	require.Equal(t, []int{2, 1}, []int{slow.resetCount, fast.resetCount})
	require.Equal(t, m.entries, slow.entries)
	require.Equal(t, m.entries, fast.entries)
}

func TestOnlyAChangedAddressResetsReaders(t *testing.T) {
	m, r := newModel(0), &reader{query: &metapb.RouteQuery{}}
	r.catchUp(m.table)
	stores := buildStores()
	stores[9] = &metapb.Store{Id: 9, Address: "added"}
	m.table.SetStores(stores, nil, true)
	require.False(t, r.readPage(m.table).IsReset)
	stores[1] = &metapb.Store{Id: 1, Address: "moved"}
	m.table.SetStores(stores, nil, true)
	require.True(t, r.readPage(m.table).IsReset)
}

// startCache returns a cache of m that calls onFetch before each fetch.
func startCache(t *testing.T, m *model, entryCount int64, onFetch func(*metapb.FetchRoutesRequest) error) *Cache {
	cache := NewCache(func(_ context.Context, request *metapb.FetchRoutesRequest) (*metapb.FetchRoutesResponse, error) {
		if err := onFetch(request); err != nil {
			return nil, err
		}
		return m.table.Fetch(request), nil
	}, entryCount*cachedEntryBytes)
	go cache.Run(t.Context())
	return cache
}

func TestLookupSeesEveryEarlierChange(t *testing.T) {
	m, lostFetch := newModel(1), errors.New("lost fetch")
	cache := startCache(t, m, 60, func(*metapb.FetchRoutesRequest) error {
		if m.random.IntN(20) == 0 {
			return lostFetch
		}
		return nil
	})
	for step := range 3000 {
		if m.changeRandomly(50); step%500 == 0 {
			m.replaceTable()
		}
		names := []string{m.chooseName(50), m.chooseName(50), m.chooseName(50), "invalid name"}
		response, err := cache.Resolve(t.Context(), names)
		if errors.Is(err, lostFetch) {
			continue
		}
		require.NoError(t, err)
		for index, name := range names {
			require.Equal(t, BuildLiveRoutes([]*metapb.RouteEntry{m.entries[name]}, m.table.directory)[0], response.Routes[index], "step %d, name %s", step, name)
		}
	}
}

func TestLookupHasTheCatalogVersionOfItsOldestEntry(t *testing.T) {
	m := newModel(1)
	m.createGroup("unchanged")
	m.createGroup("replaced")
	var catalogVersion uint64
	cache := NewCache(func(_ context.Context, request *metapb.FetchRoutesRequest) (*metapb.FetchRoutesResponse, error) {
		response := m.table.Fetch(request)
		catalogVersion++
		response.CatalogVersion = catalogVersion
		return response, nil
	}, 1<<20)
	go cache.Run(t.Context())
	names := []string{"unchanged", "replaced"}
	_, err := cache.Resolve(t.Context(), names)
	require.NoError(t, err)
	m.createGroup("replaced")
	response, err := cache.Resolve(t.Context(), names)
	require.NoError(t, err)
	require.EqualValues(t, 3, catalogVersion, "the outdated entry needs a second fetch")
	require.EqualValues(t, 2, response.CatalogVersion)
}

func TestLookupsShareBoundedFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, names := newModel(0), make([]string, 1000)
		for index := range names {
			names[index] = fmt.Sprint("g", index)
			m.createGroup(names[index])
		}
		resume := make(chan struct{})
		var fetchCount, nameCount int
		cache := startCache(t, m, 2000, func(request *metapb.FetchRoutesRequest) error {
			<-resume
			fetchCount, nameCount = fetchCount+1, nameCount+len(request.Names)
			return nil
		})
		var lookups sync.WaitGroup
		startLookup := func(names []string) {
			lookups.Go(func() {
				assert.NoError(t, cache.Admit(t.Context(), len(names), func() {
					response, err := cache.Resolve(t.Context(), names)
					if assert.NoError(t, err) {
						assert.EqualValues(t, len(names), response.Routes[len(names)-1].GroupId)
					}
				}))
			})
			synctest.Wait()
		}
		for range 100 {
			startLookup(names)
		}
		startLookup(names[:1])
		cache.mu.Lock()
		require.Len(t, cache.waiting, largeCapacity/len(names), "one large lookup is being fetched, and the small one has passed the others")
		cache.mu.Unlock()
		close(resume)
		lookups.Wait()
		require.Equal(t, len(names), nameCount)
		require.Less(t, fetchCount, 100)
	})
}

func TestWatchWaitsForTheFirstReportsAndContinuesFromItsVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, endOfWatch := newModel(0), errors.New("end of the watch")
		m.table.isComplete = false
		m.createGroup("a1")
		cache := startCache(t, m, 10, func(*metapb.FetchRoutesRequest) error { return nil })
		receive := func(request *api.WatchRoutesRequest) (first *api.RouteChanges) {
			require.ErrorIs(t, cache.Watch(t.Context(), request, 0, func(changes *api.RouteChanges) error {
				first = changes
				return endOfWatch
			}), endOfWatch)
			return first
		}
		heartbeat := receive(&api.WatchRoutesRequest{Prefix: "a"})
		require.Equal(t, &api.RouteChanges{Version: heartbeat.Version}, heartbeat)

		m.table.SetStores(buildStores(), nil, true)
		listing := receive(&api.WatchRoutesRequest{Prefix: "a", Version: heartbeat.Version})
		require.True(t, listing.IsReset && listing.IsCurrent)
		m.createGroup("a2")
		continued := receive(&api.WatchRoutesRequest{Prefix: "a", Version: listing.Version})
		require.False(t, continued.IsReset)
		require.Equal(t, []*api.Route{BuildRoute(m.entries["a2"], buildStores())}, continued.Routes)
		require.True(t, receive(&api.WatchRoutesRequest{Version: listing.Version}).IsReset, "the version of another selection")

		for code, requests := range map[api.Code][]*api.WatchRoutesRequest{
			api.Code_CODE_INVALID_ARGUMENT: {{Version: "7"}, {Version: listing.Version + "x"}, {Prefix: strings.Repeat("a", 1000)}},
			api.Code_CODE_NOT_FOUND:        {{NodeAddress: "unknown"}},
		} {
			for _, request := range requests {
				require.Equal(t, code, api.GetCode(cache.Watch(t.Context(), request, 0, nil)), "%v", request)
			}
		}
	})
}

package routes

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// MaxLookupNameCount is the largest weight that Admit accepts.
	MaxLookupNameCount = 5000
	// Calls of up to maxSmallWeight names, such as those of forwarded writes, do not queue behind larger ones.
	maxSmallWeight = 16
	// The admitted calls of each size have at most this total weight, which bounds a request to the meta leader.
	smallCapacity, largeCapacity = 4096, 4 * MaxLookupNameCount
	// cachedEntryBytes is the memory of an entry with a name of 40 bytes, and of its map slot.
	cachedEntryBytes = 256
)

// FetchFunc sends a request to the meta leader's Table.
type FetchFunc func(context.Context, *metapb.FetchRoutesRequest) (*metapb.FetchRoutesResponse, error)

// call is a lookup of names, or else a query. Run owns it until it closes done.
type call struct {
	names []string
	query *metapb.RouteQuery
	done  chan struct{}

	// entries has nil for each name that is still to be fetched.
	entries        []*metapb.RouteEntry
	page           *metapb.RoutePage
	directory      *metapb.RouteDirectory
	catalogVersion uint64
	err            error
}

// Cache is one node's access to the routes. It answers a call only after a fetch that began after that call.
type Cache struct {
	fetch                  FetchFunc
	maxEntryCount          int
	smallCalls, largeCalls *semaphore.Weighted
	wake                   chan struct{}

	mu      sync.Mutex
	waiting []*call

	// Only Run uses these. entries are those of the table at cursor.
	entries   map[string]*metapb.RouteEntry
	cursor    *metapb.RouteCursor
	directory *metapb.RouteDirectory
}

// NewCache returns a cache of about sizeBytes. It answers while Run runs.
func NewCache(fetch FetchFunc, sizeBytes int64) *Cache {
	return &Cache{
		fetch: fetch, maxEntryCount: int(sizeBytes / cachedEntryBytes), wake: make(chan struct{}, 1), entries: map[string]*metapb.RouteEntry{},
		smallCalls: semaphore.NewWeighted(smallCapacity), largeCalls: semaphore.NewWeighted(largeCapacity),
	}
}

// Admit runs work, which looks up weight names, once the earlier calls leave room for it.
func (c *Cache) Admit(ctx context.Context, weight int, work func()) error {
	calls := c.largeCalls
	if weight <= maxSmallWeight {
		calls = c.smallCalls
	}
	if err := calls.Acquire(ctx, int64(weight)); err != nil {
		return err
	}
	defer calls.Release(int64(weight))
	work()
	return nil
}

// Resolve returns the route of each name, or nil if it does not exist. It must be called within Admit.
func (c *Cache) Resolve(ctx context.Context, names []string) (*api.Routes, error) {
	lookup := &call{names: names, entries: make([]*metapb.RouteEntry, len(names))}
	for index, name := range names {
		// An invalid name may have any length.
		if api.ValidateName("group", name) != nil {
			lookup.entries[index] = missingEntry
		}
	}
	if err := c.submit(ctx, lookup); err != nil {
		return nil, err
	}
	return &api.Routes{Routes: BuildLiveRoutes(lookup.entries, lookup.directory), CatalogVersion: lookup.catalogVersion}, nil
}

func (c *Cache) submit(ctx context.Context, next *call) error {
	next.done = make(chan struct{})
	c.enqueue(next)
	select {
	case <-next.done:
		return next.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Cache) enqueue(next *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = append(c.waiting, next)
	wakeup.Notify(c.wake)
}

// Run answers the calls until ctx ends. It sends nothing while there are none.
func (c *Cache) Run(ctx context.Context) {
	for {
		select {
		case <-c.wake:
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		calls := c.waiting
		c.waiting = nil
		c.mu.Unlock()
		if len(calls) > 0 {
			c.answerCalls(ctx, calls)
		}
	}
}

// queryKey is equal for the watchers that can share a page.
type queryKey struct {
	prefix, nodeAddress            string
	tableID, version, startVersion uint64
}

func newQueryKey(query *metapb.RouteQuery) queryKey {
	return queryKey{query.Prefix, query.NodeAddress, query.Cursor.GetTableId(), query.Cursor.GetVersion(), query.Cursor.GetStartVersion()}
}

// answerCalls makes one fetch. A lookup that it shows to have an outdated entry waits for the next one.
func (c *Cache) answerCalls(ctx context.Context, calls []*call) {
	request := &metapb.FetchRoutesRequest{Cursor: c.cursor, DirectoryId: c.directory.GetId()}
	nameIndexes, queryIndexes := map[string]int{}, map[queryKey]int{}
	for _, next := range calls {
		for index, name := range next.names {
			if _, isRequested := nameIndexes[name]; next.entries[index] == nil && !isRequested && c.entries[name] == nil {
				nameIndexes[name], request.Names = len(request.Names), append(request.Names, name)
			}
		}
		if next.query != nil {
			if _, isRequested := queryIndexes[newQueryKey(next.query)]; !isRequested {
				queryIndexes[newQueryKey(next.query)], request.Queries = len(request.Queries), append(request.Queries, next.query)
			}
		}
	}
	response, err := c.fetch(ctx, request)
	if err == nil && (len(response.Entries) != len(request.Names) || len(response.Pages) != len(request.Queries)) {
		err = fmt.Errorf("the meta leader returned %d entries for %d names, and %d pages for %d queries", len(response.Entries), len(request.Names), len(response.Pages), len(request.Queries))
	}
	if err != nil {
		for _, next := range calls {
			next.err = err
			close(next.done)
		}
		return
	}
	c.dropChangedEntries(response)
	for _, next := range calls {
		// A repeated lookup keeps entries of its first fetch, and so its version.
		next.directory, next.catalogVersion = c.directory, cmp.Or(next.catalogVersion, response.CatalogVersion)
		if next.query != nil {
			next.page = response.Pages[queryIndexes[newQueryKey(next.query)]]
		}
		for index, name := range next.names {
			if next.entries[index] != nil {
				continue
			} else if fetchedIndex, isFetched := nameIndexes[name]; isFetched {
				next.entries[index] = response.Entries[fetchedIndex]
			} else {
				next.entries[index] = c.entries[name]
			}
		}
		if slices.Contains(next.entries, nil) {
			c.enqueue(next)
		} else {
			close(next.done)
		}
	}
	c.addEntries(response.Entries)
}

func (c *Cache) dropChangedEntries(response *metapb.FetchRoutesResponse) {
	c.cursor, c.directory = response.Cursor, cmp.Or(response.Directory, c.directory)
	if response.IsReset {
		c.entries = map[string]*metapb.RouteEntry{}
	}
	for _, name := range response.ChangedNames {
		delete(c.entries, name)
	}
}

// addEntries empties a full cache. An entry costs the meta leader less than an order of use would cost here.
func (c *Cache) addEntries(entries []*metapb.RouteEntry) {
	for _, entry := range entries {
		if len(c.entries) >= c.maxEntryCount {
			clear(c.entries)
		}
		if entry.GroupId != 0 {
			c.entries[entry.Name] = entry
		}
	}
}

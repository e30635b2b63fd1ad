package replica

import (
	"slices"

	"github.com/milvale/sidelog/internal/storage/logstore"
)

// maxGenerationBytes ends a generation of recentEntries. A Set keeps two (I8).
const maxGenerationBytes = 1 << 20

// recentEntries holds what the watched replicas have applied in this generation and
// the previous one, so that a tailing reader does not seek in the main store. A
// generation ends with a tick or at maxGenerationBytes.
type recentEntries struct {
	byReplica map[*replica]*recentList
	// sizeBytes is the size of this generation.
	sizeBytes int
}

type recentList struct {
	// entries is never changed in place, because views share it.
	entries []*logstore.Entry
	// previousCount is the number of entries from the previous generation.
	previousCount int
	// hasReader is set if this generation has seen a watcher or a view.
	hasReader bool
}

func (c *recentEntries) add(r *replica, entry *logstore.Entry) {
	// A reader that is busy with the previous entries has no watcher yet.
	list, hasWatcher := c.byReplica[r], len(r.watchers) > 0
	if list == nil && !hasWatcher || len(entry.Raft.Data) > maxGenerationBytes {
		return
	}
	if list == nil || list.entries[len(list.entries)-1].Index+1 != entry.Index {
		if c.byReplica == nil {
			c.byReplica = map[*replica]*recentList{}
		}
		list = &recentList{}
		c.byReplica[r] = list
	}
	list.entries, list.hasReader = append(list.entries, entry), list.hasReader || hasWatcher
	if c.sizeBytes += len(entry.Raft.Data); c.sizeBytes >= maxGenerationBytes {
		c.endGeneration()
	}
}

func (c *recentEntries) endGeneration() {
	for r, list := range c.byReplica {
		if kept := list.entries[list.previousCount:]; list.hasReader && len(kept) > 0 {
			*list = recentList{entries: slices.Clone(kept), previousCount: len(kept)}
		} else {
			delete(c.byReplica, r)
		}
	}
	if c.sizeBytes = 0; len(c.byReplica) == 0 {
		c.byReplica = nil
	}
}

// findEntries returns consecutive entries that end at the replica's applied index, or nil. It keeps the list alive.
func (c *recentEntries) findEntries(r *replica) []*logstore.Entry {
	list := c.byReplica[r]
	if list == nil || list.entries[len(list.entries)-1].Index != r.applied.Index {
		return nil
	}
	list.hasReader = true
	return list.entries
}

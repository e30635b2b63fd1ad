package replica

import "github.com/milvale/sidelog/internal/logstore"

// maxRecentBytes bounds the entries that one Set keeps for tailing readers (I8).
const maxRecentBytes = 2 << 20

// recentEntries holds what the watched replicas have applied since the last
// tick, so that a tailing reader does not seek in the main store. Lists only
// grow, because views share them.
type recentEntries struct {
	byReplica map[*replica][]*logstore.Entry
	sizeBytes int
}

func (c *recentEntries) add(r *replica, entry *logstore.Entry) {
	// A reader that is busy with the previous entries has no watcher yet.
	entries := c.byReplica[r]
	if len(entries) == 0 && len(r.watchers) == 0 || c.sizeBytes >= maxRecentBytes {
		return
	}
	if len(entries) > 0 && entries[len(entries)-1].Index+1 != entry.Index {
		entries = nil // A snapshot skipped entries.
	}
	if c.byReplica == nil {
		c.byReplica = map[*replica][]*logstore.Entry{}
	}
	c.byReplica[r] = append(entries, entry)
	c.sizeBytes += len(entry.Raft.Data)
}

// get returns consecutive entries that end at the replica's applied index, or nil.
func (c *recentEntries) get(r *replica) []*logstore.Entry {
	if entries := c.byReplica[r]; len(entries) > 0 && entries[len(entries)-1].Index == r.applied.Index {
		return entries
	}
	return nil
}

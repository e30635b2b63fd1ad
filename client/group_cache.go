package client

import (
	"sync"
	"weak"
)

// recentGroupCount is the least number of recently opened handles that stay although the program has dropped them.
// A program that opens a group for each request thereby keeps its route and its producer ID.
const recentGroupCount = 1 << 14

// groupCache holds the handle of the latest known incarnation of each name, while it is in use or was opened recently.
// Its memory is proportional to the number of those handles.
type groupCache struct {
	mutex sync.Mutex
	// A name is in at most one of the maps. Once recent is full, it replaces older, whose handles move to released.
	recent, older map[string]*Group
	released      map[string]weak.Pointer[Group]
	// sweepLength is the length of released from which its collected handles are dropped.
	sweepLength int
	// pinned holds the handles with an abandoned append. Only their producer keeps a delayed attempt of it from following a later append.
	pinned map[*Group]struct{}
}

// pin keeps group until its Delete succeeds. A deletion by another client does not release it.
func (c *groupCache) pin(group *Group) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pinned == nil {
		c.pinned = map[*Group]struct{}{}
	}
	c.pinned[group] = struct{}{}
}

// find returns nil if name has no handle.
func (c *groupCache) find(name string) *Group {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findLocked(name)
}

func (c *groupCache) findLocked(name string) *Group {
	if group := c.recent[name]; group != nil {
		return group
	} else if group := c.older[name]; group != nil {
		return group
	}
	return c.released[name].Value()
}

// add marks group's name as opened, and returns its former handle, or nil. group replaces only one with a lower ID.
func (c *groupCache) add(group *Group) (cached *Group) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached = c.findLocked(group.name); cached != nil && cached.id >= group.id {
		group = cached
	}
	c.removeLocked(group.name)
	if c.recent == nil || len(c.recent) == recentGroupCount {
		c.releaseOlder()
		c.recent, c.older = map[string]*Group{}, c.recent
	}
	c.recent[group.name] = group
	return cached
}

func (c *groupCache) releaseOlder() {
	if len(c.released) >= c.sweepLength {
		used := map[string]weak.Pointer[Group]{}
		for name, pointer := range c.released {
			if pointer.Value() != nil {
				used[name] = pointer
			}
		}
		c.released, c.sweepLength = used, 2*len(used)
	}
	for name, group := range c.older {
		c.released[name] = weak.Make(group)
	}
}

// remove drops group unless another handle has its name.
func (c *groupCache) remove(group *Group) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.pinned, group)
	if c.findLocked(group.name) == group {
		c.removeLocked(group.name)
	}
}

func (c *groupCache) removeLocked(name string) {
	delete(c.recent, name)
	delete(c.older, name)
	delete(c.released, name)
}

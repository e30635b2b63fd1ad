package client

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestClientHoldsOnlyUsedAndRecentHandles(t *testing.T) {
	c, err := New(Config{Addresses: []string{"127.0.0.1:1"}}) // No call dials it.
	require.NoError(t, err)
	defer c.Close()
	openGroup := func(name string, groupID uint64) *Group { return c.registerGroup(name, &api.Route{GroupId: groupID}) }
	used, producerID := openGroup("used", 5), openGroup("reopened", 2).appends.producerID
	for index := range 8 * recentGroupCount {
		if openGroup(fmt.Sprint("dropped-", index), 3); index%(recentGroupCount/2) == 0 {
			runtime.GC()
			require.Equal(t, producerID, openGroup("reopened", 2).appends.producerID)
		}
	}
	require.Nil(t, c.groups.find("dropped-0"))
	require.LessOrEqual(t, len(c.groups.recent)+len(c.groups.older)+len(c.groups.released), 4*recentGroupCount+1)

	require.Contains(t, c.groups.released, "used")
	require.Same(t, used, c.registerGroup("used", &api.Route{GroupId: 4, Stale: true}))
	require.Same(t, used, openGroup("used", 5))
	successor := openGroup("used", 6)
	c.groups.remove(used)
	require.Same(t, successor, c.groups.find("used"))
}

func TestHandleWithAnAbandonedAppendKeepsItsProducer(t *testing.T) {
	c, err := New(Config{Addresses: []string{"127.0.0.1:1"}}) // No call dials it.
	require.NoError(t, err)
	defer c.Close()
	openGroup := func(name string) *Group { return c.registerGroup(name, &api.Route{GroupId: 2}) }
	abandonAppend := func(p *pipeline) (producerID uint64) {
		p.head = &batch{sequence: 1, isUnknown: true}
		p.tail = p.head
		p.remove(p.head)
		return p.producerID
	}
	producerID := abandonAppend(&openGroup("abandoned").appends)
	for index := range 3 * recentGroupCount {
		openGroup(fmt.Sprint("dropped-", index))
	}
	runtime.GC()
	require.Nil(t, c.groups.find("dropped-0"))
	require.Equal(t, producerID, openGroup("abandoned").appends.producerID)
}

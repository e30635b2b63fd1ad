package main

import (
	"context"
	"maps"
	"strings"
	"sync"

	"github.com/milvale/sidelog/client"
)

// assignment tracks the ranges whose groups have a replica on this machine's node. A nil assignment has every range.
type assignment struct {
	mutex sync.Mutex
	// names is nil until the first complete list.
	names map[string]bool
	// changed is closed and replaced with names.
	changed chan struct{}
}

func newAssignment() *assignment { return &assignment{changed: make(chan struct{})} }

// watch keeps the assignment current. It returns only an error.
func (a *assignment) watch(ctx context.Context, c *client.Client, database, nodeAddress string) error {
	names := map[string]bool{}
	for changes, err := range c.WatchRoutes(ctx, client.WatchOptions{Prefix: database, NodeAddress: nodeAddress}) {
		if err != nil {
			return err
		}
		if changes.IsReset {
			clear(names)
		}
		for _, route := range changes.Removed {
			delete(names, route.Group)
		}
		for _, route := range changes.Routes {
			names[route.Group] = true
		}
		// A partial list after a reset would stop ranges that are still here.
		if changes.IsCurrent {
			a.mutex.Lock()
			close(a.changed)
			a.names, a.changed = maps.Clone(names), make(chan struct{})
			a.mutex.Unlock()
		}
	}
	return ctx.Err()
}

// check reports whether r or a descendant is here, since a range starts with the rows of its ancestors. changed is closed when that may differ.
func (a *assignment) check(ctx context.Context, r *keyRange) (isNeeded bool, changed <-chan struct{}, err error) {
	if a == nil {
		return true, nil, nil
	}
	for {
		a.mutex.Lock()
		names, changed := a.names, a.changed
		a.mutex.Unlock()
		if names != nil {
			prefix := getDescendantPrefix(r.group.Name())
			for name := range names {
				isNeeded = isNeeded || name == r.group.Name() || strings.HasPrefix(name, prefix)
			}
			return isNeeded, changed, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false, nil, ctx.Err()
		}
	}
}

// waitUntil returns nil once check has the expected result.
func (a *assignment) waitUntil(ctx context.Context, r *keyRange, expected bool) error {
	for {
		isNeeded, changed, err := a.check(ctx, r)
		if err != nil || isNeeded == expected {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

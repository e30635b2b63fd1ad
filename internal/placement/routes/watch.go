package routes

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// WatchBytes is the memory of the one page that a watcher holds.
	WatchBytes = maxPageEntryCount * 512
	// pollInterval is the period at which the watchers that are current ask for changes, all of a node's together.
	pollInterval = 200 * time.Millisecond
	// maxSelectorBytes exceeds every group name and node address.
	maxSelectorBytes = 512
	versionFormat    = "%016x-%d-%d"
)

// Watch serves api.Cluster.WatchRoutes until ctx ends, or a fetch or send fails. storeID spreads the nodes' polls.
func (c *Cache) Watch(ctx context.Context, request *api.WatchRoutesRequest, storeID uint64, send func(*api.RouteChanges) error) error {
	query, err := parseQuery(request)
	if err != nil {
		return err
	}
	isKnownCurrent := false
	for sendTime := time.Now(); ; {
		read := &call{query: query}
		if admissionError := c.Admit(ctx, maxPageEntryCount, func() { err = c.submit(ctx, read) }); admissionError != nil || err != nil {
			return cmp.Or(admissionError, err)
		}
		page := read.page
		if page.Cursor != nil && query.NodeAddress != "" && len(listStoresAt(read.directory, query.NodeAddress)) == 0 {
			return api.Refusedf(api.Code_CODE_NOT_FOUND, "no node advertises the address %q", query.NodeAddress)
		}
		query = &metapb.RouteQuery{Prefix: query.Prefix, NodeAddress: query.NodeAddress, Cursor: cmp.Or(page.Cursor, query.Cursor)}
		hasNews := page.IsReset || len(page.Entries)+len(page.Removed) > 0 || (page.IsCurrent && !isKnownCurrent)
		if hasNews || time.Since(sendTime) >= api.RouteHeartbeatInterval {
			if err := send(buildChanges(page, read.directory, formatVersion(query))); err != nil {
				return err
			}
			isKnownCurrent, sendTime = page.IsCurrent, time.Now()
		}
		if (page.IsCurrent || page.Cursor == nil) && !wakeup.Sleep(ctx, wakeup.GetDelay(storeID, pollInterval)) {
			return ctx.Err()
		}
	}
}

func buildChanges(page *metapb.RoutePage, directory *metapb.RouteDirectory, version string) *api.RouteChanges {
	changes := &api.RouteChanges{IsReset: page.IsReset, IsCurrent: page.IsCurrent, Version: version}
	changes.Routes = append(changes.Routes, BuildLiveRoutes(page.Entries, directory)...)
	for _, entry := range page.Removed {
		changes.Removed = append(changes.Removed, &api.Route{Group: entry.Name, GroupId: entry.GroupId})
	}
	return changes
}

// hashSelection is part of a version, so that a watcher with another selection is reset.
func hashSelection(query *metapb.RouteQuery) uint64 {
	return xxh3.HashString(query.Prefix + " " + query.NodeAddress)
}

func formatVersion(query *metapb.RouteQuery) string {
	return fmt.Sprintf(versionFormat, query.Cursor.GetTableId()^hashSelection(query), query.Cursor.GetVersion(), query.Cursor.GetStartVersion())
}

func parseQuery(request *api.WatchRoutesRequest) (*metapb.RouteQuery, error) {
	query := &metapb.RouteQuery{Prefix: request.Prefix, NodeAddress: request.NodeAddress, Cursor: &metapb.RouteCursor{}}
	if max(len(query.Prefix), len(query.NodeAddress)) > maxSelectorBytes {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "prefix or node_address exceeds %d bytes", maxSelectorBytes)
	}
	if cursor := query.Cursor; request.Version != "" {
		_, err := fmt.Sscanf(request.Version, versionFormat, &cursor.TableId, &cursor.Version, &cursor.StartVersion)
		if cursor.TableId ^= hashSelection(query); err != nil || formatVersion(query) != request.Version {
			return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid version %.100q: expected one that a watch has returned", request.Version)
		}
	}
	return query, nil
}

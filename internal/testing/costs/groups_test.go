package costs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
)

// BenchmarkGroups times operations on all groups, and on one among them, by group count.
func BenchmarkGroups(b *testing.B) {
	runScales(b, 20_000, func(f fixture, count int) {
		names := generateGroupNames(count)
		var groups []*client.Group
		f.prepare("create/grpc", count, func(f fixture) { groups = f.createGroups(names) })
		appendToEach := func(f fixture) { f.appendToEach(groups) }
		f.prepare("first-append/grpc", count, appendToEach)
		measureListing(f, names)
		measureSubscription(f, groups, appendToEach)
		measureCommands(f)

		directory := f.TempDir()
		hasBackup := f.measure("backup/cli", 1, count, func(f fixture) { f.runCommand(nil, "backup", directory, "--prefix", "group-") })
		f.measureChecks(count)
		f.measure("append-after-restart/grpc", 1, count, appendToEach)
		f.prepare("delete/grpc", count, func(f fixture) {
			f.runParallel(count, func(index int) error { return groups[index].Delete(f.Context(), true) })
		})
		if hasBackup {
			f.measure("restore/cli", 1, count, func(f fixture) { f.runCommand(nil, "restore", directory) })
		}
	})
}

func generateGroupNames(count int) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprintf("group-%06d", i)
	}
	return names
}

func (f fixture) createGroups(names []string) []*client.Group {
	groups, err := f.client.CreateGroups(f.Context(), names, 3)
	require.NoError(f, err)
	return groups
}

func (f fixture) appendToEach(groups []*client.Group) {
	data := generateData(lineBytes)
	f.appendAll(len(groups), func(index int, done client.AppendCallback) { groups[index].AppendAsync(f.Context(), data, done) })
}

func measureListing(f fixture, names []string) {
	count, address := len(names), f.cluster.Nodes[0].Address
	f.measure("open/grpc", 3, count, func(f fixture) {
		_, err := f.newClient().OpenGroups(f.Context(), names)
		require.NoError(f, err)
	})
	f.measure("list/grpc", 3, count, func(f fixture) {
		routes, err := f.client.ListGroups(f.Context(), "")
		require.NoError(f, err)
		require.Len(f, routes, count)
	})
	f.measure("list/http", 3, count, func(f fixture) {
		var page struct {
			NextPage string `json:"next_page"`
		}
		for isFirst := true; isFirst || page.NextPage != ""; isFirst = false {
			var body bytes.Buffer
			f.sendRequest(http.MethodGet, address, "/v1/groups?after="+page.NextPage, nil, &body)
			page.NextPage = ""
			require.NoError(f, json.Unmarshal(body.Bytes(), &page))
		}
	})
	f.measure("list/cli", 3, count, func(f fixture) { f.runCommand(nil, "group", "list") })
	f.measure("cluster-status/cli", 3, 1, func(f fixture) { f.runCommand(nil, "status") })
	// A second request could come from a cache.
	f.measure("status-page/http", 1, 1, func(f fixture) { f.sendRequest(http.MethodGet, address, "/", nil, io.Discard) })
	f.measure("metrics/http", 3, 1, func(f fixture) { f.sendRequest(http.MethodGet, address, "/metrics", nil, io.Discard) })
}

// measureSubscription expects one record in each group.
func measureSubscription(f fixture, groups []*client.Group, appendToEach func(fixture)) {
	count := len(groups)
	subscription := f.client.Subscribe()
	f.prepare("subscribe/grpc", count, func(f fixture) {
		for _, group := range groups {
			subscription.Add(group, 0)
		}
		f.receiveRecords(subscription, count)
	})
	f.measure("append-and-tail/grpc", 3, count, func(f fixture) {
		appendToEach(f)
		f.receiveRecords(subscription, count)
	})
	f.measure("append-and-tail-one/grpc", 101, 1, func(f fixture) {
		_, err := groups[0].Append(f.Context(), nil)
		require.NoError(f, err)
		f.receiveRecords(subscription, 1)
	})
	subscription.Close()
	f.measure("append/grpc", 3, count, appendToEach)
}

// measureCommands times the requests that concern one group.
func measureCommands(f fixture) {
	const repeatCount = 21
	createdCount := 0
	f.measure("create-one/grpc", repeatCount, 1, func(f fixture) {
		createdCount++
		f.createGroup(fmt.Sprint("created-", createdCount))
	})
	f.measure("delete-one/http", max(createdCount, 1), 1, func(f fixture) {
		f.sendRequest(http.MethodDelete, f.cluster.Nodes[0].Address, fmt.Sprint("/v1/groups/created-", createdCount), nil, io.Discard)
		createdCount--
	})
	group := f.createGroup("commands")
	f.measure("group-status/grpc", repeatCount, 1, func(f fixture) {
		_, err := group.GetStatus(f.Context(), client.ReadOptions{})
		require.NoError(f, err)
	})
	f.measure("group-status/cli", 5, 1, func(f fixture) { f.runCommand(nil, "group", "status", "commands") })
	cursorCount := 0
	f.measure("set-cursor/grpc", repeatCount, 1, func(f fixture) {
		cursorCount++
		_, err := group.SetCursor(f.Context(), fmt.Sprint("cursor-", cursorCount), 0)
		require.NoError(f, err)
	})
	f.measure("fence/http", repeatCount, 1, func(f fixture) {
		f.sendRequest(http.MethodPost, group.GetRoute().Leader, "/v1/groups/commands/fence", nil, io.Discard)
	})
}

package main

import (
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func fetchBody(t *testing.T, address, path string) string {
	t.Helper()
	response, err := http.Get("http://" + address + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)
	return string(body)
}

func TestWrongClockIsReportedAndDropsNothing(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{FaultLayer: true})
	sh.run("group", "create", "kept", "expiring")
	sh.run("group", "set", "kept", "--max-age", "168h")
	sh.withInput("young").run("append", "kept")
	require.Contains(t, sh.run("status"), "no skew above 5s")

	leader := sh.getGroupStatus("kept").Leader
	require.NoError(t, faultfs.NewControl(leader).SetClockOffset(t.Context(), 8*24*time.Hour))
	waitUntil(t, "status names the node", func() bool {
		return strings.Contains(sh.run("status"), "SKEWED: "+leader+" is 192h0m0s ahead of its peers\n")
	})
	require.Regexp(t, `\nsidelog_clock_skew_seconds 691(199|200)`, fetchBody(t, leader, "/metrics"))
	require.Contains(t, fetchBody(t, leader, "/"), "clock skew 19")

	// The majority's time still expires records, which shows that retention has run.
	sh.run("group", "set", "expiring", "--max-age", "3s")
	sh.withInput("old").run("append", "expiring")
	waitUntil(t, "the old record expires", func() bool { return sh.getGroupStatus("expiring").FirstOffset == 1 })
	require.Zero(t, sh.getGroupStatus("kept").FirstOffset)
}

func TestDropOldestWithLinesAndSnapshots(t *testing.T) {
	t.Parallel()
	const lineCount, keptCount = 5000, 64 << 10 / 99
	sh, _ := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	sh.run("group", "set", "g", "--max-bytes", "64KiB", "--drop-oldest")
	sh.withInput(strings.Repeat(strings.Repeat("x", 99)+"\n", lineCount)).run("append", "g", "--lines")
	waitUntil(t, "the newest lines remain", func() bool { return sh.getGroupStatus("g").FirstOffset == lineCount-keptCount })

	sh.withInput("state").requireFailure("no consumer could resume", "snapshot", "put", "g", "--covers-before", "1")
	state := generateData(1, sideloadedBytes)
	sh.withInput(state).run("snapshot", "put", "g", "--covers-before", "4990")
	waitUntil(t, "the covered lines are dropped", func() bool { return sh.getGroupStatus("g").FirstOffset >= 4990 })
	path := filepath.Join(t.TempDir(), "snapshot")
	sh.run("snapshot", "get", "g", path)
	requireSameBytes(t, state, readFile(t, path))
}

func TestUncommittedBytesHaveTheirOwnFields(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{FaultLayer: true})
	sh.run("group", "create", "g")
	sh.withInput("abc").run("append", "g")
	leader := sh.getGroupStatus("g").Leader
	for _, address := range cluster.Addresses() {
		if address != leader {
			stall := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true}
			require.NoError(t, faultfs.NewControl(address).SetFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{stall}}))
		}
	}
	sh.addresses = []string{leader}
	sh.withInput("hello").start("append", "g")
	var status api.GroupStatus
	waitUntil(t, "the leader stores the append", func() bool {
		require.NoError(t, json.Unmarshal([]byte(fetchBody(t, leader, "/v1/groups/g?consistency=follower")), &struct {
			*api.GroupStatus
			Cursors any `json:"cursors"` // An object over HTTP.
		}{GroupStatus: &status}))
		return status.LogSizeBytes+status.UncommittedLogSizeBytes > 3
	})
	require.Equal(t, []uint64{1, 3, 5, 5}, []uint64{status.NextOffset, status.LogSizeBytes, status.UncommittedLogSizeBytes, status.UncommittedInlineBytes})
}

package records

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestWrongClockIsReportedAndDropsNothing(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{FaultLayer: true})
	sh.Run("group", "create", "kept", "expiring")
	sh.Run("group", "set", "kept", "--max-age", "168h")
	sh.WithInput("young").Run("append", "kept")
	require.Contains(t, sh.Run("status"), "no skew above 5s")

	leader := sh.GetGroupStatus("kept").Leader
	require.NoError(t, faultfs.NewControl(leader).SetClockOffset(t.Context(), 8*24*time.Hour))
	clitest.WaitUntil(t, "status names the node", func() bool {
		return strings.Contains(sh.Run("status"), "SKEWED: "+leader+" is 192h0m0s ahead of its peers\n")
	})
	require.Regexp(t, `\nsidelog_clock_skew_seconds 691(199|200)`, clitest.FetchBody(t, leader, "/metrics"))
	require.Contains(t, clitest.FetchBody(t, leader, "/"), "clock skew 19")

	// The majority's time still expires records, which shows that retention has run.
	sh.Run("group", "set", "expiring", "--max-age", "3s")
	sh.WithInput("old").Run("append", "expiring")
	clitest.WaitUntil(t, "the old record expires", func() bool { return sh.GetGroupStatus("expiring").FirstOffset == 1 })
	require.Zero(t, sh.GetGroupStatus("kept").FirstOffset)
}

func TestDropOldestWithLinesAndSnapshots(t *testing.T) {
	devtest.RunInParallel(t)
	const lineCount, keptCount = 5000, 64 << 10 / 99
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	sh.Run("group", "set", "g", "--max-bytes", "64KiB", "--drop-oldest")
	sh.WithInput(strings.Repeat(strings.Repeat("x", 99)+"\n", lineCount)).Run("append", "g", "--lines")
	clitest.WaitUntil(t, "the newest lines remain", func() bool { return sh.GetGroupStatus("g").FirstOffset == lineCount-keptCount })

	sh.WithInput("state").RequireFailure("no consumer could resume", "snapshot", "put", "g", "--covers-before", "1")
	state := clitest.GenerateData(1, clitest.SideloadedBytes)
	sh.WithInput(state).Run("snapshot", "put", "g", "--covers-before", "4990")
	clitest.WaitUntil(t, "the covered lines are dropped", func() bool { return sh.GetGroupStatus("g").FirstOffset >= 4990 })
	path := filepath.Join(t.TempDir(), "snapshot")
	sh.Run("snapshot", "get", "g", path)
	clitest.RequireSameBytes(t, state, clitest.ReadFile(t, path))
}

func TestUncommittedBytesHaveTheirOwnFields(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{FaultLayer: true})
	sh.Run("group", "create", "g")
	sh.WithInput("abc").Run("append", "g")
	leader := sh.GetGroupStatus("g").Leader
	for _, address := range cluster.Addresses() {
		if address != leader {
			stall := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true}
			require.NoError(t, faultfs.NewControl(address).SetFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{stall}}))
		}
	}
	sh.Addresses = []string{leader}
	sh.WithInput("hello").Start("append", "g")
	var status api.GroupStatus
	clitest.WaitUntil(t, "the leader stores the append", func() bool {
		require.NoError(t, json.Unmarshal([]byte(clitest.FetchBody(t, leader, "/v1/groups/g?consistency=follower")), &struct {
			*api.GroupStatus
			Cursors any `json:"cursors"` // An object over HTTP.
		}{GroupStatus: &status}))
		return status.LogSizeBytes+status.UncommittedLogSizeBytes > 3
	})
	require.Equal(t, []uint64{1, 3, 5, 5}, []uint64{status.NextOffset, status.LogSizeBytes, status.UncommittedLogSizeBytes, status.UncommittedInlineBytes})
}

package cluster

import (
	"context"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestStallingMetaLeaderIsReportedAndHandsOver(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	names := []string{"a", "b", "c", "d", "e", "f"}
	sh.Run(append([]string{"group", "create"}, names...)...)
	getMetaLeader := func() string { return (*clitest.RunJSON[map[string]any](sh, "status"))["meta_leader"].(string) }
	address := getMetaLeader()
	isLedByStallingNode := func(name string) bool { return sh.GetGroupStatus(name).Leader == address }
	require.True(t, slices.ContainsFunc(names, isLedByStallingNode))

	ctx, cancel := context.WithCancel(t.Context())
	var stalls errgroup.Group
	stalls.Go(func() error { return cluster.FindNode(address).StallRepeatedly(ctx) })
	endStalls := sync.OnceFunc(func() {
		cancel()
		require.NoError(t, stalls.Wait())
	})
	defer endStalls()
	expectedRow := regexp.MustCompile(`\nDEGRADED +` + regexp.QuoteMeta(address) + `: (delay|flapping): .+, observed by 2 of 2 peers\n`)
	clitest.WaitUntil(t, "status names the node", func() bool { return expectedRow.MatchString(sh.Run("status")) })
	clitest.WaitUntil(t, "the node leads nothing", func() bool {
		return getMetaLeader() != address && !slices.ContainsFunc(names, isLedByStallingNode)
	})
	sh.WithInput(clitest.GenerateData(1, clitest.SideloadedBytes)).Run("append", "a")

	endStalls()
	require.Regexp(t, `\nsidelog_degraded\{cause="[a-z-]+"\} 1\n`, clitest.FetchBody(t, address, "/metrics"))
	require.Contains(t, clitest.FetchBody(t, address, "/"), ">degraded<")
}

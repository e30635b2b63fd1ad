package main

import (
	"context"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestStallingMetaLeaderIsReportedAndHandsOver(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	names := []string{"a", "b", "c", "d", "e", "f"}
	sh.run(append([]string{"group", "create"}, names...)...)
	getMetaLeader := func() string { return (*runJSON[map[string]any](sh, "status"))["meta_leader"].(string) }
	address := getMetaLeader()
	isLedByStallingNode := func(name string) bool { return sh.getGroupStatus(name).Leader == address }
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
	waitUntil(t, "status names the node", func() bool { return expectedRow.MatchString(sh.run("status")) })
	waitUntil(t, "the node leads nothing", func() bool {
		return getMetaLeader() != address && !slices.ContainsFunc(names, isLedByStallingNode)
	})
	sh.withInput(generateData(1, sideloadedBytes)).run("append", "a")

	endStalls()
	require.Regexp(t, `\nsidelog_degraded\{cause="[a-z-]+"\} 1\n`, fetchBody(t, address, "/metrics"))
	require.Contains(t, fetchBody(t, address, "/"), ">degraded<")
}

package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// writeNumbers appends 0, 1, 2, ... to group until stop ends. Each must get its own value as its offset.
func writeNumbers(ctx, stop context.Context, group *client.Group, ackCount *atomic.Int64) error {
	for number := uint64(0); stop.Err() == nil; {
		pending := make([]pendingAppend, 50)
		for i := range pending {
			var options []client.AppendOption
			if i%10 == 0 {
				options = append(options, client.WithExpectedOffset(number+uint64(i)))
			}
			pending[i] = startAppend(ctx, group, fmt.Sprint(number+uint64(i)), options...)
		}
		for _, wait := range pending {
			if result, err := wait(); err != nil || result.Offset != number {
				return fmt.Errorf("append %d to %s: offset %d: %w", number, group.Name(), result.Offset, err)
			}
			number++
			ackCount.Add(1)
		}
	}
	_, err := group.Seal(ctx, 0)
	return err
}

// readNumbers follows groups to their seals and counts their records.
func readNumbers(ctx context.Context, c *client.Client, groups []*client.Group, readCounts []atomic.Int64) error {
	subscription := c.Subscribe()
	defer subscription.Close()
	for _, group := range groups {
		subscription.Add(group, 0)
	}
	for openCount := len(groups); openCount > 0; {
		event, err := subscription.Receive(ctx)
		if err != nil || event.Err != nil {
			return fmt.Errorf("receive: %w, event error: %w", err, event.Err)
		}
		readCount := &readCounts[slices.Index(groups, event.Group)]
		for _, record := range event.Page.Records {
			if expected := fmt.Sprint(readCount.Add(1) - 1); string(record.Data) != expected {
				return fmt.Errorf("record %d of %s is %q: expected %s", record.Offset, event.Group.Name(), record.Data, expected)
			}
		}
		if event.IsLast {
			openCount--
		}
	}
	return nil
}

func TestOrderSurvivesKillsAndPauses(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	groups := f.createGroups(6)
	ackCounts, readCounts := make([]atomic.Int64, len(groups)), make([]atomic.Int64, len(groups))
	workers, ctx := errgroup.WithContext(f.ctx)
	stop, stopWriters := context.WithCancel(ctx)
	defer stopWriters()
	for i, group := range groups {
		workers.Go(func() error { return writeNumbers(ctx, stop, group, &ackCounts[i]) })
	}
	workers.Go(func() error { return readNumbers(ctx, f.client, groups, readCounts) })
	// waitForProgress returns once every group has written and delivered new records.
	waitForProgress := func() {
		for i := range groups {
			target := ackCounts[i].Load() + 200
			require.Eventually(t, func() bool { return readCounts[i].Load() > target || ctx.Err() != nil }, testTimeout, 5*time.Millisecond)
		}
	}

	for round := range 2 {
		waitForProgress()
		leader := f.findLeader(groups[round])
		require.NoError(t, leader.Kill())
		waitForProgress()
		require.NoError(t, leader.Restart(f.ctx))
		leader = f.findLeader(groups[round])
		require.NoError(t, leader.Pause())
		f.getStatus(groups[round])
		waitForProgress()
		require.NoError(t, leader.Resume())
	}
	stopWriters()
	require.NoError(t, workers.Wait())
	for i := range groups {
		require.Equal(t, ackCounts[i].Load(), readCounts[i].Load())
	}
}

func TestRoutesRecoverWithoutLookups(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	var names []string
	for _, group := range f.createGroups(300) {
		f.append(group, "0")
		names = append(names, group.Name())
	}
	var lookupCount atomic.Int64
	countLookups := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoker grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method == api.Cluster_ResolveGroups_FullMethodName && lookupCount.Add(1) > 1 {
			return errInjected
		}
		return invoker(ctx, method, request, response, connection, options...)
	}
	groups, err := f.newClient(client.Config{DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(countLookups)}}).OpenGroups(f.ctx, names)
	require.NoError(t, err)

	require.NoError(t, f.findLeader(groups[0]).Pause())
	var pending []pendingAppend
	for _, group := range groups {
		pending = append(pending, startAppend(f.ctx, group, "1"))
	}
	for _, wait := range pending {
		result, err := wait()
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Offset)
	}
}

func TestOutcomeWithoutMajority(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	group := f.createGroup()
	f.append(group, "0")
	appendBriefly := func(data string) error {
		ctx, cancel := context.WithTimeout(f.ctx, 500*time.Millisecond)
		defer cancel()
		_, err := group.Append(ctx, []byte(data))
		return err
	}
	for _, node := range f.cluster.Nodes {
		require.NoError(t, node.Pause())
	}
	err := appendBriefly("unknown")
	for api.AsError(err).GetOutcome() == api.Outcome_OUTCOME_REFUSED && f.ctx.Err() == nil { // The timeout preceded the send.
		err = appendBriefly("unknown")
	}
	requireError(t, err, api.Code_CODE_TIMEOUT, api.Outcome_OUTCOME_UNKNOWN)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	for _, node := range f.cluster.Nodes {
		require.NoError(t, node.Kill())
	}
	_ = appendBriefly("unknown") // It may race with the end of the connections.
	requireRefused(t, appendBriefly("refused"), api.Code_CODE_TIMEOUT)
	for _, node := range f.cluster.Nodes {
		require.NoError(t, node.StartProcess())
	}
	f.append(group, "1")
	require.Equal(t, []string{"0", "1"}, f.readAll(group))
}

func TestGroupsOpenWithoutMetaGroup(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 9})
	groups := f.createGroups(60)
	for _, group := range groups {
		f.append(group, "0")
	}
	// The meta group's voters are among the first five nodes.
	var killed []string
	for _, node := range f.cluster.Nodes[:4] {
		require.NoError(t, node.Kill())
		killed = append(killed, node.Address)
	}
	var survivors []*client.Group
	var names []string
	for _, group := range groups {
		if len(slices.DeleteFunc(group.GetRoute().Replicas, func(address string) bool { return slices.Contains(killed, address) })) >= 2 {
			survivors, names = append(survivors, group), append(names, group.Name())
		}
	}
	require.NotEmpty(t, survivors)
	reopened, err := f.newClient(client.Config{}).OpenGroups(f.ctx, names)
	require.NoError(t, err)
	for i := range survivors {
		require.EqualValues(t, 1, f.append(survivors[i], "1").Offset)
		require.EqualValues(t, 2, f.append(reopened[i], "2").Offset)
	}
}

package server

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/security"
)

// An UploadStream cannot read its source again, so a refusal after `ready` fails it.
func TestUploadsOfUnknownSizeWaitBeforeTheySend(t *testing.T) {
	t.Parallel()
	const uploadCount = 100
	c := startBudgetCluster(t, "")
	ctx, cancel := context.WithTimeout(t.Context(), 4*waitTimeout)
	defer cancel()
	data := generateBytes(1, 1<<20)
	var uploads errgroup.Group
	for range uploadCount {
		uploads.Go(func() error {
			_, err := c.group.UploadStream(ctx, bytes.NewReader(data))
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	status, err := c.group.GetStatus(ctx, client.ReadOptions{})
	require.NoError(t, err)
	require.EqualValues(t, uploadCount, status.NextOffset)
	c.requireBudgetHeld()
}

func TestAdmittedUploadWaitsEvenIfThePoolsAreFull(t *testing.T) {
	t.Parallel()
	const overdrawnBytes = 1 << 30
	for _, isAdmitted := range []bool{false, true} {
		m := newClientMemory("node", memory.Budget{})
		m.uploads.small.Overdraw(overdrawnBytes)
		m.uploads.bulk.Overdraw(overdrawnBytes)
		m.uploads.buffered.Overdraw(overdrawnBytes)
		call := &grpcCall{
			activeCall: &activeCall{memory: m, requests: m.uploads, caller: &session{identity: security.NewUnrestrictedIdentity()}},
			ctx:        t.Context(), method: api.Log_Upload_FullMethodName, hasManyRequests: true, isAdmittedUpload: isAdmitted,
		}
		var waiter errgroup.Group
		waiter.Go(func() error { return call.admitMessage(api.MaxChunkBytes) })
		<-m.ledger.GetShortageSignal()
		m.uploads.small.Release(overdrawnBytes)
		m.uploads.bulk.Release(overdrawnBytes)
		require.NoError(t, waiter.Wait())
		require.EqualValues(t, overdrawnBytes, m.uploads.buffered.GetUsedBytes())
	}
}

func TestIdleSubscriptionsLeaveRoomForOtherCalls(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	conn := c.dial(c.leader)
	log := api.NewLogClient(conn)
	ctx, cancel := context.WithCancel(t.Context())
	for isRefused := false; !isRefused; {
		stream, err := log.Subscribe(ctx)
		require.NoError(t, err)
		// An error shows in Recv.
		_ = stream.Send(&api.SubscribeRequest{Add: []*api.ReadRequest{{Group: "g"}}})
		_, err = stream.Recv()
		if isRefused = err != nil; isRefused {
			requireCode(t, api.Code_CODE_OVERLOADED, err)
		}
	}

	_, err := api.NewClusterClient(conn).ResolveGroups(ctx, &api.ResolveGroupsRequest{Groups: []string{"g"}})
	require.NoError(t, err)
	for _, data := range [][]byte{[]byte("small"), generateBytes(1, 1<<20)} {
		appendCtx, cancel := context.WithTimeout(ctx, waitTimeout)
		_, err = c.group.Append(appendCtx, data)
		cancel()
		require.NoError(t, err)
	}
	_, err = log.Read(ctx, &api.ReadRequest{Group: "g"})
	require.NoError(t, err)
	cancel()
	c.requireBudgetHeld()
}

func TestIdleHTTPTailsLeaveRoomForAppends(t *testing.T) {
	t.Parallel()
	for name, isForwarded := range map[string]bool{"Local": false, "Forwarded": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startBudgetCluster(t, "")
			index := slices.IndexFunc(c.Addresses(), func(address string) bool { return (address != c.leader) == isForwarded })
			c.createGroupLedBy(c.Addresses()[index], "tailed")
			ctx, cancel := context.WithCancel(t.Context())
			// The refused clients keep their sockets open.
			for refusalCount := 0; refusalCount < 100; {
				socket := c.dialSocket(ctx)
				_, _ = fmt.Fprint(socket, "GET /v1/groups/tailed/records?follow HTTP/1.1\r\nHost: localhost\r\n\r\n")
				statusLine, err := bufio.NewReader(socket).ReadString('\n')
				require.NoError(t, err)
				if !strings.Contains(statusLine, "200") {
					require.Contains(t, statusLine, "429")
					refusalCount++
				}
			}
			appends, err := api.NewLogClient(c.dial(c.leader)).AppendStream(ctx)
			require.NoError(t, err)
			require.Nil(t, appendPipelined(t, appends, 0, 1)[0].Error)
			for _, sizeBytes := range []int{1, 1 << 20} {
				c.appendRecord(c.leader, "g", generateBytes(1, sizeBytes))
			}
			cancel()
			c.requireBudgetHeld()
		})
	}
}

func TestIdleAppendStreamsLeaveRoomForAppends(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	log := api.NewLogClient(c.dial(c.leader))
	appends, err := log.AppendStream(t.Context())
	require.NoError(t, err)
	require.Nil(t, appendPipelined(t, appends, 0, 1)[0].Error)
	var refusalCount atomic.Int64
	for range maxStreams - 1 {
		stream, err := log.AppendStream(t.Context())
		require.NoError(t, err)
		go func() {
			_, _ = stream.Recv()
			refusalCount.Add(1)
		}()
	}
	waitUntil(t, func(check *assert.CollectT) { require.Positive(check, refusalCount.Load()) })
	waitUntil(t, func(check *assert.CollectT) {
		require.EqualValues(check, (maxStreams-refusalCount.Load())*streamCallBytes, c.sumMetric(`sidelog_memory_used_bytes{pool="calls"`))
	})
	require.Nil(t, appendPipelined(t, appends, 1, 2)[1].Error)
}

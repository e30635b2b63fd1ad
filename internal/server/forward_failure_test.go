package server

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// openTail follows "g" through entry, and returns the body after its first page.
func (c testCaller) openTail(entry *devcluster.Node) io.Reader {
	client := c.newHTTPClient()
	client.Timeout = 10 * waitTimeout
	response, err := client.Get(c.getURL(entry.Address, "/v1/groups/g/records?follow"))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { response.Body.Close() })
	body := bufio.NewReader(response.Body)
	line, err := body.ReadString('\n')
	require.NoError(c.t, err)
	require.Equal(c.t, http.StatusOK, response.StatusCode, line)
	return body
}

func TestRefusalOfHEADKeepsItsCode(t *testing.T) {
	t.Parallel()
	for code, isRetriable := range map[api.Code]bool{api.Code_CODE_GROUP_NOT_FOUND: true, api.Code_CODE_NOT_WRITTEN: false, api.Code_CODE_NOT_LEADER: true} {
		recorder := httptest.NewRecorder()
		writeError(recorder, api.Refusedf(code, "refused"))
		response := recorder.Result()
		response.Request = &http.Request{Method: http.MethodHead}
		failure := decodeError(response, nil)
		require.NoError(t, response.Body.Close())
		requireCode(t, code, failure)
		require.Equal(t, isRetriable, (&routedCall{isRead: true}).isRetriable(failure))
	}
}

func TestRedirectsIgnoreCachedLeaders(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	// The follower and the leader each cache the other as the leader.
	c.appendRecord(c.follower.Address, "g", nil)
	_, err := api.NewClusterClient(c.dial(c.leader.Address)).MoveLeader(t.Context(), &api.MoveLeaderRequest{Group: "g", ToAddress: c.follower.Advertise})
	require.NoError(t, err)
	waitUntil(t, func(check *assert.CollectT) {
		require.Equal(check, c.follower.Advertise, c.send("GET", c.leader.Address, "/v1/groups/g", nil).requireJSON(http.StatusOK)["leader"])
	})
	c.send("DELETE", c.outsider.Address, "/v1/groups/g?force", nil).requireStatus(http.StatusOK)
	for _, node := range c.Nodes {
		response := c.send("GET", node.Address, "/v1/groups/g", nil, api.RoutingKey, api.RoutingDirect)
		response.requireRefusal(http.StatusNotFound, "group_not_found")
		require.NotEqual(t, fmt.Sprint(maxHopCount), response.Request.URL.Query().Get(hopParameter))
	}
}

func TestForwardedSubscriptionLeavesAStalledSource(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{FaultLayer: true})
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	subscriber := subscribe(ctx, t, c.dialLog(c.outsider), "g")
	subscriber.receiveUntil(func() bool { return len(subscriber.lastEvents) > 0 })
	stall := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true}
	require.NoError(t, c.leader.SetDiskFaults(ctx, faultfs.Faults{Rules: []faultfs.Rule{stall}}))
	// The appends bypass the outsider, which would otherwise learn of the next leader.
	log := c.dialLog(c.follower)
	waitUntil(t, func(check *assert.CollectT) {
		attemptCtx, cancel := context.WithTimeout(ctx, electionTimeout)
		defer cancel()
		_, err := log.Append(attemptCtx, newRecordAppend(nil))
		require.NoError(check, err)
	})
	response, err := log.Append(ctx, newRecordAppend(nil))
	require.NoError(t, err)
	subscriber.receiveUntil(func() bool {
		return subscriber.nextOffsets["g"] > response.Offset || subscriber.lastEvents["g"].Error != nil
	})
	require.Nil(t, subscriber.lastEvents["g"].Error)
	// The stalled node passes a tail on to a replica that has the records.
	tail, err := c.newHTTPClient().Get(c.getURL(c.leader.Address, "/v1/groups/g/records?follow&consistency=follower"))
	require.NoError(t, err)
	defer tail.Body.Close()
	for lines := bufio.NewScanner(tail.Body); !strings.Contains(lines.Text(), fmt.Sprintf(`"offset":%d,`, response.Offset)); {
		require.True(t, lines.Scan())
	}
}

func TestManySubscriptionsReportALostMajorityTogether(t *testing.T) {
	t.Parallel()
	c := devtest.StartCluster(t, devcluster.Config{})
	caller, entry := &testCluster{testCaller: testCaller{t: t}}, c.Nodes[0]
	// One electionTimeout for each would take the routing workers 200 s.
	groups := caller.createGroups(entry.Address, 50*maxRoutingWorkerCount)
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	subscriber := subscribe(ctx, t, caller.dialLog(entry), groups...)
	subscriber.receiveUntil(func() bool { return len(subscriber.lastEvents) == len(groups) })
	devtest.KillNodes(t, c.Nodes[1:]...)
	subscriber.receiveUntil(func() bool {
		return !slices.ContainsFunc(groups, func(group string) bool { return subscriber.lastEvents[group].Error == nil })
	})
	for _, event := range subscriber.lastEvents {
		requireCode(t, api.Code_CODE_UNAVAILABLE, event.Error)
	}
}

func TestForwardedTailsLeaveConnectionsForPeers(t *testing.T) {
	t.Parallel()
	// Each node admits 256 connections of clients, and 170 of peers.
	binary := filepath.Join(t.TempDir(), "sidelog")
	require.NoError(t, os.WriteFile(binary, fmt.Appendf(nil, "#!/bin/sh\nulimit -n 1024\nexec %q \"$@\"\n", devtest.GetBinary(t)), 0o700))
	c, _ := startSecuredForwardingCluster(t, binary)
	for range 100 {
		c.openTail(c.outsider)
		c.openTail(c.follower)
	}
	require.NoError(t, c.follower.Kill())
	require.NoError(t, c.follower.Restart(t.Context()))
	c.appendRecord(c.leader.Address, "g", generateBytes(1, 1<<20))
	c.send("GET", c.follower.Address, "/v1/groups/g/records/0?consistency=follower&min_offset=1", nil).requireStatus(http.StatusOK)
}

func TestForwardedResponsesThatAreCutOffFail(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	c.appendRecord(c.leader.Address, "g", generateBytes(1, 48<<20))
	download, err := c.newHTTPClient().Get(c.getURL(c.outsider.Address, "/v1/groups/g/records/0"))
	require.NoError(t, err)
	defer download.Body.Close()
	require.Equal(t, http.StatusOK, download.StatusCode)
	tail, stoppedTail := c.openTail(c.outsider), c.openTail(c.follower)

	require.NoError(t, c.follower.Stop())
	require.NotContains(t, c.follower.ReadLogTail(), "requests still running")
	require.NoError(t, c.leader.Kill())
	for _, body := range []io.Reader{download.Body, tail, stoppedTail} {
		_, err := io.Copy(io.Discard, body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func TestForwardedSubscriptionIsAddedAgainAfterAnOutdatedTruncatedError(t *testing.T) {
	u := &subscribeUpstream{ready: make(chan struct{}, 1), changedIDs: map[uint64]struct{}{}}
	remote := &remoteSubscription{subscription: &subscription{request: &api.ReadRequest{GroupId: 2, FromOffset: 10}}}
	result := u.acceptEvent(remote, &api.SubscribeEvent{GroupId: 2, Error: &api.Error{Code: api.Code_CODE_TRUNCATED, FirstOffset: 9}})
	require.Nil(t, result.event)
	require.Contains(t, u.changedIDs, uint64(2))
}

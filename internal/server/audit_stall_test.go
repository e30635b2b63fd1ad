package server

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// API-3. The request goes to the leader, as those of the Go client do.
func TestLeaderWithAStalledLogRefusesATruncationAndHandsOver(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	log := stalledLog{make(chan struct{}), make(chan struct{})}
	defer close(log.resumed)
	c := startCluster(t, Config{Logger: slog.New(unlockedHandler{slog.DiscardHandler, log})})
	leader, _ := c.createGroup(c.addresses[0], "g")
	c.appendRecord(leader, "g", []byte("x"))
	conn := c.dial(leader)
	_, err := api.NewLogClient(conn).Execute(t.Context(), &api.CommandRequest{Group: "g", Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: 1}}})
	require.ErrorContains(t, err, "cannot write the audit line")
	require.Equal(t, api.Outcome_OUTCOME_REFUSED, api.AsError(err).Outcome)
	waitUntil(t, func(check *assert.CollectT) {
		node, err := api.NewClusterClient(conn).GetNodeStatus(t.Context(), &api.GetNodeStatusRequest{})
		require.NoError(check, err)
		require.Contains(check, node.DegradedReason, "log is stalled")
		require.Zero(check, node.LeaderCount)
	})
	require.EqualValues(t, 0, c.send("GET", leader, "/v1/groups/g", nil).requireJSON(http.StatusOK)["first_offset"])
}

// API-3, on virtual time: both audit lines of a refused request together stay below requestTimeout.
func TestTruncationIsAnsweredInTimeBesideAStalledLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumed := make(chan struct{})
		defer close(resumed)
		write := logWriter(func(line []byte) (int, error) { <-resumed; return len(line), nil })
		s := &server{log: logGuard{unlockedHandler{slog.DiscardHandler, write}, &logBacklog{}}}
		connection, _ := net.Pipe()
		ctx := context.WithValue(t.Context(), sessionKey{}, &session{Conn: connection, identity: security.NewUnrestrictedIdentity()})
		request, startTime := &api.CommandRequest{Group: "g", Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{}}}, time.Now()
		_, err := s.auditStart(ctx, api.Log_Execute_FullMethodName, request)
		require.ErrorContains(t, err, "cannot write the audit line")
		s.auditRequest(ctx, api.Log_Execute_FullMethodName, request, err)
		require.Less(t, time.Since(startTime), requestTimeout)
	})
}

func TestStalledLogDelaysOneLineAndCountsTheDroppedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		turn := make(chan struct{}, 1)
		write := logWriter(func(line []byte) (int, error) {
			<-turn
			defer func() { turn <- struct{}{} }()
			return output.Write(line)
		})
		guard := logGuard{unlockedHandler{slog.NewTextHandler(write, nil), write}, &logBacklog{}}
		startTime := time.Now()
		for range maxPendingLineCount + 7 {
			slog.New(guard).Info("line")
			synctest.Wait() // A line that starts late would report the lines that were dropped until then.
		}
		require.Equal(t, logTimeout, time.Since(startTime))
		time.Sleep(logStallDuration)
		require.True(t, guard.isStalled())
		turn <- struct{}{}
		synctest.Wait()
		require.False(t, guard.isStalled())
		slog.New(guard).Info("line")
		require.Equal(t, maxPendingLineCount+1, strings.Count(output.String(), "msg=line"))
		require.Contains(t, output.String(), "lines=7")
	})
}

func TestBurstOfLinesIsNotDroppedWhileTheLogIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		write := logWriter(func(line []byte) (int, error) { time.Sleep(logTimeout / 2); return len(line), nil })
		guard := logGuard{unlockedHandler{slog.DiscardHandler, write}, &logBacklog{}}
		var requests errgroup.Group
		for range 2 * maxPendingLineCount {
			requests.Go(func() error { return guard.writeRecord(slog.Record{Message: "audit"}, logTimeout) })
		}
		require.NoError(t, requests.Wait())
	})
}

type logWriter func([]byte) (int, error)

func (f logWriter) Write(data []byte) (int, error) { return f(data) }

package records

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// rawFollowers follows group "g" on one node with a generated stub and with an HTTP tail.
type rawFollowers struct {
	t      *testing.T
	stream api.Log_SubscribeClient
	lines  *bufio.Reader
}

// startRawFollowers returns once both have received a heartbeat.
func startRawFollowers(ctx context.Context, t *testing.T, address string) rawFollowers {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/v1/groups/g/records?follow&consistency=follower&min_offset=1", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The cleanup closes it.
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	f := rawFollowers{t: t, lines: bufio.NewReader(response.Body)}
	f.stream, err = api.NewLogClient(conn).Subscribe(ctx)
	require.NoError(t, err)
	require.NoError(t, f.stream.Send(&api.SubscribeRequest{Add: []*api.ReadRequest{{Group: "g"}}}))
	for _, expectedEventCount := range []int{1, 0} {
		message, err := f.stream.Recv()
		require.NoError(t, err)
		require.Len(t, message.Events, expectedEventCount)
	}
	require.Contains(t, clitest.ReadLine(t, f.lines), `"next_from":1`)
	require.Equal(t, `{"records":[]}`, clitest.ReadLine(t, f.lines))
	return f
}

func (f rawFollowers) requireFailure(causePattern string) {
	var failure *api.Error
	for failure == nil {
		message, err := f.stream.Recv()
		failure = api.AsError(err)
		for _, event := range message.GetEvents() {
			failure = event.Error
		}
	}
	require.Equal(f.t, api.Code_CODE_UNAVAILABLE, failure.Code, failure.Message)
	require.Regexp(f.t, causePattern, failure.Message)
	line := ""
	for !strings.HasPrefix(line, `{"error":`) {
		line = clitest.ReadLine(f.t, f.lines)
	}
	require.Regexp(f.t, `"code":"unavailable".*`+causePattern, line)
}

func TestSubscriptionsFailOnANodeThatCannotFollow(t *testing.T) {
	devtest.RunInParallel(t)
	for _, fault := range []string{"stalled disk", "isolated leader", "isolated follower"} {
		t.Run(fault, func(t *testing.T) {
			devtest.RunInParallel(t)
			s, cluster := clitest.StartCluster(t, devcluster.Config{FaultLayer: true})
			ctx, cancel := context.WithTimeout(t.Context(), clitest.WaitTimeout)
			defer cancel()
			s.Run("group", "create", "g")
			s.WithInput("first").Run("append", "g")
			target := cluster.FindNode(s.GetGroupStatus("g").Leader)
			if fault == "isolated follower" {
				target = cluster.Nodes[(target.Index+1)%len(cluster.Nodes)]
			}
			_, output := s.Start("read", "g", "--follow")
			require.Equal(t, "first", clitest.ReadLine(t, output))
			followers := startRawFollowers(ctx, t, target.Address)
			if fault != "stalled disk" {
				for _, node := range slices.Delete(slices.Clone(cluster.Nodes), target.Index, target.Index+1) {
					require.NoError(t, node.Pause())
				}
				followers.requireFailure("no (reachable )?leader")
				return
			}
			stall := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true}
			require.NoError(t, faultfs.NewControl(target.Address).SetFaults(ctx, faultfs.Faults{Rules: []faultfs.Rule{stall}}))
			s.WithInput("second").Run("append", "g")
			followers.requireFailure("stalled")
			s.WithInput("third").Run("append", "g")
			require.Equal(t, []string{"second", "third"}, []string{clitest.ReadLine(t, output), clitest.ReadLine(t, output)})
		})
	}
}

func TestReadStartsAtATime(t *testing.T) {
	devtest.RunInParallel(t)
	s, _ := clitest.StartCluster(t, devcluster.Config{})
	s.Run("group", "create", "g")
	for _, data := range []string{"a", "b", "c"} {
		s.WithInput(data).Run("append", "g")
	}
	start := time.UnixMilli(clitest.RunJSONLines[api.Record](s, "read", "g", "--no-data", "--from", "1")[0].TimeUnixMs)
	for text, expected := range map[string]string{
		start.Format(time.RFC3339Nano): "b\nc\n", fmt.Sprint(start.UnixMilli() + 1): "c\n", "1h": "a\nb\nc\n", "2999-01-01T00:00:00Z": "",
	} {
		require.Equal(t, expected, s.Run("read", "g", "--from-time", text), text)
	}
	s.RequireFailure("RFC 3339", "read", "g", "--from-time", "-1h")
	s.RequireFailure("from-time", "read", "g", "--from-time", "1h", "--from", "0")
	s.Run("truncate", "g", "--before", "2")
	stdout, stderr, err := s.TryRun("read", "g", "--from-time", "1h")
	require.NoError(t, err)
	require.Equal(t, "c\n", stdout)
	require.Contains(t, stderr, "offsets below 2 were truncated")
}

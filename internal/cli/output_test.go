package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		`plain "é" 日本`:  `plain "é" 日本`,
		"\x1b[2J\r\n\t": `\x1b[2J\r\n\t`,
		"\u009b31m":     `\u009b31m`,
		"a\u202eb":      `a\u202eb`,
		"\xff\x9b\x7f":  `\xff\x9b\x7f`,
	} {
		require.Equal(t, expected, escapeText(text))
	}
}

func TestBuildRecordFileName(t *testing.T) {
	for metadata, expectedSuffix := range map[string]string{
		"":                        "",
		"part-1.sst":              "-part-1.sst",
		"../../outside":           "-.._.._outside",
		"/a\\b\x00\x1b[0m $(c)":   "-_a_b_0m_c_",
		strings.Repeat("x", 4096): "-" + strings.Repeat("x", maxFileNameSuffixBytes),
	} {
		require.Equal(t, "00000000000000000007"+expectedSuffix, buildRecordFileName(&api.Record{Offset: 7, Metadata: []byte(metadata)}))
	}
}

func TestPrintJSONKeepsNumbersAndZeroValues(t *testing.T) {
	var output bytes.Buffer
	require.NoError(t, printJSON(&output, &api.ClusterStatus{
		ClusterId: 0xabc, GroupCount: math.MaxUint64, Nodes: []*api.NodeStatus{{State: api.NodeState_NODE_STATE_DRAINING}},
	}))
	for _, expected := range []string{
		`"cluster_id":"0000000000000abc"`, `"group_count":18446744073709551615`, `"unavailable_group_count":0`,
		`"state":"draining"`, `"default_retention":null`,
	} {
		require.Contains(t, output.String(), expected)
	}
}

func TestWatchdogFiresOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, watchdog := startWatchdog(t.Context(), time.Second)
		defer watchdog.stop()
		for range 5 {
			time.Sleep(900 * time.Millisecond)
			watchdog.reportProgress()
		}
		resume := watchdog.suspend()
		watchdog.reportProgress()
		time.Sleep(time.Hour)
		resume()
		require.NoError(t, ctx.Err())

		startTime := time.Now()
		<-ctx.Done()
		require.Equal(t, time.Second, time.Since(startTime))
		require.EqualError(t, context.Cause(ctx), "no progress for 1s (--timeout)")
	})
}

func TestPrintRoutesEqualsTheGeneralOutput(t *testing.T) {
	for _, routeCount := range []int{0, 1, 2500} {
		objects, rows := []any{}, [][]any{{"GROUP", "ID", "LEADER", "REPLICAS"}}
		var routes []*api.Route
		for index := range routeCount {
			route := &api.Route{Group: fmt.Sprint("group", index), GroupId: uint64(index), Replicas: []string{"a:1", "b:2\x1b"}, Leader: strings.Repeat("a", index%9)}
			routes, objects = append(routes, route), append(objects, convertRoute(route))
			rows = append(rows, []any{route.Group, route.GroupId, cmp.Or(route.Leader, "-"), strings.Join(route.Replicas, ",")})
		}
		for _, isJSON := range []bool{false, true} {
			var expected, actual bytes.Buffer
			s := &session{globalOptions: &globalOptions{json: isJSON}, command: &cobra.Command{}}
			s.command.SetOut(&expected)
			require.NoError(t, s.printTable(map[string]any{"groups": objects}, rows))
			s.command.SetOut(&actual)
			require.NoError(t, printRoutes(s, routes))
			require.Equal(t, expected.String(), actual.String())
		}
	}
}

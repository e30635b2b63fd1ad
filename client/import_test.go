package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestImportPlan(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	f.run("NewFilesAreNotRead", testPlanReadsNoNewFile)
	f.run("StalePlan", testStalePlanSavesNothingTwice)
	f.run("ConflictStopsItsGroup", testImportConflictStopsItsGroup)
	f.run("FileGrowsWhileSent", testImportFileGrowsWhileSent)
}

func makeImportFile(group *client.Group, name, data string) client.ImportFile {
	return client.ImportFile{Group: group, Name: name, Source: bytes.NewReader([]byte(data)), SizeBytes: int64(len(data))}
}

// unreadableSource fails the test if it is read.
type unreadableSource struct{ t *testing.T }

func (s unreadableSource) ReadAt([]byte, int64) (int, error) {
	s.t.Error("a new file was read before its turn")
	return 0, io.EOF
}

func testPlanReadsNoNewFile(t *testing.T, f *fixture) {
	var requestCount atomic.Int64
	c := f.newClient(client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoker grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoker(ctx, method, request, reply, connection, options...)
			if err == nil && (method == api.Log_CheckImport_FullMethodName || method == api.Log_LookupKey_FullMethodName) {
				requestCount.Add(1)
			}
			return err
		})}})
	group, err := c.OpenGroup(f.ctx, f.createGroup().Name())
	require.NoError(t, err)
	files := make([]client.ImportFile, 3*api.MaxImportQueries)
	for i := range files {
		files[i] = client.ImportFile{Group: group, Name: fmt.Sprint(i), Source: unreadableSource{t}, SizeBytes: 8 << 20}
	}
	plan, err := c.PlanImport(f.ctx, files, client.ImportOptions{})
	require.NoError(t, err)
	_, err = plan.Results()
	require.NoError(t, err)
	require.EqualValues(t, 3, requestCount.Load())
}

// All plans are made on the empty group, so only the leader can tell them apart.
func testStalePlanSavesNothingTwice(t *testing.T, f *fixture) {
	group, directory := f.createGroup(), t.TempDir()
	path, data := filepath.Join(directory, "sub", "p"), string(generateData(1, api.SideloadThresholdBytes))
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(data), 0o644))
	var plans []*client.ImportPlan
	for _, file := range []client.ImportFile{{Group: group, Path: path, Directory: directory}, {Group: group, Path: path}, makeImportFile(group, "sub/p", "edited")} {
		plan, err := f.client.PlanImport(f.ctx, []client.ImportFile{file}, client.ImportOptions{JobID: "job"})
		require.NoError(t, err)
		plans = append(plans, plan)
	}
	for i, plan := range plans[:2] {
		results, err := plan.Run(f.ctx)
		require.NoError(t, err)
		require.Equal(t, i > 0, results[0].Duplicate)
	}
	_, err := plans[2].Run(f.ctx)
	requireRefused(t, err, api.Code_CODE_KEY_CONFLICT)
	require.EqualValues(t, 1, f.getStatus(group).NextOffset)
}

func testImportConflictStopsItsGroup(t *testing.T, f *fixture) {
	groups, options := f.createGroups(2), client.ImportOptions{JobID: "job"}
	for range 2 {
		_, err := f.client.Import(f.ctx, []client.ImportFile{makeImportFile(groups[0], "p", "A"), makeImportFile(groups[0], "q", "A")}, options)
		require.NoError(t, err)
	}
	results, err := f.client.Import(f.ctx, []client.ImportFile{
		makeImportFile(groups[0], "new", "B"), makeImportFile(groups[0], "p", "C"), makeImportFile(groups[1], "p", "D"),
	}, options)
	requireRefused(t, err, api.Code_CODE_KEY_CONFLICT)
	require.ErrorContains(t, err, `file "p" has changed`)
	require.NoError(t, results[2].Err)
	require.Equal(t, []string{"A", "A"}, f.readAll(groups[0]))
}

func testImportFileGrowsWhileSent(t *testing.T, f *fixture) {
	group, path := f.createGroup(), filepath.Join(t.TempDir(), "growing")
	require.NoError(t, os.WriteFile(path, generateData(1, 2<<20), 0o644))
	grow := sync.OnceFunc(func() { assert.NoError(t, os.Truncate(path, 3<<20)) })
	_, err := f.client.Import(f.ctx, []client.ImportFile{{Group: group, Path: path}}, client.ImportOptions{OnProgress: func(int, int64) { grow() }})
	requireRefused(t, err, api.Code_CODE_INVALID_ARGUMENT)
	require.ErrorContains(t, err, "changed during the import")
	require.Empty(t, f.readAll(group))
}

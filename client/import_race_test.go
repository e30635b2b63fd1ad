package client_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestImportBesideOtherRun(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{})
	f.run("BetweenChecks", testOtherRunAdvancesBetweenChecks)
	f.run("IDEqualsName", testOtherRunSavesIDThatEqualsName)
	f.run("AfterUnknownOutcome", testDuplicateAfterUnknownOutcome)
}

// The files have one name, and only the small one is hashed in the check.
func testOtherRunAdvancesBetweenChecks(t *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles(generateLargeText(1), "0/part")
	d.writeFiles("small", "1/part")
	files := []client.ImportFile{{Group: d.group, Path: d.getPath("0/part")}, {Group: d.group, Path: d.getPath("1/part")}}
	require.NoError(t, f.importBesideOtherRun(files, d.options))
}

// The ID of the new file is the name under which the other one was saved, with equal bytes.
func testOtherRunSavesIDThatEqualsName(t *testing.T, f *fixture) {
	group, options := f.createGroup(), client.ImportOptions{JobID: "job"}
	files := make([]client.ImportFile, 2)
	for index := range files {
		files[index] = client.ImportFile{Group: group, Path: filepath.Join(t.TempDir(), "part")}
		require.NoError(t, os.WriteFile(files[index].Path, []byte("equal"), 0o600))
	}
	_, err := f.client.Import(f.ctx, files[:1], options)
	require.NoError(t, err)
	files[0].ID, files[1].ID = "first", "part"
	_, err = f.client.Import(f.ctx, files[:1], options)
	require.NoError(t, err)
	require.NoError(t, f.importBesideOtherRun(files, options))
}

// importBesideOtherRun imports two files, which another run saves right after the first check.
func (f *fixture) importBesideOtherRun(files []client.ImportFile, options client.ImportOptions) error {
	t := f.t
	runOther := sync.OnceFunc(func() {
		_, err := f.client.Import(f.ctx, files, options)
		assert.NoError(t, err)
	})
	runAfterCheck := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, reply, connection, options...)
		if err == nil && method == api.Log_CheckImport_FullMethodName {
			runOther()
		}
		return err
	}
	results, err := f.importWith(client.Config{DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(runAfterCheck)}}, files, options)
	if err != nil {
		return err
	}
	require.Equal(t, []bool{true, true}, []bool{results[0].Duplicate, results[1].Duplicate})
	return nil
}

// importWith imports files through a new client.
func (f *fixture) importWith(config client.Config, files []client.ImportFile, options client.ImportOptions) ([]client.ImportResult, error) {
	files, c := slices.Clone(files), f.newClient(config)
	for index, file := range files {
		files[index].Group, files[index].GroupName = nil, file.Group.Name()
	}
	return c.Import(f.ctx, files, options)
}

// The first commit has no answer. In the second group another run saves the file just before it.
func testDuplicateAfterUnknownOutcome(t *testing.T, f *fixture) {
	for index, group := range f.createGroups(2) {
		isSavedByOther := index == 1
		files := []client.ImportFile{makeImportFile(group, "part", string(generateData(1, api.SideloadThresholdBytes)))}
		var hasFailed atomic.Bool
		hooks := streamHooks{method: api.Log_Upload_FullMethodName}
		hooks.beforeSend = func(message any) error {
			if request, _ := message.(*api.UploadRequest); isSavedByOther && request.GetCommit() != nil {
				_, err := f.client.Import(f.ctx, files, client.ImportOptions{})
				assert.NoError(t, err)
			}
			return nil
		}
		hooks.afterReceive = func(message any) error {
			if message.(*api.UploadResponse).GetResult() != nil && !hasFailed.Swap(true) {
				return status.Error(codes.Unavailable, "the connection broke")
			}
			return nil
		}
		results, err := f.importWith(hooks.buildConfig(), files, client.ImportOptions{})
		require.NoError(t, err)
		require.True(t, hasFailed.Load())
		require.Equal(t, isSavedByOther, results[0].Duplicate)
		require.EqualValues(t, 1, f.getStatus(group).NextOffset)
	}
}

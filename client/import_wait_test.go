package client_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/knownbug"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestUnattendedImport(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{ExtraArgs: []string{"--max-disk", "128MiB"}})
	f.run("ResumeReadsOnlyMissingFiles", testResumeReadsOnlyMissingFiles)
	f.run("StoreOutage", testImportOutlastsStoreOutage)
	f.run("UncheckedGroup", testRetryOfUncheckedGroupFindsConflict)
	f.run("UncheckedFile", testUncheckedFileHasNoDigest)
	f.run("UnansweredCheck", testUnansweredCheckDelaysNoOtherGroup)
	f.run("StalledSource", testStalledSourceDelaysNoOtherGroup)
	f.run("EndOfContext", testImportReportsEndOfContextDuringOutage)
	f.run("Close", testCloseEndsImport)
	f.run("SlowFailedInspection", testImportSendsNothingBeforeItRetriesASlowCheck)
	f.run("UnansweredInspection", testUnansweredInspectionDelaysNoOtherGroup)
	f.run("Rate", testImportRate)
	f.run("MaxBytes", testImportWaitsForConsumer)
	f.run("FullDisk", testImportWaitsForDiskSpace)
}

// countingStore holds one object. Its first failureCount reads end halfway, and as many inspections fail.
type countingStore struct {
	data                 []byte
	failureCount         int64
	statCount, openCount atomic.Int64
}

func (s *countingStore) Stat(context.Context, string) (client.ObjectInfo, error) {
	if s.statCount.Add(1) <= s.failureCount {
		return client.ObjectInfo{}, client.ErrStoreUnavailable
	}
	return client.ObjectInfo{SizeBytes: int64(len(s.data))}, nil
}

func (s *countingStore) Open(context.Context, string) (io.ReadCloser, client.ObjectInfo, error) {
	var reader io.Reader = bytes.NewReader(s.data)
	if s.openCount.Add(1) <= s.failureCount {
		reader = io.MultiReader(io.LimitReader(reader, int64(len(s.data)/2)), iotest.ErrReader(client.ErrStoreUnavailable))
	}
	return io.NopCloser(reader), client.ObjectInfo{SizeBytes: int64(len(s.data))}, nil
}

// generateObjects is generateFiles with a SHA-256, a store for each file, and one base name for all.
func generateObjects(group *client.Group, fileCount int, failureCount int64) []client.ImportFile {
	files := generateFiles([]*client.Group{group}, fileCount)
	for index, file := range files {
		data := generateData(byte(index), int(file.SizeBytes))
		digest := sha256.Sum256(data)
		files[index] = client.ImportFile{
			Group: group, Path: fmt.Sprintf("test://%d/part", index), SizeBytes: file.SizeBytes, SHA256: digest[:], Store: &countingStore{data: data, failureCount: failureCount},
		}
	}
	return files
}

func testResumeReadsOnlyMissingFiles(t *testing.T, f *fixture) {
	const savedCount = 3
	group, options := f.createGroup(), client.ImportOptions{JobID: "job"}
	_, err := f.client.Import(f.ctx, generateObjects(group, 8, 0)[:savedCount], options)
	require.NoError(t, err)
	files := generateObjects(group, 8, 0)
	plan, err := f.client.PlanImport(f.ctx, files, options)
	require.NoError(t, err)
	for index, file := range files {
		store := file.Store.(*countingStore)
		require.Zero(t, store.openCount.Load(), "file %d was read before the first byte", index)
		require.Equal(t, index < savedCount, store.statCount.Load() == 0, "file %d", index)
	}
	results, err := plan.Run(f.ctx)
	require.NoError(t, err)
	f.requireImported(files, results)
	for index, file := range files {
		require.EqualValues(t, min(index/savedCount, 1), file.Store.(*countingStore).openCount.Load(), "file %d", index)
		require.Equal(t, []any{file.SizeBytes, api.ComputeDigest(file.Store.(*countingStore).data)}, []any{results[index].SizeBytes, results[index].Digest})
	}
}

func testImportOutlastsStoreOutage(t *testing.T, f *fixture) {
	groups := f.createGroups(2)
	files := generateObjects(groups[0], 4, 2)
	results, err := f.client.Import(f.ctx, files, client.ImportOptions{})
	require.NoError(t, err)
	f.requireImported(files, results)

	// Sending the same first half again is no progress.
	files = generateObjects(groups[1], 6, 1<<30)[:1]
	files[0].Store.(*countingStore).statCount.Store(1 << 30)
	_, err = f.client.Import(f.ctx, files, client.ImportOptions{Timeout: time.Second})
	requireRefused(t, err, api.Code_CODE_UNAVAILABLE)
	require.ErrorContains(t, err, client.ErrStoreUnavailable.Error())
	require.NoError(t, f.ctx.Err())
}

func testRetryOfUncheckedGroupFindsConflict(t *testing.T, f *fixture) {
	group := f.createGroup()
	_, err := f.client.Import(f.ctx, generateObjects(group, 2, 0), client.ImportOptions{JobID: "job"})
	require.NoError(t, err)
	files := generateObjects(group, 2, 1<<30)
	for index := range files {
		files[index].Path, files[index].SHA256 = fmt.Sprintf("test://moved/%d/part", index), nil
	}
	_, err = f.client.Import(f.ctx, files, client.ImportOptions{JobID: "job", Timeout: 300 * time.Millisecond})
	require.Error(t, err)
	for index := range files {
		files[index].Store = &countingStore{data: fmt.Append(nil, "changed ", index)}
	}
	_, err = f.client.Import(f.ctx, files, client.ImportOptions{JobID: "job"})
	requireRefused(t, err, api.Code_CODE_KEY_CONFLICT)
}

// Both groups have the same replicas. The import ends when it first reports a wait.
func testUnansweredCheckDelaysNoOtherGroup(t *testing.T, f *fixture) {
	groups := f.createGroups(2)
	dropChecks := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if check, isCheck := request.(*api.CheckImportRequest); isCheck && check.Group == groups[0].Name() {
			<-ctx.Done()
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	files := generateFiles(groups, 2)
	for index := range files {
		files[index].Group, files[index].GroupName = nil, groups[index].Name()
	}
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var isStarted atomic.Bool
	_, err := f.newClient(client.Config{DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(dropChecks)}}).Import(ctx, files, client.ImportOptions{
		FailedCheckScope: client.BlockImport,
		OnStart:          func(int, int64) { isStarted.Store(true); cancel() },
		OnWait:           func(int, error) { cancel() },
	})
	require.Error(t, err)
	require.True(t, isStarted.Load())
}

// stalledStore opens nothing until resumed is closed.
type stalledStore struct {
	client.ObjectStore
	resumed <-chan struct{}
}

func (s stalledStore) Open(ctx context.Context, url string) (io.ReadCloser, client.ObjectInfo, error) {
	select {
	case <-s.resumed:
	case <-ctx.Done():
	}
	return s.ObjectStore.Open(ctx, url)
}

// Of the 12 groups, some have the leader and the replicas of the stalled one.
func testStalledSourceDelaysNoOtherGroup(t *testing.T, f *fixture) {
	groups, resumed := f.createGroups(12), make(chan struct{})
	files := generateObjects(groups[0], 2, 0)
	files[0].Store = stalledStore{files[0].Store, resumed}
	var healthyCount atomic.Int64
	for _, group := range groups[1:] {
		files = append(files, generateFiles([]*client.Group{group}, 4)[:2]...)
		healthyCount.Add(2)
	}
	_, err := f.client.Import(f.ctx, files, client.ImportOptions{
		MaxInFlight: 1, FailedCheckScope: client.BlockImport, Timeout: 20 * time.Second,
		OnDone: func(int, client.ImportResult) {
			if healthyCount.Add(-1) == 0 {
				close(resumed)
			}
		},
	})
	require.NoError(t, err)
}

func testImportRate(t *testing.T, f *fixture) {
	files, startTime := generateFiles(f.createGroups(2), 4), time.Now()
	results, err := f.client.Import(f.ctx, files, client.ImportOptions{MaxBytesPerSecond: 2_000_000})
	require.NoError(t, err)
	require.Greater(t, time.Since(startTime), 440*time.Millisecond, "the files have 1 MB")
	f.requireImported(files, results)
}

// importWhileTruncating truncates the group only after an upload was refused with code.
func importWhileTruncating(f *fixture, group *client.Group, code api.Code, fileCount, sizeBytes int) {
	var refusalCount atomic.Int64
	hooked := f.reopen(group, streamHooks{method: api.Log_Upload_FullMethodName, onError: func(err error) {
		if api.GetCode(err) == code {
			refusalCount.Add(1)
			status, statusError := group.GetStatus(f.ctx, client.ReadOptions{})
			_, err = group.Truncate(f.ctx, status.GetNextOffset(), true)
			assert.NoError(f.t, errors.Join(statusError, err))
		}
	}}.buildConfig())
	files, data := make([]client.ImportFile, fileCount), generateData(1, sizeBytes)
	for index := range files {
		files[index] = client.ImportFile{Group: hooked, Name: fmt.Sprint(index), Source: bytes.NewReader(data), SizeBytes: int64(sizeBytes)}
	}
	results, err := f.client.Import(f.ctx, files, client.ImportOptions{})
	require.NoError(f.t, err)
	require.Positive(f.t, refusalCount.Load())
	for index, result := range results {
		require.Equal(f.t, []any{uint64(index), false}, []any{result.Offset, result.Duplicate})
	}
}

func testImportWaitsForConsumer(t *testing.T, f *fixture) {
	group := f.createGroup()
	_, err := group.SetRetention(f.ctx, &api.Retention{MaxBytes: 1 << 20, TruncateConsumed: true})
	require.NoError(t, err)
	importWhileTruncating(f, group, api.Code_CODE_RETENTION_LIMIT, 10, 300_000)
	_, err = f.client.Import(f.ctx, []client.ImportFile{makeImportFile(group, "never fits", string(make([]byte, 1<<20)))}, client.ImportOptions{})
	requireRefused(t, err, api.Code_CODE_RETENTION_LIMIT)
	require.NoError(t, f.ctx.Err())
}

func testImportWaitsForDiskSpace(_ *testing.T, f *fixture) {
	importWhileTruncating(f, f.createGroup(), api.Code_CODE_DISK_FULL, 10, 16<<20)
}

// unavailableStore fails each inspection after onStat has returned.
type unavailableStore struct {
	client.ObjectStore
	onStat func(context.Context)
}

func (s unavailableStore) Stat(ctx context.Context, _ string) (client.ObjectInfo, error) {
	s.onStat(ctx)
	return client.ObjectInfo{}, client.ErrStoreUnavailable
}

func makeUnavailableObject(group *client.Group, onStat func(context.Context)) client.ImportFile {
	return client.ImportFile{GroupName: group.Name(), Path: "test://part", Store: unavailableStore{onStat: onStat}}
}

func testImportReportsEndOfContextDuringOutage(t *testing.T, f *fixture) {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var statCount atomic.Int64
	object := makeUnavailableObject(f.createGroup(), func(context.Context) {
		if statCount.Add(1) == 2 {
			cancel()
		}
	})
	_, err := f.client.Import(ctx, []client.ImportFile{object}, client.ImportOptions{})
	requireRefused(t, err, api.Code_CODE_TIMEOUT)
	require.ErrorContains(t, err, client.ErrStoreUnavailable.Error())
}

// sidelog import advises an override for a whole directory only if each unsaved file in it has a Digest.
func testUncheckedFileHasNoDigest(t *testing.T, f *fixture) {
	groups := f.createGroups(2)
	object := makeUnavailableObject(groups[0], func(context.Context) {})
	object.SHA256 = make([]byte, 32)
	files := []client.ImportFile{makeImportFile(groups[0], "unchecked", "A"), object, makeImportFile(groups[1], "checked", "B"), {Group: groups[1], Path: "/absent"}}
	results, err := f.client.Import(f.ctx, files, client.ImportOptions{FailedCheckScope: client.BlockImport})
	require.Error(t, err)
	require.Nil(t, results[0].Digest)
	require.NotNil(t, results[2].Digest)
}

func testCloseEndsImport(t *testing.T, f *fixture) {
	importer := f.newClient(client.Config{})
	var statCount atomic.Int64
	object := makeUnavailableObject(f.createGroup(), func(ctx context.Context) {
		if statCount.Add(1) == 2 {
			assert.NoError(t, importer.Close())
			assert.Eventually(t, func() bool { return ctx.Err() != nil }, 10*time.Second, time.Millisecond, "Close must cancel the inspection")
		}
	})
	_, err := importer.Import(f.ctx, []client.ImportFile{object}, client.ImportOptions{})
	require.ErrorIs(t, err, client.ErrClosed)
}

// importBesideUnavailableObject returns the error of a local file whose import also has an object of another group.
func importBesideUnavailableObject(f *fixture, timeout time.Duration, onStat func(context.Context)) error {
	groups := f.createGroups(2)
	ctx, cancel := context.WithTimeout(f.ctx, timeout)
	defer cancel()
	results, _ := f.client.Import(ctx, []client.ImportFile{makeImportFile(groups[0], "local", "A"), makeUnavailableObject(groups[1], onStat)},
		client.ImportOptions{FailedCheckScope: client.BlockImport, OnDone: func(int, client.ImportResult) { cancel() }})
	return results[0].Err
}

// The retry may find a missing object, after which nothing may have been sent.
func testImportSendsNothingBeforeItRetriesASlowCheck(t *testing.T, f *fixture) {
	groups := f.createGroups(2)
	object := client.ImportFile{GroupName: groups[1].Name(), Path: "test://part", Store: &recoveringStore{}}
	results, _ := f.client.Import(f.ctx, []client.ImportFile{makeImportFile(groups[0], "local", "A"), object}, client.ImportOptions{FailedCheckScope: client.BlockImport})
	require.ErrorIs(t, results[1].Err, fs.ErrNotExist)
	require.ErrorIs(t, results[0].Err, client.ErrNotSent)
	status, err := groups[0].GetStatus(f.ctx, client.ReadOptions{})
	require.NoError(t, err)
	require.Zero(t, status.NextOffset)
}

// recoveringStore fails its first inspection slowly, and then has no object.
type recoveringStore struct {
	client.ObjectStore
	statCount atomic.Int64
}

func (s *recoveringStore) Stat(context.Context, string) (client.ObjectInfo, error) {
	if s.statCount.Add(1) > 1 {
		return client.ObjectInfo{}, fs.ErrNotExist
	}
	time.Sleep(3100 * time.Millisecond) // This exceeds electionTime.
	return client.ObjectInfo{}, client.ErrStoreUnavailable
}

func testUnansweredInspectionDelaysNoOtherGroup(t *testing.T, f *fixture) {
	violation := importBesideUnavailableObject(f, 5*time.Second, func(ctx context.Context) { <-ctx.Done() })
	knownbug.ExpectFailure(t, "An object store that does not answer delays an import's other groups", violation)
}

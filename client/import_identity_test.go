package client_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestImportIdentity(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{})
	f.run("MovedFiles", testMovedFilesNeedAnAssumption)
	f.run("RenamedFile", testSkipAmbiguousRefusesRenamedFile)
	f.run("Corrections", testCorrectionsNameTheirFile)
	f.run("Versions", testVersionsWithoutJob)
	f.run("SavedOffsets", testSavedOffsetsExplainRecords)
	f.run("AddedID", testAddedIDFindsMovedFile)
	f.run("RepeatedListings", testRepeatedListingsAreOneFile)
	f.run("OtherMetadata", testDuplicateWithOtherMetadataIsConflict)
	f.run("UnreadableFile", testUnreadableFileKeepsItsRecord)
	f.run("OutdatedSHA256", testCorrectionWithOutdatedSHA256IsRead)
	f.run("LateAmbiguity", testLargeFileIsAmbiguousInItsTurn)
	f.run("AmbiguousFileHashesOthers", testAmbiguousFileRevealsLargeOnes)
	f.run("DigestFromSHA256", testDigestFromSHA256IsLookedUp)
	f.run("EqualLargeFiles", testResumeOfEqualLargeFiles)
	f.run("StalePlan", testStalePlanIsCheckedAgain)
	f.run("ETag", testObjectWithSavedETagIsNotRead)
	f.run("SharedName", testSharedNameIsLookedUpOnce)
	f.run("Renewal", testOnlyAnImportRenewsRecords)
	f.run("EarlierClusterVersion", testImportWaitsForClusterVersion)
	f.run("Status", testImportStatus)
	f.run("StatusOfObjects", testImportStatusOfObjects)
}

// importTree is a directory whose files are imported into one group.
type importTree struct {
	*fixture
	group   *client.Group
	root    string
	options client.ImportOptions
}

func (f *fixture) newImportTree(jobID string) *importTree {
	root, err := filepath.EvalSymlinks(f.t.TempDir())
	require.NoError(f.t, err)
	return &importTree{f, f.createGroup(), root, client.ImportOptions{JobID: jobID}}
}

func (d *importTree) getPath(name string) string { return filepath.Join(d.root, name) }

func (d *importTree) writeFiles(data string, names ...string) {
	for _, name := range names {
		require.NoError(d.t, os.MkdirAll(filepath.Dir(d.getPath(name)), 0o755))
		require.NoError(d.t, os.WriteFile(d.getPath(name), []byte(data), 0o600))
	}
}

func (d *importTree) renameFile(oldName, newName string) {
	require.NoError(d.t, os.Rename(d.getPath(oldName), d.getPath(newName)))
}

func (d *importTree) listFiles(names ...string) (files []client.ImportFile) {
	for _, name := range names {
		files = append(files, client.ImportFile{GroupName: d.group.Name(), Path: d.getPath(name)})
	}
	return files
}

// requireImport imports files, and compares the results with expected, in the form of describeResults.
func (d *importTree) requireImport(files []client.ImportFile, expected ...string) []client.ImportResult {
	d.t.Helper()
	results, err := d.client.Import(d.ctx, files, d.options)
	require.Equal(d.t, expected, describeResults(results, true), "error: %v", err)
	return results
}

func describeResults(results []client.ImportResult, isImport bool) (descriptions []string) {
	for _, result := range results {
		var description string
		switch {
		case result.Conflict != nil && result.IsAmbiguous:
			description = fmt.Sprint("ambiguous ", result.Conflict.Offset)
		case result.Conflict != nil:
			description = fmt.Sprint("conflict ", result.Conflict.Offset)
		case result.IsBlocked || api.GetCode(result.Err) == api.Code_CODE_CONFLICT:
			description = "blocked"
		case result.Err != nil:
			description = api.GetCode(result.Err).Label()
		case result.IsAssumed:
			description = fmt.Sprint("assumed ", result.Offset)
		case result.Duplicate:
			description = fmt.Sprint("duplicate ", result.Offset)
		case isImport:
			description = fmt.Sprint("saved ", result.Offset)
		default:
			description = "missing"
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

// observeChecks replaces the client by one that passes each answered CheckImport call to observe, which may change the response.
func (f *fixture) observeChecks(observe func(*api.CheckImportRequest, *api.CheckImportResponse)) {
	f.client = f.newClient(client.Config{DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, reply, connection, options...)
			if err == nil && method == api.Log_CheckImport_FullMethodName {
				observe(request.(*api.CheckImportRequest), reply.(*api.CheckImportResponse))
			}
			return err
		})}})
}

func generateLargeText(seed byte) string {
	return string(generateData(seed, api.SideloadThresholdBytes))
}

func computeSHA256(data string) []byte {
	sum := sha256.Sum256([]byte(data))
	return sum[:]
}

func testMovedFilesNeedAnAssumption(t *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles("A", "old/a")
	d.writeFiles(generateLargeText(1), "old/b")
	d.requireImport(d.listFiles("old/a", "old/b"), "saved 0", "saved 1")
	d.renameFile("old", "new")
	d.writeFiles("C", "new/c")
	files := d.listFiles("new/c", "new/a", "new/b")
	results := d.requireImport(files, "blocked", "ambiguous 0", "ambiguous 1")
	requireRefused(t, results[1].Err, api.Code_CODE_KEY_CONFLICT)
	require.Equal(t, &client.ImportConflict{Path: d.getPath("old/a"), Name: "a", AcceptsAssumeSaved: true, AcceptsSkipAmbiguous: true, AcceptsAssumeNew: true}, results[1].Conflict)

	d.options.SkipAmbiguous = true
	results = d.requireImport(files, "saved 2", "assumed 0", "assumed 1")
	require.True(t, results[1].MustStayListed)
	require.WithinDuration(t, time.Now(), results[1].SavedTime, testTimeout)

	d.options.SkipAmbiguous = false
	files[1].Assumption, files[2].Assumption = client.AssumeSameName, client.AssumeNew
	results = d.requireImport(files, "duplicate 2", "assumed 0", "saved 3")
	require.False(t, results[0].MustStayListed)
	d.requireImport(files, "duplicate 2", "assumed 0", "duplicate 3")
}

func testSkipAmbiguousRefusesRenamedFile(t *testing.T, f *fixture) {
	d := f.newImportTree("")
	d.writeFiles("A", "a", "b", "c")
	d.requireImport(d.listFiles("a"), "saved 0")
	d.options.SkipAmbiguous = true
	files := d.listFiles("b", "c")
	require.False(t, d.requireImport(files, "ambiguous 0", "ambiguous 0")[0].Conflict.AcceptsSkipAmbiguous)
	files[0].Assumption, files[1].Assumption = client.AssumeSaved, client.AssumeSaved
	require.False(t, d.requireImport(files, "assumed 0", "ambiguous 0")[1].Conflict.AcceptsAssumeSaved)
	d.requireImport(d.listFiles("a", "b", "c"), "duplicate 0", "saved 1", "saved 2")
}

func testCorrectionsNameTheirFile(t *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles("1", "a/part")
	files := d.listFiles("a/part")
	d.requireImport(files, "saved 0")
	d.writeFiles("2", "a/part")
	require.True(t, d.requireImport(files, "conflict 0")[0].Conflict.AcceptsCorrection)
	files[0].IsCorrection = true
	d.requireImport(files, "saved 1")
	d.requireImport(files, "duplicate 1")

	d.writeFiles("3", "b/part")
	files[0].Path = d.getPath("b/part")
	conflict := d.requireImport(files, "ambiguous 1")[0].Conflict
	require.False(t, conflict.AcceptsAssumeSaved)
	files[0].CorrectsOffset = new(uint64(7))
	d.requireImport(files, "invalid_argument")
	files[0].CorrectsOffset = conflict.CorrectsOffset
	d.requireImport(files, "saved 2")
	d.requireImport(files, "duplicate 2")
	d.requireImport(d.listFiles("a/part"), "conflict 2")
}

func testVersionsWithoutJob(_ *testing.T, f *fixture) {
	d := f.newImportTree("")
	files := d.listFiles("current")
	for index, data := range []string{"1", generateLargeText(2)} {
		d.writeFiles(data, "current")
		d.requireImport(files, fmt.Sprint("saved ", index))
		d.requireImport(files, fmt.Sprint("duplicate ", index))
	}
	d.writeFiles("1", "current")
	d.requireImport(files, "ambiguous 0")
	files[0].Assumption = client.AssumeNew
	d.requireImport(files, "saved 2")
	d.requireImport(files, "duplicate 2")
}

func testSavedOffsetsExplainRecords(_ *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles("equal", "0/part", "1/part", "2/part", "3/part")
	d.requireImport(d.listFiles("0/part", "1/part"), "saved 0", "saved 1")
	files := d.listFiles("2/part", "3/part")
	files[1].SavedOffsets = []client.OffsetRange{{First: 1, Last: 1}}
	d.requireImport(files, "ambiguous 0", "ambiguous 0")
	files[0].SavedOffsets = []client.OffsetRange{{First: 0, Last: 0}}
	d.requireImport(files, "saved 2", "saved 3")
}

func testAddedIDFindsMovedFile(t *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles("A", "a")
	files := d.listFiles("a")
	d.requireImport(files, "saved 0")
	files[0].ID = "id"
	d.requireImport(files, "duplicate 0")
	d.renameFile("a", "b")
	files[0].Path = d.getPath("b")
	d.requireImport(files, "duplicate 0")
	d.writeFiles("B", "b")
	d.requireImport(files, "conflict 0")
	require.Equal(t, []string{"A"}, f.readAll(d.group))
}

func testRepeatedListingsAreOneFile(t *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles("A", "a", "b", "c")
	require.NoError(t, os.Symlink(".", d.getPath("link")))
	files := d.listFiles("a", "link/a", "a", "a", "b")
	files[2].ID, files[3].ID = "first", "second"
	doneIndexes := make(chan int, 2*len(files))
	d.options.MaxInFlight, d.options.OnDone = 1, func(index int, _ client.ImportResult) { doneIndexes <- index }
	d.requireImport(files, "saved 0", "duplicate 0", "duplicate 0", "saved 1", "saved 2")
	for index := range files {
		require.Equal(t, index, <-doneIndexes)
	}
	d.requireImport(files, "duplicate 0", "duplicate 0", "duplicate 0", "duplicate 1", "duplicate 2")

	d.options.OnDone, files = nil, d.listFiles("c", "c")
	files[0].Assumption, files[1].Assumption = client.AssumeNew, client.AssumeSaved
	d.requireImport(files, "invalid_argument", "invalid_argument")
	d.requireImport([]client.ImportFile{makeImportFile(d.group, "name", "B"), makeImportFile(d.group, "name", "C")}, "invalid_argument", "invalid_argument")
}

func testDuplicateWithOtherMetadataIsConflict(_ *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles("A", "a", "moved")
	listFile := func(name, metadata string) []client.ImportFile {
		files := d.listFiles(name)
		files[0].Assumption, files[0].Options = client.AssumeSaved, []client.AppendOption{client.WithMetadata([]byte(metadata))}
		return files
	}
	d.requireImport(listFile("a", "first"), "saved 0")
	d.requireImport(listFile("a", "second"), "conflict 0")
	d.requireImport(listFile("moved", "second"), "conflict 0")
	d.requireImport(listFile("moved", "first"), "assumed 0")
}

// The new file would otherwise be assumed to be the saved one, which is listed but cannot be read.
func testUnreadableFileKeepsItsRecord(t *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles("A", "old/part", "new/part")
	d.requireImport(d.listFiles("old/part"), "saved 0")
	files := d.listFiles("new/part", "old/part")
	d.options.SkipAmbiguous = true
	d.renameFile("old/part", "aside")
	d.requireImport(files, "blocked", "invalid_argument")
	d.renameFile("aside", "old/part")
	d.requireImport(files, "saved 1", "duplicate 0")
	require.Len(t, f.readAll(d.group), 2)
}

func testCorrectionWithOutdatedSHA256IsRead(t *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles("1", "a")
	files := d.listFiles("a")
	files[0].SHA256, files[0].IsCorrection = computeSHA256("1"), true
	d.requireImport(files, "saved 0")
	d.writeFiles("2", "a")
	d.requireImport(files, "digest_mismatch")
	require.NoError(t, os.Remove(files[0].Path))
	result := d.requireImport(files, "duplicate 0")[0]
	require.Equal(t, []any{int64(1), true}, []any{result.SizeBytes, result.MustStayListed})
}

func testLargeFileIsAmbiguousInItsTurn(t *testing.T, f *fixture) {
	d := f.newImportTree("job")
	for index, name := range []string{"a", "b", "first", "last"} {
		d.writeFiles(generateLargeText(byte(index)), name)
	}
	d.requireImport(d.listFiles("a", "b"), "saved 0", "saved 1")
	d.renameFile("a", "renamed-a")
	d.renameFile("b", "renamed-b")
	files := d.listFiles("first", "renamed-a", "last", "renamed-b")
	d.options.MaxInFlight = 1
	d.requireImport(files, "saved 2", "ambiguous 0", "blocked", "ambiguous 1")
	files[1].Assumption, files[3].Assumption = client.AssumeSaved, client.AssumeNew
	d.requireImport(files, "duplicate 2", "assumed 0", "saved 3", "saved 4")
	require.EqualValues(t, 5, f.getStatus(d.group).NextOffset)
}

func testAmbiguousFileRevealsLargeOnes(_ *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles("small", "old/small", "new/small")
	d.writeFiles(generateLargeText(1), "old/large", "new/renamed")
	d.requireImport(d.listFiles("old/small", "old/large"), "saved 0", "saved 1")
	d.requireImport(d.listFiles("new/small", "new/renamed"), "ambiguous 0", "ambiguous 1")
}

// The record of "x" supplies the digest of both files, and only that digest finds the record of "y".
func testDigestFromSHA256IsLookedUp(_ *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles("equal", "a/x", "a/y", "b/x", "b/z")
	files := d.listFiles("a/x", "a/y", "b/x", "b/z")
	for index := range files {
		files[index].SHA256, files[index].Assumption = computeSHA256("equal"), client.AssumeSaved
	}
	d.requireImport(files[:2], "saved 0", "saved 1")
	d.requireImport(files[2:], "assumed 0", "assumed 1")
}

// The leader refuses the first missing file for its bytes. One further check clears all of them.
func testResumeOfEqualLargeFiles(t *testing.T, f *fixture) {
	d, names := f.newImportTree("job"), []string{"0/part", "1/part", "2/part", "3/part", "4/part"}
	d.writeFiles(generateLargeText(1), names...)
	d.requireImport(d.listFiles(names[:2]...), "saved 0", "saved 1")
	var checkCount atomic.Int64
	d.observeChecks(func(request *api.CheckImportRequest, _ *api.CheckImportResponse) {
		if len(request.Files) == len(names) {
			checkCount.Add(1)
		}
	})
	d.options.MaxInFlight = 1
	d.requireImport(d.listFiles(names...), "duplicate 0", "duplicate 1", "saved 2", "saved 3", "saved 4")
	require.EqualValues(t, 2, checkCount.Load())
}

func testStalePlanIsCheckedAgain(t *testing.T, f *fixture) {
	d := f.newImportTree("")
	d.writeFiles("equal", "a", "b", "c")
	var plans []*client.ImportPlan
	for _, names := range [][]string{{"a", "b"}, {"c"}} {
		plan, err := f.client.PlanImport(f.ctx, d.listFiles(names...), d.options)
		require.NoError(t, err)
		plans = append(plans, plan)
	}
	d.requireImport(d.listFiles("a"), "saved 0")
	for index, expected := range [][]string{{"duplicate 0", "saved 1"}, {"ambiguous 1"}} {
		results, err := plans[index].Run(f.ctx)
		require.Equal(t, expected, describeResults(results, true), "error: %v", err)
	}
}

// versionedStore holds one object. statError, if set, replaces it.
type versionedStore struct {
	data, version string
	statError     error
	openCount     atomic.Int64
}

func (s *versionedStore) Stat(context.Context, string) (client.ObjectInfo, error) {
	return client.ObjectInfo{SizeBytes: int64(len(s.data)), Version: s.version}, s.statError
}

func (s *versionedStore) Open(ctx context.Context, url string) (io.ReadCloser, client.ObjectInfo, error) {
	s.openCount.Add(1)
	info, err := s.Stat(ctx, url)
	return io.NopCloser(bytes.NewReader([]byte(s.data))), info, err
}

func testObjectWithSavedETagIsNotRead(t *testing.T, f *fixture) {
	d, store := f.newImportTree("job"), &versionedStore{data: generateLargeText(1), version: `"1"`}
	files := []client.ImportFile{{Group: d.group, Path: "test://object", Store: store}}
	d.requireImport(files, "saved 0")
	d.options.HashAll, store.version = true, "1"
	require.Equal(t, api.ComputeDigest([]byte(store.data)), d.requireImport(files, "duplicate 0")[0].Digest)
	require.EqualValues(t, 1, store.openCount.Load())
	store.version = "2"
	d.requireImport(files, "duplicate 0")
	store.data = generateLargeText(2)
	d.requireImport(files, "conflict 0")
}

// The saved files need several pages, and one record that the list omits is on the last or the first.
func testSharedNameIsLookedUpOnce(t *testing.T, f *fixture) {
	const savedCount, newCount = 3000, 500
	d := f.newImportTree("job")
	files := make([]client.ImportFile, savedCount+newCount)
	for index := range files {
		files[index] = client.ImportFile{GroupName: d.group.Name(), Path: fmt.Sprintf("test://%d/part", index), Store: &versionedStore{data: fmt.Sprint(index), version: "1"}}
	}
	_, err := f.client.Import(f.ctx, files[:savedCount], d.options)
	require.NoError(t, err)
	var candidateCount atomic.Int64
	d.observeChecks(func(_ *api.CheckImportRequest, response *api.CheckImportResponse) {
		candidateCount.Add(int64(len(response.Candidates)))
	})
	for _, omittedIndex := range []int{0, savedCount - 1} {
		results, err := f.client.Import(f.ctx, slices.Delete(slices.Clone(files), omittedIndex, omittedIndex+1), d.options)
		requireRefused(t, err, api.Code_CODE_KEY_CONFLICT)
		require.Equal(t, slices.Repeat([]string{fmt.Sprint("ambiguous ", omittedIndex)}, newCount), describeResults(results[savedCount-1:], true))
		require.LessOrEqual(t, candidateCount.Swap(0), int64(2*savedCount))
	}
	_, err = f.client.Import(f.ctx, files, d.options)
	require.NoError(t, err)
	require.EqualValues(t, len(files), f.getStatus(d.group).NextOffset)
}

func testOnlyAnImportRenewsRecords(t *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles("A", "a")
	d.writeFiles("B", "b")
	d.writeFiles("C", "unlisted")
	d.requireImport(d.listFiles("a", "b", "unlisted"), "saved 0", "saved 1", "saved 2")
	d.renameFile("b", "moved")
	files := d.listFiles("a", "moved")
	files[1].Assumption = client.AssumeSaved
	renewedOffsets := make(map[uint64]bool)
	d.observeChecks(func(request *api.CheckImportRequest, response *api.CheckImportResponse) {
		for _, check := range response.Files {
			for _, match := range check.Matches {
				if request.RenewsRecords {
					renewedOffsets[match.Result.Offset] = true
				}
			}
		}
	})
	_, err := f.client.NewImportMonitor(d.options).GetStatus(f.ctx, files)
	require.NoError(t, err)
	plan, err := f.client.PlanImport(f.ctx, files, d.options)
	require.NoError(t, err)
	require.Empty(t, renewedOffsets)
	_, err = plan.Run(f.ctx)
	require.NoError(t, err)
	require.Equal(t, map[uint64]bool{0: true, 1: true}, renewedOffsets)
	clear(renewedOffsets)
	files[1].Assumption = client.AssumeNothing
	d.requireImport(files, "duplicate 0", "ambiguous 1")
	require.Equal(t, map[uint64]bool{0: true, 1: true}, renewedOffsets)
}

// A leader of cluster version 4 answers without records, which must not make a saved file a missing one.
func testImportWaitsForClusterVersion(t *testing.T, f *fixture) {
	d := f.newImportTree("job")
	d.writeFiles("A", "a")
	d.requireImport(d.listFiles("a"), "saved 0")
	d.renameFile("a", "b")
	var earlierAnswerCount atomic.Int64
	d.observeChecks(func(request *api.CheckImportRequest, response *api.CheckImportResponse) {
		if earlierAnswerCount.Add(-1) >= 0 {
			response.ClusterVersion, response.Candidates, response.Files = 4, nil, slices.Repeat([]*api.ImportCheck{{}}, len(request.Files))
		}
	})
	earlierAnswerCount.Store(3)
	d.requireImport(d.listFiles("b"), "ambiguous 0")
	earlierAnswerCount.Store(1 << 30)
	d.options.Timeout = time.Second
	require.ErrorContains(t, d.requireImport(d.listFiles("b"), "unavailable")[0].Err, "needs cluster version 5: upgrade every node")
}

func (d *importTree) requireStatus(monitor *client.ImportMonitor, files []client.ImportFile, expected ...string) {
	d.t.Helper()
	results, err := monitor.GetStatus(d.ctx, files)
	require.NoError(d.t, err)
	require.Equal(d.t, expected, describeResults(results, false), "results: %+v", results)
}

func testImportStatus(t *testing.T, f *fixture) {
	d, names := f.newImportTree("job"), []string{"kept", "deleted", "edited", "resized", "here/elsewhere", "renamed"}
	for _, name := range names {
		d.writeFiles(name, name)
	}
	_, err := f.client.Import(f.ctx, d.listFiles(names...), d.options)
	require.NoError(t, err)
	require.NoError(t, os.Remove(d.getPath("deleted")))
	require.NoError(t, os.Remove(d.getPath("resized")))
	d.renameFile("renamed", "other")
	d.writeFiles("EDITED", "edited")
	d.writeFiles("new", "new")
	files := d.listFiles("kept", "deleted", "edited", "resized", "there/elsewhere", "other", "new", "absent", "kept", "new")
	files[3].ExpectedSizeBytes, files[7].Err, files[9].GroupName = new(int64(1)), fs.ErrNotExist, "absent"
	d.requireStatus(f.client.NewImportMonitor(d.options), files,
		"duplicate 0", "duplicate 1", "conflict 2", "conflict 3", "ambiguous 4", "ambiguous 5", "missing", "missing", "duplicate 0", "missing")
	d.options.SkipAmbiguous, files[5].Assumption = true, client.AssumeSaved
	d.requireStatus(f.client.NewImportMonitor(d.options), files[4:6], "assumed 4", "assumed 5")
	require.EqualValues(t, len(names), f.getStatus(d.group).NextOffset)
}

func testImportStatusOfObjects(t *testing.T, f *fixture) {
	d, stores := f.newImportTree("job"), []*versionedStore{{data: "A", version: "1"}, {data: "B", version: "1"}}
	files := []client.ImportFile{{Group: d.group, Path: "test://a", Store: stores[0]}, {Group: d.group, Path: "test://b", Store: stores[1]}}
	monitor := f.client.NewImportMonitor(d.options)
	d.requireStatus(monitor, files, "missing", "missing")
	d.requireImport(files, "saved 0", "saved 1")
	stores[1].version = "2"
	for range 2 {
		d.requireStatus(monitor, files, "duplicate 0", "duplicate 1")
	}
	require.Equal(t, []int64{1, 2}, []int64{stores[0].openCount.Load(), stores[1].openCount.Load()})
	stores[1].data, stores[1].version = "C", "3"
	d.requireStatus(monitor, files, "duplicate 0", "conflict 1")
	stores[0].statError, stores[1].statError = client.ErrStoreUnavailable, fs.ErrPermission
	d.requireStatus(monitor, files, "unavailable", "duplicate 1")

	ctx, cancel := context.WithCancel(f.ctx)
	results, err := monitor.GetStatus(ctx, []client.ImportFile{{Group: d.group, Path: "test://a", Store: unavailableStore{onStat: func(context.Context) { cancel() }}}})
	require.NoError(t, err)
	require.Equal(t, []string{"timeout"}, describeResults(results, false))
}

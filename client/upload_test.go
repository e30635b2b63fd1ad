package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestUpload(t *testing.T) {
	f := startFixture(t, devcluster.Config{ExtraArgs: []string{"--max-uploads", "3"}})
	f.run("Sizes", testUploadSizes)
	f.run("FailingSource", testUploadFailingSource)
	f.run("LostResult", testUploadLostResult)
	f.run("EarlyCommitOnALongPath", testEarlyCommitOnALongPath)
	f.run("OwnAttemptIsNoDuplicate", testOwnAttemptIsNoDuplicate)
	f.run("InterruptedData", testUploadInterruptedData)
	f.run("ImportOrderAndRerun", testImportOrderAndRerun)
	f.run("ImportFailedFile", testImportFailedFile)
	f.run("ImportPipelinedFiles", testImportPipelinedFiles)
	f.run("ReadResumes", testReadResumes)
	f.run("ReadDamagedCopy", testReadDamagedCopy)
}

func (f *fixture) requireRecord(group *client.Group, offset uint64, expected []byte) {
	var data bytes.Buffer
	_, err := group.ReadRecord(f.ctx, offset, &data, client.ReadOptions{})
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(expected, data.Bytes()), "record %d differs", offset)
}

func testUploadSizes(t *testing.T, f *fixture) {
	group := f.createGroup()
	for _, sizeBytes := range []int{0, 1, api.SideloadThresholdBytes - 1, api.SideloadThresholdBytes, 1 << 20, 5<<20 + 1} {
		data := generateData(1, sizeBytes)
		uploaded, err := group.Upload(f.ctx, bytes.NewReader(data), int64(sizeBytes))
		require.NoError(t, err)
		f.requireRecord(group, uploaded.Offset, data)
		streamed, err := group.UploadStream(f.ctx, iotest.HalfReader(bytes.NewReader(data)))
		require.NoError(t, err)
		f.requireRecord(group, streamed.Offset, data)
		f.requireRecord(group, f.append(group, string(data)).Offset, data)
	}
	require.EqualValues(t, 9, f.getStatus(group).SideFileCount)
}

func TestConcurrentUploadStreams(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	group, offsets := f.createGroup(), make([]uint64, 8)
	var uploads errgroup.Group
	for index := range offsets {
		uploads.Go(func() error {
			result, err := group.UploadStream(f.ctx, bytes.NewReader(generateData(byte(index), 1<<20)))
			offsets[index] = result.Offset
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	for index, offset := range offsets {
		f.requireRecord(group, offset, generateData(byte(index), 1<<20))
	}
}

func testUploadFailingSource(t *testing.T, f *fixture) {
	group := f.createGroup()
	for _, sizeBytes := range []int{10, 1 << 20} {
		data := generateData(1, sizeBytes)
		_, err := group.UploadStream(f.ctx, io.MultiReader(bytes.NewReader(data), iotest.ErrReader(io.ErrUnexpectedEOF)))
		requireRefused(t, err, api.Code_CODE_INVALID_ARGUMENT)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		_, err = group.Upload(f.ctx, bytes.NewReader(data), int64(sizeBytes+1))
		requireRefused(t, err, api.Code_CODE_INVALID_ARGUMENT)
	}
	require.Empty(t, f.readAll(group))
}

func isDataMessage(message any) bool {
	_, isRaw := message.(*codec.Raw)
	return isRaw
}

func testUploadLostResult(t *testing.T, f *fixture) {
	group := f.reopen(f.createGroup(), streamHooks{method: api.Log_Upload_FullMethodName, afterReceive: failOnce(func(message any) bool {
		return message.(*api.UploadResponse).GetResult() != nil
	})}.buildConfig())
	data := generateData(1, 2<<20)
	// The source can be read only once, so the retry must find the first attempt.
	result, err := group.UploadStream(f.ctx, bytes.NewBuffer(data))
	require.NoError(t, err)
	require.False(t, result.Duplicate)
	require.EqualValues(t, 1, f.getStatus(group).NextOffset)
	f.requireRecord(group, 0, data)
}

type longPathConn struct{ net.Conn }

func (longPathConn) ReadTraffic() pacing.Traffic { return pacing.Traffic{IsLongPath: true} }

func testEarlyCommitOnALongPath(t *testing.T, f *fixture) {
	var commitCount atomic.Int64
	var onStaged func() error
	config := streamHooks{method: api.Log_Upload_FullMethodName, beforeSend: func(message any) error {
		if request, _ := message.(*api.UploadRequest); request.GetCommit() != nil {
			commitCount.Add(1)
		}
		return nil
	}, afterReceive: func(message any) error {
		if message.(*api.UploadResponse).GetStaged() != nil {
			return onStaged()
		}
		return nil
	}}.buildConfig()
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return longPathConn{conn}, err
	}
	groups, data := f.createGroups(2), generateData(1, 2<<20)
	group := f.reopen(groups[0], config)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	onStaged = func() error {
		assert.Positive(t, commitCount.Load(), "the commit must precede the answer")
		cancel()
		return context.Canceled
	}
	_, err := group.Upload(ctx, bytes.NewReader(data), int64(len(data)))
	require.Equal(t, api.Outcome_OUTCOME_UNKNOWN, api.AsError(err).GetOutcome(), "%v", err)

	// The retry of a lost answer appends no second record.
	group = f.reopen(groups[1], config)
	failFirst := failOnce(matchAny)
	onStaged = func() error { return failFirst(nil) }
	result, err := group.Upload(f.ctx, bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	require.False(t, result.Duplicate)
	require.EqualValues(t, 1, f.getStatus(group).NextOffset)

	// A file commits early only if those before it have.
	var files []client.ImportFile
	for index, sizeBytes := range []int64{2 << 20, 300 << 10, 1 << 20, 400 << 10} {
		files = append(files, client.ImportFile{Group: group, Name: fmt.Sprint(index), Source: bytes.NewReader(data), SizeBytes: sizeBytes})
	}
	results, err := f.newClient(config).Import(f.ctx, files, client.ImportOptions{})
	require.NoError(t, err)
	for index, result := range results {
		require.EqualValues(t, 1+index, result.Offset)
	}
}

// Each call loses its first result, and is made twice: only the second is a duplicate.
func testOwnAttemptIsNoDuplicate(t *testing.T, f *fixture) {
	const appendMethod, uploadMethod = api.Log_AppendStream_FullMethodName, api.Log_Upload_FullMethodName
	type appendFunc func(*client.Group, string) (client.AppendResult, error)
	appendKeyed := func(group *client.Group, data string) (client.AppendResult, error) {
		return group.Append(f.ctx, []byte(data), client.WithKey(fmt.Sprint(len(data))))
	}
	appendStream := func(group *client.Group, data string) (client.AppendResult, error) {
		return group.Append(f.ctx, []byte(data), client.WithStream("lines", &api.StreamPosition{Digest: api.ComputeDigest(nil)}))
	}
	importFile := func(group *client.Group, data string) (client.AppendResult, error) {
		results, err := f.client.Import(f.ctx, []client.ImportFile{makeImportFile(group, fmt.Sprint(len(data)), data)}, client.ImportOptions{})
		return results[0].AppendResult, err
	}
	isResult := func(message any) bool {
		response, isUpload := message.(*api.UploadResponse)
		return response.GetResult() != nil || !isUpload && message.(*api.AppendResponses).Responses[0].Error == nil
	}
	group, large := f.createGroup(), string(generateData(1, api.SideloadThresholdBytes))
	for offset, test := range []struct {
		method, data string
		send         appendFunc
	}{
		{appendMethod, "A", appendKeyed}, {uploadMethod, large, appendKeyed}, {appendMethod, "A", appendStream},
		{appendMethod, "A", importFile}, {uploadMethod, large, importFile},
	} {
		for _, isDuplicate := range []bool{false, true} {
			result, err := test.send(f.reopen(group, streamHooks{method: test.method, afterReceive: failOnce(isResult)}.buildConfig()), test.data)
			require.NoError(t, err)
			assert.Equal(t, []any{uint64(offset), isDuplicate}, []any{result.Offset, result.Duplicate})
		}
	}
}

func testUploadInterruptedData(t *testing.T, f *fixture) {
	group := f.createGroup()
	data := generateData(1, 2<<20)
	openInterrupted := func() *client.Group {
		return f.reopen(group, streamHooks{method: api.Log_Upload_FullMethodName, beforeSend: failOnce(isDataMessage)}.buildConfig())
	}
	_, err := openInterrupted().UploadStream(f.ctx, bytes.NewBuffer(data))
	requireRefused(t, err, api.Code_CODE_UNAVAILABLE)
	result, err := openInterrupted().Upload(f.ctx, bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	require.Zero(t, result.Offset)
	f.requireRecord(group, 0, data)
}

// generateFiles deals files to groups in turn. Earlier files are larger, so they finish staging later.
func generateFiles(groups []*client.Group, fileCount int) []client.ImportFile {
	files := make([]client.ImportFile, fileCount)
	for i := range files {
		data := generateData(byte(i), (fileCount-i)*100_000)
		files[i] = client.ImportFile{Group: groups[i%len(groups)], Name: fmt.Sprint("file-", i), Source: bytes.NewReader(data), SizeBytes: int64(len(data))}
	}
	return files
}

func (f *fixture) requireImported(files []client.ImportFile, results []client.ImportResult) {
	nextOffsets := make(map[*client.Group]uint64)
	for i, file := range files {
		require.Equal(f.t, nextOffsets[file.Group], results[i].Offset, "offset of %s", file.Name)
		f.requireRecord(file.Group, results[i].Offset, generateData(byte(i), int(file.SizeBytes)))
		nextOffsets[file.Group]++
	}
	for group, nextOffset := range nextOffsets {
		require.Equal(f.t, nextOffset, f.getStatus(group).NextOffset)
	}
}

// The import has many more files in flight than the nodes admit.
func testImportOrderAndRerun(t *testing.T, f *fixture) {
	files := generateFiles(f.createGroups(2), 24)
	var progressCount, doneCount atomic.Int64
	options := client.ImportOptions{
		MaxInFlight: len(files),
		OnProgress:  func(int, int64) { progressCount.Add(1) },
		OnDone:      func(int, client.ImportResult) { doneCount.Add(1) },
	}
	results, err := f.client.Import(f.ctx, files, options)
	require.NoError(t, err)
	f.requireImported(files, results)
	require.EqualValues(t, len(files), doneCount.Load())
	require.Positive(t, progressCount.Swap(0))

	results, err = f.client.Import(f.ctx, files, options)
	require.NoError(t, err)
	f.requireImported(files, results)
	require.True(t, results[0].Duplicate)
	require.Zero(t, progressCount.Load(), "a duplicate was sent again")

	results, err = f.client.Import(f.ctx, files[:1], client.ImportOptions{JobID: "another"})
	require.NoError(t, err)
	require.False(t, results[0].Duplicate)
}

func testImportFailedFile(t *testing.T, f *fixture) {
	groups := f.createGroups(2)
	files := generateFiles(groups, 8)
	files[2].Options = []client.AppendOption{client.WithEpoch(7)}
	files[7] = client.ImportFile{Group: groups[1], Path: filepath.Join(t.TempDir(), "missing")}
	results, err := f.client.Import(f.ctx, files, client.ImportOptions{})
	requireRefused(t, err, api.Code_CODE_FENCED)
	require.ErrorContains(t, err, "file-2")
	requireRefused(t, results[4].Err, api.Code_CODE_CONFLICT)
	requireRefused(t, results[6].Err, api.Code_CODE_CONFLICT)
	require.ErrorIs(t, results[7].Err, os.ErrNotExist)
	require.EqualValues(t, 1, f.getStatus(groups[0]).NextOffset)
	require.EqualValues(t, 3, f.getStatus(groups[1]).NextOffset)
}

func generateInlineFiles(group *client.Group, fileCount int) []client.ImportFile {
	files := make([]client.ImportFile, fileCount)
	for i := range files {
		data := generateData(byte(i), i)
		files[i] = client.ImportFile{Group: group, Name: fmt.Sprint("file-", i), Source: bytes.NewReader(data), SizeBytes: int64(len(data))}
	}
	return files
}

// The failed file has successors in flight, and every fifth response message is lost.
func testImportPipelinedFiles(t *testing.T, f *fixture) {
	var messageCount atomic.Int64
	c := f.newClient(streamHooks{method: api.Log_AppendStream_FullMethodName, afterReceive: func(any) error {
		if messageCount.Add(1)%5 == 0 {
			return errInjected
		}
		return nil
	}}.buildConfig())
	group, err := c.OpenGroup(f.ctx, f.createGroup().Name())
	require.NoError(t, err)
	files := generateInlineFiles(group, 200)
	for _, failedIndex := range []int{0, 70, 71, 150} {
		files[failedIndex].Options = []client.AppendOption{client.WithEpoch(7)}
		results, err := c.Import(f.ctx, files, client.ImportOptions{})
		require.Equal(t, api.Code_CODE_FENCED, api.GetCode(err), "error: %v", err)
		for _, result := range results[failedIndex+1:] {
			require.Equal(t, api.Code_CODE_CONFLICT, api.GetCode(result.Err), "error: %v", result.Err)
		}
		require.EqualValues(t, failedIndex, f.getStatus(group).NextOffset)
		files[failedIndex].Options = nil
	}
	results, err := c.Import(f.ctx, files, client.ImportOptions{})
	require.NoError(t, err)
	f.requireImported(files, results)
}

func testReadResumes(t *testing.T, f *fixture) {
	group := f.createGroup()
	data := generateData(1, 6<<20)
	f.append(group, string(data))
	var messageCount atomic.Int64
	f.requireRecord(f.reopen(group, streamHooks{method: api.Log_ReadRecord_FullMethodName, afterReceive: func(any) error {
		if messageCount.Add(1)%4 == 0 {
			return errInjected
		}
		return nil
	}}.buildConfig()), 0, data)
	require.Greater(t, messageCount.Load(), int64(4))
}

func testReadDamagedCopy(t *testing.T, f *fixture) {
	group := f.createGroup()
	data := generateData(1, 3<<20)
	result := f.append(group, string(data))
	name := fmt.Sprintf("g%d-i%d-t%d.payload", group.ID(), result.Index, result.Term)
	file, err := os.OpenFile(filepath.Join(f.findLeader(group).Directory, "side", name), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("damage"), 2<<20)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	f.requireRecord(group, 0, data)
}

func TestImportSurvivesLeaderKill(t *testing.T) {
	f := startFixture(t, devcluster.Config{ExtraArgs: []string{"--max-uploads", "4"}})
	group := f.createGroup()
	files := generateFiles([]*client.Group{group}, 20)
	leader := f.findLeader(group)
	kill := sync.OnceValue(leader.Kill)
	results, err := f.client.Import(f.ctx, files, client.ImportOptions{OnProgress: func(fileIndex int, _ int64) {
		if fileIndex == 6 {
			_ = kill()
		}
	}})
	require.NoError(t, err)
	require.False(t, leader.IsRunning())
	f.requireImported(files, results)
}

func TestFullDiskIsReported(t *testing.T) {
	f := startFixture(t, devcluster.Config{ExtraArgs: []string{"--max-disk", "256MiB"}})
	_, err := f.createGroup().Upload(f.ctx, bytes.NewReader(nil), 512<<20)
	requireRefused(t, err, api.Code_CODE_DISK_FULL)
}

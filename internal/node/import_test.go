package node

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func makeImportOptions(jobID, name string) *api.AppendOptions {
	return &api.AppendOptions{JobId: jobID, ImportFile: &api.ImportFile{Name: []byte(name), Source: []byte("/data/" + name)}}
}

// makeStreamOptions describes the record at position of a stream whose digests depend on the position alone.
func makeStreamOptions(position uint64) *api.AppendOptions {
	getDigest := func(position uint64) []byte { return api.ComputeDigest(strconv.AppendUint(nil, position, 10)) }
	return &api.AppendOptions{IdempotencyKey: "stream", Stream: &api.StreamPosition{Position: position, PreviousDigest: getDigest(position), Digest: getDigest(position + 1)}}
}

func (g testGroup) checkImport(jobID, name, data string) api.ImportCheck_State {
	g.t.Helper()
	query := &api.ImportQuery{File: makeImportOptions(jobID, name).ImportFile, Digest: api.ComputeDigest([]byte(data))}
	response, err := g.getLeader().CheckImport(g.t.Context(), &api.CheckImportRequest{GroupId: g.id, JobId: jobID, Files: []*api.ImportQuery{query}})
	require.NoError(g.t, err)
	return response.Files[0].State
}

func (g testGroup) getStreamEnd() *api.StreamRun {
	g.t.Helper()
	response, err := g.getLeader().LookupStream(g.t.Context(), &api.LookupStreamRequest{GroupId: g.id, IdempotencyKey: "stream"})
	require.NoError(g.t, err)
	return response.LastRun
}

// appendPipelined appends recordCount empty records without waiting for each.
func (g testGroup) appendPipelined(recordCount int, makeOptions func(index int) *api.AppendOptions) {
	const windowCount = 10_000
	var pending sync.WaitGroup
	leader := g.getLeader()
	for index := range recordCount {
		pending.Add(1)
		leader.Append(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{}}, Options: makeOptions(index)}, func(response *api.AppendResponse) {
			assert.Nil(g.t, response.Error)
			pending.Done()
		})
		if index%windowCount == 0 {
			pending.Wait()
		}
	}
	pending.Wait()
}

// runUpgradedCluster is runCluster for a group in which setUp has used appendAtVersion1.
func runUpgradedCluster(t *testing.T, setUp, test func(testGroup)) {
	runCluster(t, func(_ *testing.T, c *testCluster) {
		g := c.createGroup()
		setUp(g)
		test(g)
	})
}

// appendAtVersion1 stores a key record as cluster version 1 did: with only the key and the digest.
func (g testGroup) appendAtVersion1(data []byte, options *api.AppendOptions) {
	leader := g.getLeader()
	proposal, err := leader.prepareAppend(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{Data: data}}, Options: options})
	require.NoError(g.t, err)
	batch := proposal.Batch
	batch.MetadataHash, batch.JobId, batch.ImportFile, proposal.Options = 0, "", nil, nil
	_, err = leader.submitAppend(g.t.Context(), proposal, 0)
	require.NoError(g.t, err)
}

func TestAppendsEvictNoImportOrStream(t *testing.T) {
	slow.SkipIfShort(t)
	skipLargeDataInRaceBuild(t)
	runUpgradedCluster(t, func(g testGroup) {
		g.appendAtVersion1([]byte("A"), makeImportOptions("job", "earlier"))
	}, func(g testGroup) {
		const streamLength, surplusCount = 1000, 10
		g.appendWithOptions([]byte("B"), makeImportOptions("job", "later"))
		g.appendWithOptions([]byte("C"), &api.AppendOptions{IdempotencyKey: api.FormatImportKey("job", []byte("key only"), api.ComputeDigest([]byte("C")), 0)})
		g.appendPipelined(streamLength, func(index int) *api.AppendOptions { return makeStreamOptions(uint64(index)) })
		g.appendPipelined(maxKeyCount+surplusCount, func(index int) *api.AppendOptions { return &api.AppendOptions{IdempotencyKey: strconv.Itoa(index)} })
		g.appendPipelined(surplusCount, func(index int) *api.AppendOptions { return makeImportOptions("job", strconv.Itoa(index)) })
		time.Sleep(time.Minute + time.Second)

		require.False(g.t, g.hasKey(strconv.Itoa(surplusCount-1)))
		require.True(g.t, g.hasKey(strconv.Itoa(surplusCount)), "imports must not evict the keys of appends")
		for name, data := range map[string]string{"earlier": "A", "later": "B", "key only": "C"} {
			require.True(g.t, g.appendWithOptions([]byte(data), makeImportOptions("job", name)).Duplicate, name)
		}
		require.EqualValues(g.t, streamLength, g.getStreamEnd().GetEndPosition())
		streamRecordCount := 0
		require.NoError(g.t, g.getLeader().VisitKeys(g.t.Context(), g.id, 0, 3*streamLength, func(record *pb.KeyRecord) bool {
			if record.StreamRun != nil {
				streamRecordCount++
			}
			return true
		}))
		require.Equal(g.t, 1, streamRecordCount, "the former states of a stream must be evicted")
	})
}

func TestRunsOfStreamsEvictNoKey(t *testing.T) {
	slow.SkipIfShort(t)
	skipLargeDataInRaceBuild(t)
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendWithOptions(nil, &api.AppendOptions{IdempotencyKey: "payment"})
		// Each batch of two alternating streams starts a run.
		g.appendPipelined(maxKeyCount+10, func(index int) *api.AppendOptions {
			options := makeStreamOptions(uint64(index / 2))
			options.IdempotencyKey += strconv.Itoa(index % 2)
			return options
		})
		time.Sleep(time.Minute + time.Second)
		require.True(t, g.hasKey("payment"))
	})
}

func TestImportRecordsAreKeptFor30Days(t *testing.T) {
	t.Parallel()
	runUpgradedCluster(t, func(g testGroup) {
		g.appendAtVersion1([]byte("A"), makeImportOptions("", "earlier"))
	}, func(g testGroup) {
		// Each restart prunes within a minute, against the time of the latest append.
		advanceTime := func(duration time.Duration) {
			g.stopNodes()
			time.Sleep(duration)
			g.startNodes()
			g.getLeader()
			time.Sleep(10 * time.Second)
			g.appendRecords(nil)
			g.stopNodes()
			g.startNodes()
			time.Sleep(2 * time.Minute)
		}
		g.appendWithOptions([]byte("B"), makeImportOptions("", "later"))
		g.appendWithOptions(nil, &api.AppendOptions{IdempotencyKey: "ordinary"})
		g.appendWithOptions(nil, makeStreamOptions(0))
		g.truncateBefore(4)
		for _, expected := range []api.ImportCheck_State{api.ImportCheck_STATE_SAVED, api.ImportCheck_STATE_MISSING} {
			if expected == api.ImportCheck_STATE_SAVED {
				advanceTime(replica.PinnedKeyLifetime - time.Hour)
			} else {
				advanceTime(2 * time.Hour)
			}
			require.False(g.t, g.hasKey("ordinary"))
			require.Equal(g.t, expected, g.checkImport("", "earlier", "A"))
			require.Equal(g.t, expected, g.checkImport("", "later", "B"))
			require.Equal(g.t, expected == api.ImportCheck_STATE_SAVED, g.getStreamEnd() != nil)
		}
	})
}

func TestKeysOfClusterVersion1(t *testing.T) {
	appendKeyed := func(g testGroup, metadata string) *api.AppendResponse {
		return appendBatch(g, &api.AppendRequest{Records: []*api.NewRecord{{Metadata: []byte(metadata)}}, Options: &api.AppendOptions{IdempotencyKey: "key"}})
	}
	runUpgradedCluster(t, func(g testGroup) {
		g.appendAtVersion1(nil, &api.AppendOptions{IdempotencyKey: "key"})
		g.appendAtVersion1(generateData(1, api.SideloadThresholdBytes), makeImportOptions("job", "file"))
	}, func(g testGroup) {
		require.True(g.t, appendKeyed(g, "second").Duplicate)
		require.True(g.t, g.appendWithOptions(generateData(1, api.SideloadThresholdBytes), makeImportOptions("job", "file")).Duplicate)
	})
}

func TestRecoveryKeepsImportsAndStreamsOfTheKeptRecords(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, survivor := c.createGroup(), c.nodes[0]
		g.appendWithOptions(nil, makeStreamOptions(0))
		for _, data := range []string{"A", "B", "C"} {
			g.appendWithOptions([]byte(data), makeImportOptions("", "current"))
		}
		g.appendWithOptions(nil, makeStreamOptions(1))
		descriptor := catalog.NewDescriptor(cloneGroupID, "clone", []uint64{survivor.StoreID()})
		_, err := survivor.CloneReplica(t.Context(), &pb.CloneRequest{SourceGroupId: g.id, Group: descriptor, BeforeOffset: new(uint64(3))})
		require.NoError(t, err)
		clone := testGroup{c, cloneGroupID}
		require.Equal(t, api.ImportCheck_STATE_AMBIGUOUS, clone.checkImport("", "current", "A"))
		require.Equal(t, api.ImportCheck_STATE_SAVED, clone.checkImport("", "current", "B"))
		require.Equal(t, api.ImportCheck_STATE_MISSING, clone.checkImport("", "current", "C"))
		end := clone.getStreamEnd()
		require.True(t, end.LostEnd)
		require.EqualValues(t, 1, end.EndPosition)
	})
}

func TestUploadOfSavedFileWithoutDigestIsDuplicate(t *testing.T) {
	data := generateData(1, api.SideloadThresholdBytes)
	for code, command := range map[api.Code]*api.CommandRequest{
		api.Code_CODE_OFFSET_MISMATCH: nil,
		api.Code_CODE_RETENTION_LIMIT: {Command: &api.CommandRequest_SetRetention{SetRetention: &api.Retention{MaxBytes: 400_000}}},
		api.Code_CODE_FENCED:          {Command: &api.CommandRequest_Fence{Fence: &api.Fence{}}},
		api.Code_CODE_SEALED:          {Command: &api.CommandRequest_Seal{Seal: &api.Seal{}}},
	} {
		uploadFile := func(g testGroup, name string, sizeBytes *uint64, source io.Reader) (*api.AppendResponse, error) {
			header := &api.UploadHeader{GroupId: g.id, SizeBytes: sizeBytes, Options: makeImportOptions("job", name)}
			if command == nil {
				header.Options.ExpectedOffset = new(uint64(0))
			}
			return g.getLeader().AppendFrom(g.t.Context(), header, source)
		}
		saveFile := func(g testGroup) {
			_, err := uploadFile(g, "saved", nil, bytes.NewReader(data))
			require.NoError(g.t, err)
		}
		requireDuplicate := func(g testGroup) {
			if command != nil {
				g.executeCommand(command.CloneVT())
			}
			for _, sizeBytes := range []*uint64{nil, new(uint64(len(data)))} {
				response, err := uploadFile(g, "saved", sizeBytes, bytes.NewReader(data))
				require.NoError(g.t, err)
				require.True(g.t, response.Duplicate)
			}
		}
		t.Run(code.Label()+" after version 1", func(t *testing.T) {
			runUpgradedCluster(t, func(g testGroup) { g.appendAtVersion1(data, makeImportOptions("job", "saved")) }, requireDuplicate)
		})
		t.Run(code.Label(), func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g := c.createGroup()
				saveFile(g)
				requireDuplicate(g)
				_, err := uploadFile(g, "saved", nil, bytes.NewReader(generateData(2, len(data))))
				requireCode(t, api.Code_CODE_KEY_CONFLICT, err)
				_, err = uploadFile(g, "new", new(uint64(len(data))), iotest.ErrReader(errors.New("the source of a new file must not be read")))
				requireCode(t, code, err)
			})
		})
	}
}

func (g testGroup) uploadWithID(id, source string, data []byte) (*api.AppendResponse, error) {
	options := &api.AppendOptions{JobId: "job", ImportFile: &api.ImportFile{Name: []byte(id), NameIsId: true, Source: []byte(source)}}
	return g.getLeader().AppendFrom(g.t.Context(), &api.UploadHeader{GroupId: g.id, Options: options}, bytes.NewReader(data))
}

func TestDuplicateAppendStoresAddedID(t *testing.T) {
	for _, sizeBytes := range []int{10, api.SideloadThresholdBytes} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g, data := c.createGroup(), generateData(1, sizeBytes)
			requireOffset := func(expected uint64, id, source string) {
				response, err := g.uploadWithID(id, source, data)
				require.NoError(t, err)
				require.Equal(t, expected, response.Offset, "ID %q from %q", id, source)
			}
			_, err := g.getLeader().AppendFrom(t.Context(), &api.UploadHeader{GroupId: g.id, Options: makeImportOptions("job", "part")}, bytes.NewReader(data))
			require.NoError(t, err)
			requireOffset(0, "x", "/data/part")
			for _, n := range c.nodes {
				n.restart()
			}
			requireOffset(0, "x", "/other/part")
			_, err = g.uploadWithID("x", "/other/part", generateData(2, sizeBytes))
			requireCode(t, api.Code_CODE_KEY_CONFLICT, err)
			requireOffset(1, "y", "/data/part")
			recovered, _ := g.mergeCopies()
			query := &api.ImportQuery{File: &api.ImportFile{Name: []byte("x"), NameIsId: true}, Digest: api.ComputeDigest([]byte("other bytes"))}
			require.Equal(t, api.ImportCheck_STATE_CONFLICT, recovered.sendImportCheck(&api.CheckImportRequest{Files: []*api.ImportQuery{query}}).Files[0].State)
		})
	}
}

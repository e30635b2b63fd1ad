package node

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestUploadIsSideloadedFromTheThreshold(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		for _, sizeBytes := range []int{0, 1, api.SideloadThresholdBytes - 1, api.SideloadThresholdBytes, 1 << 20, payloadBytes} {
			for _, declaredBytes := range []*uint64{nil, new(uint64(sizeBytes))} {
				data := generateData(1, sizeBytes)
				header := &api.UploadHeader{GroupId: g.id, SizeBytes: declaredBytes, Metadata: []byte("name")}
				response, err := c.nodes[0].AppendFrom(t.Context(), header, bytes.NewReader(data))
				require.NoError(t, err)
				page, err := c.nodes[0].Read(t.Context(), &api.ReadRequest{GroupId: g.id, FromOffset: response.Offset})
				require.NoError(t, err)
				require.Len(t, page.Records, 1)
				require.Equal(t, sizeBytes >= api.SideloadThresholdBytes, page.Records[0].Sideloaded)
				require.Equal(t, api.ComputeDigest(data), page.Records[0].Digest)
				require.Equal(t, "name", string(page.Records[0].Metadata))
				g.requireRecordsOnAll(response.Offset, data)
			}
		}
		c.waitForSideFiles(6)
		c.requireCleanStop()
	})
}

func TestFailedUploadLeavesNothing(t *testing.T) {
	data, size := generateData(1, payloadBytes), uint64(payloadBytes)
	for name, test := range map[string]struct {
		header   *api.UploadHeader
		source   io.Reader
		expected api.Code
	}{
		"wrong digest":        {&api.UploadHeader{SizeBytes: &size, Digest: api.ComputeDigest(nil)}, bytes.NewReader(data), api.Code_CODE_DIGEST_MISMATCH},
		"wrong inline digest": {&api.UploadHeader{Digest: api.ComputeDigest(nil)}, bytes.NewReader(data[:10]), api.Code_CODE_DIGEST_MISMATCH},
		"too few bytes":       {&api.UploadHeader{SizeBytes: new(size + 1)}, bytes.NewReader(data), api.Code_CODE_INVALID_ARGUMENT},
		"too many bytes":      {&api.UploadHeader{SizeBytes: new(size - 1)}, bytes.NewReader(data), api.Code_CODE_INVALID_ARGUMENT},
		"small declared size": {&api.UploadHeader{SizeBytes: new(uint64(10))}, bytes.NewReader(data), api.Code_CODE_INVALID_ARGUMENT},
		"source error":        {&api.UploadHeader{}, io.MultiReader(bytes.NewReader(data), iotest.ErrReader(errors.New("reset"))), api.Code_CODE_INVALID_ARGUMENT},
		"over the limit":      {&api.UploadHeader{}, bytes.NewReader(bytes.Repeat(data, 3)), api.Code_CODE_TOO_LARGE},
		"offset mismatch":     {&api.UploadHeader{Options: &api.AppendOptions{ExpectedOffset: new(uint64(5))}}, bytes.NewReader(data), api.Code_CODE_OFFSET_MISMATCH},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g := c.createGroup()
				test.header.GroupId = g.id
				_, err := c.nodes[0].AppendFrom(t.Context(), test.header, test.source)
				requireCode(t, test.expected, err)
				require.Equal(t, api.Outcome_OUTCOME_REFUSED, api.AsError(err).Outcome)
				c.waitForSideFiles(0)
				_, status := g.findLeader()
				require.Zero(t, status.NextOffset)
				require.Zero(t, c.nodes[0].GetStatus().UploadsInFlight)
			}, func(n *testNode) { n.options.MaxRecordBytes = 2 << 20 })
		})
	}
}

func TestCommitChecksTheFinalDigest(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		upload := stageUpload(t, c.nodes[0], &api.UploadHeader{GroupId: g.id}, generateData(1, payloadBytes))
		_, err := upload.Commit(t.Context(), api.ComputeDigest(nil))
		requireCode(t, api.Code_CODE_DIGEST_MISMATCH, err)
		upload.Close()
		c.waitForSideFiles(0)
	})
}

func TestDuplicateKeyStoresNothing(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data, options := c.createGroup(), generateData(1, payloadBytes), &api.AppendOptions{IdempotencyKey: "key"}
		g.appendRecords([]byte("first"))
		require.False(t, g.appendWithOptions(data, options).Duplicate)
		g.truncateBefore(2)
		g.moveLeader(c.nodes[1])
		writtenBytes := c.nodes[1].GetStatus().PayloadWrittenBytes

		response := g.appendWithOptions(data, options)
		require.True(t, response.Duplicate)
		require.Equal(t, uint64(1), response.Offset)
		_, err := g.tryAppend(generateData(2, payloadBytes), options)
		requireCode(t, api.Code_CODE_KEY_CONFLICT, err)

		header := &api.UploadHeader{GroupId: g.id, Options: options, Digest: api.ComputeDigest(data)}
		response, err = c.nodes[1].AppendFrom(t.Context(), header, iotest.ErrReader(errors.New("the source must not be read")))
		require.NoError(t, err)
		require.True(t, response.Duplicate)
		require.Equal(t, writtenBytes, c.nodes[1].GetStatus().PayloadWrittenBytes)
	})
}

func stageUpload(t *testing.T, n *testNode, header *api.UploadHeader, data []byte) *Upload {
	t.Helper()
	upload, err := n.BeginUpload(t.Context(), header)
	require.NoError(t, err)
	t.Cleanup(upload.Close)
	_, err = upload.Stage(t.Context(), bytes.NewReader(data), nil)
	require.NoError(t, err)
	return upload
}

func TestStagedBytesSurviveLeaderChange(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := c.createGroup(), generateData(1, payloadBytes)
		header := &api.UploadHeader{GroupId: g.id, SizeBytes: new(uint64(len(data))), UploadId: generateData(2, api.UploadIDBytes)}
		upload := stageUpload(t, c.nodes[0], header, data)
		g.moveLeader(c.nodes[1])
		_, err := upload.Commit(t.Context(), nil)
		requireCode(t, api.Code_CODE_NOT_LEADER, err)
		upload.Close()

		retry := stageUpload(t, c.nodes[1], header, nil)
		require.False(t, retry.NeedsData())
		_, err = retry.Commit(t.Context(), api.ComputeDigest(data))
		require.NoError(t, err)
		g.requireRecordsOnAll(0, data)
		for _, n := range c.nodes {
			require.Equal(t, uint64(len(data)), n.GetStatus().PayloadWrittenBytes)
		}
	})
}

func TestStagingCleanupBetweenStageAndCommit(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := c.createGroup(), generateData(1, payloadBytes)
		upload := stageUpload(t, c.nodes[0], &api.UploadHeader{GroupId: g.id}, data)
		time.Sleep(time.Minute) // Longer than the grace period of a staged file.
		for _, follower := range c.nodes[1:] {
			follower.restart()
			require.Empty(t, follower.listSideFiles())
		}
		g.moveLeader(c.nodes[0])
		_, err := upload.Commit(t.Context(), nil)
		require.NoError(t, err)
		upload.Close()
		g.requireRecordsOnAll(0, data)
		c.requireCleanStop()
	})
}

func TestAbandonedUploadIsRemoved(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		upload := stageUpload(t, c.nodes[0], &api.UploadHeader{GroupId: c.createGroup().id}, generateData(1, payloadBytes))
		c.waitForSideFiles(1)
		upload.Close()
		c.waitForSideFiles(0)
	})
}

package node

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// sendImportCheck sends request for the job "job".
func (g testGroup) sendImportCheck(request *api.CheckImportRequest) *api.CheckImportResponse {
	g.t.Helper()
	request.GroupId, request.JobId = g.id, "job"
	response, err := g.getLeader().CheckImport(g.t.Context(), request)
	require.NoError(g.t, err)
	return response
}

func (g testGroup) fetchMatches(name string, renewsRecords bool) []*api.ImportRecord {
	g.t.Helper()
	files := []*api.ImportQuery{{File: makeImportOptions("job", name).ImportFile}}
	return g.sendImportCheck(&api.CheckImportRequest{Files: files, ReturnsRecords: true, RenewsRecords: renewsRecords}).Files[0].Matches
}

func (g testGroup) listOffsetsWithBytes(data string) (offsets []uint64) {
	g.t.Helper()
	for _, record := range g.sendImportCheck(&api.CheckImportRequest{Lookups: []*api.ImportLookup{{Digest: api.ComputeDigest([]byte(data))}}}).Candidates {
		offsets = append(offsets, record.Result.Offset)
	}
	return offsets
}

func makeCheckedOptions(source string, runID, checkedOffset uint64) *api.AppendOptions {
	return &api.AppendOptions{JobId: "job", CheckedOffset: &checkedOffset, ImportFile: &api.ImportFile{Name: []byte("part"), Source: []byte(source), RunId: runID}}
}

func TestCommitSeesTheUncommittedFileOfAnotherRun(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		var pending sync.WaitGroup
		codes := make([]api.Code, 4)
		for index, runID := range []uint64{1, 2, 1, 2} {
			pending.Add(1)
			request := &api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{Data: []byte("A")}}, Options: makeCheckedOptions(fmt.Sprint("/", index), runID, 0)}
			g.getLeader().Append(request, func(response *api.AppendResponse) {
				codes[index] = response.Error.GetCode()
				pending.Done()
			})
		}
		pending.Wait()
		require.Equal(t, []api.Code{0, api.Code_CODE_KEY_CONFLICT, 0, api.Code_CODE_KEY_CONFLICT}, codes)

		options := makeCheckedOptions("/1", 2, 2)
		options.HasUncheckedDigest = true
		_, err := g.tryAppend([]byte("A"), options)
		requireCode(t, api.Code_CODE_KEY_CONFLICT, err)
		_, err = g.tryAppend([]byte("A"), makeCheckedOptions("/1", 2, 3))
		requireCode(t, api.Code_CODE_INVALID_ARGUMENT, err)
		require.EqualValues(t, 2, g.appendWithOptions([]byte("A"), makeCheckedOptions("/1", 2, 2)).Offset)
	})
}

// All three records have one key, which only the last one keeps.
func TestEqualFilesAreFoundAfterSnapshotAndRecovery(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		follower := c.listOthers(g.getLeader())[0]
		follower.stop()
		for index := range 3 {
			g.appendWithOptions([]byte("A"), makeCheckedOptions(fmt.Sprint("/", index), 1, 0))
		}
		g.appendWithOptions([]byte("A"), makeImportOptions("other job", "part"))
		g.truncateBefore(4)
		g.getLeader().restart()
		follower.start()
		g.appendRecords(nil)
		g.requireRecordsOnAll(4, []byte{})
		g.moveLeader(follower)
		require.Equal(t, []uint64{2, 1, 0}, g.listOffsetsWithBytes("A"))
		recovered, _ := g.mergeCopies()
		require.Equal(t, []uint64{2, 1, 0}, recovered.listOffsetsWithBytes("A"))
	})
}

func TestImportWaitsForTheIndexOfAFullNode(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendWithOptions([]byte("A"), makeImportOptions("job", "part"))
		time.Sleep(10 * time.Second) // A follower that has not saved the key record yet needs no index.
		for _, n := range c.nodes {
			write := &logstore.Write{}
			write.DeleteValue("import-index-boot")
			require.NoError(t, n.writer.Commit(t.Context(), write))
		}
		c.stopNodes()
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
			n.open()
		}
		time.Sleep(10 * time.Second)
		_, err := g.tryAppend([]byte("A"), makeImportOptions("job", "part"))
		require.ErrorContains(t, err, "is indexing its import records")
		_, err = g.getLeader().CheckImport(t.Context(), &api.CheckImportRequest{GroupId: g.id})
		requireCode(t, api.Code_CODE_UNAVAILABLE, err)

		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{})
		}
		time.Sleep(10 * time.Second)
		require.Equal(t, []uint64{0}, g.listOffsetsWithBytes("A"))
	}, withTinyReserve)
}

func TestCheckedImportNeedsClusterVersion5(t *testing.T) {
	runVersionedCluster(t, pb.ClusterVersion4, func(g testGroup) {
		_, err := g.tryAppend(nil, makeCheckedOptions("/part", 1, 0))
		requireCode(t, api.Code_CODE_UPGRADE_REQUIRED, err)
		_, err = g.getLeader().CheckImport(g.t.Context(), &api.CheckImportRequest{GroupId: g.id, ReturnsRecords: true})
		requireCode(t, api.Code_CODE_UPGRADE_REQUIRED, err)

		g.appendWithOptions(nil, makeImportOptions("job", "part"))
		g.advanceTime(day)
		keyCount := g.countKeys()
		require.True(t, g.appendWithOptions(nil, makeImportOptions("job", "part")).Duplicate)
		require.Equal(t, keyCount, g.countKeys(), "a renewal needs version 5")
	})
}

func TestImportRecordHasItsSize(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		for _, sizeBytes := range []int{0, 10, api.SideloadThresholdBytes + 1} {
			name := fmt.Sprint(sizeBytes)
			_, err := g.getLeader().AppendFrom(t.Context(), &api.UploadHeader{GroupId: g.id, Options: makeImportOptions("job", name)}, bytes.NewReader(generateData(1, sizeBytes)))
			require.NoError(t, err)
			require.Equal(t, new(uint64(sizeBytes)), g.fetchMatches(name, false)[0].File.SizeBytes)
		}
	})
}

func TestInvalidLookupIsRefused(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		for _, lookup := range []*api.ImportLookup{{Digest: []byte("short")}, {Name: []byte("a"), Source: []byte("b")}, {Name: make([]byte, api.MaxImportNameBytes+1)}} {
			_, err := g.getLeader().CheckImport(t.Context(), &api.CheckImportRequest{GroupId: g.id, Lookups: []*api.ImportLookup{lookup}})
			requireCode(t, api.Code_CODE_INVALID_ARGUMENT, err)
		}
		_, err := g.getLeader().CheckImport(t.Context(), &api.CheckImportRequest{GroupId: g.id, Lookups: make([]*api.ImportLookup, api.MaxImportLookups+1)})
		requireCode(t, api.Code_CODE_TOO_LARGE, err)
	})
}

package node

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/placement"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/testing/memnet"
)

// Each fixture holds the data directories of a cluster, which every later release must open. None is ever regenerated.
const (
	// Commit 99022a9 wrote format1FixturePath.
	format1FixturePath = "testdata/format1.zip"
	// Three processes of commit e5d310c wrote format2FixturePath, and were killed. The records before
	// the snapshot are in a rewritten segment, and all later changes are in transactions after the checkpoint.
	format2FixturePath = "testdata/format2.zip"
	// Three processes of commit 9e0eb49 wrote format3FixturePath. They were restarted after the snapshot, and killed at the end.
	format3FixturePath = "testdata/format3.zip"
	// The same steps wrote format4FixturePath at cluster version 4.
	format4FixturePath = "testdata/format4.zip"
	// Three processes at cluster version 4 imported a file, recognized it after a rename, and were killed. The large ballasts are omitted.
	format4ImportFixturePath = "testdata/format4_import.zip"
	// The steps of format 3 wrote format5FixturePath at cluster version 5, followed by settings of jobs and placement, and a
	// maintenance. The nodes have zones and hosts, and node2 has the side directory node2-side, which was at another path.
	format5FixturePath = "testdata/format5.zip"
)

// fixtureVersionBase is the first setting version of group ID 2.
const fixtureVersionBase = 0x3c6ef372fe94f

var (
	// fixtureAddresses are those of the nodes from format 2 on. They are names on the in-memory network.
	fixtureAddresses = []string{"127.0.0.1:17420", "127.0.0.1:17421", "127.0.0.1:17422"}
	fixturePayload   = bytes.Repeat([]byte("sideloaded record "), 60_000)
	// fixtureRecords are the records of the group "events" of format 1 from offset 2 on.
	fixtureRecords = [][]byte{[]byte("third of a batch"), fixturePayload, {}, []byte("state"), []byte("in the WAL")}
)

// runFixtureCluster checks a copy of a fixture with Fsck, and runs test on its nodes. Their
// clocks start at the fixture's modification time, so that its keys do not expire.
func runFixtureCluster(t *testing.T, path string, addresses []string, test func(*testCluster, *placement.Service)) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	root := t.TempDir()
	require.NoError(t, os.CopyFS(root, archive))
	c := newCluster(t, func(n *testNode) {
		n.baseFS, n.options.Directory, n.options.Clock = vfs.Default, filepath.Join(root, n.options.Address), &clock.Wall{}
		if _, err := os.Stat(n.options.Directory + "-side"); err == nil {
			n.options.SideDirectory = n.options.Directory + "-side"
		}
		n.options.Clock.SetOffset(time.Until(archive.File[0].Modified))
		n.options.Address = addresses[len(n.cluster.nodes)]
		n.options.Dial = n.cluster.network.NewDialer(n.options.Address)
	})
	for _, n := range c.nodes {
		if n.options.SideDirectory != "" {
			n.start() // It records the side directory's new path, which Fsck needs.
		}
	}
	c.requireCleanStop()
	c.startNodes()
	cluster, stopPlacement := c.startPlacement(addresses)
	defer stopPlacement()
	test(c, cluster)
	for _, n := range c.nodes {
		require.Empty(t, n.FormerStoreIDs())
	}
}

// startPlacement runs placement on every node, and returns the first node's service.
func (c *testCluster) startPlacement(join []string, options ...func(*placement.Config)) (first *placement.Service, stop func()) {
	network := memnet.New()
	var stops []func()
	for _, n := range c.nodes {
		address := n.options.Address
		config := placement.Config{
			Node: n.Node, Address: address, Join: join, Logger: n.options.Logger,
			DialOptions: []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(network.NewDialer(address))},
		}
		for _, applyOption := range options {
			applyOption(&config)
		}
		service, err := placement.Start(config)
		require.NoError(c.t, err)
		listener, err := network.Listen(address)
		require.NoError(c.t, err)
		server := grpc.NewServer()
		service.Register(server)
		go func() { _ = server.Serve(listener) }() // Stop ends it.
		if stops = append(stops, server.Stop, service.Close); first == nil {
			first = service
		}
	}
	_, err := first.Init(c.t.Context(), &api.InitRequest{})
	require.NoError(c.t, err)
	return first, func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func appendBatch(g testGroup, request *api.AppendRequest) *api.AppendResponse {
	request.GroupId = g.id
	responses := make(chan *api.AppendResponse, 1)
	g.getLeader().Append(request, func(response *api.AppendResponse) { responses <- response })
	response := <-responses
	require.Nil(g.t, response.Error)
	return response
}

func makeFixtureBatch() *api.AppendRequest {
	return &api.AppendRequest{
		Records: []*api.NewRecord{{Data: []byte("second of a batch")}, {Data: fixtureRecords[0], Metadata: []byte("metadata")}},
		Options: &api.AppendOptions{Producer: &api.Producer{Id: 9, Sequence: 1}},
	}
}

func TestFormat1Fixture(t *testing.T) {
	runFixtureCluster(t, format1FixturePath, []string{"node0", "node1", "node2"}, func(c *testCluster, cluster *placement.Service) {
		leader := testGroup{c, 2}.getLeader()
		page, err := leader.ListKeys(t.Context(), &api.ListKeysRequest{GroupId: 2})
		require.NoError(t, err)
		require.True(t, page.LastRecordFromVersion_1)
		checkFixtureGroups(t, c, fixtureRecords, 39, nil)
		require.True(t, appendBatch(testGroup{c, 2}, makeFixtureBatch()).Duplicate)
		checkFixtureCatalog(t.Context(), t, cluster, 5)
	})
}

func TestFormat2Fixture(t *testing.T) {
	runFixtureCluster(t, format2FixturePath, fixtureAddresses, func(c *testCluster, cluster *placement.Service) {
		records := [][]byte{[]byte("rewritten"), fixturePayload, {}, []byte("state"), []byte("after the checkpoint")}
		checkFixtureGroups(t, c, records, 42, nil)
		events, files, lines := testGroup{c, 2}, testGroup{c, 5}, testGroup{c, 6}
		require.True(t, events.appendWithOptions(records[4], &api.AppendOptions{IdempotencyKey: "replayed", Epoch: 5}).Duplicate)

		files.requireRecordsOnAll(0, fixturePayload, []byte("small"))
		for name, data := range map[string][]byte{"payload": fixturePayload, "small": []byte("small")} {
			options := makeImportOptions("job", name)
			options.ImportFile.Source = []byte("/tmp/fixture/input/" + name)
			require.True(t, files.appendWithOptions(data, options).Duplicate)
		}
		require.Equal(t, api.ImportCheck_STATE_CONFLICT, files.checkImport("job", "small", "changed"))

		checkFixtureLines(t, lines)
		checkFixtureCatalog(t.Context(), t, cluster, 7)
	})
}

func TestFormat3Fixture(t *testing.T) { checkFixtureWithFileIDs(t, format3FixturePath, nil) }

func TestFormat4Fixture(t *testing.T) {
	checkFixtureWithFileIDs(t, format4FixturePath, new(uint64(fixtureVersionBase+2)))
}

func TestFormat5Fixture(t *testing.T) {
	checkFixtureWithFileIDs(t, format5FixturePath, new(uint64(fixtureVersionBase+2)))
	runFixtureCluster(t, format5FixturePath, fixtureAddresses, func(c *testCluster, cluster *placement.Service) {
		require.Len(t, c.nodes[2].listSideFiles(), 2)
		_, status := testGroup{c, 5}.findLeader()
		require.Equal(t, api.Placement_PLACEMENT_MANUAL, status.Placement)
		require.EventuallyWithT(t, func(check *assert.CollectT) {
			jobs, err := cluster.ListJobs(t.Context(), &api.ListJobsRequest{})
			require.NoError(check, err)
			var settings []string
			for _, job := range jobs.Jobs {
				settings = append(settings, fmt.Sprint(job.JobId, " ", job.State.Label(), " ", job.Weight, " ", job.MaxBytesPerSecond))
			}
			require.Subset(check, settings, []string{"backfill paused 3 1048576", "obsolete cancelled 1 0"})
		}, time.Minute, 10*time.Millisecond)
	})
}

func TestFormat4ImportFixture(t *testing.T) {
	runFixtureCluster(t, format4ImportFixturePath, fixtureAddresses, func(c *testCluster, _ *placement.Service) {
		files := testGroup{c, 2}
		files.requireRecordsOnAll(0, []byte("small"))
		// The records of the file's last location are no candidates.
		request := &api.CheckImportRequest{GroupId: files.id, JobId: "job", Lookups: []*api.ImportLookup{{Digest: api.ComputeDigest([]byte("small"))}}}
		var response *api.CheckImportResponse
		require.Eventually(t, func() bool {
			response, _ = files.getLeader().CheckImport(t.Context(), request)
			return response != nil
		}, time.Minute, 10*time.Millisecond, "the cluster must activate version 5 and index its records")
		require.Len(t, response.Candidates, 1)
		saved := response.Candidates[0].File
		require.Equal(t, uint64(15640351374708066609), saved.FileSystemId)
		require.True(t, files.appendWithOptions([]byte("small"), &api.AppendOptions{JobId: "job", ImportFile: &api.ImportFile{Name: saved.Name, Source: saved.Source}}).Duplicate)
	})
}

func checkFixtureWithFileIDs(t *testing.T, path string, settingVersion *uint64) {
	runFixtureCluster(t, path, fixtureAddresses, func(c *testCluster, cluster *placement.Service) {
		records := [][]byte{[]byte("checkpointed"), fixturePayload, {}, []byte("state"), []byte("after the checkpoint")}
		checkFixtureGroups(t, c, records, 45, settingVersion)
		events, files, lines := testGroup{c, 2}, testGroup{c, 5}, testGroup{c, 6}
		require.True(t, events.appendWithOptions(records[4], &api.AppendOptions{IdempotencyKey: "replayed", Epoch: 5}).Duplicate)

		files.requireRecordsOnAll(0, fixturePayload, []byte("small"))
		query := &api.ImportQuery{File: &api.ImportFile{Name: []byte("small"), NameIsId: true}, Metadata: []byte("small"), Digest: api.ComputeDigest([]byte("small"))}
		response, err := files.getLeader().CheckImport(t.Context(), &api.CheckImportRequest{GroupId: files.id, JobId: "job", Files: []*api.ImportQuery{query}})
		require.NoError(t, err)
		require.Equal(t, api.ImportCheck_STATE_SAVED, response.Files[0].State)

		checkFixtureLines(t, lines)
		checkFixtureCatalog(t.Context(), t, cluster, 7)
	})
}

func checkFixtureLines(t *testing.T, lines testGroup) {
	for offset := range uint64(100) {
		lines.requireRecordsOnAll(offset, fmt.Append(nil, offset))
	}
	require.Equal(t, uint64(100), lines.getStreamEnd().GetEndPosition())
}

func checkFixtureGroups(t *testing.T, c *testCluster, records [][]byte, inlineBytes uint64, settingVersion *uint64) {
	events, sealed := testGroup{c, 2}, testGroup{c, 3}
	events.requireRecordsOnAll(2, records...)
	leader, status := events.findLeader()
	status.Leader, status.Replicas, status.Term = "", nil, 0
	expected := &api.GroupStatus{
		Group: "events", GroupId: 2, FirstOffset: 2, NextOffset: 7, InlineBytes: inlineBytes, SideBytes: 1_080_000, LogSizeBytes: 1_080_000 + inlineBytes, SideFileCount: 1,
		Epoch: 5, Cursors: []*api.Cursor{{Name: "reader", Offset: 4}}, Snapshot: &api.Snapshot{Offset: 5, CoversBefore: 3}, Retention: &api.Retention{MaxBytes: 1 << 25},
		SettingVersion: cmp.Or(settingVersion, new(replica.ComputeVersionBase(2))),
	}
	require.Equal(t, expected.String(), status.String())
	page, err := leader.Read(t.Context(), &api.ReadRequest{Group: "events", FromOffset: 2})
	require.NoError(t, err)
	require.Equal(t, "metadata", string(page.Records[0].Metadata))
	for key, offset := range map[string]uint64{"truncated": 0, "payload": 3} {
		response := events.appendWithOptions(fixturePayload, &api.AppendOptions{IdempotencyKey: key})
		require.True(t, response.Duplicate)
		require.Equal(t, offset, response.Offset)
	}
	require.Equal(t, uint64(7), events.appendWithOptions(fixturePayload, &api.AppendOptions{Epoch: 5}).Offset)

	sealed.requireRecordsOnAll(0, []byte("last"))
	_, err = sealed.tryAppend([]byte("refused"), nil)
	requireCode(t, api.Code_CODE_SEALED, err)
}

func checkFixtureCatalog(ctx context.Context, t *testing.T, cluster *placement.Service, nextGroupID uint64) {
	routes, err := cluster.CreateGroups(ctx, &api.CreateGroupsRequest{Groups: []string{"events", "sealed", "deleted"}})
	require.NoError(t, err)
	for index, expectedID := range []uint64{2, 3, nextGroupID} {
		require.Equal(t, expectedID, routes.Routes[index].GroupId)
	}
	status, err := cluster.GetClusterStatus(ctx, &api.GetClusterStatusRequest{})
	require.NoError(t, err)
	require.Len(t, status.Nodes, 3)
	require.Equal(t, uint64(1<<30), status.DefaultRetention.MaxBytes)
}

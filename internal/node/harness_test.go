package node

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/memnet"
)

const (
	testClusterID = 7
	waitTimeout   = 2 * time.Minute
	pollInterval  = 50 * time.Millisecond
	// payloadBytes spans two chunks.
	payloadBytes = 1<<20 + 4321
)

// testCluster is three nodes on an in-memory network, without placement.
type testCluster struct {
	t           *testing.T
	network     *memnet.Network
	nodes       []*testNode
	nextGroupID uint64
}

// testNode is one data directory and the Node that last opened it.
type testNode struct {
	*Node
	cluster *testCluster
	// baseFS, options and wrapConn apply at the next start.
	baseFS   vfs.FS
	options  Config
	wrapConn func(accepted net.Conn) net.Conn
	faults   *faultfs.FS
	listener net.Listener
	serving  sync.WaitGroup
	// hasNoFaultLayer is for a real file system, whose unlinked files the fault layer would keep open.
	hasNoFaultLayer bool
}

type nodeOption func(*testNode)

func withRealDirectory(n *testNode) {
	n.baseFS, n.options.Directory = vfs.Default, n.cluster.t.TempDir()+"/data"
}

func skipLargeDataInRaceBuild(t *testing.T) {
	if isRaceBuild {
		t.Skip("the race detector needs minutes for this much data; the build without it runs this test")
	}
}

// runCluster runs test on virtual time, with nodes on in-memory file systems by default.
func runCluster(t *testing.T, test func(*testing.T, *testCluster), options ...nodeOption) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, options...)
		c.startNodes()
		c.joinNodes()
		test(t, c)
	})
}

func (c *testCluster) joinNodes() { c.joinNodesAtVersion(pb.MaxClusterVersion) }

func (c *testCluster) joinNodesAtVersion(version uint32) {
	for _, n := range c.nodes {
		require.NoError(c.t, n.SetClusterID(testClusterID))
		require.NoError(c.t, n.RaiseClusterVersion(0, version))
		for _, peer := range c.nodes {
			require.NoError(c.t, n.SetAddresses(map[uint64]string{peer.StoreID(): peer.options.Address}))
		}
	}
}

func newCluster(t *testing.T, options ...nodeOption) *testCluster {
	c := &testCluster{t: t, network: memnet.New(), nextGroupID: 2}
	for index := range 3 {
		address := fmt.Sprintf("node%d", index)
		logger := slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", address)
		n := &testNode{cluster: c, baseFS: vfs.NewMem(), options: Config{Directory: "/data", Address: address, Dial: c.network.NewDialer(address), Logger: logger}}
		n.wrapConn = func(accepted net.Conn) net.Conn { return accepted }
		if isRaceBuild {
			n.options.WorkerCount = 4 // .ci/run sets GOMAXPROCS=1, and one worker would hide the races between workers.
		}
		for _, option := range options {
			option(n)
		}
		if strings.HasPrefix(t.Name(), "TestWithSideDirectory/") {
			withSideDirectory(n)
		}
		c.nodes = append(c.nodes, n)
	}
	t.Cleanup(c.stopNodes)
	return c
}

func (c *testCluster) startNodes() {
	for _, n := range c.nodes {
		n.start()
	}
}

func (c *testCluster) stopNodes() {
	for _, n := range c.nodes {
		n.stop()
	}
}

func (n *testNode) start() {
	n.cluster.t.Helper()
	n.faults = faultfs.New(n.baseFS, 1)
	n.open()
}

// open keeps the fault layer, so what the previous Node did not sync stays unsynced.
func (n *testNode) open() {
	n.cluster.t.Helper()
	require.NoError(n.cluster.t, n.tryOpen())
}

func (n *testNode) tryOpen() error {
	if n.options.FS = n.faults; n.hasNoFaultLayer {
		n.options.FS = n.baseFS
	}
	opened, err := Open(n.options)
	if err != nil {
		return err
	}
	listener, err := n.cluster.network.Listen(n.options.Address)
	require.NoError(n.cluster.t, err)
	n.Node, n.listener = opened, listener
	wrapConn := n.wrapConn
	n.serving.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			n.serving.Go(func() { opened.ServePeer(wrapConn(conn)) })
		}
	})
	return nil
}

func (n *testNode) stop() {
	if n.listener == nil {
		return
	}
	n.setFaults(faultfs.Faults{})
	require.NoError(n.cluster.t, n.listener.Close())
	require.NoError(n.cluster.t, n.Close())
	n.serving.Wait()
	n.listener = nil
}

func (n *testNode) restart() {
	n.stop()
	n.start()
}

func (n *testNode) setFaults(faults faultfs.Faults) {
	require.NoError(n.cluster.t, n.faults.SetFaults(faults))
}

func (n *testNode) takeCrashImage(seed uint64) vfs.FS {
	image, err := n.faults.CrashImage(seed)
	require.NoError(n.cluster.t, err)
	return image
}

// getPath returns the path of an entry of the data directory, or of the side directory if that has it instead.
func (n *testNode) getPath(name string) string {
	if n.options.SideDirectory != "" && strings.HasPrefix(name, "side") {
		return n.options.SideDirectory + "/" + name
	}
	return n.options.Directory + "/" + name
}

func (n *testNode) listSideFiles() []string {
	names, err := n.baseFS.List(n.getPath("side"))
	require.NoError(n.cluster.t, err)
	slices.Sort(names)
	return names
}

// writeFile changes a file of the data directory without the node's knowledge.
func (n *testNode) writeFile(name string, offset int64, data []byte) {
	file, err := n.baseFS.OpenReadWrite(n.getPath(name), vfs.WriteCategoryUnspecified)
	require.NoError(n.cluster.t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(n.cluster.t, err)
	require.NoError(n.cluster.t, file.Close())
}

func (c *testCluster) listOthers(excluded *testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == excluded })
}

func (c *testCluster) isolateNode(isolated *testNode) {
	for _, n := range c.listOthers(isolated) {
		c.network.Partition(isolated.options.Address, n.options.Address)
	}
}

func (c *testCluster) waitForSideFiles(expectedCount int) {
	c.t.Helper()
	for _, n := range c.nodes {
		waitUntil(c.t, fmt.Sprintf("%s has %d side files", n.options.Address, expectedCount), func() bool { return len(n.listSideFiles()) == expectedCount })
	}
}

// requireCleanStop stops the nodes and checks their directories.
func (c *testCluster) requireCleanStop() {
	c.t.Helper()
	c.stopNodes()
	for _, n := range c.nodes {
		report, err := Fsck(n.baseFS, n.options.Directory)
		require.NoError(c.t, err)
		require.Empty(c.t, report.Errors)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func requireCode(t *testing.T, expected api.Code, err error) {
	t.Helper()
	require.Equal(t, expected, api.GetCode(err), "error: %v", err)
}

func generateData(seed byte, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// testGroup addresses one group of a testCluster.
type testGroup struct {
	*testCluster
	id uint64
}

// createGroup returns a group whose first leader is node 0.
func (c *testCluster) createGroup() testGroup {
	g := c.startGroup()
	g.moveLeader(c.nodes[0])
	return g
}

// startGroup returns a group in which node 0 has started to campaign.
func (c *testCluster) startGroup() testGroup {
	g := testGroup{c, c.nextGroupID}
	c.nextGroupID++
	descriptor := catalog.NewDescriptor(g.id, fmt.Sprintf("group%d", g.id), []uint64{c.nodes[0].StoreID(), c.nodes[1].StoreID(), c.nodes[2].StoreID()})
	for _, n := range c.nodes {
		require.NoError(c.t, n.CreateReplicas(c.t.Context(), []*pb.Descriptor{descriptor}))
	}
	c.nodes[0].Campaign([]uint64{g.id})
	return g
}

func (g testGroup) getStatus(n *testNode, consistency api.Consistency) (*api.GroupStatus, error) {
	ctx, cancel := context.WithTimeout(g.t.Context(), time.Second)
	defer cancel()
	return n.GetGroup(ctx, &api.GetGroupRequest{GroupId: g.id, Consistency: consistency})
}

// findLeader waits until a node answers a linearizable read.
func (g testGroup) findLeader() (leader *testNode, status *api.GroupStatus) {
	g.t.Helper()
	waitUntil(g.t, "the group has a leader", func() bool {
		return slices.ContainsFunc(g.nodes, func(n *testNode) bool {
			status, _ = g.getStatus(n, api.Consistency_CONSISTENCY_LEADER)
			leader = n
			return status != nil
		})
	})
	return leader, status
}

func (g testGroup) getLeader() *testNode {
	g.t.Helper()
	leader, _ := g.findLeader()
	return leader
}

func (g testGroup) getFirstOffset() uint64 {
	g.t.Helper()
	_, status := g.findLeader()
	return status.FirstOffset
}

func (g testGroup) moveLeader(successor *testNode) {
	g.t.Helper()
	waitUntil(g.t, successor.options.Address+" leads", func() bool {
		leader := g.getLeader()
		if leader != successor {
			_ = leader.TransferLeader(g.t.Context(), g.id, successor.StoreID()) // The next poll retries.
		}
		return leader == successor
	})
}

func (g testGroup) tryAppend(data []byte, options *api.AppendOptions) (*api.AppendResponse, error) {
	header := &api.UploadHeader{GroupId: g.id, SizeBytes: new(uint64(len(data))), Options: options}
	return g.getLeader().AppendFrom(g.t.Context(), header, bytes.NewReader(data))
}

func (g testGroup) appendRecords(records ...[]byte) {
	g.t.Helper()
	for _, data := range records {
		_, err := g.tryAppend(data, nil)
		require.NoError(g.t, err)
	}
}

func (g testGroup) appendWithOptions(data []byte, options *api.AppendOptions) *api.AppendResponse {
	g.t.Helper()
	response, err := g.tryAppend(data, options)
	require.NoError(g.t, err)
	return response
}

func (g testGroup) executeCommand(request *api.CommandRequest) {
	g.t.Helper()
	request.GroupId = g.id
	_, err := g.getLeader().Execute(g.t.Context(), request)
	require.NoError(g.t, err)
}

func (g testGroup) truncateBefore(offset uint64) {
	g.t.Helper()
	g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: offset}}})
}

func (g testGroup) setCursor(name string, offset uint64) {
	g.t.Helper()
	g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_SetCursor{SetCursor: &api.SetCursor{Name: name, Offset: offset}}})
}

func (g testGroup) setRetention(retention *api.Retention) {
	g.t.Helper()
	g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_SetRetention{SetRetention: retention}})
}

// readRecord returns the bytes that the replica on n emitted, even after an error.
func (g testGroup) readRecord(n *testNode, offset uint64, consistency api.Consistency) (data []byte, err error) {
	ctx, cancel := context.WithTimeout(g.t.Context(), 10*time.Second)
	defer cancel()
	err = n.ReadRecord(ctx, &api.ReadRecordRequest{GroupId: g.id, Offset: offset, Consistency: consistency}, func(response *api.ReadRecordResponse) error {
		data = append(data, response.Data...)
		return nil
	})
	return data, err
}

// requireRecords waits until the replica on n serves each record, and compares it.
func (g testGroup) requireRecords(n *testNode, firstOffset uint64, records ...[]byte) {
	g.t.Helper()
	for index, expected := range records {
		offset := firstOffset + uint64(index)
		waitUntil(g.t, fmt.Sprintf("%s serves offset %d", n.options.Address, offset), func() bool {
			data, err := g.readRecord(n, offset, api.Consistency_CONSISTENCY_FOLLOWER)
			require.True(g.t, bytes.HasPrefix(expected, data), "offset %d has wrong bytes", offset)
			return err == nil && len(data) == len(expected)
		})
	}
}

func (g testGroup) requireRecordsOnAll(firstOffset uint64, records ...[]byte) {
	g.t.Helper()
	for _, n := range g.nodes {
		g.requireRecords(n, firstOffset, records...)
	}
}

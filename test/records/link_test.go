package records

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// linkCluster has the group "g", and one export directory and one consumer for each node.
type linkCluster struct {
	*devcluster.Cluster
	t                 *testing.T
	shell             clitest.Shell
	exportDirectories []string
	groups            []*client.Group
}

func startLinkCluster(t *testing.T, config devcluster.Config) *linkCluster {
	c := &linkCluster{t: t}
	config.ConfigureNode = func(index int, _ string) (devcluster.NodeOptions, error) {
		c.exportDirectories = append(c.exportDirectories, filepath.Join(t.TempDir(), "export"))
		return devcluster.NodeOptions{ExtraArgs: []string{"--export-dir", c.exportDirectories[index]}}, nil
	}
	c.shell, c.Cluster = clitest.StartCluster(t, config)
	c.shell.Run("group", "create", "g")
	for _, node := range c.Nodes {
		c.groups = append(c.groups, openLinkGroup(t, c.Addresses(), node.Address))
	}
	return c
}

func openLinkGroup(t *testing.T, addresses []string, localAddress string, options ...grpc.DialOption) *client.Group {
	group, err := devtest.NewClient(t, client.Config{Addresses: addresses, LocalAddress: localAddress, DialOptions: options}).OpenGroup(t.Context(), "g")
	require.NoError(t, err)
	return group
}

// interceptLink calls handle instead of sending a LinkRecord request.
func interceptLink(handle func(*api.LinkRecordRequest) error) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if linkRequest, isLink := request.(*api.LinkRecordRequest); isLink {
			return handle(linkRequest)
		}
		return invoke(ctx, method, request, response, conn, options...)
	})
}

func appendLinkRecord(t *testing.T, group *client.Group, data string) *api.Record {
	result, err := group.Append(t.Context(), []byte(data))
	require.NoError(t, err)
	page, err := group.Read(t.Context(), result.Offset, client.ReadOptions{MaxRecords: 1})
	require.NoError(t, err)
	return page.Records[0]
}

// requireMethod calls LinkRecord, and checks the file and that no marker is left.
func requireMethod(t *testing.T, group *client.Group, record *api.Record, path string, method client.LinkMethod, reasonPattern string) {
	t.Helper()
	result, err := group.LinkRecord(t.Context(), record, path)
	require.NoError(t, err)
	require.Equal(t, method, result.Method, result.CopyReason)
	require.Regexp(t, reasonPattern, result.CopyReason)
	require.Equal(t, record.Digest, api.ComputeDigest([]byte(clitest.ReadFile(t, path))))
	markers, _ := filepath.Glob(filepath.Join(filepath.Dir(path), api.LinkMarkerPrefix+"*"))
	require.Empty(t, markers)
}

func (c *linkCluster) getPath(nodeIndex int, name string) string {
	return filepath.Join(c.exportDirectories[nodeIndex], name)
}

func (c *linkCluster) listSideFiles(nodeIndex int) []string {
	paths, _ := filepath.Glob(filepath.Join(c.Nodes[nodeIndex].Directory, "side", "*.payload"))
	return paths
}

func isSameFile(path, otherPath string) bool {
	info, _ := os.Stat(path)
	otherInfo, _ := os.Stat(otherPath)
	return os.SameFile(info, otherInfo)
}

func TestLinkOnEveryReplicaOutlivesTruncation(t *testing.T) {
	devtest.RunInParallel(t)
	c := startLinkCluster(t, devcluster.Config{})
	data := clitest.GenerateData(1, 9<<20) // The unlinker shortens a file of this size first.
	record := appendLinkRecord(t, c.groups[0], data)
	for i, group := range c.groups {
		requireMethod(t, group, record, c.getPath(i, "a"), client.MethodLinked, "^$")
		require.True(t, isSameFile(c.getPath(i, "a"), c.listSideFiles(i)[0]))
		requireMethod(t, group, record, c.getPath(i, "a"), client.MethodExisting, "^$")
	}
	require.EqualValues(t, len(data), c.shell.GetGroupStatus("g").SideBytes)
	c.shell.Run("verify")

	// This consumer keeps only a descriptor, and its node forgets that it has linked the file.
	file, err := os.Open(c.getPath(0, "a"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.Remove(file.Name()))
	devtest.KillNodes(t, c.Nodes[0])
	devtest.StartNodes(t, c.Nodes[0])

	c.shell.Run("truncate", "g", "--before", "1")
	for i, group := range c.groups {
		clitest.WaitUntil(t, "the side file is removed", func() bool { return len(c.listSideFiles(i)) == 0 })
		if i > 0 {
			requireMethod(t, group, record, c.getPath(i, "a"), client.MethodExisting, "^$")
		}
		_, err := group.LinkRecord(t.Context(), record, c.getPath(i, "b"))
		require.Equal(t, api.Code_CODE_TRUNCATED, api.GetCode(err))
		require.NoFileExists(t, c.getPath(i, "b"))
	}
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.True(t, data == string(content), "the open file has changed, and has %d bytes", len(content))
	require.Zero(t, c.shell.GetGroupStatus("g").LogSizeBytes)
	c.shell.Run("verify")
}

func TestLinkFallsBackToACopy(t *testing.T) {
	devtest.RunInParallel(t)
	c := startLinkCluster(t, devcluster.Config{})
	group := c.groups[0]
	inline, record := appendLinkRecord(t, group, "small"), appendLinkRecord(t, group, clitest.GenerateData(1, clitest.SideloadedBytes))
	requireMethod(t, group, inline, c.getPath(0, "inline"), client.MethodCopied, "inline")
	requireMethod(t, group, inline, c.getPath(0, "inline"), client.MethodExisting, "^$")
	requireMethod(t, group, record, c.getPath(1, "outside"), client.MethodCopied, "not below the --export-dir")
	requireMethod(t, openLinkGroup(t, c.Addresses(), ""), record, c.getPath(0, "no-address"), client.MethodCopied, "LocalAddress")

	t.Run("another volume", func(t *testing.T) {
		directory := devtest.MountVolume(t, "ext4")
		devtest.KillNodes(t, c.Nodes[1])
		c.Nodes[1].Command[slices.Index(c.Nodes[1].Command, "--export-dir")+1] = directory
		devtest.StartNodes(t, c.Nodes[1])
		requireMethod(t, openLinkGroup(t, c.Addresses(), c.Nodes[1].Address), record, filepath.Join(directory, "a"), client.MethodCopied, "another volume")
	})
	t.Run("no export directory, paused or down", func(t *testing.T) {
		require.NoError(t, c.Nodes[1].Kill())
		flagIndex := slices.Index(c.Nodes[1].Command, "--export-dir")
		c.Nodes[1].Command = slices.Delete(c.Nodes[1].Command, flagIndex, flagIndex+2)
		devtest.StartNodes(t, c.Nodes[1])
		group := openLinkGroup(t, c.Addresses(), c.Nodes[1].Address)
		requireMethod(t, group, record, c.getPath(1, "unset"), client.MethodCopied, "has no --export-dir")
		require.NoError(t, c.Nodes[1].Pause())
		requireMethod(t, group, record, c.getPath(1, "paused"), client.MethodCopied, "no answer|timeout")
		devtest.KillNodes(t, c.Nodes[1])
		requireMethod(t, openLinkGroup(t, c.Addresses(), c.Nodes[1].Address), record, c.getPath(1, "down"), client.MethodCopied, "no answer|unavailable")
		devtest.StartNodes(t, c.Nodes[1])
	})
	t.Run("no local replica", func(t *testing.T) {
		node, err := c.AddNode(t.Context())
		require.NoError(t, err)
		requireMethod(t, openLinkGroup(t, c.Addresses(), node.Address), record, c.getPath(3, "a"), client.MethodCopied, "not_found")
	})
}

// The first attempt is refused, the answer to the second is lost, and the third waits until 3 pings have failed.
func TestLinkWaitsForASlowLocalNode(t *testing.T) {
	devtest.RunInParallel(t)
	c := startLinkCluster(t, devcluster.Config{})
	record := appendLinkRecord(t, c.groups[0], clitest.GenerateData(1, clitest.SideloadedBytes))
	var attemptCount, failedPingCount atomic.Int64
	hasFailedPings := make(chan struct{})
	group := openLinkGroup(t, c.Addresses(), c.Nodes[0].Address, grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if _, isPing := request.(*grpc_health_v1.HealthCheckRequest); isPing && attemptCount.Load() > 0 && failedPingCount.Load() < 3 {
				if failedPingCount.Add(1) == 3 {
					close(hasFailedPings)
				}
				return status.Error(codes.DeadlineExceeded, "injected timeout")
			}
			if _, isLink := request.(*api.LinkRecordRequest); isLink {
				switch attemptCount.Add(1) {
				case 1:
					return api.Refusedf(api.Code_CODE_OVERLOADED, "injected overload")
				case 2:
					_ = invoke(ctx, method, request, response, conn, options...)
					return api.Unknownf(api.Code_CODE_UNAVAILABLE, "injected loss of the answer")
				}
				select {
				case <-hasFailedPings:
				case <-ctx.Done():
				}
			}
			return invoke(ctx, method, request, response, conn, options...)
		}))
	requireMethod(t, group, record, c.getPath(0, "a"), client.MethodLinked, "^$")
	require.EqualValues(t, 3, failedPingCount.Load())
}

// The local node cannot store side files, so it answers pings and never reaches the new records.
func TestLinkWaitsOnceForALaggingLocalNode(t *testing.T) {
	devtest.RunInParallel(t)
	c := startLinkCluster(t, devcluster.Config{FaultLayer: true})
	var firstTimeout atomic.Int64
	consumer := devtest.NewClient(t, client.Config{Addresses: c.Addresses(), LocalAddress: c.Nodes[0].Address, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if deadline, _ := ctx.Deadline(); method == api.Log_LinkRecord_FullMethodName {
				firstTimeout.CompareAndSwap(0, int64(time.Until(deadline)))
			}
			return invoke(ctx, method, request, response, conn, options...)
		})}})
	groups, err := consumer.CreateGroups(t.Context(), []string{"current", "lagging", "also-lagging"}, 3)
	require.NoError(t, err)
	records := make([]*api.Record, len(groups))
	// linkRecord also reports whether the call would have waited for over a second.
	linkRecord := func(index int) (method client.LinkMethod, hasLongTimeout bool) {
		firstTimeout.Store(0)
		path := c.getPath(0, rand.Text())
		result, err := groups[index].LinkRecord(t.Context(), records[index], path)
		require.NoError(t, err)
		require.Equal(t, records[index].Digest, api.ComputeDigest([]byte(clitest.ReadFile(t, path))))
		return result.Method, firstTimeout.Load() > int64(time.Second)
	}
	waitUntilLinked := func(index int) {
		clitest.WaitUntil(t, "the record is linked", func() bool {
			method, _ := linkRecord(index)
			return method == client.MethodLinked
		})
	}
	requireResult := func(index int, expectedMethod client.LinkMethod, expectsLongTimeout bool) {
		t.Helper()
		method, hasLongTimeout := linkRecord(index)
		require.Equal(t, []any{expectedMethod, expectsLongTimeout}, []any{method, hasLongTimeout})
	}
	for index, group := range groups {
		clitest.WaitUntil(t, "another node leads", func() bool {
			_, err := group.MoveLeader(t.Context(), c.Nodes[1].Address)
			return err == nil
		})
		records[index] = appendLinkRecord(t, group, clitest.GenerateData(byte(index), clitest.SideloadedBytes))
		if index == 0 {
			waitUntilLinked(0)
			rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "side/*", Error: faultfs.Errno("ENOSPC")}
			require.NoError(t, c.Nodes[0].SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{rule}}))
		}
	}

	requireResult(1, client.MethodCopied, true)
	requireResult(2, client.MethodCopied, false)
	waitUntilLinked(0)
	requireResult(1, client.MethodCopied, false)

	require.NoError(t, c.Nodes[0].SetDiskFaults(t.Context(), faultfs.Faults{}))
	waitUntilLinked(1)
	requireResult(1, client.MethodLinked, true)
}

func TestLinkIsRefusedIfTheStickyBitProtectsIt(t *testing.T) {
	devtest.RunInParallel(t)
	if os.Geteuid() != 0 {
		t.Skip("only root can give the marker to another user")
	}
	c := startLinkCluster(t, devcluster.Config{})
	record := appendLinkRecord(t, c.groups[0], clitest.GenerateData(1, clitest.SideloadedBytes))
	require.NoError(t, os.Chmod(c.exportDirectories[0], os.ModeSticky|0o777))
	requireMethod(t, c.groups[0], record, c.getPath(0, "same-user"), client.MethodLinked, "^$")
	const otherUserID = 65534
	stub := api.NewLogClient(devtest.Dial(t, c.Nodes[0].Address))
	group := openLinkGroup(t, c.Addresses(), c.Nodes[0].Address, interceptLink(func(request *api.LinkRecordRequest) error {
		if err := os.Chown(request.MarkerPath, otherUserID, -1); err != nil {
			t.Skipf("user %d is not mapped: %v", otherUserID, err)
		}
		_, err := stub.LinkRecord(t.Context(), request)
		return err
	}))
	requireMethod(t, group, record, c.getPath(0, "other-user"), client.MethodCopied, "sticky bit")
	require.NoError(t, os.Chown(c.exportDirectories[0], otherUserID, -1))
	requireMethod(t, group, record, c.getPath(0, "directory-owner"), client.MethodLinked, "^$")
}

func TestLinkCopiesFromAnEarlierRelease(t *testing.T) {
	devtest.RunInParallel(t)
	shell, cluster := clitest.StartCluster(t, devcluster.Config{Binary: devtest.BuildRelease(t, devtest.FourthRelease)})
	shell.Run("group", "create", "g")
	group := openLinkGroup(t, cluster.Addresses(), cluster.Nodes[0].Address)
	record := appendLinkRecord(t, group, clitest.GenerateData(1, clitest.SideloadedBytes))
	requireMethod(t, group, record, filepath.Join(t.TempDir(), "a"), client.MethodCopied, "upgrade_required")
}

func TestLinkNeitherEscapesNorReplaces(t *testing.T) {
	devtest.RunInParallel(t)
	c := startLinkCluster(t, devcluster.Config{})
	record := appendLinkRecord(t, c.groups[0], clitest.GenerateData(1, clitest.SideloadedBytes))
	const marker = api.LinkMarkerPrefix + "x"
	export, outside := c.exportDirectories[0], filepath.Dir(c.exportDirectories[0])
	require.NoError(t, os.Mkdir(export+"2", 0o700))
	for _, directory := range []string{export, export + "2", outside} {
		clitest.WriteFile(t, directory, marker, "")
	}
	other := clitest.GenerateData(2, clitest.SideloadedBytes)
	clitest.WriteFile(t, export, "other", other)
	for name, target := range map[string]string{"absolute": outside, "relative": "..", "dangling": outside + "/a"} {
		require.NoError(t, os.Symlink(target, filepath.Join(export, name)))
	}
	stub := api.NewLogClient(devtest.Dial(t, c.Nodes[0].Address))
	requestLink := func(markerPath string, digest []byte) api.Code {
		_, err := stub.LinkRecord(t.Context(), &api.LinkRecordRequest{Group: "g", Digest: digest, MarkerPath: markerPath})
		return api.GetCode(err)
	}
	for _, directory := range []string{"", outside + "/", export + "2/", export + "/../", export + "/absolute/", export + "/relative/", export + "/other/", export + "/missing/"} {
		require.Equal(t, api.Code_CODE_INVALID_ARGUMENT, requestLink(directory+marker, record.Digest), directory)
	}
	require.Equal(t, api.Code_CODE_INVALID_ARGUMENT, requestLink("", record.Digest))
	for _, invalidMarker := range []string{"", ".", "..", "other", marker + "y", marker + "/../other"} {
		require.Equal(t, api.Code_CODE_INVALID_ARGUMENT, requestLink(export+"/"+invalidMarker, record.Digest), invalidMarker)
	}
	markerPath := export + "/" + marker
	require.Equal(t, api.Code_CODE_DIGEST_MISMATCH, requestLink(markerPath, nil))
	for _, name := range []string{"other", "dangling"} {
		require.NoError(t, os.Rename(export+"/"+name, markerPath+api.LinkSuffix))
		require.Equal(t, api.Code_CODE_CONFLICT, requestLink(markerPath, record.Digest), name)
		require.NoError(t, os.Rename(markerPath+api.LinkSuffix, export+"/"+name))
	}
	for _, name := range []string{"other", "dangling", "..", "."} {
		_, err := c.groups[0].LinkRecord(t.Context(), record, export+"/"+name)
		require.Equal(t, api.Code_CODE_CONFLICT, api.GetCode(err), name)
	}
	// This path is created after the client has checked that it is missing.
	group := openLinkGroup(t, c.Addresses(), c.Nodes[0].Address, interceptLink(func(request *api.LinkRecordRequest) error {
		clitest.WriteFile(t, export, "concurrent", other)
		_, err := stub.LinkRecord(t.Context(), request)
		assert.NoError(t, err)
		return err
	}))
	_, err := group.LinkRecord(t.Context(), record, export+"/concurrent")
	require.Equal(t, api.Code_CODE_CONFLICT, api.GetCode(err))
	require.True(t, other == clitest.ReadFile(t, export+"/other") && other == clitest.ReadFile(t, export+"/concurrent"))
	for _, directory := range []string{export, export + "2", outside} {
		require.NoFileExists(t, directory+"/a")
		links, _ := filepath.Glob(directory + "/*" + api.LinkSuffix)
		require.Empty(t, links)
	}
	require.Zero(t, requestLink(markerPath, record.Digest))
	require.True(t, isSameFile(markerPath+api.LinkSuffix, c.listSideFiles(0)[0]))

	for _, directory := range []string{outside, outside + "/data", outside + "/data/side", export + "/absolute"} {
		c.shell.RequireFailure("overlaps --dir", "serve", "--dir", outside+"/data", "--listen", "127.0.0.1:0", "--export-dir", directory)
	}
	c.shell.RequireFailure("not a directory", "serve", "--dir", outside+"/data", "--listen", "127.0.0.1:0", "--export-dir", export+"/other")
}

func TestAlteredLinkIsRepairedAndNotLinkedAgain(t *testing.T) {
	devtest.RunInParallel(t)
	c := startLinkCluster(t, devcluster.Config{})
	data := clitest.GenerateData(1, clitest.SideloadedBytes)
	record := appendLinkRecord(t, c.groups[0], data)
	for i, altered := range []string{clitest.GenerateData(2, clitest.SideloadedBytes), data[:100], data + "x"} {
		requireMethod(t, c.groups[i], record, c.getPath(i, "a"), client.MethodLinked, "^$")
		require.NoError(t, os.Chmod(c.getPath(i, "a"), 0o600))
		require.NoError(t, os.WriteFile(c.getPath(i, "a"), []byte(altered), 0o600))
		require.EqualValues(t, len(data), c.shell.GetGroupStatus("g").SideBytes)
		requireMethod(t, c.groups[i], record, c.getPath(i, "b"), client.MethodCopied, "damaged")
		clitest.WaitUntil(t, "the side file is repaired", func() bool { return clitest.ReadFile(t, c.listSideFiles(i)[0]) == data })
		require.True(t, altered == clitest.ReadFile(t, c.getPath(i, "a")), "the repair has written to the consumer's file")
	}
	c.shell.Run("verify")
}

// Each record is truncated while the consumers link it, and later uploads recycle the files that have no link.
func TestLinkRacesWithTruncationAndCrashes(t *testing.T) {
	devtest.RunInParallel(t)
	c := startLinkCluster(t, devcluster.Config{FaultLayer: true})
	var digests sync.Map
	var linkedCount atomic.Int64
	for round := range 90 {
		data := clitest.GenerateData(byte(round), []int{300 << 10, clitest.SideloadedBytes, 5 << 20}[round%3])
		record := appendLinkRecord(t, c.groups[0], data)
		var calls sync.WaitGroup
		for i := range 2 * len(c.groups) { // Two calls share each path.
			calls.Go(func() {
				time.Sleep(time.Duration(round%10*i) * time.Millisecond)
				ctx, cancel := context.WithTimeout(t.Context(), clitest.WaitTimeout)
				defer cancel()
				path := c.getPath(i/2, strconv.Itoa(round))
				result, err := c.groups[i/2].LinkRecord(ctx, record, path)
				if digests.LoadOrStore(path, record.Digest); err != nil {
					assert.Equal(t, api.Code_CODE_TRUNCATED, api.GetCode(err), err)
				} else if assert.FileExists(t, path) && result.Method == client.MethodLinked {
					linkedCount.Add(1)
				}
			})
		}
		calls.Go(func() {
			_, err := c.groups[0].Truncate(t.Context(), record.Offset+1, false)
			assert.NoError(t, err)
		})
		if node := c.Nodes[round/20%3]; round%20 == 11 {
			assert.NoError(t, node.PowerLoss(t.Context()))
			devtest.StartNodes(t, node)
		}
		calls.Wait()
	}
	for i := range c.Nodes {
		clitest.WaitUntil(t, "the side files are removed", func() bool { return len(c.listSideFiles(i)) == 0 })
	}
	for path, digest := range digests.Range {
		if content, err := os.ReadFile(path.(string)); !os.IsNotExist(err) {
			require.Equal(t, digest, api.ComputeDigest(content), path)
		}
	}
	t.Logf("%d calls linked", linkedCount.Load())
	require.Positive(t, linkedCount.Load())
	c.shell.Run("verify")
}

func TestReadWithLink(t *testing.T) {
	devtest.RunInParallel(t)
	c := startLinkCluster(t, devcluster.Config{})
	appendLinkRecord(t, c.groups[0], "small")
	appendLinkRecord(t, c.groups[0], clitest.GenerateData(1, clitest.SideloadedBytes))
	c.shell.RequireFailure("--link needs --output-dir", "read", "g", "--link")
	// The caller's own symbolic links and relative paths are resolved.
	c.shell.Directory = t.TempDir()
	require.NoError(t, os.Symlink(c.exportDirectories[0], filepath.Join(c.shell.Directory, "db")))
	args := []string{"read", "g", "--link", "--output-dir", "db/new"}
	require.Equal(t, fmt.Sprintf("0\tdb/new/%020d\tcopied\tthe record is inline\n1\tdb/new/%020d\tlinked\n", 0, 1), c.shell.Run(args...))
	require.True(t, isSameFile(c.getPath(0, fmt.Sprintf("new/%020d", 1)), c.listSideFiles(0)[0]))
	require.Equal(t, 2, strings.Count(c.shell.Run(append(args, "--json")...), `"method":"existing"`))
}

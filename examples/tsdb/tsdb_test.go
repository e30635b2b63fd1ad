package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// runMainVariable makes the test binary behave as the tsdb command.
const runMainVariable = "TSDB_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	devtest.Main(m)
}

// harness runs tsdb processes and sums the points that it generates.
type harness struct {
	t         *testing.T
	ctx       context.Context
	cluster   *devcluster.Cluster
	directory string
	// globalArgs precede every command.
	globalArgs []string
	input      io.Reader

	mutex  sync.Mutex
	random *rand.Rand
	// expected maps a point without its value to the sum of the values.
	expected map[point]int64
}

// process is a running tsdb command.
type process struct {
	*devcluster.Process
	output *bufio.Reader
	// queryURL is set for a replica.
	queryURL string
}

func (h *harness) start(args ...string) *process {
	reader, writer, err := os.Pipe()
	require.NoError(h.t, err)
	defer writer.Close()
	command := exec.Command(os.Args[0], slices.Concat([]string{"--addr", strings.Join(h.cluster.Addresses(), ",")}, h.globalArgs, args)...)
	command.Env = append(os.Environ(), runMainVariable+"=1", "TMPDIR="+h.directory)
	command.Stdin, command.Stdout, command.Stderr = h.input, writer, h.t.Output()
	started, err := devcluster.StartProcess(command)
	require.NoError(h.t, err)
	h.t.Cleanup(func() {
		_ = started.Kill()
		_ = reader.Close()
	})
	return &process{Process: started, output: bufio.NewReader(reader)}
}

func (h *harness) readLine(p *process) string {
	line, err := p.output.ReadString('\n')
	require.NoError(h.t, err)
	return strings.TrimSpace(line)
}

// run returns the output of a command that must succeed.
func (h *harness) run(args ...string) string {
	p := h.start(args...)
	defer context.AfterFunc(h.ctx, func() { _ = p.Kill() })()
	output, err := io.ReadAll(p.output)
	require.NoError(h.t, err)
	require.NoError(h.t, p.Wait(), "tsdb %s", args[0])
	return string(output)
}

func (h *harness) startReplica(name string) *process {
	p := h.start("replica", "--name", name, "--dir", filepath.Join(h.directory, name), "--checkpoint-interval", "100", "--snapshot-bytes", "8192")
	p.queryURL = h.readLine(p)
	return p
}

func (h *harness) generatePoints(pointCount int) []point {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	points := make([]point, pointCount)
	for i := range points {
		points[i] = point{Series: fmt.Sprintf("host%02d", h.random.IntN(40)), Time: h.random.Uint64N(1000)}
		value := 1 + h.random.Int64N(1<<50)
		h.expected[points[i]] += value
		points[i].Value = value
	}
	return points
}

// generateFiles returns CSV files whose SSTables are large enough to be sideloaded.
func (h *harness) generateFiles(prefix string, fileCount int) []string {
	var paths []string
	for i := range fileCount {
		var content strings.Builder
		rows := csv.NewWriter(&content)
		for _, p := range h.generatePoints(40000) {
			require.NoError(h.t, rows.Write(p.formatRow()))
		}
		rows.Flush()
		paths = append(paths, filepath.Join(h.directory, fmt.Sprintf("%s-%d.csv", prefix, i)))
		require.NoError(h.t, os.WriteFile(paths[i], []byte(content.String()), 0o644))
	}
	return paths
}

// startWriter makes small writes until the returned function is called, and at least minWriteCount.
func (h *harness) startWriter(root *keyRange, minWriteCount int) (stop func()) {
	running, cancel := context.WithCancel(h.ctx)
	var writer errgroup.Group
	writer.Go(func() error {
		for writeCount := 0; running.Err() == nil || writeCount < minWriteCount; writeCount++ {
			if err := root.write(h.ctx, h.generatePoints(3)); err != nil {
				return err
			}
		}
		return nil
	})
	return func() {
		cancel()
		require.NoError(h.t, writer.Wait())
	}
}

func (h *harness) findLeader(group *client.Group) *devcluster.Node {
	status, err := group.GetStatus(h.ctx, client.ReadOptions{})
	require.NoError(h.t, err)
	return h.cluster.FindNode(status.Leader)
}

func (h *harness) fetchPoints(replica *process) []point {
	request, err := http.NewRequestWithContext(h.ctx, http.MethodGet, replica.queryURL, nil)
	require.NoError(h.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(h.t, err)
	defer response.Body.Close()
	require.Equal(h.t, http.StatusOK, response.StatusCode)
	points, err := readPoints(response.Body)
	require.NoError(h.t, err)
	return points
}

// checkQuery compares a replica's whole content with the expected sums, and returns it.
func (h *harness) checkQuery(replica *process) []point {
	points := h.fetchPoints(replica)
	require.Equal(h.t, len(h.expected), len(points), "point count")
	for _, p := range points {
		require.Equal(h.t, h.expected[point{Series: p.Series, Time: p.Time}], p.Value, "series %s at time %d", p.Series, p.Time)
	}
	return points
}

func newHarness(t *testing.T, config devcluster.Config) *harness {
	t.Parallel()
	cluster := devtest.StartCluster(t, config)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return &harness{t: t, ctx: ctx, cluster: cluster, directory: t.TempDir(), random: rand.New(rand.NewPCG(1, 2)), expected: map[point]int64{}}
}

func TestReplicasAgreeAfterCrashesAndSplit(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	ctx, cluster := h.ctx, h.cluster
	c := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})
	root, err := openRange(ctx, c, "tsdb", "")
	require.NoError(t, err)
	earlyFiles := h.generateFiles("early", 4)
	replicaA, replicaB := h.startReplica("a"), h.startReplica("b")

	t.Log("importing while the leader and a replica are killed")
	stopWriter := h.startWriter(root, 250)
	importer := h.start(append([]string{"import", "--job-id", "night"}, earlyFiles...)...)
	h.readLine(importer)
	leader := h.findLeader(root.group)
	require.NoError(t, leader.Kill())
	require.NoError(t, replicaA.Kill())
	require.NoError(t, importer.Wait())
	replicaA = h.startReplica("a")
	require.NoError(t, leader.Restart(ctx))
	stopWriter()
	h.checkQuery(replicaA)
	h.checkQuery(replicaB)

	t.Log("killing the importer, splitting, and importing again")
	lateFiles := h.generateFiles("late", 8)
	stopWriter = h.startWriter(root, 0)
	importer = h.start(append([]string{"import", "--job-id", "night"}, lateFiles[:6]...)...)
	h.readLine(importer)
	require.NoError(t, importer.Kill())
	require.NoError(t, replicaB.Kill())
	h.run("split", "host20")
	replicaB = h.startReplica("b")
	children, err := root.waitForChildren(ctx)
	require.NoError(t, err)
	leader = h.findLeader(children[0].group)
	require.NoError(t, leader.Kill())
	output := h.run(append(append([]string{"import", "--job-id", "night"}, earlyFiles...), lateFiles...)...)
	require.Greater(t, strings.Count(output, "duplicate=true"), len(earlyFiles), output)
	require.Contains(t, output, "range=tsdb.1")
	require.NoError(t, replicaA.Kill())
	replicaA = h.startReplica("a")
	require.NoError(t, leader.Restart(ctx))
	stopWriter()
	h.startWriter(root, 250)()

	t.Log("starting a new replica after truncation")
	for _, r := range []*keyRange{root, children[0], children[1]} {
		require.Eventually(t, func() bool {
			_, err := r.group.Read(ctx, 0, client.ReadOptions{MaxRecords: 1})
			return api.GetCode(err) == api.Code_CODE_TRUNCATED
		}, time.Minute, pollInterval, "range %s was not truncated", r.group.Name())
	}
	replicaC := h.startReplica("c")
	answer := h.checkQuery(replicaA)
	require.Equal(t, answer, h.checkQuery(replicaB))
	require.Equal(t, answer, h.checkQuery(replicaC))
}

func TestFilesOfOneNameAndARestoredLogGiveRightSumsOrAnError(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	writeHostFile := func(rows string) string {
		path := filepath.Join(t.TempDir(), "points.csv")
		require.NoError(t, os.WriteFile(path, []byte(rows), 0o644))
		return path
	}
	first, second, third := writeHostFile("cpu,1,1\nmem,1,1\n"), writeHostFile("cpu,1,1\nmem,1,1\n"), writeHostFile("cpu,1,1\nmem,1,5\n")
	require.Error(t, h.start("import", "--job-id", "both", first, second).Wait())
	require.Error(t, h.start("import", first).Wait())
	h.run("import", "--job-id", "host1", first)
	h.run("split", "mem")
	h.run("import", "--job-id", "host1", first)
	h.run("import", "--job-id", "host2", second)
	h.run("import", "--job-id", "host3", third)
	require.Error(t, h.start("import", "--job-id", "host2", third).Wait())
	h.expected = map[point]int64{{Series: "cpu", Time: 1}: 3, {Series: "mem", Time: 1}: 7}
	replica := h.startReplica("a")
	h.checkQuery(replica)
	require.NoError(t, replica.Kill())

	backupDirectory := t.TempDir()
	for _, args := range [][]string{{"backup", backupDirectory}, {"group", "delete", "tsdb.1", "--force"}, {"restore", backupDirectory, "tsdb.1"}} {
		output, err := exec.Command(devtest.GetBinary(t), append(args, "--addr", h.cluster.Nodes[0].Address)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	replica = h.startReplica("a")
	defer context.AfterFunc(h.ctx, func() { _ = replica.Kill() })()
	require.EqualError(t, replica.Wait(), "exit status 1")
	h.run("import", "--job-id", "host3", third)
	h.checkQuery(h.startReplica("b"))
}

func TestSecuredReplicaAppendsSnapshotsBySize(t *testing.T) {
	directory := t.TempDir()
	options := security.IssueOptions{AuthorityDirectory: directory, OutputDirectory: directory, Lifetime: time.Hour}
	_, err := security.CreateAuthority(directory, time.Hour)
	require.NoError(t, err)
	_, err = security.IssueNode(options, []string{"127.0.0.1"})
	require.NoError(t, err)
	for name, prefix := range map[string]string{"admin": "", "store": "tsdb"} {
		_, err = security.IssueClient(options, name, []security.Grant{{Role: security.RoleAdmin, Prefix: prefix}})
		require.NoError(t, err)
	}
	_, err = security.IssueClient(options, "writer", []security.Grant{{Role: security.RoleWrite, Prefix: "tsdb"}})
	require.NoError(t, err)
	tlsConfig, err := loadTLSConfig(directory, "admin")
	require.NoError(t, err)
	h := newHarness(t, devcluster.Config{ExtraArgs: []string{"--cert-dir", directory}, TLS: tlsConfig})
	h.globalArgs = []string{"--cert-dir", directory, "--cert-name", "store"}
	c, err := client.New(client.Config{Addresses: h.cluster.Addresses(), TLS: tlsConfig})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.CreateGroup(h.ctx, "tsdb", 3)
	require.NoError(t, err)
	h.run("--cert-name", "writer", "write")
	root, err := openRange(h.ctx, c, "tsdb", "")
	require.NoError(t, err)

	replica := h.startReplica("a")
	h.run(append([]string{"import", "--job-id", "night"}, h.generateFiles("large", 1)...)...)
	require.Eventually(t, func() bool {
		status, err := root.group.GetStatus(h.ctx, client.ReadOptions{})
		return err == nil && status.FirstOffset == 1
	}, time.Minute, pollInterval, "one large record must cause a snapshot and a truncation")
	for range 250 {
		require.NoError(t, root.write(h.ctx, h.generatePoints(3)))
	}
	h.checkQuery(replica)
	h.checkQuery(h.startReplica("b"))
	status, err := root.group.GetStatus(h.ctx, client.ReadOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 1, status.Snapshot.Offset, "records that are smaller than the snapshot must cause no other")
}

func TestRangesIgnoreTheDefaultRetention(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	output, err := exec.Command(devtest.GetBinary(t), "retention", "set", "--truncate-consumed", "--addr", h.cluster.Nodes[0].Address).CombinedOutput()
	require.NoError(t, err, "%s", output)
	h.run("split", "mem")
	groups, err := devtest.NewClient(t, client.Config{Addresses: h.cluster.Addresses()}).OpenGroups(h.ctx, []string{"tsdb", "tsdb.0", "tsdb.1"})
	require.NoError(t, err)
	for _, group := range groups {
		status, err := group.GetStatus(h.ctx, client.ReadOptions{})
		require.NoError(t, err)
		require.False(t, status.Retention.GetUseClusterDefault() || status.Retention.IsTruncating(), group.Name())
	}
}

// The name of the database stands for the path of a deep range.
func TestSplitsContinueBeyondTheLongestName(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	h.globalArgs = []string{"--database", "tsdb" + strings.Repeat(".1", 61)}
	for _, series := range []string{"host10", "host20", "host30", "host15"} {
		h.run("split", series)
	}
	root, err := openRange(h.ctx, devtest.NewClient(t, client.Config{Addresses: h.cluster.Addresses()}), h.globalArgs[1], "")
	require.NoError(t, err)
	require.NoError(t, root.write(h.ctx, h.generatePoints(200)))
	h.checkQuery(h.startReplica("a"))
}

func TestMissingRangeIsNotRecreated(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	c := devtest.NewClient(t, client.Config{Addresses: h.cluster.Addresses()})
	for database, missingName := range map[string]string{"child": "child.1", "root": "root"} {
		h.globalArgs = []string{"--database", database}
		h.run("split", "host20")
		group, err := c.OpenGroup(h.ctx, missingName)
		require.NoError(t, err)
		require.NoError(t, group.Delete(h.ctx, true))
		importer := h.start(append([]string{"import", "--job-id", "night"}, h.generateFiles(database, 1)...)...)
		require.EqualError(t, importer.Wait(), "exit status 1", missingName)
		_, err = c.OpenGroup(h.ctx, missingName)
		require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err), missingName)
	}
}

func TestReadPointsSkipsTheByteOrderMark(t *testing.T) {
	points, err := readPoints(strings.NewReader("\ufeff\"cpu\",1,5\r\n"))
	require.NoError(t, err)
	require.Equal(t, []point{{"cpu", 1, 5}}, points)
}

func TestReadPointsNamesTheInvalidRow(t *testing.T) {
	for _, row := range []string{",1,1", "cpu,-1,1", "cpu,1,0.5", "cpu\x00,1,1", "\ufeffcpu,1,1"} {
		_, err := readPoints(strings.NewReader("cpu,1,1\n" + row))
		require.ErrorContains(t, err, "row 2", "row %q", row)
	}
}

func TestImportOfAPipeReachesEachRange(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	h.run("split", "host20")
	content, err := os.ReadFile(h.generateFiles("night", 1)[0])
	require.NoError(t, err)
	h.input = bytes.NewReader(content)
	h.run("import", "--job-id", "night", "/dev/stdin")
	h.input = nil
	h.checkQuery(h.startReplica("a"))
}

func TestReplicaRefusesTheStoreOfAnotherDatabase(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	h.run("split", "host20")
	h.run(append([]string{"import", "--job-id", "night"}, h.generateFiles("night", 1)...)...)
	for _, database := range []string{"production", "tsdb.1"} {
		h.globalArgs = nil
		replica := h.startReplica("a")
		h.checkQuery(replica)
		require.NoError(t, replica.Kill())
		h.globalArgs = []string{"--database", database}
		refused := h.start("replica", "--name", "a", "--dir", filepath.Join(h.directory, "a"))
		_, err := refused.output.ReadByte()
		require.ErrorIs(t, err, io.EOF, "the replica of %s serves queries", database)
		require.EqualError(t, refused.Wait(), "exit status 1")
	}
}

func TestStoreOfAnEarlierReleaseBelongsToTheDatabaseOfItsRanges(t *testing.T) {
	s, err := openStore(t.TempDir())
	require.NoError(t, err)
	defer s.db.Close()
	for _, name := range []string{"staging.1", "staging.1.0", "staging.1.1", "staging.1.1.0"} {
		require.NoError(t, s.db.Set([]byte(sourcePrefix+name), []byte("group 2"), nil))
	}
	for _, name := range []string{"production", "staging", "staging.1.0", "staging.1.1", "staging.1.1.0"} {
		require.ErrorContains(t, s.bindDatabase(name), "another database", name)
	}
	require.NoError(t, s.bindDatabase("staging.1"))
}

// A backup copies each group at another time, so it can hold a parent from before the end of its split and children from after it.
func TestSplitAdoptsUsedChildrenOnlyAfterItsSplitRecord(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	c := devtest.NewClient(t, client.Config{Addresses: h.cluster.Addresses()})
	for stepCount, database := range []string{"writable", "fenced", "recorded"} {
		root, err := openRange(h.ctx, c, database, "")
		require.NoError(t, err)
		require.NoError(t, root.write(h.ctx, []point{{"mem", 1, 1}}))
		child, err := openRange(h.ctx, c, database+".1", database)
		require.NoError(t, err)
		require.NoError(t, child.write(h.ctx, []point{{"mem", 1, 10}}))
		if stepCount > 0 {
			_, err = root.group.Fence(h.ctx, splitEpoch)
			require.NoError(t, err)
		}
		expectedSum := int64(1)
		if stepCount > 1 {
			_, err = root.group.Append(h.ctx, []byte("mem"), client.WithMetadata([]byte(splitRecord)), client.WithEpoch(splitEpoch), client.WithKey(splitRecord))
			require.NoError(t, err)
			expectedSum += 10
		} else {
			require.ErrorContains(t, root.split(h.ctx, "mem"), "has no split record", database)
			require.NoError(t, child.group.Delete(h.ctx, true))
		}
		require.NoError(t, root.split(h.ctx, "mem"))
		h.globalArgs, h.expected = []string{"--database", database}, map[point]int64{{Series: "mem", Time: 1}: expectedSum}
		h.checkQuery(h.startReplica(database))
	}
}

func TestQueryRejectsInvalidParameters(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	replica := h.startReplica("a")
	for query, expectedStatus := range map[string]int{
		"series=cpu%3Ba": http.StatusOK, "series=cpu;a": http.StatusBadRequest, "series=100%": http.StatusBadRequest,
		"series=cpu&a": http.StatusBadRequest, "series=a&series=b": http.StatusBadRequest, "series=": http.StatusBadRequest,
	} {
		request, err := http.NewRequestWithContext(h.ctx, http.MethodGet, replica.queryURL+"?"+query, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode, query)
	}
}

// waitForRows waits until replica has exactly the expected sums of the series from start up to end. It learns of a move a moment later.
func (h *harness) waitForRows(replica *process, start, end string) {
	expected := maps.Clone(h.expected)
	maps.DeleteFunc(expected, func(p point, _ int64) bool { return p.Series < start || p.Series >= end })
	for actual := map[point]int64{{}: 0}; !maps.Equal(expected, actual); time.Sleep(10 * pollInterval) {
		clear(actual)
		for _, p := range h.fetchPoints(replica) {
			key := point{Series: p.Series, Time: p.Time}
			require.Equal(h.t, h.expected[key], p.Value, "series %s at time %d", p.Series, p.Time)
			actual[key] = p.Value
		}
	}
}

func TestEachMachineLinksAndFollowsItsOwnRanges(t *testing.T) {
	exportDirectory := t.TempDir()
	h := newHarness(t, devcluster.Config{ExtraArgs: []string{"--export-dir", exportDirectory}})
	h.directory = exportDirectory
	root, err := openRange(h.ctx, devtest.NewClient(t, client.Config{Addresses: h.cluster.Addresses()}), "tsdb", "")
	require.NoError(t, err)
	_, err = root.group.SetPlacement(h.ctx, api.Placement_PLACEMENT_MANUAL)
	require.NoError(t, err)
	first := h.cluster.Nodes[0]
	added, err := h.cluster.AddNode(h.ctx)
	require.NoError(t, err)
	startOn := func(node *devcluster.Node) *process {
		h.globalArgs = []string{"--node", node.Address}
		defer func() { h.globalArgs = nil }()
		return h.startReplica(fmt.Sprint("machine", node.Index))
	}
	onFirst, onAdded := startOn(first), startOn(added)

	t.Log("importing until the store shares a side file, which a starved node or a compaction can prevent")
	for round, isShared := 0, false; !isShared; round++ {
		h.run(append([]string{"import", "--job-id", "night"}, h.generateFiles(fmt.Sprint("round", round), 1)...)...)
		h.waitForRows(onFirst, "", "z")
		isShared = shareFile(t, filepath.Join(first.Directory, "side", "*"), filepath.Join(exportDirectory, "machine0", "db", "*.sst"))
	}
	h.waitForRows(onAdded, "", "")

	t.Log("splitting, and moving the right child to the added machine while its replica is killed")
	h.run("split", "host20")
	children, err := root.waitForChildren(h.ctx)
	require.NoError(t, err)
	moveRightChild := func(from, to *devcluster.Node) {
		for route := (&api.Route{}); !route.IsReplicaMoved(from.Address, to.Address); time.Sleep(pollInterval) {
			if moved, err := children[1].group.MoveReplica(h.ctx, from.Address, to.Address); err == nil {
				route = moved
			}
			require.NoError(t, h.ctx.Err())
		}
	}
	stopWriter := h.startWriter(root, 50)
	moveRightChild(first, added)
	importer := h.start(append([]string{"import", "--job-id", "night"}, h.generateFiles("late", 3)...)...)
	h.readLine(importer)
	require.NoError(t, onAdded.Kill())
	onAdded = startOn(added)
	require.NoError(t, importer.Wait())
	stopWriter()
	h.waitForRows(onFirst, "", "host20")
	h.waitForRows(onAdded, "host20", "z")
	response, err := http.Get(onFirst.queryURL + "?series=host30")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusMisdirectedRequest, response.StatusCode)

	t.Log("moving it back after the log has been truncated past the first machine's progress")
	status, err := children[1].group.GetStatus(h.ctx, client.ReadOptions{})
	for endOffset := status.GetNextOffset(); err == nil && status.FirstOffset < endOffset; status, err = children[1].group.GetStatus(h.ctx, client.ReadOptions{}) {
		h.run(append([]string{"import", "--job-id", "night"}, h.generateFiles(fmt.Sprint("offset", status.NextOffset), 1)...)...)
	}
	require.NoError(t, err)
	moveRightChild(added, first)
	h.waitForRows(onFirst, "", "z")
	h.waitForRows(onAdded, "", "")
}

// shareFile reports whether a file matches both patterns.
func shareFile(t *testing.T, firstPattern, secondPattern string) bool {
	listFiles := func(pattern string) (files []os.FileInfo) {
		paths, err := filepath.Glob(pattern)
		require.NoError(t, err)
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				files = append(files, info)
			}
		}
		return files
	}
	second := listFiles(secondPattern)
	return slices.ContainsFunc(listFiles(firstPattern), func(a os.FileInfo) bool {
		return slices.ContainsFunc(second, func(b os.FileInfo) bool { return os.SameFile(a, b) })
	})
}

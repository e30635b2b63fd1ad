package costs

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

var (
	scale        = flag.Float64("scale", 1, "multiplies the record, group and file counts")
	serverBinary = flag.String("server-binary", "", "sidelog executable of the nodes (default: this commit's)")
)

func TestMain(m *testing.M) {
	// measure chooses its own repeat counts, because many operations consume their fixture.
	if err := flag.Set("test.benchtime", "1x"); err != nil {
		panic(err)
	}
	devtest.Main(m)
}

// fixture is a cluster and its clients, bound to the running benchmark.
type fixture struct {
	*testing.B
	cluster *devcluster.Cluster
	client  *client.Client
}

func startFixture(b *testing.B) fixture {
	f := fixture{B: b, cluster: devtest.StartCluster(b, devcluster.Config{Binary: *serverBinary})}
	f.client = f.newClient()
	return f
}

// runScales runs body on a new cluster for a tenth of count, and for count.
func runScales(b *testing.B, count int, body func(f fixture, count int)) {
	count = int(float64(count) * *scale)
	for _, count := range []int{count / 10, count} {
		b.Run(fmt.Sprint(count), func(b *testing.B) { body(startFixture(b), count) })
	}
}

func (f fixture) newClient() *client.Client {
	return devtest.NewClient(f, client.Config{Addresses: f.cluster.Addresses()})
}

func (f fixture) createGroup(name string) *client.Group {
	group, err := f.client.CreateGroup(f.Context(), name, 3)
	require.NoError(f, err)
	_, err = group.GetStatus(f.Context(), client.ReadOptions{}) // Waits for the first election.
	require.NoError(f, err)
	return group
}

// measure reports the median time of repeatCount calls of operation, each of
// which handles itemCount items. It returns false if -bench skipped it.
func (f fixture) measure(name string, repeatCount, itemCount int, operation func(f fixture)) (hasRun bool) {
	isPassed := f.Run(name, func(b *testing.B) {
		f.B, hasRun = b, true
		durations := make([]time.Duration, repeatCount)
		for i := range durations {
			startTime := time.Now()
			operation(f)
			durations[i] = time.Since(startTime)
		}
		reportMedian(b, durations, itemCount)
	})
	require.True(f, isPassed)
	return hasRun
}

// prepare measures a step that later ones depend on, and runs it even if -bench skips it.
func (f fixture) prepare(name string, itemCount int, operation func(f fixture)) {
	if !f.measure(name, 1, itemCount, operation) {
		operation(f)
	}
}

func reportMedian(b *testing.B, durations []time.Duration, itemCount int) {
	slices.Sort(durations)
	median := float64(durations[len(durations)/2])
	b.ReportMetric(median, "ns/op")
	if itemCount > 1 {
		b.ReportMetric(median/float64(itemCount), "ns/item")
	}
}

// measureChecks times verify, a restart after SIGKILL, and fsck.
func (f fixture) measureChecks(itemCount int) {
	f.measure("verify/cli", 1, itemCount, func(f fixture) { f.runCommand(nil, "verify") })
	node := f.cluster.Nodes[2]
	f.measure("restart", 1, itemCount, func(f fixture) { require.NoError(f, node.Restart(f.Context())) })
	require.NoError(f, node.Stop())
	f.measure("fsck/cli", 1, itemCount, func(f fixture) { f.runCommand(nil, "fsck", "--dir", node.Directory) })
	require.NoError(f, node.Restart(f.Context()))
}

// measureBackup times the backup of one group, its rerun, and its restore.
func (f fixture) measureBackup(name string, itemCount int) {
	directory := f.TempDir()
	backUp := func(f fixture) { f.runCommand(nil, "backup", directory, name) }
	if !f.measure("backup/cli", 1, itemCount, backUp) {
		return
	}
	f.measure("backup-rerun/cli", 1, itemCount, backUp)
	if f.measure("restore/cli", 1, itemCount, func(f fixture) { f.runCommand(nil, "restore", directory, "--as", "restored") }) {
		f.runCommand(nil, "group", "delete", "restored")
	}
	require.NoError(f, os.RemoveAll(directory))
}

type byteCounter int

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// runCommand runs the CLI and returns the size of its output.
func (f fixture) runCommand(stdin io.Reader, args ...string) (outputBytes int) {
	var stdout byteCounter
	var stderr bytes.Buffer
	command := exec.CommandContext(f.Context(), devtest.GetBinary(f), args...)
	command.Env = []string{"SIDELOG_ADDR=" + strings.Join(f.cluster.Addresses(), ",")}
	command.Stdin, command.Stdout, command.Stderr = stdin, &stdout, &stderr
	require.NoError(f, command.Run(), "sidelog %s: %s", args[0], &stderr)
	return int(stdout)
}

// sendRequest sends an HTTP request that must succeed, and copies the response to output.
func (f fixture) sendRequest(method, address, path string, body []byte, output io.Writer) {
	request, err := http.NewRequestWithContext(f.Context(), method, "http://"+address+path, bytes.NewReader(body))
	require.NoError(f, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	defer response.Body.Close()
	_, err = io.Copy(output, response.Body)
	require.NoError(f, err)
	require.Less(f, response.StatusCode, http.StatusMultipleChoices, "%s %s", method, path)
}

// appendAll starts count asynchronous appends and waits for their results.
func (f fixture) appendAll(count int, start func(index int, done client.AppendCallback)) {
	var pending sync.WaitGroup
	pending.Add(count)
	done := func(_ client.AppendResult, err error) {
		if err != nil {
			f.Error(err)
		}
		pending.Done()
	}
	for index := range count {
		start(index, done)
	}
	pending.Wait()
}

// runParallel calls operation for each index below count, 64 at a time.
func (f fixture) runParallel(count int, operation func(index int) error) {
	var calls errgroup.Group
	calls.SetLimit(64)
	for index := range count {
		calls.Go(func() error { return operation(index) })
	}
	require.NoError(f, calls.Wait())
}

// receiveRecords waits for recordCount records of subscription.
func (f fixture) receiveRecords(subscription *client.Subscription, recordCount int) {
	for recordCount > 0 {
		event, err := subscription.Receive(f.Context())
		require.NoError(f, err)
		require.NoError(f, event.Err)
		recordCount -= len(event.Page.Records)
	}
}

// generateData returns incompressible bytes.
func generateData(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}

func findFollower(group *client.Group) string {
	route := group.GetRoute()
	return route.Replicas[slices.IndexFunc(route.Replicas, func(address string) bool { return address != route.Leader })]
}

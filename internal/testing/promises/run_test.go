package promises

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "seed of the first run; an odd seed has 3 nodes and an even seed 5")
	seedCount     = flag.Uint64("seed-count", 1, "number of runs")
	faultDuration = flag.Duration("fault-duration", time.Second, "minimum time under faults; a run always completes a round of every fault")
)

const (
	// convergenceTimeout bounds a repair, and the removal of unreferenced files.
	convergenceTimeout = time.Minute
	pollInterval       = 100 * time.Millisecond
)

func TestMain(m *testing.M) { devtest.Main(m) }

// run is one cluster and what its clients saw.
type run struct {
	*recorder
	t         *testing.T
	ctx       context.Context
	seed      uint64
	cluster   *devcluster.Cluster
	addresses []string
	client    *client.Client
	// stubs, if set, has a generated client for each address.
	stubs []api.LogClient
	// clusterID, if set, is sent with every HTTP request.
	clusterID string
	// commandEnvironment is added to the environment of every command.
	commandEnvironment []string

	clientCount uint64
}

func startRun(t *testing.T, seed uint64, nodeCount int) *run {
	return startConfiguredRun(t, seed, devcluster.Config{NodeCount: nodeCount})
}

func startConfiguredRun(t *testing.T, seed uint64, config devcluster.Config) *run {
	config.FaultLayer, config.FaultSeed, config.Env = true, 100*seed, []string{"GOMAXPROCS=2"}
	devtest.GetBinary(t) // The timeout excludes the compilation.
	ctx, cancel := context.WithTimeout(t.Context(), *faultDuration+5*time.Minute)
	t.Cleanup(cancel)
	r := &run{recorder: newRecorder(), t: t, ctx: ctx, seed: seed}
	r.cluster = devtest.StartCluster(t, config)
	r.addresses = r.cluster.Addresses()
	r.client = devtest.NewClient(t, client.Config{Addresses: r.addresses, TLS: config.TLS})
	return r
}

func (r *run) newTestClient() *testClient {
	r.clientCount++
	return &testClient{run: r, random: rand.New(rand.NewPCG(r.seed, r.clientCount))}
}

func (r *run) createGroup(name string, replicaCount int, retention *api.Retention) *client.Group {
	group, err := r.client.CreateGroup(r.ctx, name, replicaCount)
	require.NoError(r.t, err)
	_, err = group.SetCursor(r.ctx, cursorName, 0)
	require.NoError(r.t, err)
	_, err = group.SetRetention(r.ctx, retention)
	require.NoError(r.t, err)
	r.updateGroup(group.ID(), func(g *groupHistory) { g.Retention = retention })
	return group
}

func (r *run) waitUntil(description string, check func() error) {
	r.t.Helper()
	startTime := time.Now()
	for err := check(); err != nil; err = check() {
		require.Less(r.t, time.Since(startTime), convergenceTimeout,
			"timeout while waiting until %s, for %s since %s: %v", description, time.Since(startTime), startTime.Format(time.StampMicro), err)
		time.Sleep(pollInterval)
	}
}

func (r *run) sealGroups(operator *testClient, groups []*client.Group) {
	for _, group := range groups {
		r.waitUntil("the group is sealed", func() error {
			if operator.sealGroup(r.ctx, group) == nil {
				return fmt.Errorf("cannot seal group %d", group.ID())
			}
			return nil
		})
	}
}

func (r *run) reportViolations(subject string, found violations) {
	r.t.Helper()
	if len(found) > 0 {
		r.t.Errorf("%s has %d violations, among them %q", subject, len(found), found[:min(len(found), 5)])
	}
}

func (r *run) checkHistory() {
	for _, g := range r.groups {
		g.Outages = r.outages
		assert.NoError(r.t, errors.Join(g.CheckAnswers()...))
	}
	for _, result := range slices.Sorted(maps.Keys(r.resultCounts)) {
		r.t.Logf("%7d %s", r.resultCounts[result], result)
	}
}

// requireSuccesses keeps a run from passing because nothing was recorded.
func (r *run) requireSuccesses(kinds ...string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, kind := range kinds {
		require.Positive(r.t, r.resultCounts[kind+": ok"], "no %s succeeded", kind)
	}
}

// load is a set of concurrent clients.
type load struct {
	run     *run
	ctx     context.Context
	cancel  context.CancelFunc
	clients sync.WaitGroup
}

func (r *run) newLoad() *load {
	ctx, cancel := context.WithCancel(r.ctx)
	return &load{run: r, ctx: ctx, cancel: cancel}
}

func (l *load) startClients(count int, groups []*client.Group, operations ...operation) {
	for range count {
		c := l.run.newTestClient()
		l.clients.Go(func() { c.repeatOperations(l.ctx, groups, operations...) })
	}
}

func (l *load) stop() {
	l.cancel()
	l.clients.Wait()
}

func runSeeds(t *testing.T, runSeed func(*testing.T, uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) { runSeed(t, seed) })
	}
}

func chooseNodeCount(seed uint64) int { return 5 - 2*int(seed%2) }

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) { startRun(t, seed, chooseNodeCount(seed)).checkAppendPath(allFaults) })
}

// checkAppendPath runs every kind of append, read and command under faults.
func (r *run) checkAppendPath(faults []fault) {
	truncated := []*client.Group{
		r.createGroup("plain", 3, &api.Retention{}),
		r.createGroup("wide", len(r.addresses), &api.Retention{}),
		r.createGroup("limited", 3, &api.Retention{MaxBytes: 12 << 20}),
		r.createGroup("fenced", 3, &api.Retention{}),
	}
	unfenced := append(slices.Clone(truncated[:3]),
		r.createGroup("consumed", 3, &api.Retention{TruncateConsumed: true}),
		r.createGroup("ring", 3, &api.Retention{MaxBytes: 4 << 20, DropOldest: true}))
	fenced := truncated[3:]
	groups := slices.Concat(unfenced, fenced)

	var archivers sync.WaitGroup
	ctx, cancel := context.WithCancel(r.ctx)
	load := r.newLoad()
	defer func() {
		cancel()
		load.stop()
		archivers.Wait()
		r.checkHistory()
	}()
	load.startClients(6, unfenced, (*testClient).appendRecord, (*testClient).appendBatch, (*testClient).appendWithKey, (*testClient).appendAtOffset, (*testClient).postRecord)
	load.startClients(2, unfenced, (*testClient).appendPipeline, (*testClient).importFiles)
	load.startClients(2, fenced, (*testClient).fenceAndAppend)
	load.startClients(6, groups, (*testClient).readPage, (*testClient).readByHTTP)
	load.startClients(1, truncated, (*testClient).truncateLog)
	recreator := r.newTestClient()
	load.clients.Go(func() { recreator.recreateGroups(ctx, load.ctx) })
	for _, group := range groups {
		if c := r.newTestClient(); group.Name() != "ring" {
			archivers.Go(func() { c.archiveLog(ctx, group) })
		}
	}

	operator := r.newTestClient()
	operator.injectFaults(faults, *faultDuration)
	load.stop()
	r.sealGroups(operator, groups)
	archivers.Wait()
	r.waitUntil("replicas and side files equal the logs", func() error { return r.checkReplicas(groups) })
	r.waitUntil("verify finds no error", r.verifyCluster)
	r.requireSuccesses(
		"append", "batch", "keyed append", "conditional append", "pipelined append", "import", "append with epoch", "HTTP append",
		"fence", "cursor", "truncate", "create", "delete", "leader read", "follower read", "HTTP read",
	)
}

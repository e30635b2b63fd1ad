package chaos

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/tools/history"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// The first hotGroupCount groups get most of the calls, so that calls overlap.
	hotGroupCount = 8
	cursorName    = "chaos"
	// groupConcurrency bounds the steps that visit every group.
	groupConcurrency = 32
	pollInterval     = 50 * time.Millisecond
)

// workload is the clients of a run and their history.
type workload struct {
	client       *client.Client
	groups       []*group
	startTime    time.Time
	lastAppendID atomic.Uint64
}

type group struct {
	*client.Group
	history history.Group
	index   int
	// isArchive marks a group that is never truncated and gets no large records.
	isArchive bool
	// nextOffset is a recent next offset, from which the clients choose their arguments.
	nextOffset atomic.Uint64
	// consumerMutex guards history.Log and the choice of cursor and truncation offsets.
	consumerMutex sync.Mutex
}

// action is one step of a client.
type action func(w *workload, ctx context.Context, random *rand.Rand, g *group)

// clientRoles describes the load. Each client pauses for up to maxPause between steps.
var clientRoles = []struct {
	act         action
	clientCount int
	maxPause    time.Duration
}{
	{(*workload).appendPlain, 4, 40 * time.Millisecond},
	{(*workload).appendKeyed, 3, 60 * time.Millisecond},
	{(*workload).appendConditional, 3, 60 * time.Millisecond},
	{(*workload).appendPipelined, 2, 150 * time.Millisecond},
	{(*workload).appendLargeInline, 1, 100 * time.Millisecond},
	{(*workload).importRecord, 6, 300 * time.Millisecond},
	{(*workload).readFromLeader, 4, 60 * time.Millisecond},
	{(*workload).readFromEachReplica, 2, 40 * time.Millisecond},
	{(*workload).readFromFollower, 3, 60 * time.Millisecond},
	{(*workload).consumeAndTruncate, 3, 300 * time.Millisecond},
}

// newWorkload creates the groups, each with its cursor at offset 0.
func newWorkload(ctx context.Context, connection *client.Client, groupCount int) (*workload, error) {
	status, err := connection.GetClusterStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("get the cluster status: %w", err)
	}
	w := &workload{client: connection, groups: make([]*group, groupCount), startTime: time.Now()}
	// The prefix is not seeded: a rerun on an existing cluster needs empty groups.
	prefix := fmt.Sprintf("chaos-%08x-", rand.Uint32())
	for index := range w.groups {
		w.groups[index] = &group{history: history.Group{Name: fmt.Sprint(prefix, index)}, index: index, isArchive: index%4 == 3}
	}
	return w, w.visitGroups(ctx, func(ctx context.Context, g *group) (err error) {
		replicaCount := 3
		if g.index%3 == 1 && len(status.Nodes) >= 5 {
			replicaCount = 5
		}
		if g.Group, err = connection.CreateGroup(ctx, g.history.Name, replicaCount); err == nil {
			_, err = g.SetCursor(ctx, cursorName, 0)
		}
		if err == nil {
			_, err = g.SetRetention(ctx, &api.Retention{MaxAgeMs: uint64(maxRecordAge.Milliseconds())})
		}
		return err
	})
}

// visitGroups gives each visit livenessTimeout, and stops at the first error.
func (w *workload) visitGroups(ctx context.Context, visit func(context.Context, *group) error) error {
	return parallel.ForEachContext(ctx, w.groups, groupConcurrency, func(ctx context.Context, g *group) error {
		ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
		defer cancel()
		if err := visit(ctx, g); err != nil {
			return fmt.Errorf("group %s: %w", g.history.Name, err)
		}
		return nil
	})
}

func (w *workload) getHotGroups() []*group { return w.groups[:min(len(w.groups), hotGroupCount)] }

func (w *workload) chooseGroup(random *rand.Rand) *group {
	if random.IntN(10) == 0 {
		return chooseOne(random, w.groups...)
	}
	return chooseOne(random, w.getHotGroups()...)
}

// startClients runs the load until stop is called, which waits for the calls in flight.
func (w *workload) startClients(ctx context.Context, seed uint64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	seeds := rand.New(rand.NewPCG(seed, 1))
	for _, role := range clientRoles {
		for range role.clientCount {
			random := forkRandom(seeds)
			clients.Go(func() {
				for wakeup.Sleep(ctx, chooseDuration(random, 0, role.maxPause)) {
					// Short timeouts abandon calls in flight; long ones span a failover.
					timeout := chooseOne(random, 5*time.Millisecond, 100*time.Millisecond, 500*time.Millisecond, time.Second, 3*time.Second)
					stepContext, cancelStep := context.WithTimeout(ctx, chooseDuration(random, timeout/4, timeout))
					role.act(w, stepContext, random, w.chooseGroup(random))
					cancelStep()
				}
			})
		}
	}
	clients.Go(func() { w.tailGroups(ctx) })
	return func() {
		cancel()
		clients.Wait()
	}
}

func (w *workload) beginOperation(kind history.Kind, offset uint64) history.Operation {
	return history.Operation{Kind: kind, Offset: offset, CallTime: time.Since(w.startTime)}
}

// endOperation adds the operation to the history, with the outcome that err gives.
func (w *workload) endOperation(g *group, operation history.Operation, err error) {
	operation.ReturnTime = time.Since(w.startTime)
	operation.SetOutcome(err)
	if failure := api.AsError(err); failure != nil {
		operation.FirstOffset, operation.NextOffset = failure.FirstOffset, failure.NextOffset
	}
	if operation.NextOffset > g.nextOffset.Load() {
		g.nextOffset.Store(operation.NextOffset)
	}
	g.history.AddOperation(operation)
}

func shortenDigest(digest []byte) uint64 {
	var prefix [8]byte
	copy(prefix[:], digest)
	return binary.BigEndian.Uint64(prefix[:])
}

func forkRandom(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}

func chooseOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func chooseDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)+1))
}

// retryUntilSuccess repeats attempt until it returns nil, or returns its last error when ctx ends.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	for {
		if err := attempt(); err == nil || !wakeup.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

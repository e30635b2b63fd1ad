package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

const (
	// requestTimeout bounds a read, a command, or the set-up of one group.
	requestTimeout     = 30 * time.Second
	groupConcurrency   = 256
	truncationInterval = 100 * time.Millisecond
)

// driver is the workload.Target for sidelog. It also reads and truncates.
type driver struct {
	config Config
	client *client.Client
	// clusterVersion is that at the start.
	clusterVersion uint32
	// namePrefix is unique to this run and client.
	namePrefix string
	// groups holds this client's groups, hottest first.
	groups    []*group
	budget    diskBudget
	monitor   *monitor
	checks    checkRecorder
	reads     readRecorder
	footprint footprint
	// consumerSlots holds, for each consumer, one element per running download.
	consumerSlots []chan struct{}
	// slowConsumerSlots holds one element per busy slow consumer.
	slowConsumerSlots chan struct{}
	// nodeConsumers is indexed by the node's address.
	nodeConsumers map[string]*nodeConsumer
	// appendContext is shared by the small writes of one second, since a timer
	// for each would cost more than the write.
	appendContext atomic.Pointer[context.Context]
	// tasks holds the goroutines that end with the load.
	tasks sync.WaitGroup
}

type group struct {
	*client.Group
	ledger
	// number is the group's rank in the workload.
	number int
}

func newDriver(config Config, c *client.Client) *driver {
	d := &driver{config: config, client: c, namePrefix: fmt.Sprintf("%s-%s-", config.GroupPrefix, strings.ToLower(rand.Text()[:8]))}
	d.slowConsumerSlots, d.nodeConsumers = make(chan struct{}, config.SlowConsumerCount), map[string]*nodeConsumer{}
	for range config.ConsumerCount {
		d.consumerSlots = append(d.consumerSlots, make(chan struct{}, consumerConcurrency))
	}
	return d
}

func (d *driver) getGroup(number int) *group { return d.groups[number/d.config.ClientCount] }

// createGroups returns once every group has a leader.
func (d *driver) createGroups(ctx context.Context) error {
	names, members := map[int][]string{}, map[int][]*group{}
	for _, number := range d.config.ListGroups() {
		replicaCount := 3
		if isSelected(number, d.config.FiveReplicaShare) {
			replicaCount = 5
		}
		g := &group{number: number}
		d.groups = append(d.groups, g)
		names[replicaCount] = append(names[replicaCount], fmt.Sprintf("%s%d", d.namePrefix, number))
		members[replicaCount] = append(members[replicaCount], g)
	}
	createContext, cancel := context.WithTimeout(ctx, 4*requestTimeout)
	defer cancel()
	for replicaCount := range names {
		handles, err := d.client.CreateGroups(createContext, names[replicaCount], replicaCount)
		if err != nil {
			return fmt.Errorf("create %d groups of %d replicas: %w", len(names[replicaCount]), replicaCount, err)
		}
		for index, handle := range handles {
			members[replicaCount][index].Group = handle
		}
	}
	return visitAll(ctx, d.groups, func(ctx context.Context, g *group) error {
		if _, err := g.GetStatus(ctx, client.ReadOptions{}); err != nil {
			return fmt.Errorf("wait for a leader of group %s: %w", g.Name(), err)
		}
		return nil
	})
}

// deleteGroups lists the groups again, so it also finds those of an interrupted creation.
func (d *driver) deleteGroups(ctx context.Context) error {
	listContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	routes, err := d.client.ListGroups(listContext, d.namePrefix)
	if err != nil {
		return fmt.Errorf("list groups %s*: %w", d.namePrefix, err)
	}
	var names []string
	for _, route := range routes {
		names = append(names, route.Group)
	}
	handles, err := d.client.OpenGroups(listContext, names)
	if err == nil {
		err = visitAll(ctx, handles, func(ctx context.Context, g *client.Group) error { return g.Delete(ctx, true) })
	}
	if err != nil {
		return fmt.Errorf("delete groups %s*: %w", d.namePrefix, err)
	}
	return nil
}

// visitAll calls visit for the items in parallel, each with requestTimeout,
// until one fails.
func visitAll[T any](ctx context.Context, items []T, visit func(context.Context, T) error) error {
	return visitAllWithin(ctx, requestTimeout, items, visit)
}

func visitAllWithin[T any](ctx context.Context, timeout time.Duration, items []T, visit func(context.Context, T) error) error {
	return parallel.ForEachContext(ctx, items, groupConcurrency, func(ctx context.Context, item T) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return visit(ctx, item)
	})
}

// renewAppendContext gives the writes of the next second at least SmallTimeout.
func (d *driver) renewAppendContext(ctx context.Context) {
	appendContext, cancel := context.WithTimeout(ctx, d.config.SmallTimeout+time.Second)
	context.AfterFunc(appendContext, cancel)
	d.appendContext.Store(&appendContext)
}

// AppendSmall implements workload.Target.
func (d *driver) AppendSmall(record workload.Record, data []byte, done func(error)) {
	g := d.getGroup(record.Group)
	g.possibleCount.Add(1)
	g.AppendAsync(*d.appendContext.Load(), data, func(result client.AppendResult, err error) {
		d.checks.recordError(g, g.recordAppend(result.Offset, record.ID, err))
		done(err)
	})
}

// AppendMedium implements workload.MixedTarget.
func (d *driver) AppendMedium(record workload.Record, data []byte) error {
	g := d.getGroup(record.Group)
	g.possibleCount.Add(1)
	result, err := g.Append(*d.appendContext.Load(), data)
	d.checks.recordError(g, g.recordAppend(result.Offset, record.ID, err))
	return err
}

// truncateGroups starts a truncation of each group that is due.
func (d *driver) truncateGroups(ctx context.Context) {
	for _, g := range d.groups {
		if offset, ok := g.beginTruncation(); ok {
			d.tasks.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, requestTimeout)
				defer cancel()
				_, err := g.Truncate(ctx, offset, false)
				g.endTruncation(offset, err)
				if err == nil {
					d.checks.update(func(checks *Checks) { checks.TruncationCount++ })
				}
			})
		}
	}
}

// repeat calls action after every interval until ctx ends.
func (d *driver) repeat(ctx context.Context, interval time.Duration, action func(context.Context)) {
	d.tasks.Go(func() {
		for workload.SleepUntil(ctx, time.Now().Add(interval)) {
			action(ctx)
		}
	})
}

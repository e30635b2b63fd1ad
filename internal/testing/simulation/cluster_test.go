package simulation

import (
	"container/heap"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

var printsTrace = flag.Bool("print-trace", false, "print every simulated event")

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || (q[i].time == q[j].time && q[i].sequence < q[j].sequence)
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// cluster is one simulated run.
type cluster struct {
	// allowsHalts is set by a script that makes a replica halt.
	allowsHalts bool

	t      *testing.T
	random *rand.Rand
	now    time.Duration
	events eventQueue
	lastID uint64
	hasher *xxh3.Hasher

	// nodes holds store ID i+1 at index i. Lost stores stay in it.
	nodes   []*node
	groups  []*group
	network network
	chunks  *sidestore.ChunkPool
	// skipsViewChecks omits the follower read after each turn, which makes a leader announce commits at once.
	skipsViewChecks bool
	// counts records how often each fault, answer and message type occurred.
	counts map[string]int
	// acknowledgedIndexes holds the highest index that each replica has acknowledged in each term.
	acknowledgedIndexes map[acknowledgementKey]uint64
	leaderships         map[termKey]*leadership
}

// runCluster runs script on a new cluster of nodeCount nodes, and returns that cluster.
func runCluster(t *testing.T, seed uint64, nodeCount int, script func(*cluster)) (c *cluster) {
	synctest.Test(t, func(t *testing.T) {
		c = &cluster{
			t: t, random: rand.New(rand.NewPCG(seed, 0)), hasher: xxh3.New(),
			chunks: sidestore.NewChunkPool(4 * sidestore.ChunkBytes), counts: map[string]int{},
			network: network{maxDelay: time.Millisecond}, acknowledgedIndexes: map[acknowledgementKey]uint64{},
			leaderships: map[termKey]*leadership{},
		}
		defer c.closeNodes()
		for range nodeCount {
			c.addNode()
		}
		c.repeat(detectorInterval, c.runDetectors)
		script(c)
	})
	return c
}

func (c *cluster) closeNodes() {
	if cause := recover(); cause != nil {
		c.t.Errorf("panic at %v: %v\n%s", c.now, cause, debug.Stack())
	}
	for _, n := range c.nodes {
		n.stop()
	}
}

func (c *cluster) allocateID() uint64 {
	c.lastID++
	return c.lastID
}

func (c *cluster) schedule(delay time.Duration, run func()) {
	heap.Push(&c.events, event{c.now + delay, c.allocateID(), run})
}

// repeat calls step every interval until it returns false.
func (c *cluster) repeat(interval time.Duration, step func() bool) {
	c.schedule(interval, func() {
		if step() {
			c.repeat(interval, step)
		}
	})
}

// runFor runs the events of the next duration. The stores' own goroutines and
// timers run only between two events, which keeps the run deterministic.
func (c *cluster) runFor(duration time.Duration) {
	end := c.now + duration
	for len(c.events) > 0 && c.events[0].time <= end {
		next := heap.Pop(&c.events).(event)
		c.advanceClock(next.time)
		next.run()
	}
	c.advanceClock(end)
}

func (c *cluster) advanceClock(target time.Duration) {
	time.Sleep(target - c.now)
	synctest.Wait()
	c.now = target
}

// runUntil fails the test unless findUnmetCondition returns "" within timeout.
func (c *cluster) runUntil(timeout time.Duration, findUnmetCondition func() string) {
	c.t.Helper()
	deadline := c.now + timeout
	for unmetCondition := findUnmetCondition(); unmetCondition != ""; unmetCondition = findUnmetCondition() {
		c.check(c.now < deadline, "liveness", "after %v: %s", timeout, unmetCondition)
		c.runFor(replica.TickInterval / 2)
	}
}

// waitFor is runUntil for a condition with a fixed description.
func (c *cluster) waitFor(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	c.runUntil(timeout, func() string {
		if condition() {
			return ""
		}
		return "still waiting for " + description
	})
}

// check ends the test if a property does not hold.
func (c *cluster) check(holds bool, property, format string, args ...any) {
	if !holds {
		c.t.Helper()
		c.t.Fatalf("violated %q at %v: %s\n%s", property, c.now, fmt.Sprintf(format, args...), c.describeReplicas())
	}
}

func (c *cluster) checkNoError(err error, step string) {
	if err != nil {
		c.t.Helper()
		c.check(false, "no unexpected error", "%s: %v", step, err)
	}
}

func (c *cluster) describeReplicas() (text string) {
	for _, g := range c.groups {
		text += fmt.Sprintf("group %d: committed index %d, members %s\n", g.id, g.getLast().Index, describeMembers(g.descriptor))
		for _, n := range c.nodes {
			if s := n.getSummary(g); s != nil {
				text += fmt.Sprintf("  store %d: replica %d, term %d, leader %d, first index %d, applied index %d, members %s\n",
					n.id, s.ReplicaId, s.Term, s.LeaderStoreId, s.FirstIndex, s.AppliedIndex, describeMembers(s.Group))
			}
		}
	}
	return text
}

func describeMembers(descriptor *pb.Descriptor) (text string) {
	for _, member := range descriptor.Members {
		text += fmt.Sprintf("(replica %d, store %d, learner %t)", member.ReplicaId, member.StoreId, member.Learner)
	}
	return text
}

// record adds an event of the given kind to the counts, the trace hash and the printed trace.
func (c *cluster) record(kind, format string, args ...any) {
	c.counts[kind]++
	line := fmt.Appendf([]byte(kind+" "), format, args...)
	c.hashEvent(line)
	if *printsTrace {
		fmt.Printf("%12v %s\n", c.now, line)
	}
}

func (c *cluster) hashEvent(data []byte) {
	var encodedTime [8]byte
	binary.BigEndian.PutUint64(encodedTime[:], uint64(c.now))
	_, _ = c.hasher.Write(encodedTime[:])
	_, _ = c.hasher.Write(data)
}

func (c *cluster) drawBool(probability float64) bool { return c.random.Float64() < probability }

// drawDelay returns a duration in (0, limit]. Short ones are the most frequent.
func (c *cluster) drawDelay(limit time.Duration) time.Duration {
	fraction := c.random.Float64()
	return 1 + time.Duration(fraction*fraction*float64(limit-1))
}

func drawElement[T any](c *cluster, elements ...T) T { return elements[c.random.IntN(len(elements))] }

package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/wakeup"
)

// Target is the system under test.
type Target interface {
	// AppendSmall starts to append data, the bytes of record, and calls done at
	// most once. It owns data, and should not block.
	AppendSmall(record Record, data []byte, done func(error))
	// Import appends the payload and returns once it is acknowledged. The target
	// calls payload.MarkReplicated, before or after it returns.
	Import(ctx context.Context, payload *Import) error
}

// Generator runs one client's part of a workload.
type Generator struct {
	config Config
	start  time.Time
	groups []groupState
	// firstError is the first failure of a request.
	firstError atomic.Pointer[error]
}

type groupState struct {
	importCount atomic.Int32
	affected    atomic.Bool
}

// NewGenerator returns a generator whose first second begins at start. config must be valid.
func NewGenerator(config Config, start time.Time) *Generator {
	return &Generator{config: config, start: start, groups: make([]groupState, config.GroupCount)}
}

// MarkAffected records the group's later writes under Second.Affected.
func (g *Generator) MarkAffected(group int) { g.groups[group].affected.Store(true) }

// GetFirstError returns the first error that a request failed with, or nil.
func (g *Generator) GetFirstError() error {
	if err := g.firstError.Load(); err != nil {
		return *err
	}
	return nil
}

func (g *Generator) recordError(err error) { g.firstError.CompareAndSwap(nil, &err) }

// Run sends the load until the window or ctx ends. It then cancels the imports
// in flight, and waits for small writes until they time out.
func (g *Generator) Run(ctx context.Context, target Target) Timeline {
	secondCount := g.config.GetWindow().To
	ctx, cancel := context.WithDeadline(ctx, g.start.Add(toDuration(secondCount)))
	defer cancel()

	var tasks sync.WaitGroup
	var recorders []*recorder
	for _, writer := range newSmallWriters(g, target) {
		recorders = append(recorders, writer.recorder)
		tasks.Go(func() { writer.run(ctx) })
	}
	imports := newImporter(g, target)
	recorders = append(recorders, imports.recorder)
	tasks.Go(func() { imports.run(ctx) })
	if g.config.MediumRate > 0 {
		medium := g.newRecorder()
		recorders = append(recorders, medium)
		tasks.Go(func() { g.runMediumWriter(ctx, target.(MixedTarget), medium) })
	}
	<-ctx.Done()
	tasks.Wait()

	var timeline Timeline
	for _, recorder := range recorders {
		recorder.mutex.Lock()
		timeline.Add(recorder.timeline)
		recorder.mutex.Unlock()
	}
	return timeline
}

// RunArrivals calls start for this client's part of rate Poisson arrivals per
// second, spread over the groups like small writes, from the end of the idle
// phase until ctx ends. start gets the intended time, and should not block.
func (g *Generator) RunArrivals(ctx context.Context, rate float64, start func(group int, due time.Time)) {
	g.runArrivals(ctx, g.newRandom(maxWriterCount+1), g.config.Idle, rate, start)
}

func (g *Generator) runArrivals(ctx context.Context, random *rand.Rand, from time.Duration, rate float64, start func(group int, due time.Time)) {
	groups := newSmallDistribution(g.config)
	for due := g.start.Add(from); rate > 0 && ctx.Err() == nil; {
		due = due.Add(time.Duration(min(random.ExpFloat64()/(rate*groups.share), 1e6) * 1e9))
		if time.Until(due) <= 0 || SleepUntil(ctx, due) {
			start(groups.drawGroup(random), due)
		}
	}
}

// newRandom returns an independent source for each client and stream.
func (g *Generator) newRandom(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(g.config.Seed, mixWord(uint64(g.config.ClientIndex)<<32+uint64(stream)+wordIncrement)))
}

// recorder is one shard of the timeline.
type recorder struct {
	mutex    sync.Mutex
	timeline Timeline
}

func (g *Generator) newRecorder() *recorder {
	return &recorder{timeline: make(Timeline, g.config.GetWindow().To)}
}

// update calls change with the second that contains elapsed, if the run has one.
func (r *recorder) update(elapsed time.Duration, change func(*Second)) {
	if index := int(elapsed / time.Second); index < len(r.timeline) {
		r.mutex.Lock()
		change(&r.timeline[index])
		r.mutex.Unlock()
	}
}

// SleepUntil waits for deadline, and returns false if ctx ends first.
func SleepUntil(ctx context.Context, deadline time.Time) bool {
	return wakeup.Sleep(ctx, time.Until(deadline))
}

package node

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/testing/slow"
	"github.com/milvale/sidelog/internal/tools/diskdamage"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of each TestRandom test")
	seedCount = flag.Uint64("seed-count", 0, "number of seeds of each TestRandom test (0: its default)")
	printLog  = flag.Bool("print-log", false, "print the log of a seed that passes")
)

const (
	faultPhaseDuration = 20 * time.Second
	// controlInterval is the virtual time between two steps of the fault schedule.
	controlInterval = 10 * time.Millisecond
)

// simulation runs whole nodes under the faults and requests that one seed draws.
// Every draw is made before the run, so that no outcome changes a later one.
type simulation struct {
	*testCluster
	random *rand.Rand
	hosts  []*simulatedHost
	groups []*simulatedGroup
	logger *slog.Logger
	// schedule holds the faults by their step.
	schedule map[int][]func()
	clients  sync.WaitGroup
	// damageScope is 0 in TestRandomFaults.
	damageScope diskdamage.Scope

	mutex       sync.Mutex
	eventCounts map[string]int
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, maxDuration time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(maxDuration)))
}

func (s *simulation) recordEvent(kind string, attributes ...any) {
	s.logger.Info(kind, attributes...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.eventCounts[kind]++
}

// runSeed returns how often each kind of event happened.
func runSeed(t *testing.T, seed uint64, damageScope diskdamage.Scope, extraSchedules ...func(*simulation)) map[string]int {
	var log bytes.Buffer
	defer func() {
		if t.Failed() || *printLog {
			t.Logf("log of seed %d:\n%s", seed, &log)
		}
	}()
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), logger: slog.New(slog.NewTextHandler(&log, nil)),
		schedule: map[int][]func(){}, eventCounts: map[string]int{}, damageScope: damageScope,
	}
	synctest.Test(t, func(t *testing.T) {
		s.testCluster = newCluster(t)
		t.Cleanup(s.clients.Wait)
		s.startHosts()
		for range 1 + s.random.IntN(3) {
			s.groups = append(s.groups, newSimulatedGroup(s))
		}
		s.scheduleFaults()
		s.startClients()
		if damageScope != 0 {
			s.scheduleDamage()
		}
		for _, schedule := range extraSchedules {
			schedule(s)
		}
		for step := range int(faultPhaseDuration / controlInterval) {
			for _, injectFault := range s.schedule[step] {
				injectFault()
			}
			s.superviseHosts()
			time.Sleep(controlInterval)
		}
		s.endFaults()
		s.clients.Wait()
		if damageScope > diskdamage.ScopeRecords {
			s.checkRemainingAnswers()
		} else {
			s.checkFinalState()
		}
	})
	require.False(t, strings.Contains(log.String(), raftgroup.ViolationMessage), raftgroup.ViolationMessage)
	require.False(t, strings.Contains(log.String(), "panic: "), "a replica halted on a panic (I14)")
	return s.eventCounts
}

func TestRandomFaults(t *testing.T) {
	slow.SkipIfShort(t)
	runSeeds(t, 0, []string{
		"acknowledged import", "acknowledged inline", "unknown", "refused disk_full", "refused invalid_argument",
		"truncation", "power loss", "failed store", "damaged file", "download", "reused file",
	})
}

func runSeeds(t *testing.T, damageScope diskdamage.Scope, expectedEvents []string, extraSchedules ...func(*simulation)) {
	var mutex sync.Mutex
	totals := map[string]int{}
	t.Cleanup(func() { checkCoverage(t, totals, expectedEvents) })
	count := cmp.Or(*seedCount, defaultSeedCount)
	if *seedCount == 0 && (damageScope != 0 || len(extraSchedules) > 0) {
		count = (count + 2) / 3 // The three damage tests together cost as much as TestRandomFaults.
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			counts := runSeed(t, seed, damageScope, extraSchedules...)
			mutex.Lock()
			defer mutex.Unlock()
			for kind, count := range counts {
				totals[kind] += count
			}
			totals["seed"]++
		})
	}
}

// checkCoverage fails if the workload has stopped reaching a kind of fault or answer.
func checkCoverage(t *testing.T, totals map[string]int, expectedEvents []string) {
	t.Logf("event counts: %v", totals)
	// A few seeds need not reach every event. The first one is the most frequent.
	if totals["seed"] < 8 {
		return
	} else if totals["seed"] < 24 {
		expectedEvents = expectedEvents[:1]
	}
	for _, kind := range expectedEvents {
		require.Positive(t, totals[kind], "no seed reached the event %q", kind)
	}
}

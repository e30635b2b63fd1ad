package node

import (
	"testing"
	"time"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func TestRandomDegradation(t *testing.T) {
	slow.SkipIfShort(t)
	runSeeds(t, 0, []string{"degraded node"}, (*simulation).scheduleDegradation)
}

// scheduleDegradation adds one lasting fault, so that handovers and uploads without a follower meet all other faults.
func (s *simulation) scheduleDegradation() {
	const start, end = 2 * time.Second, faultPhaseDuration - controlInterval
	h := drawElement(s.random, s.hosts...)
	address, isolate := h.options.Address, func() { s.isolateNode(h.testNode) }
	slowSyncs := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, PathPattern: "side/*", Delay: 700 * time.Millisecond}
	type periodicFault struct {
		fault
		duration, period time.Duration
	}
	f := drawElement(s.random,
		periodicFault{fault{"delay", func() { s.network.SetHostDelay(address, 100*time.Millisecond) }, func() { s.network.SetHostDelay(address, 0) }}, end, end},
		periodicFault{s.drawSlowNetwork(h), end, end},
		periodicFault{h.makeDiskFault("slow syncs", faultfs.Faults{Rules: []faultfs.Rule{slowSyncs}}), end, end},
		periodicFault{fault{"stall", isolate, s.network.Heal}, 700 * time.Millisecond, 750 * time.Millisecond},
		periodicFault{fault{"outage", isolate, s.network.Heal}, 2 * time.Second, 4 * time.Second},
	)
	for elapsed := start; elapsed < end; elapsed += f.period {
		s.scheduleStep(elapsed, f.name, h, f.inject)
		s.scheduleStep(min(elapsed+f.duration, end), "end of "+f.name, h, f.revert)
	}
	for elapsed := start; elapsed < end; elapsed += 2 * time.Second {
		s.scheduleStep(elapsed, "degradation check", h, func() {
			if h.degradation.GetStatus().IsDegraded() {
				s.recordEvent("degraded node", "node", address)
			}
		})
	}
}

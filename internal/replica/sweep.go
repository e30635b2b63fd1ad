package replica

const (
	// sweepTicks is the period in which every replica is visited once, active or not.
	sweepTicks = 100
	// sweepStepTicks groups the sweep's heartbeats, since each exchange wakes several threads of an idle node.
	sweepStepTicks = 10
)

// advanceSweep returns one tick's share of the replicas, so that their checkpoints
// delay few writes. A Set without an active replica takes the rest of a step at once.
func (s *Set) advanceSweep() (due []*replica) {
	if s.tickCount%sweepStepTicks == 0 {
		s.expireStagedLogs()
	}
	endTick := s.tickCount + 1
	if len(s.active) == 0 {
		endTick = s.tickCount - s.tickCount%sweepStepTicks + sweepStepTicks
	}
	for ; s.nextSweepTick < endTick; s.nextSweepTick++ {
		// Consecutive positions belong to different steps, so that the steps of a small Set are equal too.
		const stepCount = sweepTicks / sweepStepTicks
		firstPosition := s.nextSweepTick/sweepStepTicks%stepCount + s.nextSweepTick%sweepStepTicks*stepCount
		for position := int(firstPosition); position < len(s.ordered); position += sweepTicks {
			due = append(due, s.ordered[position])
		}
	}
	return due
}

func visitInSweep(r *replica) {
	if r = r.findCurrent(); r != nil {
		r.retryHalted()
		r.runIsolated(r.sweep)
	}
}

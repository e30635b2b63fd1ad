package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func countReplicas(set *Set, matches func(*replica) bool) (count int) {
	for _, r := range set.ordered {
		if matches(r) {
			count++
		}
	}
	return count
}

func TestStoreEventsAndTicksVisitOnePagePerTurn(t *testing.T) {
	t.Parallel()
	const pageCount = 4
	hosts := startBenchmarkHosts(t, pageCount*scanPageCount)
	set := hosts[0].set
	runTicks(3, &hosts[0], &hosts[1], &hosts[2])
	countActive := func() int { return countReplicas(set, func(r *replica) bool { return r.isActive }) }
	require.Zero(t, countActive())

	set.HandleStoreEvent(set.StoreID, StoreChanged)
	set.Tick()
	set.Tick()
	tickCount := set.tickCount
	for page := 1; page <= pageCount; page++ {
		set.Process()
		require.Equal(t, page*scanPageCount, countActive())
	}
	for previousCount := countActive(); set.HasPendingScan(); previousCount = countActive() {
		set.Process()
		require.LessOrEqual(t, previousCount-countActive(), scanPageCount)
	}
	require.Zero(t, countActive())
	require.Equal(t, tickCount+1, set.tickCount, "a tick is skipped while another is pending")
}

func TestStoreEventReachesEveryReplicaDespiteRemovals(t *testing.T) {
	t.Parallel()
	hosts := startBenchmarkHosts(t, 3*scanPageCount)
	set, restartedID := hosts[0].set, hosts[1].set.StoreID
	followsRestarted := func(r *replica) bool { return r.leaderStore == restartedID }
	require.Equal(t, scanPageCount, countReplicas(set, followsRestarted))
	set.HandleStoreEvent(restartedID, StoreRestarted)
	for set.HasPendingScan() {
		for _, r := range []*replica{set.ordered[0], set.ordered[len(set.ordered)-2]} {
			set.Remove(r.log.GroupID(), r.id, func() {})
		}
		set.Process()
	}
	require.Zero(t, countReplicas(set, followsRestarted))
}

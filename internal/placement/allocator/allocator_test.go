package allocator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/milvale/sidelog/internal/testing/slow"
)

// maxPeerCount allows one copyset of each size beyond the limits, which a repair may need.
const maxPeerCount = 38

// fixture applies every decision at once, and keeps its own record of the result.
type fixture struct {
	*Allocator
	random     *rand.Rand
	candidates []Candidate
	targets    map[uint64][]uint64
	copyCount  int // replicas that moved
}

func newFixture(storeCount, zoneCount int) *fixture {
	f := &fixture{Allocator: New(), random: rand.New(rand.NewPCG(1, 2)), targets: map[uint64][]uint64{}}
	f.addStores(storeCount, zoneCount)
	return f
}

func (f *fixture) addStores(count, zoneCount int) {
	for range count {
		f.candidates = append(f.candidates, Candidate{ID: f.random.Uint64(), Zone: fmt.Sprint(len(f.candidates) % zoneCount), State: Available})
	}
	f.SetCandidates(f.candidates)
}

// addGroups gives one group in five 5 replicas, if there are enough stores.
func (f *fixture) addGroups(count int) {
	for i := range count {
		replicaCount := 3
		if i%5 == 4 && len(f.candidates) >= 5 {
			replicaCount = 5
		}
		groupID := uint64(len(f.targets))
		f.targets[groupID] = f.Allocate(replicaCount)
		f.Assign(groupID, f.targets[groupID])
	}
}

func (f *fixture) CanReceive(uint64, bool) bool { return true }
func (f *fixture) CanMove(uint64, bool) bool    { return true }

func (f *fixture) FitsDisk(uint64, uint64, bool) bool { return true }

func (f *fixture) Move(groupID uint64, storeIDs []uint64) {
	for _, storeID := range storeIDs {
		if !slices.Contains(f.targets[groupID], storeID) {
			f.copyCount++
		}
	}
	f.targets[groupID] = storeIDs
	f.Assign(groupID, storeIDs)
}

func (f *fixture) rebalanceFully(t require.TestingT) {
	for round, previous := 0, -1; previous != f.copyCount; round++ {
		require.Less(t, round, 10000, "rebalancing does not end")
		previous = f.copyCount
		f.Rebalance(f, 2000)
	}
}

type measurement struct{ minReplicas, maxReplicas, meanReplicas, maxPeers, maxPerZone3, maxPerZone5, copysetCount int }

func (f *fixture) measure(t require.TestingT) (m measurement) {
	zones, peers, counts := map[uint64]string{}, map[uint64]map[uint64]bool{}, map[uint64]int{}
	for _, candidate := range f.candidates {
		zones[candidate.ID], peers[candidate.ID] = candidate.Zone, map[uint64]bool{}
	}
	for _, target := range f.targets {
		zoneCounts := map[string]int{}
		for i, storeID := range target {
			if peers[storeID] == nil || (i > 0 && target[i-1] >= storeID) {
				require.Fail(t, "expected distinct, ascending candidates", "target %v", target)
			}
			counts[storeID]++
			zoneCounts[zones[storeID]]++
			if len(target) == 3 {
				m.maxPerZone3 = max(m.maxPerZone3, zoneCounts[zones[storeID]])
			} else {
				m.maxPerZone5 = max(m.maxPerZone5, zoneCounts[zones[storeID]])
			}
			for _, peerID := range target {
				peers[storeID][peerID] = true
			}
		}
	}
	m.minReplicas, m.copysetCount = len(f.targets), len(f.copysets)
	for storeID := range peers {
		m.minReplicas, m.maxReplicas = min(m.minReplicas, counts[storeID]), max(m.maxReplicas, counts[storeID])
		m.meanReplicas += counts[storeID]
		m.maxPeers = max(m.maxPeers, len(peers[storeID])-1)
	}
	m.meanReplicas /= len(peers)
	return m
}

func TestAllocationIsEvenWithFewPeers(t *testing.T) {
	for _, storeCount := range []int{3, 4, 5, 12, 30, 300, 1000} {
		for _, zoneCount := range []int{1, 3} {
			for _, groupCount := range []int{200, 20000} {
				if zoneCount == 3 && storeCount%3 != 0 && storeCount < 100 {
					continue // uneven zones force an uneven spread
				}
				t.Run(fmt.Sprintf("stores=%d/zones=%d/groups=%d", storeCount, zoneCount, groupCount), func(t *testing.T) {
					f := newFixture(storeCount, zoneCount)
					f.addGroups(groupCount)
					m := f.measure(t)
					t.Logf("%+v", m)
					require.LessOrEqual(t, m.maxPeers, maxPeerCount)
					require.LessOrEqual(t, m.maxReplicas-m.minReplicas, max(3, m.meanReplicas/10))
					if zoneCount == 3 {
						require.Equal(t, 1, m.maxPerZone3)
						require.LessOrEqual(t, m.maxPerZone5, 2)
					}
					f.rebalanceFully(t)
					require.Zero(t, f.copyCount, "a new cluster needs no moves")
				})
			}
		}
	}
}

func TestJoiningStoresTakeTheirShare(t *testing.T) {
	slow.SkipIfShort(t)
	for _, c := range []struct{ before, after, zoneCount int }{{3, 4, 1}, {3, 30, 1}, {12, 15, 3}, {30, 300, 3}, {300, 301, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			f := newFixture(c.before, c.zoneCount)
			f.addGroups(10000)
			f.addStores(c.after-c.before, c.zoneCount)
			f.rebalanceFully(t)
			m := f.measure(t)
			share := m.meanReplicas * (c.after - c.before)
			t.Logf("%+v; copied %d replicas for a share of %d", m, f.copyCount, share)
			require.LessOrEqual(t, m.maxPeers, maxPeerCount)
			require.LessOrEqual(t, m.maxReplicas-m.minReplicas, m.meanReplicas/5)
			require.LessOrEqual(t, f.copyCount, 2*share)
		})
	}
}

func TestReplicasOfADeadStoreGoToManyReceivers(t *testing.T) {
	f := newFixture(300, 3)
	f.addGroups(20000)
	deadID, receivedCounts := f.candidates[0].ID, map[uint64]int{}
	f.candidates[0].State = Dead
	f.SetCandidates(f.candidates)
	for groupID := range uint64(len(f.targets)) {
		if former := f.targets[groupID]; slices.Contains(former, deadID) {
			target := f.Replace(former, deadID, 0)
			receivedCounts[target[slices.IndexFunc(target, func(storeID uint64) bool { return !slices.Contains(former, storeID) })]]++
			f.Move(groupID, target)
		}
	}
	for _, count := range receivedCounts {
		require.LessOrEqual(t, count, f.copyCount/8)
	}
}

func TestReplacingStoresKeepsPeersBounded(t *testing.T) {
	f := newFixture(90, 3)
	f.addGroups(6000)
	for range 30 {
		removedID := f.candidates[0].ID
		f.candidates = f.candidates[1:]
		f.SetCandidates(f.candidates)
		for groupID := range uint64(len(f.targets)) {
			if slices.Contains(f.targets[groupID], removedID) {
				f.Move(groupID, f.Replace(f.targets[groupID], removedID, 0))
			}
		}
		f.rebalanceFully(t)
	}
	m := f.measure(t)
	t.Logf("%+v; copied %d replicas", m, f.copyCount)
	require.LessOrEqual(t, m.maxPeers, maxPeerCount)
	require.Equal(t, 1, m.maxPerZone3)
	require.LessOrEqual(t, m.maxReplicas-m.minReplicas, m.meanReplicas/5)
}

func TestGroupsSpreadIntoNewZones(t *testing.T) {
	f := newFixture(4, 1)
	f.addGroups(300)
	for i := range 8 {
		f.candidates = append(f.candidates, Candidate{ID: uint64(i + 1), Zone: fmt.Sprint(1 + i%2), State: Available})
	}
	f.SetCandidates(f.candidates)
	f.rebalanceFully(t)
	require.Equal(t, 1, f.measure(t).maxPerZone3)
}

func TestLoneStoreInNewZoneIsNotOverloaded(t *testing.T) {
	f := newFixture(30, 1)
	f.addGroups(3000)
	f.candidates = append(f.candidates, Candidate{ID: 1, Zone: "new", State: Available})
	f.SetCandidates(f.candidates)
	f.rebalanceFully(t)
	m := f.measure(t)
	require.LessOrEqual(t, m.maxReplicas, m.meanReplicas*11/10)
}

func TestChoicesAreValidOnAnyCluster(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(rapid.IntRange(5, 40).Draw(t, "storeCount"), 1)
		available := map[uint64]bool{}
		for i := range f.candidates {
			f.candidates[i].Zone = rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "zone")
			f.candidates[i].State = Dead
			if rapid.IntRange(0, 4).Draw(t, "availability") > 0 {
				f.candidates[i].State = Available
				available[f.candidates[i].ID] = true
			}
		}
		f.SetCandidates(f.candidates)
		f.addGroups(rapid.IntRange(1, 100).Draw(t, "groupCount"))
		countAvailable := func(storeIDs []uint64) int {
			return len(slices.DeleteFunc(slices.Clone(storeIDs), func(storeID uint64) bool { return !available[storeID] }))
		}
		for groupID := range uint64(len(f.targets)) {
			target := f.targets[groupID]
			require.Equal(t, min(len(target), len(available)), countAvailable(target))

			replaced := f.Replace(target, target[0], 0)
			require.Equal(t, len(available) > countAvailable(target), replaced != nil)
			if replaced != nil {
				require.Len(t, replaced, len(target))
				require.Subset(t, replaced, target[1:])
				require.NotContains(t, replaced, target[0])
			}

			resized := f.Resize(target, 8-len(target))
			require.Len(t, resized, 8-len(target))
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(target, resized)))), 5)
			f.Move(groupID, resized)
		}
		f.rebalanceFully(t)
		f.measure(t)
	})
}

func TestAllocateNeedsEnoughStores(t *testing.T) {
	f := newFixture(4, 1)
	require.Nil(t, f.Allocate(5))
	require.Nil(t, f.Resize(f.Allocate(3), 5))
}

func BenchmarkAllocate200000GroupsOn1000Stores(b *testing.B) {
	for b.Loop() {
		newFixture(1000, 3).addGroups(200000)
	}
}

func TestUnavailableStoreKeepsItsReplicasWhenAnotherZoneGrows(t *testing.T) {
	f := newFixture(3, 3)
	f.addGroups(100)
	f.candidates[1].State = Dead
	f.addStores(1, 3)
	f.rebalanceFully(t)
	require.Equal(t, 1, f.measure(t).maxPerZone3)

	f.candidates[1].State = Available
	f.SetCandidates(f.candidates)
	f.rebalanceFully(t)
	require.Equal(t, 1, f.measure(t).maxPerZone3)
	require.Positive(t, f.copyCount)
}

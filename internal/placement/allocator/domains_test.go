package allocator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// newHostFixture takes, for each zone, the number of stores on each of its hosts.
func newHostFixture(zones ...[]int) *fixture {
	f := newFixture(0, 1)
	for zone, hosts := range zones {
		for host, storeCount := range hosts {
			f.addHostStores(zone, host, storeCount)
		}
	}
	return f
}

// addHostStores repeats the names of the hosts in each zone.
func (f *fixture) addHostStores(zone, host, storeCount int) {
	for range storeCount {
		f.candidates = append(f.candidates, Candidate{ID: f.random.Uint64(), Zone: fmt.Sprint(zone), Host: fmt.Sprint(host), State: Available})
	}
	f.SetCandidates(f.candidates)
}

// measureCrowding returns the most replicas of one group in one zone and on one host, by group size, and the number of crowded groups.
func (f *fixture) measureCrowding() (maxCounts map[int]DomainCounts, crowdedCount int) {
	candidates, maxCounts := map[uint64]Candidate{}, map[int]DomainCounts{}
	for _, candidate := range f.candidates {
		candidates[candidate.ID] = candidate
	}
	for _, target := range f.targets {
		counts := map[string]int{}
		for _, storeID := range target {
			zone, host := candidates[storeID].Zone, candidates[storeID].Zone+"/"+candidates[storeID].Host
			counts[zone]++
			counts[host]++
			former := maxCounts[len(target)]
			maxCounts[len(target)] = DomainCounts{max(former[ZoneLevel], counts[zone]), max(former[HostLevel], counts[host])}
		}
		crowdedCount += min(1, f.FindCrowding(target).Count)
	}
	return maxCounts, crowdedCount
}

func TestReplicasSpreadOverZonesAndThenHosts(t *testing.T) {
	for name, test := range map[string]struct {
		zones    [][]int
		expected map[int]DomainCounts
	}{
		"two hosts per zone":        {[][]int{{4, 4}, {4, 4}, {4, 4}}, map[int]DomainCounts{3: {1, 1}, 5: {2, 1}}},
		"one host per zone":         {[][]int{{4}, {4}, {4}}, map[int]DomainCounts{3: {1, 1}, 5: {2, 2}}},
		"one zone of three hosts":   {[][]int{{4, 4, 4}}, map[int]DomainCounts{3: {3, 1}, 5: {5, 2}}},
		"one zone of six hosts":     {[][]int{{3, 3, 3, 3, 3, 3}}, map[int]DomainCounts{3: {3, 1}, 5: {5, 1}}},
		"one host":                  {[][]int{{7}}, map[int]DomainCounts{3: {3, 3}, 5: {5, 5}}},
		"one zone has one host":     {[][]int{{4}, {2, 2}, {2, 2}}, map[int]DomainCounts{3: {1, 1}, 5: {2, 1}}},
		"the zone limit goes first": {[][]int{{4}, {4}, {1, 1, 1, 1}}, map[int]DomainCounts{3: {1, 1}, 5: {2, 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(test.zones...)
			f.addGroups(1000)
			f.rebalanceFully(t)
			maxCounts, crowdedCount := f.measureCrowding()
			require.Equal(t, test.expected, maxCounts)
			require.Zero(t, crowdedCount)
		})
	}
}

func TestGroupsLeaveACrowdedHostOnceHostsAreKnown(t *testing.T) {
	f := newFixture(24, 3)
	f.addGroups(1000)
	for index := range f.candidates {
		f.candidates[index].Host = fmt.Sprint(index / 12)
	}
	f.SetCandidates(f.candidates)
	_, crowdedCount := f.measureCrowding()
	require.Positive(t, crowdedCount)
	f.rebalanceFully(t)
	maxCounts, crowdedCount := f.measureCrowding()
	require.Equal(t, map[int]DomainCounts{3: {1, 1}, 5: {2, 1}}, maxCounts)
	require.Zero(t, crowdedCount)
}

func TestRepairKeepsTheHostSpread(t *testing.T) {
	f := newHostFixture([]int{4, 4}, []int{4, 4}, []int{4, 4})
	f.addGroups(1000)
	f.candidates[0].State = Dead
	f.SetCandidates(f.candidates)
	for groupID, target := range f.targets {
		if slices.Contains(target, f.candidates[0].ID) {
			f.Move(groupID, f.Replace(target, f.candidates[0].ID, 0))
		}
	}
	maxCounts, _ := f.measureCrowding()
	require.Equal(t, map[int]DomainCounts{3: {1, 1}, 5: {2, 1}}, maxCounts)
}

func TestNewDriveIsFilledFromItsOwnHost(t *testing.T) {
	f := newHostFixture([]int{2, 4, 2})
	f.addGroups(1000)
	f.addHostStores(0, 1, 1)
	f.rebalanceFully(t)
	require.Greater(t, f.stores[f.candidates[8].ID].replicaCount, 150)
	maxCounts, _ := f.measureCrowding()
	require.Equal(t, map[int]DomainCounts{3: {3, 1}, 5: {5, 2}}, maxCounts)
}

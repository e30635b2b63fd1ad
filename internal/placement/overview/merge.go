// Package overview computes the operator's view of a cluster, which `sidelog status`,
// the status page and the metrics all present.
//
// Each node's Surveyor describes its own groups and requests in a part of bounded size.
// One node, the collector, merges the parts (merge.go), and derives the findings and the
// verdict from them and from the cluster status (findings.go). Package placement
// moves the messages; the health of a group is package health's.
package overview

import (
	"cmp"
	"slices"

	"github.com/milvale/sidelog/api"
)

// maxListedCount bounds every list of groups, replicas or cursors.
const maxListedCount = 10

// insertTop adds element to list, which stays sorted and has at most maxListedCount elements.
func insertTop[T any](list []T, element T, compare func(a, b T) int) []T {
	index, isListed := slices.BinarySearchFunc(list, element, compare)
	if isListed || index >= maxListedCount {
		return list
	}
	return slices.Insert(list[:min(len(list), maxListedCount-1)], index, element)
}

// insertLoad is insertTop for a group that several nodes may describe. Only its leader knows its rates, so that description stays.
func insertLoad(list []*api.GroupLoad, load *api.GroupLoad, compare func(a, b *api.GroupLoad) int) []*api.GroupLoad {
	if index := slices.IndexFunc(list, func(other *api.GroupLoad) bool { return other.GroupId == load.GroupId }); index >= 0 {
		if cmp.Or(compareRates(list[index], load), compare(list[index], load)) <= 0 {
			return list
		}
		list = slices.Delete(list, index, index+1)
	}
	return insertTop(list, load, compare)
}

func compareSizes(a, b *api.GroupLoad) int {
	return cmp.Or(cmp.Compare(b.LogSizeBytes, a.LogSizeBytes), cmp.Compare(a.Group, b.Group))
}

func compareRates(a, b *api.GroupLoad) int {
	return cmp.Or(cmp.Compare(computeCostRate(b), computeCostRate(a)), cmp.Compare(a.Group, b.Group))
}

func compareReplicas(a, b *api.ReplicaOverview) int {
	return cmp.Or(cmp.Compare(b.LagBytes, a.LagBytes), cmp.Compare(a.Group, b.Group), cmp.Compare(a.Address, b.Address))
}

func compareCursors(a, b *api.CursorLag) int {
	return cmp.Or(cmp.Compare(b.LostRecordCount, a.LostRecordCount), cmp.Compare(b.LagAgeMs, a.LagAgeMs),
		cmp.Compare(b.LagRecords, a.LagRecords), cmp.Compare(a.Group, b.Group), cmp.Compare(a.Cursor, b.Cursor))
}

// findOrAppend returns the first element of *list that matches, or else appends fallback.
func findOrAppend[T any](list *[]*T, matches func(*T) bool, fallback *T) *T {
	if index := slices.IndexFunc(*list, matches); index >= 0 {
		return (*list)[index]
	}
	*list = append(*list, fallback)
	return fallback
}

func newOverview() *api.Overview {
	return &api.Overview{Traffic: &api.Traffic{}, Consumers: &api.ConsumerLag{}}
}

// Merge combines the nodes' parts. The result shares the elements of their lists.
func Merge(parts []*api.Overview) *api.Overview {
	merged, catchUps := newOverview(), map[string]*api.CatchUp{}
	for _, part := range parts {
		addTraffic(merged.Traffic, part.GetTraffic())
		addConsumers(merged.Consumers, part.GetConsumers())
		for _, load := range part.GetLargestGroups() {
			merged.LargestGroups = insertLoad(merged.LargestGroups, load, compareSizes)
		}
		for _, load := range part.GetHottestGroups() {
			merged.HottestGroups = insertLoad(merged.HottestGroups, load, compareRates)
		}
		for _, replica := range part.GetLaggingReplicas() {
			merged.LaggingReplicas = insertTop(merged.LaggingReplicas, replica, compareReplicas)
		}
		for _, replica := range part.GetDamagedReplicas() {
			merged.DamagedReplicas = insertTop(merged.DamagedReplicas, replica, compareReplicas)
		}
		merged.DamagedReplicaCount += part.GetDamagedReplicaCount()
		addSuspendedGroups(merged, part.GetRetentionSuspendedGroupCount(), part.GetRetentionSuspendedGroups()...)
		for _, catchUp := range part.GetCatchUps() {
			total := catchUps[catchUp.Address]
			if total == nil {
				total = &api.CatchUp{Address: catchUp.Address}
				catchUps[total.Address], merged.CatchUps = total, append(merged.CatchUps, total)
			}
			total.GroupCount += catchUp.GroupCount
			total.LagEntries += catchUp.LagEntries
			total.LagBytes += catchUp.LagBytes
			total.ProgressBytesPerSecond += catchUp.ProgressBytesPerSecond
		}
	}
	slices.SortFunc(merged.CatchUps, func(a, b *api.CatchUp) int {
		return cmp.Or(cmp.Compare(b.LagBytes, a.LagBytes), cmp.Compare(a.Address, b.Address))
	})
	finishTraffic(merged.Traffic)
	return merged
}

func addSuspendedGroups(total *api.Overview, groupCount uint64, names ...string) {
	total.RetentionSuspendedGroupCount += groupCount
	for _, name := range names {
		total.RetentionSuspendedGroups = insertTop(total.RetentionSuspendedGroups, name, cmp.Compare)
	}
}

func addConsumers(total, part *api.ConsumerLag) {
	total.CursorCount += part.GetCursorCount()
	total.PassedCursorCount += part.GetPassedCursorCount()
	total.MaxLagRecords = max(total.MaxLagRecords, part.GetMaxLagRecords())
	total.MaxLagBytes = max(total.MaxLagBytes, part.GetMaxLagBytes())
	total.MaxLagAgeMs = max(total.MaxLagAgeMs, part.GetMaxLagAgeMs())
	for _, cursor := range part.GetCursors() {
		total.Cursors = insertTop(total.Cursors, cursor, compareCursors)
	}
}

// Redact removes from status the names of the groups for which mayRead is false. "" stands for all groups.
func Redact(status *api.ClusterStatus, mayRead func(group string) bool) {
	status.UnhealthyGroups = keepReadable(status.UnhealthyGroups, mayRead)
	if status.Verification != nil && !mayRead("") {
		status.Verification.LastPrefix, status.Verification.Errors = "", nil
	}
	o := status.Overview
	if o == nil {
		return
	}
	o.LargestGroups, o.HottestGroups = keepReadable(o.LargestGroups, mayRead), keepReadable(o.HottestGroups, mayRead)
	o.LaggingReplicas, o.DamagedReplicas = keepReadable(o.LaggingReplicas, mayRead), keepReadable(o.DamagedReplicas, mayRead)
	if !mayRead("") {
		o.Jobs = nil
	}
	o.Consumers.Cursors = keepReadable(o.Consumers.Cursors, mayRead)
	isHidden := func(group string) bool { return !mayRead(group) }
	o.RetentionSuspendedGroups = slices.DeleteFunc(o.RetentionSuspendedGroups, isHidden)
	for _, finding := range o.Findings {
		finding.Groups = slices.DeleteFunc(finding.Groups, isHidden)
	}
}

func keepReadable[T interface{ GetGroup() string }](list []T, mayRead func(string) bool) []T {
	return slices.DeleteFunc(list, func(element T) bool { return !mayRead(element.GetGroup()) })
}

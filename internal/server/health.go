package server

import (
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
)

// redactClusterStatus removes the names of the groups that identity may not read.
func redactClusterStatus(status *api.ClusterStatus, identity *security.Identity) {
	status.UnhealthyGroups = slices.DeleteFunc(status.UnhealthyGroups, func(group *api.GroupHealth) bool {
		return identity.Authorize(security.RoleRead, group.Group) != nil
	})
	if status.Verification != nil && identity.Authorize(security.RoleRead, "") != nil {
		status.Verification.LastPrefix, status.Verification.Errors = "", nil
	}
}

// collectClusterHealth exports the meta leader's counts, so that any one node is enough for the alerts.
func collectClusterHealth(w sampleWriter, current *instance) {
	counts, isCurrent := current.placement.GetHealthCounts()
	if counts == nil {
		return
	}
	// A failed verification stays true while the meta group is unavailable.
	if verification := counts.Verification; verification != nil {
		w.writeGauge("verification_timestamp_seconds", "Time of the cluster's last verification.", uint64(verification.LastTimeUnixMs/1000))
		w.writeGauge("verification_errors", "Errors that verifications found and no later one has cleared.", verification.ErrorCount)
	}
	w.writeGauge("meta_group_healthy", "1 if this node hears from a meta leader and the meta group has enough healthy voters.",
		toSample(isCurrent && !counts.MetaGroup.GetUnderReplicated()))
	if isCurrent {
		w.writeGauge("under_replicated_groups", "Groups of the cluster with fewer healthy voters than their replica count.", counts.UnderReplicatedGroupCount)
		w.writeGauge("unavailable_groups", "Groups of the cluster without a leader or a majority that stores entries.", counts.UnavailableGroupCount)
		w.writeGauge("unknown_groups", "Groups of the cluster whose availability a new meta leader does not know yet.", counts.UnknownGroupCount)
		w.writeGauge("zone_violation_groups", "Groups of the cluster with too many voters in one zone, the meta group included.",
			counts.ZoneViolationGroupCount+toSample(counts.MetaGroup.GetZoneViolation()))
	}
}

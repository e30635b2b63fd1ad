package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/milvale/sidelog/api"
)

// The severities of findings, which are also the verdicts.
const (
	Critical = "critical"
	Warning  = "warning"
	Unknown  = "unknown"
	Healthy  = "healthy"
	// Info is a severity that leaves the verdict Healthy.
	Info = "info"
)

// Verdicts lists the verdicts, the most severe first.
var Verdicts = []string{Critical, Warning, Unknown, Healthy}

const (
	// maxNamedCount bounds the nodes or groups that one finding names.
	maxNamedCount = 5
	// notableLagAge is also the threshold of the alert SidelogConsumerLagging.
	notableLagAge = 15 * time.Minute
	// The retries of a minute are normal up to this count plus this share of the committed records.
	maxNormalRetryCount = 10
	maxNormalRetryShare = 0.01
)

// serviceFailures maps the codes of failed writes that are not the client's mistake to the next step.
var serviceFailures = map[string]string{
	"disk_full":       "Free space on the nodes that refuse writes.",
	"retention_limit": "Truncate the groups that are at their --max-bytes, or raise it.",
	"overloaded":      "Lower the load, or raise --memory.",
	"internal":        "Read the nodes' logs.",
	"unavailable":     retryStep,
	"not_leader":      retryStep,
	"timeout":         retryStep,
}

const retryStep = "Clients retry these. If they continue, look for unavailable groups, stalled disks and packet loss."

// Judge sets the findings, the verdict and the omissions of status.Overview.
func Judge(status *api.ClusterStatus) {
	j := judge{status, status.Overview}
	j.overview.Findings = nil
	j.markOmissions()
	j.checkNodes()
	j.checkMetaGroup()
	j.checkGroups()
	j.checkWrites()
	j.checkConsumers()
	getRank := func(f *api.Finding) int {
		return slices.Index([]string{Critical, Warning, Unknown, Info}, f.Severity)
	}
	slices.SortStableFunc(j.overview.Findings, func(a, b *api.Finding) int { return cmp.Compare(getRank(a), getRank(b)) })
	j.overview.Verdict = Healthy
	if findings := j.overview.Findings; len(findings) > 0 && findings[0].Severity != Info {
		j.overview.Verdict = findings[0].Severity
	}
}

type judge struct {
	status   *api.ClusterStatus
	overview *api.Overview
}

func (j judge) add(severity, kind, message, nextStep string, groups ...string) {
	j.overview.Findings = append(j.overview.Findings, &api.Finding{Severity: severity, Kind: kind, Message: message, NextStep: nextStep, Groups: groups})
}

// listNodes returns the addresses of the nodes that match.
func (j judge) listNodes(matches func(*api.NodeStatus) bool) (addresses []string) {
	for _, node := range j.status.Nodes {
		if matches(node) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func (j judge) addNodes(severity, kind string, addresses []string, condition, nextStep string) {
	if len(addresses) > 0 {
		j.add(severity, kind, fmt.Sprintf("%s %s: %s.", formatQuantity(uint64(len(addresses)), "node"), condition, joinNames(addresses)), nextStep)
	}
}

func (j judge) markOmissions() {
	o, status := j.overview, j.status
	o.OmittedNodeCount = uint64(len(o.SilentNodes) + len(j.listNodes(func(node *api.NodeStatus) bool { return IsMember(node) && !node.Live })))
	o.OmitsGroupCounts = status.MetaLeader == "" && o.OmittedNodeCount > 0
	o.OmitsGroups = o.OmitsGroupCounts || len(o.SilentNodes) > 0 || status.UnavailableGroupCount+status.UnknownGroupCount > 0
}

func (j judge) checkNodes() {
	refusesWrites := func(node *api.NodeStatus) bool { return node.Space == "writes-refused" || node.Space == "exhausted" }
	const spaceStep = "Truncate or delete the largest groups, set a retention policy, or add space. Writes resume automatically."
	j.addNodes(Warning, "nodes-down", j.listNodes(IsDown), "down",
		"Restart or reconnect each, or `sidelog node decommission` one that will not return.")
	j.addNodes(Critical, "disk-full", j.listNodes(refusesWrites), "without space for writes", spaceStep)
	j.addNodes(Warning, "disk-low", j.listNodes(func(node *api.NodeStatus) bool { return node.Space != "" && node.Space != "ok" && !refusesWrites(node) }),
		"without space for imports", spaceStep)
	j.addNodes(Warning, "memory-full", j.listNodes((*api.NodeStatus).GetMemoryFull), "without memory for new groups and cursors", "Raise --memory, or add nodes.")
	addressesByCause, awaitedByCause := map[string][]string{}, map[string][]string{}
	for _, node := range j.status.Nodes {
		if cause := node.UnconfirmedCause; node.UnconfirmedReplicaCount > 0 {
			addressesByCause[cause], awaitedByCause[cause] = append(addressesByCause[cause], node.Address), append(awaitedByCause[cause], node.AwaitedAddresses...)
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(addressesByCause)) {
		description, nextStep := api.ExplainUnconfirmedCause(cause, joinNames(slices.Compact(slices.Sorted(slices.Values(awaitedByCause[cause])))))
		j.addNodes(Critical, "replicas-unconfirmed", addressesByCause[cause], description, nextStep)
	}
	var degraded []string
	for _, node := range j.status.Nodes {
		if node.DegradedReason != "" {
			degraded = append(degraded, node.Address+" ("+node.DegradedReason+")")
		}
	}
	j.addNodes(Warning, "nodes-degraded", degraded, "degraded", "Repair the link, disk or host, or decommission the node.")
	j.addNodes(Warning, "clock-skew", j.listNodes((*api.NodeStatus).HasWrongClock), fmt.Sprintf("with a clock more than %v off", api.MaxClockSkew),
		"Correct the time service there.")
	j.addNodes(Warning, "index-damaged", j.listNodes(func(node *api.NodeStatus) bool { return node.DamagedTableCount > 0 }), "with damaged index tables",
		"Check the disk, and replace the node.")
	j.addNodes(Unknown, "nodes-unknown", j.listNodes((*api.NodeStatus).GetLivenessUnknown), "not known yet to the new meta leader", "Check again in a few seconds.")
	j.addNodes(Unknown, "nodes-silent", j.overview.SilentNodes, "did not answer in time, so the totals omit their groups", "Check again in a few seconds.")
	j.addNodes(Info, "nodes-draining", j.listNodes(func(node *api.NodeStatus) bool { return node.State == api.NodeState_NODE_STATE_DRAINING }), "drained",
		"`sidelog node undrain` each after its maintenance.")
	j.addNodes(Info, "nodes-maintenance", j.listNodes((*api.NodeStatus).IsUnderMaintenance), "under maintenance, whose replicas are not rebuilt elsewhere",
		"`sidelog maintenance list` shows until when. Run `sidelog maintenance end` once they are back.")
}

// buildOutageStep returns the next step for groups without a majority. recovery is the last resort.
func (j judge) buildOutageStep(recovery string) string {
	if down := j.listNodes(IsDown); len(down) > 0 {
		return fmt.Sprintf("Restart or reconnect %s. Only if their disks are lost, see `%s`.", joinNames(down), recovery)
	}
	return "Remove the causes that the unhealthy groups name. `sidelog status GROUP` shows each replica."
}

func (j judge) checkMetaGroup() {
	meta := j.status.MetaGroup
	switch {
	case j.status.MetaLeader == "" && meta.GetUnavailable():
		j.add(Critical, "meta-unavailable",
			fmt.Sprintf("The meta group has no majority, as seen from %s. Groups with a majority still work, but none can be created or repaired.", j.overview.Collector),
			j.buildOutageStep("sidelog recover meta"))
	case j.status.MetaLeader == "" || meta.GetUnknown():
		j.add(Unknown, "meta-election", "The meta group is changing its leader. Other groups do not depend on that.", "Check again in a few seconds.")
	case meta.GetUnderReplicated():
		j.add(Warning, "meta-under-replicated", "The meta group is under-replicated: "+meta.Reason+".", "Restart the nodes that are down, or wait for the catch-up.")
	}
}

// listGroups returns the first few distinct names among the elements that match.
func listGroups[T interface{ GetGroup() string }](list []T, matches func(T) bool) (names []string) {
	for _, element := range list {
		if name := element.GetGroup(); len(names) < maxNamedCount && (matches == nil || matches(element)) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func (j judge) checkGroups() {
	status := j.status
	addGroups := func(severity, kind string, count uint64, condition, nextStep string, matches func(*api.GroupHealth) bool) {
		if count > 0 {
			message := fmt.Sprintf("%s of %s %s.", FormatCount(count), formatQuantity(status.GroupCount, "group"), condition)
			j.add(severity, kind, message, nextStep, listGroups(status.UnhealthyGroups, matches)...)
		}
	}
	addGroups(Critical, "groups-unavailable", status.UnavailableGroupCount, "unavailable for writes and linearizable reads",
		j.buildOutageStep("sidelog recover group"), (*api.GroupHealth).GetUnavailable)
	replicationStep := "Wait for the catch-up. If it makes no progress, remove the causes that the unhealthy groups name."
	if len(j.listNodes(IsDown)) > 0 {
		replicationStep = "Restart the nodes that are down. After --dead-after, a meta leader rebuilds their replicas on other nodes, as far as those have room."
	}
	addGroups(Warning, "groups-under-replicated", status.UnderReplicatedGroupCount-min(status.UnavailableGroupCount, status.UnderReplicatedGroupCount),
		"available but under-replicated", replicationStep, func(group *api.GroupHealth) bool { return group.UnderReplicated && !group.Unavailable })
	addGroups(Warning, "zone-violation", status.ZoneViolationGroupCount, "with too many voters in one zone or on one host",
		"Restart the nodes of the other zones or hosts, or add some. Replicas move back automatically.", (*api.GroupHealth).GetZoneViolation)
	addGroups(Unknown, "groups-unknown", status.UnknownGroupCount, "not known yet", "Check again in a few seconds.", (*api.GroupHealth).GetUnknown)
	if count := j.overview.RetentionSuspendedGroupCount; count > 0 {
		j.add(Warning, "retention-suspended", fmt.Sprintf("A recovery has suspended the retention of %s.", formatQuantity(count, "group")),
			"Check the cursors and the retention of each, then set the retention again with `sidelog group set`.",
			slices.Clone(j.overview.RetentionSuspendedGroups[:min(len(j.overview.RetentionSuspendedGroups), maxNamedCount)])...)
	}

	damagedNodes := j.listNodes(func(node *api.NodeStatus) bool {
		return node.HaltedReplicaCount+node.DamagedFileCount+node.DamagedEntryCount > 0
	})
	if len(damagedNodes) > 0 {
		j.add(Critical, "replicas-damaged", "Replicas are damaged or halted on "+joinNames(damagedNodes)+".",
			"Nodes repair damage from their peers. If it persists, run `sidelog verify` for the details, and check the disk.", listGroups(j.overview.DamagedReplicas, nil)...)
	}
	if verification := status.Verification; verification.GetErrorCount() > 0 {
		j.add(Critical, "verification-failed", fmt.Sprintf("Verification has found %s in %s.",
			formatQuantity(verification.ErrorCount, "error"), formatQuantity(verification.FailedGroupCount, "group")),
			"Run `sidelog verify` for the details. A run that passes clears the errors.")
	}
	var lagging []string
	var lagBytes uint64
	for _, catchUp := range j.overview.CatchUps {
		lagging, lagBytes = append(lagging, catchUp.Address), lagBytes+catchUp.LagBytes
	}
	if len(lagging) > 0 {
		j.add(Info, "catch-up", fmt.Sprintf("Replicas on %s lack about %s.", joinNames(lagging), FormatBytes(lagBytes)),
			"Wait while the catch-up makes progress.", listGroups(j.overview.LaggingReplicas, nil)...)
	}
}

// checkWrites leaves the verdict alone for the few retries that every change of a leader causes.
func (j judge) checkWrites() {
	var failures []*api.FailureCount
	var retryCount uint64
	severity := Info
	for _, failure := range j.overview.Traffic.GetFailedWrites() {
		switch serviceFailures[failure.Code] {
		case "":
			continue
		case retryStep:
			retryCount += failure.Count
		default:
			severity = Warning
		}
		failures = append(failures, failure)
	}
	if retryCount > maxNormalRetryCount+uint64(maxNormalRetryShare*60*j.overview.Traffic.GetRecordsPerSecond()) {
		severity = Warning
	}
	if len(failures) > 0 {
		j.add(severity, "writes-failed", "Write attempts failed in the last minute: "+FormatFailures(failures)+".", serviceFailures[failures[0].Code])
	}
}

func (j judge) checkConsumers() {
	consumers := j.overview.Consumers
	if count := consumers.GetPassedCursorCount(); count > 0 {
		j.add(Warning, "cursors-passed", fmt.Sprintf("Records that %s had not read were dropped.", formatQuantity(count, "cursor")),
			"Restart each consumer from the latest snapshot or the first offset, or `sidelog cursor delete` a retired one's cursor.",
			listGroups(consumers.Cursors, func(cursor *api.CursorLag) bool { return cursor.LostRecordCount > 0 })...)
	}
	isLate := func(ageMs uint64) bool { return ageMs > uint64(notableLagAge.Milliseconds()) }
	if isLate(consumers.GetMaxLagAgeMs()) {
		j.add(Info, "consumers-lagging", "The oldest record that a cursor has not read is "+formatMilliseconds(consumers.MaxLagAgeMs)+" old.",
			"Check its consumer, or `sidelog cursor delete` a retired one's cursor.",
			listGroups(consumers.Cursors, func(cursor *api.CursorLag) bool { return isLate(cursor.LagAgeMs) })...)
	}
}

// joinNames names the first few of names, and counts the rest.
func joinNames(names []string) string {
	if len(names) <= maxNamedCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamedCount], ", "), len(names)-maxNamedCount)
}

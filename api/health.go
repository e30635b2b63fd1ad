package api

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Label names the group's worst condition.
func (h *GroupHealth) Label() string {
	switch {
	case h.GetUnavailable():
		return "unavailable"
	case h.GetUnknown():
		return "unknown"
	case h.GetUnderReplicated():
		return "under-replicated"
	case h.GetZoneViolation():
		return "zone-violation"
	case h.GetReason() != "":
		return "degraded"
	default:
		return "healthy"
	}
}

// CountDamaged returns the number of the node's damaged side files, entries and index tables.
func (x *NodeStatus) CountDamaged() uint64 {
	return x.GetDamagedFileCount() + x.GetDamagedEntryCount() + x.GetDamagedTableCount()
}

// ListMeasurementFields returns the names of the fields that describe a node's current state. They are unknown unless HasMeasurements.
func (*NodeStatus) ListMeasurementFields() []string {
	return []string{
		"inline_bytes", "side_bytes", "side_file_count", "key_bytes", "disk_used_bytes", "disk_available_bytes", "space", "uploads_in_flight", "rss_bytes", "peer_count",
		"memory_full", "damaged_file_count", "damaged_entry_count", "damaged_table_count", "halted_replica_count", "clock_skew_ms", "degraded_reason",
	}
}

// ClearMeasurements clears those fields, for a node whose last report is outdated.
func (x *NodeStatus) ClearMeasurements() {
	message := x.ProtoReflect()
	for _, name := range x.ListMeasurementFields() {
		message.Clear(message.Descriptor().Fields().ByTextName(name))
	}
}

// HasMeasurements reports whether the node's sizes and space are known and current.
func (x *NodeStatus) HasMeasurements() bool { return x.GetLive() && x.GetSpace() != "" }

// MaxClockSkew is the skew, in either direction, above which a node's clock is reported as wrong.
const MaxClockSkew = 5 * time.Second

// GetClockSkew returns clock_skew_ms as a duration.
func (s *NodeStatus) GetClockSkew() time.Duration {
	return time.Duration(s.GetClockSkewMs()) * time.Millisecond
}

// HasWrongClock reports whether the skew exceeds MaxClockSkew.
func (s *NodeStatus) HasWrongClock() bool { return s.GetClockSkew().Abs() > MaxClockSkew }

// SpaceLargeImportsRefused is the NodeStatus.Space of a node that accepts imports, but has
// recently refused a payload for which it still has no room.
const SpaceLargeImportsRefused = "large-imports-refused"

// IsReplicaMoved reports whether the route has a voter on toAddress and none on fromAddress.
func (r *Route) IsReplicaMoved(fromAddress, toAddress string) bool {
	return slices.Contains(r.GetReplicas(), toAddress) && !slices.Contains(r.GetReplicas(), fromAddress)
}

// The values of NodeStatus.UnconfirmedCause.
const (
	UnconfirmedAfterCleanStop  = "clean-stop"
	UnconfirmedAfterReboot     = "reboot"
	UnconfirmedAfterLostWrites = "lost-writes"
)

// ExplainUnconfirmedCause returns a phrase that describes a node which waits for awaitedNodes, and the operator's next step, which needs no meta group.
func ExplainUnconfirmedCause(cause, awaitedNodes string) (description, nextStep string) {
	logWait := ", with replicas that do not vote until they have the logs of " + awaitedNodes
	const startStep = "Start or reconnect the awaited nodes. "
	const markLostStep = startStep + "Name those that will not return, or have lost their store, in one `sidelog node mark-lost ADDRESS...`."
	switch cause {
	case UnconfirmedAfterCleanStop:
		return "restarted after a clean stop, with replicas that do not vote until two witnesses know of the restart (awaiting " + awaitedNodes + ")", markLostStep
	case UnconfirmedAfterLostWrites:
		return "started from files that may lack acknowledged writes" + logWait,
			startStep + "`sidelog node mark-lost` does not end this wait, and ending it can lose acknowledged records: see docs/runbooks/waiting-after-reboot.md."
	default:
		return "rebooted, perhaps from an old copy or disk image" + logWait, markLostStep +
			" If a waiting node's disk was restored from an image, that can lose acknowledged records: start every other node first. " +
			"If one has a damaged replica that it cannot repair, restart each waiting node with --trust-disk (unless its disk was restored from an image)."
	}
}

// LostRecordMetadata is the metadata of the empty record that a recovery puts at the offset of a lost one.
const LostRecordMetadata = `{"sidelog":"lost"}`

// NeedsPlaceholders reports whether a record between the kept ones is lost.
func (r *RecoverGroupResponse) NeedsPlaceholders() bool {
	return r.FindFirstPlaceholder() < r.NextOffset
}

// FindFirstPlaceholder returns the first lost offset among the kept ones, or NextOffset.
func (r *RecoverGroupResponse) FindFirstPlaceholder() uint64 {
	if index := slices.IndexFunc(r.LostOffsets, func(lost *OffsetRange) bool { return lost.NextOffset > r.FirstOffset }); index >= 0 {
		return max(r.LostOffsets[index].FirstOffset, r.FirstOffset)
	}
	return r.NextOffset
}

// FormatOffsetRanges lists the first ranges, and counts the others.
func FormatOffsetRanges(ranges []*OffsetRange) string {
	const maxListedCount = 20
	var parts []string
	for _, offsets := range ranges[:min(len(ranges), maxListedCount)] {
		parts = append(parts, fmt.Sprintf("[%d, %d)", offsets.FirstOffset, offsets.NextOffset))
	}
	if len(ranges) > maxListedCount {
		parts = append(parts, fmt.Sprintf("and %d more ranges", len(ranges)-maxListedCount))
	}
	return strings.Join(parts, ", ")
}

package api

import (
	"slices"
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

package api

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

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

// ClearMeasurements removes what describes the node's current state, for a node whose last report is outdated.
func (x *NodeStatus) ClearMeasurements() {
	x.InlineBytes, x.SideBytes, x.SideFileCount, x.KeyBytes = 0, 0, 0, nil
	x.DiskUsedBytes, x.DiskAvailableBytes, x.Space = 0, 0, ""
	x.UploadsInFlight, x.RssBytes, x.PeerCount, x.MemoryFull = 0, 0, 0, false
	x.DamagedFileCount, x.DamagedEntryCount, x.DamagedTableCount, x.HaltedReplicaCount = 0, 0, 0, 0
	x.ClockSkewMs, x.DegradedReason = 0, ""
}

// HasMeasurements reports whether the node's sizes and space are known and current.
func (x *NodeStatus) HasMeasurements() bool { return x.GetLive() && x.GetSpace() != "" }

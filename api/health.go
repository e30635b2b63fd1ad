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

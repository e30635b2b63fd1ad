package api

import "time"

// MaxMaintenanceTTL limits how long one request suspends the repair of a node's replicas.
const MaxMaintenanceTTL = 24 * time.Hour

// Validate checks that the request names nodes in exactly one way, and that its TTL is within the limit.
func (r *SetMaintenanceRequest) Validate() error {
	if (len(r.Addresses) > 0) == (r.Zone != "" || r.Host != "") {
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "expected either node addresses, or a zone or host")
	}
	if r.TtlMs > uint64(MaxMaintenanceTTL.Milliseconds()) {
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "the TTL is %d ms, expected at most %v", r.TtlMs, MaxMaintenanceTTL)
	}
	return nil
}

// IsUnderMaintenance reports whether the node is reserved for a stop.
func (n *NodeStatus) IsUnderMaintenance() bool { return n.GetMaintenanceDeadlineUnixMs() != 0 }

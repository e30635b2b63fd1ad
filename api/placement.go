package api

import "slices"

// SpaceLargeImportsRefused is the NodeStatus.Space of a node that accepts imports, but has
// recently refused a payload for which it still has no room.
const SpaceLargeImportsRefused = "large-imports-refused"

// IsReplicaMoved reports whether the route has a voter on toAddress and none on fromAddress.
func (r *Route) IsReplicaMoved(fromAddress, toAddress string) bool {
	return slices.Contains(r.GetReplicas(), toAddress) && !slices.Contains(r.GetReplicas(), fromAddress)
}

package api

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/metadata"
)

// ClusterIDKey is the gRPC metadata key and the HTTP header with which a request
// names its cluster (I11). A node of another cluster refuses that request with
// CODE_WRONG_CLUSTER. Its value is in the form of FormatID.
const ClusterIDKey = "sidelog-cluster-id"

// FormatID returns a cluster ID or a store ID as 16 hexadecimal digits.
func FormatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// ParseClusterID accepts the form of FormatID only, so that a decimal ID is not misread.
func ParseClusterID(text string) (uint64, error) {
	clusterID, err := strconv.ParseUint(text, 16, 64)
	if err != nil || clusterID == 0 || len(text) != 16 {
		return 0, Refusedf(Code_CODE_INVALID_ARGUMENT, "invalid cluster ID %.40q: expected the 16 hexadecimal digits that `sidelog status` shows", text)
	}
	return clusterID, nil
}

// WithClusterID returns a context whose gRPC calls name the cluster, unless clusterID is 0.
func WithClusterID(ctx context.Context, clusterID uint64) context.Context {
	if clusterID == 0 {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, ClusterIDKey, FormatID(clusterID))
}

// NewNotJoinedError returns the refusal of the node at address, which has no cluster yet.
func NewNotJoinedError(address string) *Error {
	return Refusedf(Code_CODE_UNAVAILABLE, "node %s has not joined a cluster: run `sidelog init` once, or check --join", address)
}

// RouteHeartbeatInterval is the silence after which a WatchRoutes stream sends an empty message.
const RouteHeartbeatInterval = 2 * time.Second

// RoutingKey is the gRPC metadata key and the HTTP header that says what a node
// does with a request that another node must serve.
const RoutingKey = "sidelog-routing"

// The values of RoutingKey.
const (
	// RoutingForward makes the node forward the request. It is the default.
	RoutingForward = "forward"
	// RoutingDirect makes the node refuse it with CODE_NOT_LEADER or CODE_REPLICA_NOT_FOUND, or redirect it over HTTP.
	RoutingDirect = "direct"
)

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

// Label returns "auto" or "manual".
func (p Placement) Label() string {
	return strings.ToLower(strings.TrimPrefix(p.String(), "PLACEMENT_"))
}

// MarshalText returns Label, as the JSON of the CLI and of HTTP has it.
func (p Placement) MarshalText() ([]byte, error) { return []byte(p.Label()), nil }

// UnmarshalText is the inverse of MarshalText.
func (p *Placement) UnmarshalText(label []byte) error {
	for value := range Placement_name {
		if Placement(value).Label() == string(label) {
			*p = Placement(value)
			return nil
		}
	}
	return Refusedf(Code_CODE_INVALID_ARGUMENT, "invalid placement %.140q: expected auto or manual", label)
}

// Validate refuses a value that this release does not define.
func (p Placement) Validate() error {
	if Placement_name[int32(p)] == "" {
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "invalid placement %d: expected PLACEMENT_AUTO or PLACEMENT_MANUAL", p)
	}
	return nil
}

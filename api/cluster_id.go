package api

import (
	"context"
	"fmt"
	"strconv"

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

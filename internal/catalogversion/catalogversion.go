// Package catalogversion orders the requests that change the catalog. All attempts of one
// call name a catalog version that was read before the first. The meta leader refuses an attempt
// whose setting has changed since, so a delayed or repeated one cannot undo a later call.
package catalogversion

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
)

// Key is the gRPC metadata key. Its value is Routes.catalog_version in decimal.
const Key = "sidelog-catalog-version"

// WithVersion returns a context whose gRPC calls name version. 0 names none.
func WithVersion(ctx context.Context, version uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, Key, strconv.FormatUint(version, 10))
}

// GetVersion returns the version of the last WithVersion, or 0.
func GetVersion(ctx context.Context) uint64 {
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	version, _ := parseVersion(outgoing.Get(Key)) // WithVersion wrote it.
	return version
}

// WithIncomingVersion returns the context of a received request that names version. 0 names none.
func WithIncomingVersion(ctx context.Context, version uint64) context.Context {
	return metadata.NewIncomingContext(ctx, metadata.Pairs(Key, strconv.FormatUint(version, 10)))
}

// ParseIncomingVersion returns the version that a received request names, or 0.
func ParseIncomingVersion(ctx context.Context) (uint64, error) {
	return parseVersion(metadata.ValueFromIncomingContext(ctx, Key))
}

// parseVersion returns the last of the metadata's values, or 0 if there is none.
func parseVersion(values []string) (uint64, error) {
	if len(values) == 0 {
		return 0, nil
	}
	version, err := strconv.ParseUint(values[len(values)-1], 10, 64)
	if err != nil {
		return 0, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid %s %.40q: expected a decimal number", Key, values[len(values)-1])
	}
	return version, nil
}

type arrivalKey struct{}

// WithArrival records that a request has just arrived. It precedes any step that can block.
func WithArrival(ctx context.Context) context.Context {
	return context.WithValue(ctx, arrivalKey{}, time.Now())
}

// GetArrivalTime returns the time of WithArrival, or else the present time.
func GetArrivalTime(ctx context.Context) time.Time {
	if arrivalTime, exists := ctx.Value(arrivalKey{}).(time.Time); exists {
		return arrivalTime
	}
	return time.Now()
}

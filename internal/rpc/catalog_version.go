// Package rpc holds what the client and the nodes share besides the protobuf messages: the catalog
// version of a call, its payload connection, and the reports of its progress.
package rpc

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
)

// This file orders the requests that change the catalog. All attempts of one
// call name a catalog version that was read before the first. The meta leader refuses an attempt
// whose setting has changed since, so a delayed or repeated one cannot undo a later call.

// CatalogVersionKey is the gRPC metadata key. Its value is Routes.catalog_version in decimal.
const CatalogVersionKey = "sidelog-catalog-version"

// WithCatalogVersion returns a context whose gRPC calls name version. 0 names none.
func WithCatalogVersion(ctx context.Context, version uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, CatalogVersionKey, strconv.FormatUint(version, 10))
}

// GetCatalogVersion returns the version of the last WithCatalogVersion, or 0.
func GetCatalogVersion(ctx context.Context) uint64 {
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	version, _ := parseVersion(outgoing.Get(CatalogVersionKey)) // WithCatalogVersion wrote it.
	return version
}

// WithIncomingCatalogVersion returns the context of a received request that names version. 0 names none.
func WithIncomingCatalogVersion(ctx context.Context, version uint64) context.Context {
	return metadata.NewIncomingContext(ctx, metadata.Pairs(CatalogVersionKey, strconv.FormatUint(version, 10)))
}

// ParseIncomingCatalogVersion returns the version that a received request names, or 0.
func ParseIncomingCatalogVersion(ctx context.Context) (uint64, error) {
	return parseVersion(metadata.ValueFromIncomingContext(ctx, CatalogVersionKey))
}

// parseVersion returns the last of the metadata's values, or 0 if there is none.
func parseVersion(values []string) (uint64, error) {
	if len(values) == 0 {
		return 0, nil
	}
	version, err := strconv.ParseUint(values[len(values)-1], 10, 64)
	if err != nil {
		return 0, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid %s %.40q: expected a decimal number", CatalogVersionKey, values[len(values)-1])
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

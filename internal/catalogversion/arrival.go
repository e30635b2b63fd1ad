package catalogversion

import (
	"context"
	"time"
)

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

// Package progress lets a timeout see the bytes that move before their message is complete.
package progress

import "context"

type reporterKey struct{}

// WithReporter returns a context whose reads and inline appends call report, from any goroutine, while bytes move. report must not block.
func WithReporter(ctx context.Context, report func()) context.Context {
	return context.WithValue(ctx, reporterKey{}, report)
}

// Report calls the reporter of ctx, if it has one.
func Report(ctx context.Context) {
	if report, ok := ctx.Value(reporterKey{}).(func()); ok {
		report()
	}
}

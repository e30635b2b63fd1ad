// Package progress lets a timeout see the bytes of a read that arrive before their message is complete.
package progress

import "context"

type reporterKey struct{}

// WithReporter returns a context whose reads of pages and records call report, from any goroutine, while bytes arrive.
func WithReporter(ctx context.Context, report func()) context.Context {
	return context.WithValue(ctx, reporterKey{}, report)
}

// Report calls the reporter of ctx, if it has one.
func Report(ctx context.Context) {
	if report, ok := ctx.Value(reporterKey{}).(func()); ok {
		report()
	}
}

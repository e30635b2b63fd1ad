package cli

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestExtendedTimeoutEndsOnceTheClusterStopsAnswering(t *testing.T) {
	const answeringDuration = time.Hour
	refuse := func(context.Context) error { return net.ErrClosed }
	block := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	for name, test := range map[string]struct {
		args             []string
		failProbe        func(context.Context) error
		expectedDuration time.Duration
	}{
		"the node refuses":   {nil, refuse, answeringDuration + defaultTimeout},
		"the node is silent": {nil, block, answeringDuration + defaultTimeout},
		"--timeout is set":   {[]string{"--timeout", "5s"}, refuse, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				options, startTime := &globalOptions{}, time.Now()
				command := options.addClientFlags(&cobra.Command{})
				require.NoError(t, command.ParseFlags(test.args))
				ctx, watchdog := startWatchdog(t.Context(), options.timeout)
				defer watchdog.stop()
				extendDefaultTimeout(ctx, &session{globalOptions: options, command: command, watchdog: watchdog}, func(ctx context.Context) (any, error) {
					if time.Since(startTime) > answeringDuration {
						return nil, test.failProbe(ctx)
					}
					return nil, nil
				})
				<-ctx.Done()
				require.Equal(t, test.expectedDuration, time.Since(startTime))
				require.ErrorContains(t, context.Cause(ctx), "no progress for")
			})
		})
	}
}

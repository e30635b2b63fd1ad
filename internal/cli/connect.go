package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/security"
)

const (
	// defaultConnectTimeout applies unless --timeout is given.
	defaultConnectTimeout = 5 * time.Second
	pollInterval          = 100 * time.Millisecond
)

// loadTLS returns nil if --cert-dir is not set.
func (o *globalOptions) loadTLS() (*tls.Config, error) {
	if o.certDirectory == "" {
		return nil, nil
	}
	return security.LoadClientTLS(o.certDirectory, o.certName)
}

func (o *globalOptions) newClient() (*client.Client, error) {
	if len(o.addresses) == 0 {
		return nil, errors.New("--addr is empty, expected HOST:PORT")
	}
	for index, address := range o.addresses {
		o.addresses[index] = strings.TrimSpace(address)
		if _, _, err := net.SplitHostPort(o.addresses[index]); err != nil {
			return nil, fmt.Errorf("invalid --addr, expected HOST:PORT: %w", err)
		}
	}
	tlsConfig, err := o.loadTLS()
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{Addresses: o.addresses, TLS: tlsConfig})
}

// session is one client command's connection to a cluster.
type session struct {
	*globalOptions
	command  *cobra.Command
	client   *client.Client
	watchdog *watchdog
}

// runClient runs body with a context that ends when --timeout passes without progress.
func (o *globalOptions) runClient(command *cobra.Command, body func(context.Context, *session) error) error {
	if o.timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", o.timeout)
	}
	logClient, err := o.newClient()
	if err != nil {
		return err
	}
	defer logClient.Close()
	connectTimeout := defaultConnectTimeout
	if command.Flags().Changed("timeout") {
		connectTimeout = o.timeout
	}
	if err := waitForAnyNode(command.Context(), o.addresses, connectTimeout); err != nil {
		return err
	}
	ctx, watchdog := startWatchdog(command.Context(), o.timeout)
	defer watchdog.stop()
	err = body(ctx, &session{globalOptions: o, command: command, client: logClient, watchdog: watchdog})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %w", context.Cause(ctx), err)
	}
	return err
}

// runOnGroup is runClient for a command that addresses one existing group.
func (o *globalOptions) runOnGroup(command *cobra.Command, name string, body func(context.Context, *session, *client.Group) error) error {
	if err := api.ValidateName("group", name); err != nil {
		return err
	}
	return o.runClient(command, func(ctx context.Context, s *session) error {
		group, err := s.client.OpenGroup(ctx, name)
		if err != nil {
			return err
		}
		return body(ctx, s, group)
	})
}

// disableDefaultTimeout precedes a long step that shows no progress. A timeout
// that the user set still applies.
func (s *session) disableDefaultTimeout() {
	if !s.command.Flags().Changed("timeout") {
		s.watchdog.suspend()
	}
}

// print is printResult for this session's command.
func (s *session) print(result any, format string, args ...any) error {
	defer s.watchdog.suspend()()
	return s.printResult(s.command, result, format, args...)
}

// printTable is printRows for this session's command.
func (s *session) printTable(result any, rows [][]any) error {
	return s.printRows(s.command, result, rows)
}

// waitForAnyNode waits until one of addresses accepts a TCP connection. The
// client library would retry until the much longer request timeout.
func waitForAnyNode(ctx context.Context, addresses []string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() { results <- waitForListener(ctx, address) }()
	}
	var err error
	for range addresses {
		if err = <-results; err == nil {
			return nil
		}
	}
	return fmt.Errorf("no node answers at %s within %v (%w); set --addr or SIDELOG_ADDR, or start a cluster with 'sidelog dev'",
		strings.Join(addresses, ","), timeout, err)
}

// waitForListener returns the first dial error if ctx ends before a dial succeeds.
func waitForListener(ctx context.Context, address string) error {
	var firstError error
	err := pollUntil(ctx, func() (bool, error) {
		err := probeListener(ctx, address)
		if firstError == nil {
			firstError = err
		}
		return err == nil, nil
	})
	if err != nil {
		return firstError
	}
	return nil
}

func probeListener(ctx context.Context, address string) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}

// pollUntil calls check until it returns true or an error, or ctx ends. The
// interval grows from pollInterval to ten times that.
func pollUntil(ctx context.Context, check func() (bool, error)) error {
	for interval := pollInterval; ; interval = min(interval*5/4, 10*pollInterval) {
		if done, err := check(); done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(interval):
		}
	}
}

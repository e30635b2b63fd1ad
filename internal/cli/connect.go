package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/dial"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// defaultConnectTimeout applies unless --timeout is given.
	defaultConnectTimeout = 5 * time.Second
	pollInterval          = 100 * time.Millisecond
	probesPerTimeout      = 10
)

// loadTLS returns nil if --cert-dir is not set.
func (o *globalOptions) loadTLS() (*tls.Config, error) {
	if o.certDirectory == "" {
		return nil, nil
	}
	return security.LoadClientTLS(o.certDirectory, o.certName)
}

func (o *globalOptions) newClient(dialOptions ...grpc.DialOption) (*client.Client, error) {
	if len(o.addresses) == 0 {
		return nil, errors.New("--addr is empty, expected HOST:PORT")
	}
	for index, address := range o.addresses {
		o.addresses[index] = strings.TrimSpace(address)
		if _, _, err := net.SplitHostPort(o.addresses[index]); err != nil {
			return nil, fmt.Errorf("invalid --addr, expected HOST:PORT: %w", err)
		}
	}
	config := client.Config{Addresses: o.addresses, Zone: o.zone, ClusterID: o.clusterID, DialOptions: dialOptions}
	if o.isFirstAddressLocal {
		config.LocalAddress = o.addresses[0]
	}
	if o.certDirectory != "" {
		credentials, err := security.LoadClientCredentials(o.certDirectory, o.certName)
		if err != nil {
			return nil, err
		}
		config.GetTLS = func() *tls.Config { return credentials.NewDialConfig() }
	}
	return client.New(config)
}

// session is one client command's connection to a cluster.
type session struct {
	*globalOptions
	command  *cobra.Command
	client   *client.Client
	watchdog *watchdog
	// isTimeoutExtended is set once extendDefaultTimeout has started its probes.
	isTimeoutExtended bool
}

// runClient runs body with a context that ends when --timeout passes without progress.
func (o *globalOptions) runClient(command *cobra.Command, body func(context.Context, *session) error) error {
	if o.timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", o.timeout)
	}
	ctx, watchdog := startWatchdog(command.Context(), o.timeout)
	defer watchdog.stop()
	reporter := &retryReporter{output: command.ErrOrStderr(), watchdog: watchdog}
	logClient, err := o.newClient(grpc.WithChainUnaryInterceptor(reporter.interceptCall),
		grpc.WithChainStreamInterceptor(reporter.interceptStream, (&uploadWatch{reporter: reporter}).interceptStream))
	if err != nil {
		return err
	}
	defer logClient.Close()
	resume := watchdog.suspend()
	if err := o.waitForAnyNode(command); err != nil {
		return err
	}
	resume()
	err = body(ctx, &session{globalOptions: o, command: command, client: logClient, watchdog: watchdog})
	if cause := context.Cause(ctx); err != nil && cause != nil && !errors.Is(err, cause) {
		return fmt.Errorf("%w: %w", cause, err)
	}
	return err
}

// withClient returns the RunE of a command that checks nothing before runClient.
func (o *globalOptions) withClient(body func(ctx context.Context, s *session, args []string) error) runFunc {
	return func(command *cobra.Command, args []string) error {
		return o.runClient(command, func(ctx context.Context, s *session) error { return body(ctx, s, args) })
	}
}

// withClusterStatus is withClient for a command that reports on the cluster's status.
func (o *globalOptions) withClusterStatus(report func(*session, *api.ClusterStatus) error) runFunc {
	return o.withClient(func(ctx context.Context, s *session, _ []string) error {
		status, err := s.client.GetClusterStatus(ctx)
		if err != nil {
			return err
		}
		return report(s, status)
	})
}

// withGroup is withClient for a command whose first argument is an existing group.
func (o *globalOptions) withGroup(body func(ctx context.Context, s *session, group *client.Group, args []string) error) runFunc {
	return func(command *cobra.Command, args []string) error {
		return o.runOnGroup(command, args[0], func(ctx context.Context, s *session, group *client.Group) error { return body(ctx, s, group, args) })
	}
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

// extendDefaultTimeout precedes a long step that shows no progress. Until ctx ends, each successful probe counts
// as progress, so the default timeout ends the step only if the cluster stops answering. A timeout that the user set is not extended.
func extendDefaultTimeout[Status any](ctx context.Context, s *session, probe func(context.Context) (Status, error)) {
	if s.command.Flags().Changed("timeout") || s.isTimeoutExtended {
		return
	}
	s.isTimeoutExtended = true
	s.watchdog.reportProgress()
	go func() {
		for wakeup.Sleep(ctx, s.timeout/probesPerTimeout) {
			if _, err := probe(ctx); err == nil {
				s.watchdog.reportProgress()
			}
		}
	}()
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

// errTLSMismatch marks a handshake failure that no retry can resolve.
var errTLSMismatch = errors.New("check --addr and --cert-dir")

// waitForAnyNode waits until one address accepts a connection, and with TLS has a
// valid certificate. The client library would retry until the much longer request timeout.
func (o *globalOptions) waitForAnyNode(command *cobra.Command) error {
	tlsConfig, err := o.loadTLS()
	if err != nil {
		return err
	}
	timeout := defaultConnectTimeout
	if command.Flags().Changed("timeout") {
		timeout = o.timeout
	}
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	results := make(chan error, len(o.addresses))
	for _, address := range o.addresses {
		go func() { results <- waitForListener(ctx, address, tlsConfig) }()
	}
	var mismatch error
	for range o.addresses {
		if err = <-results; err == nil {
			return nil
		} else if errors.Is(err, errTLSMismatch) {
			mismatch = err
		}
	}
	return cmp.Or(mismatch, fmt.Errorf("no node answers at %s within %v (%w); set --addr or SIDELOG_ADDR, or start a cluster with 'sidelog dev'",
		strings.Join(o.addresses, ","), timeout, err))
}

// waitForListener returns the first probe's error if ctx ends before a probe succeeds.
func waitForListener(ctx context.Context, address string, tlsConfig *tls.Config) error {
	var firstError error
	err := pollUntil(ctx, func() (bool, error) {
		var err error
		if tlsConfig == nil {
			err = probeListener(ctx, address)
		} else if err = probeTLS(ctx, address, tlsConfig); errors.Is(err, errTLSMismatch) {
			return false, err
		}
		firstError = cmp.Or(firstError, err)
		return err == nil, nil
	})
	if err != nil && !errors.Is(err, errTLSMismatch) {
		return firstError
	}
	return err
}

func probeTLS(ctx context.Context, address string, tlsConfig *tls.Config) error {
	connection, err := new(dial.Dialer).Dial(ctx, address, dial.NewTLSHandshake(address, tlsConfig))
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return fmt.Errorf("connect to %s: %w; %w", address, err, errTLSMismatch)
	}
	if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext {
		return fmt.Errorf("node %s does not use TLS; %w", address, errTLSMismatch)
	}
	if err != nil {
		return err
	}
	_ = connection.Close() // The handshake is all that was to be checked.
	return nil
}

func probeListener(ctx context.Context, address string) error {
	connection, err := new(dial.Dialer).Dial(ctx, address, nil)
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
		if !wakeup.Sleep(ctx, interval) {
			return ctx.Err()
		}
	}
}

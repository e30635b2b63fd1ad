// Package server runs one node: it opens the store, starts placement, and serves
// gRPC, HTTP/1.1 and the peer protocol on one TCP address.
//
// A server lives as long as the process and owns the socket, the HTTP server,
// the limits and the metrics. An instance is one opened store with its placement
// service and gRPC server. There is no instance during recovery, and a store
// that turns out to be lost (I7) is replaced by a new instance.
package server

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/dial"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/node"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// drainTimeout bounds the transfer of leaderships before a graceful stop.
	drainTimeout = 5 * time.Second
	// transferTimeout bounds the wait for HTTP requests that last longer than transferPollInterval.
	transferTimeout      = 25 * time.Second
	transferPollInterval = 100 * time.Millisecond
	// stopTimeout bounds the wait for the other requests after that.
	stopTimeout = 5 * time.Second
	// exitTimeout bounds a whole stop, because disk I/O that hangs cannot be cancelled.
	exitTimeout = 40 * time.Second
	// reopenDelay keeps a store that is lost repeatedly from causing a busy loop.
	reopenDelay = 200 * time.Millisecond
	// powerLossExitCode is what a shell reports for SIGKILL.
	powerLossExitCode = 137
)

type server struct {
	config Config
	budget memory.Budget
	fs     vfs.FS
	// credentials is nil without TLS.
	credentials *security.Credentials
	dialer      dial.Dialer
	tlsGuard    security.ConnectionGuard
	clock       clock.Wall
	// log is the handler of config.Logger.
	log logGuard
	// faultControls is nil without Config.FaultLayer.
	faultControls http.Handler
	limits        *limits
	clientMemory  *clientMemory
	pending       pendingConnections
	payloads      payloadEndpoint
	metrics       *metrics

	httpServer   *http.Server
	httpListener *connListener
	// peerHTTP sends HTTP requests to other nodes, with this node's certificate.
	peerHTTP *http.Transport

	// instance is nil until recovery has finished (I6).
	instance atomic.Pointer[instance]
	draining atomic.Bool
}

// Run serves until ctx ends or a fatal error occurs. When ctx ends, it transfers
// the node's leaderships, lets running requests finish and returns nil.
// The process must exit after an error, because the store may still be open.
func Run(ctx context.Context, config Config) error {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return err
	}
	if err := config.createExportDirectory(); err != nil {
		return err
	}
	// Binding comes first, so that a port in use leaves no data directory behind.
	listener, err := config.bindListener()
	if err != nil {
		return err
	}
	s, err := newServer(config)
	if err != nil {
		return errors.Join(err, listener.Close())
	}

	background, stopBackground := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	tasks.Go(func() { s.acceptConnections(background, listener) })
	// Serve fails only with ErrServerClosed, because the listener is in memory.
	tasks.Go(func() { _ = s.httpServer.Serve(s.httpListener) })
	if !config.sharesProcess {
		tasks.Go(func() { memory.TuneCollector(background, s.budget, s.countReplicas, s.config.Logger) })
	}
	tasks.Go(func() { s.clientMemory.evictStalledCalls(background) })
	if s.credentials != nil {
		tasks.Go(func() { s.tlsGuard.SweepConnections(background, s.credentials) })
	}
	defer func() {
		stopBackground()
		listener.Close()
		s.stopHTTP()
		tasks.Wait()
	}()

	ctx, beginExit := context.WithCancelCause(ctx)
	defer beginExit(nil)
	result := make(chan error, 1)
	go func() { result <- s.runInstances(ctx, beginExit) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(exitTimeout):
		return fmt.Errorf("%w; the store in %s did not close within %v, so the next start recovers it as after a kill",
			context.Cause(ctx), config.Directory, exitTimeout)
	}
}

// runInstances replaces each lost store, and calls beginExit before it closes a store that has failed otherwise.
func (s *server) runInstances(ctx context.Context, beginExit context.CancelCauseFunc) error {
	for ctx.Err() == nil {
		err := s.runInstance(ctx, beginExit)
		if !errors.Is(err, node.ErrStoreLost) {
			return err
		}
		s.config.Logger.Warn("opening the data directory again", "error", err)
		wakeup.Sleep(ctx, reopenDelay)
	}
	return nil
}

func newServer(config Config) (*server, error) {
	budget, err := memory.NewBudget(config.MemoryBytes)
	if err != nil {
		return nil, err
	}
	descriptors, err := memory.GetDescriptorBudget()
	if err != nil {
		return nil, err
	}
	log := logGuard{config.Logger.Handler(), &logBacklog{}}
	config.Logger = slog.New(log)
	s := &server{
		config: config, log: log, budget: budget, fs: vfs.Default, httpListener: newConnListener(),
		clientMemory: newClientMemory(config.Advertise, budget),
		pending:      pendingConnections{capacity: min(descriptors.PendingCount, maxPendingCount)},
		payloads:     payloadEndpoint{seed: maphash.MakeSeed()},
	}
	s.limits = newLimits(config, budget, descriptors, s.clientMemory)
	s.dialer.LookupHost = config.lookupHost
	if config.CertDirectory != "" {
		if s.credentials, err = security.LoadNodeCredentials(config.CertDirectory, config.Logger); err != nil {
			return nil, err
		}
		if err := s.credentials.VerifyHost(getHost(config.Advertise)); err != nil {
			return nil, fmt.Errorf("node certificate does not cover the advertised address %s: %w", config.Advertise, err)
		}
	}
	if config.FaultLayer {
		faultFS := faultfs.New(vfs.Default, config.FaultSeed)
		if err := faultFS.AddBadBlocks(config.FaultBadBlocks); err != nil {
			return nil, err
		}
		s.fs = faultFS
		s.faultControls = faultfs.NewControlHandler(faultFS, &s.clock, func() { os.Exit(powerLossExitCode) })
	}
	s.metrics = newMetrics(s)
	s.peerHTTP = s.newPeerHTTPTransport()
	s.httpServer = s.newHTTPServer()
	return s, nil
}

// runInstance opens the store and serves it until ctx ends or the store fails.
func (s *server) runInstance(ctx context.Context, beginExit context.CancelCauseFunc) error {
	startTime := time.Now()
	current, err := s.openInstance(ctx)
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		s.config.Logger.Info("stopped during the start", "cause", err)
		return nil
	} else if err != nil {
		return err
	}
	s.instance.Store(current)
	s.config.Logger.Info("node is ready", "address", s.config.Advertise, "store_id", fmt.Sprintf("%016x", current.node.StoreID()),
		"tls", s.credentials != nil, "recovery_duration", time.Since(startTime).Round(time.Millisecond))

	select {
	case <-ctx.Done():
		s.draining.Store(true)
		current.stopGracefully()
	case <-current.node.Done():
		err = current.node.Err()
	case <-current.placement.Done():
		// Placement can fail as a consequence of a node failure, which is then the cause.
		err = errors.Join(current.node.Err(), current.placement.Err())
	}
	s.instance.Store(nil)
	// A lost store is marked when it has closed. An earlier exit would let it vote again.
	if !errors.Is(err, node.ErrStoreLost) {
		beginExit(err)
	}
	return errors.Join(err, current.close())
}

// getInstance returns the current instance, or UNAVAILABLE if there is none or it may accept a revoked certificate.
func (s *server) getInstance() (*instance, error) {
	if current := s.instance.Load(); current != nil && current.placement.HasAskedForRevocations() {
		return current, nil
	}
	return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s is recovering its store or stopping", s.config.Advertise)
}

// countReplicas counts four groups of the catalog as one replica, since they take as much memory.
func (s *server) countReplicas() int {
	if current := s.instance.Load(); current != nil {
		return current.node.CountReplicas() + current.placement.CountCatalogGroups()/4
	}
	return 0
}

// stopHTTP lets handlers write their last response, then closes all connections.
func (s *server) stopHTTP() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if s.httpServer.Shutdown(ctx) != nil {
		s.httpServer.Close()
	}
	s.peerHTTP.CloseIdleConnections()
}

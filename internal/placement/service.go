// Package placement implements api.Cluster: it founds and joins the cluster,
// keeps the catalog of nodes and groups in the meta group, and repairs and
// balances the groups.
//
// Every node reports to the meta leader and runs its actions (reporter.go,
// actions.go). The few nodes with a meta replica also follow its log into an
// in-memory catalog (metalog.go), and the one that leads it runs the controller
// (leader.go). The decisions themselves are in the packages control and
// allocator, which perform no I/O.
//
// None of this is on the data path. Without a meta leader, existing groups keep
// serving and their names still resolve.
package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/placement/overview"
	"github.com/milvale/sidelog/internal/placement/routes"
)

// DefaultDeadAfter is the default of Config.DeadAfter.
const DefaultDeadAfter = 5 * time.Minute

// ErrForeignCluster means that the data directory belongs to another cluster
// than the join addresses.
var ErrForeignCluster = errors.New("the data directory belongs to another cluster")

var errClosed = errors.New("placement service closed")

// Config configures a Service.
type Config struct {
	Node Node
	// Address is where other nodes reach this one.
	Address string
	// Zone and Host name the node's failure domains. Host defaults to the host part of Address.
	Zone, Host string
	// Join lists addresses of the cluster's nodes. It may include Address.
	Join []string
	// DialOptions must include the transport credentials of a peer.
	DialOptions []grpc.DialOption
	// UsesCertificates means that the node must know the revocations before it serves a client.
	UsesCertificates bool
	// DeadAfter is how long a node may be silent before its replicas are
	// rebuilt elsewhere. The value on the meta leader applies.
	DeadAfter time.Duration
	// CountRequests, if set, returns the failed writes and latencies since the process started.
	CountRequests func() *api.Traffic
	Memory        memory.Budget
	// Stopping, if set, is closed to end the watches.
	Stopping <-chan struct{}
	Logger   *slog.Logger
}

// Service is one node's part of placement.
type Service struct {
	api.UnimplementedClusterServer

	config      Config
	node        Node
	logger      *slog.Logger
	connections *connectionPool
	locator     locator
	membership  membership
	readiness   readiness
	instanceID  uint64
	// reportedOffset is the catalog offset in the response to the latest complete report, or nil.
	reportedOffset atomic.Pointer[uint64]
	// hasAskedForRevocations is set by runRevocationGossip.
	hasAskedForRevocations atomic.Bool
	// namesChecked is closed by runNameCheck.
	namesChecked chan struct{}
	// lastVerification holds the counts of the verifications that a meta leader has last sent.
	lastVerification   atomic.Pointer[api.VerificationStatus]
	overview           overviewState
	storeScans         cache[checkFunc]
	formerGroups       formerGroupState
	incompatibilityLog sync.Once
	// fallbackBuckets pace the jobs while no meta leader answers.
	fallbackBuckets bucketTable
	routes          *routes.Cache
	// The clients' costly requests take turns to hold mu, and to read the route table.
	catalogGate, tableGate requestGate

	ctx        context.Context
	cancel     context.CancelCauseFunc
	background sync.WaitGroup
	// wakeReporter and wakeMetaLog cut the current pause of their loop short.
	wakeReporter, wakeMetaLog chan struct{}

	// mu guards the catalog's fields and the leader's state. It is never held during I/O.
	mu      sync.Mutex
	catalog *catalog.Catalog
	// nextOffset is the meta group's first record that catalog does not reflect.
	nextOffset uint64
	changes    changeTable
	// replayCost estimates the work of reading the records after the last snapshot.
	replayCost int
	// publisher is the leader whose route table follows catalog, or nil.
	publisher *leader

	// roleMu guards the next two fields. Probes read them, and must not wait for the controller.
	roleMu sync.Mutex
	leader *leader // nil unless this node runs the controller
	// recoveryID has the newest generation of the meta group that this node knows.
	recoveryID metaRecoveryID
}

// Start starts the service. A node without a cluster keeps trying to join one.
func Start(config Config) (*Service, error) {
	config.DeadAfter = cmp.Or(config.DeadAfter, DefaultDeadAfter)
	if config.DeadAfter < 0 {
		return nil, fmt.Errorf("invalid DeadAfter %v: expected a positive duration", config.DeadAfter)
	}
	if config.CountRequests == nil {
		config.CountRequests = func() *api.Traffic { return &api.Traffic{} }
	}
	s := &Service{
		config:       config,
		node:         config.Node,
		logger:       cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		connections:  newConnectionPool(config.DialOptions),
		readiness:    readiness{startTime: time.Now()},
		instanceID:   rand.Uint64(),
		namesChecked: make(chan struct{}),
		wakeReporter: make(chan struct{}, 1),
		wakeMetaLog:  make(chan struct{}, 1),
		catalogGate:  make(requestGate, 1),
		tableGate:    make(requestGate, 1),
		catalog:      catalog.New(),
	}
	s.overview.surveyor = overview.NewSurveyor(config.Node, config.Address, config.CountRequests)
	s.routes = routes.NewCache(s.fetchRoutes, config.Memory.GetShareBytes(memory.Routes))
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	if err := errors.Join(s.resumeAdoption(s.ctx), s.loadGeneration(s.ctx)); err != nil {
		s.Close()
		return nil, err
	}
	s.node.SetSuccessorFinder(s.findSuccessors)
	s.node.GetJobs().SetReserver(s.reserveJobBytes)
	s.background.Go(s.runReporter)
	s.background.Go(s.runMetaLog)
	s.background.Go(func() { s.routes.Run(s.ctx) })
	s.background.Go(s.runNameCheck)
	s.background.Go(s.runAddressSearch)
	if config.UsesCertificates {
		s.background.Go(s.runRevocationGossip)
	} else {
		s.hasAskedForRevocations.Store(true)
	}
	s.background.Go(s.runSampler)
	s.background.Go(func() { s.runFormerGroupListing(s.ctx) })
	return s, nil
}

// Register adds api.Cluster and the internal service sidelog.internal.Peer to server.
func (s *Service) Register(server grpc.ServiceRegistrar) {
	api.RegisterClusterServer(server, s)
	metapb.RegisterPeerServer(server, &peerServer{service: s})
}

// Close stops the service. It does not close the node.
func (s *Service) Close() {
	s.cancel(errClosed)
	s.background.Wait()
	s.connections.close()
}

// CountCatalogGroups returns the size of this node's catalog, which is empty without a meta replica.
func (s *Service) CountCatalogGroups() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.catalog.Groups)
}

// Done is closed after Close or a fatal error.
func (s *Service) Done() <-chan struct{} { return s.ctx.Done() }

// Err returns the fatal error, if any.
func (s *Service) Err() error {
	if err := context.Cause(s.ctx); !errors.Is(err, errClosed) {
		return err
	}
	return nil
}

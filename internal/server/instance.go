package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/node"
	"github.com/milvale/sidelog/internal/placement"
)

// instance is one opened store and the services on top of it.
type instance struct {
	server    *server
	node      *node.Node
	placement *placement.Service
	log       *logService
	router    *router

	grpcServer   callRegistrar
	grpcListener *connListener
	health       *health.Server
	// stopping is closed to end the streams that never finish by themselves.
	stopping chan struct{}
}

func (s *server) openInstance(ctx context.Context) (*instance, error) {
	config := &s.config
	opened, err := node.Open(node.Config{
		Directory:     config.Directory,
		Address:       config.Advertise,
		Zone:          config.Zone,
		FS:            s.fs,
		Clock:         &s.clock,
		LatencyTarget: config.LatencyTarget,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return s.dialNode(ctx, address, protocolPeer)
		},
		CheckPeers: func(clusterID uint64, addresses []string) error {
			return placement.CheckPeerVersions(clusterID, append(addresses, config.Join...), s.getGRPCDialOptions())
		},
		OnRevocation:   s.revokeCertificates,
		SideDirectory:  config.SideDirectory,
		MoveContext:    ctx,
		StampDirectory: config.StampDirectory,
		TrustsDisk:     config.TrustsDisk,
		MountID:        config.FaultMountID,
		MaxDiskBytes:   config.MaxDiskBytes,
		MaxRecordBytes: config.MaxRecordBytes,
		Memory:         s.budget,
		Logger:         config.Logger,
		IsLogStalled:   s.log.isStalled,
	})
	if err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", config.Directory, err)
	}
	stopping := make(chan struct{})
	service, err := placement.Start(placement.Config{
		Node:             opened,
		Address:          config.Advertise,
		Zone:             config.Zone,
		Host:             config.Host,
		Join:             config.Join,
		DialOptions:      append(s.getGRPCDialOptions(), grpc.WithChainUnaryInterceptor(attachAdminOrigin)),
		DeadAfter:        config.DeadAfter,
		UsesCertificates: s.credentials != nil,
		Memory:           s.budget,
		Stopping:         stopping,
		CountRequests:    s.metrics.countRequests,
		Logger:           config.Logger,
	})
	if err != nil {
		// A peer may have proved the store lost since Open. Run must then see ErrStoreLost.
		return nil, errors.Join(fmt.Errorf("start placement: %w", err), opened.Err(), opened.Close())
	}
	i := &instance{
		server: s, node: opened, placement: service,
		grpcListener: newConnListener(), health: health.NewServer(), stopping: stopping,
	}
	i.log = &logService{
		node: opened, address: config.Advertise, limits: s.limits, payloads: &s.payloads, metrics: s.metrics, stopping: i.stopping,
		exportDirectory: config.ExportDirectory, linkSlots: semaphore.NewWeighted(maxLinkCount),
	}
	i.router = newRouter(i)
	i.grpcServer = s.newGRPCServer(i.health)
	i.grpcServer.router = i.router
	api.RegisterLogServer(i.grpcServer, i.log)
	service.Register(i.grpcServer)
	// Serve fails only once the server is stopped, because the listener is in memory.
	go func() { _ = i.grpcServer.Serve(i.grpcListener) }()
	return i, nil
}

// stopGracefully transfers all leaderships while still serving, so that clients
// are redirected instead of failing, and then waits for running requests.
func (i *instance) stopGracefully() {
	logger := i.server.config.Logger
	logger.Info("stopping: transferring leaderships")
	i.health.Shutdown()
	drainCtx, cancelDrain := context.WithTimeout(context.Background(), drainTimeout)
	defer cancelDrain()
	if err := i.node.Drain(drainCtx); err != nil {
		logger.Warn("stopping with leaderships left; their groups will hold elections", "error", err)
	}

	close(i.stopping)
	i.waitForTransfers()
	stopCtx, cancelStop := context.WithTimeout(context.Background(), stopTimeout)
	defer cancelStop()
	timer := time.AfterFunc(stopTimeout, i.grpcServer.Stop)
	defer timer.Stop()
	i.grpcServer.GracefulStop()
	if err := i.server.httpServer.Shutdown(stopCtx); err != nil {
		logger.Warn("stopping with requests still running", "timeout", stopTimeout)
	}
}

// waitForTransfers lets long HTTP requests finish, which their clients cannot resume. The node serves
// meanwhile, because one that has forwarded such a request ends it when its probes of this node fail.
func (i *instance) waitForTransfers() {
	var previous map[*activeCall]bool
	for deadline := time.Now().Add(transferTimeout); time.Now().Before(deadline); time.Sleep(transferPollInterval) {
		current, hasLongCall := map[*activeCall]bool{}, false
		for _, call := range i.server.clientMemory.listCalls() {
			if !call.caller.isGRPC {
				current[call], hasLongCall = true, hasLongCall || previous == nil || previous[call]
			}
		}
		if previous = current; !hasLongCall {
			return
		}
	}
}

func (i *instance) close() error {
	i.grpcServer.Stop()
	i.grpcListener.Close()
	i.router.links.closeAll()
	i.placement.Close()
	if err := i.node.Close(); err != nil {
		return fmt.Errorf("close store: %w", err)
	}
	return nil
}

// Package transfer moves payloads between the side stores of a cluster, so that
// Raft carries only references to payloads that are already synced (I4).
//
// An upload streams from the client to the leader, which writes each chunk and
// forwards it to every follower at once. A fetch copies a payload that a replica
// missed or lost, and a snapshot stream the state and keys that it lacks.
// Each stream has a bulk connection to itself:
//
//	upload:  OFFER -> ACCEPT, CHUNK..., END -> SYNCED, RELEASE or ABORT
//	         OFFER -> SYNCED, RELEASE or ABORT      (the follower has the payload)
//	fetch:   FETCH -> ACCEPT, CHUNK...
//	snapshot: SNAPSHOT -> SNAPSHOT_PIECE...
//	entries: ENTRIES -> ACCEPT, EntryResponse
//
// ERROR can replace any reply. A stream that fails closes its connection.
//
// Nodes that forward to each other cannot deadlock: a receiver needs only a
// buffer from a pool that no sender uses, and its own disk.
package transfer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// windowIngestBytes is the part of ingestPool that one large and one small upload can hold together.
const windowIngestBytes = 2 * (windowChunks + 2) * sidestore.ChunkBytes

var errClosed = errors.New("the node is stopping")

// Config configures a Service.
type Config struct {
	Files     *sidestore.Store
	Transport *transport.Transport
	Scheduler *scheduler.Scheduler
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// MaxRecordBytes limits uploads from clients. The default is api.DefaultMaxRecordBytes.
	MaxRecordBytes int64
	// Memory sizes the chunk pools, and lowers the number of concurrent uploads if it is small.
	Memory memory.Budget
	// SendSnapshot answers the peers' snapshot requests.
	SendSnapshot SnapshotSender
	// ReadEntries answers the peers' requests for copies of entries.
	ReadEntries EntryReader
}

// Service is one node's end of all payload transfers.
type Service struct {
	files          *sidestore.Store
	transport      *transport.Transport
	logger         *slog.Logger
	maxRecordBytes int64

	ctx    context.Context
	cancel context.CancelCauseFunc
	// taskMu orders additions to tasks before Close waits for them.
	taskMu sync.Mutex
	tasks  sync.WaitGroup

	// Chunks from clients and from the disk wait for peers. Chunks from peers wait only for the disk.
	ingestPool, readPool, receivePool *sidestore.ChunkPool
	// A read keeps its chunks until the peer has taken them. These two replace readPool,
	// so that a quorum waits for no other peer, and no other peer for a slow one.
	quorumReadPool, slowPeerReadPool *sidestore.ChunkPool

	queues      *queues
	slowUploads slowUploads

	sendSnapshot SnapshotSender
	readEntries  EntryReader

	claims         claimTable
	followers      followerTable
	sourceTimeouts sourceTimeouts
	outage         forwardingOutage
	writeRate      writeRate
}

// New returns a Service.
func New(config Config) *Service {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.MaxRecordBytes <= 0 {
		config.MaxRecordBytes = api.DefaultMaxRecordBytes
	}
	ingestBytes, peerBytes := config.Memory.GetShareBytes(memory.Uploads), config.Memory.GetShareBytes(memory.PeerPayloads)
	windowCount := min(uploadWindowCount, ingestBytes*3/4/windowIngestBytes)
	s := &Service{
		files:            config.Files,
		transport:        config.Transport,
		logger:           config.Logger,
		maxRecordBytes:   config.MaxRecordBytes,
		ingestPool:       sidestore.NewChunkPool(ingestBytes),
		receivePool:      sidestore.NewChunkPool(peerBytes / 2),
		readPool:         sidestore.NewChunkPool(peerBytes / 4),
		quorumReadPool:   sidestore.NewChunkPool(peerBytes / 6),
		slowPeerReadPool: sidestore.NewChunkPool(peerBytes / 12),
		queues:           newQueues(config.Scheduler, windowCount*windowBytes, peerBytes/2),
		slowUploads: slowUploads{
			maxCount: int((ingestBytes - windowCount*windowIngestBytes) / sidestore.ChunkBytes), readers: map[*sourceReader]struct{}{},
		},
		sendSnapshot: config.SendSnapshot,
		readEntries:  config.ReadEntries,
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	return s
}

// Close fails all transfers and waits for them. Call it before closing the side store.
func (s *Service) Close() {
	s.taskMu.Lock()
	s.cancel(errClosed)
	s.taskMu.Unlock()
	s.tasks.Wait()
}

// beginTask registers a call that Close cancels and waits for. The caller must call end.
func (s *Service) beginTask(parent context.Context) (ctx context.Context, end func(), err error) {
	s.taskMu.Lock()
	defer s.taskMu.Unlock()
	if s.ctx.Err() != nil {
		return nil, nil, errClosed
	}
	s.tasks.Add(1)
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(s.ctx, func() { cancel(errClosed) })
	return ctx, func() {
		stop()
		cancel(nil)
		s.tasks.Done()
	}, nil
}

// ServeBulk serves the streams that store from opens on conn, until one fails. The caller closes conn.
func (s *Service) ServeBulk(from uint64, conn net.Conn) {
	ctx, end, err := s.beginTask(context.Background())
	if err != nil {
		return
	}
	defer end()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for err == nil {
		err = s.serveStream(ctx, from, conn)
	}
	level := slog.LevelDebug
	if errors.Is(err, transport.ErrMalformed) {
		level = slog.LevelWarn
	}
	s.logger.Log(ctx, level, "closed a bulk connection", "peer", s.getNodeName(from), "cause", err)
}

func (s *Service) serveStream(ctx context.Context, from uint64, conn net.Conn) error {
	request, err := readMessage(conn, pb.BulkMessage_KIND_OFFER, pb.BulkMessage_KIND_FETCH, pb.BulkMessage_KIND_SNAPSHOT, pb.BulkMessage_KIND_ENTRIES)
	if err != nil {
		return err
	}
	switch request.Kind {
	case pb.BulkMessage_KIND_OFFER:
		err = s.serveOffer(ctx, conn, request)
	case pb.BulkMessage_KIND_FETCH:
		err = s.serveFetch(ctx, from, conn, request)
	case pb.BulkMessage_KIND_ENTRIES:
		err = s.serveEntries(ctx, conn, request.EntryRequest)
	default:
		err = s.serveSnapshot(ctx, conn, request)
	}
	if err != nil {
		sendError(conn, s.toRefusal(ctx, err))
	}
	return err
}

// getNodeName names a store in errors and logs.
func (s *Service) getNodeName(store uint64) string {
	if address := s.transport.GetAddress(store); address != "" {
		return "node " + address
	}
	return fmt.Sprintf("store %016x", store)
}

// toRefusal converts the error of a step on this node. Nothing has been proposed, so the outcome is refused.
func (s *Service) toRefusal(ctx context.Context, err error) *api.Error {
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if apiError, ok := errors.AsType[*api.Error](err); ok {
		return api.Refusedf(apiError.Code, "%v", err)
	}
	code := api.Code_CODE_UNAVAILABLE
	switch {
	case errors.Is(err, disk.ErrNoSpace):
		code = api.Code_CODE_DISK_FULL
	case errors.Is(err, sidestore.ErrDamaged):
		code = api.Code_CODE_DAMAGED
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		code = api.Code_CODE_TIMEOUT
	}
	return api.Refusedf(code, "%s: %v", s.getNodeName(s.transport.StoreID()), err)
}

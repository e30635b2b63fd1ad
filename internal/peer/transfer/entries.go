package transfer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/scheduler"
)

// maxEntryResponseBytes admits a response that ends with an entry of the largest size.
const maxEntryResponseBytes = 4 * api.MaxBatchBytes

var entryStreamRequest = scheduler.Request{Class: scheduler.ClassRead, CostBytes: streamCostBytes}

// EntryReader answers a peer's request for copies of entries.
type EntryReader func(ctx context.Context, request *pb.EntryRequest) (*pb.EntryResponse, error)

// FetchEntries asks the sources, healthy ones first, for copies of entries (I13).
// buildRequest returns the first request for a store, and receive the next one; nil ends the exchange
// with that store. The result joins the errors of the stores that failed.
func (s *Service) FetchEntries(ctx context.Context, sources []uint64,
	buildRequest func(store uint64) *pb.EntryRequest, receive func(store uint64, response *pb.EntryResponse) (*pb.EntryRequest, error),
) error {
	taskCtx, end, err := s.beginTask(ctx)
	if err != nil {
		return err
	}
	defer end()
	permit, err := s.queues.entryFetches.Acquire(taskCtx, entryStreamRequest)
	if err != nil {
		return err
	}
	defer permit.Release()
	var failures []error
	ordered := s.orderSources(sources)
	for position, store := range ordered {
		var err error
		for request := buildRequest(store); request != nil && err == nil; {
			var response *pb.EntryResponse
			response, err = s.requestEntries(taskCtx, store, getSourceTimeout(position+1 < len(ordered)), request)
			if s.sourceTimeouts.recordResult(store, err); err == nil {
				request, err = receive(store, response)
			}
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("entries from %s: %w", s.getNodeName(store), err))
		}
	}
	return errors.Join(failures...)
}

func (s *Service) requestEntries(ctx context.Context, store uint64, timeout time.Duration, request *pb.EntryRequest) (_ *pb.EntryResponse, err error) {
	conn, _, err := s.openStream(ctx, store, timeout, &pb.BulkMessage{Kind: pb.BulkMessage_KIND_ENTRIES, EntryRequest: request}, pb.BulkMessage_KIND_ACCEPT)
	if err != nil {
		return nil, err
	}
	defer func() { conn.end(err == nil) }()
	if err := conn.SetReadDeadline(time.Now().Add(peerTimeout)); err != nil {
		return nil, err
	}
	response := &pb.EntryResponse{}
	// A slow source is not replaced, because it may have the only copy.
	return response, transport.ReadMessage(&progressConn{Conn: conn}, response, maxEntryResponseBytes)
}

// serveEntries is the source's side of an entry stream.
func (s *Service) serveEntries(ctx context.Context, conn net.Conn, request *pb.EntryRequest) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	permit, err := s.queues.entrySends.Acquire(ctx, entryStreamRequest)
	if err != nil {
		return err
	}
	defer permit.Release()
	response, err := s.readEntries(ctx, request)
	if err != nil {
		return err
	}
	if err := writeMessage(conn, &pb.BulkMessage{Kind: pb.BulkMessage_KIND_ACCEPT}); err != nil {
		return err
	}
	return transport.WriteMessage(&progressConn{Conn: conn}, response)
}

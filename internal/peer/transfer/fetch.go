package transfer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// errBecameUrgent ends a stream so that the next one can tell the source.
var errBecameUrgent = errors.New("the fetch became urgent, because a quorum may wait for its payload")

// fetchRequest describes a payload that this node needs.
type fetchRequest struct {
	// stopsAfterSlowChunk means that another source may have returned.
	stopsAfterSlowChunk bool
	groupID             uint64
	payloadInfo         *pb.PayloadInfo
	sources             []uint64
	class               scheduler.Class
}

// Fetch stages a payload from any of sources, or joins a transfer of it that is
// already running. The payload is not pinned: the caller must acquire it within
// the store's grace period. An urgent fetch does not wait for background ones.
// Errors are *api.Error, with CODE_NOT_FOUND if every source answered that it
// has no undamaged copy.
func (s *Service) Fetch(ctx context.Context, groupID uint64, payloadInfo *pb.PayloadInfo, sources []uint64, urgent bool) error {
	if err := validatePayloadInfo(payloadInfo); err != nil {
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "fetch for group %d: %v", groupID, err)
	}
	taskCtx, end, err := s.beginTask(ctx)
	if err != nil {
		return s.toRefusal(ctx, err)
	}
	defer end()
	payload, err := s.obtainPayload(taskCtx, fetchRequest{groupID: groupID, payloadInfo: payloadInfo, sources: sources, class: getFetchClass(urgent)})
	if err != nil {
		return s.toRefusal(taskCtx, err)
	}
	payload.Unpin()
	return nil
}

// Repair fetches the payload of a damaged reference. The store replaces the
// damaged file when the copy is synced. Errors are as for Fetch.
func (s *Service) Repair(ctx context.Context, reference sidestore.Reference, sources []uint64) error {
	return s.Fetch(ctx, reference.Name.GroupID, reference.PayloadInfo, sources, false)
}

// obtainPayload holds no admission while it waits for another transfer, and no claim while it waits for admission.
func (s *Service) obtainPayload(ctx context.Context, request fetchRequest) (*sidestore.Payload, error) {
	key := payloadKey{groupID: request.groupID, uploadID: string(request.payloadInfo.UploadId)}
	for {
		if payload := s.files.Acquire(request.groupID, request.payloadInfo); payload != nil {
			return payload, nil
		}
		if err := s.claims.joinClaim(ctx, key, request.class); err != nil {
			return nil, err
		}
		if payload := s.files.Acquire(request.groupID, request.payloadInfo); payload != nil {
			return payload, nil
		}
		permit, err := s.queues.admitFetch(ctx, request)
		if err != nil {
			return nil, err
		}
		payload, err := s.tryFetch(ctx, key, request)
		permit.Release()
		if !errors.Is(err, errSuperseded) {
			return payload, err
		}
	}
}

// tryFetch returns errSuperseded if another transfer has the payload's claim, or takes it.
func (s *Service) tryFetch(ctx context.Context, key payloadKey, request fetchRequest) (*sidestore.Payload, error) {
	owner := s.claims.tryClaim(ctx, key)
	if owner == nil {
		return nil, errSuperseded
	}
	defer owner.release()
	if payload := s.files.Acquire(request.groupID, request.payloadInfo); payload != nil {
		return payload, nil
	}
	if err := s.createFile(owner, int64(request.payloadInfo.SizeBytes), request.class); err != nil {
		return nil, err
	}
	if err := s.downloadChunks(owner.ctx, request, owner); err != nil {
		return nil, err
	}
	return owner.finishFile(ctx, request.payloadInfo)
}

var errSlowChunk = errors.New("a chunk took longer than peerTimeout")

// downloadChunks tries each source, healthy ones first, and then with peerTimeout those
// that it left after sourceTimeout. Each continues where the last one failed.
// After each slow chunk, it tries the unreachable sources again.
func (s *Service) downloadChunks(ctx context.Context, request fetchRequest, owner *claim) error {
	code := api.Code_CODE_NOT_FOUND
	causes := []string{fmt.Sprintf("no source has upload %x of group %d", request.payloadInfo.UploadId, request.groupID)}
	if request.class != scheduler.ClassQuorum {
		request.sources = s.orderSourcesByLoad(request.sources)
	}
	sources := s.orderSources(request.sources)
	var unreachableStores []uint64
	for index, lastIndex := 0, len(sources)-1; index < len(sources); index++ {
		store, hasFallback := sources[index], index < lastIndex
		request.stopsAfterSlowChunk = len(unreachableStores) > 0
		err := s.downloadFrom(ctx, store, request, owner, getSourceTimeout(hasFallback))
		if errors.Is(err, errBecameUrgent) {
			err = s.downloadFrom(ctx, store, request, owner, getSourceTimeout(hasFallback))
		}
		if errors.Is(err, errSlowChunk) {
			sources, unreachableStores = append(append(sources, unreachableStores...), store), nil
			continue
		}
		s.sourceTimeouts.recordResult(store, err)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if local, ok := errors.AsType[localError](err); ok {
			return local.error
		}
		if hasFallback && errors.Is(err, os.ErrDeadlineExceeded) {
			sources = append(sources, store)
		}
		if answer := api.GetCode(err); answer != api.Code_CODE_NOT_FOUND && answer != api.Code_CODE_DAMAGED {
			if code = api.Code_CODE_UNAVAILABLE; !errors.Is(err, os.ErrDeadlineExceeded) {
				unreachableStores = append(unreachableStores, store)
			}
		}
		causes = append(causes, fmt.Sprintf("from %s: %v", s.getNodeName(store), err))
	}
	return api.Refusedf(code, "%s", strings.Join(causes, "; "))
}

func (s *Service) downloadFrom(ctx context.Context, store uint64, request fetchRequest, owner *claim, timeout time.Duration) (err error) {
	fetchCount := &s.followers.get(store).fetchCount
	fetchCount.Add(1)
	defer fetchCount.Add(-1)
	firstIndex, class := int(owner.chunkCount.Load()), owner.getClass()
	conn, _, err := s.openStream(ctx, store, timeout, &pb.BulkMessage{
		Kind:        pb.BulkMessage_KIND_FETCH,
		GroupId:     request.groupID,
		PayloadInfo: request.payloadInfo,
		FirstChunk:  uint64(firstIndex),
		Urgent:      class == scheduler.ClassQuorum,
	}, pb.BulkMessage_KIND_ACCEPT)
	if err != nil {
		return err
	}
	defer func() { conn.end(err == nil) }()
	chunkStartTime := time.Now()
	for range request.payloadInfo.ChunkChecksums[firstIndex:] {
		if owner.getClass() != class {
			return errBecameUrgent
		}
		if request.stopsAfterSlowChunk && time.Since(chunkStartTime) > peerTimeout {
			return errSlowChunk
		}
		chunkStartTime = time.Now()
		if err := s.downloadChunk(ctx, conn, request.payloadInfo, owner, timeout); err != nil {
			return err
		}
	}
	return nil
}

// downloadChunk stores the next chunk of file only if it matches payloadInfo.
func (s *Service) downloadChunk(ctx context.Context, conn net.Conn, payloadInfo *pb.PayloadInfo, owner *claim, timeout time.Duration) error {
	if err := conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	header, err := readMessage(conn, pb.BulkMessage_KIND_CHUNK)
	if err != nil {
		return err
	}
	// While another source is untried, a slow one is replaced.
	return s.storeChunk(ctx, conn, header, owner, payloadInfo, timeout == peerTimeout)
}

// serveFetch is the source's side of a fetch.
func (s *Service) serveFetch(ctx context.Context, from uint64, conn net.Conn, request *pb.BulkMessage) error {
	payload := s.files.Acquire(request.GroupId, request.PayloadInfo)
	if payload == nil {
		return api.Refusedf(api.Code_CODE_NOT_FOUND, "no undamaged copy of the payload")
	}
	defer payload.Unpin()
	if err := writeMessage(conn, &pb.BulkMessage{Kind: pb.BulkMessage_KIND_ACCEPT}); err != nil {
		return err
	}
	return s.sendPayload(ctx, from, conn, payload, int(request.FirstChunk), getFetchClass(request.Urgent))
}

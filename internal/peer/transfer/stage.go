package transfer

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// StageRequest describes an upload to a group's leader.
type StageRequest struct {
	GroupID  uint64
	UploadID []byte
	// SizeBytes is -1 if the size is unknown.
	SizeBytes int64
	// Followers are the other stores that should receive the payload.
	Followers []uint64
	// Voters are the Followers that count towards FollowerQuorum.
	Voters         []uint64
	FollowerQuorum int
	// Source must return io.EOF after the payload. If Stage fails, one Read can
	// still be pending, and the caller must unblock it by ending the stream.
	// Nil means that the payload is already staged on this node.
	Source io.Reader
	// Jobs share the admissions in proportion to their weights. A JobWeight of 0 means 1.
	JobID     string
	JobWeight uint32
	// OnAdmitted, if set, is called before the first Read of Source. It must not block.
	OnAdmitted func()
}

// Staged is a payload that is synced and pinned on this node and on a quorum of followers.
// The first call to Release or Abort ends it.
type Staged struct {
	payload *sidestore.Payload
	fanout  *fanout
}

// PayloadInfo returns the size and the checksums, which must not be modified.
func (s *Staged) PayloadInfo() *pb.PayloadInfo { return s.payload.PayloadInfo() }

// ListSyncedStores returns the followers that have synced the payload so far.
func (s *Staged) ListSyncedStores() []uint64 { return s.fanout.listSyncedStores() }

// Release unpins the payload here and on the followers, without blocking.
// A copy that is not linked is removed after its store's grace period.
func (s *Staged) Release() {
	s.fanout.sendDecision(pb.BulkMessage_KIND_RELEASE)
	s.payload.Unpin()
}

// Abort is Release without the grace period.
func (s *Staged) Abort() {
	s.fanout.sendDecision(pb.BulkMessage_KIND_ABORT)
	s.payload.Discard()
}

// overduePollInterval is the period of releaseIfOverdue.
const overduePollInterval = 500 * time.Millisecond

// releaseIfOverdue runs until s or ctx ends. Another upload with the same ID can have appended the
// payload, and a client that delays its commit must not keep that record's file after its truncation.
func (s *Staged) releaseIfOverdue(ctx context.Context) {
	for !s.payload.IsOverdue() {
		select {
		case <-time.After(overduePollInterval):
		case <-s.fanout.decided:
			return
		case <-ctx.Done():
			return
		}
	}
	s.Release()
}

// Stage writes a payload on this node and forwards it to the followers. It
// returns once this node and request.FollowerQuorum voters have synced it, and
// each other follower has synced it or passed its straggler deadline. ctx applies only to this
// call. Every error is an *api.Error with outcome refused.
func (s *Service) Stage(ctx context.Context, request StageRequest) (*Staged, error) {
	taskCtx, end, err := s.beginTask(ctx)
	if err != nil {
		return nil, s.toRefusal(ctx, err)
	}
	defer end()
	if err := validateUpload(request.UploadID, request.SizeBytes); err != nil {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "%v", err)
	}
	stage := s.stageSource
	if request.Source == nil {
		stage = s.stageExisting
	}
	staged, err := stage(taskCtx, request)
	if err != nil {
		return nil, s.toRefusal(taskCtx, err)
	}
	s.tasks.Go(func() { staged.releaseIfOverdue(s.ctx) })
	return staged, nil
}

// stageExisting offers a payload that an earlier attempt, or an earlier leader, staged here.
func (s *Service) stageExisting(ctx context.Context, request StageRequest) (*Staged, error) {
	payload := s.files.AcquireUpload(request.GroupID, request.UploadID)
	if payload == nil {
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "upload %x is no longer staged on %s: send it again",
			request.UploadID, s.getNodeName(s.transport.StoreID()))
	}
	fanout, err := s.openFanout(ctx, request, payload)
	if err != nil {
		payload.Unpin()
		return nil, err
	}
	staged := &Staged{payload: payload, fanout: fanout}
	if err := staged.fanout.waitForSyncs(ctx, staged.payload); err != nil {
		staged.Release()
		return nil, err
	}
	return staged, nil
}

func (s *Service) stageSource(ctx context.Context, request StageRequest) (*Staged, error) {
	if request.SizeBytes > s.maxRecordBytes {
		return nil, api.Refusedf(api.Code_CODE_TOO_LARGE, "upload of %d bytes exceeds the record limit of %d bytes", request.SizeBytes, s.maxRecordBytes)
	}
	// Without space here or a quorum of followers, refuse before the wait for admission.
	if s.files.GetSpaceLevel() >= disk.SpaceImportsRefused {
		return nil, disk.ErrNoSpace
	}
	if _, err := s.newFanout(request).checkQuorum(stateAccepted); err != nil {
		return nil, err
	}
	admission := s.queues.newAdmission(request)
	defer admission.release()
	key := payloadKey{groupID: request.GroupID, uploadID: string(request.UploadID)}
	if err := admission.acquire(ctx); err != nil {
		return nil, err
	}
	owner, err := s.claims.takeClaim(ctx, key)
	if err != nil {
		return nil, err
	}
	staged, err := s.writeUpload(owner, request, admission)
	if err != nil && owner.ctx.Err() != nil {
		err = context.Cause(owner.ctx)
	}
	owner.release()
	if err != nil {
		return nil, err
	}
	if err := staged.fanout.waitForSyncs(ctx, staged.payload); err != nil {
		staged.Abort()
		return nil, err
	}
	return staged, nil
}

// writeUpload reserves space here and on a quorum, copies the chunks, and syncs the local copy.
func (s *Service) writeUpload(owner *claim, request StageRequest, admission *admission) (_ *Staged, err error) {
	ctx := owner.ctx
	owner.jobWeight = request.JobWeight
	if err := s.createFile(owner, request.SizeBytes, getUploadClass(request.SizeBytes)); err != nil {
		return nil, err
	}
	fanout, err := s.openFanout(ctx, request, nil)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			fanout.cancel()
		}
	}()
	if request.OnAdmitted != nil {
		request.OnAdmitted()
	}
	source := &sourceReader{service: s, source: request.Source, sizeBytes: request.SizeBytes, admission: admission, cancel: owner.cancel}
	payloadInfo, err := s.copyChunks(ctx, source, owner, fanout)
	s.slowUploads.remove(source)
	if err != nil {
		return nil, err
	}
	payloadInfo.UploadId = slices.Clone(request.UploadID)
	fanout.endChunks(payloadInfo)
	admission.release() // The next upload transfers its chunks during this one's sync.
	payload, err := owner.finishFile(ctx, payloadInfo)
	if err != nil {
		return nil, err
	}
	return &Staged{payload: payload, fanout: fanout}, nil
}

// copyChunks hands each chunk to the disk and to the followers, which share its buffer and run in parallel.
func (s *Service) copyChunks(ctx context.Context, source *sourceReader, owner *claim, fanout *fanout) (*pb.PayloadInfo, error) {
	payloadInfo, hasher := &pb.PayloadInfo{}, xxh3.New()
	for {
		chunk, err := source.readChunk(ctx)
		if err != nil {
			return nil, err
		}
		if chunk == nil {
			payloadInfo.Digest = api.SumDigest(hasher)
			return payloadInfo, nil
		}
		if err = s.writeChunk(ctx, owner, chunk, nil); err == nil {
			err = fanout.pushChunk(ctx, chunk)
		}
		_, _ = hasher.Write(chunk.Bytes()) // It never fails.
		payloadInfo.SizeBytes += uint64(len(chunk.Bytes()))
		payloadInfo.ChunkChecksums = append(payloadInfo.ChunkChecksums, chunk.Checksum())
		chunk.Release()
		if err != nil {
			return nil, err
		}
	}
}

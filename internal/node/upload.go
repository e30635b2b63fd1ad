package node

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transfer"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

const (
	// lagTimeout is how long a staged payload waits for its followers to fetch earlier payloads.
	lagTimeout = 5 * time.Second
	// majorityTimeout bounds the check before a record's transfer, and the commit after it.
	majorityTimeout = 8 * time.Second
	// sideWriteTimeout is how long one write or sync of a staged file may take. A follower's sync has as long.
	sideWriteTimeout = 30 * time.Second
	// returnedChunkCount bounds the memory of all readers that AppendOrReturn has returned (I8).
	returnedChunkCount = 8
)

// Upload appends one record of up to maxRecordBytes: stage, then propose. The record takes
// a log index only in Commit, so other writes never wait behind its transfer.
// One goroutine calls Stage and Commit, in that order, and then Close.
type Upload struct {
	appender *appender
	header   *api.UploadHeader
	target   replica.Target
	// batch holds the record without its data.
	batch *pb.Batch
	// check is the result of BeginUpload's CheckOnly append, and checkError its refusal, which applies only
	// if the record is then sideloaded. Unless mayBeSaved, that is CODE_DISK_FULL for a record of unknown size.
	check      *replica.Append
	checkError error
	// mayBeSaved is set with checkError if only the digest can tell whether an imported file is a duplicate.
	mayBeSaved bool
	// reused is the pinned payload of an earlier attempt with the same upload ID, or nil.
	reused *sidestore.Payload

	// Stage sets digest, and staged or inlineData.
	digest     []byte
	inlineData []byte
	staged     *transfer.Staged
	// discardOnClose means that no retry can need the staged bytes.
	discardOnClose bool
}

// AppendFrom appends the record that source holds.
func (a *appender) AppendFrom(ctx context.Context, header *api.UploadHeader, source io.Reader) (*api.AppendResponse, error) {
	return a.AppendOrReturn(ctx, header, source, nil)
}

// AppendOrReturn is AppendFrom for a source that cannot be read again. If the leadership has moved during the transfer,
// it passes the staged record to onRefusal, unless that is nil, before it fails. The caller must close that reader.
func (a *appender) AppendOrReturn(ctx context.Context, header *api.UploadHeader, source io.Reader, onRefusal func(record io.ReadCloser)) (*api.AppendResponse, error) {
	upload, err := a.BeginUpload(ctx, header)
	if err != nil {
		return nil, err
	}
	defer upload.Close()
	if duplicate := upload.GetDuplicate(); duplicate != nil {
		return duplicate, nil
	}
	if _, err := upload.Stage(ctx, source, nil); err != nil {
		return nil, err
	}
	response, err := upload.Commit(ctx, nil)
	failure := api.AsError(err)
	if failure.GetOutcome() == api.Outcome_OUTCOME_REFUSED {
		upload.discardOnClose = upload.discardOnClose || len(header.UploadId) == 0
		if onRefusal != nil && upload.staged != nil && (failure.Code == api.Code_CODE_NOT_LEADER || failure.Code == api.Code_CODE_REPLICA_NOT_FOUND) {
			if payload := a.files.Acquire(upload.target.GroupID, upload.staged.PayloadInfo()); payload != nil {
				onRefusal(a.openPayload(ctx, payload))
			}
		}
	}
	return response, err
}

// openPayload returns the bytes of a staged payload, and discards it once they are read or the reader is closed.
func (a *appender) openPayload(ctx context.Context, payload *sidestore.Payload) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() {
		defer payload.Discard()
		_, _ = writer.Write(nil) // Waits for the first Read, so that an upload holds no chunk before its admission.
		writer.CloseWithError(payload.ReadChunks(ctx, a.returnedChunks, 0, len(payload.PayloadInfo().ChunkChecksums), scheduler.ClassRead, func(_ int, chunk *sidestore.Chunk) error {
			_, err := writer.Write(chunk.Bytes())
			return err
		}))
	}()
	return reader
}

// BeginUpload refuses an upload that cannot succeed before any of its bytes are sent.
func (a *appender) BeginUpload(ctx context.Context, header *api.UploadHeader) (*Upload, error) {
	if length := len(header.UploadId); length != 0 && length != api.UploadIDBytes {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "upload_id has %d bytes, expected %d", length, api.UploadIDBytes)
	}
	if err := a.checkRecordSize(header.GetSizeBytes()); err != nil {
		return nil, err
	}
	u := &Upload{appender: a, header: header}
	var err error
	if u.batch, err = a.encodeBatch([]*api.NewRecord{{Metadata: header.Metadata}}, header.Options); err != nil {
		return nil, err
	}
	if u.target, err = a.registry.resolveTarget(header); err != nil {
		return nil, err
	}
	u.check, u.checkError = u.submitCheck(ctx, header.Digest)
	if header.Options.GetImportFile() != nil && len(header.Digest) == 0 && isRefusalOfNewRecord(u.checkError) {
		if u.mayBeSaved, err = a.mayHaveSavedFile(ctx, u.target, header.Options); err != nil {
			return nil, markRefused(err)
		}
	}
	if u.checkError != nil && !u.mayBeSaved && (header.SizeBytes != nil || api.GetCode(u.checkError) != api.Code_CODE_DISK_FULL) {
		return nil, markRefused(u.checkError)
	}
	if u.checkError == nil && !u.check.Duplicate && len(header.UploadId) > 0 {
		u.reused = a.files.AcquireUpload(u.target.GroupID, header.UploadId)
	}
	a.uploadCount.Add(1)
	return u, nil
}

func (u *Upload) submitCheck(ctx context.Context, digest []byte) (*replica.Append, error) {
	check := u.makeAppend(digest, u.header.GetSizeBytes())
	check.CheckOnly = true
	if u.header.SizeBytes == nil || *u.header.SizeBytes >= api.SideloadThresholdBytes {
		check.Payload = &pb.PayloadInfo{SizeBytes: u.header.GetSizeBytes()}
	}
	ctx, cancel := context.WithTimeout(ctx, majorityTimeout)
	defer cancel()
	return u.appender.submitAppend(ctx, check, 0)
}

// isRefusalOfNewRecord reports whether err comes from a check that the leader skips for a duplicate.
func isRefusalOfNewRecord(err error) bool {
	switch api.GetCode(err) {
	case api.Code_CODE_FENCED, api.Code_CODE_SEALED, api.Code_CODE_OFFSET_MISMATCH, api.Code_CODE_RETENTION_LIMIT,
		api.Code_CODE_DISK_FULL, api.Code_CODE_TRUNCATED, api.Code_CODE_CONFLICT, api.Code_CODE_PRODUCER_EXPIRED, api.Code_CODE_JOB_PAUSED, api.Code_CODE_JOB_CANCELLED:
		return true
	default:
		return false
	}
}

// markRefused returns err with OUTCOME_REFUSED, for a failure before anything was proposed.
func markRefused(err error) error {
	refusal := api.AsError(err).CloneVT()
	refusal.Outcome = api.Outcome_OUTCOME_REFUSED
	return refusal
}

func (u *Upload) makeAppend(digest []byte, sizeBytes uint64) *replica.Append {
	batch := u.batch.CloneVT()
	if isKeyed(batch) {
		setContent(batch, u.header.Options, digest, sizeBytes)
	}
	return &replica.Append{Target: u.target, Batch: batch, Options: u.header.Options}
}

func (u *Upload) isDuplicate() bool { return u.check != nil && u.check.Duplicate }

// GetDuplicate returns the earlier result if the record is known to be in the log, or nil.
// If only the key matched and header.Digest is empty, Stage must first hash the bytes.
func (u *Upload) GetDuplicate() *api.AppendResponse {
	if u.isDuplicate() && (u.check.KeyDigest == nil || len(u.header.Digest) > 0) {
		return makeAppendResponse(u.check)
	}
	return nil
}

// NeedsData reports whether Stage will read its source.
func (u *Upload) NeedsData() bool { return u.reused == nil }

// Stage makes the record durable on a majority, without appending it. It calls
// onReady, if set, before it first reads source.
func (u *Upload) Stage(ctx context.Context, source io.Reader, onReady func()) (*api.UploadStaged, error) {
	ctx, cancel := u.appender.bindContext(ctx)
	defer cancel()
	ctx, source = u.appender.watchDisk(ctx, source)
	if onReady == nil {
		onReady = func() {}
	}
	sizeBytes, err := u.stageAndCheckImport(ctx, source, onReady)
	if err == nil && u.header.SizeBytes != nil && sizeBytes != *u.header.SizeBytes {
		err = api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the upload has %d bytes, expected %d", sizeBytes, *u.header.SizeBytes)
	}
	if err == nil {
		err = checkDigest(u.digest, u.header.Digest)
	}
	if err != nil {
		u.discardOnClose = true
		return nil, markRefused(err)
	}
	return &api.UploadStaged{SizeBytes: sizeBytes, Digest: u.digest}, nil
}

func (u *Upload) stage(ctx context.Context, source io.Reader, onReady func()) (sizeBytes uint64, err error) {
	switch {
	case u.reused != nil:
		defer u.reused.Unpin() // u.staged has its own pin, which a truncation can end.
		return u.stagePayload(ctx, nil, nil)
	case u.isDuplicate():
		onReady()
		return u.hashSource(source)
	case u.header.GetSizeBytes() >= api.SideloadThresholdBytes:
		return u.stagePayload(ctx, source, onReady)
	}
	onReady()
	var head bytes.Buffer
	head.Grow(int(u.header.GetSizeBytes()) + bytes.MinRead)
	if _, err := head.ReadFrom(io.LimitReader(source, api.SideloadThresholdBytes)); err != nil {
		return 0, wrapSourceError(err, head.Len())
	}
	if head.Len() == api.SideloadThresholdBytes && u.header.SizeBytes == nil {
		return u.stagePayload(ctx, io.MultiReader(&head, source), nil)
	}
	u.inlineData, u.digest = head.Bytes(), api.ComputeDigest(head.Bytes())
	return uint64(head.Len()), nil
}

func wrapSourceError(err error, readBytes int) error {
	if _, ok := errors.AsType[*api.Error](err); ok {
		return err
	}
	return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the upload was cut off after %d bytes: %v", readBytes, err)
}

// hashSource sets u.digest without storing the bytes, because commit only compares it with check.KeyDigest.
func (u *Upload) hashSource(source io.Reader) (uint64, error) {
	hasher := xxh3.New()
	sizeBytes, err := io.Copy(hasher, io.LimitReader(source, u.appender.maxRecordBytes+1))
	if err != nil {
		return 0, wrapSourceError(err, int(sizeBytes))
	}
	u.digest = api.SumDigest(hasher)
	return uint64(sizeBytes), u.appender.checkRecordSize(uint64(sizeBytes))
}

// findDuplicate repeats the refused check with the digest of source. It stores no bytes, so it fails unless it finds a duplicate.
func (u *Upload) findDuplicate(ctx context.Context, source io.Reader, onReady func()) (sizeBytes uint64, err error) {
	if onReady != nil {
		onReady()
	}
	if sizeBytes, err = u.hashSource(source); err != nil {
		return 0, err
	}
	if u.check, err = u.submitCheck(ctx, u.digest); err == nil && !u.check.Duplicate {
		err = u.checkError
	}
	return sizeBytes, err
}

func (u *Upload) stagePayload(ctx context.Context, source io.Reader, onReady func()) (sizeBytes uint64, err error) {
	if u.mayBeSaved {
		return u.findDuplicate(ctx, source, onReady)
	}
	if u.checkError != nil {
		return 0, u.checkError
	}
	descriptor := u.check.Descriptor
	request := transfer.StageRequest{
		GroupID: u.target.GroupID, UploadID: u.header.UploadId, SizeBytes: -1,
		FollowerQuorum: descriptor.GetQuorum() - 1, Source: source, OnAdmitted: onReady,
	}
	if len(request.UploadID) == 0 {
		request.UploadID = make([]byte, api.UploadIDBytes)
		_, _ = rand.Read(request.UploadID)
	}
	if u.header.SizeBytes != nil {
		request.SizeBytes = int64(*u.header.SizeBytes)
	}
	for _, member := range descriptor.Members {
		if member.StoreId == u.appender.storeID {
			continue
		}
		request.Followers = append(request.Followers, member.StoreId)
		if !member.Learner {
			request.Voters = append(request.Voters, member.StoreId)
		}
	}
	if err := u.stageForJob(ctx, request); err != nil {
		return 0, err
	}
	u.digest = u.staged.PayloadInfo().Digest
	return u.staged.PayloadInfo().SizeBytes, nil
}

// Commit appends the staged record, unless its digest differs from a nonempty expectedDigest.
// A proposal that is not answered within majorityTimeout has an unknown outcome.
func (u *Upload) Commit(ctx context.Context, expectedDigest []byte) (*api.AppendResponse, error) {
	result, err := u.commit(ctx, expectedDigest)
	switch api.GetCode(err) {
	case api.Code_CODE_UNSPECIFIED:
		u.discardOnClose = result.Duplicate
		return makeAppendResponse(result), nil
	case api.Code_CODE_NOT_LEADER, api.Code_CODE_UNAVAILABLE, api.Code_CODE_OVERLOADED, api.Code_CODE_TIMEOUT,
		api.Code_CODE_PRODUCER_EXPIRED, api.Code_CODE_OUT_OF_ORDER, api.Code_CODE_JOB_PAUSED:
		// A retry can succeed with the staged bytes.
	default:
		u.discardOnClose = true
	}
	return nil, err
}

func (u *Upload) commit(ctx context.Context, expectedDigest []byte) (*replica.Append, error) {
	if u.digest == nil {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the upload is not staged")
	}
	if err := checkDigest(u.digest, expectedDigest); err != nil {
		return nil, err
	}
	if u.isDuplicate() {
		if u.check.KeyDigest != nil && !bytes.Equal(u.digest, u.check.KeyDigest) {
			return nil, replica.NewKeyConflictError(u.header.Options.GetIdempotencyKey(), u.check.Result.Offset)
		}
		return u.check, nil
	}
	if u.staged != nil {
		return u.proposePayload(ctx)
	}
	request := &api.AppendRequest{
		Group: u.target.Name, GroupId: u.target.GroupID, Options: u.header.Options,
		Records: []*api.NewRecord{{Data: u.inlineData, Metadata: u.header.Metadata}},
	}
	proposal, err := u.appender.prepareAppend(request)
	if err == nil {
		err = u.appender.WaitForJobRate(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	permit, err := u.appender.AdmitAppend(ctx, request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, majorityTimeout)
	defer cancel()
	timer := startWriteTimer(u.appender.scheduler, request)
	result, err := u.appender.submitAppend(ctx, proposal, uint64(len(u.inlineData)))
	if permit.Release(); err == nil {
		timer.recordCommit(u.appender.scheduler)
	}
	return result, err
}

// proposePayload needs no delay between attempts, because the leader delays ErrReplicasLagging by up to a tick.
func (u *Upload) proposePayload(ctx context.Context) (*replica.Append, error) {
	ctx, cancel := context.WithTimeout(ctx, majorityTimeout)
	defer cancel()
	for deadline := time.Now().Add(lagTimeout); ; {
		proposal := u.makeAppend(u.digest, u.staged.PayloadInfo().SizeBytes)
		proposal.Payload, proposal.StagedStores, proposal.IgnoreLag = u.staged.PayloadInfo(), u.staged.ListSyncedStores(), time.Now().After(deadline)
		result, err := u.appender.submitAppend(ctx, proposal, proposal.Payload.SizeBytes)
		if !errors.Is(err, replica.ErrReplicasLagging) || ctx.Err() != nil {
			return result, err
		}
	}
}

// Close releases the staged bytes. They stay for a grace period if a retry can
// use them, so an import survives a leader change without being sent again.
func (u *Upload) Close() {
	if u.appender == nil {
		return
	}
	if u.reused != nil {
		u.reused.Unpin()
	}
	if u.staged != nil && u.discardOnClose {
		u.staged.Abort()
	} else if u.staged != nil {
		u.staged.Release()
	}
	u.appender.uploadCount.Add(-1)
	u.appender = nil
}

package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

// uploadChunkBytes is the data of one message. An upload holds about two chunks in memory.
const uploadChunkBytes = 256 << 10

// Upload appends the first sizeBytes of source as one record, without holding
// it in memory. A retry sends the bytes again unless the cluster still has them.
func (g *Group) Upload(ctx context.Context, source io.ReaderAt, sizeBytes int64, options ...AppendOption) (AppendResult, error) {
	return g.newUpload(applyOptions(options)).runFrom(ctx, source, sizeBytes)
}

// UploadStream appends everything that source yields as one record. source is
// read once, so unlike Upload it fails with CODE_UNAVAILABLE if the leader fails
// while a record of api.SideloadThresholdBytes or more is being sent, or if source
// then yields nothing for 30 s.
func (g *Group) UploadStream(ctx context.Context, source io.Reader, options ...AppendOption) (AppendResult, error) {
	var prefix bytes.Buffer
	if _, err := io.CopyN(&prefix, source, api.SideloadThresholdBytes); err == io.EOF { //nolint:errorlint // Only io.EOF itself is a regular end.
		return g.Append(ctx, prefix.Bytes(), options...)
	} else if err != nil {
		return AppendResult{}, newSourceError(err)
	}
	u := g.newUpload(applyOptions(options))
	isConsumed := false
	u.openSource = func() (io.Reader, error) {
		if copied, ok := source.(replayableSource); ok && isConsumed {
			replay, err := copied.ReplayUpload()
			if err != nil {
				return nil, newLocalError(api.GetCode(err), err, "upload was interrupted (%v)", u.firstFailure)
			}
			return replay, nil
		}
		if isConsumed {
			return nil, newLocalError(api.Code_CODE_UNAVAILABLE, u.firstFailure, "upload was interrupted and its source cannot be read again")
		}
		isConsumed, u.firstFailure = true, nil
		return io.MultiReader(&prefix, source), nil
	}
	return u.run(ctx)
}

// replayableSource is a stream that keeps a copy. Its retries have the same producer and
// sequence, so unlike a second upload they are safe after a commit with an unknown outcome.
type replayableSource interface {
	// ReplayUpload returns all bytes of the stream from the start.
	ReplayUpload() (io.Reader, error)
}

// upload is one record's way through the protocol of api.UploadRequest. Its
// upload ID and its key and sequence are the same in every attempt.
type upload struct {
	leaderRouter
	settings appendSettings
	header   *api.UploadHeader
	// openSource returns the record's bytes from the start.
	openSource func() (io.Reader, error)
	chunkBytes int
	// turn orders the files of an import. It is nil for other uploads.
	turn       *importTurn
	onProgress func(sentBytes int64)
	// checkSource, if set, can prevent the commit of bytes that have been staged.
	checkSource func() error

	// firstFailure is that of the attempt that read a stream. Later attempts may only have reached a follower.
	firstFailure error
	// isUnknown is set once a commit may have been applied.
	isUnknown bool
	// isCommitSent describes the current attempt.
	isCommitSent bool
	bound        attemptBound
}

func (g *Group) newUpload(settings appendSettings) *upload {
	header := &api.UploadHeader{
		Group: g.name, GroupId: g.id, Options: &api.AppendOptions{},
		Metadata: settings.metadata, Digest: settings.digest, UploadId: make([]byte, api.UploadIDBytes),
	}
	settings.fillOptions(header.Options)
	_, _ = rand.Read(header.UploadId) // It never fails.
	return &upload{leaderRouter: *g.newLeaderRouter(), settings: settings, header: header, chunkBytes: uploadChunkBytes}
}

func (u *upload) runFrom(ctx context.Context, source io.ReaderAt, sizeBytes int64) (AppendResult, error) {
	if sizeBytes < 0 {
		return AppendResult{}, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "upload has a negative size: %d", sizeBytes)
	}
	u.header.SizeBytes = new(uint64(sizeBytes))
	u.openSource = func() (io.Reader, error) { return io.NewSectionReader(source, 0, sizeBytes), nil }
	return u.run(ctx)
}

func (u *upload) run(ctx context.Context) (AppendResult, error) {
	if err := u.settings.validate(); err != nil {
		return AppendResult{}, err
	}
	if u.settings.importFile == nil && !u.group.hasRecentOffset() {
		if err := u.group.refreshOffset(ctx, &u.leaderRouter); err != nil {
			return AppendResult{}, err
		}
	}
	// With a key, the producer only tells this call's earlier attempt from another call's.
	if u.header.Options.Producer == nil {
		u.header.Options.Producer = u.group.uploadProducers.acquire()
		defer u.group.uploadProducers.release(u.header.Options.Producer)
	}
	var response *api.AppendResponse
	err := u.group.client.retry(ctx, u, func(ctx context.Context, target *node) (err error) {
		if response, err = u.attempt(ctx, target); err != nil {
			u.firstFailure, u.isUnknown = cmp.Or[error](u.firstFailure, api.AsError(err)), u.isUnknown || hasUnknownOutcome(err)
			u.turn.setAdmitted(false)
		}
		return err
	})
	if err != nil {
		return AppendResult{}, err
	}
	return u.group.newAppendResult(response, u.settings.isKeyed()), nil
}

// recordFailure implements router.
func (u *upload) recordFailure(target *node, failure *api.Error, failingFor time.Duration) *api.Error {
	if failure.Code == api.Code_CODE_PRODUCER_EXPIRED && u.bound.advance(failure.NextOffset, u.isUnknown, &u.settings) {
		storeMax(&u.group.nextOffset, failure.NextOffset)
		return nil
	}
	return u.leaderRouter.recordFailure(target, failure, failingFor)
}

// attempt runs the protocol once. Until the commit is sent, every failure is a refusal.
func (u *upload) attempt(ctx context.Context, target *node) (*api.AppendResponse, error) {
	u.isCommitSent = false
	stream, response, err := u.stage(ctx, target)
	if err != nil {
		return nil, withOutcome(err, u.isCommitSent && hasUnknownOutcome(err))
	}
	if duplicate := response.GetResult(); duplicate != nil {
		return duplicate, nil
	}
	// Receiving starts now, so that a stream that breaks ends the wait for the turn.
	var receiveErr error
	received := make(chan struct{})
	go func() {
		defer close(received)
		response, receiveErr = receiveUploadResponse(stream, target)
	}()
	if !u.isCommitSent {
		if err := u.turn.waitToCommit(received); err != nil {
			return nil, withOutcome(err, false)
		}
		if err := u.sendCommit(stream, received); err != nil {
			return nil, err
		}
	}
	<-received
	switch {
	case receiveErr != nil:
		return nil, withOutcome(receiveErr, u.isCommitSent && hasUnknownOutcome(receiveErr))
	case response.GetResult() == nil:
		return nil, api.Unknownf(api.Code_CODE_INTERNAL, "node %s answered a commit with %v", target.address, response)
	default:
		return response.GetResult(), nil
	}
}

// sendCommit returns only the error of checkSource. It sends nothing if streamEnded is closed.
func (u *upload) sendCommit(stream api.Log_UploadClient, streamEnded <-chan struct{}) error {
	if u.checkSource != nil {
		if err := u.checkSource(); err != nil {
			return err
		}
	}
	u.isCommitSent = !isDone(streamEnded) && stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Commit{Commit: &api.UploadCommit{}}}) == nil
	return nil
}

// stage returns once the record is staged, or is known to be a duplicate.
func (u *upload) stage(ctx context.Context, target *node) (api.Log_UploadClient, *api.UploadResponse, error) {
	if err := u.turn.waitToStage(ctx); err != nil {
		return nil, nil, err
	}
	connection, err := target.getConnection(transferConnection)
	if err != nil {
		return nil, nil, err
	}
	stream, err := api.NewLogClient(connection).Upload(ctx)
	if err != nil {
		return nil, nil, err
	}
	if !u.isUnknown {
		u.bound = newAttemptBound(u.group.nextOffset.Load())
	}
	u.header.Options.Producer.MinOffset = u.bound.minOffset
	// When Send fails, the next Recv returns the cause.
	_ = stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Header{Header: u.header}})
	response, err := receiveUploadResponse(stream, target)
	if err != nil {
		return nil, nil, err
	}
	u.turn.setAdmitted(true)
	if response.GetReady() != nil {
		rate := &uploadRate{target: target, sampleTime: time.Now()}
		if err := u.sendData(stream, rate); err != nil {
			return nil, nil, err
		}
		if response, err = receiveUploadResponse(stream, target); err != nil {
			rate.recordFailure()
		}
	}
	return stream, response, err
}

// sendData sends the record and the finish step, and on a long path the commit. It returns only errors of the source.
func (u *upload) sendData(stream api.Log_UploadClient, rate *uploadRate) error {
	source, err := u.openSource()
	if err != nil {
		return err
	}
	hasher := xxh3.New128()
	sentBytes := int64(0)
	for isLast := false; !isLast; {
		chunk := codec.Pool{}.Get(rate.getChunkBytes(u.chunkBytes))
		if isLast, err = readChunk(source, chunk); err != nil {
			return newSourceError(err)
		}
		if len(*chunk) == 0 {
			codec.Pool{}.Put(chunk)
			break
		}
		if len(u.header.Digest) == 0 {
			_, _ = hasher.Write(*chunk) // It never fails.
		}
		sentBytes += int64(len(*chunk))
		rate.recordChunk(len(*chunk))
		if stream.SendMsg(codec.NewDataMessage(chunk)) != nil {
			return nil
		}
		if u.onProgress != nil {
			u.onProgress(sentBytes)
		}
	}
	if expected := u.header.SizeBytes; expected != nil && uint64(sentBytes) != *expected {
		return newLocalError(api.Code_CODE_INVALID_ARGUMENT, io.ErrUnexpectedEOF, "read upload source: got %d of %d bytes", sentBytes, *expected)
	}
	if len(u.header.Digest) == 0 {
		// Later attempts present it in the header, where it identifies a duplicate.
		u.header.Digest = api.SumDigest(hasher)
	}
	isFinished := stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Finish{Finish: &api.UploadFinish{Digest: u.header.Digest}}}) == nil
	// That saves a round trip, but a connection that breaks during the syncs then leaves the outcome to the retry.
	if isFinished && u.turn.canCommit() && rate.target.readTraffic(transferConnection).IsLongPath {
		return u.sendCommit(stream, nil)
	}
	return nil
}

// readChunk fills chunk, or shortens it at the end of source. Unlike
// io.ReadFull, it keeps a source's own io.ErrUnexpectedEOF apart from its end.
func readChunk(source io.Reader, chunk *[]byte) (isLast bool, err error) {
	sizeBytes := 0
	for sizeBytes < len(*chunk) && err == nil {
		var readBytes int
		readBytes, err = source.Read((*chunk)[sizeBytes:])
		sizeBytes += readBytes
	}
	*chunk = (*chunk)[:sizeBytes]
	if err == io.EOF { //nolint:errorlint // Only io.EOF itself is a regular end.
		return true, nil
	}
	return false, err
}

func receiveUploadResponse(stream api.Log_UploadClient, source *node) (*api.UploadResponse, error) {
	response, err := stream.Recv()
	return response, convertStreamError(source, err)
}

func newSourceError(cause error) error {
	if _, isLocal := cause.(*localError); isLocal { //nolint:errorlint // Only an import's own reader has classified its error.
		return cause
	}
	return newLocalError(api.Code_CODE_INVALID_ARGUMENT, cause, "read upload source")
}

func isDone(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// producerPool gives each concurrent upload its own producer,
// because uploads finish in any order and would hold back a shared window.
// Reuse keeps the group's producer table small.
type producerPool struct {
	mutex sync.Mutex
	idle  []*api.Producer
}

func (p *producerPool) acquire() *api.Producer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return &api.Producer{Id: generateID(), Sequence: 1, MinSequence: 1}
	}
	last := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return &api.Producer{Id: last.Id, Sequence: last.Sequence + 1, MinSequence: last.Sequence + 1}
}

func (p *producerPool) release(producer *api.Producer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, producer)
}

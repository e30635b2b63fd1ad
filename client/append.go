package client

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"unicode/utf8"

	"github.com/milvale/sidelog/api"
)

// callOverheadBytes approximates the bookkeeping of one pending append.
const callOverheadBytes = 128

// AppendResult locates an append that a majority has saved.
type AppendResult struct {
	// Offset is the offset of the append's first record.
	Offset uint64
	// Index and Term identify the Raft entry, which other appends may share.
	Index, Term uint64
	// Duplicate is set if the key given by WithKey was in the log before this call. The
	// other fields then describe that earlier append.
	Duplicate bool
}

// AppendCallback receives the result of an asynchronous append, exactly once.
// It runs on a goroutine that serves other appends, or inside the call if the
// append is refused at once, so it must not block.
type AppendCallback func(AppendResult, error)

// AppendOption modifies an append or upload.
type AppendOption func(*appendSettings)

type appendSettings struct {
	key                  string
	expectedOffset       *uint64
	epoch                uint64
	snapshotCoversBefore *uint64
	metadata             []byte
	digest               []byte
	jobID                string
	importFile           *api.ImportFile
	stream               *api.StreamPosition
	restoredTimeUnixMs   *int64
	checkedOffset        *uint64
	hasUncheckedDigest   bool
	ignoresFences        bool
	// isBlocking is set if the caller waits for the result.
	isBlocking bool
}

// WithKey makes the append idempotent across processes: a repeated key returns
// the first result, or CODE_KEY_CONFLICT if the bytes or the metadata differ. A key is
// kept for 7 days, or until its group has 250,000 newer ones. The client's own retries need no key.
func WithKey(key string) AppendOption { return func(s *appendSettings) { s.key = key } }

// WithExpectedOffset refuses the append with CODE_OFFSET_MISMATCH unless its
// first record gets that offset.
func WithExpectedOffset(offset uint64) AppendOption {
	return func(s *appendSettings) { s.expectedOffset = &offset }
}

// WithEpoch refuses the append with CODE_FENCED unless epoch is the group's
// writer epoch. The default is 0. See Group.Fence.
func WithEpoch(epoch uint64) AppendOption { return func(s *appendSettings) { s.epoch = epoch } }

// WithMetadata stores up to api.MaxMetadataBytes beside a single record. Reads
// return them even if they skip the record's data.
func WithMetadata(metadata []byte) AppendOption {
	return func(s *appendSettings) { s.metadata = metadata }
}

// WithDigest makes the server check a single record against its
// api.ComputeDigest. With WithKey, a duplicate upload then sends no data.
func WithDigest(digest []byte) AppendOption { return func(s *appendSettings) { s.digest = digest } }

// WithJobID names the job that the records belong to. Readers get it as Record.JobId.
func WithJobID(jobID string) AppendOption { return func(s *appendSettings) { s.jobID = jobID } }

// AsSnapshot marks a single record as an application snapshot that covers the
// offsets below coversBefore.
func AsSnapshot(coversBefore uint64) AppendOption {
	return func(s *appendSettings) { s.snapshotCoversBefore = &coversBefore }
}

func applyOptions(options []AppendOption) appendSettings {
	if len(options) == 0 {
		return appendSettings{} // Avoids the allocation below.
	}
	var settings appendSettings
	for _, option := range options {
		option(&settings)
	}
	return settings
}

// isPlain reports whether the append may share a batch, with the others that batch.canJoin accepts.
func (s *appendSettings) isPlain() bool {
	return s.key == "" && s.snapshotCoversBefore == nil && s.digest == nil && s.jobID == "" && s.restoredTimeUnixMs == nil
}

func (s *appendSettings) isKeyed() bool { return s.key != "" || s.importFile != nil }

// fillOptions sets every field of options except the producer.
func (s *appendSettings) fillOptions(options *api.AppendOptions) {
	options.IdempotencyKey, options.Epoch = s.key, s.epoch
	options.ExpectedOffset, options.SnapshotCoversBefore = s.expectedOffset, s.snapshotCoversBefore
	options.JobId, options.ImportFile, options.Stream = s.jobID, s.importFile, s.stream
	options.CheckedOffset, options.HasUncheckedDigest = s.checkedOffset, s.hasUncheckedDigest
	options.RestoredTimeUnixMs, options.IgnoresFences = s.restoredTimeUnixMs, s.ignoresFences
}

func (s *appendSettings) validate() error {
	if len(s.key) > api.MaxKeyBytes {
		return api.Refusedf(api.Code_CODE_TOO_LARGE, "idempotency key has %d bytes: the limit is %d", len(s.key), api.MaxKeyBytes)
	}
	if !utf8.ValidString(s.key) {
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "idempotency key %.140q is not valid UTF-8", s.key)
	}
	return cmp.Or(api.ValidateJobID(s.jobID), validateRecord(s.metadata, s.digest))
}

func validateRecord(metadata, digest []byte) error {
	if len(metadata) > api.MaxMetadataBytes {
		return api.Refusedf(api.Code_CODE_TOO_LARGE, "record metadata has %d bytes: the limit is %d", len(metadata), api.MaxMetadataBytes)
	}
	if len(digest) != 0 && len(digest) != api.DigestBytes {
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "record digest has %d bytes: expected %d", len(digest), api.DigestBytes)
	}
	return nil
}

// Append adds one record, up to the cluster's --max-record, and returns once a majority has saved it.
//
// Appends without a key, digest or snapshot mark that wait at the same time may be stored
// as one batch, if they have no expected offsets or consecutive ones. Each keeps its own offset.
func (g *Group) Append(ctx context.Context, data []byte, options ...AppendOption) (AppendResult, error) {
	if len(data) >= api.SideloadThresholdBytes {
		return g.Upload(ctx, bytes.NewReader(data), int64(len(data)), options...)
	}
	waiter := waiterPool.Get().(*waiter)
	settings := applyOptions(options)
	settings.isBlocking = true
	g.appendRecord(ctx, data, &settings, waiter.done)
	return waiter.wait()
}

// AppendAsync starts an Append and reports its result to done. It blocks only
// at the group's share of Config.MaxBufferedBytes. Data below
// api.SideloadThresholdBytes is copied; larger data and the options' slices must
// not change until done is called.
//
// Asynchronous appends to one group enter the log in the order of the calls,
// also across retries. One that fails does not stop the later ones, except that those
// which expect the offsets after that of an expired call may fail with CODE_CONFLICT.
func (g *Group) AppendAsync(ctx context.Context, data []byte, done AppendCallback, options ...AppendOption) {
	settings := applyOptions(options)
	g.appendRecord(ctx, data, &settings, done)
}

// AppendBatch adds records atomically, at consecutive offsets. Their data and
// metadata may total api.MaxBatchBytes, unless there is only one.
func (g *Group) AppendBatch(ctx context.Context, records []*api.NewRecord, options ...AppendOption) (AppendResult, error) {
	waiter := waiterPool.Get().(*waiter)
	settings := applyOptions(options)
	settings.isBlocking = true
	g.appendBatch(ctx, records, &settings, waiter.done)
	return waiter.wait()
}

// AppendBatchAsync is to AppendBatch what AppendAsync is to Append.
func (g *Group) AppendBatchAsync(ctx context.Context, records []*api.NewRecord, done AppendCallback, options ...AppendOption) {
	settings := applyOptions(options)
	g.appendBatch(ctx, records, &settings, done)
}

func (g *Group) appendBatch(ctx context.Context, records []*api.NewRecord, settings *appendSettings, done AppendCallback) {
	if settings.metadata != nil || settings.digest != nil {
		done(AppendResult{}, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT,
			"WithMetadata and WithDigest do not apply to a batch: set the fields of each record"))
		return
	}
	if len(records) == 1 && len(records[0].GetData()) >= api.SideloadThresholdBytes {
		settings.metadata, settings.digest = records[0].Metadata, records[0].Digest
		g.appendRecord(ctx, records[0].Data, settings, done)
		return
	}
	sizeBytes, err := measureBatch(records)
	if err != nil {
		done(AppendResult{}, err)
		return
	}
	if call, ok := g.admit(ctx, sizeBytes, settings, done); ok {
		g.selectPipeline(ctx, sizeBytes, settings).enqueueBatch(call, records, settings)
	}
}

func (g *Group) appendRecord(ctx context.Context, data []byte, settings *appendSettings, done AppendCallback) {
	sizeBytes := len(data) + len(settings.metadata)
	call, ok := g.admit(ctx, sizeBytes, settings, done)
	switch {
	case !ok:
	case len(data) >= api.SideloadThresholdBytes:
		g.selectPipeline(ctx, sizeBytes, settings).enqueueUpload(call, data, settings)
	default:
		g.selectPipeline(ctx, sizeBytes, settings).enqueueRecord(call, data, settings)
	}
}

func (g *Group) getCost(sizeBytes int, settings *appendSettings) int {
	// One large record, which is not copied, must not exhaust the budget either.
	return int(min(int64(sizeBytes+len(settings.key)+callOverheadBytes), g.client.budget.limitBytes/4+1))
}

// admit charges a call to the budget. If it returns false, it has called done.
func (g *Group) admit(ctx context.Context, sizeBytes int, settings *appendSettings, done AppendCallback) (call, bool) {
	admitted, err := g.tryAdmit(ctx, sizeBytes, settings, done)
	if err != nil {
		done(AppendResult{}, err)
	}
	return admitted, err == nil
}

func (g *Group) tryAdmit(ctx context.Context, sizeBytes int, settings *appendSettings, done AppendCallback) (call, error) {
	admitted := call{ctx: ctx, done: done, costBytes: g.getCost(sizeBytes, settings), usage: &g.usage}
	err := settings.validate()
	if err == nil {
		err = g.client.checkContext(ctx, nil)
	}
	if err == nil && !g.acquireBudget(&admitted, sizeBytes) {
		err = g.client.checkContext(ctx, api.Refusedf(api.Code_CODE_OVERLOADED,
			"pending appends are at Config.MaxBufferedBytes (%d) or at the group's share of it", g.client.budget.limitBytes))
	}
	return admitted, err
}

// measureBatch returns the data and metadata bytes of a valid batch.
func measureBatch(records []*api.NewRecord) (int, error) {
	if len(records) == 0 {
		return 0, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "batch has no records")
	}
	sizeBytes := 0
	for _, record := range records {
		if err := validateRecord(record.GetMetadata(), record.GetDigest()); err != nil {
			return 0, err
		}
		sizeBytes += len(record.GetData()) + len(record.GetMetadata())
	}
	if len(records) > api.MaxBatchRecords || sizeBytes > api.MaxBatchBytes {
		return 0, api.Refusedf(api.Code_CODE_TOO_LARGE, "batch has %d records and %d bytes: the limits are %d and %d",
			len(records), sizeBytes, api.MaxBatchRecords, api.MaxBatchBytes)
	}
	return sizeBytes, nil
}

// waiter turns a callback into a return value without an allocation.
type waiter struct {
	results chan completion
	done    AppendCallback
}

var waiterPool = sync.Pool{New: func() any {
	results := make(chan completion, 1)
	return &waiter{results, func(result AppendResult, err error) { results <- completion{result: result, err: err} }}
}}

// wait recycles the waiter.
func (w *waiter) wait() (AppendResult, error) {
	outcome := <-w.results
	waiterPool.Put(w)
	return outcome.result, outcome.err
}

// newAppendResult learns from a successful response. A duplicate is not reported if it
// is the call's own earlier attempt, as every duplicate without a key is.
func (g *Group) newAppendResult(response *api.AppendResponse, hasKey bool) AppendResult {
	storeMax(&g.term, response.Term)
	storeMax(&g.nextOffset, response.Offset+1)
	if !response.Duplicate {
		g.markOffsetRecent()
	}
	return AppendResult{Offset: response.Offset, Index: response.Index, Term: response.Term, Duplicate: response.Duplicate && hasKey && !response.OwnAttempt}
}

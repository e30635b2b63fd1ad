package client

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/milvale/sidelog/api"
)

// runTurn makes one try at saving the file.
func (f *plannedFile) runTurn(ctx context.Context, turn *importTurn) error {
	f.reportStart()
	if err := cmp.Or(f.plan.client.checkContext(ctx, nil), turn.checkEarlierFiles()); err != nil {
		return err
	}
	if f.lacksID {
		turn.setAdmitted(true)
		return f.addID(ctx)
	}
	send := f.sendUpload
	if f.isInline() {
		send = f.sendInline
	}
	result, err := send(ctx, turn)
	if api.GetCode(err) == api.Code_CODE_DIGEST_MISMATCH {
		err = withOutcome(cmp.Or(f.checkUnchanged(ctx), err), hasUnknownOutcome(err))
	}
	if err != nil {
		f.isUnknown = f.isUnknown || hasUnknownOutcome(err)
		return err
	}
	// Each turn has another producer, so the leader takes the record of an earlier one for another run's.
	result.Duplicate = result.Duplicate && (!f.isUnknown || f.isSavedByOtherRun(ctx, result.Offset))
	f.result.AppendResult = result
	f.plan.progress.record()
	f.plan.activity.record()
	return nil
}

// addID stores the file's ID for the record that the check has found.
func (f *plannedFile) addID(ctx context.Context) error {
	query := f.buildQuery()
	query.AddIdAtOffset = new(f.result.Offset)
	records, err := f.queryRecords(ctx, f.plan.group.newFailFastRouter(), query, f.result.Offset)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(records, func(record *api.ImportRecord) bool {
		return record.File.GetNameIsId() && string(record.File.Name) == f.ID
	}) {
		return api.Refusedf(api.Code_CODE_KEY_CONFLICT, "cannot add the ID %.140q to the record at offset %d: another import has changed its identity since the check", f.ID, f.result.Offset)
	}
	f.plan.progress.record()
	f.plan.activity.record()
	return nil
}

// isSavedByOtherRun reports whether the file's record at offset has another run ID. The file was
// missing at the check, so it counts as this run's if the group has stored none or does not answer.
func (f *plannedFile) isSavedByOtherRun(ctx context.Context, offset uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, importStallTime)
	defer cancel()
	records, _ := f.queryRecords(ctx, f.plan.group.newLeaderRouter(), f.buildQuery(), offset)
	return len(records) > 0 && !slices.ContainsFunc(records, func(record *api.ImportRecord) bool {
		return record.File.GetRunId() == 0 || record.File.GetRunId() == f.plan.runID
	})
}

func (f *plannedFile) reportSentBytes(sentBytes int64) {
	if onProgress := f.plan.options.OnProgress; onProgress != nil {
		onProgress(f.index, sentBytes)
	}
}

func (f *plannedFile) sendInline(ctx context.Context, turn *importTurn) (AppendResult, error) {
	turn.setAdmitted(true)
	data := make([]byte, f.result.SizeBytes+1)
	if err := f.readAll(ctx, true, data); err != nil {
		return AppendResult{}, err
	}
	f.reportSentBytes(f.result.SizeBytes)
	settings := f.buildSettings()
	return turn.appendInline(ctx, data[:f.result.SizeBytes], &settings)
}

func (f *plannedFile) sendUpload(ctx context.Context, turn *importTurn) (AppendResult, error) {
	// A digest in the header spares the upload if another run has saved the file. That does
	// not pay for a second download of an object.
	if f.Store == nil {
		if err := f.computeDigest(ctx); err != nil {
			return AppendResult{}, err
		}
	}
	var reader *fileReader
	closeReader := func() {
		if reader != nil {
			_ = reader.Close() // Nothing was written.
		}
	}
	defer closeReader()
	u := f.plan.group.newUpload(f.buildSettings())
	if f.uploadID == nil {
		f.uploadID = u.header.UploadId
	}
	u.header.UploadId, u.header.SizeBytes = f.uploadID, f.identity.SizeBytes
	u.turn, u.onProgress, u.failsFast, u.chunkBytes = turn, f.reportSentBytes, true, f.plan.limiter.getChunkBytes()
	u.checkSource = func() error { return f.checkUnchanged(ctx) }
	u.openSource = func() (_ io.Reader, err error) {
		closeReader()
		// A reader checks the SHA-256 only until it has yielded a digest, which the leader must check from then on.
		u.header.Digest = f.result.Digest
		reader, err = f.openReader(ctx, true)
		return reader, err
	}
	return u.run(ctx)
}

// sendLimiter enforces ImportOptions.MaxBytesPerSecond. The zero value does not limit.
type sendLimiter struct{ limiter *rate.Limiter }

func newSendLimiter(bytesPerSecond int64) sendLimiter {
	if bytesPerSecond == 0 {
		return sendLimiter{}
	}
	return sendLimiter{rate.NewLimiter(rate.Limit(bytesPerSecond), int(min(bytesPerSecond/20+1, uploadChunkBytes)))}
}

// getChunkBytes returns the most bytes to send at once. At a low rate it is small, so that no upload looks idle.
func (l sendLimiter) getChunkBytes() int {
	if l.limiter == nil {
		return uploadChunkBytes
	}
	return l.limiter.Burst()
}

// wait returns early if ctx ends.
func (l sendLimiter) wait(ctx context.Context, c *Client, sizeBytes int) {
	if l.limiter != nil {
		c.sleep(ctx, l.limiter.ReserveN(time.Now(), sizeBytes).Delay())
	}
}

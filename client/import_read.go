package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

// fileReader yields exactly the inspected bytes of a file. If the file has no digest, it
// sets one at the end, after it has checked the SHA-256 of the same bytes. The nodes check
// that digest, so bytes with another SHA-256 are never committed, even by a node that ignores the SHA-256.
type fileReader struct {
	io.ReadCloser
	ctx  context.Context
	file *plannedFile
	// isSending is set if the bytes are sent, and not only hashed.
	isSending bool
	readBytes int64
	hasher    *xxh3.Hasher128
	sha256    hash.Hash
}

func (f *plannedFile) openReader(ctx context.Context, isSending bool) (*fileReader, error) {
	source, info, err := f.getStore().Open(ctx, f.Path)
	if err != nil {
		return nil, newOpenError(err)
	}
	if err := checkSameVersion(f.GetName(), *f.info, info); err != nil {
		return nil, newReadError(errors.Join(err, source.Close()))
	}
	reader := &fileReader{ReadCloser: source, ctx: ctx, file: f, isSending: isSending}
	if f.result.Digest == nil {
		if reader.hasher = xxh3.New128(); f.hasSHA256() {
			reader.sha256 = sha256.New()
		}
	}
	return reader, nil
}

func (r *fileReader) Read(buffer []byte) (int, error) {
	plan, sizeBytes := r.file.plan, r.file.result.SizeBytes
	if err := plan.client.checkContext(r.ctx, nil); err != nil {
		return 0, err
	}
	if r.readBytes == sizeBytes {
		return 0, cmp.Or(r.checkEnd(), r.finishDigests(), io.EOF)
	}
	count, err := r.ReadCloser.Read(buffer[:min(int64(len(buffer)), sizeBytes-r.readBytes, int64(plan.limiter.getChunkBytes()))])
	if r.readBytes += int64(count); err == io.EOF && r.readBytes < sizeBytes { //nolint:errorlint // Only io.EOF itself is a regular end.
		err = fmt.Errorf("got %d of %d bytes: %w", r.readBytes, sizeBytes, io.ErrUnexpectedEOF)
	}
	if err != nil && err != io.EOF { //nolint:errorlint // As above.
		return 0, newReadError(err)
	}
	if r.hasher != nil {
		_, _ = r.hasher.Write(buffer[:count]) // It never fails.
	}
	if r.sha256 != nil {
		r.sha256.Write(buffer[:count])
	}
	if r.isSending {
		plan.limiter.wait(r.ctx, plan.client, count)
	}
	r.recordProgress()
	return count, nil
}

// checkEnd fails if the source has more bytes than it reported, as the files of some virtual file systems do.
func (r *fileReader) checkEnd() error {
	count, err := io.ReadFull(r.ReadCloser, make([]byte, 1))
	if count > 0 {
		return cmp.Or(r.file.checkUnchanged(r.ctx), newReadError(fmt.Errorf("file %q has more bytes than its reported size of %d", r.file.GetName(), r.readBytes)))
	}
	if err != io.EOF { //nolint:errorlint // Only io.EOF itself is a regular end.
		return newReadError(err)
	}
	return nil
}

func (r *fileReader) recordProgress() {
	file, progressBytes := r.file, r.readBytes
	if file.plan.activity.record(); r.isSending {
		progressBytes += file.result.SizeBytes
	} else {
		file.plan.reportCheck(false)
	}
	if progressBytes > file.progressBytes {
		file.progressBytes = progressBytes
		file.plan.progress.record()
	}
}

func (r *fileReader) finishDigests() error {
	if r.sha256 != nil && !bytes.Equal(r.sha256.Sum(nil), r.file.SHA256) {
		mismatch := api.Refusedf(api.Code_CODE_DIGEST_MISMATCH, "file %.140q has the SHA-256 %x, expected %x", r.file.identity.Name, r.sha256.Sum(nil), r.file.SHA256)
		return &localError{mismatch, mismatch}
	}
	if r.hasher != nil {
		r.file.result.Digest = api.SumDigest(r.hasher)
	}
	return nil
}

// readAll passes the file through buffer. If that is longer than the file, it then starts with the file's bytes.
func (f *plannedFile) readAll(ctx context.Context, isSending bool, buffer []byte) error {
	reader, err := f.openReader(ctx, isSending)
	if err != nil {
		return err
	}
	defer reader.Close()
	for isLast := false; !isLast && err == nil; {
		isLast, err = readChunk(reader, &buffer)
	}
	return err
}

// computeDigest sets the file's digest, unless it has one.
func (f *plannedFile) computeDigest(ctx context.Context) error {
	if f.result.Digest != nil {
		return nil
	}
	// A Source has neither a path nor a version to be cached by.
	isCached, key := f.plan.isStatus() && f.info.Version != "", digestKey{f.Path, string(f.SHA256), *f.info}
	if isCached {
		if digest, isFound := f.plan.statusDigests.Load(key); isFound {
			f.result.Digest = digest.([]byte)
			return nil
		}
	}
	chunk := codec.Pool{}.Get(int(min(f.result.SizeBytes+1, uploadChunkBytes)))
	defer codec.Pool{}.Put(chunk)
	err := f.readAll(ctx, false, *chunk)
	if err != nil && f.Store == nil {
		return cmp.Or(f.checkUnchanged(ctx), err)
	}
	if err == nil && isCached {
		f.plan.statusDigests.Store(key, f.result.Digest)
	}
	return err
}

// checkUnchanged fails if the source is no longer the inspected version.
func (f *plannedFile) checkUnchanged(ctx context.Context) error {
	info, err := f.getStore().Stat(ctx, f.Path)
	if err := cmp.Or(err, checkSameVersion(f.GetName(), *f.info, info)); err != nil {
		return newReadError(err)
	}
	return nil
}

func newOpenError(cause error) error { return newStoreError(cause, "open import file") }
func newReadError(cause error) error { return newStoreError(cause, "read import file") }

func newStoreError(cause error, step string) error {
	code := api.Code_CODE_INVALID_ARGUMENT
	if errors.Is(cause, ErrStoreUnavailable) {
		code = api.Code_CODE_UNAVAILABLE
	} else if errors.Is(cause, context.Canceled) || errors.Is(cause, context.DeadlineExceeded) {
		code = api.Code_CODE_TIMEOUT
	}
	return newLocalError(code, cause, "%s", step)
}

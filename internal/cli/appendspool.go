package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// inputSpool is an unlinked temporary copy of an input that can be read only once. Its error matters only if the copy is needed.
type inputSpool struct {
	file      *os.File
	sizeBytes int64
	err       error
}

func newInputSpool() *inputSpool {
	spool := &inputSpool{}
	if spool.file, spool.err = os.CreateTemp("", "sidelog-input-"); spool.err == nil {
		spool.err = os.Remove(spool.file.Name())
	}
	return spool
}

func (s *inputSpool) Write(data []byte) (int, error) {
	if s.sizeBytes += int64(len(data)); s.err == nil {
		_, s.err = s.file.Write(data)
	}
	return len(data), nil
}

// uploadStream sends the input as it arrives. A node ends an upload whose input pauses, and a
// leader may fail. The rest of the input is then awaited, and the record is sent from its copy.
func (in appendInput) uploadStream(ctx context.Context, options []client.AppendOption) (client.AppendResult, error) {
	spool := newInputSpool()
	defer spool.file.Close()
	input := io.TeeReader(watchedReader{in.openStream(ctx), in.watchdog}, spool)
	result, err := in.group.UploadStream(ctx, input, options...)
	if api.GetCode(err) != api.Code_CODE_UNAVAILABLE || api.AsError(err).Outcome != api.Outcome_OUTCOME_REFUSED || ctx.Err() != nil {
		return result, err
	}
	// The limit keeps an endless input from filling the disk.
	_, readError := io.CopyN(io.Discard, input, api.DefaultMaxRecordBytes+1)
	switch {
	case readError == nil:
		return result, err
	case readError != io.EOF: //nolint:errorlint // Only io.EOF itself is a regular end.
		return result, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "read upload source: %v", readError)
	case spool.err != nil:
		return result, fmt.Errorf("%w; its temporary copy failed: %v", err, spool.err) //nolint:errorlint // The code is that of the upload.
	}
	return in.group.Upload(ctx, watchedReaderAt{spool.file, in.watchdog}, spool.sizeBytes, options...)
}

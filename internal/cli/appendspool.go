package cli

import (
	"context"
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
	return in.group.UploadStream(ctx, spooledInput{input, spool, watchedReaderAt{spool.file, in.watchdog}}, options...)
}

// spooledInput is a stream whose bytes are also written to spool, which copy reads.
type spooledInput struct {
	io.Reader
	spool *inputSpool
	copy  io.ReaderAt
}

// ReplayUpload is called by UploadStream for each retry that needs the bytes again.
func (in spooledInput) ReplayUpload() (io.Reader, error) {
	// The limit keeps an endless input from filling the disk.
	switch _, err := io.CopyN(io.Discard, in, api.DefaultMaxRecordBytes+1); {
	case err == nil:
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "the rest of its source exceeds the limit of %d bytes for a temporary copy", api.DefaultMaxRecordBytes)
	case err != io.EOF: //nolint:errorlint // Only io.EOF itself is a regular end.
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "read upload source: %v", err)
	case in.spool.err != nil:
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "its temporary copy failed: %v", in.spool.err)
	}
	return io.NewSectionReader(in.copy, 0, in.spool.sizeBytes), nil
}

package node

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"

	"github.com/milvale/sidelog/api"
)

// A later run takes a file for saved, without reading it, if a record has its size and SHA-256. So a node checks both.

// checkImportContent compares file, which may be nil, with its record. computeSHA256 is called only if file has a SHA-256.
func checkImportContent(file *api.ImportFile, sizeBytes uint64, computeSHA256 func() []byte) error {
	if file != nil && file.SizeBytes != nil && *file.SizeBytes != sizeBytes {
		return api.Refusedf(api.Code_CODE_DIGEST_MISMATCH, "file %.140q has a size of %d bytes, expected %d", file.Name, sizeBytes, *file.SizeBytes)
	}
	if len(file.GetSha256()) == 0 {
		return nil
	}
	if actual := computeSHA256(); !bytes.Equal(actual, file.Sha256) {
		return api.Refusedf(api.Code_CODE_DIGEST_MISMATCH, "file %.140q has the SHA-256 %x, expected %x", file.Name, actual, file.Sha256)
	}
	return nil
}

func checkInlineImport(file *api.ImportFile, data []byte) error {
	return checkImportContent(file, uint64(len(data)), func() []byte {
		sum := sha256.Sum256(data)
		return sum[:]
	})
}

// stageAndCheckImport is stage with checkImportContent. It reads reused bytes again, because no node remembers a check of them.
func (u *Upload) stageAndCheckImport(ctx context.Context, source io.Reader, onReady func()) (sizeBytes uint64, err error) {
	file, hasher := u.header.Options.GetImportFile(), sha256.New()
	switch {
	case len(file.GetSha256()) == 0:
	case u.reused == nil:
		source = io.TeeReader(source, hasher)
	default:
		if err := u.appender.transfer.CopyPayload(ctx, u.reused, hasher); err != nil {
			return 0, api.Refusedf(api.Code_CODE_UNAVAILABLE, "read the staged bytes of file %.140q: %v", file.Name, err)
		}
	}
	if sizeBytes, err = u.stage(ctx, source, onReady); err != nil {
		return 0, err
	}
	return sizeBytes, checkImportContent(file, sizeBytes, func() []byte { return hasher.Sum(nil) })
}

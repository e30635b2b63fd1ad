package cli

import (
	"bytes"
	"context"
	"io"
	"os"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/s3source"
	"github.com/milvale/sidelog/internal/sourceid"
)

// sourceKey is one version of a listed file.
type sourceKey struct {
	path    string
	version uint64
}

// compareSource fails if the source of a saved file has other bytes than record. It reads
// only a source that this machine can see, and whose version is not the saved one.
func (c *importStatusCommand) compareSource(ctx context.Context, g *jobGroup, file *importFile, record *pb.KeyRecord) error {
	saved, key := record.ImportFile, sourceKey{file.path, file.objectVersion}
	if file.sha256 != nil && saved.Sha256 != nil {
		return nil // An import does not read such a file either.
	}
	if file.listedBytes > 0 && saved.SizeBytes != nil && *saved.SizeBytes != uint64(file.listedBytes) {
		return newChangedError(record)
	}
	if info, err := os.Stat(file.path); err == nil && info.Mode().IsRegular() {
		id, _ := sourceid.IdentifyFile(file.path) // The version of a file that is gone by now is 0.
		key.version = id.Version
	}
	if key.version == 0 || key.version == saved.SourceVersion || saved.SourceVersion == 0 && s3source.IsURL(file.path) {
		return nil
	}
	if g.digests[key] == nil {
		digest, err := c.hashSource(ctx, file.path)
		if os.IsPermission(err) && saved.SourceVersion == 0 {
			return nil // Nothing suggests a change, and the command needs no access to the sources.
		} else if err != nil {
			return api.Refusedf(api.Code_CODE_UNAVAILABLE, "the file may have changed since the job saved it at offset %d: %v", record.Result.GetOffset(), err)
		}
		g.digests[key] = digest
	}
	if !bytes.Equal(g.digests[key], record.Digest) {
		return newChangedError(record)
	}
	return nil
}

func newChangedError(record *pb.KeyRecord) error {
	return api.Refusedf(api.Code_CODE_KEY_CONFLICT, "the file has changed: the job saved different bytes for it at offset %d", record.Result.GetOffset())
}

func (c *importStatusCommand) hashSource(ctx context.Context, path string) (digest []byte, err error) {
	defer c.watchdog.suspend()()
	var source io.ReadCloser
	if s3source.IsURL(path) {
		source, _, err = c.objects.Open(ctx, path)
	} else {
		source, err = os.Open(path)
	}
	if err != nil {
		return nil, err
	}
	defer source.Close()
	defer context.AfterFunc(ctx, func() { _ = source.Close() })()
	hasher := xxh3.New128()
	_, err = io.Copy(hasher, source)
	return api.SumDigest(hasher), err
}

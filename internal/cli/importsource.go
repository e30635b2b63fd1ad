package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/s3source"
	"github.com/milvale/sidelog/internal/sourceid"
)

// sourceKey is one version of a listed file.
type sourceKey struct {
	path      string
	version   uint64
	hasSHA256 bool
}

// sourceDigests describes the bytes of a source. sha256 is nil unless the manifest has one to compare.
type sourceDigests struct {
	digest, sha256 []byte
	sizeBytes      int64
}

// getSourceVersion returns 0 unless the file is a local one that exists, or an object that was listed or inspected.
func (f *importFile) getSourceVersion() uint64 {
	if info, err := os.Stat(f.path); err == nil && info.Mode().IsRegular() {
		id, _ := sourceid.IdentifyFile(f.path) // The version of a file that is gone by now is 0.
		return id.Version
	}
	return f.objectVersion
}

// isOnOtherDisk needs both file systems to be mounted. Another ID alone is no evidence, because each new overlay mount can have one.
func (f *importFile) isOnOtherDisk(saved *api.ImportFile) bool {
	return sourceid.IdentifyFileSystem(f.path).CompareWithSaved(saved.FileSystemId, string(saved.Source)) == sourceid.RelationOther
}

// compareSource fails if the source of a saved file has other bytes than record. It reads only a source that this machine
// can see, and only if its version or file system is not the saved one or the manifest has a size or SHA-256 that record lacks.
func (c *importStatusCommand) compareSource(ctx context.Context, g *jobGroup, file *importFile, record *pb.KeyRecord) error {
	saved := record.ImportFile
	if file.sha256 != nil && saved.Sha256 != nil {
		return nil // An import does not read such a file either.
	}
	if file.listedBytes > 0 && saved.SizeBytes != nil && *saved.SizeBytes != uint64(file.listedBytes) {
		return newChangedError(record)
	}
	key := sourceKey{file.path, file.getSourceVersion(), file.sha256 != nil}
	needsSource := file.sha256 != nil || file.sizeBytes != nil && saved.SizeBytes == nil
	if needsSource && key.version == 0 {
		err := fs.ErrNotExist
		if s3source.IsURL(file.path) {
			var info client.ObjectInfo
			info, err = c.inspectObject(ctx, file.path)
			key.version = sourceid.HashETag(info.Version)
		}
		if err != nil {
			return api.Refusedf(api.Code_CODE_UNAVAILABLE, "the record at offset %d was saved without the manifest's size or SHA-256; 'import --dry-run' compares it with the source: %v",
				record.Result.GetOffset(), err)
		}
	}
	hasSavedVersion := key.version == saved.SourceVersion && file.isOnFileSystem(saved.FileSystemId, saved.Source)
	if !needsSource && (key.version == 0 || hasSavedVersion || saved.SourceVersion == 0 && s3source.IsURL(file.path)) {
		return nil
	}
	if g.digests[key] == nil {
		digests, err := c.hashSource(ctx, key)
		if os.IsPermission(err) && !needsSource && (saved.SourceVersion == 0 || key.version == saved.SourceVersion && !file.isOnOtherDisk(saved)) {
			return nil // Nothing suggests a change, and the command needs no access to the sources.
		} else if err != nil {
			return api.Refusedf(api.Code_CODE_UNAVAILABLE, "the file may have changed since the job saved it at offset %d: %v", record.Result.GetOffset(), err)
		}
		g.digests[key] = digests
	}
	source := g.digests[key]
	if !bytes.Equal(source.digest, record.Digest) {
		return newChangedError(record)
	}
	if !bytes.Equal(source.sha256, file.sha256) || file.sizeBytes != nil && *file.sizeBytes != source.sizeBytes {
		return newManifestConflictError(record)
	}
	return nil
}

// loadObjectStore loads the S3 configuration on demand, because most manifests need no access to their objects. It tries once in each scan.
func (c *importStatusCommand) loadObjectStore(ctx context.Context) (*s3source.Store, error) {
	c.objectsMutex.Lock()
	defer c.objectsMutex.Unlock()
	if c.objects == nil && c.objectsError == nil {
		c.objects, c.objectsError = s3source.New(ctx)
	}
	return c.objects, c.objectsError
}

// inspectObject repeats a request whose connection was closed, because its failure makes the object unknown.
func (c *importStatusCommand) inspectObject(ctx context.Context, url string) (client.ObjectInfo, error) {
	objects, err := c.loadObjectStore(ctx)
	if err != nil {
		return client.ObjectInfo{}, err
	}
	const maxAttempts = 3
	for attempt := 1; ; attempt++ {
		info, err := objects.Stat(ctx, url)
		isClosed := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
		if !isClosed || attempt == maxAttempts {
			return info, err
		}
	}
}

// inspectObjects sets the version and size of each saved object that has its own row and no SHA-256. It requests
// them once, and again if refreshesAll. An object that is inaccessible to this machine is not compared, like such a local file. Any other failure makes it unknown.
func (c *importStatusCommand) inspectObjects(ctx context.Context, g *jobGroup, refreshesAll bool) {
	if g.objectInfos == nil {
		g.objectInfos = &sync.Map{}
	}
	var inspections sync.WaitGroup
	for index, file := range g.files {
		if !g.results[index].Duplicate || !s3source.IsURL(file.path) || file.sha256 != nil || file.objectVersion != 0 || file.listedBytes != 0 {
			continue
		}
		c.inspectionSlots <- struct{}{}
		inspections.Go(func() {
			defer func() { <-c.inspectionSlots }()
			cached, isCached := g.objectInfos.Load(file.path)
			info, isKnown := cached.(client.ObjectInfo)
			if !isCached {
				defer c.watchdog.suspend()() // A repeated request is no progress.
			}
			if !isKnown || refreshesAll {
				switch current, err := c.inspectObject(ctx, file.path); {
				case err == nil, errors.Is(err, fs.ErrNotExist):
					info = current
					g.objectInfos.Store(file.path, info)
				case !errors.Is(err, fs.ErrPermission), ctx.Err() != nil:
					g.objectInfos.Store(file.path, err)
					g.results[index].Duplicate, g.results[index].Err = false, api.Refusedf(api.Code_CODE_UNAVAILABLE, "compare the saved record with its source: %v", err)
				case !isKnown:
					g.objectInfos.Store(file.path, info)
				}
			}
			file.objectVersion, file.listedBytes = sourceid.HashETag(info.Version), info.SizeBytes
		})
	}
	inspections.Wait()
}

func newManifestConflictError(record *pb.KeyRecord) error {
	return api.Refusedf(api.Code_CODE_KEY_CONFLICT, "the job saved the file at offset %d with another size or SHA-256", record.Result.GetOffset())
}

func newChangedError(record *pb.KeyRecord) error {
	return api.Refusedf(api.Code_CODE_KEY_CONFLICT, "the file has changed: the job saved different bytes for it at offset %d", record.Result.GetOffset())
}

func (c *importStatusCommand) hashSource(ctx context.Context, key sourceKey) (_ *sourceDigests, err error) {
	defer c.watchdog.suspend()()
	var source io.ReadCloser
	if s3source.IsURL(key.path) {
		var objects *s3source.Store
		if objects, err = c.loadObjectStore(ctx); err == nil {
			source, _, err = objects.Open(ctx, key.path)
		}
	} else {
		source, err = os.Open(key.path)
	}
	if err != nil {
		return nil, err
	}
	defer source.Close()
	defer context.AfterFunc(ctx, func() { _ = source.Close() })()
	hasher, digests := xxh3.New128(), &sourceDigests{}
	if key.hasSHA256 {
		sha256Hasher := sha256.New()
		digests.sizeBytes, err = io.Copy(io.MultiWriter(hasher, sha256Hasher), source)
		digests.sha256 = sha256Hasher.Sum(nil)
	} else {
		digests.sizeBytes, err = io.Copy(hasher, source)
	}
	digests.digest = api.SumDigest(hasher)
	return digests, err
}

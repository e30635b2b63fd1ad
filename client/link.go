package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/localpath"
	"github.com/milvale/sidelog/internal/rpc"
)

// A copy doubles the I/O of a machine, so a local node that is slow, overloaded or restarting gets time.
const (
	// linkTimeout bounds the attempts to link one record, after which it is copied. Later records of its
	// group or node get only followerLagTimeout, until one is linked.
	linkTimeout = 20 * time.Second
	// maxLinkFailedPingCount ends all attempts until the node answers again: after 3 s if it is down, and 10 s if it hangs.
	maxLinkFailedPingCount = 15
)

// LinkMethod says how LinkRecord provided its file.
type LinkMethod string

// The values of LinkMethod.
const (
	// MethodLinked is a read-only hard link to the local replica's side file.
	MethodLinked LinkMethod = "linked"
	// MethodCopied is a verified copy.
	MethodCopied LinkMethod = "copied"
	// MethodExisting means that the path already held the record's bytes, which were verified.
	MethodExisting LinkMethod = "existing"
)

// LinkResult is the result of LinkRecord.
type LinkResult struct {
	Method LinkMethod
	// CopyReason says why the record was not linked, if Method is MethodCopied.
	CopyReason string
}

// LinkRecord durably creates path with the bytes of a record that Read, Tail or a Subscription returned. The node at
// Config.LocalAddress links its side file there if it can; otherwise the record is copied. The directory of path must exist.
// LinkRecord replaces no file: it fails with CODE_CONFLICT if path has other contents. Never write to a linked file.
func (g *Group) LinkRecord(ctx context.Context, record *api.Record, path string) (LinkResult, error) {
	result, err := g.createRecordFile(ctx, record, path)
	defer rpc.SustainProgress(ctx)()
	if errors.Is(err, fs.ErrExist) {
		result, err = LinkResult{Method: MethodExisting}, g.checkExistingFile(record, path)
	}
	if err == nil {
		err = syncPath(filepath.Dir(localpath.Clean(path)))
	}
	if _, isAPIError := errors.AsType[*api.Error](err); err != nil && !isAPIError {
		err = newLocalError(api.Code_CODE_INVALID_ARGUMENT, err, "save record %d of group %q", record.Offset, g.name)
	}
	if err != nil {
		return LinkResult{}, err
	}
	return result, nil
}

// createRecordFile returns fs.ErrExist if path exists.
func (g *Group) createRecordFile(ctx context.Context, record *api.Record, path string) (LinkResult, error) {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return LinkResult{}, cmp.Or(err, fs.ErrExist)
	}
	directory, _ := filepath.Split(path)
	directory, err := localpath.ResolveDirectory(directory)
	if err != nil {
		return LinkResult{}, err
	}
	// The marker also receives the copy.
	marker, err := os.OpenFile(filepath.Join(directory, api.LinkMarkerPrefix+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return LinkResult{}, err
	}
	// A copy has been synced. The marker is removed first, so the node removes a link that it creates after that.
	defer func() { _, _, _ = marker.Close(), os.Remove(marker.Name()), os.Remove(marker.Name()+api.LinkSuffix) }()
	linkErr := g.createLink(ctx, record, marker.Name(), path)
	if linkErr == nil || errors.Is(linkErr, fs.ErrExist) {
		return LinkResult{Method: MethodLinked}, linkErr
	}
	if err = g.WriteData(ctx, record, marker); err == nil {
		defer rpc.SustainProgress(ctx)()
		err = marker.Sync()
	}
	if err == nil {
		err = os.Link(marker.Name(), path) // Unlike renameExclusively, this works on NFS.
	}
	return LinkResult{Method: MethodCopied, CopyReason: linkErr.Error()}, err
}

// linkRouter sends every attempt to the local node.
type linkRouter struct{ local *node }

func (r linkRouter) chooseNode() *node { return r.local }

func (r linkRouter) isNodeMissing() bool {
	return !r.local.checkLiveness() && r.local.failedPingCount.Load() >= maxLinkFailedPingCount
}

func (r linkRouter) pollStalledAttempt(*node, *stall) bool { return r.isNodeMissing() }

func (r linkRouter) recordFailure(_ *node, failure *api.Error, _ time.Duration) *api.Error {
	if failure.Code == api.Code_CODE_OVERLOADED || failure.Code == api.Code_CODE_UNAVAILABLE && !r.isNodeMissing() {
		return nil
	}
	return failure
}

// createLink renames the node's link to path. The node must not create path, because it may run a request after the timeout.
func (g *Group) createLink(ctx context.Context, record *api.Record, markerPath, path string) error {
	if !record.Sideloaded {
		return errors.New("the record is inline")
	}
	if g.client.config.LocalAddress == "" {
		return errors.New("Config.LocalAddress is empty")
	}
	router, timeout := linkRouter{g.client.getNode(g.client.config.LocalAddress)}, linkTimeout
	if !router.local.checkUsable() && router.isNodeMissing() {
		return errors.New(newNoAnswerError(router.local).Message)
	}
	if g.hasLinkTimedOut.Load() || router.local.hasLinkTimedOut.Load() {
		timeout = followerLagTimeout
	}
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	linkCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer rpc.SustainProgress(linkCtx)()
	request := &api.LinkRecordRequest{Group: g.name, GroupId: g.id, Offset: record.Offset, Digest: record.Digest, MarkerPath: markerPath}
	err := g.client.retry(linkCtx, router, func(ctx context.Context, target *node) error {
		_, err := invoke(ctx, target, readConnection, api.NewLogClient, api.LogClient.LinkRecord, request)
		if err != nil && hasUnknownOutcome(err) {
			_ = os.Remove(markerPath + api.LinkSuffix) // If it exists, it may not be synced, and the node replaces no file.
		}
		return err
	})
	if hasTimedOut := api.GetCode(err) == api.Code_CODE_TIMEOUT && ctx.Err() == nil; hasTimedOut || err == nil {
		g.hasLinkTimedOut.Store(hasTimedOut)
		router.local.hasLinkTimedOut.Store(hasTimedOut)
	}
	if err != nil {
		return errors.New(api.AsError(err).Code.Label() + ": " + api.AsError(err).Message)
	}
	return renameExclusively(markerPath+api.LinkSuffix, path)
}

// checkExistingFile also syncs the file, which an interrupted call may have left.
func (g *Group) checkExistingFile(record *api.Record, path string) error {
	conflict := api.Refusedf(api.Code_CODE_CONFLICT, "%s exists, and is not a regular file with the bytes of record %d of group %q", path, record.Offset, g.name)
	if info, err := os.Lstat(path); err != nil {
		return err
	} else if !info.Mode().IsRegular() || uint64(info.Size()) != record.SizeBytes {
		return conflict
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hasher := xxh3.New128()
	if _, err := io.Copy(hasher, file); err != nil {
		return err
	}
	if !bytes.Equal(api.SumDigest(hasher), record.Digest) {
		return conflict
	}
	return file.Sync()
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

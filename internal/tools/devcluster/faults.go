package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/wakeup"
)

// The faults that tests, `sidelog bench` and `sidelog chaos` share. node.go has the signals.

const (
	stallDuration = 700 * time.Millisecond
	stallInterval = 50 * time.Millisecond

	trickleCount = 450
	// largeTrickleCount of the trickling uploads declare largeTrickleBytes, and the others
	// 1 to 32 times minTrickleBytes, because nodes admit small and large uploads separately.
	largeTrickleCount = 18
	largeTrickleBytes = 1 << 30
	minTrickleBytes   = 512 << 10
	trickleInterval   = 10 * time.Second
)

// SyncOperations are the syncs of files and of directories.
var SyncOperations = []faultfs.Operation{faultfs.OperationSync, faultfs.OperationSyncDirectory}

// GetFaultControl returns the client of the node's fault layer, which needs Config.FaultLayer.
func (n *Node) GetFaultControl() *faultfs.Control { return faultfs.NewControl(n.Address) }

// SetDiskFaults replaces the node's disk faults.
func (n *Node) SetDiskFaults(ctx context.Context, faults faultfs.Faults) error {
	if err := n.GetFaultControl().SetFaults(ctx, faults); err != nil {
		return errors.Join(fmt.Errorf("set the disk faults of node %d: %w", n.Index, err), n.CheckRunning())
	}
	return nil
}

// PowerLoss discards a seeded part of the node's unsynced writes and waits for its process to exit.
func (n *Node) PowerLoss(ctx context.Context) error {
	if err := n.GetFaultControl().PowerLoss(ctx); err != nil {
		return errors.Join(fmt.Errorf("cut the power of node %d: %w", n.Index, err), n.CheckRunning())
	}
	return n.WaitForExit(ctx, startTimeout)
}

// Wipe kills the node if it is running, and removes its directory.
func (n *Node) Wipe() error { return errors.Join(n.Kill(), n.VisitDirectories(os.RemoveAll)) }

// RepeatFault calls inject, and undo after faultDuration, and again after
// healthyDuration, until ctx ends. It returns with the fault undone.
func RepeatFault(ctx context.Context, faultDuration, healthyDuration time.Duration, inject, undo func() error) error {
	for {
		err := inject()
		if err == nil {
			wakeup.Sleep(ctx, faultDuration)
		}
		if err = errors.Join(err, undo()); err != nil || !wakeup.Sleep(ctx, healthyDuration) {
			return err
		}
	}
}

// StallRepeatedly stops the process for 700 of every 750 ms until ctx ends.
func (n *Node) StallRepeatedly(ctx context.Context) error {
	return RepeatFault(ctx, stallDuration, stallInterval, n.Pause, n.Resume)
}

// NewUnwritableSideFaults returns faults under which a node can neither create nor write a side file.
func NewUnwritableSideFaults() faultfs.Faults {
	operations := []faultfs.Operation{faultfs.OperationCreate, faultfs.OperationWrite}
	return faultfs.Faults{Rules: []faultfs.Rule{{Operations: operations, PathPattern: "side/*", Error: faultfs.EIO}}}
}

// TrickleUploads keeps trickleCount uploads to the node open until ctx ends, and
// returns how many it admitted. Each sends one byte per trickleInterval, and starts
// again if the node ends it. None commits. chooseGroup is called concurrently.
func (n *Node) TrickleUploads(ctx context.Context, chooseGroup func(uploadIndex int) *api.Route) (int64, error) {
	connection, err := n.openConnection()
	if err != nil {
		return 0, err
	}
	var uploads sync.WaitGroup
	var admittedCount atomic.Int64
	for index := range trickleCount {
		sizeBytes := uint64(minTrickleBytes) << (index % 6)
		if index < largeTrickleCount {
			sizeBytes = largeTrickleBytes
		}
		uploads.Go(func() {
			for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, time.Second) {
				route := chooseGroup(index)
				header := &api.UploadHeader{Group: route.Group, GroupId: route.GroupId, SizeBytes: &sizeBytes}
				if trickleUpload(ctx, api.NewLogClient(connection), header) {
					admittedCount.Add(1)
				}
			}
		})
	}
	uploads.Wait()
	return admittedCount.Load(), connection.Close()
}

// trickleUpload returns when ctx or the stream has ended.
func trickleUpload(ctx context.Context, log api.LogClient, header *api.UploadHeader) (isAdmitted bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := log.Upload(metadata.AppendToOutgoingContext(ctx, api.RoutingKey, api.RoutingDirect)) // The fault stays on its node.
	if err != nil || stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Header{Header: header}}) != nil {
		return false
	}
	if _, err := stream.Recv(); err != nil {
		return false
	}
	for stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Data{Data: []byte{0}}}) == nil {
		if !wakeup.Sleep(ctx, trickleInterval) {
			break
		}
	}
	return true
}

// RestoreMethod is how an old copy replaces a data directory.
type RestoreMethod int

// The methods differ in the inodes that they keep, and in what they do with files that the copy lacks.
const (
	// RestoreByRename acts as rm -r and mv.
	RestoreByRename RestoreMethod = iota
	// RestoreByOverwrite acts as cp -r.
	RestoreByOverwrite
	// RestoreByMirror acts as rsync --archive --delete.
	RestoreByMirror
	// RestoreByMirrorInPlace acts as rsync --archive --delete --inplace.
	RestoreByMirrorInPlace
)

const copySuffix = ".copy"

// VisitDirectories calls visit for the data directory, and for the side directory if that is another.
func (n *Node) VisitDirectories(visit func(directory string) error) error {
	if err := visit(n.Directory); err != nil || n.SideDirectory == n.Directory {
		return err
	}
	return visit(n.SideDirectory)
}

// SaveCopy copies the directories of a stopped node for RestoreCopy.
func (n *Node) SaveCopy() error {
	return n.VisitDirectories(func(directory string) error { return os.CopyFS(directory+copySuffix, os.DirFS(directory)) })
}

// RestoreCopy returns the directories of a stopped node to the state of SaveCopy, and removes the copies.
func (n *Node) RestoreCopy(method RestoreMethod) error {
	return n.VisitDirectories(func(directory string) error { return restoreDirectory(directory+copySuffix, directory, method) })
}

func restoreDirectory(source, destination string, method RestoreMethod) error {
	if method == RestoreByRename {
		return errors.Join(os.RemoveAll(destination), os.Rename(source, destination))
	}
	removeError := fs.WalkDir(os.DirFS(destination), ".", func(name string, entry fs.DirEntry, err error) error {
		_, statError := os.Stat(filepath.Join(source, name))
		isKept := method == RestoreByOverwrite || statError == nil && (method == RestoreByMirrorInPlace || entry.IsDir())
		if isKept || errors.Is(err, fs.ErrNotExist) { // The walk also enters a directory that it has just removed.
			return nil
		}
		return errors.Join(err, os.RemoveAll(filepath.Join(destination, name)))
	})
	writeError := fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(filepath.Join(destination, name), 0o750))
		}
		data, err := os.ReadFile(filepath.Join(source, name))
		return errors.Join(err, os.WriteFile(filepath.Join(destination, name), data, 0o600))
	})
	return errors.Join(removeError, writeError, os.RemoveAll(source))
}

package client

// The calls in this file serve backup and restore tools.

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
)

// GetAnyNodeStatus asks any node of the client's cluster about itself. It needs no quorum.
func (c *Client) GetAnyNodeStatus(ctx context.Context) (*api.NodeStatus, error) {
	if _, err := c.GetClusterID(ctx); err != nil {
		return nil, err
	}
	var status *api.NodeStatus
	err := c.retry(ctx, c.newAnyNodeRouter(), func(ctx context.Context, target *node) (err error) {
		status, err = invoke(ctx, target, controlConnection, api.NewClusterClient, api.ClusterClient.GetNodeStatus, &api.GetNodeStatusRequest{})
		if err == nil && status.ClusterId == 0 {
			return api.NewNotJoinedError(target.address)
		}
		return err
	})
	return status, err
}

// ListRevokedSerials is ListRevokedCertificates without the names. It needs only the read role.
func (c *Client) ListRevokedSerials(ctx context.Context) (*api.RevokedCertificates, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.ListRevokedCertificates, &api.ListRevokedCertificatesRequest{OmitNames: true})
}

// ListKeys returns the page of key records that follows afterSequence. The last page has a Status.
func (g *Group) ListKeys(ctx context.Context, afterSequence uint64) (*api.ListKeysResponse, error) {
	return callLog(ctx, g.client, g.newLeaderRouter(), readConnection, api.LogClient.ListKeys,
		&api.ListKeysRequest{Group: g.name, GroupId: g.id, AfterSequence: afterSequence})
}

// Restore commits one step of a restore. It needs the admin role.
func (g *Group) Restore(ctx context.Context, step *api.Restore) (*api.GroupStatus, error) {
	return g.execute(ctx, &api.CommandRequest{Command: &api.CommandRequest_Restore{Restore: step}})
}

// ExecuteForRestore commits a command of the Restore with restoreID. If it commits the
// first step, the group refuses the commands of all other methods until the last step.
func (g *Group) ExecuteForRestore(ctx context.Context, restoreID []byte, command *api.CommandRequest) (*api.GroupStatus, error) {
	command = command.CloneVT()
	command.RestoreId = restoreID
	return g.execute(ctx, command)
}

// WithRestoredTime gives the records their original time. A group requires it
// between the first and the last step of a Restore, and refuses it otherwise.
func WithRestoredTime(timeUnixMs int64) AppendOption {
	return func(s *appendSettings) { s.restoredTimeUnixMs = &timeUnixMs }
}

// OrderedUpload is one record of an UploadInOrder.
type OrderedUpload struct {
	// Open is called once, when the upload starts.
	Open      func() (ReaderAtCloser, error)
	SizeBytes int64
	Options   []AppendOption
}

// ReaderAtCloser is an open file.
type ReaderAtCloser interface {
	io.ReaderAt
	io.Closer
}

// UploadInOrder sends up to maxInFlight records at a time, and commits them in
// order until one fails. Unlike Import, it gives them no identity.
func (g *Group) UploadInOrder(ctx context.Context, uploads []OrderedUpload, maxInFlight int, onProgress func()) error {
	queue := newImportQueue(g)
	for range uploads {
		queue.addTurn()
	}
	errs := make([]error, len(uploads))
	var running errgroup.Group
	running.SetLimit(max(maxInFlight, 1))
	for index, turn := range queue.turns {
		running.Go(func() error {
			errs[index] = g.uploadInTurn(ctx, uploads[index], turn, onProgress)
			turn.finish(fmt.Sprint("upload ", index), errs[index])
			onProgress()
			return nil
		})
	}
	_ = running.Wait() // The functions return nil.
	return cmp.Or(errs...)
}

func (g *Group) uploadInTurn(ctx context.Context, record OrderedUpload, turn *importTurn, onProgress func()) error {
	if err := turn.checkEarlierFiles(); err != nil {
		return err
	}
	source, err := record.Open()
	if err != nil {
		return newSourceError(err)
	}
	defer source.Close()
	u := g.newUpload(applyOptions(record.Options))
	u.turn, u.onProgress = turn, func(int64) { onProgress() }
	_, err = u.runFrom(ctx, source, record.SizeBytes)
	return err
}

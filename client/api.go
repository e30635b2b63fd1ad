// Package client is the Go client of sidelog.
//
// Every method retries until its context ends. Errors wrap an *api.Error: use
// api.GetCode(err) and api.AsError(err).Outcome.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"iter"

	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
)

var errUnimplemented = errors.ErrUnsupported

// Config configures a Client.
type Config struct {
	Addresses []string
	TLS       *tls.Config
	// MaxBufferedBytes bounds unacknowledged small appends (default 64 MiB); AppendAsync blocks at the limit.
	MaxBufferedBytes int64
	DialOptions      []grpc.DialOption
}

// Client is safe for concurrent use.
type Client struct{}

func New(Config) (*Client, error) { return nil, errUnimplemented }
func (*Client) Close() error      { return errUnimplemented }

// Groups. replicaCount 0 means 3. Creating an existing group opens it.

func (*Client) OpenGroup(ctx context.Context, name string) (*Group, error) {
	return nil, errUnimplemented
}
func (*Client) OpenGroups(ctx context.Context, names []string) ([]*Group, error) {
	return nil, errUnimplemented
}
func (*Client) CreateGroup(ctx context.Context, name string, replicaCount int) (*Group, error) {
	return nil, errUnimplemented
}
func (*Client) CreateGroups(ctx context.Context, names []string, replicaCount int) ([]*Group, error) {
	return nil, errUnimplemented
}
func (*Client) ListGroups(ctx context.Context, prefix string) ([]*api.Route, error) {
	return nil, errUnimplemented
}

// Administration. Init addresses the first configured address.

func (*Client) Init(ctx context.Context) (*api.InitResponse, error) { return nil, errUnimplemented }
func (*Client) GetClusterStatus(ctx context.Context) (*api.ClusterStatus, error) {
	return nil, errUnimplemented
}
func (*Client) GetNodeStatus(ctx context.Context, address string) (*api.NodeStatus, error) {
	return nil, errUnimplemented
}
func (*Client) SetNodeState(ctx context.Context, address string, state api.NodeState) (*api.NodeStatus, error) {
	return nil, errUnimplemented
}
func (*Client) CheckSafeToStop(ctx context.Context, address string) (*api.CheckSafeToStopResponse, error) {
	return nil, errUnimplemented
}
func (*Client) SetDefaultRetention(ctx context.Context, retention *api.Retention) (*api.Retention, error) {
	return nil, errUnimplemented
}
func (*Client) Verify(ctx context.Context, prefix string) (*api.VerifyResponse, error) {
	return nil, errUnimplemented
}

// Group is a handle that pins one group ID.
type Group struct{}

func (*Group) Name() string { return "" }
func (*Group) ID() uint64   { return 0 }

// GetRoute returns the cached replicas and leader.
func (*Group) GetRoute() *api.Route { return nil }

// AppendResult locates an append.
type AppendResult struct {
	Offset, Index, Term uint64
	Duplicate           bool
}

// AppendOption modifies an append.
type AppendOption func(*api.UploadHeader)

func WithKey(key string) AppendOption               { return nil }
func WithExpectedOffset(offset uint64) AppendOption { return nil }
func WithEpoch(epoch uint64) AppendOption           { return nil }
func WithMetadata(metadata []byte) AppendOption     { return nil }
func AsSnapshot(coversBefore uint64) AppendOption   { return nil }

// AppendCallback runs exactly once and must not block. The data must not change until then.
type AppendCallback func(AppendResult, error)

func (*Group) Append(ctx context.Context, data []byte, options ...AppendOption) (AppendResult, error) {
	return AppendResult{}, errUnimplemented
}
func (*Group) AppendAsync(ctx context.Context, data []byte, done AppendCallback, options ...AppendOption) {
}
func (*Group) AppendBatch(ctx context.Context, records []*api.NewRecord, options ...AppendOption) (AppendResult, error) {
	return AppendResult{}, errUnimplemented
}
func (*Group) AppendBatchAsync(ctx context.Context, records []*api.NewRecord, done AppendCallback, options ...AppendOption) {
}

// Upload appends one record of any size, with retries.
func (*Group) Upload(ctx context.Context, source io.ReaderAt, sizeBytes int64, options ...AppendOption) (AppendResult, error) {
	return AppendResult{}, errUnimplemented
}

// UploadStream appends one record from a one-pass reader.
func (*Group) UploadStream(ctx context.Context, source io.Reader, options ...AppendOption) (AppendResult, error) {
	return AppendResult{}, errUnimplemented
}

// LookupKey's response has a nil Result if the key is unknown.
func (*Group) LookupKey(ctx context.Context, key string) (*api.LookupKeyResponse, error) {
	return nil, errUnimplemented
}

// ImportFile is one file of an Import.
type ImportFile struct {
	Group *Group
	// Path is the file to read, unless Source is set.
	Path      string
	Source    io.ReaderAt
	SizeBytes int64 // of Source
	// Name is part of the idempotency key. The default is the base name of Path.
	Name string
	// Options such as WithMetadata (default: Name) and WithEpoch.
	Options []AppendOption
}

// ImportOptions configures an Import. Callbacks run concurrently.
type ImportOptions struct {
	JobID       string
	MaxInFlight int
	OnStart     func(fileIndex int, sizeBytes int64)
	// OnProgress reports the bytes sent in the current attempt.
	OnProgress func(fileIndex int, sentBytes int64)
	OnDone     func(fileIndex int, result ImportResult)
}

// ImportResult is the outcome of one file.
type ImportResult struct {
	AppendResult
	SizeBytes int64
	Digest    []byte
	Err       error
}

// Import returns one result per file, and the first error.
func (*Client) Import(ctx context.Context, files []ImportFile, options ImportOptions) ([]ImportResult, error) {
	return nil, errUnimplemented
}

// ReadOptions configures a read. The zero value is a linearizable read.
type ReadOptions struct {
	Follower   bool
	MinOffset  uint64
	MaxRecords int
	MaxBytes   int
	// Address restricts the read to one node.
	Address string
}

func (*Group) Read(ctx context.Context, fromOffset uint64, options ReadOptions) (*api.ReadResponse, error) {
	return nil, errUnimplemented
}

// ReadRecord writes one record of any size to destination and checks its digest.
func (*Group) ReadRecord(ctx context.Context, offset uint64, destination io.Writer, options ReadOptions) (*api.Record, error) {
	return nil, errUnimplemented
}

// WriteData writes the bytes of a record from Read, Tail or a Subscription, fetching them from any replica if it is sideloaded.
func (*Group) WriteData(ctx context.Context, record *api.Record, destination io.Writer) error {
	return errUnimplemented
}

// Tail yields records until the group is sealed or an error, which is the last item.
func (*Group) Tail(ctx context.Context, fromOffset uint64) iter.Seq2[*api.Record, error] { return nil }

// Event is the next page of one group, or its final error.
type Event struct {
	Group *Group
	Page  *api.ReadResponse
	Err   error
}

// Subscription follows many groups.
type Subscription struct{}

func (*Client) Subscribe() *Subscription                         { return nil }
func (*Subscription) Add(group *Group, fromOffset uint64)        {}
func (*Subscription) Remove(group *Group)                        {}
func (*Subscription) Receive(ctx context.Context) (Event, error) { return Event{}, errUnimplemented }
func (*Subscription) Close()                                     {}

// Commands.

func (*Group) GetStatus(ctx context.Context, options ReadOptions) (*api.GroupStatus, error) {
	return nil, errUnimplemented
}
func (*Group) Truncate(ctx context.Context, beforeOffset uint64, force bool) (*api.GroupStatus, error) {
	return nil, errUnimplemented
}
func (*Group) SetCursor(ctx context.Context, name string, offset uint64) (*api.GroupStatus, error) {
	return nil, errUnimplemented
}
func (*Group) RewindCursor(ctx context.Context, name string, offset uint64) (*api.GroupStatus, error) {
	return nil, errUnimplemented
}
func (*Group) SetCursorAtSnapshot(ctx context.Context, name string) (*api.GroupStatus, error) {
	return nil, errUnimplemented
}
func (*Group) DeleteCursor(ctx context.Context, name string) (*api.GroupStatus, error) {
	return nil, errUnimplemented
}

// Fence raises the epoch; 0 means the current epoch plus one. The status holds the new epoch.
func (*Group) Fence(ctx context.Context, epoch uint64) (*api.GroupStatus, error) {
	return nil, errUnimplemented
}
func (*Group) Seal(ctx context.Context, epoch uint64) (*api.GroupStatus, error) {
	return nil, errUnimplemented
}
func (*Group) SetRetention(ctx context.Context, retention *api.Retention) (*api.GroupStatus, error) {
	return nil, errUnimplemented
}
func (*Group) SetReplicaCount(ctx context.Context, replicaCount int) (*api.Route, error) {
	return nil, errUnimplemented
}
func (*Group) Delete(ctx context.Context, force bool) error { return errUnimplemented }

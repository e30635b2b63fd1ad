package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

// ReadOptions configures a read. The zero value is a linearizable read from the leader.
type ReadOptions struct {
	// Follower lets any replica answer from its committed state, which may lag.
	Follower bool
	// MinOffset makes a follower read wait until the replica's next offset reaches it.
	MinOffset uint64
	// MaxRecords bounds a page. 0 means no limit other than MaxBytes.
	MaxRecords int
	// MaxBytes bounds a page, which still holds at least one record. 0 means 1 MiB.
	MaxBytes int
	// Address restricts the read to the node at that address.
	Address string
}

func (o ReadOptions) getConsistency() api.Consistency {
	if o.Follower {
		return api.Consistency_CONSISTENCY_FOLLOWER
	}
	return api.Consistency_CONSISTENCY_LEADER
}

func (g *Group) newReadRouter(ctx context.Context, options ReadOptions) (router, error) {
	switch {
	case options.MaxRecords < 0 || options.MaxBytes < 0:
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT,
			"ReadOptions has a negative limit: MaxRecords %d, MaxBytes %d", options.MaxRecords, options.MaxBytes)
	case options.Address != "":
		return g.client.newFixedRouter(options.Address)
	case options.Follower:
		g.waitForLocations(ctx)
		return g.newReplicaRouter(), nil
	default:
		return g.newLeaderRouter(), nil
	}
}

// GetStatus returns the group's offsets, size, replicas, cursors and latest snapshot.
// It ignores options.MinOffset, so only the leader is certain to show the caller's latest write.
func (g *Group) GetStatus(ctx context.Context, options ReadOptions) (*api.GroupStatus, error) {
	router, err := g.newReadRouter(ctx, options)
	if err != nil {
		return nil, err
	}
	return g.observeStatus(callLog(ctx, g.client, readRouter{router}, controlConnection, api.LogClient.GetGroup,
		&api.GetGroupRequest{Group: g.name, GroupId: g.id, Consistency: options.getConsistency()}))
}

// LookupKey finds the append that used an idempotency key. The response has a
// nil Result if there is none.
func (g *Group) LookupKey(ctx context.Context, key string) (*api.LookupKeyResponse, error) {
	return callLog(ctx, g.client, readRouter{g.newLeaderRouter()}, controlConnection, api.LogClient.LookupKey,
		&api.LookupKeyRequest{Group: g.name, GroupId: g.id, IdempotencyKey: key})
}

// Read returns one page of consecutive records, which is empty at the end of
// the log. Sideloaded records have no Data; WriteData fetches it.
func (g *Group) Read(ctx context.Context, fromOffset uint64, options ReadOptions) (*api.ReadResponse, error) {
	router, err := g.newReadRouter(ctx, options)
	if err != nil {
		return nil, err
	}
	request := &api.ReadRequest{
		Group: g.name, GroupId: g.id, FromOffset: fromOffset, Consistency: options.getConsistency(), MinOffset: options.MinOffset,
		MaxRecords: uint32(min(options.MaxRecords, math.MaxInt32)), MaxBytes: uint32(min(options.MaxBytes, maxResponseBytes/2)),
	}
	page, err := g.requestPage(ctx, router, request)
	if api.GetCode(err) == api.Code_CODE_DAMAGED && options.Address == "" && !options.Follower {
		page, err = g.readFromFollowers(ctx, request, api.AsError(err))
	}
	storeMax(&g.nextOffset, page.GetNextOffset())
	return page, err
}

func (g *Group) requestPage(ctx context.Context, router router, request *api.ReadRequest) (page *api.ReadResponse, err error) {
	var progress readProgress
	err = g.client.retry(ctx, readRouter{router}, func(ctx context.Context, target *node) (err error) {
		defer progress.watchAttempt(ctx, target, readConnection, 0)()
		page, err = invoke(ctx, target, readConnection, api.NewLogClient, api.LogClient.Read, request)
		return err
	})
	return page, err
}

// FindOffset finds the first retained record whose time is at least start, rounded down to a
// millisecond. Pass the response's Offset to Read, Tail or Subscription.Add.
func (g *Group) FindOffset(ctx context.Context, start time.Time, options ReadOptions) (*api.FindOffsetResponse, error) {
	router, err := g.newReadRouter(ctx, options)
	if err != nil {
		return nil, err
	}
	return callLog(ctx, g.client, readRouter{router}, readConnection, api.LogClient.FindOffset, &api.FindOffsetRequest{
		Group: g.name, GroupId: g.id, TimeUnixMs: start.UnixMilli(), Consistency: options.getConsistency(), MinOffset: options.MinOffset,
	})
}

// ReadRecord writes the bytes of one record, however large, to destination, and
// returns the record without its Data. If a replica fails or its copy is
// damaged, the read continues on another. The digest is checked at the end, so
// after an error destination's contents must be discarded.
func (g *Group) ReadRecord(ctx context.Context, offset uint64, destination io.Writer, options ReadOptions) (*api.Record, error) {
	router, err := g.newReadRouter(ctx, options)
	if err != nil {
		return nil, err
	}
	if g.client.hasLocation() && !options.Follower && options.Address == "" {
		// The leader confirms the record, and a near replica sends its bytes. Otherwise the request below says why it cannot be read.
		if page, _ := g.Read(ctx, offset, ReadOptions{MaxRecords: 1}); len(page.GetRecords()) > 0 {
			record := page.Records[0]
			if err := g.WriteData(ctx, record, destination); err != nil {
				return nil, err
			}
			record.Data = nil
			return record, nil
		}
	}
	return g.streamRecord(ctx, offset, destination, options, router)
}

// WriteData writes the bytes of a record that Read, Tail or a Subscription
// returned. It streams a sideloaded record as ReadRecord does.
func (g *Group) WriteData(ctx context.Context, record *api.Record, destination io.Writer) error {
	if record.Sideloaded {
		g.waitForLocations(ctx)
		options := ReadOptions{Follower: true, MinOffset: record.Offset + 1}
		_, err := g.streamRecord(ctx, record.Offset, destination, options, downloadRouter{g.newSpreadingRouter(record.Offset)})
		return err
	}
	if err := g.checkDigest(record, api.ComputeDigest(record.Data)); err != nil {
		return err
	}
	_, err := destination.Write(record.Data)
	return wrapDestinationError(err)
}

func (g *Group) streamRecord(ctx context.Context, offset uint64, destination io.Writer, options ReadOptions, first router) (*api.Record, error) {
	read := &recordRead{
		group: g, destination: destination, hasher: xxh3.New128(), first: first,
		request: &api.ReadRecordRequest{Group: g.name, GroupId: g.id, Offset: offset, Consistency: options.getConsistency(), MinOffset: options.MinOffset},
	}
	if options.Address == "" {
		read.fallback = g.newReplicaRouter()
	}
	if err := g.client.retry(ctx, readRouter{read}, read.attempt); err != nil {
		return nil, err
	}
	if err := g.checkDigest(read.record, api.SumDigest(read.hasher)); err != nil {
		return nil, err
	}
	return read.record, nil
}

func (g *Group) checkDigest(record *api.Record, digest []byte) error {
	if !bytes.Equal(digest, record.Digest) {
		return api.Refusedf(api.Code_CODE_DIGEST_MISMATCH, "record %d of group %q has digest %x: expected %x", record.Offset, g.name, digest, record.Digest)
	}
	return nil
}

// recordRead streams one record across attempts, and is their router. A
// committed record never changes, so once one replica has confirmed it, any
// replica that has reached its offset can supply the rest.
type recordRead struct {
	group       *Group
	request     *api.ReadRecordRequest
	destination io.Writer
	hasher      *xxh3.Hasher128
	progress    readProgress
	// record is nil until the first message arrives.
	record *api.Record

	// fallback replaces first after the record is confirmed. It is nil if the read is restricted to one node.
	first, fallback router
	usesFallback    atomic.Bool
}

func (r *recordRead) getRouter() router {
	if r.usesFallback.Load() {
		return r.fallback
	}
	return r.first
}

func (r *recordRead) chooseNode() *node { return r.getRouter().chooseNode() }

func (r *recordRead) pollStalledAttempt(target *node, stall *stall) bool {
	return r.getRouter().pollStalledAttempt(target, stall)
}

func (r *recordRead) recordFailure(target *node, failure *api.Error, failingFor time.Duration) *api.Error {
	if failure.Code == api.Code_CODE_DAMAGED {
		r.confirmRecord()
	}
	return r.getRouter().recordFailure(target, failure, failingFor)
}

func (r *recordRead) confirmRecord() {
	if r.fallback != nil {
		r.request.Consistency, r.request.MinOffset = api.Consistency_CONSISTENCY_FOLLOWER, r.request.Offset+1
		r.usesFallback.Store(true)
	}
}

func (r *recordRead) attempt(ctx context.Context, target *node) error {
	connection, err := target.getConnection(transferConnection)
	if err != nil {
		return err
	}
	if r.record != nil {
		ctx = withDataMessages(ctx) // A firewall that has stalled one node's payload connection would stall each replica's in turn.
	}
	stream, err := api.NewLogClient(connection).ReadRecord(ctx, r.request)
	if err != nil {
		return err
	}
	defer r.progress.watchAttempt(ctx, target, transferConnection, int64(r.request.SkipBytes))()
	var message codec.Raw
	defer message.Free()
	for {
		if err := stream.RecvMsg(&message); err != nil {
			if errors.Is(err, io.EOF) && r.record != nil && r.request.SkipBytes >= r.record.SizeBytes {
				return nil
			}
			return convertStreamError(target, err)
		}
		target.recordAnswer()
		if err := r.consume(&message); err != nil {
			return err
		}
	}
}

func (r *recordRead) consume(message *codec.Raw) error {
	if err := message.BorrowData(r.write); !errors.Is(err, codec.ErrNotData) {
		return err
	}
	var response api.ReadRecordResponse
	if err := message.Decode(&response); err != nil {
		return err
	}
	if r.record == nil && response.Record != nil {
		r.record = response.Record
		r.confirmRecord()
	}
	return r.write(response.Data)
}

func (r *recordRead) write(data []byte) error {
	_, _ = r.hasher.Write(data) // It never fails.
	r.request.SkipBytes += uint64(len(data))
	_, err := r.destination.Write(data)
	return wrapDestinationError(err)
}

func wrapDestinationError(err error) error {
	if err == nil {
		return nil
	}
	return newLocalError(api.Code_CODE_INVALID_ARGUMENT, err, "write record to destination")
}

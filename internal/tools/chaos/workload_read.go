package chaos

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/tools/history"
)

const (
	maxPageRecords = 16
	// maxRetainedRecords keeps a few seconds of a hot group's records after a truncation.
	maxRetainedRecords = 400
)

// convertRecord hashes inline data itself. A sideloaded record has the server's digest; see readPayload.
func convertRecord(record *api.Record) history.Record {
	converted := history.Record{Offset: record.Offset, BatchEnd: record.BatchEnd, Sideloaded: record.Sideloaded}
	if len(record.Metadata) == metadataBytes {
		converted.AppendID, converted.BatchIndex = binary.BigEndian.Uint64(record.Metadata), binary.BigEndian.Uint32(record.Metadata[8:])
	}
	converted.SizeBytes, converted.Digest = record.SizeBytes, shortenDigest(record.Digest)
	if !record.Sideloaded {
		converted.Digest = shortenDigest(api.ComputeDigest(record.Data))
	}
	return converted
}

func setPage(operation *history.Operation, page *api.ReadResponse) {
	operation.FirstOffset, operation.NextOffset, operation.IsSealed = page.GetFirstOffset(), page.GetNextOffset(), page.GetSealed()
	for _, record := range page.GetRecords() {
		operation.Records = append(operation.Records, convertRecord(record))
	}
}

func (w *workload) readPage(ctx context.Context, g *group, fromOffset uint64, options client.ReadOptions) (history.Operation, error) {
	operation := w.beginOperation(history.KindLeaderRead, fromOffset)
	if options.Follower {
		operation.Kind, operation.MinOffset = history.KindFollowerRead, options.MinOffset
	}
	page, err := g.Read(ctx, fromOffset, options)
	setPage(&operation, page)
	w.endOperation(g, operation, err)
	return operation, err
}

// readPayload returns a sideloaded record with the digest of the bytes that arrived.
func (w *workload) readPayload(ctx context.Context, g *group, offset uint64, options client.ReadOptions) (converted history.Record, err error) {
	operation, hasher := w.beginOperation(history.KindPayloadRead, offset), xxh3.New128()
	record, err := g.ReadRecord(ctx, offset, hasher, options)
	if err == nil {
		converted = convertRecord(record)
		converted.Digest = shortenDigest(hasher.Sum(nil))
		operation.Records = []history.Record{converted}
	}
	w.endOperation(g, operation, err)
	return converted, err
}

// readSample reads a page near the end of the log, or possibly in its truncated part, and its first payload.
func (w *workload) readSample(ctx context.Context, random *rand.Rand, g *group, options client.ReadOptions) {
	end := g.nextOffset.Load() + 1
	distance := random.Uint64N(chooseOne[uint64](random, maxPageRecords, maxRetainedRecords))
	options.MaxRecords = maxPageRecords
	page, _ := w.readPage(ctx, g, end-min(end, distance), options)
	for _, record := range page.Records {
		if record.Sideloaded {
			_, _ = w.readPayload(ctx, g, record.Offset, options)
			return
		}
	}
}

func (w *workload) readFromLeader(ctx context.Context, random *rand.Rand, g *group) {
	if random.IntN(3) > 0 {
		w.readSample(ctx, random, g, client.ReadOptions{})
	} else {
		_, _ = w.getStatus(ctx, g)
	}
}

// readFromEachReplica asks every replica for a leader read. The client's route
// soon leaves a deposed leader, so only these reads would find it answering.
func (w *workload) readFromEachReplica(ctx context.Context, _ *rand.Rand, g *group) {
	const timeout = 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = parallel.ForEach(g.GetRoute().GetReplicas(), parallel.NoLimit, func(address string) error {
		_, err := w.readPage(ctx, g, g.nextOffset.Load(), client.ReadOptions{Address: address, MaxRecords: 1})
		return err
	})
}

func (w *workload) getStatus(ctx context.Context, g *group) (*api.GroupStatus, error) {
	return w.readStatus(ctx, g, history.KindGetStatus, client.ReadOptions{})
}

func (w *workload) readStatus(ctx context.Context, g *group, kind history.Kind, options client.ReadOptions) (*api.GroupStatus, error) {
	operation := w.beginOperation(kind, 0)
	status, err := g.GetStatus(ctx, options)
	operation.SetStatus(status)
	w.endOperation(g, operation, err)
	return status, err
}

func (w *workload) readFromFollower(ctx context.Context, random *rand.Rand, g *group) {
	options := client.ReadOptions{
		Follower: true, Address: chooseOne(random, append([]string{""}, g.GetRoute().GetReplicas()...)...),
		MinOffset: chooseOne(random, 0, 0, g.nextOffset.Load()),
	}
	w.readSample(ctx, random, g, options)
	_, _ = w.readStatus(ctx, g, history.KindFollowerStatus, options)
}

// tailGroups follows the hot groups until ctx ends.
func (w *workload) tailGroups(ctx context.Context) {
	subscription := w.client.Subscribe()
	defer subscription.Close()
	groups, offsets := map[uint64]*group{}, map[uint64]uint64{}
	for _, g := range w.getHotGroups() {
		groups[g.ID()] = g
		subscription.Add(g.Group, 0)
	}
	for {
		event, err := subscription.Receive(ctx)
		if err != nil {
			return
		}
		groupID := event.Group.ID()
		operation := w.beginOperation(history.KindTail, offsets[groupID])
		setPage(&operation, event.Page)
		w.endOperation(groups[groupID], operation, event.Err)
		offsets[groupID] += uint64(len(operation.Records))
		if event.Err != nil { // Truncation overtook the tail.
			offsets[groupID] = max(offsets[groupID], api.AsError(event.Err).FirstOffset)
			subscription.Add(event.Group, offsets[groupID])
		}
	}
}

// copyLog extends the history's final log to the current end. It requires g.consumerMutex.
func (w *workload) copyLog(ctx context.Context, g *group) error {
	for {
		page, err := w.readPage(ctx, g, uint64(len(g.history.Log)), client.ReadOptions{})
		g.history.Log = append(g.history.Log, page.Records...)
		if err != nil || uint64(len(g.history.Log)) >= page.NextOffset {
			return err
		}
	}
}

// consume copies the log and moves the cursor to its end, which it returns. It requires g.consumerMutex.
func (w *workload) consume(ctx context.Context, g *group) (cursorOffset uint64, err error) {
	if err := w.copyLog(ctx, g); err != nil {
		return 0, err
	}
	operation := w.beginOperation(history.KindSetCursor, uint64(len(g.history.Log)))
	_, err = g.SetCursor(ctx, cursorName, operation.Offset)
	w.endOperation(g, operation, err)
	return operation.Offset, err
}

// truncate never forces, so the cursor protects every record that is not yet in the history.
func (w *workload) truncate(ctx context.Context, g *group, beforeOffset uint64) error {
	operation := w.beginOperation(history.KindTruncate, beforeOffset)
	_, err := g.Truncate(ctx, beforeOffset, false)
	w.endOperation(g, operation, err)
	return err
}

func (w *workload) consumeAndTruncate(ctx context.Context, random *rand.Rand, g *group) {
	if !g.consumerMutex.TryLock() {
		return
	}
	defer g.consumerMutex.Unlock()
	cursorOffset, err := w.consume(ctx, g)
	if err != nil || g.isArchive {
		return
	}
	beforeOffset := cursorOffset - min(cursorOffset, maxRetainedRecords/2+random.Uint64N(maxRetainedRecords/2))
	switch random.IntN(16) {
	case 0: // Must be refused.
		beforeOffset = cursorOffset + 1
	case 1: // A follower that lags at all then needs a snapshot.
		beforeOffset = cursorOffset
	}
	_ = w.truncate(ctx, g, beforeOffset)
}

package chaos

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/history"
)

const (
	maxSmallRecordBytes = 512
	// maxImportBytes spans several chunks of a side file.
	maxImportBytes = 3 << 20
	maxBatchLength = 8
	// metadataBytes is the length of every record's metadata, which holds its AppendID and BatchIndex.
	metadataBytes = 12
)

// batch is the argument of one append, which a client may send repeatedly under a key.
type batch struct {
	id             uint64
	records        []*api.NewRecord
	contents       []history.Content
	isKeyed        bool
	jobID          string
	expectedOffset *uint64
	previous       history.Content
}

func (w *workload) newBatch(random *rand.Rand, recordCount, minBytes, maxBytes int) *batch {
	b := &batch{id: w.lastAppendID.Add(1)}
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], random.Uint64())
	source := rand.NewChaCha8(seed)
	for index := range uint32(recordCount) {
		data := make([]byte, minBytes+random.IntN(maxBytes-minBytes+1))
		_, _ = source.Read(data) // Never fails.
		metadata := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, b.id), index)
		b.records = append(b.records, &api.NewRecord{Data: data, Metadata: metadata})
		b.contents = append(b.contents, history.Content{
			AppendID: b.id, BatchIndex: index, SizeBytes: uint64(len(data)), Digest: shortenDigest(api.ComputeDigest(data)),
		})
	}
	return b
}

func (w *workload) newSmallBatch(random *rand.Rand) *batch {
	return w.newBatch(random, chooseOne(random, 1, 1+random.IntN(maxBatchLength)), 0, maxSmallRecordBytes)
}

func (w *workload) newImport(random *rand.Rand) *batch {
	return w.newBatch(random, 1, api.SideloadThresholdBytes, chooseOne(random, 2*api.SideloadThresholdBytes, maxImportBytes))
}

func (b *batch) getKey() string { return strconv.FormatUint(b.id, 10) }

// startAppend records the append in the history, and then calls done.
func (w *workload) startAppend(ctx context.Context, g *group, b *batch, done client.AppendCallback) {
	options := []client.AppendOption{client.WithJobID(b.jobID)}
	if b.isKeyed {
		options = append(options, client.WithKey(b.getKey()))
	}
	if b.expectedOffset != nil {
		options = append(options, client.WithExpectedOffset(*b.expectedOffset))
	}
	operation := w.beginOperation(history.KindAppend, 0)
	operation.AppendID, operation.Sent, operation.ExpectedOffset, operation.Previous = b.id, b.contents, b.expectedOffset, b.previous
	operation.MetadataBytes = metadataBytes
	g.AppendBatchAsync(ctx, b.records, func(result client.AppendResult, err error) {
		if err == nil {
			operation.Offset, operation.IsDuplicate, operation.NextOffset = result.Offset, result.Duplicate, result.Offset+uint64(len(b.records))
		}
		w.endOperation(g, operation, err)
		done(result, err)
	}, options...)
}

func (w *workload) appendBatch(ctx context.Context, g *group, b *batch) (result client.AppendResult, err error) {
	done := make(chan struct{})
	w.startAppend(ctx, g, b, func(asyncResult client.AppendResult, asyncError error) {
		result, err = asyncResult, asyncError
		close(done)
	})
	<-done
	return result, err
}

func (w *workload) appendPlain(ctx context.Context, random *rand.Rand, g *group) {
	_, _ = w.appendBatch(ctx, g, w.newSmallBatch(random))
}

func (w *workload) appendKeyed(ctx context.Context, random *rand.Rand, g *group) {
	w.appendTwice(ctx, g, w.newSmallBatch(random))
}

// appendTwice repeats a keyed append as a restarted application would, whatever the first outcome.
func (w *workload) appendTwice(ctx context.Context, g *group, b *batch) {
	b.isKeyed = true
	_, _ = w.appendBatch(ctx, g, b)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	operation := w.beginOperation(history.KindLookupKey, 0)
	response, err := g.LookupKey(ctx, b.getKey())
	operation.AppendID, operation.IsDuplicate, operation.Offset = b.id, response.GetResult() != nil, response.GetResult().GetOffset()
	w.endOperation(g, operation, err)
	_, _ = w.appendBatch(ctx, g, b)
}

func (w *workload) appendConditional(ctx context.Context, random *rand.Rand, g *group) {
	b := w.newSmallBatch(random)
	b.expectedOffset = new(g.nextOffset.Load() + chooseOne[uint64](random, 0, 0, 0, 1))
	_, _ = w.appendBatch(ctx, g, b)
}

func (w *workload) appendPipelined(ctx context.Context, random *rand.Rand, g *group) {
	var pending sync.WaitGroup
	var previous history.Content
	for range 2 + random.IntN(maxBatchLength) {
		b := w.newSmallBatch(random)
		b.previous, previous = previous, b.contents[0]
		pending.Add(1)
		w.startAppend(ctx, g, b, func(client.AppendResult, error) { pending.Done() })
	}
	pending.Wait()
}

// appendLargeInline makes the main stores flush and compact during the faults.
func (w *workload) appendLargeInline(ctx context.Context, random *rand.Rand, g *group) {
	if !g.isArchive {
		_, _ = w.appendBatch(ctx, g, w.newBatch(random, 1+random.IntN(2), 0, api.SideloadThresholdBytes-1))
	}
}

func (w *workload) importRecord(ctx context.Context, random *rand.Rand, g *group) {
	if g.isArchive {
		return
	}
	b := w.newImport(random)
	switch random.IntN(8) {
	case 0:
		b.expectedOffset = new(g.nextOffset.Load())
	case 1, 2:
		w.appendTwice(ctx, g, b)
		return
	}
	_, _ = w.appendBatch(ctx, g, b)
}

package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

const (
	// maxCoalescedBytes closes a batch of plain appends.
	maxCoalescedBytes = 128 << 10
	// A recycled batch keeps a buffer of up to maxRetainedBytes and a call list of up to maxRetainedCalls.
	maxRetainedBytes = 1 << 10
	maxRetainedCalls = 16

	// Field numbers of AppendRequests.requests and AppendRequest.records.
	requestsField = 1
	recordsField  = 3
)

// call is one pending Append or AppendBatch.
type call struct {
	ctx context.Context
	// done is nil if the call expired while its record had to stay in the batch.
	done         AppendCallback
	costBytes    int
	encodedBytes int
	// recordBytes is the data and metadata of a single record.
	recordBytes int
	// usage is the group's, and includes costBytes.
	usage *usage
}

// batch is one AppendRequest: a single call, or several plain calls of one
// record each. Its records do not change after an attempt with an unknown
// outcome, because the server identifies them by the sequence alone.
type batch struct {
	previous, next *batch
	settings       appendSettings
	calls          []call
	// records holds the encoded AppendRequest.records field.
	records *[]byte
	// uploadData is set instead of records for a record that needs an upload.
	uploadData []byte
	// isOpen allows further plain appends to join.
	isOpen bool
	// isSplit marks a part of a batch that was refused for its size.
	isSplit bool

	// position rises from the head to the tail, and is equal for the parts of a split batch.
	position uint64
	// sequence is 0 until the first attempt.
	sequence uint64
	bound    attemptBound
	// requestID is nonzero while an attempt is in flight.
	requestID uint64
	// previousSequence is the batch that the latest attempt depends on, or 0.
	previousSequence uint64
	// isUnknown is set once an attempt has ended with an unknown outcome.
	isUnknown bool
	isSaved   bool
	// isSkipped is set once an earlier batch has failed in a pipeline that stops at a failure.
	isSkipped bool
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

func newBatch(settings *appendSettings) *batch {
	b := batchPool.Get().(*batch)
	b.settings = *settings
	return b
}

func (b *batch) recycle() {
	if b.records != nil {
		*b.records = (*b.records)[:0]
		if cap(*b.records) > maxRetainedBytes {
			codec.Pool{}.Put(b.records)
			b.records = nil
		}
	}
	clear(b.calls)
	if cap(b.calls) > maxRetainedCalls {
		b.calls = nil
	}
	*b = batch{records: b.records, calls: b.calls[:0]}
	batchPool.Put(b)
}

// canJoin reports whether a plain append with settings may become the next call of b.
func (b *batch) canJoin(settings *appendSettings) bool {
	first, next := b.settings.expectedOffset, settings.expectedOffset
	return b.isOpen && b.settings.epoch == settings.epoch && (first == nil) == (next == nil) && (first == nil || *next == *first+uint64(len(b.calls)))
}

// advanceExpectedOffset makes b a batch that starts callCount calls later.
func (b *batch) advanceExpectedOffset(callCount int) {
	if first := b.settings.expectedOffset; first != nil {
		b.settings.expectedOffset = new(*first + uint64(callCount))
	}
}

// mayBeInLog reports whether an attempt may have been applied or may still be.
func (b *batch) mayBeInLog() bool { return b.isUnknown || b.requestID != 0 }

// addRecord encodes record and returns the bytes that it added.
func (b *batch) addRecord(record *api.NewRecord) int {
	recordBytes := record.SizeVT()
	encodedBytes := protowire.SizeTag(recordsField) + protowire.SizeBytes(recordBytes)
	b.reserve(encodedBytes)
	buffer := appendMessageHeader(*b.records, recordsField, recordBytes)
	*b.records = buffer[:len(buffer)+recordBytes]
	_, _ = record.MarshalToSizedBufferVT(*b.records) // A message of byte fields cannot fail.
	return encodedBytes
}

func (b *batch) reserve(extraBytes int) {
	if b.records == nil {
		b.records = codec.Pool{}.Get(extraBytes)
		*b.records = (*b.records)[:0]
	}
	old := b.records
	if len(*old)+extraBytes > cap(*old) {
		b.records = codec.Pool{}.Get(max(len(*old)+extraBytes, 4*cap(*old)))
		*b.records = append((*b.records)[:0], *old...)
		codec.Pool{}.Put(old)
	}
}

// appendRequest adds a request to an encoded AppendRequests. header holds the
// fields other than the encoded records: concatenated protobuf encodings merge.
func appendRequest(message, records []byte, header *api.AppendRequest) []byte {
	headerBytes := header.SizeVT()
	message = appendMessageHeader(message, requestsField, headerBytes+len(records))
	message = slices.Grow(message, headerBytes)[:len(message)+headerBytes]
	_, _ = header.MarshalToSizedBufferVT(message) // It has no field that can fail.
	return append(message, records...)
}

func appendMessageHeader(buffer []byte, field protowire.Number, sizeBytes int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(sizeBytes))
}

// complete reports the result of every call. If err is nil, result describes the first.
func (b *batch) complete(result AppendResult, err error, due *completions) {
	b.isSaved = err == nil
	for _, call := range b.calls {
		if call.done != nil {
			*due = append(*due, completion{call.done, result, err, call.costBytes, call.usage})
		}
		if err == nil {
			result.Offset++
		}
	}
}

// expireCalls fails the calls for which getError returns an error, and reports
// whether any call remains. Their records are removed if that is still possible.
// If that leaves a gap in the expected offsets, the calls behind it fail too.
func (b *batch) expireCalls(getError func(context.Context) error, due *completions) (hasCalls bool) {
	b.reserve(0)
	records := *b.records
	var gapError error
	keptCount, keptBytes, readBytes := 0, 0, 0
	for _, call := range b.calls {
		if call.done != nil {
			if err := getError(call.ctx); err != nil || gapError != nil {
				*due = append(*due, completion{done: call.done, err: withOutcome(cmp.Or(err, gapError), b.mayBeInLog()), costBytes: call.costBytes, usage: call.usage})
				call.done = nil
			}
		}
		hasCalls = hasCalls || call.done != nil
		if call.done != nil || b.mayBeInLog() {
			if keptBytes != readBytes {
				copy(records[keptBytes:], records[readBytes:readBytes+call.encodedBytes])
			}
			b.calls[keptCount] = call
			keptCount++
			keptBytes += call.encodedBytes
		} else if keptCount == 0 {
			b.advanceExpectedOffset(1)
		} else if first := b.settings.expectedOffset; first != nil {
			gapError = api.Refusedf(api.Code_CODE_CONFLICT, "skipped because the append with expected offset %d has expired", *first+uint64(keptCount))
		}
		readBytes += call.encodedBytes
	}
	clear(b.calls[keptCount:])
	b.calls, *b.records = b.calls[:keptCount], records[:keptBytes]
	return hasCalls
}

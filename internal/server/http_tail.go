package server

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
)

// heartbeatLine is an empty page without offsets, so that a client needs no special case for it.
const heartbeatLine = `{"records":[]}` + "\n"

// errGroupSealed ends a tail after the last record.
var errGroupSealed = errors.New("the group is sealed")

// routeTail keeps the tail out of the pool calls, which appends need.
func (r *httpPageRead) routeTail() error {
	active := getActiveCall(r.request.Context())
	err := active.moveOwnCharge(active.memory.subscriptions)
	if err == nil {
		err = r.route(routedOperation{attempt: r.attempt, isTail: true})
	}
	if api.GetCode(err) == api.Code_CODE_OVERLOADED {
		// The connections of refused tails would otherwise take the headroom of other clients.
		r.writer.Header().Set("Connection", "close")
	}
	return err
}

// followGroup writes firstPage, and then the messages of a subscription as lines of JSON.
// It returns an error only before the status line. A later one becomes the last line.
func (r *httpPageRead) followGroup(firstPage *api.ReadResponse) error {
	if err := r.log.admitSubscribeStream(); err != nil {
		return err
	}
	defer r.server.limits.streams.release()
	ctx, cancel := context.WithCancel(r.request.Context())
	defer cancel()
	active, fromOffset := getActiveCall(ctx), r.read.FromOffset
	if err := active.memory.subscriptions.AcquireNow(streamCallBytes - callBytes); err != nil {
		return active.memory.convertShortage(err)
	}
	defer active.memory.subscriptions.Release(streamCallBytes - callBytes)
	stream := r.log.newSubscribeStream(ctx, r.writeEvents)
	defer stream.removeAll()
	if len(firstPage.Records) > 0 {
		r.fromTimeUnixMs = nil
	}
	r.read.GroupId, r.read.FromOffset = firstPage.GroupId, fromOffset+uint64(len(firstPage.Records))
	if err := stream.add(r.read); err != nil {
		return err
	}

	r.writer.Header().Set("Content-Type", "application/x-ndjson")
	if r.writePage(firstPage, fromOffset) != nil || http.NewResponseController(r.writer).Flush() != nil {
		return nil //nolint:nilerr // The client is gone.
	}
	active.response.Release()
	if firstPage.Sealed && r.read.FromOffset >= firstPage.NextOffset {
		return nil
	}
	err := stream.run(1)
	// The ResponseWriter is invalid once the handler has returned.
	cancel()
	stream.sendMutex.Lock()
	defer stream.sendMutex.Unlock()
	if !errors.Is(err, errGroupSealed) && r.request.Context().Err() == nil {
		failure := api.AsError(r.server.metrics.countError(err)).CloneVT()
		failure.Outcome = api.Outcome_OUTCOME_REFUSED
		if failure.Code == api.Code_CODE_REPLICA_NOT_FOUND { // The replica has moved, and any node serves the next request.
			failure.Code = api.Code_CODE_UNAVAILABLE
		}
		line, _ := json.Marshal(object{"error": encodeError(failure)})
		_ = r.writeBody(append(line, '\n')) // It fails only if the client is gone.
	}
	return nil
}

// writeEvents is the send function of a tail's subscribeStream. The caller's charge covers message until it returns.
func (r *httpPageRead) writeEvents(message *api.SubscribeResponse, _ *memory.Charge) (err error) {
	if len(message.Events) == 0 {
		err = r.writeBody([]byte(heartbeatLine))
	}
	for _, event := range message.Events {
		if event.Error != nil {
			return event.Error
		}
		page := event.Page
		// A page whose records are all skipped is written too, because it has suppressed a heartbeat.
		hasRecords := len(page.Records) > 0
		r.skipEarlierRecords(page)
		fromOffset := r.read.FromOffset
		r.read.FromOffset += uint64(len(page.Records))
		if isLast := page.Sealed && r.read.FromOffset >= page.NextOffset; isLast || hasRecords {
			if err = r.writePage(page, fromOffset); err == nil && isLast {
				return errGroupSealed
			}
		}
	}
	if err != nil {
		return err
	}
	return http.NewResponseController(r.writer).Flush()
}

// skipEarlierRecords removes the records of page that precede the tail's first record at or after from_time.
func (r *httpPageRead) skipEarlierRecords(page *api.ReadResponse) {
	for r.fromTimeUnixMs != nil && len(page.Records) > 0 {
		if page.Records[0].TimeUnixMs >= *r.fromTimeUnixMs {
			r.fromTimeUnixMs = nil
		} else {
			page.Records, r.read.FromOffset = page.Records[1:], r.read.FromOffset+1
		}
	}
}

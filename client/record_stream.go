package client

import (
	"context"

	"github.com/milvale/sidelog/api"
)

// WithStream makes a batch the next part of the stream that key names: a
// sequence of any length that is appended once and in order. The batch fails
// with CODE_KEY_CONFLICT unless it continues the stream at its end or repeats its
// last batch.
func WithStream(key string, position *api.StreamPosition) AppendOption {
	return func(s *appendSettings) { s.key, s.stream = key, position }
}

// LookupStream returns the end of a stream, and a page of its runs.
func (g *Group) LookupStream(ctx context.Context, key string, fromRunIndex uint64) (*api.LookupStreamResponse, error) {
	return callLog(ctx, g.client, g.newLeaderRouter(), controlConnection, api.LogClient.LookupStream,
		&api.LookupStreamRequest{Group: g.name, GroupId: g.id, IdempotencyKey: key, FromRunIndex: fromRunIndex})
}

// OrderedAppender appends records in the order of its calls, and none after one that failed.
type OrderedAppender struct{ appends pipeline }

// NewOrderedAppender returns an appender that is independent of the group's other appends.
func (g *Group) NewOrderedAppender() *OrderedAppender {
	appender := &OrderedAppender{appends: pipeline{stopsAtFailure: true, ordersDuplicates: true}}
	appender.appends.initialize(g)
	return appender
}

// AppendAsync is Group.AppendAsync for a record of at most api.MaxBatchBytes. Once an
// append has failed, the later ones fail with CODE_CONFLICT. If its outcome is unknown, it may be
// in the log, and so may later ones that were already sent, without a gap; those may succeed.
func (a *OrderedAppender) AppendAsync(ctx context.Context, data []byte, done AppendCallback, options ...AppendOption) {
	settings := applyOptions(options)
	sizeBytes, err := measureBatch([]*api.NewRecord{{Data: data, Metadata: settings.metadata}})
	var admitted call
	if err == nil {
		admitted, err = a.appends.group.tryAdmit(ctx, sizeBytes, &settings, done)
	}
	if err == nil {
		a.appends.enqueueRecord(admitted, data, &settings)
		return
	}
	// done may start the next append.
	a.appends.mutex.Lock()
	a.appends.isStopped = true
	a.appends.mutex.Unlock()
	done(AppendResult{}, err)
}

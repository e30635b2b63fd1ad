package main

import (
	"context"
	"encoding/csv"
	"net/http"
	"time"

	"github.com/milvale/sidelog/client"
)

// handleQuery answers GET /query[?series=NAME] with CSV rows in key order. The
// answer includes every write that was acknowledged before the request.
func (p *replica) handleQuery(root *keyRange) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if err := p.waitUntilCurrent(request.Context(), root); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		lower, upper := root.getBounds()
		if series := request.URL.Query().Get("series"); series != "" {
			lower, upper = []byte(pointPrefix+series+"\x00"), []byte(pointPrefix+series+"\x01")
		}
		response.Header().Set("Content-Type", "text/csv")
		rows := csv.NewWriter(response)
		err := p.store.scan(lower, upper, func(key, value []byte) error { return rows.Write(decodePoint(key, value).formatRow()) })
		if err != nil {
			panic(http.ErrAbortHandler) // The client must not take a partial answer for a whole one.
		}
		rows.Flush()
	}
}

// waitUntilCurrent returns once the store has applied what r and its descendants hold now.
func (p *replica) waitUntilCurrent(ctx context.Context, r *keyRange) error {
	status, err := r.group.GetStatus(ctx, client.ReadOptions{})
	if err != nil {
		return err
	}
	for {
		nextOffset, err := p.store.getProgress(r)
		if err != nil {
			return err
		}
		if nextOffset >= status.NextOffset {
			break
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if !status.Sealed {
		return nil
	}
	return r.forEachChild(ctx, func(child *keyRange) error { return p.waitUntilCurrent(ctx, child) })
}

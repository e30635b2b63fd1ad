package main

import (
	"context"
	"encoding/csv"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/milvale/sidelog/client"
)

// handleQuery answers GET /query[?series=NAME] with CSV rows in key order. The
// answer includes every write that was acknowledged before the request.
func (p *replica) handleQuery(root *keyRange) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		series, err := parseQuery(request.URL.RawQuery)
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		if err := p.waitUntilCurrent(request.Context(), root); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		lower, upper := root.getBounds()
		if series != "" {
			lower, upper = []byte(pointPrefix+series+"\x00"), []byte(pointPrefix+series+"\x01")
		}
		response.Header().Set("Content-Type", "text/csv")
		rows := csv.NewWriter(response)
		err = p.store.scan(lower, upper, func(key, value []byte) error { return rows.Write(decodePoint(key, value).formatRow()) })
		if err != nil {
			panic(http.ErrAbortHandler) // The client must not take a partial answer for a whole one.
		}
		rows.Flush()
	}
}

// parseQuery returns the selected series, or "" for all. URL.Query would drop a malformed parameter, and so select all.
func parseQuery(rawQuery string) (string, error) {
	if rawQuery == "" {
		return "", nil
	}
	query, err := url.ParseQuery(rawQuery)
	if err != nil || len(query) != 1 || len(query["series"]) != 1 {
		return "", fmt.Errorf("invalid query string %q: expected series=NAME with a percent-encoded NAME", rawQuery)
	}
	series := query.Get("series")
	return series, validateSeries(series)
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

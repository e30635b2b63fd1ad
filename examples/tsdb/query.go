package main

import (
	"context"
	"encoding/csv"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// handleQuery answers GET /query[?series=NAME] with the CSV rows of the replica's ranges,
// in key order. The answer includes every write that was acknowledged before the request.
func (p *replica) handleQuery(root *keyRange) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		series, err := parseQuery(request.URL.RawQuery)
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		ranges, err := p.listCurrentRanges(request.Context(), root, series)
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		if series != "" && len(ranges) == 0 {
			http.Error(response, fmt.Sprintf("the range of series %q is on other machines", series), http.StatusMisdirectedRequest)
			return
		}
		response.Header().Set("Content-Type", "text/csv")
		rows := csv.NewWriter(response)
		for _, r := range ranges {
			lower, upper := r.getBounds()
			if series != "" {
				lower, upper = []byte(pointPrefix+series+"\x00"), []byte(pointPrefix+series+"\x01")
			}
			if p.store.scan(lower, upper, func(key, value []byte) error { return rows.Write(decodePoint(key, value).formatRow()) }) != nil {
				panic(http.ErrAbortHandler) // The client must not take a partial answer for a whole one.
			}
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

// listCurrentRanges returns the replica's unsplit ranges from r down, or only that of series unless it is empty. The store has applied what they hold now.
func (p *replica) listCurrentRanges(ctx context.Context, r *keyRange, series string) (ranges []*keyRange, err error) {
	if series != "" && !r.contains(series) {
		return nil, nil
	}
	var status *api.GroupStatus
	for {
		if isNeeded, _, err := p.assignment.check(ctx, r); err != nil || !isNeeded {
			return nil, err
		}
		if status == nil {
			if status, err = r.group.GetStatus(ctx, client.ReadOptions{}); err != nil {
				return nil, err
			}
		}
		if nextOffset, err := p.store.getProgress(r); err != nil {
			return nil, err
		} else if nextOffset >= status.NextOffset {
			break
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if !status.Sealed {
		return []*keyRange{r}, nil
	}
	err = r.forEachChild(ctx, func(child *keyRange) error {
		below, err := p.listCurrentRanges(ctx, child, series)
		ranges = append(ranges, below...)
		return err
	})
	return ranges, err
}

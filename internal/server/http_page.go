package server

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"

	"github.com/milvale/sidelog/api"
)

const (
	// maxStartAttempts bounds the retries of a read whose first offset is truncated right after FindOffset.
	maxStartAttempts = 4
	// base64PieceBytes is a multiple of 3, so the encodings of consecutive pieces can be concatenated.
	base64PieceBytes = 48 << 10
)

// httpPageRead is one GET of consecutive records.
type httpPageRead struct {
	*call
	read *api.ReadRequest
	// fromTimeUnixMs is nil if read.FromOffset was given, or once a tail has reached that time.
	fromTimeUnixMs *int64
	follows        bool
}

func handleReadPage(c *call) error {
	r := &httpPageRead{call: c, fromTimeUnixMs: c.parseTime("from_time"), follows: c.parseBool("follow"), read: &api.ReadRequest{
		Group: c.group, Consistency: c.parseConsistency(), MinOffset: c.parseUint("min_offset"),
		MaxRecords: uint32(min(c.parseUint("max_records"), math.MaxInt32)), MaxBytes: uint32(min(c.parseUint("max_bytes"), math.MaxInt32)),
	}}
	switch fromOffset := c.parseOptionalUint("from"); {
	case fromOffset != nil && r.fromTimeUnixMs != nil:
		c.recordParseError("query parameters from and from_time exclude each other")
	case fromOffset != nil:
		r.read.FromOffset = *fromOffset
	case r.fromTimeUnixMs == nil:
		r.fromTimeUnixMs = new(int64(math.MinInt64))
	}
	if err := c.authorize(api.Log_Read_FullMethodName, r.read); err != nil {
		return err
	}
	if r.follows {
		return r.routeTail()
	}
	return c.route(routedOperation{attempt: r.attempt})
}

// parseTime returns nil if the parameter is absent.
func (c *call) parseTime(name string) *int64 {
	text, present := c.takeParameter(name)
	if !present {
		return nil
	}
	start, err := api.ParseTime(text)
	if err != nil {
		c.recordParseError("invalid %s %.100q: %v", name, text, err)
	}
	return new(start.UnixMilli())
}

func (r *httpPageRead) attempt(groupID uint64) error {
	defer getActiveCall(r.request.Context()).response.Release()
	page, err := r.readFirstPage(groupID)
	if err != nil {
		return err
	}
	if r.follows && r.request.Method != http.MethodHead {
		return r.followGroup(page)
	}
	r.writer.Header().Set("Content-Type", "application/json")
	_ = r.writePage(page, r.read.FromOffset) // It fails only if the client is gone.
	return nil
}

// readFirstPage leaves the offset of the page in r.read.FromOffset.
func (r *httpPageRead) readFirstPage(groupID uint64) (*api.ReadResponse, error) {
	ctx, cancel := context.WithCancel(r.request.Context())
	defer cancel()
	timer := startStepTimer(ctx, cancel)
	defer timer.Stop()
	r.read.GroupId = groupID
	for attemptCount := 1; ; attemptCount++ {
		var start *api.FindOffsetResponse
		if r.fromTimeUnixMs != nil {
			var err error
			start, err = r.log.FindOffset(ctx, &api.FindOffsetRequest{
				Group: r.group, GroupId: r.read.GroupId, TimeUnixMs: *r.fromTimeUnixMs, Consistency: r.read.Consistency, MinOffset: r.read.MinOffset,
			})
			if err != nil {
				return nil, err
			}
			r.read.GroupId, r.read.FromOffset = start.GroupId, start.Offset
		}
		page, err := r.log.Read(ctx, r.read)
		if records := page.GetRecords(); start != nil && len(records) > 0 && records[0].TimeUnixMs < *r.fromTimeUnixMs {
			// The search ended at the end of the log, which has grown since. The page shows the state of the search.
			return &api.ReadResponse{GroupId: start.GroupId, FirstOffset: start.FirstOffset, NextOffset: start.NextOffset}, nil
		}
		if api.GetCode(err) != api.Code_CODE_TRUNCATED || r.fromTimeUnixMs == nil || attemptCount == maxStartAttempts {
			return page, err
		}
	}
}

// writePage writes page, which starts at fromOffset, as one line of JSON. It
// encodes about progressStepBytes at a time, which the page's charge covers (I8).
func (c *call) writePage(page *api.ReadResponse, fromOffset uint64) (err error) {
	buffer := fmt.Appendf(nil, `{"group_id":%d,"first_offset":%d,"next_offset":%d,"sealed":%t,"next_from":%d,"records":[`,
		page.GroupId, page.FirstOffset, page.NextOffset, page.Sealed, fromOffset+uint64(len(page.Records)))
	writeIfFull := func() {
		if len(buffer) >= progressStepBytes {
			if err == nil {
				err = c.writeBody(buffer)
			}
			buffer = buffer[:0]
		}
	}
	for index, record := range page.Records {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		if buffer = appendRecordFields(append(buffer, '{'), record); !record.Sideloaded {
			buffer = append(buffer, `,"data":"`...)
			for piece := range slices.Chunk(record.Data, base64PieceBytes) {
				buffer = base64.StdEncoding.AppendEncode(buffer, piece)
				writeIfFull()
			}
			buffer = append(buffer, '"')
		}
		buffer = append(buffer, '}')
		if writeIfFull(); err != nil {
			return err
		}
	}
	return c.writeBody(append(buffer, "]}\n"...))
}

// appendRecordFields appends the JSON members of record other than its data.
func appendRecordFields(buffer []byte, record *api.Record) []byte {
	buffer = fmt.Appendf(buffer, `"offset":%d,"time_unix_ms":%d,"size_bytes":%d,"digest":"%x","batch_end":%t,"sideloaded":%t`,
		record.Offset, record.TimeUnixMs, record.SizeBytes, record.Digest, record.BatchEnd, record.Sideloaded)
	if len(record.Metadata) > 0 {
		buffer = append(base64.StdEncoding.AppendEncode(append(buffer, `,"metadata":"`...), record.Metadata), '"')
	}
	if record.JobId != "" {
		encoded, _ := json.Marshal(record.JobId) // A string always has an encoding.
		buffer = append(append(buffer, `,"job_id":`...), encoded...)
	}
	if record.SnapshotCoversBefore != nil {
		buffer = fmt.Appendf(buffer, `,"snapshot_covers_before":%d`, record.GetSnapshotCoversBefore())
	}
	return buffer
}

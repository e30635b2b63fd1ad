package server

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
)

var (
	// errResponseComplete ends the read of a HEAD request, or of a source that continues beyond the selected bytes.
	errResponseComplete = errors.New("the response is complete")
	// errSkipRequired ends a source that started before the selected bytes were known.
	errSkipRequired = errors.New("the source starts before the selected bytes")
)

// httpRead is one GET of a record.
type httpRead struct {
	*call
	read *api.ReadRecordRequest
	// record and remaining are set once the record's description has arrived, and hasStarted once the status line is written.
	record     *api.Record
	remaining  byteRange
	isPartial  bool
	hasStarted bool
	// writeError is the result of the last writeMessage.
	writeError error
}

func handleGetRecord(c *call) error {
	r := &httpRead{call: c, read: &api.ReadRecordRequest{
		Group: c.group, Offset: c.convertUint("offset", c.request.PathValue("offset")),
		Consistency: c.parseConsistency(), MinOffset: c.parseUint("min_offset"),
	}}
	if err := c.authorize(api.Log_Read_FullMethodName, r.read); err != nil {
		return err
	}
	return c.route(routedOperation{attempt: r.attempt})
}

func (r *httpRead) attempt(groupID uint64) error {
	r.read.GroupId = groupID
	if route := r.node.FindRoute(r.group); groupID == 0 && route != nil {
		// The pin keeps a fallback to another replica within the same incarnation of the name.
		r.read.GroupId = route.GroupId
	}
	r.record, r.remaining = nil, byteRange{}
	err := r.copyRecord(r.read, func(ctx context.Context, request *api.ReadRecordRequest, emit func(*api.ReadRecordResponse) error) error {
		return r.log.readRecord(ctx, request, r.selectRange, emit)
	})
	// Once the record is found, CODE_UNAVAILABLE concerns only this node's copy.
	if code := api.GetCode(err); code == api.Code_CODE_DAMAGED || (code == api.Code_CODE_UNAVAILABLE && r.record != nil && r.writeError == nil) {
		err = r.copyFromOtherReplicas(err)
	}
	if errors.Is(err, errRangeNotSatisfiable) {
		r.writer.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", r.record.SizeBytes))
		writeJSON(r.writer, http.StatusRequestedRangeNotSatisfiable, encodeError(api.Refusedf(api.Code_CODE_INVALID_ARGUMENT,
			"Range %.100q selects none of the record's %d bytes", r.request.Header.Get("Range"), r.record.SizeBytes)))
		return nil
	}
	if err != nil && r.hasStarted && !errors.Is(r.writeError, errResponseComplete) {
		// The status line promised Content-Length bytes, so only a broken connection can report this.
		r.server.config.Logger.Warn("HTTP read aborted", "group", r.group, "offset", r.read.Offset, "error", r.server.metrics.countError(err))
		panic(http.ErrAbortHandler)
	}
	if r.hasStarted {
		return nil
	}
	return err
}

// selectRange implements node.RangeSelector.
func (r *httpRead) selectRange(record *api.Record) (startBytes, endBytes uint64, err error) {
	r.record = record.CloneVT()
	r.remaining, r.isPartial, err = parseRange(r.request, record.SizeBytes, r.getEntityTag())
	return r.remaining.startBytes, r.remaining.endBytes, err
}

func (r *httpRead) getEntityTag() string { return fmt.Sprintf(`"%x"`, r.record.GetDigest()) }

type recordSource func(context.Context, *api.ReadRecordRequest, func(*api.ReadRecordResponse) error) error

// copyRecord writes the record from source to the response. Each message of
// source has a timeout; the whole transfer has none.
func (r *httpRead) copyRecord(request *api.ReadRecordRequest, source recordSource) error {
	ctx, cancel := context.WithCancel(r.request.Context())
	defer cancel()
	timer := startStepTimer(ctx, cancel)
	defer timer.Stop()
	err := source(ctx, request, func(response *api.ReadRecordResponse) error {
		defer timer.pause()()
		r.writeError = r.writeMessage(response)
		return r.writeError
	})
	if err != nil && ctx.Err() != nil {
		return api.Refusedf(api.Code_CODE_TIMEOUT, "read of offset %d in group %q timed out: %s", request.Offset, r.group, api.AsError(err).Message)
	}
	return err
}

// stepTimer cancels a read that takes requestTimeout, or transferIdleTimeout after a pause.
type stepTimer struct{ *time.Timer }

func startStepTimer(ctx context.Context, cancel context.CancelFunc) stepTimer {
	timer := stepTimer{time.AfterFunc(requestTimeout, cancel)}
	// A wait for memory is backpressure, and has its own timeout and error.
	getActiveCall(ctx).response.OnWait = timer.pause
	return timer
}

func (t stepTimer) pause() (resume func()) {
	t.Stop()
	return func() { t.Reset(transferIdleTimeout) }
}

// writeMessage delays the status line until the first bytes have passed their
// checksum, so that damage at the start of a record is still a proper error.
func (r *httpRead) writeMessage(response *api.ReadRecordResponse) error {
	if r.record == nil {
		if startBytes, _, err := r.selectRange(response.Record); err != nil {
			return err
		} else if startBytes > 0 {
			return errSkipRequired
		}
	}
	if !r.hasStarted && (len(response.Data) > 0 || r.record.GetSizeBytes() == 0) {
		r.writeHeaders()
		if r.request.Method == http.MethodHead {
			return errResponseComplete
		}
	}
	data := response.Data[:min(uint64(len(response.Data)), r.remaining.endBytes-r.remaining.startBytes)]
	if err := r.writeBody(data); err != nil {
		return err
	}
	if r.remaining.startBytes += uint64(len(data)); r.hasStarted && r.remaining.startBytes == r.remaining.endBytes {
		return errResponseComplete
	}
	return nil
}

// writeBody writes body, which the call's response charge or a reader's must hold.
func (c *call) writeBody(body []byte) error {
	active := getActiveCall(c.request.Context())
	return active.writeResponse(active.caller, body, func(data []byte) error {
		err := http.NewResponseController(c.writer).SetWriteDeadline(time.Now().Add(transferIdleTimeout))
		if err == nil {
			_, err = c.writer.Write(data)
		}
		return err
	})
}

func (r *httpRead) writeHeaders() {
	r.hasStarted = true
	header := r.writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatUint(r.remaining.endBytes-r.remaining.startBytes, 10))
	header.Set("Accept-Ranges", "bytes")
	header.Set("ETag", r.getEntityTag())
	header.Set(digestHeader, hex.EncodeToString(r.record.GetDigest()))
	header.Set(timeHeader, strconv.FormatInt(r.record.GetTimeUnixMs(), 10))
	if metadata := r.record.GetMetadata(); len(metadata) > 0 {
		header.Set(metadataHeader, url.PathEscape(string(metadata)))
	}
	if jobID := r.record.GetJobId(); jobID != "" {
		header.Set(jobIDHeader, url.PathEscape(jobID))
	}
	if r.record.SnapshotCoversBefore != nil {
		header.Set(snapshotHeader, strconv.FormatUint(r.record.GetSnapshotCoversBefore(), 10))
	}
	status := http.StatusOK
	if r.isPartial {
		status = http.StatusPartialContent
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", r.remaining.startBytes, r.remaining.endBytes-1, r.record.GetSizeBytes()))
	}
	r.writer.WriteHeader(status)
}

// copyFromOtherReplicas continues a read whose local side file is damaged or hangs. The
// record is committed, so every replica's copy is identical and a follower read
// does not weaken the consistency.
func (r *httpRead) copyFromOtherReplicas(err error) error {
	for _, address := range r.node.FindRoute(r.group).GetReplicas() {
		if address == r.server.config.Advertise {
			continue
		}
		remoteErr := errSkipRequired
		for errors.Is(remoteErr, errSkipRequired) {
			r.writeError = nil
			remoteErr = r.copyRecord(&api.ReadRecordRequest{
				Group: r.group, GroupId: r.read.GroupId, Offset: r.read.Offset, SkipBytes: r.remaining.startBytes,
				Consistency: api.Consistency_CONSISTENCY_FOLLOWER, MinOffset: r.read.Offset + 1,
			}, r.server.newRemoteSource(address))
		}
		if remoteErr == nil || r.writeError != nil {
			return remoteErr
		}
	}
	return err
}

func (s *server) newRemoteSource(address string) recordSource {
	return func(ctx context.Context, request *api.ReadRecordRequest, emit func(*api.ReadRecordResponse) error) error {
		conn, err := grpc.NewClient("passthrough:///"+address, s.getGRPCDialOptions()...)
		if err != nil {
			return err
		}
		defer conn.Close()
		stream, err := api.NewLogClient(conn).ReadRecord(ctx, request)
		for err == nil {
			var response *api.ReadRecordResponse
			if response, err = stream.Recv(); err == nil {
				err = emit(response)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
}

// byteRange is the bytes [startBytes, endBytes) of a record.
type byteRange struct{ startBytes, endBytes uint64 }

// errRangeNotSatisfiable means that the Range header selects no byte of the record.
var errRangeNotSatisfiable = errors.New("range not satisfiable")

// parseRange returns what request selects of a record with that size and entity tag. As RFC 9110
// allows, anything but a GET of one well-formed range of bytes selects the whole record.
func parseRange(request *http.Request, sizeBytes uint64, entityTag string) (selected byteRange, isPartial bool, err error) {
	whole := byteRange{0, sizeBytes}
	text, hasUnit := strings.CutPrefix(strings.ToLower(request.Header.Get("Range")), "bytes=")
	firstText, lastText, hasDash := strings.Cut(strings.TrimSpace(text), "-")
	if condition := request.Header.Get("If-Range"); !hasUnit || !hasDash || request.Method != http.MethodGet || condition != "" && condition != entityTag {
		return whole, false, nil
	}
	first, hasFirst := parseBytePosition(firstText)
	last, hasLast := parseBytePosition(lastText)
	switch {
	case hasFirst && lastText == "":
		selected = byteRange{first, sizeBytes}
	case hasFirst && hasLast && first <= last:
		selected = byteRange{first, min(min(last, sizeBytes)+1, sizeBytes)}
	case firstText == "" && hasLast && (sizeBytes > 0 || last == 0):
		selected = byteRange{sizeBytes - min(last, sizeBytes), sizeBytes}
	default:
		return whole, false, nil
	}
	if selected.startBytes >= sizeBytes {
		return byteRange{}, false, errRangeNotSatisfiable
	}
	return selected, true, nil
}

// parseBytePosition saturates at the largest uint64.
func parseBytePosition(text string) (position uint64, isValid bool) {
	position, err := strconv.ParseUint(text, 10, 64)
	return position, err == nil || errors.Is(err, strconv.ErrRange) && strings.Trim(text, "0123456789") == ""
}

package server

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
)

// errHeadersWritten ends the read of a HEAD request.
var errHeadersWritten = errors.New("headers written")

// httpRead is one GET of a record.
type httpRead struct {
	*call
	read *api.ReadRecordRequest
	// record is set once its description has arrived, and hasStarted once the status line is written.
	record       *api.Record
	hasStarted   bool
	writtenBytes uint64
	writeError   error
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
	err := r.copyRecord(r.read, r.log.readRecord)
	if api.GetCode(err) == api.Code_CODE_DAMAGED {
		err = r.copyFromOtherReplicas(err)
	}
	if err != nil && r.hasStarted && !errors.Is(r.writeError, errHeadersWritten) {
		// The status line promised the whole record, so only a broken connection can report this.
		r.server.config.Logger.Warn("HTTP read aborted", "group", r.group, "offset", r.read.Offset, "error", r.server.metrics.countError(err))
		panic(http.ErrAbortHandler)
	}
	if r.hasStarted {
		return nil
	}
	return err
}

type recordSource func(context.Context, *api.ReadRecordRequest, func(*api.ReadRecordResponse) error) error

// copyRecord writes the record from source to the response. Each message of
// source has a timeout; the whole transfer has none.
func (r *httpRead) copyRecord(request *api.ReadRecordRequest, source recordSource) error {
	ctx, cancel := context.WithCancel(r.request.Context())
	defer cancel()
	timer := time.AfterFunc(requestTimeout, cancel)
	defer timer.Stop()
	pauseTimer := func() (resume func()) {
		timer.Stop()
		return func() { timer.Reset(transferIdleTimeout) }
	}
	// A wait for memory is backpressure, and has its own timeout and error.
	getActiveCall(ctx).response.OnWait = pauseTimer
	err := source(ctx, request, func(response *api.ReadRecordResponse) error {
		defer pauseTimer()()
		r.writeError = r.writeMessage(response)
		return r.writeError
	})
	if err != nil && ctx.Err() != nil {
		return api.Refusedf(api.Code_CODE_TIMEOUT, "read of offset %d in group %q timed out: %s", request.Offset, r.group, api.AsError(err).Message)
	}
	return err
}

// writeMessage delays the status line until the first bytes have passed their
// checksum, so that damage at the start of a record is still a proper error.
func (r *httpRead) writeMessage(response *api.ReadRecordResponse) error {
	if r.record == nil {
		r.record = response.Record.CloneVT()
	}
	if !r.hasStarted && (len(response.Data) > 0 || r.record.GetSizeBytes() == 0) {
		r.writeHeaders()
		if r.request.Method == http.MethodHead {
			return errHeadersWritten
		}
	}
	if len(response.Data) == 0 {
		return nil
	}
	if err := http.NewResponseController(r.writer).SetWriteDeadline(time.Now().Add(transferIdleTimeout)); err != nil {
		return err
	}
	// The call's response charge holds the data. The byte that is charged here makes a blocked write count as a stall.
	active := getActiveCall(r.request.Context())
	active.responses.Overdraw(1)
	active.holdResponse(1, getStallDeadline(int64(len(response.Data))))
	defer active.releaseResponse(1)
	for data := range slices.Chunk(response.Data, progressStepBytes) {
		count, err := r.writer.Write(data)
		if r.writtenBytes += uint64(count); err != nil {
			return err
		}
		active.recordSendProgress()
	}
	return nil
}

func (r *httpRead) writeHeaders() {
	r.hasStarted = true
	header := r.writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatUint(r.record.GetSizeBytes(), 10))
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
	r.writer.WriteHeader(http.StatusOK)
}

// copyFromOtherReplicas continues a read whose local side file is damaged. The
// record is committed, so every replica's copy is identical and a follower read
// does not weaken the consistency.
func (r *httpRead) copyFromOtherReplicas(err error) error {
	for _, address := range r.node.FindRoute(r.group).GetReplicas() {
		if address == r.server.config.Advertise {
			continue
		}
		remoteErr := r.copyRecord(&api.ReadRecordRequest{
			Group: r.group, GroupId: r.read.GroupId, Offset: r.read.Offset, SkipBytes: r.writtenBytes,
			Consistency: api.Consistency_CONSISTENCY_FOLLOWER, MinOffset: r.read.Offset + 1,
		}, r.server.newRemoteSource(address))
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

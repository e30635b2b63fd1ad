package server

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/milvale/sidelog/api"
)

// discardTimeout bounds how long an unread request body is consumed after the response.
const discardTimeout = 30 * time.Second

// httpStatuses maps error codes to statuses. Every other code is a conflict with the group's state.
var httpStatuses = map[api.Code]int{
	api.Code_CODE_INVALID_ARGUMENT:  http.StatusBadRequest,
	api.Code_CODE_DIGEST_MISMATCH:   http.StatusBadRequest,
	api.Code_CODE_PERMISSION_DENIED: http.StatusForbidden,
	api.Code_CODE_GROUP_NOT_FOUND:   http.StatusNotFound,
	api.Code_CODE_NOT_FOUND:         http.StatusNotFound,
	api.Code_CODE_NOT_WRITTEN:       http.StatusNotFound,
	api.Code_CODE_TRUNCATED:         http.StatusGone,
	api.Code_CODE_TOO_LARGE:         http.StatusRequestEntityTooLarge,
	api.Code_CODE_WRONG_CLUSTER:     http.StatusMisdirectedRequest,
	api.Code_CODE_OVERLOADED:        http.StatusTooManyRequests,
	api.Code_CODE_INTERNAL:          http.StatusInternalServerError,
	api.Code_CODE_UNAVAILABLE:       http.StatusServiceUnavailable,
	api.Code_CODE_NOT_LEADER:        http.StatusServiceUnavailable,
	api.Code_CODE_REPLICA_NOT_FOUND: http.StatusServiceUnavailable,
	api.Code_CODE_TIMEOUT:           http.StatusServiceUnavailable,
	api.Code_CODE_JOB_PAUSED:        http.StatusServiceUnavailable,
	api.Code_CODE_DAMAGED:           http.StatusServiceUnavailable,
	api.Code_CODE_DISK_FULL:         http.StatusInsufficientStorage,
	api.Code_CODE_RETENTION_LIMIT:   http.StatusInsufficientStorage,
}

// object is a JSON object. Bodies are built by hand because protojson writes
// 64-bit integers as strings and the generated tags omit zeros.
type object = map[string]any

// writeJSON sets Content-Length, so the response is complete for the client
// even while the handler still discards the request body.
func writeJSON(w http.ResponseWriter, status int, body object) {
	// An object holds only strings, numbers, booleans and containers of them.
	encoded, _ := json.Marshal(body)
	encoded = append(encoded, '\n')
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	w.WriteHeader(status)
	// A write fails only if the client is gone.
	_, _ = w.Write(encoded)
}

func getHTTPStatus(failure *api.Error) int {
	return cmp.Or(httpStatuses[failure.Code], http.StatusConflict)
}

func writeError(w http.ResponseWriter, failure *api.Error) {
	status := getHTTPStatus(failure)
	if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set(codeHeader, failure.Code.Label())
	if failure.LeaderAddress != "" {
		w.Header().Set(leaderHeader, failure.LeaderAddress)
	}
	writeJSON(w, status, encodeError(failure))
}

// discardBody reads what the client still sends. Closing a socket with unread
// data resets it, and a client that sends its whole body before it reads would
// see that reset instead of the redirect or the error.
//
// It closes the connection unless the body has ended and no read has failed. In full-duplex
// mode net/http would keep it, and parse the remainder of the body as the next request.
func discardBody(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength == 0 {
		return
	}
	// A read deadline would not suffice: the pending read of a failed upload resets it.
	timer := time.AfterFunc(discardTimeout, func() { getSession(r.Context()).socket.Close() })
	defer timer.Stop()
	err := http.NewResponseController(w).Flush()
	if err == nil {
		_, err = io.Copy(io.Discard, r.Body)
	}
	if err != nil || r.Context().Err() != nil {
		panic(http.ErrAbortHandler)
	}
}

func encodeError(failure *api.Error) object {
	body := object{"code": failure.Code.Label(), "message": failure.Message, "outcome": failure.Outcome.Label()}
	if failure.Superseded {
		body["superseded"] = true
	}
	switch failure.Code {
	case api.Code_CODE_OFFSET_MISMATCH, api.Code_CODE_NOT_WRITTEN:
		body["next_offset"] = failure.NextOffset
	case api.Code_CODE_TRUNCATED:
		body["first_offset"], body["snapshot"] = failure.FirstOffset, encodeSnapshot(failure.Snapshot)
	}
	return body
}

func encodeSnapshot(snapshot *api.Snapshot) object {
	if snapshot == nil {
		return nil
	}
	return object{"offset": snapshot.Offset, "covers_before": snapshot.CoversBefore}
}

func encodeRoute(route *api.Route) object {
	return object{"group": route.Group, "group_id": route.GroupId, "leader": route.Leader, "replicas": encodeAddresses(route.Replicas), "replica_count": route.ReplicaCount}
}

// encodeAddresses encodes an empty list as [] rather than null.
func encodeAddresses(addresses []string) []string { return append([]string{}, addresses...) }

func encodeGroupStatus(status *api.GroupStatus) object {
	cursors := object{}
	for _, cursor := range status.Cursors {
		cursors[cursor.Name] = cursor.Offset
	}
	retention := status.Retention
	return object{
		"group": status.Group, "group_id": status.GroupId,
		"first_offset": status.FirstOffset, "next_offset": status.NextOffset,
		"leader": status.Leader, "replicas": encodeAddresses(status.Replicas), "learners": encodeAddresses(status.Learners),
		"term": status.Term, "epoch": status.Epoch, "sealed": status.Sealed, "placement": status.Placement.Label(),
		"log_size_bytes": status.LogSizeBytes, "inline_bytes": status.InlineBytes,
		"side_bytes": status.SideBytes, "side_file_count": status.SideFileCount,
		"uncommitted_log_size_bytes": status.UncommittedLogSizeBytes, "uncommitted_inline_bytes": status.UncommittedInlineBytes,
		"uncommitted_side_bytes": status.UncommittedSideBytes, "uncommitted_side_file_count": status.UncommittedSideFileCount,
		"setting_version": status.SettingVersion, "cursors": cursors, "snapshot": encodeSnapshot(status.Snapshot), "retention_suspended": status.RetentionSuspended,
		"retention": object{
			"use_cluster_default": retention.GetUseClusterDefault(), "truncate_consumed": retention.GetTruncateConsumed(),
			"max_bytes": retention.GetMaxBytes(), "drop_oldest": retention.GetDropOldest(), "max_age_ms": retention.GetMaxAgeMs(),
		},
	}
}

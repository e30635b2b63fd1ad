package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

// forwardedDownloadBytes covers the flow-control window, the message that is being received and the one that is being sent.
const forwardedDownloadBytes = 3 * api.MaxChunkBytes

// getPendingDownloadsPerLink keeps one hung node from taking all of pendingDownloads.
func (m *clientMemory) getPendingDownloadsPerLink() int64 {
	return max(1, m.pendingDownloads.ReservedBytes/forwardedDownloadBytes*3/4)
}

// routedDownload is a ReadRecord call that continues on another replica if its source fails or is damaged.
type routedDownload struct {
	call   *grpcCall
	routed *routedCall
	// request describes what the client still lacks.
	request *api.ReadRecordRequest
	send    func(message any) error
	// record is set once the client has its description.
	record *api.Record
	damage error
}

// routeReadRecord sends the record of request from readLocally, or from another node.
func (c *grpcCall) routeReadRecord(request *api.ReadRecordRequest, readLocally recordSource, send func(message any) error) error {
	d, initialBytes := &routedDownload{call: c, request: request, send: send}, request.SkipBytes
	call := &routedCall{
		group: request.Group, groupID: request.GroupId, isRead: true,
		runLocally: func(groupID uint64) error {
			request.GroupId = groupID
			return d.convertDamage(readLocally(c.ctx, request.CloneVT(), d.sendResponse))
		},
		forward: func(next hop, groupID uint64) error {
			request.GroupId = groupID
			return d.convertDamage(d.forward(next))
		},
	}
	d.routed = call
	err := c.router.route(c.ctx, call)
	// A transfer can outlast electionTimeout, so one that has made progress is routed again.
	for routedBytes := initialBytes; call.isRetriable(err) && request.SkipBytes > routedBytes; {
		routedBytes = request.SkipBytes
		err = c.router.route(c.ctx, call)
	}
	if d.damage != nil && api.GetCode(err) == api.Code_CODE_UNAVAILABLE {
		return d.damage
	}
	return err
}

// convertDamage makes a damaged copy a reason to try another replica.
func (d *routedDownload) convertDamage(err error) error {
	if api.GetCode(err) != api.Code_CODE_DAMAGED {
		return err
	}
	d.damage = err
	d.allowFollowers(api.AsError(err).GroupId)
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "%v", err)
}

// allowFollowers requires that the record is committed, so that every replica's copy is the same.
// groupID is that of the record's source.
func (d *routedDownload) allowFollowers(groupID uint64) {
	d.request.MinOffset = d.request.Offset + 1
	if groupID = cmp.Or(groupID, d.request.GroupId); groupID != 0 {
		d.routed.groupID, d.routed.isPinUnconfirmed, d.request.Consistency = groupID, false, api.Consistency_CONSISTENCY_FOLLOWER
	}
}

// sendResponse omits the description from a second source.
func (d *routedDownload) sendResponse(response *api.ReadRecordResponse) error {
	switch {
	case response.Record == nil:
	case d.record == nil:
		d.record = response.Record.CloneVT()
		d.allowFollowers(response.GroupId)
	case bytes.Equal(response.Record.Digest, d.record.Digest):
		response = &api.ReadRecordResponse{Data: response.Data}
	default:
		return finalError{api.Refusedf(api.Code_CODE_GROUP_NOT_FOUND, "group %q was deleted and created again during the read", d.request.Group)}
	}
	return d.sendData(response, len(response.Data))
}

func (d *routedDownload) sendData(message any, dataBytes int) error {
	d.request.SkipBytes += uint64(dataBytes)
	if err := d.send(message); err != nil {
		return finalError{err}
	}
	return nil
}

// waitForMinOffset returns once the other node can serve the record. Its call has a small window, because that wait can be long.
func (d *routedDownload) waitForMinOffset(next hop) error {
	if d.request.MinOffset == 0 || d.request.Consistency != api.Consistency_CONSISTENCY_FOLLOWER {
		return nil
	}
	u, err := d.call.startUpstream(next, trafficPages, d.request)
	if err != nil {
		return err
	}
	defer u.close()
	if header, _ := u.Header(); header != nil {
		return nil
	}
	return u.receive(&api.ReadRecordResponse{})
}

// forward waits for its memory before it starts the transfer. The other node would take an unread response for a stalled client's.
func (d *routedDownload) forward(next hop) error {
	c := d.call
	_, endCall := next.link.beginCall(c.ctx) // The link must not become idle during the wait.
	defer endCall()
	if err := d.waitForMinOffset(next); err != nil {
		return err
	}
	pending := c.memory.pendingDownloads.NewCharge()
	releasePending := func() {}
	// A relayed call holds this charge on its entry node. A second one could deadlock.
	if getSession(c.ctx).origin == nil {
		select {
		case next.link.pendingDownloads <- struct{}{}:
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
		releasePending = sync.OnceFunc(func() {
			pending.Release()
			<-next.link.pendingDownloads
		})
		defer releasePending()
		if err := pending.Reserve(c.ctx, forwardedDownloadBytes); err != nil {
			return c.memory.convertShortage(err)
		}
	}
	defer c.response.Release()
	if err := c.response.Reserve(c.ctx, forwardedDownloadBytes); err != nil {
		return c.memory.convertShortage(err)
	}
	u, err := startDownload(next.link.pendingDownloads, func() (*upstream, error) { return c.startUpstream(next, trafficDownloads, d.request) })
	if err != nil {
		return err
	}
	defer u.close()
	var message codec.Raw
	defer message.Free()
	for err == nil {
		if err = u.receive(&message); err == nil {
			releasePending()
			err = d.sendEncoded(&message)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// startDownload repeats a call that the other node leaves unanswered while the link's pendingDownloads is full.
// That node's memory.Pool serves a starved queue from both ends, so calls in its middle would block every later
// download of the link. Two repetitions are the limit, because each restarts that node's timeout for a hung disk.
func startDownload(pendingDownloads chan struct{}, startCall func() (*upstream, error)) (*upstream, error) {
	u, err := startCall()
	for timeout := stallTimeout / 2; err == nil && timeout <= stallTimeout; timeout *= 2 {
		isCancelled, cancel := make(chan bool, 1), u.close
		timer := time.AfterFunc(timeout, func() {
			isFull := len(pendingDownloads) == cap(pendingDownloads)
			if isFull {
				cancel()
			}
			isCancelled <- isFull
		})
		_, _ = u.Header() // u.receive returns the failure.
		if timer.Stop() || !<-isCancelled {
			break
		}
		u, err = startCall()
	}
	return u, err
}

// sendEncoded passes a message of only data on without a copy.
func (d *routedDownload) sendEncoded(message *codec.Raw) error {
	if err := d.call.caller.flow.WaitToSend(d.call.ctx, message.Len()); err != nil {
		return err
	}
	var data mem.Reader
	if message.OpenData(&data) {
		dataBytes := data.Remaining()
		data.Close()
		return d.sendData(message, dataBytes)
	}
	var response api.ReadRecordResponse
	if err := message.Decode(&response); err != nil {
		return err
	}
	return d.sendResponse(&response)
}

package server

import (
	"errors"
	"io"
	"sync/atomic"

	"google.golang.org/grpc/mem"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

// routeUpload routes header, which a leader answers before the client sends data, and then relays the stream to that leader.
func (c *grpcCall) routeUpload(client *uploadStream, header *api.UploadHeader, runLocally func() error) error {
	return c.router.route(c.ctx, &routedCall{
		group: header.Group, groupID: header.GroupId,
		runLocally: func(groupID uint64) error {
			header.GroupId = groupID
			return runLocally()
		},
		forward: func(next hop, groupID uint64) error {
			header.GroupId = groupID
			u, err := c.startUpstream(next, trafficBulk, &api.UploadRequest{Step: &api.UploadRequest_Header{Header: header}})
			if err != nil {
				return err
			}
			defer u.close()
			return (&uploadRelay{client: client, leader: u}).run()
		},
	})
}

// uploadRelay copies the messages of one upload between its client and the leader.
type uploadRelay struct {
	client *uploadStream
	leader *upstream
	// hasSentCommit is set before the commit message is sent. Until then the upload has appended nothing.
	hasSentCommit atomic.Bool
}

func (r *uploadRelay) run() error {
	response := &api.UploadResponse{}
	if err := r.leader.receive(response); err != nil {
		return r.convertError(err)
	}
	clientErrors := make(chan error, 1)
	if response.GetResult() == nil {
		go func() {
			if err := r.copyRequests(); err != nil {
				clientErrors <- err
				r.leader.close()
			}
		}()
	}
	for {
		if err := r.client.stream.Send(response); err != nil || response.GetResult() != nil {
			return wrapFinal(err)
		}
		response = &api.UploadResponse{}
		if err := r.leader.receive(response); err != nil {
			select {
			case err = <-clientErrors:
			default:
			}
			// Once closed, the upstream takes no commit that hasSentCommit does not show.
			r.leader.close()
			return finalError{r.convertError(err)}
		}
	}
}

func (r *uploadRelay) convertError(err error) error {
	failure := api.AsError(err).CloneVT()
	if !r.hasSentCommit.Load() {
		failure.Outcome = api.Outcome_OUTCOME_REFUSED
	}
	return failure
}

// copyRequests returns nil after the commit message, or once the leader has ended the stream.
func (r *uploadRelay) copyRequests() error {
	call := r.leader.call
	// A message moves to the pool of responses before it waits for the leader.
	call.isAdmittedUpload = true
	for !r.hasSentCommit.Load() {
		// The leader applies the shorter timeouts of the steps before commit.
		var message codec.Raw
		if err := r.client.receiveEncoded(commitIdleTimeout, &message); err != nil {
			return err
		}
		if data := (mem.Reader{}); message.OpenData(&data) {
			data.Close()
		} else {
			request := &api.UploadRequest{}
			if err := message.Borrow(func(encoded []byte) error { return call.decodeMessage(encoded, request) }); err != nil {
				return err
			}
			if request.GetHeader() != nil {
				return newProtocolError("received a second header")
			}
			r.hasSentCommit.Store(request.GetCommit() != nil)
		}
		if err := r.leader.sendCharged(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

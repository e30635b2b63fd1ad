package node

import (
	"encoding/binary"
	"fmt"

	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

// An envelope is one Raft message of one group. A frame holds one worker's envelopes for one peer, each preceded by its length
// as 4 bytes. An envelope starts with its group ID, so the receiving connection
// only splits the frame among its workers, which decode into reused memory.
// Between nodes with equally many workers, a frame goes to one worker whole. A frame of an election starts with a job header (job_header.go).

const (
	envelopeLengthBytes = 4
	// targetFrameBytes is the size at which a frame is sent before the turn ends.
	targetFrameBytes = 192 << 10
	// A larger envelope gets a frame to itself. The transport may refuse it for its
	// size, which must not lose the messages of other groups.
	maxSharedEnvelopeBytes = 1 << 20
)

// openFrame collects a turn's envelopes for one peer.
type openFrame struct {
	data                    []byte
	hasVoteRequest, hasVote bool
}

func (h workerHost) Send(storeID uint64, envelope *replica.Envelope) {
	frame := h.frames[storeID]
	if frame == nil {
		frame = &openFrame{}
		h.frames[storeID] = frame
	}
	start := len(frame.data)
	frame.data = envelope.AppendTo(binary.LittleEndian.AppendUint32(frame.data, 0))
	binary.LittleEndian.PutUint32(frame.data[start:], uint32(len(frame.data)-start-envelopeLengthBytes))
	if start > 0 && len(frame.data)-start > maxSharedEnvelopeBytes {
		h.queueFrame(storeID, frame, copyFrame(frame.data[:start]))
		frame.data = frame.data[start:]
	}
	frame.hasVoteRequest = frame.hasVoteRequest || envelope.Kind == raftgroup.KindVote
	frame.hasVote = frame.hasVote || envelope.Kind == raftgroup.KindVoteResponse
	if len(frame.data) >= targetFrameBytes {
		h.flushFrame(storeID, frame)
		h.node.flushOutbox(true)
	}
}

// flushFrame moves a frame to the outbox. If the transport drops it, a PeerConnected event wakes the groups later.
func (w *worker) flushFrame(storeID uint64, frame *openFrame) {
	if len(frame.data) == 0 {
		return
	}
	// The buffers that a worker keeps total about maxReusedBytes, however many peers it has.
	const maxReusedBytes = 2 << 20
	if cap(frame.data) > maxReusedBytes/len(w.frames) {
		w.queueFrame(storeID, frame, frame.data)
		frame.data = nil
		return
	}
	w.queueFrame(storeID, frame, copyFrame(frame.data))
	frame.data = frame.data[:0]
}

// queueFrame passes data, which holds the envelopes that frame describes, to the outbox.
func (w *worker) queueFrame(storeID uint64, frame *openFrame, data []byte) {
	if frame.hasVoteRequest || frame.hasVote {
		data = append(w.node.encodeJobHeader(storeID, frame.hasVote), data...)
		frame.hasVoteRequest, frame.hasVote = false, false
	}
	w.node.outbox.addFrame(storeID, data)
}

// copyFrame uses a buffer that the transport has recycled.
func copyFrame(frame []byte) []byte { return append((*codec.Pool{}.Get(len(frame)))[:0], frame...) }

// splitEnvelope returns the first envelope of frame, and its group.
func splitEnvelope(frame []byte) (groupID uint64, envelope, rest []byte, err error) {
	if len(frame) < envelopeLengthBytes || uint64(binary.LittleEndian.Uint32(frame)) > uint64(len(frame)-envelopeLengthBytes) {
		return 0, nil, nil, fmt.Errorf("an envelope overruns the last %d bytes of its frame", len(frame))
	}
	end := envelopeLengthBytes + int(binary.LittleEndian.Uint32(frame))
	envelope, rest = frame[envelopeLengthBytes:end], frame[end:]
	groupID, _ = binary.Uvarint(envelope)
	return groupID, envelope, rest, nil
}

// ReceiveFrame splits frame into runs of consecutive envelopes with the same worker, and posts each run to it.
func (h peerHandler) ReceiveFrame(from uint64, frame []byte) error {
	frame, err := h.consumeJobHeader(from, frame)
	if err != nil {
		return err
	}
	var owner *worker
	run, count := frame, int64(0)
	for len(frame) > 0 {
		groupID, _, rest, err := splitEnvelope(frame)
		if err != nil {
			return err
		}
		if w := h.workers.getWorker(groupID); w != owner {
			if owner != nil {
				owner.postEnvelopes(from, run[:len(run)-len(frame)], count)
			}
			owner, run, count = w, frame, 0
		}
		frame, count = rest, count+1
	}
	if owner != nil {
		owner.postEnvelopes(from, run, count)
	}
	return nil
}

// receiveEnvelopes handles a run that ReceiveFrame has split before.
func (w *worker) receiveEnvelopes(from uint64, run []byte) {
	for len(run) > 0 {
		w.prefetcher.advance(w.set)
		_, encoded, rest, _ := splitEnvelope(run)
		if envelope, _, err := w.decoder.Decode(encoded); err != nil {
			w.node.config.Logger.Error("dropped a message", "peer", w.node.GetAddress(from), "error", err)
		} else {
			w.set.Receive(from, envelope)
			w.flushTurnIfFull()
		}
		run = rest
	}
}

package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// This file stands in for the transfer package, whose goroutines would make runs nondeterministic.

const repairInterval = time.Second

var errNoSource = errors.New("no reachable source has a good copy")

func makeUploadID(operationID uint64) []byte {
	return binary.LittleEndian.AppendUint64(make([]byte, 8), operationID)
}

// makePayload returns the bytes of an upload. They fit one chunk.
func makePayload(uploadID []byte) []byte {
	hash := xxh3.Hash(uploadID)
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, hash), 1+int(hash%600))
}

// stagePayload writes and syncs data. payloadInfo is nil on the node that first receives the upload.
func (n *node) stagePayload(groupID uint64, uploadID, data []byte, payloadInfo *pb.PayloadInfo, class scheduler.Class) (*sidestore.Payload, error) {
	writer, err := n.files.Stage(sidestore.StageRequest{GroupID: groupID, UploadID: uploadID, SizeBytes: int64(len(data)), Class: class})
	if err != nil {
		return nil, err
	}
	defer writer.Abort()
	chunk, err := n.c.chunks.Get(context.Background(), len(data))
	n.c.checkNoError(err, "get chunk")
	defer chunk.Release()
	chunk.Seal(copy(chunk.Bytes(), data))
	if err := writer.WriteChunk(chunk, nil); err != nil {
		return nil, err
	}
	if payloadInfo == nil {
		payloadInfo = sidestore.ComputePayloadInfo(uploadID, data)
	}
	payload, err := writer.Finish(payloadInfo)
	if err == nil {
		n.race.stagedGroupID, n.race.stagedPayloadInfo = groupID, payload.PayloadInfo()
	}
	return payload, err
}

// readPayload returns nil unless the side store serves the payload.
func (n *node) readPayload(groupID uint64, payloadInfo *pb.PayloadInfo) []byte {
	payload := n.files.Acquire(groupID, payloadInfo)
	if payload == nil {
		return nil
	}
	defer payload.Unpin()
	var data []byte
	err := payload.ReadChunks(context.Background(), n.c.chunks, 0, 1, scheduler.ClassCatchUp, func(_ int, chunk *sidestore.Chunk) error {
		data = bytes.Clone(chunk.Bytes())
		return nil
	})
	if err != nil {
		n.c.check(n.damagedUploads[string(payloadInfo.UploadId)], "no unexpected error", "read payload on store %d: %v", n.id, err)
		return nil
	}
	n.c.check(bytes.Equal(data, makePayload(payloadInfo.UploadId)), "damaged bytes are never served", "store %d, upload %x", n.id, payloadInfo.UploadId)
	return data
}

// copyPayload stages the payload from the first source that serves it, and leaves it unpinned.
func (n *node) copyPayload(groupID uint64, payloadInfo *pb.PayloadInfo, sources []uint64) error {
	for _, storeID := range sources {
		if source := n.c.getNode(storeID); source != n && n.c.areConnected(n, source) {
			if data := source.readPayload(groupID, payloadInfo); data != nil {
				payload, err := n.stagePayload(groupID, payloadInfo.UploadId, data, payloadInfo, scheduler.ClassCatchUp)
				if err == nil {
					payload.Unpin()
				}
				return err
			}
		}
	}
	return errNoSource
}

func (n *node) Fetch(request replica.FetchRequest) {
	if request.Urgent {
		n.c.counts["urgent fetch"]++
	}
	n.schedule(n.c.drawDelay(4*n.c.network.maxDelay), func() {
		if err := request.Context.Err(); err != nil {
			n.c.record("fetch cancelled", "store %d, group %d, upload %x", n.id, request.GroupID, request.PayloadInfo.UploadId)
			n.post(func() { n.set.FinishFetch(request, err) })
			return
		}
		if n.areFetchesSuspended {
			n.schedule(replica.TickInterval, func() { n.Fetch(request) })
			return
		}
		err := n.copyPayload(request.GroupID, request.PayloadInfo, request.Sources)
		n.c.record("fetch", "store %d, group %d, upload %x, succeeded %t", n.id, request.GroupID, request.PayloadInfo.UploadId, err == nil)
		n.post(func() { n.set.FinishFetch(request, err) })
	})
}

// repairFiles reports each damaged file to its replica and fetches it again.
func (n *node) repairFiles() {
	for _, reference := range n.files.ListDamaged() {
		n.post(func() { n.set.ReportDamage(reference.Name) })
		var sources []uint64
		for _, member := range n.getSummary(n.c.getGroup(reference.Name.GroupID)).GetGroup().GetMembers() {
			sources = append(sources, member.StoreId)
		}
		if n.copyPayload(reference.Name.GroupID, reference.PayloadInfo, sources) == nil {
			n.c.record("repair", "store %d, %s", n.id, reference.Name)
		}
	}
	n.schedule(repairInterval, n.repairFiles)
}

// scrubFiles makes the side store find every damaged file.
func (n *node) scrubFiles() {
	for _, reference := range n.listReferences() {
		if n.damagedUploads[string(reference.PayloadInfo.UploadId)] {
			_ = n.files.Verify(context.Background(), reference) // A failure marks the file.
		}
	}
}

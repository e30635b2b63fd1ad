package node

import (
	"bytes"
	"context"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// PinSideFile waits until the local replica has applied the record of request, and pins its side file.
func (r *recordReader) PinSideFile(ctx context.Context, request *api.LinkRecordRequest, charge *memory.Charge) (*sidestore.Payload, error) {
	record, payload, err := r.findChargedRecord(ctx, &api.ReadRecordRequest{
		Group: request.Group, GroupId: request.GroupId, Offset: request.Offset, Consistency: api.Consistency_CONSISTENCY_FOLLOWER, MinOffset: request.Offset + 1,
	}, charge)
	switch {
	case err != nil:
		return nil, err
	case payload == nil:
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "record %d of group %.140q is inline", request.Offset, request.Group)
	case !bytes.Equal(record.Digest, request.Digest):
		payload.Unpin()
		return nil, api.Refusedf(api.Code_CODE_DIGEST_MISMATCH, "record %d of group %.140q has digest %x: expected %.16x", request.Offset, request.Group, record.Digest, request.Digest)
	}
	return payload, nil
}

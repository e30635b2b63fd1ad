package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"syscall"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// This file offers what the node holds of a group, in its replica and its lost stores, to a recovery (I13).

// SalvageFormerStores returns the user groups that the lost stores hold, and descriptors without members
// for those that they knew to be deleted. It makes this node refuse the certificates that those stores knew to be revoked.
func (n *Node) SalvageFormerStores(ctx context.Context) (groups []*pb.Descriptor, err error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	err = n.useSalvage(ctx, func(salvage *logstore.Salvage) error {
		for groupID, salvaged := range salvage.GetCopies() {
			if groupID != replica.MetaGroupID {
				groups = append(groups, cmp.Or(salvaged.Group.CloneVT(), pb.NewUnnamedDescriptor(groupID, n.FormerStoreIDs()[0])))
			}
		}
		for _, groupID := range salvage.ListDeletedGroups() {
			groups = append(groups, &pb.Descriptor{GroupId: groupID})
		}
		revoked := &api.RevokedCertificates{}
		if err := revoked.UnmarshalVT(salvage.GetLongestValue(revocationsValueName)); err != nil {
			return err
		}
		return n.AddRevokedCertificates(revoked.Certificates)
	})
	return groups, err
}

// ReadCopy answers the clone of a peer.
func (n *Node) ReadCopy(ctx context.Context, request *pb.CopyRequest) (response *pb.CopyResponse, err error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	err = n.reader.readStore(func() (err error) {
		response, err = n.readCopy(ctx, request)
		return err
	})
	return response, err
}

func (n *Node) readCopy(ctx context.Context, request *pb.CopyRequest) (response *pb.CopyResponse, err error) {
	groupID, response := request.GetGroupId(), pb.NewCopyResponse()
	switch part := request.GetPart().(type) {
	case *pb.CopyRequest_EntriesAfterIndex:
		err = errors.Join(n.store.ReadEntryPage(groupID, part.EntriesAfterIndex, response),
			n.useSalvage(ctx, func(s *logstore.Salvage) error { return s.ReadEntryPage(groupID, part.EntriesAfterIndex, response) }))
	case *pb.CopyRequest_KeysAfterSequence:
		err = errors.Join(n.store.ReadKeyPage(groupID, part.KeysAfterSequence, response),
			n.useSalvage(ctx, func(s *logstore.Salvage) error { return s.ReadKeyPage(groupID, part.KeysAfterSequence, response) }))
	case *pb.CopyRequest_Chunk_:
		err = n.files.ScheduleRead(ctx, scheduler.ClassCatchUp, sidestore.ChunkBytes, func() (err error) {
			name := sidestore.FileName{GroupID: groupID, Index: part.Chunk.GetIndex(), Term: part.Chunk.GetTerm()}
			response.Chunk, err = n.readUncheckedChunk(name, int64(part.Chunk.GetChunkIndex()))
			return err
		})
	default:
		response.Copy, err = n.describeCopy(ctx, groupID)
	}
	return response, err
}

// describeCopy returns nil if the node holds nothing of the group.
func (n *Node) describeCopy(ctx context.Context, groupID uint64) (*pb.LogCopy, error) {
	described, err := callWorker(ctx, n.workers.getWorker(groupID), func(set *replica.Set, done func(*pb.LogCopy, *api.Error)) {
		set.DescribeCopy(groupID, done)
	})
	if err != nil {
		return nil, err
	}
	err = n.useSalvage(ctx, func(salvage *logstore.Salvage) error {
		if salvaged := salvage.GetCopies()[groupID]; salvaged != nil {
			described = cmp.Or(described, &pb.LogCopy{})
			described.Merge(salvaged)
		}
		return nil
	})
	return described, err
}

// readUncheckedChunk reads a side file by name, because that of a lost store has no reference. It returns fewer bytes for a damaged file.
func (n *Node) readUncheckedChunk(name sidestore.FileName, chunkIndex int64) ([]byte, error) {
	file, err := n.config.FS.Open(getSidePath(n.directory, name))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	chunk := make([]byte, sidestore.ChunkBytes)
	count, _ := file.ReadAt(chunk, chunkIndex*sidestore.ChunkBytes)
	return chunk[:count], nil
}

package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/recovery"
	"github.com/milvale/sidelog/internal/recovery/logmerge"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// This file offers what the node holds of a group, in its replica and its lost stores, to a recovery (I13).

// describeTimeout limits the wait for a replica's pending writes, because a recovery has no default timeout.
const describeTimeout = 20 * time.Second

// recoveryService reads copies of a group for a recovery, and clones them into a new replica.
type recoveryService struct {
	*lifecycle
	fs          vfs.FS
	directory   *identity.Directory
	lostStores  *recovery.LostStores
	revocations *revocations
	settings    *settings
	workers     workerList
	store       *logstore.Store
	reader      *storeReader
	writer      *logstore.Writer
	files       *sidestore.Store

	cloneSlots *semaphore.Weighted
	// findSuccessors is nil before SetSuccessorFinder.
	findSuccessors atomic.Pointer[func(context.Context, []uint64) []logmerge.Source]
}

// SalvageFormerStores returns the user groups that the lost stores hold, and descriptors without members
// for those that they knew to be deleted. It makes this node refuse the certificates that those stores knew to be revoked,
// and adds the peers' addresses that they knew.
func (s *recoveryService) SalvageFormerStores(ctx context.Context) (groups []*pb.Descriptor, err error) {
	ctx, cancel := s.bindContext(ctx)
	defer cancel()
	err = s.lostStores.UseSalvageSummary(ctx, func(salvage logstore.SalvageSummary) error {
		for groupID, salvaged := range salvage.GetSourceLogs() {
			if groupID != replica.MetaGroupID {
				groups = append(groups, cmp.Or(salvaged.Group.CloneVT(), pb.NewUnnamedDescriptor(groupID, s.lostStores.FormerStoreIDs()[0])))
			}
		}
		for _, groupID := range salvage.ListDeletedGroups() {
			groups = append(groups, &pb.Descriptor{GroupId: groupID})
		}
		revoked := &api.RevokedCertificates{}
		if err := revoked.UnmarshalVT(salvage.GetLongestValue(revocationsValueName)); err != nil {
			return err
		}
		return errors.Join(s.revocations.AddRevokedCertificates(revoked.Certificates), s.settings.addSalvagedAddresses(salvage.GetLongestValue(addressesValueName)))
	})
	return groups, err
}

// ReadCopy answers the clone of a peer.
func (n *Node) ReadCopy(ctx context.Context, request *pb.SourceRequest) (response *pb.SourceResponse, err error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	if request.GetCheckTables() {
		damagedTables, err := n.checkTables(ctx, true)
		return &pb.SourceResponse{DamagedTableCount: uint64(len(damagedTables))}, err
	}
	err = n.reader.readStore(func() (err error) {
		response, err = n.readSource(ctx, request)
		return err
	})
	return response, err
}

func (s *recoveryService) readSource(ctx context.Context, request *pb.SourceRequest) (response *pb.SourceResponse, err error) {
	groupID, response := request.GetGroupId(), pb.NewSourceResponse()
	switch part := request.GetPart().(type) {
	case *pb.SourceRequest_EntriesAfterIndex:
		err = errors.Join(s.store.ReadEntryPage(groupID, part.EntriesAfterIndex, response),
			s.lostStores.UseSalvage(ctx, func(salvage *logstore.Salvage) error {
				return salvage.ReadEntryPage(groupID, part.EntriesAfterIndex, response)
			}))
	case *pb.SourceRequest_KeysAfterSequence:
		err = errors.Join(s.store.ReadKeyPage(groupID, part.KeysAfterSequence, response),
			s.lostStores.UseSalvage(ctx, func(salvage *logstore.Salvage) error {
				return salvage.ReadKeyPage(groupID, part.KeysAfterSequence, response)
			}))
	case *pb.SourceRequest_Chunk_:
		err = s.files.ScheduleRead(ctx, scheduler.ClassCatchUp, sidestore.ChunkBytes, func() (err error) {
			name := sidestore.FileName{GroupID: groupID, Index: part.Chunk.GetIndex(), Term: part.Chunk.GetTerm()}
			response.Chunk, err = s.readUncheckedChunk(name, int64(part.Chunk.GetChunkIndex()))
			return err
		})
	default:
		response.Log, err = s.describeSource(ctx, groupID)
	}
	return response, err
}

// describeSource returns nil if the node holds nothing of the group.
func (s *recoveryService) describeSource(ctx context.Context, groupID uint64) (*pb.SourceLog, error) {
	workerCtx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	described, err := callWorker(workerCtx, s.workers.getWorker(groupID), func(set *replica.Set, done func(*pb.SourceLog, *api.Error)) {
		set.DescribeSource(groupID, done)
	})
	if err != nil && workerCtx.Err() != nil && ctx.Err() == nil {
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s has not completed the pending writes of group %d within %s", s.address, groupID, describeTimeout)
	} else if err != nil {
		return nil, err
	}
	err = s.lostStores.UseSalvage(ctx, func(salvage *logstore.Salvage) error {
		if salvaged := salvage.GetSourceLogs()[groupID]; salvaged != nil {
			described = cmp.Or(described, &pb.SourceLog{})
			described.Merge(salvaged)
		}
		return nil
	})
	return described, err
}

// readUncheckedChunk reads a side file by name, because that of a lost store has no reference. It returns fewer bytes for a damaged file.
func (s *recoveryService) readUncheckedChunk(name sidestore.FileName, chunkIndex int64) ([]byte, error) {
	file, err := s.fs.Open(getSidePath(s.directory, name))
	if errors.Is(err, fs.ErrNotExist) || disk.IsUnreadable(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	chunk := make([]byte, sidestore.ChunkBytes)
	count, err := file.ReadAt(chunk, chunkIndex*sidestore.ChunkBytes)
	if disk.IsResourceExhausted(err) {
		return nil, err
	}
	return chunk[:count], nil
}

// stageRetainedFile reports whether a lost store's side file matches the payload info of request, and is now staged.
func (s *recoveryService) stageRetainedFile(ctx context.Context, request replica.FetchRequest) (isStaged bool) {
	if ctx.Err() != nil || len(s.lostStores.FormerStoreIDs()) == 0 {
		return false
	}
	name := sidestore.FileName{GroupID: request.GroupID, Index: request.Index, Term: request.Term}
	reference := sidestore.Reference{Name: name, PayloadInfo: request.PayloadInfo}
	isIntact, err := logmerge.Sources{GroupID: name.GroupID, Nodes: []logmerge.Source{s.readSource}}.HasPayload(ctx, newPayloadEntry(reference))
	if isIntact {
		isStaged, err = s.files.StageRetained(reference)
	}
	if isStaged {
		s.logger.Info("took a side file from a lost store", "file", name.String())
	} else if err != nil && ctx.Err() == nil {
		s.logger.Warn("cannot take a side file from a lost store", "file", name.String(), "error", err)
	}
	return isStaged
}

// SetSuccessorFinder sets the function that returns other stores which may keep the files of storeIDs.
func (s *recoveryService) SetSuccessorFinder(find func(ctx context.Context, storeIDs []uint64) []logmerge.Source) {
	s.findSuccessors.Store(&find)
}

// repairFromLostStores replaces a damaged file with the one that a lost member has left in its successor's directory.
// A group whose other voter lacks that file commits nothing, so it cannot wait for the successor to become a member.
func (s *recoveryService) repairFromLostStores(reference sidestore.Reference, memberStoreIDs []uint64) (isRepaired bool, _ error) {
	sources := logmerge.Sources{GroupID: reference.Name.GroupID}
	if find := s.findSuccessors.Load(); find != nil {
		sources.Nodes = (*find)(s.ctx, memberStoreIDs)
	}
	if len(sources.Nodes) == 0 {
		return false, nil
	}
	payload, err := s.fetchPayload(s.ctx, sources, newPayloadEntry(reference), sources.GroupID, scheduler.ClassCatchUp)
	if payload != nil {
		payload.Unpin()
	}
	return payload != nil, err
}

// newPayloadEntry returns the fields of reference's entry that identify its chunks.
func newPayloadEntry(reference sidestore.Reference) *logstore.Entry {
	return &logstore.Entry{Position: logstore.Position{Index: reference.Name.Index, Term: reference.Name.Term}, Body: pb.Entry{Payload: reference.PayloadInfo}}
}

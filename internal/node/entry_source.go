package node

import (
	"context"
	"errors"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// This file supplies intact entries to a peer whose own are damaged (I13).

const (
	// entryResponseBytes is the cost after which a pb.EntryResponse takes no further entry.
	entryResponseBytes = 1 << 20
	// minEntryCostBytes is the cost of a smaller or damaged entry. It bounds the random reads of one response.
	minEntryCostBytes = 2 << 10
)

// entrySource builds one pb.EntryResponse.
type entrySource struct {
	*Node
	costBytes int
}

// readEntryCopies implements transfer.EntryReader.
func (n *Node) readEntryCopies(ctx context.Context, request *pb.EntryRequest) (*pb.EntryResponse, error) {
	source, response := entrySource{Node: n}, &pb.EntryResponse{Remaining: slices.Clone(request.GetQueries())}
	for len(response.Remaining) > 0 && source.costBytes < entryResponseBytes && ctx.Err() == nil {
		query := response.Remaining[0]
		copies, nextIndex, err := source.answerQuery(ctx, query)
		if err != nil {
			// The peer asks another replica, and the request's other groups are unaffected.
			n.config.Logger.Debug("cannot supply entries", "group_id", query.GroupId, "error", err)
		} else {
			response.Groups = append(response.Groups, copies)
		}
		if nextIndex == 0 {
			response.Remaining = response.Remaining[1:]
		} else {
			response.Remaining[0] = &pb.EntryQuery{GroupId: query.GroupId, FirstIndex: nextIndex, LastIndex: query.LastIndex}
		}
	}
	return response, ctx.Err()
}

// answerQuery returns a nextIndex other than 0 if the response became full before the end of the query.
func (s *entrySource) answerQuery(ctx context.Context, query *pb.EntryQuery) (copies *pb.EntryCopies, nextIndex uint64, err error) {
	first, last, err := s.resolveQuery(ctx, query)
	if err != nil {
		return nil, 0, err
	}
	copies = &pb.EntryCopies{GroupId: query.GroupId}
	for first <= last && s.costBytes < entryResponseBytes {
		err := s.files.ScheduleRead(ctx, scheduler.ClassQuorum, int64(min((last-first+1)*minEntryCostBytes, entryResponseBytes)), func() error {
			return s.reader.readStore(func() error {
				return s.store.VisitEntries(query.GroupId, first, last, func(entry *logstore.Entry) bool {
					copies.Entries = append(copies.Entries, &pb.EntryCopy{Index: entry.Index, Encoded: entry.Encode()})
					first, s.costBytes = entry.Index+1, s.costBytes+max(len(entry.Raft.Data), minEntryCostBytes)
					return s.costBytes < entryResponseBytes
				})
			})
		})
		switch damage := logstore.AsDamagedEntry(err); {
		case damage.IsTransient():
			return nil, 0, err
		case damage != nil && query.FromOffset == nil:
			first, s.costBytes = damage.Index+1, s.costBytes+minEntryCostBytes
		case damage != nil || errors.Is(err, logstore.ErrEntryMissing):
			first = last + 1
		case err != nil:
			return nil, 0, err
		}
	}
	if query.FromOffset != nil {
		return copies, 0, nil
	}
	_, err = callWorker(ctx, s.workers.getWorker(query.GroupId), func(set *replica.Set, done func(struct{}, *api.Error)) {
		done(struct{}{}, set.DescribeCopies(copies, query.FirstIndex))
	})
	if err != nil {
		return nil, 0, err
	}
	if s.costBytes += len(copies.Snapshot); first > last {
		return copies, 0, nil
	}
	return copies, first, nil
}

// resolveQuery returns the indexes of the query's entries that the local replica holds.
func (s *entrySource) resolveQuery(ctx context.Context, query *pb.EntryQuery) (first, last uint64, err error) {
	if query.FromOffset == nil {
		summary, err := s.GetReplica(ctx, query.GroupId)
		return max(query.FirstIndex, summary.GetFirstIndex()), min(query.LastIndex, summary.GetLastIndex()), err
	}
	view, err := s.workers.getView(ctx, replica.Target{GroupID: query.GroupId}, api.Consistency_CONSISTENCY_FOLLOWER)
	if err != nil {
		return 0, 0, err
	}
	if *query.FromOffset < view.FirstOffset {
		return 0, 0, newTruncatedError(view, *query.FromOffset)
	}
	err = s.reader.readStore(func() (err error) {
		first, err = s.reader.findIndex(ctx, view, *query.FromOffset)
		return err
	})
	return first, min(query.LastIndex, view.Applied.Index), err
}

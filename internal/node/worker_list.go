package node

import (
	"context"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

// workerList holds the node's workers, and runs the requests of other goroutines on them. The last one has only
// the meta group. Probes, reports and the catalog wait for it, and would time out behind the elections of all other groups.
type workerList []*worker

func (l workerList) getWorker(groupID uint64) *worker { return l[l.getIndex(groupID)] }

func (l workerList) getIndex(groupID uint64) uint64 {
	if groupID == replica.MetaGroupID {
		return uint64(len(l) - 1)
	}
	// Placement assigns groups to nodes in regular patterns, so the ID is mixed first.
	return (groupID * 0x9e3779b97f4a7c15 >> 32) % uint64(len(l)-1)
}

// broadcast runs a function on every worker, without waiting.
func (l workerList) broadcast(run func(*replica.Set)) {
	for _, w := range l {
		w.post(task{run: run, isLong: true})
	}
}

func (l workerList) reportStoreEvent(storeID uint64, event replica.StoreEvent) {
	l.broadcast(func(set *replica.Set) { set.HandleStoreEvent(storeID, event) })
}

func (l workerList) sumReplicas(ctx context.Context) (totals replica.Totals) {
	// queryAllWorkers fails only if ctx has ended or the node has stopped.
	parts, _ := queryAllWorkers(ctx, l, (*replica.Set).GetTotals)
	for _, part := range parts {
		totals.Add(part)
	}
	return totals
}

func (l workerList) getView(ctx context.Context, target replica.Target, consistency api.Consistency) (*replica.View, error) {
	return callWorker(ctx, l.getWorker(target.GroupID), func(set *replica.Set, done func(*replica.View, *api.Error)) { set.GetView(target, consistency, done) })
}

// getSummary describes one local replica, under the name that its log holds.
func (l workerList) getSummary(ctx context.Context, groupID uint64) (*pb.ReplicaSummary, error) {
	return callWorker(ctx, l.getWorker(groupID), func(set *replica.Set, done func(*pb.ReplicaSummary, *api.Error)) { done(set.GetSummary(groupID)) })
}

// callWorker runs start on a worker and waits until it, or a later turn, calls done.
func callWorker[T any](ctx context.Context, w *worker, start func(set *replica.Set, done func(T, *api.Error))) (T, error) {
	var value, zero T
	answer := make(chan *api.Error, 1)
	isPosted := w.post(task{run: func(set *replica.Set) {
		// A replica that halts on a panic may repeat its last answers.
		isAnswered := false
		start(set, func(result T, err *api.Error) {
			if !isAnswered {
				value, isAnswered = result, true
				answer <- err
			}
		})
	}})
	if !isPosted {
		return zero, w.node.newStoppedError(api.Refusedf)
	}
	select {
	case err := <-answer:
		if err != nil {
			return zero, err
		}
		return value, nil
	case <-ctx.Done():
		return zero, api.Unknownf(api.Code_CODE_TIMEOUT, "no answer from the group on node %s: %v", w.node.config.Address, ctx.Err())
	case <-w.node.ctx.Done():
		return zero, w.node.newStoppedError(api.Unknownf)
	}
}

// queryAllWorkers runs query on every worker in turn. A query with work for each replica belongs in listPages.
func queryAllWorkers[T any](ctx context.Context, workers workerList, query func(*replica.Set) T) ([]T, error) {
	results := make([]T, len(workers))
	for i, w := range workers {
		var err error
		if results[i], err = callWorker(ctx, w, func(set *replica.Set, done func(T, *api.Error)) { done(query(set), nil) }); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// listPages completes a listing on every worker in turn. Each page is one task.
func listPages[T any](ctx context.Context, workers workerList, addPage func(*replica.Set, *replica.Listing[T]) (isComplete bool)) (items []T, err error) {
	for _, w := range workers {
		var listing replica.Listing[T]
		for isComplete := false; !isComplete; {
			if isComplete, err = callWorker(ctx, w, func(set *replica.Set, done func(bool, *api.Error)) { done(addPage(set, &listing), nil) }); err != nil {
				return nil, err
			}
		}
		items = append(items, listing.Items...)
	}
	return items, nil
}
